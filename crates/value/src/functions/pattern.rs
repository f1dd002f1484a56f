//! Regular expressions and SIMILAR TO. Matching takes linear time, so back-references and
//! look-around are refused.

use std::cell::{OnceCell, RefCell};
use std::fmt::Write;
use std::rc::Rc;

use regex_automata::meta::Regex;
use regex_automata::util::captures::Captures;
use regex_automata::util::syntax;
use regex_automata::{Anchored, Input, MatchKind};

use super::like::escape_character;
use super::resolve::params::*;
use super::{ScalarFn, Scalars};
use crate::value::check_size;
use crate::{Result, SqlError, SqlState, Value};

/// How many compiled patterns each thread keeps.
const CACHED_PATTERNS: usize = 16;
const MAX_PATTERN_BYTES: usize = 64 << 10;

pub(super) fn register(r: &mut Scalars) {
    for pair in [[TEXT, TEXT], [BPCHAR, TEXT]] {
        r.add("~", pair, BOOL, f!(|s: &str, pattern: &str| is_match(s, pattern, None)?));
        r.add("!~", pair, BOOL, f!(|s: &str, pattern: &str| !is_match(s, pattern, None)?));
        r.add("~*", pair, BOOL, f!(|s: &str, pattern: &str| is_match(s, pattern, Some("i"))?));
        r.add("!~*", pair, BOOL, f!(|s: &str, pattern: &str| !is_match(s, pattern, Some("i"))?));
    }
    let with_flags: [(_, _, ScalarFn); 3] = [
        ("regexp_like", BOOL, f!(|s: &str, p: &str, flags: Option<&str>| is_match(s, p, flags)?)),
        ("regexp_match", TEXTS, f!(|s: &str, p: &str, flags: Option<&str>| groups(s, p, flags)?)),
        (
            "regexp_split_to_array",
            TEXTS,
            f!(|s: &str, p: &str, flags: Option<&str>| split(s, p, flags)?),
        ),
    ];
    for (name, result, body) in with_flags {
        r.add(name, [TEXT; 3], result, body).optional(1);
    }
    let first_group: ScalarFn =
        f!(|s: &str, p: &str| groups(s, p, None)?.and_then(|g| g.into_iter().next()));
    r.add("substring", [TEXT; 2], TEXT, first_group);
    let count: ScalarFn = f!(|s: &str, p: &str| Pattern::get(p, "")?.matches(s)?.count() as i64);
    r.add("regexp_count", [TEXT; 2], INT4, count);
    let body: ScalarFn = f!(|s: &str, p: &str, new: &str, flags: Option<&str>| replace(
        s,
        p,
        new,
        flags.unwrap_or("")
    )?);
    r.add("regexp_replace", [TEXT; 4], TEXT, body).optional(1);
    let body: ScalarFn =
        f!(|p: &str, escape: Option<&str>| from_similar(p, escape.unwrap_or("\\"))?);
    r.add("similar_to_escape", [TEXT; 2], TEXT, body).optional(1);
}

struct Pattern {
    source: String,
    flags: String,
    /// Finds where the first match starts.
    first: Regex,
    /// From that start, finds the longest match, as POSIX wants. Compiled on first use.
    longest: OnceCell<Regex>,
}

impl Pattern {
    fn get(source: &str, flags: &str) -> Result<Rc<Self>> {
        thread_local!(static RECENT: RefCell<Vec<Rc<Pattern>>> = const { RefCell::new(Vec::new()) });
        RECENT.with_borrow_mut(|recent| {
            if let Some(known) = recent.iter().find(|p| p.source == source && p.flags == flags) {
                return Ok(known.clone());
            }
            let first = compile(source, flags, MatchKind::LeftmostFirst)?;
            let (source, flags) = (source.to_owned(), flags.to_owned());
            let pattern = Rc::new(Self { source, flags, first, longest: OnceCell::new() });
            recent.truncate(CACHED_PATTERNS - 1);
            recent.insert(0, pattern.clone());
            Ok(pattern)
        })
    }

    /// A pattern with a lazy quantifier is matched by the preferences of its quantifiers alone.
    fn matches<'a>(&'a self, text: &'a str) -> Result<impl Iterator<Item = Captures> + 'a> {
        let longest = match self.longest.get() {
            Some(longest) => longest,
            None if translate(&self.source)?.is_lazy => {
                self.longest.get_or_init(|| self.first.clone())
            }
            None => {
                let compiled = compile(&self.source, &self.flags, MatchKind::All)?;
                self.longest.get_or_init(|| compiled)
            }
        };
        let mut from = Some(0);
        Ok(std::iter::from_fn(move || {
            let start = self.first.find(Input::new(text).range(from?..))?.start();
            let mut captures = longest.create_captures();
            longest
                .captures(Input::new(text).range(start..).anchored(Anchored::Yes), &mut captures);
            let end = captures.get_match()?.end();
            from = if end > start {
                Some(end)
            } else {
                text[end..].chars().next().map(|c| end + c.len_utf8())
            };
            Some(captures)
        }))
    }
}

fn invalid(problem: impl std::fmt::Display) -> SqlError {
    SqlError::new(
        SqlState::INVALID_REGULAR_EXPRESSION,
        format!("invalid regular expression: {problem}"),
    )
}

