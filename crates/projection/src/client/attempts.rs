//! Getting one transaction committed, through conflicts and changes of leader.

use std::time::Duration;

use daybook_format::probe::{planted, reached};
use daybook_format::protocol::BULK_BYTES;
use daybook_format::{Label, Position, Proposal, Refusal, Space, Time, Timestamp};
use daybook_store::{Reader, Snapshot, View};

use super::held::Held;
use super::mending::{Loss, Mending};
use super::queueing::Queueing;
use super::straight::FirstTry;
use super::waits::Waits;
use crate::desk::Verdict;
use crate::{Ack, Awaited, CommitError, Projection, ReadError, TICK, TooLarge, Transaction};

/// After this many conflicts, a transaction queues even if there is no group for it.
const QUEUE_AFTER: u32 = 2;
/// A transaction that can queue gets this many runs before it gives up, whatever its limit.
const LEAST_RUNS: u32 = 4;
/// Other writers never wait for a run that is longer than this.
pub(super) const LONGEST_HELD_RUN: Duration = Duration::from_millis(100);
/// A lease allows this long for each megabyte of its proposal to reach the leader.
const SENDING_PER_MIB: Duration = Duration::from_millis(20);
/// A run that has been brought up to date this often, and refused each time, is made again.
pub(super) const LAST_PASSES: u32 = 4;
/// The least pause before a bulk proposal that was refused as busy is sent again.
const BULK_PAUSE: Duration = Duration::from_millis(20);
/// A commit may wait a second beyond its limit for each this many bytes of its entry.
const BYTES_PER_EXTRA_SECOND: usize = 2 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finish {
    /// Its entry has committed at this position.
    Committed(Position),
    /// It wrote nothing, and its reads are true at this position, which is fresh.
    Held(Position),
    /// Something that it read has changed. Nothing was written. Begin again.
    RunAgain,
}

/// The runs of one transaction. Make it after the transaction's first request has arrived.
pub struct Attempts {
    pub(super) waits: Waits,
    /// The next run must see this position.
    pub(super) floor: Position,
    /// A position at or after a commit point that was asked for during this transaction.
    fresh: Option<Position>,
    conflicts: u32,
    first_conflict: Option<Time>,
    pub(super) begun: Time,
    /// How long this statement has spent bringing large reads up to date.
    pub(super) revalidated_for: Duration,
    /// Whether the current run began at or after `fresh`, and reads only what has committed.
    pub(super) is_fresh: bool,
    pub(super) queueing: Queueing,
    /// `None` until the current run has lost in a way that can be mended.
    pub(super) mending: Option<Box<Mending>>,
    /// Until its verdict has been given.
    pub(super) first_try: Option<Box<FirstTry>>,
    ack: Ack,
    commit_time: Option<Timestamp>,
}

impl Projection {
    /// Starts a transaction. All of its waits together take at most `wait_limit`.
    pub fn attempts(&self, wait_limit: Duration) -> Attempts {
        Attempts {
            waits: Waits::new(self, wait_limit),
            floor: Position::ORIGIN,
            fresh: None,
            conflicts: 0,
            first_conflict: None,
            begun: Time::default(),
            revalidated_for: Duration::ZERO,
            is_fresh: false,
            queueing: Queueing::default(),
            mending: None,
            first_try: None,
            ack: Ack::OnApply,
            commit_time: None,
        }
    }
}

impl Attempts {
    /// Starts a run at the applied position, once that has reached `floor`. It may be stale,
    /// so no result may leave before [`crate::Script`] has passed it.
    pub async fn begin(&mut self, floor: Position) -> Result<Transaction, ReadError> {
        let view = self.waits.at_least(self.floor.max(floor)).await?;
        Ok(self.begin_on(view.latest(), floor))
    }

    /// The same, if it takes no wait.
    pub fn try_begin(&mut self, floor: Position) -> Option<Transaction> {
        let floor = self.floor.max(floor);
        let first = self.first_snapshot(floor);
        let snapshot = first.or_else(|| Some(self.waits.at_hand(floor).ok()?.latest()))?;
        Some(self.begin_on(snapshot, floor))
    }

