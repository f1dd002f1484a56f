//! Cutting SQL text into tokens, without allocating.

use std::borrow::Cow;

use daybook_query::sqlparser::tokenizer;
use daybook_value::{Result, SqlError};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Word,
    QuotedName,
    /// `'...'`.
    String,
    /// `E'...'` or `$tag$...$tag$`.
    FancyString,
    Number,
    Parameter,
    /// One character of punctuation, or of an operator.
    Symbol,
    /// A string, name or comment that the text ends inside.
    Unterminated,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Token<'a> {
    pub kind: Kind,
    /// As written, quotes included.
    pub text: &'a str,
    pub start: usize,
}

impl<'a> Token<'a> {
    pub fn end(&self) -> usize {
        self.start + self.text.len()
    }

    /// Whether this is the given keyword or symbol.
    pub fn is(&self, spelling: &str) -> bool {
        self.text.eq_ignore_ascii_case(spelling)
    }

    pub fn name(&self) -> Option<String> {
        match self.kind {
            Kind::Word => Some(self.text.to_ascii_lowercase()),
            Kind::QuotedName => Some(self.unquoted("\"\"").into_owned()),
            _ => None,
        }
    }

    pub fn string(&self) -> Result<Option<Cow<'a, str>>> {
        match self.kind {
            Kind::String => Ok(Some(self.unquoted("''"))),
            Kind::FancyString => decode_fancy(self.text).map(|text| Some(text.into())),
            _ => Ok(None),
        }
    }

    fn unquoted(&self, doubled: &str) -> Cow<'a, str> {
        let inside = &self.text[1..self.text.len() - 1];
        match inside.as_bytes().contains(&doubled.as_bytes()[0]) {
            true => inside.replace(doubled, &doubled[1..]).into(),
            false => inside.into(),
        }
    }
}

fn decode_fancy(literal: &str) -> Result<String> {
    match daybook_query::tokenize(literal)?.into_iter().flatten().next().map(|first| first.token) {
        Some(tokenizer::Token::EscapedStringLiteral(text)) if !text.contains('\0') => Ok(text),
        Some(tokenizer::Token::DollarQuotedString(text)) => Ok(text.value),
        _ => Err(SqlError::syntax(format!("invalid string {literal}"))),
    }
}

/// Yields every token but white space and comments.
#[derive(Clone)]
pub struct Lexer<'a> {
    sql: &'a str,
    at: usize,
}

impl<'a> Lexer<'a> {
    pub fn new(sql: &'a str) -> Self {
        Self { sql, at: 0 }
    }
}

impl<'a> Iterator for Lexer<'a> {
    type Item = Token<'a>;

    fn next(&mut self) -> Option<Token<'a>> {
        loop {
            let (start, rest) = (self.at, &self.sql.as_bytes()[self.at..]);
            let (kind, length) = match rest {
                [] => return None,
                [b' ' | b'\t' | b'\n' | b'\r' | 0x0b | 0x0c, ..] => (None, Some(1)),
                [b'-', b'-', ..] => (None, Some(run(rest, |byte| !matches!(byte, b'\n' | b'\r')))),
                [b'/', b'*', ..] => (None, block_comment(rest)),
                [b'\'', ..] => (Some(Kind::String), quoted(rest, 0, false)),
                [b'"', ..] => (Some(Kind::QuotedName), quoted(rest, 0, false)),
                [b'e' | b'E', b'\'', ..] => (Some(Kind::FancyString), quoted(rest, 1, true)),
                [b'$', b'0'..=b'9', ..] if dollar_tag(rest).is_none() => {
                    (Some(Kind::Parameter), Some(run(rest, is_in_word)))
                }
                [b'$', ..] => dollar_quoted(rest),
                [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..] => {
                    (Some(Kind::Number), Some(number(rest)))
                }
                [first, ..] if is_in_word(*first) => {
                    (Some(Kind::Word), Some(run(rest, is_in_word)))
                }
                _ => (Some(Kind::Symbol), Some(1)),
            };
            self.at += length.unwrap_or(rest.len());
            if let Some(kind) = if length.is_some() { kind } else { Some(Kind::Unterminated) } {
                return Some(Token { kind, text: &self.sql[start..self.at], start });
            }
        }
    }
}

