//! How a replica that takes no part finds out that the others need nothing from its disk.
//!
//! A leader and a quorum do not show that, since a confirmed replica may lag by any amount.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_format::{LogId, Position, Term, Time};

use crate::driver::Outbox;
use crate::message::{Holding, Message, Says};
use crate::older_peer::OlderPeer;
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
    /// The peers that have never answered.
    older: BTreeMap<LogId, OlderPeer>,
    /// The highest commit point that was heard before the last look, and until now.
    commits: (Position, Position),
    began: Time,
    looked_at: Time,
}

impl Others {
    pub fn new(config: &Config, end: Option<Position>, now: Time) -> Self {
        let older = config.peers().map(|peer| (peer, OlderPeer::default())).collect();
        let (heard, goal, commits) = Default::default();
        Self { ask: config.seed, end, heard, goal, older, commits, began: now, looked_at: now }
    }

    pub fn hear(&mut self, input: &Input) {
        let now = self.looked_at;
        let Input::Peer { from, message: PeerMessage(message) } = input else { return };
        match (message, self.older.get_mut(from)) {
            (&Message::Holding(holding), _) if holding.ask == self.ask => {
                self.older.remove(from);
                self.heard.insert(*from, holding);
                holding.leader_last.into_iter().for_each(|last| self.aim(holding.term, last));
            }
            (&Message::Tip(position, Some(_)), Some(peer)) => {
                self.goal.iter().for_each(|goal| peer.hear_tip(now, position, goal.1))
            }
            (Message::Raft { says: Says::Ping(ping), .. }, Some(peer)) => peer.hear_ping(now, ping),
            (Message::Raft { term, says: Says::Append(append), .. }, older) => {
                self.commits.1 = self.commits.1.max(append.commit);
                // By now an older leader has counted this disk's last acknowledgement.
                let is_late = now.since(self.began) >= PATIENCE / 5;
                if older.is_some() && is_late && append.commit >= append.incarnations_at {
                    self.aim(*term, append.commit);
                }
            }
            _ => {}
        }
    }

    fn aim(&mut self, term: Term, last: Position) {
        self.goal = self.goal.filter(|goal| goal.0 >= term).or(Some((term, last)));
    }

    /// Whether a majority, without this replica, has synced every committed entry that it may have
    /// had. `None` if it is too soon after the last look.
    pub fn look(&mut self, config: &Config, now: Time, out: &mut Outbox) -> Option<bool> {
        (now.since(self.looked_at) >= config.timing.retry).then_some(())?;
        let since = std::mem::replace(&mut self.looked_at, now);
        // A peer may have trimmed the goal, and may not have heard of the latest commit.
        let commit = std::mem::replace(&mut self.commits.0, self.commits.1);
        let mut older_holders = 0;
        if let Some((_, last)) = self.goal {
            self.older.keys().for_each(|&peer| out.peer(peer, Message::AskTip(last.max(commit))));
            older_holders = self.older.values().filter(|it| it.has_synced(last, since)).count();
        }
        config.peers().for_each(|peer| out.peer(peer, Message::AskHolding(self.ask)));
        let heard = std::mem::take(&mut self.heard).into_values();
        let holds = |it: &Holding| {
            self.goal.is_some_and(|(term, last)| it.term == term && it.durable >= last)
                || self.end.is_some_and(|end| it.settled >= end)
        };
        Some(heard.filter(holds).count() + older_holders >= config.majority())
    }
}