    fn begin_on(&mut self, snapshot: Snapshot, floor: Position) -> Transaction {
        self.floor = self.floor.max(floor);
        self.is_fresh = self.fresh.is_some();
        self.begun = self.waits.now();
        Transaction::new(snapshot)
    }

    /// Starts a run at a fresh commit point, so that its results may leave as they come.
    pub async fn begin_fresh(&mut self, floor: Position) -> Result<Transaction, ReadError> {
        self.fresh_view().await?;
        self.begin(floor).await
    }

    /// Whether the current run's results may leave.
    pub fn is_fresh(&self) -> bool {
        self.is_fresh
    }

    /// Lets a transaction that loses speculate on rows in `first_space` and later ones.
    /// `None`, the default, is for one that has shown results, or that runs slowly.
    pub fn set_speculation(&mut self, first_space: Option<Space>) {
        self.queueing.first_space = first_space;
    }

    /// Call when its client has started on another statement, which has this limit.
    pub fn note_statement(&mut self, wait_limit: Duration) {
        self.waits.note_statement(wait_limit);
        (self.first_conflict, self.revalidated_for) = (None, Duration::ZERO);
    }

    /// The default is [`Ack::OnApply`].
    pub fn set_ack(&mut self, ack: Ack) {
        self.ack = ack;
    }

    /// The time of its entry, once that has committed. The entry may not have been applied yet.
    pub fn commit_time(&self) -> Option<Timestamp> {
        self.commit_time
    }

    pub(super) async fn fresh_view(&mut self) -> Result<View, ReadError> {
        let view = match self.fresh {
            Some(fresh) => self.waits.applied(fresh).await?,
            None => self.waits.fresh(Position::ORIGIN).await?,
        };
        self.floor = self.floor.max(*self.fresh.get_or_insert(view.tip().position));
        Ok(view)
    }

    /// A fresh position at which everything read so far is true, or `None` if the transaction
    /// must run again. A run begun after this call always passes, at no cost.
    async fn confirm(&mut self, run: &Transaction) -> Result<Option<Position>, ReadError> {
        if self.fresh.is_some_and(|fresh| fresh <= run.position()) || planted("stale-no-op") {
            return Ok(Some(run.position()));
        }
        let view = self.fresh_view().await?;
        self.advanced(run, &view, run.position())
    }

    /// Whether everything read so far is true at a commit point that is asked for now.
    pub async fn holds_now(&mut self, run: &Transaction) -> Result<bool, ReadError> {
        let view = self.waits.fresh(Position::ORIGIN).await?;
        Ok(self.advanced(run, &view, run.position())?.is_some())
    }

    /// Commits the run's writes or, if it has none, confirms its reads.
    pub async fn finish(
        &mut self,
        run: &Transaction,
        label: Label<'_>,
    ) -> Result<Finish, CommitError> {
        if self.queueing.is_speculating && (run.is_spoilt() || !run.has_writes()) {
            self.stop_speculating(run.is_spoilt());
            return Ok(Finish::RunAgain);
        }
        if run.has_writes() {
            return self.propose(run, label).await;
        }
        self.leave_unless_locked();
        let Some(position) = self.confirm(run).await? else { return Ok(Finish::RunAgain) };
        Box::pin(self.finish_locks(label)).await?;
        Ok(Finish::Held(position))
    }

