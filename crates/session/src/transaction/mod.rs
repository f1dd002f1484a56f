//! A transaction's statements and their results, which [`daybook_projection::Script`] runs until
//! they are final.

mod abort;
mod adding;
mod binding;
mod commit;
mod current;
mod deferred;
mod fetched;
mod idle;
mod mending;
mod moving;
mod own_lookups;
mod own_writes;
mod quoted;
mod recheck;
mod recording;
mod release;
mod report;
mod revocation;
mod run;
mod schema_errors;
mod script;
mod shadow;
mod stage;
mod straight;
mod streaming;
mod transcript;
mod tries;
mod vouching;
mod writing;

use std::sync::Arc;

use daybook_catalog::Catalog;
use daybook_format::Position;
use daybook_projection::{Attempts, FirstTry, LastWrite};
use daybook_runtime::spawn_blocking;
use daybook_value::Result;
use daybook_write::Drawn;

pub use self::abort::Aborted;
pub use self::adding::Added;
pub use self::binding::Binding;
use self::current::Current;
use self::fetched::Fetched;
use self::report::Report;
use self::revocation::HeldSince;
use self::run::Attempt;
pub use self::run::{Effect, Order};
pub use self::schema_errors::Question;
use self::schema_errors::SchemaErrors;
use self::stage::{Intent, Stage};
use self::streaming::Streaming;
use self::transcript::{Step, Transcript};
use self::tries::{Logged, Try};
use crate::TrueAt;
use crate::caller::Caller;
use crate::failure::CommitStatus;
use crate::job::{Job, Pace};
use crate::pins::Pin;
use crate::plans::Plan;
use crate::settings::{Scopes, Settings};
use crate::statement::Action;
use crate::threads::Lane;

/// Encoding or freeing more than this would hold up the other sessions of a thread.
const LARGE_BYTES: usize = 1 << 20;

