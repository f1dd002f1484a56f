//! The values of a dump's rows as texts, the same from a `COPY` as from an `INSERT`.

use std::mem;

use crate::NULL_MARK;

/// Of a `COPY`. NULL is empty.
pub fn row_of_copy(line: &str) -> Vec<String> {
    line.strip_suffix('\n').unwrap_or(line).split('\t').map(unescaped).collect()
}

/// Only the escapes that `pg_dump` writes.
fn unescaped(field: &str) -> String {
    let (mut text, mut chars) = (String::new(), field.chars());
    while let Some(next) = chars.next().filter(|_| field != NULL_MARK) {
        text.push(match (next == '\\').then(|| chars.next()).flatten() {
            Some('b') => '\u{8}',
            Some('f') => '\u{c}',
            Some('n') => '\n',
            Some('r') => '\r',
            Some('t') => '\t',
            Some('v') => '\u{b}',
            other => other.unwrap_or(next),
        });
    }
    text
}

/// What an `INSERT`, or the statement of a `COPY`, has in brackets.
#[derive(Default)]
pub struct Lists {
    /// Empty if it names none.
    pub columns: Vec<String>,
    /// NULL and DEFAULT are empty.
    pub rows: Vec<Vec<String>>,
}

pub fn lists(statement: &str) -> Lists {
    let (mut lists, mut row) = (Lists::default(), Vec::new());
    let (mut field, mut is_literal) = (String::new(), false);
    let (mut depth, mut quote, mut has_begun) = (0_i64, None, false);
    let mut chars = statement.char_indices().peekable();
    while let Some((at, next)) = chars.next() {
        match (quote, next) {
            (Some(mark), _) if next != mark || chars.next_if(|it| it.1 == mark).is_some() => {
                field.push(next);
            }
            (Some(_), _) => quote = None,
            (None, '\'' | '"') => (quote, is_literal) = (Some(next), true),
            (None, '(') if depth == 0 => (depth, field, is_literal) = (1, String::new(), false),
            (None, ',' | ')') if depth == 1 => {
                let (text, is_literal) = (mem::take(&mut field), mem::take(&mut is_literal));
                let text = if is_literal { text } else { text.to_ascii_lowercase() };
                let is_empty = !is_literal && ["null", "default"].contains(&text.as_str());
                row.push(if is_empty { String::new() } else { text });
                if next == ')' {
                    depth = 0;
                    match has_begun {
                        true => lists.rows.push(mem::take(&mut row)),
                        false => lists.columns = mem::take(&mut row),
                    }
                }
            }
            (None, _) if next.is_whitespace() => {}
            (None, _) if depth == 0 => {
                if has_begun && is_word_at(statement, at, "ON") {
                    break;
                }
                has_begun |= is_word_at(statement, at, "VALUES");
            }
            (None, _) => {
                depth += i64::from(next == '(') - i64::from(next == ')');
                field.push(next);
            }
        }
    }
    lists
}

fn is_word_at(statement: &str, at: usize, word: &str) -> bool {
    let is_in_name = |it: char| it.is_alphanumeric() || "_$.".contains(it);
    let (before, rest) = statement.split_at(at);
    rest.split_at_checked(word.len()).is_some_and(|(found, after)| {
        found.eq_ignore_ascii_case(word)
            && !before.ends_with(is_in_name)
            && !after.starts_with(is_in_name)
    })
}

#[cfg(test)]
mod tests {
    use super::{lists, row_of_copy};

    #[test]
    fn a_row_has_the_same_values_in_either_form() {
        let row = ["-1.5", "", "", "it's (a), \"b\"", "NULL", "a\\\n\tb"];
        let copy = "-1.5\t\\N\t\\N\tit's (a), \"b\"\tNULL\ta\\\\\\n\\tb\n";
        assert_eq!(row_of_copy(copy), row);
        let values = "(-1.5, NULL, DEFAULT, 'it''s (a), \"b\"', 'NULL', 'a\\\n\tb')";
        for head in ["t", "\"a VALUES (1)\" (a, \"b,\") OVERRIDING SYSTEM VALUE"] {
            let insert = format!("INSERT INTO public.{head} VALUES\n\t{values},\n\t{values};\n");
            assert_eq!(lists(&insert).rows, [row, row]);
        }
    }

    #[test]
    fn columns_and_rows_are_found_in_any_layout() {
        for word in ["\nVALUES ", " values", "VALUES\t"] {
            let found = lists(&format!(
                "INSERT INTO public.values (A, \"B\"){word}(f(1, 2), null) ON CONFLICT (a) DO NOTHING;\n"
            ));
            assert_eq!(found.columns, ["a", "B"]);
            assert_eq!(found.rows, [["f(1,2)", ""]]);
        }
        assert_eq!(lists("COPY public.t (b, a) FROM stdin").columns, ["b", "a"]);
    }
}
