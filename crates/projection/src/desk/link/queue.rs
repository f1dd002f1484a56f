//! The proposals that wait to be sent.
//!
//! Each is encoded as it joins, by the thread that has just made it. So the thread that sends them
//! reads one buffer, and frees none of another's blocks.

use daybook_format::{Proposal, Proposals, ProposalsBuilder};

use super::Verdict;
use crate::desk::Waiter;

/// One message of proposals grows no further once it has this many bytes.
const MESSAGE_BYTES: usize = 1 << 20;

/// A proposal's sequence, and its client.
pub(super) type Proposer = (u64, Waiter<Verdict>);

/// Invariant: no message is empty, and each has a proposer for each proposal.
#[derive(Default)]
pub(super) struct Queue(Vec<(ProposalsBuilder, Vec<Proposer>)>);

impl Queue {
    pub fn len(&self) -> usize {
        self.0.iter().map(|(_, proposers)| proposers.len()).sum()
    }

    pub fn first_sequence(&self) -> Option<u64> {
        self.0.first().map(|(_, proposers)| proposers[0].0)
    }

    pub fn push(&mut self, proposal: &Proposal, waiter: Waiter<Verdict>) {
        if self.0.last().is_none_or(|(last, _)| last.len_bytes() >= MESSAGE_BYTES) {
            self.0.push(Default::default());
        }
        let (proposals, proposers) = self.0.last_mut().expect("there is one now");
        proposals.push(proposal);
        proposers.push((proposal.sequence, waiter));
    }

    pub fn take_messages(&mut self) -> impl Iterator<Item = (Proposals, Vec<Proposer>)> {
        self.0.drain(..).map(|(mut proposals, proposers)| (proposals.finish(), proposers))
    }

    /// Drops those whose waits are over, and tells their clients that they were never sent.
    pub fn lose(&mut self, is_over: impl Fn(&Waiter<Verdict>) -> bool) {
        for (proposals, proposers) in &mut self.0 {
            let mut all = std::mem::take(proposers).into_iter();
            proposals.retain(|| {
                let (sequence, waiter) = all.next().expect("each has its proposer");
                let is_kept = !is_over(&waiter);
                match is_kept {
                    true => proposers.push((sequence, waiter)),
                    false => waiter.answer(Verdict::Lost),
                }
                is_kept
            });
        }
        self.0.retain(|(_, proposers)| !proposers.is_empty());
    }
}

#[cfg(test)]
mod tests {
    use daybook_format::{Position, Time};

    use super::*;

    fn proposal(sequence: u64) -> Proposal {
        let body = vec![sequence as u8; 300_000 + sequence as usize].into();
        let (reads, rebases) = Default::default();
        Proposal { sequence, snapshot: Position::ORIGIN, place: None, reads, rebases, body }
    }

    #[test]
    fn whichever_proposals_are_lost_exactly_the_others_are_sent() {
        for lost in 0..1u64 << 6 {
            let (mut queue, is_lost) = (Queue::default(), |it: u64| lost >> it & 1 == 1);
            let replies = Vec::from_iter((0..6).map(|sequence| {
                let (waiter, reply) = Waiter::until(Time(if is_lost(sequence) { 1 } else { 2 }));
                queue.push(&proposal(sequence), waiter);
                (sequence, reply)
            }));
            for _ in 0..2 {
                queue.lose(|waiter| !waiter.is_waiting(Time(1)));
            }
            for (sequence, mut reply) in replies {
                assert_eq!(reply.try_recv(), Ok(is_lost(sequence).then_some(Verdict::Lost)));
            }

            let kept = Vec::from_iter((0..6).filter(|&it| !is_lost(it)));
            assert_eq!((queue.len(), queue.first_sequence()), (kept.len(), kept.first().copied()));
            let mut messages = queue.take_messages();
            // The fourth filled the first message.
            for sequences in kept.chunk_by(|one, next| one / 4 == next / 4) {
                let (proposals, proposers) = messages.next().unwrap();
                let expected = Vec::from_iter(sequences.iter().copied().map(proposal));
                assert!(
                    proposals == Proposals::of(&expected) && proposals.count() == expected.len()
                );
                assert_eq!(Vec::from_iter(proposers.iter().map(|it| it.0)), sequences);
            }
            assert!(messages.next().is_none());
        }
    }
}
