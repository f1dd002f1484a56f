//! The values of a dump's rows as texts, the same from a `COPY` as from an `INSERT`.

use std::mem;

use super::reader::{Item, Kind};
use crate::NULL_MARK;

/// Gives `take` each row of an item. NULL is empty.
pub fn for_each_row(item: &Item, mut take: impl FnMut(&[String])) {
    if item.kind == Kind::Insert {
        return rows_of_insert(&item.text, take);
    }
    let line = item.text.strip_suffix('\n').unwrap_or(&item.text);
    take(&Vec::from_iter(line.split('\t').map(unescaped)));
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

fn rows_of_insert(statement: &str, mut take: impl FnMut(&[String])) {
    let (mut row, mut field, mut is_literal) = (Vec::new(), String::new(), false);
    let (mut depth, mut quote, mut has_begun) = (0_i64, None, false);
    let mut chars = statement.char_indices().peekable();
    while let Some((at, next)) = chars.next() {
        match (quote, next) {
            (Some(mark), _) if next != mark || chars.next_if(|it| it.1 == mark).is_some() => {
                field.push(next);
            }
            (Some(_), _) => quote = None,
            (None, '\'' | '"') => (quote, is_literal) = (Some(next), true),
            (None, '(') => {
                depth += 1;
                if depth == 1 {
                    (field, is_literal) = (String::new(), false);
                }
            }
            (None, ',' | ')') if depth == 1 && has_begun => {
                let (text, is_literal) = (mem::take(&mut field), mem::take(&mut is_literal));
                // A generated column, which a `COPY` leaves out.
                if is_literal || text != "DEFAULT" {
                    row.push(if is_literal || text != "NULL" { text } else { String::new() });
                }
                if next == ')' {
                    depth = 0;
                    take(&mem::take(&mut row));
                }
            }
            (None, ')') => depth -= 1,
            (None, _) if next.is_whitespace() => {
                has_begun |= depth == 0 && statement[at..].starts_with(" VALUES");
            }
            (None, _) => field.push(next),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Item, Kind, for_each_row};

    fn rows(kind: Kind, text: &str) -> Vec<Vec<String>> {
        let mut rows = Vec::new();
        for_each_row(&Item { kind, line: 1, text: text.into() }, |row| rows.push(row.to_vec()));
        rows
    }

    #[test]
    fn a_row_has_the_same_values_in_either_form() {
        let row = ["-1.5", "", "it's (a), \"b\"", "NULL", "a\\\n\tb"];
        let copy = "-1.5\t\\N\tit's (a), \"b\"\tNULL\ta\\\\\\n\\tb\n";
        assert_eq!(rows(Kind::Row("".into()), copy), [row]);
        let values = "(-1.5, NULL, DEFAULT, 'it''s (a), \"b\"', 'NULL', 'a\\\n\tb')";
        for head in ["t", "\"a VALUES (1)\" (a, \"b,\") OVERRIDING SYSTEM VALUE"] {
            let insert = format!("INSERT INTO public.{head} VALUES\n\t{values},\n\t{values};\n");
            assert_eq!(rows(Kind::Insert, &insert), [row, row]);
        }
    }
}