    pub(super) async fn propose(
        &mut self,
        run: &Transaction,
        label: Label<'_>,
    ) -> Result<Finish, CommitError> {
        let run_time = self.waits.now().since(self.begun);
        let mut proposal = run.proposal(label)?;
        let extra = Duration::from_secs((proposal.body.len() / BYTES_PER_EXTRA_SECOND) as u64);
        self.waits.allow_extra(extra);
        let mut sending = SENDING_PER_MIB * (proposal.body.len() >> 20) as u32;
        let is_bulk = proposal.body.len() >= BULK_BYTES;
        // Whoever changes the schema or the horizon expects to find it changed here. And the wait
        // for a large entry to be applied must not be left to the next statement's limit.
        let is_awaited = run.writes_cluster_keys() || !extra.is_zero();
        let ack = if is_awaited { Ack::OnApply } else { self.ack };
        // Few are sent twice, so it is cheaper to make one again than to keep a copy.
        let (mut snapshot, mut last_passes) = (proposal.snapshot, 0);
        let mut held = Held::default();
        loop {
            // The leader cannot tell from its keys that such a proposal must wait.
            while run.leaves_rows_behind()
                && !Box::pin(self.wait_for_holders(run, &held, sending)).await?
            {
                self.waits.go_on(Awaited::Queue)?;
            }
            let started = self.waits.now();
            // A large proposal takes long to make, and the leader's memory of writes is short.
            if !extra.is_zero()
                && let Some(view) = self.waits.try_applied(snapshot, Duration::ZERO).await
            {
                match self.advanced(run, &view, snapshot)? {
                    Some(position) => snapshot = position,
                    None if self.may_mend(run) => break,
                    None => {}
                }
            }
            if run.puts_back() {
                snapshot = self.settle_ops(run, label, snapshot, &mut proposal)?;
            }
            proposal.snapshot = snapshot;
            let holds_at = match self.send(run, proposal, ack).await {
                Verdict::Committed(position, time) => {
                    if run.has_speculated() {
                        reached("speculative-run-committed");
                    }
                    self.commit_time = Some(time);
                    self.waits.client.iter().for_each(|client| client.note_commit());
                    return Ok(Finish::Committed(position));
                }
                Verdict::Unknown => return Err(CommitError::Unknown),
                Verdict::Refused(Refusal::Malformed) => return Err(TooLarge.into()),
                Verdict::Refused(Refusal::Conflict { with }) => {
                    self.waits.try_applied(with, self.waits.patience()).await;
                    last_passes += 1;
                    if run.puts_back() {
                        // Its hold on the old rows may have been too short for this link.
                        sending = sending.max(self.waits.now().since(started) * 2);
                    }
                    match last_passes <= LAST_PASSES {
                        // Only mending holds others back for as long as this takes to send.
                        true if sending > LONGEST_HELD_RUN && self.may_mend(run) => None,
                        true if run.has_coarse_reads() => {
                            Box::pin(self.revalidate(run, snapshot, (run_time, sending))).await?
                        }
                        true if run.puts_back() => {
                            let view = self.waits.projection.view();
                            self.advanced(run, &view, snapshot)?
                        }
                        _ => None,
                    }
                }
                Verdict::Refused(Refusal::TooOld { oldest }) => {
                    reached("snapshot-too-old");
                    match self.waits.try_applied(oldest, self.waits.patience()).await {
                        Some(view) if planted("too-old-unchecked") => Some(view.tip().position),
                        Some(view) => self.advanced(run, &view, snapshot)?,
                        None => Some(snapshot),
                    }
                }
                Verdict::Refused(Refusal::Busy) => {
                    self.wait_out_busy(extra, is_bulk).await;
                    Some(snapshot)
                }
                Verdict::Refused(Refusal::Held { .. }) if run.has_speculated() => None,
                Verdict::Refused(Refusal::Held { write }) => {
                    held.note_refusal(write, self.waits.now(), self.waits.limit);
                    Box::pin(self.wait_for_holders(run, &held, sending)).await?;
                    Some(snapshot)
                }
                Verdict::Refused(Refusal::Lapsed) => {
                    self.lose_locks(CommitError::Lapsed)?;
                    Some(snapshot)
                }
                // A new leader would refuse the old snapshot, a round trip later.
                Verdict::Lost if !self.is_locking() && !run.has_speculated() => {
                    self.waits.go_on(Awaited::Leader)?;
                    let view = self.waits.try_applied(snapshot, Duration::ZERO).await;
                    view.map_or(Ok(Some(snapshot)), |view| self.advanced(run, &view, snapshot))?
                }
                Verdict::Lost => Some(snapshot),
            };
            let Some(position) = holds_at.filter(|_| !self.must_lock(run)) else { break };
            self.waits.go_on(Awaited::Leader)?;
            (snapshot, proposal) = (snapshot.max(position), run.proposal(label)?);
        }
        if self.may_mend(run) {
            self.mending.get_or_insert_default().wanted = Some(Loss { run_time, sending });
            return Ok(Finish::RunAgain);
        }
        Box::pin(self.conflicted(run, run_time + sending)).await
    }

