//! Waiting until every other projection has applied a position, or must have stopped answering.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_format::poll::Silences;
use daybook_format::probe::{planted, reached};
use daybook_format::protocol::ToLog;
use daybook_format::{LogId, Position, ProjectionId, Time};

use super::waiter::{Reply, Waiter};
use crate::{Effect, PeerMessage};

const ASK_EVERY: Duration = Duration::from_millis(5);
const ASK_LEADER_EVERY: Duration = Duration::from_millis(50);

struct Call {
    position: Position,
    /// The first report that covers `position`, and when it came.
    silences: Option<(Silences, Time)>,
    waiter: Waiter<()>,
}

impl Call {
    /// How long that peer has had no fresh commit point short of `position`, at least.
    fn silence(&self, now: Time, peer: ProjectionId) -> Duration {
        self.silences.as_ref().map_or(Duration::ZERO, |(it, heard)| {
            let before = if planted("sql-silence-of-whole-term") { it.term } else { it.of(peer) };
            before + now.since(*heard)
        })
    }
}

pub(crate) struct RollCall {
    /// A peer answers nothing once it has had no fresh commit point for this long, by other clocks.
    longest_silence: Duration,
    /// The highest position that each peer has been serving. It never serves a lower one again.
    applied: BTreeMap<ProjectionId, Position>,
    /// Until then, a process that is no longer a member may be answering.
    held_until: Option<Time>,
    calls: Vec<Call>,
    asked: Time,
    asked_leader: Time,
    /// The last time that it was given.
    now: Time,
}

impl RollCall {
    pub fn new(freshness: Duration) -> Self {
        let (applied, held_until, calls, asked, asked_leader, now) = Default::default();
        // Clocks may differ in rate by 2%, and the rest is slack.
        let longest_silence = freshness.mul_f64(1.03);
        Self { longest_silence, applied, held_until, calls, asked, asked_leader, now }
    }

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
        self.calls.push(Call { position, silences: None, waiter });
        self.release();
        reply
    }

    pub fn heard(&mut self, peer: ProjectionId, applied: Position) {
        self.applied.entry(peer).and_modify(|known| *known = applied.max(*known));
        self.release();
    }

    pub fn heard_of_silences(&mut self, now: Time, silences: &Silences) {
        for call in self.calls.iter_mut().filter(|it| it.position <= silences.commit) {
            call.silences.get_or_insert_with(|| (silences.clone(), now));
        }
        self.expire(now);
    }

    fn release(&mut self) {
        if self.held_until.is_some() {
            return;
        }
        let is_done = |call: &mut Call| {
            let mut behind = self.applied.iter().filter(|(_, applied)| **applied < call.position);
            behind.all(|(&peer, _)| call.silence(self.now, peer) >= self.longest_silence)
        };
        for call in self.calls.extract_if(.., is_done) {
            if self.applied.values().any(|&applied| applied < call.position) {
                reached("roll-call-leaves-out-silent-peer");
            }
            call.waiter.answer(());
        }
    }

    pub fn flush(&mut self, now: Time, leader: Option<LogId>, effects: &mut Vec<Effect>) {
        if self.calls.iter().any(|it| it.silences.is_none())
            && now.since(self.asked_leader) >= ASK_LEADER_EVERY
        {
            self.asked_leader = now;
            effects.extend(leader.map(|log| Effect::ToLog(log, ToLog::AskSilences)));
        }
        let wanted = self.calls.iter().map(|it| it.position).max();
        if let Some(wanted) = wanted.filter(|_| now.since(self.asked) >= ASK_EVERY) {
            self.asked = now;
            let behind = self.applied.iter().filter(|(_, applied)| **applied < wanted);
            effects.extend(behind.map(|(&to, _)| Effect::ToPeer(to, PeerMessage::AskPeerStatus)));
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.now = now;
        self.calls.retain(|it| it.waiter.is_waiting(now));
        self.held_until.take_if(|until| *until <= now);
        self.release();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn call_of(members: &[u16]) -> RollCall {
        let mut call = RollCall::new(Duration::from_secs(10));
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

    /// The leader was elected `term` seconds ago, and last heard peer 1 `asked` seconds ago.
    fn silences(commit: u64, term: u64, asked: Option<u64>) -> Silences {
        let asked = asked.map(|it| (ProjectionId(1), Duration::from_secs(it)));
        let (commit, term) = (Position::new(commit), Duration::from_secs(term));
        Silences { commit, term, asked: asked.into_iter().collect() }
    }

    /// The whole seconds that a call for position 9 still takes after that report, if under 20.
    fn seconds_left(mut call: RollCall, silences: &Silences) -> Option<u64> {
        let mut reply = call.wait(Position::new(9), Time(u64::MAX));
        call.heard_of_silences(Time(0), silences);
        (0..20).find(|second| {
            call.expire(Time(second * 1_000_000));
            reply.try_recv() == Ok(Some(()))
        })
    }

    #[test]
    fn it_waits_only_for_the_rest_of_a_silence_that_covers_its_position() {
        let left = |silences| seconds_left(call_of(&[0, 1]), &silences);
        assert_eq!(left(silences(9, 60, Some(11))), Some(0));
        assert_eq!(left(silences(9, 60, Some(7))), Some(4));
        assert_eq!(left(silences(9, 2, None)), Some(9));
        assert_eq!(left(silences(8, 60, Some(11))), None);
    }

    #[test]
    fn no_silence_shortens_the_wait_for_a_replaced_process() {
        let mut call = call_of(&[0, 1]);
        call.hold_until(Time(5_000_000));
        assert_eq!(seconds_left(call, &silences(9, 60, None)), Some(5));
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
