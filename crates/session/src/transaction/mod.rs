//! A transaction's statements and their results, which [`Script`] runs until they are final.

mod abort;
mod binding;
mod commit;
mod deferred;
mod idle;
mod own_writes;
mod recheck;
mod recording;
mod release;
mod run;
mod schema_errors;
mod script;
mod streaming;
mod tries;
mod vouching;

use std::sync::Arc;

use daybook_catalog::Catalog;
use daybook_format::Position;
use daybook_projection::{Attempts, LastWrite, ReadAt, ReadError, Script, Transaction};
use daybook_runtime::spawn_blocking;
use daybook_value::{Result, SqlError, SqlState};
use daybook_write::{Drawn, read_error};

pub use self::binding::Binding;
use self::run::Attempt;
pub use self::run::{Effect, Order};
pub use self::schema_errors::Question;
use self::schema_errors::SchemaErrors;
use self::streaming::Streaming;
use self::tries::{Logged, Try};
use crate::caller::Caller;
use crate::errors::{ends_transaction, is_transient};
use crate::fate::Fate;
use crate::job::{Job, Pace};
use crate::pins::Pin;
use crate::pool::Share;
use crate::request;
use crate::settings::{Scopes, Settings};
use crate::statement::Action;
use crate::{RowStream, TrueAt};

/// The most that a transaction keeps of its statements and their results.
const MAX_TRANSCRIPT_BYTES: usize = 320 << 20;
/// Encoding or freeing more than this would hold up the other sessions of a thread.
const LARGE_BYTES: usize = 1 << 20;

struct Step {
    order: Order,
    result: Result<Effect>,
}

pub struct Work {
    caller: Arc<Caller>,
    attempts: Attempts,
    /// `None` before the first run, and after one that was spoilt or while it is `lent`.
    /// Invariant: otherwise it has performed `steps`, up to `failure` if there is one.
    run: Option<Attempt>,
    /// The run, if the last of `streams` has it.
    lent: Option<Arc<Attempt>>,
    streams: Vec<Streaming>,
    steps: Vec<Step>,
    /// How many of `steps` the client has been given. Invariant: none until a run has been fresh.
    seen: usize,
    /// The step, not yet seen, at which the run stopped with an error.
    failure: Option<usize>,
    /// Those that label its entry.
    settings: Arc<Settings>,
    /// A statement has needed a thread of its own.
    is_long: bool,
    /// No run may be older.
    floor: Position,
    /// The client's last write, which the first run does not wait for unless it has to.
    last_write: Option<LastWrite>,
    /// Where its entry, or the record of its error, landed.
    position: Option<Position>,
    /// Where the latest result that was handed over is true, and its statement's number.
    last_read: Option<(TrueAt, u64)>,
    /// Whether the rows of a query that was not a driver's own have brought a position.
    has_given_position: bool,
    /// A statement has been refused a lock, which leaves no step.
    has_met_lock: bool,
    /// The catalog, if this transaction has changed it, and the one that it began with.
    own_catalog: Option<(Arc<Catalog>, Arc<Catalog>)>,
    drawn: Arc<Drawn>,
    request: Try,
    tried_to_write: bool,
    schema_errors: SchemaErrors,
    /// See [`Work::note_held_cursor`]. Its next write that succeeds clears this.
    may_commit_unheard: bool,
    /// See [`Work::note_failed_output`].
    has_failed_output: bool,
    /// Its commit has been asked for.
    is_ending: bool,
    /// Invariant: once this is not `Unwritten`, no step runs again.
    fate: Fate,
    transcript_bytes: usize,
    share: Share,
    pins: Vec<Arc<Pin>>,
}

/// What is left to the session once a statement has been added.
pub enum Added {
    Held,
    /// Every earlier result must be released first.
    Streaming(Box<RowStream>),
}

impl Work {
    pub fn new(
        caller: &Arc<Caller>,
        settings: &Arc<Settings>,
        last_write: Option<LastWrite>,
    ) -> Self {
        Self {
            caller: Arc::clone(caller),
            attempts: caller
                .engine
                .0
                .projection
                .attempts(settings.wait_limit)
                .for_client(caller.clone()),
            run: None,
            lent: None,
            streams: Vec::new(),
            steps: Vec::new(),
            seen: 0,
            failure: None,
            settings: Arc::clone(settings),
            is_long: false,
            floor: Position::ORIGIN,
            last_write,
            position: None,
            last_read: None,
            has_given_position: false,
            has_met_lock: false,
            own_catalog: None,
            drawn: Arc::default(),
            request: Try::default(),
            tried_to_write: false,
            schema_errors: SchemaErrors::default(),
            may_commit_unheard: false,
            has_failed_output: false,
            is_ending: false,
            fate: Fate::Unwritten,
            transcript_bytes: 0,
            share: Share::default(),
            pins: Vec::new(),
        }
    }

