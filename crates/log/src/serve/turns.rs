//! Turns: holding back other writers, briefly, for a transaction that keeps losing.
//!
//! Turns whose reads do not overlap run at once. A holder yields only to earlier turns, so
//! the earliest always gets through.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use daybook_format::probe::reached;
use daybook_format::{KeyHash, Position, Proposed, Reads, TurnKind};

use super::held::{Granted, Held, Turn, TurnName, take};
use super::ranges::RangeSet;
use crate::ClientId;
use crate::core::Core;

/// Gaps cost other proposals nothing, so many may be open.
const MAX_GAPS: usize = 256;
/// Asks beyond this many are dropped, as if lost.
const MAX_WAITING: usize = 1 << 14;
/// This many at the head of the queue are overtaken by no turn that overlaps them. Every turn
/// gets that far, so none starves.
const PROTECTED: usize = 32;
/// How far into the queue a turn may be granted. One busy row's queue must not hold up another's.
const LOOKAHEAD: usize = 4096;
const MAX_LENGTH: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub struct Turns {
    held: Held,
    gaps: Vec<Granted>,
    grants: u64,
    waiting: VecDeque<Turn>,
    /// Of every turn that is held or waiting.
    names: BTreeSet<TurnName>,
    has_changed: bool,
}

impl Turns {
    fn granted(&self) -> impl Iterator<Item = &Granted> {
        self.held.iter().chain(&self.gaps)
    }

    pub fn ask(
        &mut self,
        core: &mut Core,
        client: ClientId,
        name: TurnName,
        kind: TurnKind,
        reads: Reads,
        micros: u32,
    ) {
        if let Some(granted) = self.granted().find(|granted| granted.turn.name == name) {
            return granted.turn.announce(core);
        }
        if self.waiting.len() < MAX_WAITING && self.names.insert(name) {
            let Reads { mut keys, ranges, live, guesses } = reads;
            keys.extend(guesses.iter().map(|guess| KeyHash::of(&guess.key)));
            keys.extend(live.iter().map(|key| KeyHash::of(key)));
            keys.sort_unstable();
            let length = Duration::from_micros(micros.into()).min(MAX_LENGTH);
            self.waiting.push_back(Turn {
                name,
                kind,
                client,
                keys,
                ranges: RangeSet::new(ranges),
                length,
            });
            self.has_changed = true;
        }
    }

    pub fn end(&mut self, name: TurnName) {
        if !self.names.remove(&name) {
            return;
        }
        self.has_changed = true;
        if !self.held.remove(name) && take(&mut self.gaps, name).is_none() {
            self.waiting.retain(|turn| turn.name != name);
        }
    }

    /// A proposal made in this turn has been accepted.
    pub fn used(&mut self, name: TurnName) {
        if self.held.find(name).is_none_or(|held| held.turn.kind != TurnKind::Chain) {
            self.end(name);
        }
    }

    pub fn end_link(&mut self, link: Position) {
        let names: Vec<_> = self.names.range((link, 0)..=(link, u64::MAX)).copied().collect();
        names.into_iter().for_each(|name| self.end(name));
    }

    /// Whether `proposal` writes into the reads of a turn that comes before `own`.
    pub fn holds_back(&self, own: Option<TurnName>, proposal: &Proposed<'_>) -> bool {
        self.held.holds_back(own, proposal)
    }

    /// Ends the turns whose time is up, and grants those that can now begin.
    pub fn grant(&mut self, core: &mut Core) {
        let now = core.now.time;
        let expired = |turns: &Self| {
            turns.granted().find(|granted| now >= granted.ends).map(|granted| granted.turn.name)
        };
        while let Some(name) = expired(self) {
            reached("log-turn-expired");
            self.end(name);
        }
        if !std::mem::take(&mut self.has_changed) {
            return;
        }
        let mut place = 0;
        while place < self.waiting.len().min(LOOKAHEAD) && !self.held.is_full() {
            if self.must_wait(place) {
                place += 1;
            } else if let Some(turn) = self.waiting.remove(place) {
                turn.announce(core);
                self.grants += 1;
                let granted = Granted { ends: now + turn.length, number: self.grants, turn };
                match granted.turn.kind {
                    TurnKind::Gap => self.gaps.push(granted),
                    TurnKind::Single | TurnKind::Chain => self.held.add(granted),
                }
            }
        }
    }

    fn must_wait(&self, place: usize) -> bool {
        let turn = &self.waiting[place];
        let mut earlier = self.waiting.range(..place.min(PROTECTED));
        self.held.blocks(turn)
            || if turn.kind == TurnKind::Gap {
                self.gaps.len() >= MAX_GAPS
                    || earlier.any(|other| other.kind != TurnKind::Gap && other.overlaps(turn))
            } else {
                earlier
                    .chain(self.gaps.iter().map(|gap| &gap.turn))
                    .any(|other| other.overlaps(turn))
            }
    }
}
