//! What can be told of a peer's disk if it runs 0.5.0, which does not say how much it has synced.
//!
//! It does say which entries it has in memory, and whether its disk is keeping up.

use daybook_format::{Position, Time};

use crate::message::Ping;
use crate::others::PATIENCE;

#[derive(Debug, Default)]
pub struct OlderPeer {
    /// A committed entry that it had, and since when every ping has called its disk ready.
    had: Option<(Position, Time)>,
    pinged_at: Time,
}

impl OlderPeer {
    pub fn hear_tip(&mut self, now: Time, position: Position, wanted: Position) {
        self.had = self.had.filter(|had| had.0 >= wanted).or(Some((position, now)));
    }

    pub fn hear_ping(&mut self, now: Time, ping: &Ping) {
        self.had.take_if(|_| {
            !(ping.confirmed && ping.is_ready) || now.since(self.pinged_at) > PATIENCE / 2
        });
        self.pinged_at = now;
    }

    /// A disk that is full, or takes two seconds over a write, would have shown in that time.
    pub fn has_synced(&self, wanted: Position, heard_since: Time) -> bool {
        self.pinged_at >= heard_since
            && self
                .had
                .is_some_and(|(had, at)| had >= wanted && self.pinged_at.since(at) >= PATIENCE)
    }
}
