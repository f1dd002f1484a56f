//! Searching in steps that a cancel can come between.
//!
//! The library cannot be stopped, and at worst visits each of a pattern's states for each byte of
//! the text. Where that could take seconds, the same automaton is followed here instead. Its paths
//! are kept in order of preference, as the library keeps them, so every answer is the same.

use std::rc::Rc;

use regex_automata::nfa::thompson::{NFA, State};
use regex_automata::util::captures::Captures;
use regex_automata::util::primitives::{NonMaxUsize, PatternID, StateID};

use crate::{Result, interrupt};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Goal {
    /// Whichever match ends first, without its groups.
    Any,
    /// The preferred match of those that start first, without its groups.
    First,
    /// The preferred match that starts just here.
    Preferred,
    /// The longest that starts just here.
    Longest,
}

/// Where each group has started and ended so far.
type Slots = Rc<[Option<NonMaxUsize>]>;

pub(super) struct Search<'a> {
    nfa: &'a NFA,
    /// For each state, the last turn in which a path reached it.
    reached: Vec<u64>,
    /// One for each place in each search.
    turn: u64,
    /// The paths at the current place that can take a byte or have matched, the preferred first.
    paths: Vec<(StateID, Slots)>,
    pending: Vec<(StateID, Slots)>,
}

impl<'a> Search<'a> {
    pub fn new(nfa: &'a NFA) -> Self {
        let reached = vec![0; nfa.states().len()];
        Self { nfa, reached, turn: 0, paths: Vec::new(), pending: Vec::new() }
    }

    pub fn find(&mut self, text: &str, from: usize, goal: Goal) -> Result<Captures> {
        let (nfa, bytes) = (self.nfa, text.as_bytes());
        let is_anchored = matches!(goal, Goal::Preferred | Goal::Longest);
        let mut found = match is_anchored {
            true => Captures::all(nfa.group_info().clone()),
            false => Captures::matches(nfa.group_info().clone()),
        };
        let (unset, mut before) = (Slots::from(found.slots()), Vec::new());
        self.paths.clear();
        self.turn += 1;
        for at in from..=bytes.len() {
            let may_start = at == from || !is_anchored && !found.is_match();
            if may_start && text.is_char_boundary(at) {
                self.follow(nfa.start_anchored(), Rc::clone(&unset), text, at)?;
            }
            if self.paths.is_empty() && !may_start {
                break;
            }
            std::mem::swap(&mut before, &mut self.paths);
            self.turn += 1;
            for (state, slots) in before.drain(..) {
                let next = match nfa.state(state) {
                    State::ByteRange { trans } => trans.matches(bytes, at).then_some(trans.next),
                    State::Sparse(sparse) => sparse.matches(bytes, at),
                    State::Dense(dense) => dense.matches(bytes, at),
                    _ => {
                        found.set_pattern(Some(PatternID::ZERO));
                        found.slots_mut().copy_from_slice(&slots);
                        match goal {
                            Goal::Any => return Ok(found),
                            Goal::Longest => continue,
                            Goal::First | Goal::Preferred => break,
                        }
                    }
                };
                next.map_or(Ok(()), |next| self.follow(next, slots, text, at + 1))?;
            }
        }
        Ok(found)
    }

    /// Adds the paths that lead from `state` without taking a byte, unless a preferred one is there.
    fn follow(&mut self, state: StateID, slots: Slots, text: &str, at: usize) -> Result<()> {
        self.pending.push((state, slots));
        while let Some((state, mut slots)) = self.pending.pop() {
            interrupt::spend(slots.len())?;
            if std::mem::replace(&mut self.reached[state], self.turn) == self.turn {
                continue;
            }
            match self.nfa.state(state) {
                State::Fail => {}
                &State::Look { look, next } => {
                    if self.nfa.look_matcher().matches(look, text.as_bytes(), at) {
                        self.pending.push((next, slots));
                    }
                }
                State::Union { alternates } => {
                    self.pending.extend(alternates.iter().rev().map(|&it| (it, Rc::clone(&slots))));
                }
                &State::BinaryUnion { alt1, alt2 } => {
                    self.pending.extend([(alt2, Rc::clone(&slots)), (alt1, slots)]);
                }
                &State::Capture { next, slot, .. } => {
                    if slot.as_usize() < slots.len() {
                        daybook_memory::check()?;
                        Rc::make_mut(&mut slots)[slot.as_usize()] = NonMaxUsize::new(at);
                    }
                    self.pending.push((next, slots));
                }
                _ => self.paths.push((state, slots)),
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use regex_automata::meta::Regex;
    use regex_automata::{Anchored, Input, MatchKind};

    use super::*;

    fn pattern(random: &mut ChaCha8Rng, depth: u32) -> String {
        const ATOMS: &[&str] = &[
            "a", "b", "é", "ab", ".", "[^a]", " ", "", "^", "$", r"\b", r"\B", r"\b{end}", "(?i:A)",
        ];
        const COUNTS: &[&str] = &["*", "+", "?", "*?", "+?", "??", "{2}", "{0,2}", "{1,2}?"];
        if depth == 0 {
            return (*ATOMS.choose(random).unwrap()).into();
        }
        let (one, other) = (pattern(random, depth - 1), pattern(random, depth - 1));
        match random.random_range(0..6) {
            0 => format!("({one}|{other})"),
            1 => format!("(?:{one}|{other})"),
            2 => format!("({one}){}", COUNTS.choose(random).unwrap()),
            3 => format!("(?:{one}){}{other}", COUNTS.choose(random).unwrap()),
            4 => one,
            _ => one + &other,
        }
    }

    #[test]
    fn every_goal_finds_what_the_library_does() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        for round in 0..4000 {
            let source = pattern(random, round % 5);
            let regex = |kind| {
                Regex::builder().configure(Regex::config().match_kind(kind)).build(&source).unwrap()
            };
            let (first, longest) = (regex(MatchKind::LeftmostFirst), regex(MatchKind::All));
            let nfa = NFA::new(&source).unwrap();
            for length in 0..10 {
                let text = String::from_iter(
                    (0..length).map(|_| ['a', 'b', 'é', ' '].choose(random).unwrap()),
                );
                let mut search = Search::new(&nfa);
                assert_eq!(
                    search.find(&text, 0, Goal::Any).unwrap().is_match(),
                    first.is_match(&text)
                );
                for from in (0..=text.len()).filter(|&at| text.is_char_boundary(at)) {
                    let (input, case) = (Input::new(&text).range(from..), (&source, &text, from));
                    let found = search.find(&text, from, Goal::First).unwrap();
                    assert_eq!(found.get_match(), first.find(input.clone()), "{case:?}");
                    for (goal, regex) in [(Goal::Preferred, &first), (Goal::Longest, &longest)] {
                        let mut expected = regex.create_captures();
                        regex.captures(input.clone().anchored(Anchored::Yes), &mut expected);
                        let found = search.find(&text, from, goal).unwrap();
                        assert!(
                            found.iter().eq(expected.iter()),
                            "{case:?} {found:?} {expected:?}"
                        );
                    }
                }
            }
        }
    }
}