    /// Gives the keys that the run puts back the ops that they have at the newest position at which its
    /// reads hold, and returns that position.
    fn settle_ops(
        &mut self,
        run: &Transaction,
        label: Label<'_>,
        since: Position,
        proposal: &mut Proposal,
    ) -> Result<Position, CommitError> {
        let view = self.waits.projection.view();
        if run.position() < view.horizon() {
            return Ok(run.position());
        }
        let position = self.advanced(run, &view, since)?.unwrap_or(since);
        let turned = view.at(position).and_then(|later| run.turned_by(&later));
        let turned = turned.map_err(ReadError::from)?;
        if !turned.is_empty() {
            *proposal = run.proposal_with(label, &turned)?;
        }
        Ok(position)
    }

    /// Queues for its writes alone. Such claims do not conflict with each other, so updates that
    /// the leader can rebase pass between two holders all together. Returns whether it was granted.
    /// A run that puts keys back also holds off the writers of their old space while it is sent.
    async fn wait_for_holders(
        &mut self,
        run: &Transaction,
        held: &Held,
        sending: Duration,
    ) -> Result<bool, CommitError> {
        reached("holder-waited-for");
        if !self.lock_left_behind(run).await? {
            return Ok(false);
        }
        let replaced = run.replaced_spans().collect();
        let answer = if run.joins_writes() && !held.is_among_busy_lockers {
            let claim = self.brief_claim([run.named_spans(held), replaced].concat(), sending);
            self.claim_in_time(claim, self.waits.for_queue()).await
        } else {
            self.claim_writes(run, replaced, sending).await
        };
        match answer {
            Ok(grant) if run.puts_back() => Ok(self.await_grant(grant.after).await.is_some()),
            Ok(_) => Ok(true),
            Err(denial) => self.after_denial(denial).await.map(|()| false),
        }
    }

    async fn wait_out_busy(&mut self, extra: Duration, is_bulk: bool) {
        let next = self.waits.projection.view().tip().position.next();
        self.waits.try_applied(next, TICK).await;
        if is_bulk {
            // Each try costs the leader a copy of the entry.
            self.waits.try_applied(Position::UNCOMMITTED, BULK_PAUSE.max(extra / 32)).await;
        }
    }

    pub(super) async fn conflicted(
        &mut self,
        run: &Transaction,
        run_time: Duration,
    ) -> Result<Finish, CommitError> {
        let now = self.waits.now();
        (self.conflicts, self.mending) = (self.conflicts + 1, None);
        self.note_schema_change(run);
        let trying_for = now.since(*self.first_conflict.get_or_insert(now));
        // The first run's time includes its client's, so only a later one can be called long.
        let is_long = run_time > LONGEST_HELD_RUN;
        let is_outrun = is_long && self.conflicts >= QUEUE_AFTER;
        let is_late = trying_for >= self.waits.limit;
        if is_outrun && (is_late || self.waits.left().is_zero()) {
            return Err(CommitError::Outrun { run_time });
        }
        if (is_late && self.conflicts >= LEAST_RUNS) || self.waits.left().is_zero() {
            return Err(CommitError::Conflict { conflicts: self.conflicts });
        }
        match is_long {
            _ if self.must_lock(run) => {}
            true => self.hold_schema(run, run_time).await?,
            false => self.queue(run, run_time, self.conflicts >= QUEUE_AFTER).await?,
        }
        Ok(Finish::RunAgain)
    }
}

impl Drop for Attempts {
    fn drop(&mut self) {
        self.unlock();
    }
}
