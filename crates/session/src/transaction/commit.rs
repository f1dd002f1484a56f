//! The ends of a transaction: its commit, or an error made final.

use std::sync::Arc;
use std::time::Duration;

use daybook_catalog::spaces;
use daybook_format::{Label, Position};
use daybook_memory::prefetch_whole;
use daybook_projection::{Ack, CommitError, Finish, Script};
use daybook_runtime::{JobFailed, block_on, spawn_blocking};
use daybook_store::Reader;
use daybook_value::{Result, SqlError, SqlState, Value};
use daybook_write::{Cause, Stamp, Stopped, commit_error, read_error, stored_horizon, write_error};

use super::{Current, Intent, LARGE_BYTES, Logged, Stage, Step, Work};
use crate::Outcome;
use crate::caller::Cancel;
use crate::failure::CommitStatus;
use crate::request;
use crate::settings::Settings;
use crate::witness::may_quote_value;

/// A speculative run never yields, and others wait for it.
const MAX_SPECULATIVE_STEPS: usize = 32;

impl Work {
    /// Writes the record of the first `steps` and any error of the commit, and nothing else.
    /// Returns false if the run has gone stale.
    pub(super) async fn record_only(&mut self, steps: usize) -> Result<bool> {
        if self.request.id.is_empty() {
            return Ok(true);
        }
        self.run.get_mut().txn.discard_writes();
        let finish = self.propose(steps).await;
        // Without its writes, the run no longer matches the steps.
        self.run.spoil();
        let Finish::Committed(position) = finish? else { return Ok(false) };
        (self.report.landed, self.request.logged) = (Some(position), Some(Logged::AsOutcome));
        Ok(true)
    }

    /// Proposes the run's writes, with a record of the first `steps` if the request has an id.
    pub(super) async fn propose(&mut self, steps: usize) -> Result<Finish> {
        self.choose_late_row();
        self.settle_follow_ups();
        let ack = if self.steps.iter().any(needs_entry) { Ack::OnApply } else { Ack::OnNotice };
        self.attempts.set_ack(ack);
        let is_brief = !self.is_long && self.steps.len() <= MAX_SPECULATIVE_STEPS;
        let may_speculate = is_brief && self.steps.seen() == 0 && !self.steps.has_failed();
        self.attempts.set_speculation(may_speculate.then_some(spaces::FIRST_USER));
        self.complete_run(steps)?;
        let (run, settings) = (self.run.get(), &self.settings);
        let (actor, reason) = (&self.caller.actor(&settings.person), &settings.reason);
        let label = Label { actor, request_id: &self.request.id, reason };
        self.caller.admit_writes(&run.txn, label, &run.committed)?;
        let finish = if run.txn.written_bytes() > LARGE_BYTES {
            Box::pin(self.propose_large()).await
        } else {
            self.attempts.finish(&run.txn, label).await.map_err(commit_error)
        };
        // They have left the cache during the wait, and all of both is about to be read or dropped.
        prefetch_whole(&*self.steps);
        self.run.own().into_iter().for_each(prefetch_whole);
        if finish.as_ref().is_err_and(|error| error.code == SqlState::STATEMENT_COMPLETION_UNKNOWN)
        {
            self.commit_status = CommitStatus::InDoubt;
        }
        finish
    }

    /// Gives the run the last of its reads, and any record of the first `steps`.
    pub(super) fn complete_run(&mut self, steps: usize) -> Result<()> {
        let record = (!self.request.id.is_empty()).then(|| {
            let key = self.request_key();
            self.depend_on_marks(&key);
            (key, self.record(steps))
        });
        let run = self.run.get_mut();
        let has_own_schema = run.catalog.version() == Position::UNCOMMITTED;
        // Its own inserts move a counter on. That matters only if it may have set the counter too.
        let is_checked = |counter| has_own_schema || !self.drawn.has_drawn(counter);
        run.host_reads.pass_to(&run.txn, is_checked);
        self.caller.fence(&run.txn)?;
        if let Some((key, record)) = record {
            run.txn.put(key, record.encode()).map_err(write_error)?;
        }
        Ok(())
    }

    fn settle_follow_ups(&mut self) {
        let catalog = &self.run.get().catalog;
        let effects = self.steps.effects_mut();
        effects.flat_map(|effect| &mut effect.follow_up).for_each(|it| it.settle(catalog));
    }

    /// Lets a lone statement take its result from the commit, if nobody has that result yet and
    /// no request's record needs it.
    fn choose_late_row(&mut self) {
        let may_wait =
            self.steps.len() == 1 && self.steps.seen() == 0 && self.request.id.is_empty();
        let txn = &mut self.run.get_mut().txn;
        for effect in self.steps.effects_mut() {
            effect.late.take_if(|late| !(may_wait && late.accept(txn)));
        }
    }

