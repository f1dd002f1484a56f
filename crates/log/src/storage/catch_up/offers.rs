//! Other peers' floors, for when the leader's is too low.
//!
//! The leader may have damage between its own floor and a peer's. Only the archives then have those
//! entries, and they may not answer. So a fetch that has stalled takes a peer's floor, on the leader's
//! word for its hash.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_format::{Hash, LogId, Position, Time, Tip};

use crate::Floor;
use crate::others::PATIENCE;

const ASK_AGAIN: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub struct Offers {
    floors: BTreeMap<LogId, Floor>,
    /// How far the fetch has come, and when it is next to ask about the floors beyond that.
    stall: Option<(Position, Time)>,
    has_asked: bool,
    vouched: Option<Floor>,
}

impl Offers {
    pub fn hear(&mut self, from: LogId, floor: &Floor) {
        self.floors.insert(from, floor.clone());
    }

    /// Takes the leader's hash at a committed position.
    pub fn hear_tip(&mut self, position: Position, hash: Hash) {
        let named = self.floors.values().find(|it| it.tip() == Tip { position, hash });
        self.vouched = self.vouched.take().or(named.filter(|_| self.has_asked).cloned());
    }

    pub fn take_vouched(&mut self) -> Option<Floor> {
        self.vouched.take()
    }

    /// The positions to ask the leader about, now that the fetch has come to `fetched`.
    pub fn take_due(&mut self, now: Time, fetched: Position) -> Vec<Position> {
        self.floors.retain(|_, it| it.tip().position > fetched);
        match &mut self.stall {
            Some((at, due)) if *at == fetched && now >= *due => {
                (*due, self.has_asked) = (now + ASK_AGAIN, true);
                return self.floors.values().map(|it| it.tip().position).collect();
            }
            Some((at, _)) if *at == fetched => {}
            _ => (self.stall, self.has_asked) = (Some((fetched, now + PATIENCE)), false),
        }
        Vec::new()
    }
}
