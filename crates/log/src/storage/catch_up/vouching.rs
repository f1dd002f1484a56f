//! The leader's word for fetched entries.
//!
//! Any peer may lend them, and they are committed as they come. So a parcel waits until the leader
//! has named the tip at which it ends, and one wrong disk cannot spoil a sound one.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_format::probe::reached;
use daybook_format::{Hash, Position, Time, Tip};

const ASK_AGAIN: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub struct Vouching(BTreeMap<Position, Word>);

#[derive(Clone, Copy, Debug)]
enum Word {
    Asked(Time),
    Named(Hash),
    /// The leader's own copy is damaged there, and its repair may be waiting for this replica.
    Unreadable,
}

impl Vouching {
    pub fn name(&mut self, tip: Tip) {
        self.0.insert(tip.position, Word::Named(tip.hash));
    }

    /// Takes the leader's answer, if it was asked for.
    pub fn hear(&mut self, position: Position, hash: Option<Hash>) {
        if let Some(word @ Word::Asked(_)) = self.0.get_mut(&position) {
            *word = hash.map_or(Word::Unreadable, Word::Named);
        }
    }

    /// Whether to ask the leader about `position` now. If so, notes that it was.
    pub fn take_due(&mut self, now: Time, position: Position) -> bool {
        let is_due = match self.0.get(&position) {
            Some(&Word::Asked(at)) => now.since(at) >= ASK_AGAIN,
            word => word.is_none(),
        };
        if is_due {
            self.0.insert(position, Word::Asked(now));
        }
        is_due
    }

    /// Whether entries that end at `tip` may be taken. `None` until the leader has spoken.
    pub fn judge(&mut self, tip: Tip) -> Option<bool> {
        let is_sound = match *self.0.get(&tip.position)? {
            Word::Asked(_) => return None,
            Word::Named(hash) => hash == tip.hash,
            Word::Unreadable => {
                reached("log-leader-cannot-vouch");
                true
            }
        };
        self.0.remove(&tip.position);
        Some(is_sound)
    }

    /// The log has come this far.
    pub fn forget_to(&mut self, position: Position) {
        self.0 = self.0.split_off(&position.next());
    }
}
