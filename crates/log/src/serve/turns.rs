//! Turns: holding back other writers, briefly, for a transaction that keeps losing.
//!
//! Turns whose reads do not overlap run at once. A holder yields only to earlier turns, so
//! the earliest always gets through.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use daybook_format::probe::reached;
use daybook_format::protocol::FromLog;
use daybook_format::{Body, KeyHash, Position, Reads, Time, TurnKind};

use super::ranges::RangeSet;
use crate::ClientId;
use crate::core::Core;

const MAX_HELD: usize = 16;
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

/// A link, and a turn's number on it.
pub type TurnName = (Position, u64);

#[derive(Debug)]
struct Turn {
    name: TurnName,
    kind: TurnKind,
    client: ClientId,
    /// In order.
    keys: Vec<KeyHash>,
    ranges: RangeSet,
    length: Duration,
}

#[derive(Debug, Default)]
pub struct Turns {
    /// In order of granting, each with its end.
    held: Vec<(Turn, Time)>,
    /// The same, for [`TurnKind::Gap`].
    gaps: Vec<(Turn, Time)>,
    waiting: VecDeque<Turn>,
    /// Of every turn that is held or waiting.
    names: BTreeSet<TurnName>,
    has_changed: bool,
}

impl Turn {
    fn has_key(&self, hash: &KeyHash) -> bool {
        self.keys.binary_search(hash).is_ok()
    }

    fn overlaps(&self, other: &Self) -> bool {
        let (few, many) =
            if self.keys.len() < other.keys.len() { (self, other) } else { (other, self) };
        few.keys.iter().any(|hash| many.has_key(hash)) || self.ranges.overlaps(&other.ranges)
    }

    fn announce(&self, core: &mut Core) {
        let last = core.storage.last().position;
        core.out.client(self.client, FromLog::Turn { turn: self.name.1, last });
    }
}

impl Turns {
    fn granted(&self) -> impl Iterator<Item = &(Turn, Time)> {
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
        if let Some((turn, _)) = self.granted().find(|(turn, _)| turn.name == name) {
            return turn.announce(core);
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
        for granted in [&mut self.held, &mut self.gaps] {
            if let Some(place) = granted.iter().position(|(turn, _)| turn.name == name) {
                return drop(granted.remove(place));
            }
        }
        self.waiting.retain(|turn| turn.name != name);
    }

    /// A proposal made in this turn has been accepted.
    pub fn used(&mut self, name: TurnName) {
        if !self.held.iter().any(|(turn, _)| turn.name == name && turn.kind == TurnKind::Chain) {
            self.end(name);
        }
    }

    pub fn end_link(&mut self, link: Position) {
        let names: Vec<_> = self.names.range((link, 0)..=(link, u64::MAX)).copied().collect();
        names.into_iter().for_each(|name| self.end(name));
    }

    /// Whether `body` writes into the reads of a turn that comes before `own`.
    pub fn holds_back(&self, own: Option<TurnName>, body: &Body<'_>) -> bool {
        let mut earlier = self.held.iter().take_while(|(turn, _)| Some(turn.name) != own);
        earlier.any(|(turn, _)| {
            body.writes().any(|write| {
                turn.has_key(&KeyHash::of(write.key)) || turn.ranges.contains(write.key)
            })
        })
    }

    /// Ends the turns whose time is up, and grants those that can now begin.
    pub fn grant(&mut self, core: &mut Core) {
        let now = core.now.time;
        let expired = |turns: &Self| {
            turns.granted().find(|(_, ends)| now >= *ends).map(|(turn, _)| turn.name)
        };
        while let Some(name) = expired(self) {
            reached("log-turn-expired");
            self.end(name);
        }
        if !std::mem::take(&mut self.has_changed) {
            return;
        }
        let mut place = 0;
        while place < self.waiting.len().min(LOOKAHEAD) && self.held.len() < MAX_HELD {
            if self.must_wait(place) {
                place += 1;
            } else if let Some(turn) = self.waiting.remove(place) {
                turn.announce(core);
                let ends = now + turn.length;
                let granted =
                    if turn.kind == TurnKind::Gap { &mut self.gaps } else { &mut self.held };
                granted.push((turn, ends));
            }
        }
    }

    fn must_wait(&self, place: usize) -> bool {
        let turn = &self.waiting[place];
        let held = self.held.iter().map(|(turn, _)| turn);
        let mut earlier = held.chain(self.waiting.range(..place.min(PROTECTED)));
        if turn.kind == TurnKind::Gap {
            return self.gaps.len() >= MAX_GAPS
                || earlier.any(|other| other.kind != TurnKind::Gap && other.overlaps(turn));
        }
        earlier.chain(self.gaps.iter().map(|(gap, _)| gap)).any(|other| other.overlaps(turn))
    }
}