pub struct Work {
    caller: Arc<Caller>,
    attempts: Attempts,
    run: Current,
    streams: Vec<Streaming>,
    steps: Transcript,
    fetched: Fetched,
    /// `None` before the first statement.
    held_since: Option<HeldSince>,
    schema_errors: SchemaErrors,
    request: Try,
    /// Those that label its entry.
    settings: Arc<Settings>,
    intent: Intent,
    stage: Stage,
    /// Invariant: once this is not `Unwritten`, no step runs again.
    commit_status: CommitStatus,
    report: Report,
    /// A statement has needed a thread of its own.
    is_long: bool,
    /// No run may be older.
    floor: Position,
    /// The client's last write, which the first run does not wait for unless it has to.
    last_write: Option<LastWrite>,
    /// The catalog, if this transaction has changed it, and the one that it began with.
    own_catalog: Option<(Arc<Catalog>, Arc<Catalog>)>,
    /// Where its commit has moved the horizon.
    own_horizon: Option<Position>,
    drawn: Arc<Drawn>,
    pins: Vec<Arc<Pin>>,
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
            run: Current::Absent,
            streams: Vec::new(),
            steps: Transcript::new(),
            fetched: Fetched::default(),
            held_since: None,
            schema_errors: SchemaErrors::default(),
            request: Try::default(),
            settings: Arc::clone(settings),
            intent: Intent::Reads,
            stage: Stage::Open,
            commit_status: CommitStatus::Unwritten,
            report: Report::default(),
            is_long: false,
            floor: Position::ORIGIN,
            last_write,
            own_catalog: None,
            own_horizon: None,
            drawn: Arc::default(),
            pins: Vec::new(),
        }
    }

    /// Call before the first statement, if the straight path has tried the same ones.
    pub fn take_up(&mut self, first: Box<FirstTry>) {
        self.attempts.take_up(first);
    }

    pub fn tried_to_write(&self) -> bool {
        self.intent.writes()
    }

    pub fn has_answered(&self) -> bool {
        self.steps.seen() > 0
    }

    pub fn commit_status(&self) -> CommitStatus {
        self.commit_status
    }

    /// The position to tell the client, if there is one that it has not been told. A read's comes
    /// with the number of its statement.
    pub fn take_position(&mut self) -> Option<(TrueAt, Option<u64>)> {
        self.report.take()
    }

    /// Where it has committed, until [`Work::take_position`].
    pub fn landed(&self) -> Option<Position> {
        self.report.landed
    }

    /// What a transaction that has committed leaves for its client's next.
    pub fn as_last_write(&self) -> Option<LastWrite> {
        Some(self.run.own()?.txn.as_last_write(self.report.landed?))
    }

    pub fn own_catalog(&self) -> Option<&Arc<Catalog>> {
        self.own_catalog.as_ref().map(|(own, _)| own)
    }

    /// The catalog of its next query, if that is known and may be older than today's.
    pub fn snapshot_catalog(&self) -> Option<&Arc<Catalog>> {
        let run = self.run.any()?;
        (self.attempts.is_fresh() && !self.intent.writes()).then_some(&run.catalog)
    }

    /// What [`Work::own_catalog`] is without the transaction's changes.
    pub fn committed_catalog(&self) -> Option<&Arc<Catalog>> {
        self.own_catalog.as_ref().map(|(_, committed)| committed)
    }

    /// The settings as they were at the newest savepoint.
    pub fn saved_scopes(&self) -> Option<&Scopes> {
        self.run.own()?.savepoints.last().map(|mark| &*mark.scopes)
    }

    fn note_catalog(&mut self) {
        let Attempt { catalog, committed, .. } = self.run.get_mut();
        let is_own = catalog.version() == Position::UNCOMMITTED;
        self.own_catalog = is_own.then(|| (Arc::clone(catalog), Arc::clone(committed)));
    }

    fn run_bytes(&self) -> usize {
        self.run.own().map_or(0, |run| run.txn.held_bytes())
    }

    fn charge(&mut self, bytes: usize) -> Result<()> {
        self.steps.charge(bytes, self.run_bytes(), &self.caller)
    }

    /// The position of the state that the results are true of.
    fn read_position(&self) -> Option<Position> {
        let run = self.run.own()?;
        if run.txn.has_speculated() {
            self.report.landed.map(Position::previous)
        } else {
            Some(run.position())
        }
    }

    fn has_savepoint(&self) -> bool {
        self.run.own().is_some_and(|run| !run.savepoints.is_empty())
    }

    /// [`Work::lend`], for work that performs the statement. A query that holds up no writer is a
    /// report like any other.
    async fn lend_to_perform(
        &mut self,
        order: Order,
        work: impl Fn(&mut Attempt, &Order) -> Result<Effect> + Send + Sync + 'static,
    ) -> Result<Effect> {
        if order.job.call.is_write() || order.job.call.locks_rows() || self.has_locks() {
            return self.lend(order, work).await;
        }
        let job = order.job.clone();
        let is_repeatable = self.run.get().can_repeat(&job).await;
        let mut run = Some(self.run.take());
        let result = job.in_queue(is_repeatable, &mut run, move |run| work(run, &order)).await;
        self.run = run.map_or(Current::Absent, Current::Own);
        result
    }

    /// Moves the run to a thread of its own for one statement.
    async fn lend(
        &mut self,
        order: Order,
        work: impl FnOnce(&mut Attempt, &Order) -> Result<Effect> + Send + 'static,
    ) -> Result<Effect> {
        // A wait that fails must leave the run here, or a reader would lose its snapshot.
        let permit = self.caller.thread_in_time(Lane::Writes).await?;
        let mut run = self.run.take();
        let (result, run) =
            self.caller.on_thread_with(permit, move || (work(&mut run, &order), run)).await?;
        self.run = Current::Own(run);
        result
    }
}

impl Attempt {
    /// Whether a query may give way to other reports. It reports any error itself, when it runs.
    async fn can_repeat(&self, job: &Job) -> bool {
        let Action::Planned(source) = job.call.action() else { return false };
        let planned = job.plan_anywhere_by_rules(source, (&self.catalog, self.catalogs()[0])).await;
        planned.is_ok_and(|it| matches!(&it.plan, Plan::Read(plan) if plan.is_repeatable()))
    }
}

impl Drop for Work {
    fn drop(&mut self) {
        if self.steps.bytes() + self.run_bytes() > LARGE_BYTES {
            let contents = (std::mem::take(&mut self.run), self.steps.take_all());
            spawn_blocking(move || drop(contents));
        }
    }
}

fn perform_patiently(run: &mut Attempt, order: &Order) -> Result<Effect> {
    Ok(run.perform(order, Pace::Patient)?.expect("a patient statement always runs"))
}