    pub fn tried_to_write(&self) -> bool {
        self.tried_to_write
    }

    pub fn has_answered(&self) -> bool {
        self.seen > 0
    }

    pub fn fate(&self) -> Fate {
        self.fate
    }

    /// The position to tell the client, if there is one that it has not been told. A read's comes
    /// with the number of its statement.
    pub fn take_position(&mut self) -> Option<(TrueAt, Option<u64>)> {
        let read = self.last_read.take().map(|(at, statement)| (at, Some(statement)));
        self.position.take().map(|position| (TrueAt::present(position), None)).or(read)
    }

    /// Where it has committed, until [`Work::take_position`].
    pub fn landed(&self) -> Option<Position> {
        self.position
    }

    /// What a transaction that has committed leaves for its client's next.
    pub fn as_last_write(&self) -> Option<LastWrite> {
        Some(self.run.as_ref()?.txn.as_last_write(self.position?))
    }

    pub fn own_catalog(&self) -> Option<&Arc<Catalog>> {
        self.own_catalog.as_ref().map(|(own, _)| own)
    }

    /// The catalog of its next query, if that is known and may be older than today's.
    pub fn snapshot_catalog(&self) -> Option<&Arc<Catalog>> {
        let run = self.run.as_ref().or(self.lent.as_deref())?;
        (self.attempts.is_fresh() && !self.tried_to_write).then_some(&run.catalog)
    }

    /// What [`Work::own_catalog`] is without the transaction's changes.
    pub fn committed_catalog(&self) -> Option<&Arc<Catalog>> {
        self.own_catalog.as_ref().map(|(_, committed)| committed)
    }

    /// The settings as they were at the newest savepoint.
    pub fn saved_scopes(&self) -> Option<&Scopes> {
        self.run.as_ref()?.savepoints.last().map(|mark| &*mark.scopes)
    }

    /// Runs one more statement. An error that this returns is final, or transient.
    pub async fn add(&mut self, order: Order, floor: Position) -> Result<Added> {
        let is_recorded = order.is_in_block && !order.job.settings.request_id.is_empty();
        let copy = (is_recorded && !order.changes_savepoints()).then(|| order.clone());
        let added = self.add_step(order, floor).await;
        self.request.taken_back = copy.filter(|_| added.as_ref().is_err_and(is_transient));
        self.has_met_lock |=
            added.as_ref().is_err_and(|error| error.code == SqlState::LOCK_NOT_AVAILABLE);
        added
    }

    async fn add_step(&mut self, mut order: Order, floor: Position) -> Result<Added> {
        let job = &order.job;
        self.attempts.set_wait_limit(job.settings.wait_limit);
        self.name_request(&job.settings)?;
        self.tried_to_write |= job.call.is_write();
        if floor > self.floor {
            // A token that is refused binds no later statement.
            Box::pin(self.caller.snapshot(ReadAt::AtLeast(floor))).await?;
            self.floor = floor;
        }
        let earlier = self.steps.last().map_or(&self.settings, |step| &step.order.job.settings);
        let settings_bytes = job.settings.bytes_beside(earlier);
        self.charge(size_of::<Step>() + job.call.memory_bytes() + settings_bytes)?;
        order.fingerprint = (!self.request.id.is_empty()).then(|| self.fingerprint(job));
        // A record cannot speak for what follows the commit, so no constraint may be checked then.
        order.is_alone &= order.fingerprint.is_none();
        self.reclaim();
        // Even a command's error is recorded. Drivers count on a savepoint's success.
        let may_be_recorded = order.fingerprint.is_some() && !order.changes_savepoints();
        // A lock moves the transaction itself, and its conflict is one to retry.
        let must_leave = may_be_recorded && !job.call.takes_locks();
        if let Some(horizon) = self.expired_at().filter(|_| must_leave) {
            Box::pin(self.leave_expired_snapshot(horizon)).await?;
        }
        if self.steps.is_empty() && !self.attempts.is_fresh() {
            let txn = match self.attempts.try_begin(self.floor) {
                Some(txn) => txn,
                None => Box::pin(self.begin(false)).await?,
            };
            self.run = Some(self.new_run(txn)?);
        } else if order.changes_savepoints() && self.run.is_some() {
            // It reads nothing, and drivers count on its success.
        } else if self.attempts.is_fresh()
            || self.run.as_ref().is_none_or(|run| run.position() < floor)
        {
            Box::pin(self.catch_up(job)).await?;
        }
        // A repeat must find its record before any statement whose error it could go on from.
        if order.fingerprint.is_some() && !self.attempts.is_fresh() && self.has_savepoint() {
            Box::pin(self.confirm()).await?;
        }
        let mut brief = self.current().perform(&order, Pace::Brief);
        if brief.as_ref().is_err_and(may_be_outdated) && !self.attempts.is_fresh() {
            self.run = None;
            Box::pin(self.fresh_run()).await?;
            brief = self.current().perform(&order, Pace::Brief);
        }
        let result = match brief.transpose() {
            Some(result) => result,
            None => match Box::pin(self.perform_long(&order)).await {
                Ok((effect, None)) => Ok(effect),
                Ok((effect, Some(rows))) => {
                    self.transcript_bytes += job.call.arguments.read_bytes();
                    self.steps.push(Step { order, result: Ok(effect) });
                    return Ok(Added::Streaming(Box::new(rows)));
                }
                Err(error) if self.failure.is_some() => return Err(error),
                Err(error) => Err(error),
            },
        };
        self.transcript_bytes += job.call.arguments.read_bytes();
        match &result {
            Ok(effect) => self.charge(effect.outcome.memory_bytes())?,
            Err(error) if is_transient(error) => return Err(error.clone()),
            Err(_) => self.failure = Some(self.steps.len()),
        }
        let (takes_locks, is_write) = (order.job.call.takes_locks(), order.job.call.is_write());
        self.steps.push(Step { order, result });
        match self.follow_step(takes_locks, is_write).await {
            Err(error) if is_transient(&error) => {
                self.take_back_step();
                Err(error)
            }
            followed => followed.map(|()| Added::Held),
        }
    }

