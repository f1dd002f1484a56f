//! The library's word boundary takes marks and joiners for letters, and PostgreSQL's does not. So in
//! both pattern and text, each is replaced by a symbol of its length, which is in the same classes.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::LazyLock;

use regex_automata::meta::Regex;

use super::pattern_syntax::{WORD, invalid};
use crate::Result;

const SYMBOLS: [RangeInclusive<char>; 6] = [
    '\u{2c2}'..='\u{2c5}',
    '\u{2d2}'..='\u{2df}',
    '\u{2e5}'..='\u{2eb}',
    '\u{2ef}'..='\u{2ff}',
    '\u{2800}'..='\u{28ff}',
    '\u{1d000}'..='\u{1d0f5}',
];

/// The marks, and the symbols too, so that none in a text is taken for a mark. In order.
static REPLACED: LazyLock<Vec<char>> = LazyLock::new(|| {
    let marks = Regex::new(&format!(r"[\w--[{WORD}]]")).expect("it is valid");
    // No other plane has any.
    let all: String = ('\u{80}'..='\u{1ffff}').chain('\u{e0000}'..='\u{e0fff}').collect();
    let marks = marks.find_iter(&all).flat_map(|found| all[found.range()].chars());
    Vec::from_iter(BTreeSet::from_iter(marks.chain(SYMBOLS.into_iter().flatten())))
});

/// For each run of characters that a pattern cannot tell apart, the first and their symbol.
pub(super) struct StandIns(Vec<(char, char)>);

impl StandIns {
    /// `named` has every range of characters that the pattern names, other than by class.
    pub fn new(named: &[RangeInclusive<char>]) -> Result<Self> {
        let edges = |it: &RangeInclusive<char>| [u32::from(*it.start()), u32::from(*it.end()) + 1];
        let edges = Vec::from_iter(BTreeSet::from_iter(named.iter().flat_map(edges)));
        let mut spare = Vec::from_iter(SYMBOLS.into_iter().flatten());
        let (mut runs, mut symbols, mut last) = (Vec::new(), BTreeMap::new(), None);
        for &character in &*REPLACED {
            let length = character.len_utf8();
            let run = (length, edges.partition_point(|&edge| edge <= character.into()));
            if last.replace(run) == Some(run) {
                continue;
            }
            let kind = (length, Vec::from_iter(named.iter().map(|it| it.contains(&character))));
            let symbol = match symbols.get(&kind) {
                Some(&symbol) => symbol,
                None => {
                    let place = spare.iter().position(|it| it.len_utf8() == length);
                    let too_many = || invalid("it has a word boundary, and names too many marks");
                    *symbols.entry(kind).or_insert(spare.remove(place.ok_or_else(too_many)?))
                }
            };
            runs.push((character, symbol));
        }
        Ok(Self(runs))
    }

    /// What a range that was named becomes: itself without the symbols, and those of its members.
    pub fn members(&self, range: &RangeInclusive<char>) -> String {
        let written = |it: &RangeInclusive<char>| {
            format!("\\x{{{:x}}}-\\x{{{:x}}}", u32::from(*it.start()), u32::from(*it.end()))
        };
        let runs = self.0.iter().filter(|(first, _)| range.contains(first));
        let own = String::from_iter(runs.map(|run| run.1));
        format!("[{}--[{}]]{own}", written(range), String::from_iter(SYMBOLS.iter().map(written)))
    }

    pub fn put_in<'a>(&self, text: &'a str) -> Cow<'a, str> {
        if text.is_ascii() {
            return text.into();
        }
        let shown = |character: char| match REPLACED.binary_search(&character) {
            Ok(_) => self.0[self.0.partition_point(|&(first, _)| first <= character) - 1].1,
            Err(_) => character,
        };
        text.chars().map(shown).collect()
    }
}