    async fn propose_large(&mut self) -> Result<Finish> {
        let settings = Arc::clone(&self.settings);
        let stand_in = self.caller.engine.0.projection.attempts(Duration::ZERO);
        let mut attempts = std::mem::replace(&mut self.attempts, stand_in);
        let run = self.run.take();
        let (caller, request_id) = (Arc::clone(&self.caller), self.request.id.clone());
        // Its connection looks for this only when its own task is polled.
        let _long_work = Arc::clone(&caller.long_work);
        let proposed = spawn_blocking(move || {
            let (actor, reason) = (&caller.actor(&settings.person), &settings.reason);
            let label = Label { actor, request_id: &request_id, reason };
            (block_on(attempts.finish(&run.txn, label)), attempts, run)
        });
        let (finish, attempts, run) =
            proposed.await.map_err(|_| commit_error(CommitError::Unknown))?;
        (self.attempts, self.run) = (attempts, Current::Own(run));
        finish.map_err(commit_error)
    }

    /// Call when it has declared a cursor `WITH HOLD`.
    pub fn note_held_cursor(&mut self) {
        self.intent.note_held_cursor();
    }

    /// Gives the last statement the error that a commit would get now.
    pub(super) async fn foresee_commit(&mut self) -> Result<()> {
        self.fresh_run().await?;
        let Self { caller, attempts, run, .. } = self;
        let txn = &run.get().txn;
        let holds = async {
            attempts.await_holders(txn).await.map_err(commit_error)?;
            attempts.holds_now(txn).await.map_err(read_error)
        };
        let holds = caller.unless_canceled(holds).await;
        if !attempts.is_locking() {
            // A cancel leaves its claim in the queue.
            attempts.unlock();
        }
        if !holds? {
            self.run_again().await?;
            self.settle().await?;
        }
        self.intent = Intent::Writes;
        Ok(())
    }

    /// Commits, and gives the results that have not been seen.
    pub async fn commit_with(
        &mut self,
        settings: &Arc<Settings>,
        released: &mut Vec<Outcome>,
    ) -> Result<()> {
        self.attempts.note_statement(settings.wait_limit);
        (self.settings, self.stage) = (Arc::clone(settings), Stage::Ending);
        if !self.streams.is_empty() && self.note_rows_taken() {
            Box::pin(self.run_again()).await?;
            Box::pin(self.settle()).await?;
        }
        if !self.intent.writes() {
            return Box::pin(self.commit_reads(released)).await;
        }
        self.name_request(settings)?;
        let position = self.commit().await?;
        self.report.landed = Some(position);
        let mut finished = Ok(());
        if self.steps.iter().any(has_more) {
            self.own_horizon = self.run.own().and_then(|run| {
                let before = stored_horizon(run.txn.snapshot()).ok()?;
                stored_horizon(&run.txn).ok().filter(|&after| after > before)
            });
            let filled = async {
                self.fill_stamps(position)?;
                self.fill_late_row(position).await
            };
            Box::pin(filled).await.map_err(|cause| unreadable(position, &cause))?;
            finished = Box::pin(self.follow_up(position, settings)).await;
        }
        // Without a `COMMIT` to carry the error, it takes the place of the results.
        if finished.is_ok() || self.steps.ends_in_block() {
            self.record_results(true).await?;
            self.hand_over(released, self.steps.len(), true);
        }
        finished
    }

    /// A transaction that only read takes its place at its snapshot, once that is fresh.
    async fn commit_reads(&mut self, released: &mut Vec<Outcome>) -> Result<()> {
        self.confirm().await?;
        let has_looked = self.attempts.is_locking()
            || self.schema_errors.has_any()
            || self.steps.iter().any(|it| it.result.is_err());
        let Self { caller, settings, attempts, .. } = self;
        let label = Label { actor: &caller.actor(&settings.person), ..Label::default() };
        attempts.finish_locks(label).await.map_err(commit_error)?;
        self.release(released).await?;
        // A lock, or an error that was handled, has no rows to bring its position.
        if has_looked {
            self.report.owe();
        }
        if let Some((position, last)) = self.read_position().zip(self.steps.last()) {
            self.report.pay(position, last.order.job.number);
        }
        match self.repeat() {
            // Its reads were answered from the record of a transaction that went on to write.
            Some(repeat) if repeat.has_answered => {
                Err(request::reused(&self.request.id, repeat.position))
            }
            _ => Ok(()),
        }
    }

    fn fill_stamps(&mut self, position: Position) -> Result<()> {
        if self.steps.effects().all(|it| it.stamps.is_empty()) {
            return Ok(());
        }
        let time = match self.attempts.commit_time() {
            Some(time) => time,
            // It wrote nothing, or an earlier attempt at its request did.
            None => self.caller.engine.0.projection.view().latest().stamp(position)?.time,
        };
        for effect in self.steps.effects_mut() {
            let Some(table) = &mut effect.outcome.table else { continue };
            for &(column, stamp) in &effect.stamps {
                let value = match stamp {
                    Stamp::Position => Value::Int(position.get() as i64),
                    Stamp::Time => time.into(),
                };
                Arc::make_mut(table).rows.fill_column(column, &value);
            }
        }
        Ok(())
    }