fn compile(source: &str, flags: &str, kind: MatchKind) -> Result<Regex> {
    if source.len() > MAX_PATTERN_BYTES {
        return Err(SqlError::limit(format!(
            "a pattern may have at most {MAX_PATTERN_BYTES} bytes"
        )));
    }
    let mut options = syntax::Config::new().dot_matches_new_line(true);
    for flag in flags.chars() {
        options = match flag {
            'i' | 'c' => options.case_insensitive(flag == 'i'),
            'b' | 'e' | 'm' | 'n' | 'p' | 'q' | 'w' | 'x' => {
                return Err(SqlError::unsupported(format_args!(
                    "regular expression option {flag}"
                )));
            }
            's' | 't' => options,
            _ => {
                return Err(SqlError::invalid_parameter(format!(
                    "invalid regular expression option: \"{flag}\""
                )));
            }
        };
    }
    let mut builder = Regex::builder();
    builder.syntax(options).configure(Regex::config().match_kind(kind));
    builder.build(&translate(source)?.syntax).map_err(|error| match error.syntax_error() {
        Some(error) => invalid(error.to_string().rsplit("error: ").next().unwrap_or_default()),
        None => invalid("it is too complex"),
    })
}

struct Translation {
    syntax: String,
    is_lazy: bool,
}

/// Rewrites PostgreSQL's syntax where the library's differs.
fn translate(source: &str) -> Result<Translation> {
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
    Ok(Translation { syntax: out, is_lazy })
}

/// The members of classes, as in the locale C.UTF-8: a space that does not break is no space, and
/// the digits of other scripts are letters.
const SPACE: &str = r"[\s--[\x{85}\x{a0}\x{2007}\x{202f}]]";
const WORD: &str = r"\p{Alphabetic}\p{Nd}_";

fn class_members(class: &str) -> Result<&'static str> {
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

fn is_match(text: &str, pattern: &str, flags: Option<&str>) -> Result<bool> {
    Ok(Pattern::get(pattern, flags.unwrap_or(""))?.first.is_match(text))
}

/// The first match's groups, or the whole match if the pattern has none.
fn groups(text: &str, pattern: &str, flags: Option<&str>) -> Result<Option<Vec<Value>>> {
    let first = Pattern::get(pattern, flags.unwrap_or(""))?.matches(text)?.next();
    Ok(first.map(|captures| {
        let groups = captures.iter().skip(usize::from(captures.group_len() > 1));
        groups.map(|span| span.map(|span| &text[span]).into()).collect()
    }))
}

pub(super) fn split(text: &str, pattern: &str, flags: Option<&str>) -> Result<Vec<Value>> {
    let (mut parts, mut from) = (Vec::new(), 0);
    let pattern = Pattern::get(pattern, flags.unwrap_or(""))?;
    for found in pattern.matches(text)?.filter_map(|captures| captures.get_match()) {
        if found.end() > from && found.start() < text.len() {
            check_size(parts.len() * size_of::<Value>())?;
            parts.push(Value::text(&text[from..found.start()]));
            from = found.end();
        }
    }
    parts.push(Value::text(&text[from..]));
    Ok(parts)
}

fn replace(text: &str, pattern: &str, replacement: &str, flags: &str) -> Result<String> {
    let most = if flags.contains('g') { usize::MAX } else { 1 };
    let (mut out, mut from) = (String::new(), 0);
    for captures in Pattern::get(pattern, &flags.replace('g', ""))?.matches(text)?.take(most) {
        let Some(found) = captures.get_match() else { break };
        out.push_str(&text[from..found.start()]);
        from = found.end();
        let group = |index| captures.get_group(index).map_or("", |span| &text[span]);
        let mut rest = replacement.chars().peekable();
        while let Some(character) = rest.next() {
            match rest.next_if(|next| character == '\\' && matches!(next, '1'..='9' | '&' | '\\')) {
                Some('&') => out.push_str(group(0)),
                Some(digit @ '1'..='9') => out.push_str(group(digit as usize - '0' as usize)),
                _ => out.push(character),
            }
            check_size(out.len())?;
        }
    }
    Ok(out + &text[from..])
}

/// The regular expression that a SIMILAR TO pattern stands for.
fn from_similar(pattern: &str, escape: &str) -> Result<String> {
    let escape = escape_character(escape)?;
    let (mut out, mut in_brackets, mut rest) = ("^(?:".to_owned(), false, pattern.chars());
    while let Some(character) = rest.next() {
        match character {
            _ if Some(character) == escape => match rest.next() {
                Some('"') if !in_brackets => {
                    return Err(SqlError::unsupported("a separator in SIMILAR TO"));
                }
                next => out.extend(next.into_iter().flat_map(|next| ['\\', next])),
            },
            '\\' => out.push_str("\\\\"),
            '[' | ']' => {
                in_brackets = character == '[';
                out.push(character);
            }
            _ if in_brackets => out.push(character),
            '%' => out.push_str(".*"),
            '_' => out.push('.'),
            '(' => out.push_str("(?:"),
            '.' | '^' | '$' => out.extend(['\\', character]),
            _ => out.push(character),
        }
    }
    Ok(out + ")$")
}
