//! Splitting the text of a date, time or interval into fields.

use super::{HOUR, MINUTE, SECOND, SqlError, SqlState};

/// Why a text was refused.
#[derive(Debug)]
pub(super) enum Flaw {
    Syntax,
    Range,
    Other(SqlError),
}

impl From<SqlError> for Flaw {
    fn from(error: SqlError) -> Self {
        Self::Other(error)
    }
}

impl Flaw {
    pub fn explain(self, type_name: &str, text: &str) -> SqlError {
        let (code, problem) = match self {
            Self::Other(error) => return error,
            Self::Syntax => (
                SqlState::INVALID_DATETIME_FORMAT,
                format!("invalid input syntax for type {type_name}"),
            ),
            Self::Range if type_name == "interval" => {
                (SqlState::INTERVAL_FIELD_OVERFLOW, "interval field value out of range".into())
            }
            Self::Range => {
                (SqlState::DATETIME_FIELD_OVERFLOW, "date/time field value out of range".into())
            }
        };
        SqlError::new(code, format!("{problem}: \"{text}\""))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Token<'a> {
    /// Digits, perhaps with one point.
    Number(&'a str),
    /// Digits and colons.
    Clock(&'a str),
    /// Parts joined by punctuation: a date, or a zone's name.
    Joined(&'a str),
    Word(&'a str),
    /// What follows a sign, and whether that was a minus.
    Signed(bool, &'a str),
}

/// The most fields in one text.
const MAX_TOKENS: usize = 25;

/// The end of the run of accepted bytes that starts at `from`.
fn run(text: &str, from: usize, accept: impl Fn(u8) -> bool) -> usize {
    from + text.as_bytes()[from..].iter().take_while(|&&byte| accept(byte)).count()
}

pub(super) fn split(mut text: &str) -> Result<Vec<Token<'_>>, Flaw> {
    let mut tokens = Vec::with_capacity(4);
    while let Some(&first) = text.as_bytes().first() {
        let (token, end) = match first {
            b'0'..=b'9' | b'.' => after_digit(text),
            b'a'..=b'z' | b'A'..=b'Z' => after_letter(text),
            b'+' | b'-' => {
                let start = run(text, 1, |b| b.is_ascii_whitespace());
                let end = match text.as_bytes().get(start) {
                    Some(b'0'..=b'9') => {
                        run(text, start, |b| b.is_ascii_digit() || b":.-".contains(&b))
                    }
                    _ => run(text, start, |b| b.is_ascii_alphabetic()),
                };
                (Token::Signed(first == b'-', &text[start..end]), end)
            }
            _ if first.is_ascii_whitespace() || first.is_ascii_punctuation() => {
                text = &text[1..];
                continue;
            }
            _ => return Err(Flaw::Syntax),
        };
        if tokens.len() == MAX_TOKENS {
            return Err(Flaw::Syntax);
        }
        tokens.push(token);
        text = &text[end..];
    }
    Ok(tokens)
}

fn after_digit(text: &str) -> (Token<'_>, usize) {
    let end = run(text, 0, |b| b.is_ascii_digit());
    let (token, end): (fn(_) -> _, _) = match text.as_bytes()[end..] {
        [b':', ..] => (Token::Clock, run(text, end, |b| b.is_ascii_digit() || b":.".contains(&b))),
        [mark @ (b'-' | b'/' | b'.'), b'0'..=b'9', ..] => {
            let end = run(text, end, |b| b.is_ascii_digit() || b == mark);
            let is_decimal = text[..end].matches('.').count() == 1;
            (if is_decimal { Token::Number } else { Token::Joined }, end)
        }
        [mark @ (b'-' | b'/' | b'.'), ..] => {
            (Token::Joined, run(text, end, |b| b.is_ascii_alphanumeric() || b == mark))
        }
        _ => (Token::Number, end),
    };
    (token(&text[..end]), end)
}

fn after_letter(text: &str) -> (Token<'_>, usize) {
    let end = run(text, 0, |b| b.is_ascii_alphabetic());
    let is_joined = match text.as_bytes().get(end) {
        Some(b'-' | b'/' | b'.') => true,
        Some(b'+' | b'0'..=b'9') => end > 2 && super::parse::month_named(&text[..end]).is_none(),
        _ => false,
    };
    if !is_joined {
        return (Token::Word(&text[..end]), end);
    }
    let end = run(text, end, |b| b.is_ascii_alphanumeric() || b"+-/_.:".contains(&b));
    (Token::Joined(&text[..end]), end)
}

/// Digits alone.
pub(super) fn whole(digits: &str) -> Result<i64, Flaw> {
    if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(Flaw::Syntax);
    }
    digits.parse().map_err(|_| Flaw::Range)
}

/// Splits `12.5` into `12` and 0.5.
pub(super) fn split_fraction(text: &str) -> Result<(&str, f64), Flaw> {
    match text.find('.').map(|point| text.split_at(point)) {
        None => Ok((text, 0.0)),
        Some((whole, ".")) => Ok((whole, 0.0)),
        Some((whole, fraction)) => Ok((whole, fraction.parse().map_err(|_| Flaw::Syntax)?)),
    }
}

/// The microseconds in `H:M`, `H:M:S.F` or `M:S.F`. The hours are not bounded.
pub(super) fn clock_micros(text: &str) -> Result<i64, Flaw> {
    let (digits, fraction) = split_fraction(text)?;
    let mut parts = digits.split(':').map(whole);
    match (parts.next(), parts.next(), parts.next(), parts.next()) {
        (Some(m), Some(s), None, _) if text.contains('.') => join_clock(0, m?, s?, fraction),
        (Some(h), Some(m), s, None) => join_clock(h?, m?, s.unwrap_or(Ok(0))?, fraction),
        _ => Err(Flaw::Syntax),
    }
}

pub(super) fn join_clock(
    hours: i64,
    minutes: i64,
    seconds: i64,
    fraction: f64,
) -> Result<i64, Flaw> {
    if minutes > 59 || seconds > 60 {
        return Err(Flaw::Range);
    }
    let rest = minutes * MINUTE + seconds * SECOND + (fraction * 1e6).round_ties_even() as i64;
    hours.checked_mul(HOUR).and_then(|hours| hours.checked_add(rest)).ok_or(Flaw::Range)
}