    async fn fill_late_row(&mut self, position: Position) -> Result<()> {
        let Some(Ok(effect)) = self.steps.first_mut().map(|step| &mut step.result) else {
            return Ok(());
        };
        let (Some(late), Some(table)) = (effect.late.take(), &mut effect.outcome.table) else {
            return Ok(());
        };
        let mut has_changed = false;
        let values = |left| late.values(&self.caller.engine.0.projection, position, left);
        for (column, value) in self.caller.wait((Cause::SelfTimed, Cancel::Ignored), values).await?
        {
            has_changed |= table.rows.row(0)[column] != value;
            Arc::make_mut(table).rows.fill_column(column, &value);
        }
        if has_changed {
            // Its record is of a snapshot that lacks these values.
            self.steps[0].order.job.witness_late(Some(position.previous()), false);
        }
        Ok(())
    }

    /// Does what must come between the commit and its acknowledgement, such as filling an index.
    async fn follow_up(&mut self, mut position: Position, settings: &Arc<Settings>) -> Result<()> {
        // Only then does undoing a statement leave nothing of its transaction.
        let is_alone = self.steps.len() == 1 && self.request.id.is_empty();
        let builds = |step: &&Step| step.result.as_ref().is_ok_and(|it| it.follow_up.is_some());
        let builders =
            Vec::from_iter(self.steps.iter().filter(builds).map(|it| it.order.job.clone()));
        let effects = self.steps.effects_mut();
        let mut follow_ups: Vec<_> = effects.filter_map(|effect| effect.follow_up.take()).collect();
        let committed = position;
        self.caller.engine.0.writer.await_everywhere(&mut follow_ups, committed).await;
        let interrupt = self.caller.interrupt_after_commit();
        for (mut follow_up, job) in follow_ups.into_iter().zip(&builders) {
            follow_up.builder =
                Some(daybook_write::Builder { login: job.caller.role, role: job.role() });
            let interrupt = Arc::clone(&interrupt);
            let (caller, settings) = (Arc::clone(&self.caller), Arc::clone(settings));
            // Not a `Long`: the entry has committed, so there is no refusing for want of a thread.
            let work = spawn_blocking(move || {
                let (actor, reason) = (&caller.actor(&settings.person), &settings.reason);
                let label = Label { actor, request_id: "", reason };
                let writer = &caller.engine.0.writer;
                let work = writer.follow_up(*follow_up, committed, &label, settings.wait_limit);
                interrupt.watch(|| block_on(work))
            });
            let failed =
                |error: JobFailed| Stopped::Unfinished(SqlError::internal(error.to_string()));
            let ended = work.await.map_err(failed).flatten();
            // The refusal may be `COMMIT`'s, whose record names no table.
            if let Err(Stopped::Undone(cause) | Stopped::Unfinished(cause)) = &ended
                && may_quote_value(cause)
            {
                builders.iter().for_each(|job| job.witness_late(Some(committed), false));
            }
            let reached = ended.map_err(|stopped| match stopped {
                Stopped::Undone(error) if is_alone => {
                    self.commit_status = CommitStatus::Unwritten;
                    self.steps.forget_held();
                    error
                }
                Stopped::Undone(cause) => unfinished(position, &cause, "Add it again."),
                Stopped::Unknown => builds_unknown(position),
                Stopped::Unfinished(cause) => {
                    unfinished(position, &cause, cause.hint.as_deref().unwrap_or_default())
                }
            })?;
            position = position.max(reached);
        }
        // A repeat can only know the first position, so a request with an id is told that one.
        if self.request.id.is_empty() {
            self.report.landed = Some(position);
        }
        Ok(())
    }
}

/// Whether a statement has work left for when its entry has committed.
pub(super) fn has_more(step: &Step) -> bool {
    needs_entry(step) || step.result.as_ref().is_ok_and(|effect| !effect.stamps.is_empty())
}

/// Whether that work needs the entry to have been applied here.
fn needs_entry(step: &Step) -> bool {
    step.result.as_ref().is_ok_and(|effect| effect.late.is_some() || effect.follow_up.is_some())
}

/// The cause's own code would say that nothing was written.
fn unfinished(position: Position, cause: &SqlError, hint: &str) -> SqlError {
    let message = format!(
        "the transaction committed at position {position}, but an index or constraint that it \
         added is not in force"
    );
    SqlError::new(SqlState::STATEMENT_COMPLETION_UNKNOWN, message)
        .with_detail(cause.to_string())
        .with_hint(format!("Do not repeat the transaction. {hint}"))
}

fn builds_unknown(position: Position) -> SqlError {
    let message = format!(
        "the transaction committed at position {position}, but whether it finished its indexes is \
         no longer known"
    );
    SqlError::new(SqlState::STATEMENT_COMPLETION_UNKNOWN, message)
        .with_hint("Do not repeat the transaction. Look for its indexes in pg_index.")
}

fn unreadable(position: Position, cause: &SqlError) -> SqlError {
    let message =
        format!("the transaction committed at position {position}, but its result cannot be read");
    SqlError::new(SqlState::STATEMENT_COMPLETION_UNKNOWN, message)
        .with_detail(cause.to_string())
        .with_hint("Do not repeat the transaction.")
}
