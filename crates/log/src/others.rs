//! How a replica that takes no part finds out that the others need nothing from its disk.
//!
//! A leader and a quorum do not show that, since a confirmed replica may lag by any amount.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_format::{LogId, Position, Term, Time};

use crate::driver::Outbox;
use crate::message::{Holding, Message};
use crate::{Config, Input, PeerMessage};

/// A fault may pass. It gets this long before a replica gives up part of its disk for it.
pub const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub struct Others {
    /// Differs for each process, so an answer is later than all that this replica has acknowledged.
    ask: u64,
    /// Where this replica's log ends, if it can tell.
    end: Option<Position>,
    /// Since the last look.
    heard: BTreeMap<LogId, Holding>,
    /// The latest leader's term, and where its log ended when it first answered.
    goal: Option<(Term, Position)>,
    looked_at: Time,
}

impl Others {
    pub fn new(config: &Config, end: Option<Position>, now: Time) -> Self {
        Self { ask: config.seed, end, heard: BTreeMap::new(), goal: None, looked_at: now }
    }

    pub fn hear(&mut self, input: &Input) {
        if let Input::Peer { from, message: PeerMessage(Message::Holding(holding)) } = input
            && holding.ask == self.ask
        {
            self.heard.insert(*from, *holding);
            if let Some(last) = holding.leader_last {
                let term = holding.term;
                self.goal = self.goal.filter(|goal| goal.0 >= term).or(Some((term, last)));
            }
        }
    }

    /// Whether a majority, without this replica, has synced every committed entry that it may have
    /// had. `None` if it is too soon after the last look.
    pub fn look(&mut self, config: &Config, now: Time, out: &mut Outbox) -> Option<bool> {
        (now.since(self.looked_at) >= config.timing.retry).then_some(())?;
        self.looked_at = now;
        config.peers().for_each(|peer| out.peer(peer, Message::AskHolding(self.ask)));
        let heard = std::mem::take(&mut self.heard).into_values();
        let holds = |it: &Holding| {
            self.goal.is_some_and(|(term, last)| it.term == term && it.durable >= last)
                || self.end.is_some_and(|end| it.settled >= end)
        };
        Some(heard.filter(holds).count() >= config.majority())
    }
}