    /// Waits for what the last step needs: the client's last write, locks, or a final error.
    async fn follow_step(&mut self, takes_locks: bool, is_write: bool) -> Result<()> {
        if let Some(run) = &self.run
            && let Some(missed) = self.last_write.take_if(|write| run.txn.has_missed(write))
        {
            Box::pin(self.run_after(missed.position())).await?;
        }
        if takes_locks || self.failure.is_some() {
            Box::pin(self.confirm()).await?;
        }
        if is_write && self.may_commit_unheard {
            let foreseen = Box::pin(self.foresee_commit()).await;
            if foreseen.as_ref().is_err_and(|it| !is_transient(it)) && self.failure.is_none() {
                self.take_back_step();
            }
            foreseen?;
        }
        self.note_catalog();
        Ok(())
    }

    /// Forgets the last step. Whatever it wrote stays in the run, until a savepoint is returned to.
    fn take_back_step(&mut self) {
        self.steps.pop();
        self.failure.take_if(|place| *place == self.steps.len());
        if let (None, Some(run)) = (self.failure, &mut self.run) {
            run.txn.keep_locks(run.earlier_locks);
        }
    }

    async fn begin(&mut self, is_fresh: bool) -> Result<Transaction> {
        let Self { caller, attempts, floor, .. } = self;
        *attempts.wait_left() = caller.waits.left();
        let txn = caller.unless_canceled(async {
            let txn = match is_fresh {
                true => attempts.begin_fresh(*floor).await,
                false => attempts.begin(*floor).await,
            };
            txn.map_err(read_error)
        });
        let txn = txn.await;
        caller.waits.set_left(*attempts.wait_left());
        txn
    }

    fn new_run(&self, txn: Transaction) -> Result<Attempt> {
        let mut run = Attempt::new(&self.caller.engine.0, txn, Arc::clone(&self.drawn))?;
        run.reservation = self.request.reservation;
        Ok(run)
    }

    fn current(&mut self) -> &mut Attempt {
        self.run.as_mut().expect("a run has begun")
    }

    /// The run, once its results are final: for an answer that is no step.
    async fn fresh_run(&mut self) -> Result<&mut Attempt> {
        self.reclaim();
        if self.run.is_none() {
            self.run_again().await?;
        }
        self.confirm().await?;
        Ok(self.current())
    }

    fn note_catalog(&mut self) {
        let Attempt { catalog, committed, .. } = self.current();
        let is_own = catalog.version() == Position::UNCOMMITTED;
        self.own_catalog = is_own.then(|| (Arc::clone(catalog), Arc::clone(committed)));
    }

    fn held_bytes(&self) -> usize {
        self.transcript_bytes + self.run.as_ref().map_or(0, |run| run.txn.held_bytes())
    }

