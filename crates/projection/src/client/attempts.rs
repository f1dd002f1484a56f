//! Getting one transaction committed, through conflicts and changes of leader.

use std::time::Duration;

use daybook_format::probe::{planted, reached};
use daybook_format::protocol::BULK_BYTES;
use daybook_format::{KeyHash, Label, Position, Reads, Refusal, Space, Time, Timestamp, TurnKind};
use daybook_store::{Reader, View};

use super::chaining::Chaining;
use super::waits::Waits;
use crate::desk::{TurnAsk, Verdict};
use crate::{Ack, Awaited, CommitError, Projection, ReadError, TICK, TooLarge, Transaction};

/// After this many conflicts, a transaction asks the leader for a turn.
const TURN_AFTER: u32 = 2;
/// A transaction that can have a turn gets this many runs before it gives up, whatever its limit.
const LEAST_RUNS: u32 = 4;
/// Other writers never wait for a run that is longer than this, unless it has locked their table.
pub(super) const LONGEST_HELD_RUN: Duration = Duration::from_millis(100);
/// A turn allows this long for each megabyte of its proposal to reach the leader.
const SENDING_PER_MIB: Duration = Duration::from_millis(20);
/// A run that has been brought up to date this often, and refused each time, is made again.
const LAST_PASSES: u32 = 4;
/// A rebasable transaction that has been held back this long asks for a gap between turns.
const GAP_AFTER: Duration = Duration::from_millis(30);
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
    floor: Position,
    /// A position at or after a commit point that was asked for during this transaction.
    fresh: Option<Position>,
    conflicts: u32,
    first_conflict: Option<Time>,
    begun: Time,
    turn: Option<u64>,
    /// The keys of the last [`Attempts::hold_keys`], sorted.
    held_keys: Vec<KeyHash>,
    chaining: Chaining,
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
            turn: None,
            held_keys: Vec::new(),
            chaining: Chaining::default(),
            ack: Ack::OnApply,
            commit_time: None,
        }
    }
}

impl Attempts {
    /// Starts a run at the applied position, once that has reached `floor`. It may be stale,
    /// so no result may leave before `confirm` or `finish` has passed it.
    pub async fn begin(&mut self, floor: Position) -> Result<Transaction, ReadError> {
        self.chaining.leave(&self.waits);
        let view = self.waits.at_least(floor.max(self.floor)).await?;
        self.begun = self.waits.now();
        Ok(Transaction::new(view.latest()))
    }

    /// Starts a run at a fresh commit point, so that its results may leave as they come.
    pub async fn begin_fresh(&mut self, floor: Position) -> Result<Transaction, ReadError> {
        self.chaining.leave(&self.waits);
        self.fresh_view().await?;
        self.begin(floor).await
    }

    /// Lets a transaction that loses wait in a chain, where it guesses at rows in `first_space`
    /// and later ones. It must then try [`Attempts::begin_chained`] before each further run.
    /// `None`, the default, is for one that has shown results, or that runs slowly.
    pub fn set_chaining(&mut self, first_space: Option<Space>) {
        self.chaining.first_space = first_space;
    }

    /// Starts a run in a chain, if its time has come. Others wait for it, so it must go straight
    /// to `finish` or `leave_chain`. No result or error of it may leave unless it commits.
    pub fn begin_chained(&mut self) -> Option<Transaction> {
        let run = self.chaining.begin()?;
        self.begun = self.waits.now();
        Some(run)
    }

    /// Gives up a run from [`Attempts::begin_chained`].
    pub fn leave_chain(&mut self, run: &Transaction) {
        self.chaining.drop_out(&self.waits, run);
    }

    /// Gives later waits their whole limit again: for the next statement of an open transaction.
    pub fn set_wait_limit(&mut self, wait_limit: Duration) {
        (self.waits.limit, self.waits.left, self.first_conflict) = (wait_limit, wait_limit, None);
    }

    /// What is left of the wait limit. A caller that has waits of its own takes them off here.
    pub fn wait_left(&mut self) -> &mut Duration {
        &mut self.waits.left
    }

    /// The default is [`Ack::OnApply`].
    pub fn set_ack(&mut self, ack: Ack) {
        self.ack = ack;
    }

    /// The time of its entry, once that has committed. The entry may not have been applied yet.
    pub fn commit_time(&self) -> Option<Timestamp> {
        self.commit_time
    }

