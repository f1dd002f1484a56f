//! Regular expressions and SIMILAR TO. Finding one match takes linear time, so back-references and
//! look-around are refused.

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;

use regex_automata::meta::Regex;
use regex_automata::nfa::thompson::{NFA, WhichCaptures};
use regex_automata::util::captures::Captures;
use regex_automata::util::syntax;
use regex_automata::{Anchored, Input, MatchKind};

use super::like::escape_character;
use super::pattern_steps::{Goal, Search};
use super::pattern_syntax::{self, Translation, invalid};
use super::resolve::params::*;
use super::{ScalarFn, Scalars, pattern_first};
use crate::value::check_size;
use crate::{Result, SqlError, Value, interrupt};

/// How many compiled patterns each thread keeps.
const CACHED_PATTERNS: usize = 16;
const MAX_PATTERN_BYTES: usize = 64 << 10;
/// The most groups times compiled bytes that the library is left to find groups with. It keeps the
/// place of every group for every state, and allocates that at once.
const MAX_SEARCH_BYTES: usize = 256 << 20;
/// The most states times bytes that the library is left to search, which is a few seconds at worst.
const MAX_UNBROKEN_STEPS: usize = 1 << 29;
/// No pattern has enough states to reach that in so short a text.
const SHORT_TEXT_BYTES: usize = 1 << 10;