    fn charge(&mut self, bytes: usize) -> Result<()> {
        self.transcript_bytes += bytes;
        if self.transcript_bytes <= MAX_TRANSCRIPT_BYTES {
            let held_bytes = self.held_bytes();
            return self.caller.cover_transaction(&mut self.share, held_bytes);
        }
        let limit = MAX_TRANSCRIPT_BYTES >> 20;
        let message = format!("a transaction's statements and results may take {limit} MiB");
        Err(SqlError::limit(message).with_hint("Commit more often, or read outside BEGIN."))
    }

    /// Readies the run for a statement that comes after the client has waited for a result.
    async fn catch_up(&mut self, job: &Job) -> Result<()> {
        let shared = job.shared();
        // This also refuses if the projection has been cut off for too long to know its roles.
        let today = self.caller.snapshot(ReadAt::AtLeast(self.floor)).await?;
        let schema_changed = today.view().schema_changed();
        // A write must be made under the newest schema. A read needs only its privileges.
        let needed = if self.tried_to_write { self.floor.max(schema_changed) } else { self.floor };
        if self.run.as_ref().is_none_or(|run| run.position() < needed) {
            self.run_again().await?;
            self.settle().await?;
        }
        if !matches!(job.call.action(), Action::Command(_)) {
            self.leave_expired_snapshot(today.view().horizon()).await?;
        }
        let run = self.current();
        run.txn.raise_horizon(today.view().horizon())?;
        run.today =
            (schema_changed > run.position()).then(|| shared.catalogs.of(&today)).transpose()?;
        Ok(())
    }

    /// Nothing is answered below the horizon. One that only reads cannot get `40001` for that.
    async fn leave_expired_snapshot(&mut self, horizon: Position) -> Result<()> {
        let Some(expired) = self.run.take_if(|run| run.position() < horizon) else { return Ok(()) };
        match self.run_again().await {
            Err(error)
                if ends_transaction(&error) && !self.tried_to_write && !expired.txn.has_locks() =>
            {
                let requested = expired.position();
                self.run = Some(expired).filter(|_| self.seen == self.steps.len());
                Err(read_error(ReadError::BeforeHorizon { requested, horizon }))
            }
            moved => {
                moved?;
                self.settle().await
            }
        }
    }

    /// Performs every step once `position` has been applied. The run stays stale.
    async fn run_after(&mut self, position: Position) -> Result<()> {
        self.floor = self.floor.max(position);
        let txn = self.begin(false).await?;
        self.replay(txn).await
    }

    /// The position of the state that the results are true of.
    fn read_position(&self) -> Option<Position> {
        let run = self.run.as_ref()?;
        if run.txn.has_speculated() {
            self.position.map(Position::previous)
        } else {
            Some(run.position())
        }
    }

    fn has_savepoint(&self) -> bool {
        self.run.as_ref().is_some_and(|run| !run.savepoints.is_empty())
    }

    /// Long work is done on a fresh snapshot, so that it is seldom done twice.
    async fn perform_long(&mut self, order: &Order) -> Result<(Effect, Option<RowStream>)> {
        let was_long = std::mem::replace(&mut self.is_long, true);
        self.confirm().await?;
        let call = &order.job.call;
        if call.is_write() || call.locks_rows() || order.fingerprint.is_some() {
            let effect = self.lend(order.clone(), perform_patiently).await?;
            self.is_long = was_long || !effect.only_draws;
            return Ok((effect, None));
        }
        self.start_stream(&order.job).await
    }

    /// Moves the run to a thread of its own for one statement.
    async fn lend(
        &mut self,
        order: Order,
        work: impl FnOnce(&mut Attempt, &Order) -> Result<Effect> + Send + 'static,
    ) -> Result<Effect> {
        let mut run = self.run.take().expect("a run has begun");
        let (result, run) = self.caller.on_thread(move || (work(&mut run, &order), run)).await?;
        self.run = Some(run);
        result
    }
}

impl Drop for Work {
    fn drop(&mut self) {
        if self.held_bytes() > LARGE_BYTES {
            let contents = (self.run.take(), std::mem::take(&mut self.steps));
            spawn_blocking(move || drop(contents));
        }
    }
}

/// Whether a transient error depends on the snapshot, so that it may not leave a stale run.
fn may_be_outdated(error: &SqlError) -> bool {
    error.code == SqlState::BEYOND_COMMIT
        || error.code.as_str().starts_with("54")
        || *error == request::contested()
}

fn perform_patiently(run: &mut Attempt, order: &Order) -> Result<Effect> {
    Ok(run.perform(order, Pace::Patient)?.expect("a patient statement always runs"))
}
