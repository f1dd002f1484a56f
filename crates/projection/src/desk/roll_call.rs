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
    /// The other members. While anyone waits, `applied` also keeps those that were removed,
    /// because they may still be answering.
    peers: Vec<ProjectionId>,
    waiters: Vec<(Position, Waiter<()>)>,
    asked: Time,
}

impl RollCall {
    pub fn set_members(&mut self, own: ProjectionId, members: &[ProjectionId]) {
        self.peers = members.iter().copied().filter(|&peer| peer != own).collect();
        for &peer in &self.peers {
            self.applied.entry(peer).or_default();
        }
    }

    pub fn members(&self) -> Vec<ProjectionId> {
        self.peers.clone()
    }

    pub fn wait(&mut self, position: Position, deadline: Time) -> Reply<()> {
        if self.waiters.is_empty() {
            self.applied.retain(|peer, _| self.peers.contains(peer));
        }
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
            effects.extend(behind.map(|(&to, _)| Effect::ToPeer(to, PeerMessage::AskPeerStatus)));
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.waiters.retain(|(_, waiter)| waiter.is_waiting(now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn call_of(members: &[u16]) -> RollCall {
        let mut call = RollCall::default();
        set(&mut call, members);
        call
    }

    fn set(call: &mut RollCall, members: &[u16]) {
        let members: Vec<_> = members.iter().copied().map(ProjectionId).collect();
        call.set_members(ProjectionId(0), &members);
    }

    #[test]
    fn it_waits_for_every_peer_and_for_one_that_joins_meanwhile() {
        let (mut call, position) = (call_of(&[0, 1]), Position::new(9));
        let mut reply = call.wait(position, Time(u64::MAX));
        set(&mut call, &[0, 1, 2]);
        call.heard(ProjectionId(1), position);
        call.heard(ProjectionId(2), position.previous());
        assert_eq!(reply.try_recv(), Ok(None));
        call.heard(ProjectionId(2), position);
        assert_eq!(reply.try_recv(), Ok(Some(())));
    }

    #[test]
    fn a_peer_removed_during_a_wait_holds_up_only_that_wait() {
        let (mut call, position) = (call_of(&[0, 1]), Position::new(9));
        let mut during = call.wait(position, Time(10));
        set(&mut call, &[0]);
        call.expire(Time(9));
        assert_eq!(during.try_recv(), Ok(None));
        call.expire(Time(10));
        assert_eq!(call.wait(position.next(), Time(20)).try_recv(), Ok(Some(())));
        assert_eq!(call.members(), []);
    }
}
