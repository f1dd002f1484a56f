//! A transaction's first proposal, sent by itself, so that its run can be freed before the verdict.
//!
//! Nearly every one commits. If the leader refuses it, its client makes the same run again under
//! ordinary [`Attempts`], which are given that refusal in place of sending the proposal twice. From
//! there they go on as if they had sent it themselves.

use std::time::Duration;

use daybook_format::{Label, Position, Proposal, Timestamp};
use daybook_store::{Reader, Snapshot};
use futures_channel::oneshot;

use super::attempts::Attempts;
use super::waits::Waits;
use crate::desk::Verdict;
use crate::{Ack, Transaction};

/// Making a larger run again would cost more than freeing it early has saved.
const MAX_WRITTEN_BYTES: usize = 128 << 10;

/// A proposal that has yet to be sent.
pub struct StraightProposal {
    waits: Waits,
    proposal: Proposal,
    snapshot: Snapshot,
}

pub enum Ruling {
    Committed(Position, Timestamp),
    /// It can never commit.
    Refused(Box<FirstTry>),
    /// It may have committed, so its transaction must never run again.
    InDoubt,
}

/// The snapshot of a transaction's first run, and where the verdict on that run comes from.
pub struct FirstTry {
    snapshot: Snapshot,
    has_begun: bool,
    judge: Judge,
}

enum Judge {
    /// The leader has refused it, which left so much of its wait limit.
    Leader(Verdict, Duration),
    /// Whoever holds the other ends, in a [`Rehearsal`].
    StandIn(oneshot::Sender<Proposal>, oneshot::Receiver<Verdict>),
}

/// Stands in for the leader, before a transaction that is run only to be compared with another.
pub struct Rehearsal {
    expected: Proposal,
    proposed: oneshot::Receiver<Proposal>,
    verdict: oneshot::Sender<Verdict>,
}

impl Attempts {
    /// `None` unless the run's commit takes nothing but one proposal and its verdict.
    pub fn straight_proposal(
        &self,
        run: &Transaction,
        label: Label<'_>,
    ) -> Option<StraightProposal> {
        let is_plain = run.has_writes()
            && run.written_bytes() <= MAX_WRITTEN_BYTES
            && !(run.has_locks() || run.leaves_rows_behind() || run.puts_back())
            && !run.writes_cluster_keys();
        let proposal = is_plain.then(|| run.proposal(label))?.ok()?;
        let waits = self.waits.clone();
        Some(StraightProposal { waits, proposal, snapshot: run.snapshot().clone() })
    }

    /// Call before the first run.
    pub fn take_up(&mut self, first: Box<FirstTry>) {
        self.first_try = Some(first);
    }

    /// The snapshot that the first run must have, if it has been made before.
    pub(super) fn first_snapshot(&mut self, floor: Position) -> Option<Snapshot> {
        let first = self.first_try.as_mut().filter(|it| it.snapshot.position() >= floor)?;
        (!std::mem::replace(&mut first.has_begun, true)).then(|| first.snapshot.clone())
    }

    /// The verdict that `proposal` has had already, or else the proposal, which is to be sent.
    ///
    /// It need not be the very one that was refused. No refusal can do harm, since nothing is sent.
    pub(super) async fn recall_verdict(
        &mut self,
        first: Box<FirstTry>,
        proposal: Proposal,
    ) -> Result<Verdict, Proposal> {
        match first.judge {
            Judge::Leader(verdict, left) => {
                self.waits.spend(self.waits.left().saturating_sub(left));
                let is_first =
                    proposal.snapshot == first.snapshot.position() && proposal.place.is_none();
                if is_first { Ok(verdict) } else { Err(proposal) }
            }
            Judge::StandIn(proposed, verdict) => {
                _ = proposed.send(proposal);
                Ok(verdict.await.unwrap_or(Verdict::Unknown))
            }
        }
    }
}

impl StraightProposal {
    pub async fn send(self) -> Ruling {
        let Self { mut waits, proposal, snapshot } = self;
        match waits.verdict(|desk, by| desk.link().propose(proposal, Ack::OnNotice, by)).await {
            Verdict::Committed(position, time) => Ruling::Committed(position, time),
            Verdict::Unknown => Ruling::InDoubt,
            verdict @ (Verdict::Refused(_) | Verdict::Lost) => {
                let judge = Judge::Leader(verdict, waits.left());
                Ruling::Refused(Box::new(FirstTry { snapshot, has_begun: false, judge }))
            }
        }
    }

    /// Attempts that take up this first try begin on the same snapshot, and send nothing.
    pub fn rehearsal(&self) -> (Box<FirstTry>, Rehearsal) {
        let ((propose, proposed), (verdict, judged)) = (oneshot::channel(), oneshot::channel());
        let (snapshot, judge) = (self.snapshot.clone(), Judge::StandIn(propose, judged));
        let rehearsal = Rehearsal { expected: self.proposal.clone(), proposed, verdict };
        (Box::new(FirstTry { snapshot, has_begun: false, judge }), rehearsal)
    }
}

impl Rehearsal {
    /// The straight proposal, and the rehearsed one if that has been made.
    pub fn proposals(&mut self) -> (&Proposal, Option<Proposal>) {
        (&self.expected, self.proposed.try_recv().ok().flatten())
    }

    pub fn commit(self, position: Position, time: Timestamp) {
        _ = self.verdict.send(Verdict::Committed(position, time));
    }
}
