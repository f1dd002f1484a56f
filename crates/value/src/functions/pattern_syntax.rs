//! From PostgreSQL's regular expressions to the library's, whose brackets, letter cases and word
//! boundaries are different.

use std::borrow::Cow;
use std::fmt::Write;
use std::ops::RangeInclusive;
use std::str::Chars;
use std::sync::LazyLock;

use super::pattern_marks::StandIns;
use crate::{Result, SqlError, SqlState};

pub(super) struct Translation {
    pub syntax: String,
    pub is_lazy: bool,
    pub stand_ins: Option<StandIns>,
}

impl Translation {
    /// Every character keeps its place.
    pub fn text_to_search<'a>(&self, text: &'a str) -> Cow<'a, str> {
        self.stand_ins.as_ref().map_or(text.into(), |stand_ins| stand_ins.put_in(text))
    }
}

#[derive(Default)]
struct Draft {
    syntax: String,
    is_lazy: bool,
    stand_ins: Option<StandIns>,
    ignores_case: bool,
    has_boundary: bool,
    /// The characters beyond ASCII that it names, other than by class.
    named: Vec<RangeInclusive<char>>,
}

/// One character, or the library's syntax for something else.
enum Item {
    Character(char),
    Other(Cow<'static, str>),
}

pub(super) fn invalid(problem: impl std::fmt::Display) -> SqlError {
    SqlError::new(
        SqlState::INVALID_REGULAR_EXPRESSION,
        format!("invalid regular expression: {problem}"),
    )
}

pub(super) fn translate(source: &str, ignores_case: bool) -> Result<Translation> {
    let (source, ignores_case) =
        source.strip_prefix("(?i)").map_or((source, ignores_case), |it| (it, true));
    let mut out = draft(source, Draft { ignores_case, ..Draft::default() })?;
    if out.has_boundary {
        let stand_ins = Some(StandIns::new(&out.named)?);
        out = draft(source, Draft { ignores_case, stand_ins, ..Draft::default() })?;
    }
    Ok(Translation { syntax: out.syntax, is_lazy: out.is_lazy, stand_ins: out.stand_ins })
}

fn draft(source: &str, mut out: Draft) -> Result<Draft> {
    let mut rest = source.chars();
    while let Some(character) = rest.next() {
        let ahead = rest.as_str();
        match character {
            '\\' => match escape(&mut rest)? {
                Item::Character(character) => out.push_character(character),
                Item::Other(syntax) => {
                    out.has_boundary |= ahead.starts_with(['y', 'Y', 'm', 'M']);
                    out.syntax.push_str(&syntax);
                }
            },
            '[' => out.push_brackets(&mut rest)?,
            '{' if !ahead.starts_with(|c: char| c.is_ascii_digit()) => out.syntax.push_str("\\{"),
            '(' if ahead.starts_with("?i)") => {
                out.syntax.push_str("(?i)");
                rest = ahead["?i)".len()..].chars();
            }
            '(' if ahead.starts_with('?') && !ahead.starts_with("?:") => {
                return Err(SqlError::unsupported(
                    "look-around or an embedded option in a regular expression",
                ));
            }
            _ if character.is_alphabetic() || !character.is_ascii() => {
                out.push_character(character)
            }
            _ => {
                out.is_lazy |= "*+?}".contains(character) && ahead.starts_with('?');
                out.syntax.push(character);
            }
        }
    }
    Ok(out)
}

impl Draft {
    fn push_character(&mut self, character: char) {
        self.syntax.push('[');
        self.push_range(character..=character);
        self.syntax.push(']');
    }

    /// Writes members of a bracket expression.
    fn push_range(&mut self, range: RangeInclusive<char>) {
        let push = |syntax: &mut String, first: char, last: char| {
            let [first, last] = [first, last].map(u32::from);
            write!(syntax, "\\x{{{first:x}}}-\\x{{{last:x}}}").expect("memory takes any write");
        };
        match self.stand_ins.as_ref().filter(|_| !range.end().is_ascii()) {
            Some(stand_ins) => self.syntax.push_str(&stand_ins.members(&range)),
            None => push(&mut self.syntax, *range.start(), *range.end()),
        }
        if self.ignores_case {
            let others = other_cases(&range).filter(|other| !range.contains(other));
            others.for_each(|other| push(&mut self.syntax, other, other));
        }
        self.named.extend((!range.end().is_ascii()).then_some(range));
    }

