//! What a replica that takes no part hears of the others.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_format::{LogId, Term, Time};

use crate::message::{Message, Ping, Says};
use crate::{Config, Input, PeerMessage};

/// A fault may pass. It gets this long before a replica gives up part of its disk for it.
pub const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub struct Others {
    /// Since the last look.
    heard: BTreeMap<LogId, (Term, Ping)>,
    looked_at: Time,
}

impl Others {
    pub fn new(now: Time) -> Self {
        Self { heard: BTreeMap::new(), looked_at: now }
    }

    pub fn hear(&mut self, input: &Input) {
        if let Input::Peer { from, message: PeerMessage(message) } = input
            && let Message::Raft { term, says: Says::Ping(ping), .. } = message
        {
            self.heard.insert(*from, (*term, *ping));
        }
    }

    /// Whether they have a quorum and a leader, and so hold every committed entry. `None` if it is
    /// too soon after the last look.
    pub fn look(&mut self, config: &Config, now: Time) -> Option<bool> {
        (now.since(self.looked_at) >= config.timing.retry).then_some(())?;
        let Self { heard, .. } = std::mem::replace(self, Self::new(now));
        let confirmed = || heard.values().filter(|(_, ping)| ping.confirmed);
        let has_quorum = |term| confirmed().filter(|it| it.0 == term).count() >= config.majority();
        Some(confirmed().any(|&(term, ping)| ping.leads && has_quorum(term)))
    }
}
