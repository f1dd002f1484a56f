//! Locks: claims that a transaction asks for by name, and keeps until it ends.
//!
//! A lock only keeps others out of the way. The certifier still decides what commits.

use std::collections::BTreeSet;
use std::time::Duration;

use daybook_format::probe::{planted, reached};
use daybook_format::queue::{
    Access, Claim, Denial, Grant, MAX_LOCKED_WEIGHT, MAX_SPANS, MAX_TAKEN, MAX_TAKEN_BYTES, Span,
};
use daybook_format::{KeyRange, Label, Position, Space};
use daybook_store::Reader;

use super::attempts::{Attempts, Finish};
use crate::{Awaited, CommitError, TICK, Transaction};

/// The shortest lease that a lock on a table has.
const TABLE_LEASE: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
pub struct Lock {
    span: Span,
    lease: Duration,
    may_wait: bool,
}

impl Lock {
    /// The most rows that are granted at once.
    pub const MAX_ROWS: usize = MAX_SPANS;

    /// A lease that no transaction outlasts.
    pub const ENDLESS: Duration = Duration::from_secs(1 << 31);

    /// Holds back the row's writers and, if it is exclusive, any other lock on it. The lease is the
    /// longest that it keeps them waiting, besides the network's part.
    pub fn row(key: &[u8], is_exclusive: bool, may_wait: bool, lease: Duration) -> Self {
        Self::new(KeyRange::single(key), is_exclusive, may_wait, lease)
    }

    /// The same for a whole space.
    pub fn space(space: Space, is_exclusive: bool, may_wait: bool, lease: Duration) -> Self {
        Self::new(space.range(), is_exclusive, may_wait, lease.max(TABLE_LEASE))
    }

    fn new(range: KeyRange, is_exclusive: bool, may_wait: bool, lease: Duration) -> Self {
        let access = if is_exclusive { Access::Both } else { Access::Read };
        Self { span: Span { range, access }, lease, may_wait }
    }
}

impl Attempts {
    /// Whether `run` has asked for a lock that is not held.
    pub(super) fn must_lock(&self, run: &Transaction) -> bool {
        let is_held = |lock: &Lock| self.queueing.locked.contains(&lock.span);
        !run.locks().iter().all(is_held)
    }

