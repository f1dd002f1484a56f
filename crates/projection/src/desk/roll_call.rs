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
    /// Until then, a process that is no longer a member may be answering.
    held_until: Option<Time>,
    waiters: Vec<(Position, Waiter<()>)>,
    asked: Time,
}

impl RollCall {
    pub fn set_members(&mut self, own: ProjectionId, members: &[ProjectionId]) {
        self.applied.retain(|peer, _| members.contains(peer));
        for &peer in members.iter().filter(|&&peer| peer != own) {
            self.applied.entry(peer).or_default();
        }
    }

    /// Call it before such a process leaves the members, or another takes its name.
    pub fn hold_until(&mut self, time: Time) {
        self.held_until = self.held_until.max(Some(time));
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
        if self.held_until.is_some() {
            return;
        }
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
        self.held_until.take_if(|until| *until <= now);
        self.release();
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
    fn a_removed_or_replaced_peer_holds_up_every_wait_until_it_must_be_silent() {
        for members in [&[0][..], &[0, 1]] {
            let (mut call, position) = (call_of(&[0, 1]), Position::new(9));
            let during = call.wait(position, Time(u64::MAX));
            call.hold_until(Time(10));
            set(&mut call, members);
            call.heard(ProjectionId(1), position);
            let mut replies = [during, call.wait(position, Time(u64::MAX))];
            call.expire(Time(9));
            assert!(replies.iter_mut().all(|reply| reply.try_recv() == Ok(None)));
            call.expire(Time(10));
            assert!(replies.iter_mut().all(|reply| reply.try_recv() == Ok(Some(()))));
            assert_eq!(call.wait(position, Time(20)).try_recv(), Ok(Some(())));
            assert_eq!(
                call.members(),
                Vec::from_iter(members[1..].iter().map(|&it| ProjectionId(it)))
            );
        }
    }
}
