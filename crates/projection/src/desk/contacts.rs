//! Signs that a log replica can be reached, though what was asked of it has not come.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use daybook_format::{LogId, Time};

/// A leader that has answered nothing for this long, and has no connection, is out of reach.
pub const OUT_OF_REACH: Duration = Duration::from_secs(1);
/// How long an answer to a poll shows that a replica is in reach. A leader that wants to know asks
/// every 100 ms, and each time causes a poll.
const POLL_LIFE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Contacts {
    connected: BTreeSet<LogId>,
    /// When a leader last answered an ask, however late.
    leader_heard_at: Time,
    /// When each replica last answered that it does not lead.
    redirected_at: BTreeMap<LogId, Time>,
    /// When part of a long answer last came from each replica.
    bytes_heard_at: BTreeMap<LogId, Time>,
    /// When each replica last answered a poll.
    polled_at: BTreeMap<LogId, Time>,
}

impl Contacts {
    pub fn set_connected(&mut self, log: LogId, is_connected: bool) {
        if is_connected {
            self.connected.insert(log);
        } else {
            self.connected.remove(&log);
        }
    }

    pub fn hear_leader(&mut self, now: Time) {
        self.leader_heard_at = now;
    }

    pub fn hear_redirect(&mut self, now: Time, log: LogId) {
        self.redirected_at.insert(log, now);
    }

    /// With a connection, the asks may only be waiting behind a large proposal. A new leader holds
    /// them until it is informed, but it answered while it stood.
    pub fn has_lost(&self, now: Time, leader: LogId) -> bool {
        let redirected_at = self.redirected_at.get(&leader).copied().unwrap_or_default();
        !self.connected.contains(&leader)
            && now.since(self.leader_heard_at.max(redirected_at)) >= OUT_OF_REACH
    }

    pub fn hear_polled(&mut self, now: Time, log: LogId) {
        self.polled_at.insert(log, now);
    }

    /// The replicas that have just been seen both to hear this projection and to be heard.
    pub fn in_reach(&self, now: Time) -> Vec<LogId> {
        let recent = self.polled_at.iter().filter(|&(_, &at)| now.since(at) < POLL_LIFE);
        recent.map(|(&log, _)| log).collect()
    }

    pub fn hear_bytes(&mut self, now: Time, log: LogId) {
        self.bytes_heard_at.insert(log, now);
    }

    pub fn has_been_answering(&self, log: LogId, since: Time) -> bool {
        self.bytes_heard_at.get(&log).is_some_and(|&at| at >= since)
    }
}