fn is_in_word(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'$' | 0x80..)
}

fn run(bytes: &[u8], belongs: impl Fn(u8) -> bool) -> usize {
    bytes.iter().position(|&byte| !belongs(byte)).unwrap_or(bytes.len())
}

/// Takes in any letters that follow, so that `1x` is never mistaken for a plain number.
fn number(bytes: &[u8]) -> usize {
    let length = run(bytes, |byte| is_in_word(byte) || byte == b'.');
    match bytes[length - 1..] {
        [b'e' | b'E', b'+' | b'-', b'0'..=b'9', ..] => {
            length + 1 + run(&bytes[length + 1..], is_in_word)
        }
        _ => length,
    }
}

fn quoted(bytes: &[u8], opening: usize, has_escapes: bool) -> Option<usize> {
    let quote = bytes[opening];
    let escape = if has_escapes { b'\\' } else { quote };
    let mut at = opening + 1;
    loop {
        at += memchr::memchr2(quote, escape, bytes.get(at..)?)?;
        if bytes[at] == quote && bytes.get(at + 1) != Some(&quote) {
            return Some(at + 1);
        }
        at += 2;
    }
}

/// The tag that `bytes` start with, and what follows it. As for the parser, it may start with a digit.
fn dollar_tag(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let closing = 1 + run(&bytes[1..], |byte| is_in_word(byte) && byte != b'$');
    (bytes.get(closing) == Some(&b'$')).then(|| bytes.split_at(closing + 1))
}

fn dollar_quoted(bytes: &[u8]) -> (Option<Kind>, Option<usize>) {
    let Some((tag, rest)) = dollar_tag(bytes) else { return (Some(Kind::Symbol), Some(1)) };
    (Some(Kind::FancyString), memchr::memmem::find(rest, tag).map(|inside| inside + 2 * tag.len()))
}

fn block_comment(bytes: &[u8]) -> Option<usize> {
    let (mut at, mut depth) = (0, 0usize);
    loop {
        match bytes.get(at..at + 2)? {
            b"/*" => (at, depth) = (at + 2, depth + 1),
            b"*/" if depth == 1 => return Some(at + 2),
            b"*/" => (at, depth) = (at + 2, depth - 1),
            _ => at += 1,
        }
    }
}

/// The statements of a script, without their semicolons. Empty ones are left out.
pub fn split(sql: &str) -> impl Iterator<Item = &str> {
    let mut tokens = Lexer::new(sql);
    std::iter::from_fn(move || {
        let first = tokens.find(|token| !token.is(";"))?;
        let last = tokens.by_ref().take_while(|token| !token.is(";")).last().unwrap_or(first);
        Some(&sql[first.start..last.end()])
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn semicolons_split_only_outside_strings_names_and_comments() {
        let script = r#"a 'x;''y'; ; "b;" /* ; /* ; */ ; */ E'\';' ; $q$;$$;$q$ é -- ;
                        ; 'open;"#;
        let expected = ["a 'x;''y'", r#""b;" /* ; /* ; */ ; */ E'\';'"#, "$q$;$$;$q$ é", "'open;"];
        assert_eq!(split(script).collect::<Vec<_>>(), expected);
    }

    #[test]
    fn a_number_includes_its_exponent_and_any_junk() {
        let texts: Vec<_> = Lexer::new("1.5e-3-2 .5 12ab $1").map(|token| token.text).collect();
        assert_eq!(texts, ["1.5e-3", "-", "2", ".5", "12ab", "$1"]);
    }
}