/// `FIRST`, here and below, says that patterns are under [`crate::Reading::First`].
pub(super) fn register<const FIRST: bool>(r: &mut Scalars) {
    for pair in [[TEXT, TEXT], [BPCHAR, TEXT]] {
        r.add("~", pair, BOOL, f!(|s: &str, pattern: &str| is_match::<FIRST>(s, pattern, None)?));
        r.add("!~", pair, BOOL, f!(|s: &str, pattern: &str| !is_match::<FIRST>(s, pattern, None)?));
        r.add(
            "~*",
            pair,
            BOOL,
            f!(|s: &str, pattern: &str| is_match::<FIRST>(s, pattern, Some("i"))?),
        );
        r.add(
            "!~*",
            pair,
            BOOL,
            f!(|s: &str, pattern: &str| !is_match::<FIRST>(s, pattern, Some("i"))?),
        );
    }
    let with_flags: [(_, _, ScalarFn); 3] = [
        (
            "regexp_like",
            BOOL,
            f!(|s: &str, p: &str, flags: Option<&str>| is_match::<FIRST>(s, p, flags)?),
        ),
        (
            "regexp_match",
            TEXTS,
            f!(|s: &str, p: &str, flags: Option<&str>| groups::<FIRST>(s, p, flags)?),
        ),
        (
            "regexp_split_to_array",
            TEXTS,
            f!(|s: &str, p: &str, flags: Option<&str>| split::<FIRST>(s, p, flags)?),
        ),
    ];
    for (name, result, body) in with_flags {
        r.add(name, [TEXT; 3], result, body).optional(1);
    }
    let first_group: ScalarFn =
        f!(|s: &str, p: &str| groups::<FIRST>(s, p, None)?.and_then(|g| g.into_iter().next()));
    r.add("substring", [TEXT; 2], TEXT, first_group);
    let count: ScalarFn = f!(|s: &str, p: &str| Pattern::get::<FIRST>(p, "")?
        .matches(s)?
        .try_fold(0_i64, |count, found| found.map(|_| count + 1))?);
    r.add("regexp_count", [TEXT; 2], INT4, count);
    let body: ScalarFn = f!(|s: &str, p: &str, new: &str, flags: Option<&str>| replace::<FIRST>(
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
    is_first: bool,
    translation: Translation,
    /// Finds where the first match starts. It has no groups.
    first: Regex,
    /// From that start, finds the longest match, as POSIX wants. Compiled on first use.
    longest: OnceCell<Regex>,
    /// Compiled for the first search that may be made in steps.
    automaton: OnceCell<Option<NFA>>,
}

impl Pattern {
    fn get<const FIRST: bool>(source: &str, flags: &str) -> Result<Rc<Self>> {
        thread_local!(static RECENT: RefCell<Vec<Rc<Pattern>>> = const { RefCell::new(Vec::new()) });
        RECENT.with_borrow_mut(|recent| {
            if let Some(known) = recent
                .iter()
                .find(|p| p.source == source && p.flags == flags && p.is_first == FIRST)
            {
                return Ok(known.clone());
            }
            let translation = read::<FIRST>(source, flags)?;
            let first = compile(&translation, MatchKind::LeftmostFirst, WhichCaptures::Implicit)?;
            let (source, flags) = (source.to_owned(), flags.to_owned());
            let pattern = Rc::new(Self {
                source,
                flags,
                is_first: FIRST,
                translation,
                first,
                longest: OnceCell::new(),
                automaton: OnceCell::new(),
            });
            recent.truncate(CACHED_PATTERNS - 1);
            recent.insert(0, pattern.clone());
            Ok(pattern)
        })
    }

    /// A search that can be stopped, if the library's might take long over this text, or too much
    /// memory at once for `regex`.
    fn in_steps(&self, text: &str, regex: &Regex) -> Option<Search<'_>> {
        let groups = regex.group_info().all_group_len();
        let is_large = groups > 1 && groups * regex.memory_usage() > MAX_SEARCH_BYTES;
        if text.len() <= SHORT_TEXT_BYTES && !is_large {
            return None;
        }
        let compile = || NFA::compiler().syntax(options()).build(&self.translation.syntax).ok();
        let automaton = self.automaton.get_or_init(compile).as_ref()?;
        let steps = automaton.states().len().saturating_mul(text.len());
        (is_large || steps > MAX_UNBROKEN_STEPS).then(|| Search::new(automaton))
    }

    /// A pattern with a lazy quantifier is matched by the preferences of its quantifiers alone.
    fn matches<'a>(&'a self, text: &'a str) -> Result<impl Iterator<Item = Result<Captures>> + 'a> {
        let longest = match self.longest.get() {
            Some(longest) => longest,
            None => {
                let is_lazy = self.translation.is_lazy;
                let kind = if is_lazy { MatchKind::LeftmostFirst } else { MatchKind::All };
                let compiled = compile(&self.translation, kind, WhichCaptures::All)?;
                self.longest.get_or_init(|| compiled)
            }
        };
        let (mut from, searched) = (Some(0), self.translation.text_to_search(text));
        let mut in_steps = self.in_steps(text, longest);
        let starts_in_steps = in_steps.is_some() && self.in_steps(text, &self.first).is_some();
        let mut find = move |text: &str, from: usize| -> Result<Option<Captures>> {
            // Each search may read all the rest of the text.
            interrupt::spend(text.len() - from)?;
            let Some(search) = &mut in_steps else {
                return Ok(self.first.find(Input::new(text).range(from..)).map(|first| {
                    let mut captures = longest.create_captures();
                    let rest = Input::new(text).range(first.start()..).anchored(Anchored::Yes);
                    longest.captures(rest, &mut captures);
                    captures
                }));
            };
            let goal = if self.translation.is_lazy { Goal::Preferred } else { Goal::Longest };
            let first = match starts_in_steps {
                true => search.find(text, from, Goal::First)?.get_match(),
                false => self.first.find(Input::new(text).range(from..)),
            };
            first.map(|first| search.find(text, first.start(), goal)).transpose()
        };
        Ok(std::iter::from_fn(move || {
            let found = find(&searched, from.take()?).transpose()?;
            if let Ok(captures) = &found {
                let (start, end) = captures.get_match().map(|it| (it.start(), it.end()))?;
                from = if end > start {
                    Some(end)
                } else {
                    searched[end..].chars().next().map(|c| end + c.len_utf8())
                };
            }
            Some(found)
        }))
    }
}

fn read<const FIRST: bool>(source: &str, flags: &str) -> Result<Translation> {
    if source.len() > MAX_PATTERN_BYTES {
        return Err(SqlError::limit(format!(
            "a pattern may have at most {MAX_PATTERN_BYTES} bytes"
        )));
    }
    let mut ignores_case = false;
    for flag in flags.chars() {
        ignores_case = match flag {
            'i' | 'c' => flag == 'i',
            'b' | 'e' | 'm' | 'n' | 'p' | 'q' | 'w' | 'x' => {
                return Err(SqlError::unsupported(format_args!(
                    "regular expression option {flag}"
                )));
            }
            's' | 't' => ignores_case,
            _ => {
                return Err(SqlError::invalid_parameter(format!(
                    "invalid regular expression option: \"{flag}\""
                )));
            }
        };
    }
    let translate = if FIRST { pattern_first::translate } else { pattern_syntax::translate };
    translate(source, ignores_case)
}

fn options() -> syntax::Config {
    syntax::Config::new().dot_matches_new_line(true)
}

fn compile(translation: &Translation, kind: MatchKind, groups: WhichCaptures) -> Result<Regex> {
    let mut builder = Regex::builder();
    builder.syntax(options()).configure(Regex::config().match_kind(kind).which_captures(groups));
    builder.build(&translation.syntax).map_err(|error| match error.syntax_error() {
        Some(error) => invalid(error.to_string().rsplit("error: ").next().unwrap_or_default()),
        None => invalid("it is too complex"),
    })
}

fn is_match<const FIRST: bool>(text: &str, pattern: &str, flags: Option<&str>) -> Result<bool> {
    let pattern = Pattern::get::<FIRST>(pattern, flags.unwrap_or(""))?;
    let text = &*pattern.translation.text_to_search(text);
    match pattern.in_steps(text, &pattern.first) {
        Some(mut search) => Ok(search.find(text, 0, Goal::Any)?.is_match()),
        None => Ok(pattern.first.is_match(text)),
    }
}

/// The first match's groups, or the whole match if the pattern has none.
fn groups<const FIRST: bool>(
    text: &str,
    pattern: &str,
    flags: Option<&str>,
) -> Result<Option<Vec<Value>>> {
    let first =
        Pattern::get::<FIRST>(pattern, flags.unwrap_or(""))?.matches(text)?.next().transpose()?;
    Ok(first.map(|captures| {
        let groups = captures.iter().skip(usize::from(captures.group_len() > 1));
        groups.map(|span| span.map(|span| &text[span]).into()).collect()
    }))
}

pub(super) fn split<const FIRST: bool>(
    text: &str,
    pattern: &str,
    flags: Option<&str>,
) -> Result<Vec<Value>> {
    let (mut parts, mut from) = (Vec::new(), 0);
    let pattern = Pattern::get::<FIRST>(pattern, flags.unwrap_or(""))?;
    for captures in pattern.matches(text)? {
        let Some(found) = captures?.get_match() else { break };
        if found.end() > from && found.start() < text.len() {
            check_size(parts.len() * size_of::<Value>())?;
            parts.push(Value::text(&text[from..found.start()]));
            from = found.end();
        }
    }
    parts.push(Value::text(&text[from..]));
    Ok(parts)
}

fn replace<const FIRST: bool>(
    text: &str,
    pattern: &str,
    replacement: &str,
    flags: &str,
) -> Result<String> {
    let most = if flags.contains('g') { usize::MAX } else { 1 };
    let (mut out, mut from) = (String::new(), 0);
    for captures in
        Pattern::get::<FIRST>(pattern, &flags.replace('g', ""))?.matches(text)?.take(most)
    {
        let captures = captures?;
        interrupt::spend(replacement.len())?;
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