    /// Takes the locks that a fresh run has asked for. Returns false if their rows have been
    /// written since, and the transaction must run again.
    pub async fn lock(&mut self, run: &Transaction) -> Result<bool, CommitError> {
        // Locks that results have relied on stay, so that their loss is noticed even if this run
        // finds its rows under other keys.
        let is_held = |lock: &Lock| self.queueing.locked.contains(&lock.span);
        if !self.queueing.is_relied_on && !run.locks().iter().any(is_held) {
            self.unlock();
        }
        while let Some(claim) = self.next_claim(run) {
            let (spans, weight) = (claim.spans.clone(), claim.weight());
            if self.queueing.locked_weight + weight > MAX_LOCKED_WEIGHT {
                return Err(CommitError::TooManyLocks);
            }
            let grant = match self.claim_in_time(claim, self.waits.left()).await {
                Ok(grant) => grant,
                Err(denial) => {
                    self.after_denial(denial).await?;
                    continue;
                }
            };
            let Some(view) = self.await_grant(grant.after).await else {
                self.after_denial(Denial::Ended).await?;
                continue;
            };
            reached("lock-taken");
            self.queueing.locked.extend(spans);
            self.queueing.locked_weight += weight;
            if planted("granted-row-shown") && !grant.rows.is_empty() {
                self.take_permit(&view, grant);
                return Ok(false);
            }
            if grant.after > run.position() {
                self.floor = self.floor.max(view.tip().position);
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Waits as its commit would for those who hold what `run` writes, and keeps nothing. One that
    /// has locks of its own does not, since its place cannot give a claim back.
    pub async fn await_holders(&mut self, run: &Transaction) -> Result<(), CommitError> {
        if !run.has_writes() || self.is_locking() {
            self.leave_unless_locked();
            return Ok(());
        }
        loop {
            match self.claim_writes(run, Vec::new(), Duration::ZERO).await {
                Ok(grant) if self.await_grant(grant.after).await.is_some() => break,
                Ok(_) => {}
                Err(denial) => self.after_denial(denial).await?,
            }
            self.waits.go_on(Awaited::Queue)?;
        }
        self.unlock();
        Ok(())
    }

    /// Locks the rows that `run` leaves behind, if its place has any lock. Such a place outlives a brief
    /// claim, and the leader cannot tell from a proposal's keys that it needed one. Returns whether
    /// it may go on.
    pub(super) async fn lock_left_behind(
        &mut self,
        run: &Transaction,
    ) -> Result<bool, CommitError> {
        if !self.is_locking() && !self.queueing.holds_schema {
            return Ok(true);
        }
        let mut spans = run.left_spans();
        spans.retain(|span| !self.queueing.locked.contains(span));
        if spans.is_empty() {
            return Ok(true);
        }
        let claim = Claim { is_lock: true, ..self.brief_claim(spans.clone(), TABLE_LEASE) };
        if let Err(denial) = self.claim_in_time(claim, self.waits.for_queue()).await {
            return self.after_denial(denial).await.map(|()| false);
        }
        self.queueing.locked.extend(spans);
        Ok(true)
    }

    /// Claims all that `run` writes, and `more`. If that joins neighbours, it first asks who is in
    /// the way, so that it neither waits for nor ends a lock on a row between its own.
    pub(super) async fn claim_writes(
        &mut self,
        run: &Transaction,
        more: Vec<Span>,
        work: Duration,
    ) -> Result<Grant, Denial> {
        let (mut spans, mut has_given_way) = (run.write_spans(), false);
        while run.joins_writes() {
            let all = [spans.clone(), more.clone()].concat();
            let claim = Claim { may_wait: false, ..self.brief_claim(all.clone(), work) };
            let taken = match self.claim(claim, self.waits.for_queue()).await {
                Err(Denial::Taken(taken)) => taken,
                answer => return answer,
            };
            let mut needed = run.written_among(&taken);
            let Some(unnamed) = first_unnamed(&taken) else {
                spans = [run.sparing(spans, taken), needed].concat();
                break;
            };
            if has_given_way && !needed.is_empty() {
                // Busy lockers would fill every denial. Only a claim that also reads ends an overdue
                // lock on a row that it does not name, so this one keeps its turn.
                spans = run.sparing(spans, taken.clone());
                let beyond = spans.iter_mut().filter(|span| *span.range.end > *unnamed);
                beyond.filter(|span| span.is_joined()).for_each(|span| span.access = Access::Both);
                spans.extend(needed);
                break;
            }
            // No claim has room to spare so many, so it deals with those that were named first.
            let is_met = |KeyRange { start, end }: &KeyRange| {
                taken.iter().any(|it| it.start < *end && *start < it.end)
            };
            let is_wide = |span: &Span| !span.is_joined() && span.range.as_single().is_none();
            needed.extend(all.into_iter().filter(|span| is_wide(span) && is_met(&span.range)));
            if !needed.is_empty() {
                self.claim_in_time(self.brief_claim(needed, work), self.waits.for_queue()).await?;
                self.leave_unless_locked();
                if std::mem::replace(&mut has_given_way, true) {
                    return Err(Denial::Unheard);
                }
                spans = run.write_spans();
                continue;
            }
            for Span { range, .. } in spans.iter_mut().filter(|span| !is_wide(span)) {
                range.start = unnamed.max(&range.start).to_vec();
            }
            spans.retain(|span| !span.range.is_empty());
            if self.waits.left().is_zero() {
                return Err(Denial::Ended);
            }
        }
        spans.extend(more);
        self.claim_in_time(self.brief_claim(spans, work), self.waits.for_queue()).await
    }

    /// The first missing lock, with all those of its kind.
    fn next_claim(&self, run: &Transaction) -> Option<Claim> {
        let missing = run.locks().iter().filter(|it| !self.queueing.locked.contains(&it.span));
        let &Lock { lease, may_wait, .. } = missing.clone().next()?;
        let alike = missing.filter(|it| (it.lease, it.may_wait) == (lease, may_wait));
        let spans: BTreeSet<_> = alike.take(MAX_SPANS).map(|it| it.span.clone()).collect();
        Some(Claim {
            applied: run.position(),
            wants_rows: planted("granted-row-shown"),
            may_wait,
            is_lock: true,
            ..self.brief_claim(spans.into_iter().collect(), lease)
        })
    }

    /// Call when results leave. From then on the transaction commits only with the locks that it has.
    pub fn rely_on_locks(&mut self) {
        self.queueing.is_relied_on = self.is_locking();
    }

    /// Lets go of any locks, so that they can be taken again, or refuses if it is too late for that.
    pub(super) fn lose_locks(&mut self, cause: CommitError) -> Result<(), CommitError> {
        if self.queueing.is_relied_on {
            return Err(cause);
        }
        self.unlock();
        Ok(())
    }

    /// Refuses unless the transaction can simply claim again.
    pub(super) async fn after_denial(&mut self, denial: Denial) -> Result<(), CommitError> {
        match denial {
            Denial::Taken(_) => return Err(CommitError::Locked),
            Denial::Deadlock => self.lose_locks(CommitError::Deadlock)?,
            Denial::Unheard => {}
            Denial::Ended => {
                self.waits.go_on(Awaited::Queue)?;
                self.lose_locks(CommitError::Lapsed)?;
                // A full queue answers at once.
                self.waits.try_applied(Position::UNCOMMITTED, TICK).await;
            }
        }
        Ok(())
    }

    /// Ends a transaction that has written nothing. If it has relied on locks, an empty entry in
    /// its place proves that they held to the end, which no leader can know without a quorum.
    pub async fn finish_locks(&mut self, label: Label<'_>) -> Result<(), CommitError> {
        while self.queueing.is_relied_on {
            let empty = Transaction::new(self.waits.projection.view().latest());
            if self.propose(&empty, label).await? != Finish::RunAgain {
                break;
            }
        }
        Ok(())
    }
}

/// Where a denial's list stops, if it may have run out of room.
fn first_unnamed(taken: &[KeyRange]) -> Option<&[u8]> {
    let bytes: usize = taken.iter().map(|range| range.start.len() + range.end.len()).sum();
    let is_full = taken.len() >= MAX_TAKEN || bytes >= MAX_TAKEN_BYTES / 2;
    taken.last().filter(|_| is_full).map(|range| range.end.as_slice())
}