    async fn fresh_view(&mut self) -> Result<View, ReadError> {
        let view = match self.fresh {
            Some(fresh) => self.waits.applied(fresh).await?,
            None => self.waits.fresh(Position::ORIGIN).await?,
        };
        self.floor = self.floor.max(*self.fresh.get_or_insert(view.tip().position));
        Ok(view)
    }

    /// A fresh position at which everything read so far is true, or `None` if the transaction
    /// must run again. A run begun after this call always passes, at no cost.
    pub async fn confirm(&mut self, run: &Transaction) -> Result<Option<Position>, ReadError> {
        if run.has_guessed() {
            return Ok(None);
        }
        if self.fresh.is_some_and(|fresh| fresh <= run.position()) || planted("stale-no-op") {
            return Ok(Some(run.position()));
        }
        let view = self.fresh_view().await?;
        self.advanced(run, &view, run.position())
    }

    /// Commits the run's writes or, if it has none, confirms its reads.
    pub async fn finish(
        &mut self,
        run: &Transaction,
        label: Label<'_>,
    ) -> Result<Finish, CommitError> {
        if self.chaining.is_running() && (run.is_spoilt() || !run.has_writes()) {
            self.leave_chain(run);
            return Ok(Finish::RunAgain);
        }
        if !run.has_writes() {
            self.end_turn();
            return Ok(self.confirm(run).await?.map_or(Finish::RunAgain, Finish::Held));
        }
        let run_time = self.waits.now().since(self.begun);
        let mut proposal = run.proposal(label)?;
        let extra = Duration::from_secs((proposal.body.len() / BYTES_PER_EXTRA_SECOND) as u64);
        self.waits.left = self.waits.left.saturating_add(extra);
        let sending = SENDING_PER_MIB * (proposal.body.len() >> 20) as u32;
        let is_bulk = proposal.body.len() >= BULK_BYTES;
        // Whoever changes the schema or the horizon expects to find it changed here. And the wait
        // for a large entry to be applied must not be left to the next statement's limit.
        let is_awaited = run.writes_cluster_keys() || !extra.is_zero();
        let ack = if is_awaited { Ack::OnApply } else { self.ack };
        // Few are sent twice, so it is cheaper to make one again than to keep a copy.
        let (mut snapshot, mut held_back, mut last_passes) = (proposal.snapshot, None, 0);
        loop {
            (proposal.snapshot, proposal.turn) = (snapshot, self.turn.take());
            let chained = self.chaining.hand_on(&self.waits, run);
            let verdict = self.waits.verdict(|desk, by| match chained {
                Some(chained) => desk.propose_chained(chained, proposal, ack, by),
                None => desk.propose(proposal, ack, by),
            });
            let holds_at = match verdict.await {
                Verdict::Committed(position, time) => {
                    self.commit_time = Some(time);
                    return Ok(Finish::Committed(position));
                }
                Verdict::Unknown => return Err(CommitError::Unknown),
                Verdict::Refused(Refusal::Malformed) => return Err(TooLarge.into()),
                Verdict::Refused(Refusal::Conflict { with }) => {
                    self.waits.try_applied(with, self.waits.patience()).await;
                    last_passes += 1;
                    match run.coarse_reads().filter(|_| last_passes <= LAST_PASSES) {
                        Some(reads) => {
                            Box::pin(self.revalidate(run, snapshot, reads, sending)).await?
                        }
                        None => None,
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
                    self.wait_out_busy(run, &mut held_back, extra, is_bulk).await;
                    Some(snapshot)
                }
                Verdict::Lost => Some(snapshot),
            };
            let Some(position) = holds_at else {
                return Box::pin(self.conflicted(run, run_time + sending)).await;
            };
            self.waits.go_on(Awaited::Leader)?;
            (snapshot, proposal) = (snapshot.max(position), run.proposal(label)?);
        }
    }

    async fn wait_out_busy(
        &mut self,
        run: &Transaction,
        since: &mut Option<Time>,
        extra: Duration,
        is_bulk: bool,
    ) {
        let (now, view) = (self.waits.now(), self.waits.projection.view());
        // Turns for a row can follow each other without a break.
        since.get_or_insert(now);
        if since.take_if(|since| now.since(*since) >= GAP_AFTER).is_some()
            && extra.is_zero()
            && run.has_rebases()
            && matches!(run.holds_in(&view, run.position()), Ok(false))
        {
            drop(view);
            let (reads, hold) = (run.all_reads(), self.waits.patience());
            if self.ask_turn(TurnAsk { kind: TurnKind::Gap, reads, hold }).await.is_some() {
                reached("gap-taken");
            }
            return;
        }
        let next = view.tip().position.next();
        drop(view);
        self.waits.try_applied(next, TICK).await;
        if is_bulk {
            // Each try costs the leader a copy of the entry.
            self.waits.try_applied(Position::UNCOMMITTED, BULK_PAUSE.max(extra / 32)).await;
        }
    }

    async fn conflicted(
        &mut self,
        run: &Transaction,
        run_time: Duration,
    ) -> Result<Finish, CommitError> {
        let now = self.waits.now();
        self.conflicts += 1;
        let trying_for = now.since(*self.first_conflict.get_or_insert(now));
        // The first run's time includes its client's, so only a later one can be called long.
        let (is_long, locked) = (run_time > LONGEST_HELD_RUN, run.locked_reads());
        let is_outrun = is_long && locked.is_none() && self.conflicts >= TURN_AFTER;
        let is_late = trying_for >= self.waits.limit;
        if is_outrun && (is_late || self.waits.left.is_zero()) {
            return Err(CommitError::Outrun { run_time });
        }
        if (is_late && self.conflicts >= LEAST_RUNS) || self.waits.left.is_zero() {
            return Err(CommitError::Conflict { conflicts: self.conflicts });
        }
        let reads = match locked {
            Some(locked) if is_long => locked,
            _ if is_outrun => return Ok(Finish::RunAgain),
            _ => {
                let needs_turn = self.conflicts >= TURN_AFTER;
                let is_chained = self.chaining.wait(&mut self.waits, run, needs_turn).await;
                if is_chained.map_err(ReadError::from)? || !needs_turn {
                    return Ok(Finish::RunAgain);
                }
                run.all_reads()
            }
        };
        let hold = run_time.saturating_mul(2) + self.waits.patience();
        if self.take_turn(TurnAsk { kind: TurnKind::Single, reads, hold }).await.is_some() {
            reached("turn-taken");
        }
        Ok(Finish::RunAgain)
    }

    /// Takes a turn on every key that the run has read, until it commits or `lease` passes. An
    /// earlier turn is given up first, so holders never deadlock. Returns false if that one already
    /// has these keys. Otherwise the transaction must run again, and will see their last writes.
    pub async fn hold_keys(
        &mut self,
        run: &Transaction,
        lease: Duration,
    ) -> Result<bool, ReadError> {
        let reads = Reads { keys: run.all_reads().keys, ..Reads::default() };
        if self.turn.is_some()
            && reads.keys.iter().all(|key| self.held_keys.binary_search(key).is_ok())
        {
            return Ok(false);
        }
        self.held_keys.clone_from(&reads.keys);
        self.held_keys.sort_unstable();
        let hold = lease + self.waits.patience();
        loop {
            self.end_turn();
            let ask = TurnAsk { kind: TurnKind::Single, reads: reads.clone(), hold };
            if let Some(view) = self.take_turn(ask).await {
                self.floor = self.floor.max(view.tip().position);
                return Ok(true);
            }
            // Without a link there is no answer, and no wait either.
            self.waits.try_applied(Position::UNCOMMITTED, TICK).await;
            self.waits.go_on(Awaited::Leader)?;
        }
    }

    /// A view with every entry before the turn, if that is granted and they commit in time.
    pub(super) async fn take_turn(&mut self, ask: TurnAsk) -> Option<View> {
        let last = self.ask_turn(ask).await?;
        self.waits.try_applied(last, self.waits.patience()).await
    }

    /// Returns the last entry before the turn, if that is granted in time.
    async fn ask_turn(&mut self, ask: TurnAsk) -> Option<Position> {
        let turn = &mut self.turn;
        let granted = self.waits.reply(self.waits.for_turn(), |desk, by| {
            let (number, reply) = desk.ask_turn(ask, by);
            *turn = Some(number);
            reply
        });
        let last = granted.await;
        if last.is_none() {
            self.end_turn();
        }
        last
    }

    pub(super) fn end_turn(&mut self) {
        if let Some(turn) = self.turn.take() {
            self.waits.leave(|desk| desk.end_turn(turn));
        }
    }
}

impl Drop for Attempts {
    fn drop(&mut self) {
        self.chaining.leave(&self.waits);
        self.end_turn();
    }
}
