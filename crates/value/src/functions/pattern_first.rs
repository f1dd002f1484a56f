//! Regular expressions under [`crate::Reading::First`]. Stored definitions depend on every detail.

use std::fmt::Write;

use super::pattern_syntax::{SPACE, Translation, WORD, class_members, invalid};
use crate::{Result, SqlError};

pub(super) fn translate(source: &str, ignores_case: bool) -> Result<Translation> {
    let (mut out, mut is_lazy, mut rest) = (String::new(), false, source.chars());
    // Where the open bracket expression's members start in `out`.
    let mut members = None;
    while let Some(character) = rest.next() {
        let ahead = rest.as_str();
        match (character, members) {
            ('\\', _) => translate_escape(rest.next(), &mut out)?,
            ('[', None) => {
                out.push('[');
                out.extend(ahead.starts_with('^').then(|| rest.next()).flatten());
                members = Some(out.len());
            }
            (']', Some(start)) if start < out.len() => {
                out.push(']');
                members = None;
            }
            ('[', Some(_)) if ahead.starts_with([':', '.', '=']) => {
                let (class, after) =
                    ahead.split_once(']').ok_or_else(|| invalid("brackets [] not balanced"))?;
                out.push_str(class_members(class)?);
                rest = after.chars();
            }
            ('[' | ']' | '&' | '~', Some(_)) => out.extend(['\\', character]),
            ('{', None) if !ahead.starts_with(|c: char| c.is_ascii_digit()) => out.push_str("\\{"),
            ('(', None)
                if ahead.starts_with('?')
                    && !ahead.starts_with("?:")
                    && !ahead.starts_with("?i)") =>
            {
                return Err(SqlError::unsupported(
                    "look-around or an embedded option in a regular expression",
                ));
            }
            _ => {
                is_lazy |=
                    members.is_none() && "*+?}".contains(character) && ahead.starts_with('?');
                out.push(character);
            }
        }
    }
    let syntax = if ignores_case { format!("(?i){out}") } else { out };
    Ok(Translation { syntax, is_lazy, stand_ins: None })
}

fn translate_escape(escaped: Option<char>, out: &mut String) -> Result<()> {
    let escaped = escaped.ok_or_else(|| invalid("invalid escape \\ sequence"))?;
    match escaped {
        'd' => out.push_str("[0-9]"),
        'D' => out.push_str("[^0-9]"),
        'y' => out.push_str(r"\b"),
        'Y' => out.push_str(r"\B"),
        'm' => out.push_str(r"\b{start}"),
        'M' => out.push_str(r"\b{end}"),
        'Z' => out.push_str(r"\z"),
        'b' => out.push_str(r"\x08"),
        'B' => out.push_str(r"\\"),
        's' => out.extend(["[", SPACE, "]"]),
        'S' => out.extend(["[^", SPACE, "]"]),
        'w' => out.extend(["[", WORD, "]"]),
        'W' => out.extend(["[^", WORD, "]"]),
        'A' | 'a' | 'f' | 'n' | 'r' | 't' | 'v' | 'u' | 'U' => out.extend(['\\', escaped]),
        '0'..='9' | 'c' | 'e' | 'x' => {
            return Err(SqlError::unsupported(format_args!("\\{escaped} in a regular expression")));
        }
        _ if escaped.is_ascii_alphabetic() => return Err(invalid("invalid escape \\ sequence")),
        _ => write!(out, "\\x{{{:x}}}", u32::from(escaped)).expect("writing to memory cannot fail"),
    }
    Ok(())
}
