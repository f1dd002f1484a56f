//! The turns that are holding back writes. No two of them have a key in common.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_format::protocol::FromLog;
use daybook_format::{KeyHash, Position, Proposed, Time, TurnKind};

use super::ranges::RangeSet;
use crate::ClientId;
use crate::core::Core;

/// Every write is looked up once for all the narrow turns, and once in each wide one.
const MAX_NARROW: usize = 256;
const MAX_WIDE: usize = 16;
/// A turn with more keys than this, or with a range, is wide.
const MAX_NARROW_KEYS: usize = 256;

/// A link, and a turn's number on it.
pub type TurnName = (Position, u64);

#[derive(Debug)]
pub struct Turn {
    pub name: TurnName,
    pub kind: TurnKind,
    pub client: ClientId,
    /// In order.
    pub keys: Vec<KeyHash>,
    pub ranges: RangeSet,
    pub length: Duration,
}

impl Turn {
    fn is_wide(&self) -> bool {
        self.keys.len() > MAX_NARROW_KEYS || !self.ranges.is_empty()
    }

    fn has_key(&self, hash: &KeyHash) -> bool {
        self.keys.binary_search(hash).is_ok()
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        let (few, many) =
            if self.keys.len() < other.keys.len() { (self, other) } else { (other, self) };
        few.keys.iter().any(|hash| many.has_key(hash)) || self.ranges.overlaps(&other.ranges)
    }

    pub fn announce(&self, core: &mut Core) {
        let last = core.storage.last().position;
        core.out.client(self.client, FromLog::Turn { turn: self.name.1, last });
    }
}

#[derive(Debug)]
pub struct Granted {
    pub turn: Turn,
    pub ends: Time,
    /// Rises in order of granting.
    pub number: u64,
}

#[derive(Debug, Default)]
pub struct Held {
    narrow: Vec<Granted>,
    /// Each key of a narrow turn, with that turn's number.
    narrow_keys: BTreeMap<KeyHash, u64>,
    wide: Vec<Granted>,
}

impl Held {
    pub fn iter(&self) -> impl Iterator<Item = &Granted> {
        self.narrow.iter().chain(&self.wide)
    }

    pub fn find(&self, name: TurnName) -> Option<&Granted> {
        self.iter().find(|held| held.turn.name == name)
    }

    pub fn is_full(&self) -> bool {
        self.narrow.len() >= MAX_NARROW
    }

    /// Whether `turn` must wait for one of these to end.
    pub fn blocks(&self, turn: &Turn) -> bool {
        if turn.is_wide() {
            return self.wide.len() >= MAX_WIDE || self.iter().any(|held| held.turn.overlaps(turn));
        }
        turn.keys.iter().any(|hash| self.narrow_keys.contains_key(hash))
            || self.wide.iter().any(|held| held.turn.overlaps(turn))
    }

    pub fn add(&mut self, held: Granted) {
        if held.turn.is_wide() {
            return self.wide.push(held);
        }
        self.narrow_keys.extend(held.turn.keys.iter().map(|&hash| (hash, held.number)));
        self.narrow.push(held);
    }

    /// Returns whether the turn was here.
    pub fn remove(&mut self, name: TurnName) -> bool {
        let Some(narrow) = take(&mut self.narrow, name) else {
            return take(&mut self.wide, name).is_some();
        };
        for hash in &narrow.turn.keys {
            self.narrow_keys.remove(hash);
        }
        true
    }

    /// Whether `proposal` writes into the reads of a turn that was granted before `own`.
    pub fn holds_back(&self, own: Option<TurnName>, proposal: &Proposed<'_>) -> bool {
        if self.narrow.is_empty() && self.wide.is_empty() {
            return false;
        }
        let own = own.and_then(|name| self.find(name)).map_or(u64::MAX, |own| own.number);
        proposal.writes.iter().any(|write| {
            let (hash, key) = (write.hash, write.key(proposal.body));
            let mut earlier = self.wide.iter().filter(|held| held.number < own);
            self.narrow_keys.get(&hash).is_some_and(|&number| number < own)
                || earlier.any(|held| held.turn.has_key(&hash) || held.turn.ranges.contains(key))
        })
    }
}

pub fn take(granted: &mut Vec<Granted>, name: TurnName) -> Option<Granted> {
    let place = granted.iter().position(|held| held.turn.name == name)?;
    Some(granted.swap_remove(place))
}
