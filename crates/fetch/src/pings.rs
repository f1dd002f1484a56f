//! Which sources are there. All are pinged for as long as something is wanted, so that the dead
//! ones are found together, and not by one timeout each.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_format::Time;

const PING_EVERY: Duration = Duration::from_millis(40);
/// Answers come as often as pings go, however long the round trip.
const ALIVE_FOR: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub struct Pings<S> {
    sent_at: Option<Time>,
    heard_at: BTreeMap<S, Time>,
    /// When each last ended a silence.
    woke_at: BTreeMap<S, Time>,
}

impl<S> Default for Pings<S> {
    fn default() -> Self {
        Self { sent_at: None, heard_at: BTreeMap::new(), woke_at: BTreeMap::new() }
    }
}

impl<S: Copy + Ord> Pings<S> {
    /// Whether to send them now.
    pub fn take_due(&mut self, now: Time) -> bool {
        self.sent_at.take_if(|sent| now.since(*sent) >= PING_EVERY);
        let is_due = self.sent_at.is_none();
        self.sent_at.get_or_insert(now);
        is_due
    }

    /// Makes the next ones due at once.
    pub fn hurry(&mut self) {
        self.sent_at = None;
    }

    pub fn has_spoken_since(&self, since: Time, source: S) -> bool {
        self.heard_at.get(&source).is_some_and(|&heard| heard > since)
    }

    /// Returns whether this ends a silence.
    pub fn heard(&mut self, now: Time, source: S) -> bool {
        let was_alive = self.is_alive(now, source);
        self.heard_at.insert(source, now);
        if !was_alive {
            self.woke_at.insert(source, now);
        }
        !was_alive
    }

    pub fn has_been_alive(&self, now: Time, source: S, time: Duration) -> bool {
        self.is_alive(now, source) && now.since(self.woke_at[&source]) >= time
    }

    pub fn is_alive(&self, now: Time, source: S) -> bool {
        self.heard_at.get(&source).is_some_and(|&heard| now.since(heard) < ALIVE_FOR)
    }
}
