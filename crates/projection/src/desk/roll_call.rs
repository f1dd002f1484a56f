//! Waiting until every other projection has applied a position.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_format::{Position, ProjectionId, Time};

use super::waiter::{Reply, Waiter};
use crate::{Effect, PeerMessage};

const ASK_EVERY: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct RollCall {
    /// The highest position that each peer has been serving. It never serves a lower one again.
    applied: BTreeMap<ProjectionId, Position>,
    waiters: Vec<(Position, Waiter<()>)>,
    asked: Time,
}

impl RollCall {
    pub fn set_members(&mut self, own: ProjectionId, members: &[ProjectionId]) {
        // A removed peer may still be answering, so those who wait for it wait on.
        let waiting = !self.waiters.is_empty();
        self.applied.retain(|peer, _| waiting || members.contains(peer));
        for &peer in members.iter().filter(|&&peer| peer != own) {
            self.applied.entry(peer).or_default();
        }
    }

    pub fn members(&self) -> Vec<ProjectionId> {
        self.applied.keys().copied().collect()
    }

    pub fn wait(&mut self, position: Position, deadline: Time) -> Reply<()> {
        let (waiter, reply) = Waiter::until(deadline);
        self.waiters.push((position, waiter));
        self.release();
        reply
    }

    pub fn heard(&mut self, peer: ProjectionId, applied: Position) {
        self.applied.entry(peer).and_modify(|known| *known = applied.max(*known));
        self.release();
    }

    fn release(&mut self) {
        let least = self.applied.values().min();
        let done = |(position, _): &mut (Position, _)| least.is_none_or(|least| least >= position);
        self.waiters.extract_if(.., done).for_each(|(_, waiter)| waiter.answer(()));
    }

    pub fn flush(&mut self, now: Time, effects: &mut Vec<Effect>) {
        let wanted = self.waiters.iter().map(|(position, _)| *position).max();
        if let Some(wanted) = wanted.filter(|_| now.since(self.asked) >= ASK_EVERY) {
            self.asked = now;
            let behind = self.applied.iter().filter(|(_, applied)| **applied < wanted);
            effects.extend(behind.map(|(&to, _)| Effect::ToPeer(to, PeerMessage::AskStanding)));
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.waiters.retain(|(_, waiter)| waiter.is_waiting(now));
    }
}