    /// Reads what follows a `[`.
    fn push_brackets(&mut self, rest: &mut Chars<'_>) -> Result<()> {
        self.syntax.push('[');
        self.syntax.extend(rest.as_str().starts_with('^').then(|| rest.next()).flatten());
        loop {
            match member(rest, self.ignores_case)? {
                Item::Other(syntax) => self.syntax.push_str(&syntax),
                Item::Character(first) => match rest.as_str().strip_prefix('-') {
                    Some(after) if !after.starts_with(']') => {
                        *rest = after.chars();
                        match member(rest, self.ignores_case)? {
                            Item::Character(last) if first <= last => self.push_range(first..=last),
                            _ => return Err(invalid("invalid character range")),
                        }
                    }
                    _ => self.push_range(first..=first),
                },
            }
            if rest.as_str().starts_with(']') {
                self.syntax.extend(rest.next());
                return Ok(());
            }
        }
    }
}

/// The upper and lower cases of the letters in a range. The library would fold them instead, and so
/// take the Kelvin sign for a `k`.
fn other_cases(range: &RangeInclusive<char>) -> impl Iterator<Item = char> {
    static PAIRS: LazyLock<Vec<(char, char)>> = LazyLock::new(|| {
        let pairs = |letter: char| {
            let upper = Some(letter.to_uppercase()).filter(|upper| upper.len() == 1);
            let others = letter.to_lowercase().take(1).chain(upper.into_iter().flatten());
            others.filter(move |other| *other != letter).map(move |other| (letter, other))
        };
        // The capital of a Greek letter with an iota under it is one letter only in title case.
        let titled = |title: char| {
            let lower = title.to_lowercase().next()?;
            let is_capital = lower != title && !title.is_uppercase();
            (is_capital && lower.to_uppercase().len() > 1).then_some((lower, title))
        };
        let letters = 'A'..='\u{1ffff}';
        let mut all = Vec::from_iter(letters.clone().flat_map(pairs));
        all.extend(letters.filter_map(titled));
        all.sort_unstable();
        all
    });
    let first = PAIRS.partition_point(|(letter, _)| letter < range.start());
    PAIRS[first..].iter().take_while(|(letter, _)| range.contains(letter)).map(|pair| pair.1)
}

/// The members of classes, as in the locale C.UTF-8: a space that does not break is no space, and
/// the digits of other scripts are letters.
pub(super) const SPACE: &str = r"[\s--[\x{85}\x{a0}\x{2007}\x{202f}]]";
pub(super) const WORD: &str = r"\p{Alphabetic}\p{Nd}_";

pub(super) fn class_members(class: &str) -> Result<&'static str> {
    Ok(match class {
        ":alpha:" => r"\p{Alphabetic}[\p{Nd}--0-9]",
        ":alnum:" => r"\p{Alphabetic}\p{Nd}",
        ":upper:" => r"\p{Uppercase}\p{Lt}",
        ":lower:" => r"\p{Lowercase}\x{1c5}\x{1c8}\x{1cb}\x{1f2}",
        ":digit:" => "0-9",
        ":xdigit:" => "0-9a-fA-F",
        ":space:" => SPACE,
        ":blank:" => r" \t",
        ":word:" => WORD,
        ":punct:" => r"[^\p{Alphabetic}\p{Nd}\p{Cc}\p{Cn}\s]\x{a0}\x{2007}\x{202f}",
        ":cntrl:" => r"\p{Cc}",
        ":print:" => r"[^\p{Cc}\p{Cn}\p{Zl}\p{Zp}]",
        ":ascii:" => "[:ascii:]",
        _ => return Err(SqlError::unsupported(format_args!("[{class}] in a regular expression"))),
    })
}

fn member(rest: &mut Chars<'_>, ignores_case: bool) -> Result<Item> {
    let unbalanced = || invalid("brackets [] not balanced");
    match rest.next().ok_or_else(unbalanced)? {
        '\\' => escape(rest),
        '[' if rest.as_str().starts_with([':', '.', '=']) => {
            let (class, after) = rest.as_str().split_once(']').ok_or_else(unbalanced)?;
            *rest = after.chars();
            let is_any_letter = ignores_case && matches!(class, ":upper:" | ":lower:");
            Ok(Item::Other(class_members(if is_any_letter { ":alpha:" } else { class })?.into()))
        }
        character => Ok(Item::Character(character)),
    }
}

/// Reads what follows a backslash.
fn escape(rest: &mut Chars<'_>) -> Result<Item> {
    let bad = || invalid("invalid escape \\ sequence");
    let escaped = rest.next().ok_or_else(bad)?;
    if let Some(place) = "abtnvfr".find(escaped) {
        return Ok(Item::Character(char::from(7 + place as u8)));
    }
    Ok(Item::Other(match escaped {
        'd' => "[0-9]".into(),
        'D' => "[^0-9]".into(),
        'y' => r"\b".into(),
        'Y' => r"\B".into(),
        'm' => r"\b{start}".into(),
        'M' => r"\b{end}".into(),
        'A' => r"\A".into(),
        'Z' => r"\z".into(),
        's' => format!("[{SPACE}]").into(),
        'S' => format!("[^{SPACE}]").into(),
        'w' => format!("[{WORD}]").into(),
        'W' => format!("[^{WORD}]").into(),
        'B' => return Ok(Item::Character('\\')),
        'u' | 'U' => {
            let length = if escaped == 'u' { 4 } else { 8 };
            let (digits, after) = rest.as_str().split_at_checked(length).ok_or_else(bad)?;
            *rest = after.chars();
            let number = u32::from_str_radix(digits, 16).ok().filter(|_| !digits.starts_with('+'));
            return number.and_then(char::from_u32).map(Item::Character).ok_or_else(bad);
        }
        '0'..='9' | 'c' | 'e' | 'x' => {
            return Err(SqlError::unsupported(format_args!("\\{escaped} in a regular expression")));
        }
        _ if escaped.is_ascii_alphabetic() => return Err(bad()),
        _ => return Ok(Item::Character(escaped)),
    }))
}
