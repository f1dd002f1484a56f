//! One run of a transaction's statements, on one snapshot.

use std::collections::BTreeMap;
use std::sync::Arc;

use daybook_catalog::Catalog;
use daybook_format::Position;
use daybook_projection::{Lock, Savepoint, Transaction};
use daybook_query::Sink;
use daybook_store::Reader;
use daybook_value::{Result, SqlError, SqlState, Value};
use daybook_write::{DeferredModes, Drawn, FollowUp, LateRow, Stamp};

use super::Binding;
use super::mending::Sweep;
use super::own_lookups::OwnLookups;
use super::recheck::Recheck;
use super::tries::ShownErrors;
use crate::engine::Shared;
use crate::host::{HostReads, is_drivers_query};
use crate::job::{Job, Pace, Sight, Target};
use crate::past_insert::Past;
use crate::permit::Permit;
use crate::plans::{Plan, Planned, ReadPlan, Source};
use crate::request::{self, Fingerprint, Found, Marks, Repeat};
use crate::settings::Scopes;
use crate::statement::Action;
use crate::stream::Prefix;
use crate::syntax::Command;
use crate::witness::{self, Matched};
use crate::{CopyEncoder, Notice, Outcome, Rows, Tag};

const MAX_SAVEPOINTS: usize = 100_000;

/// What one statement gave.
#[derive(Default)]
pub struct Effect {
    pub outcome: Outcome,
    /// Columns of the outcome that can be filled in only after the commit.
    pub stamps: Vec<(usize, Stamp)>,
    /// If it is still here after a commit, the outcome's row is read again from that entry.
    pub late: Option<Box<LateRow>>,
    pub follow_up: Option<Box<FollowUp>>,
    /// Stands for rows that were streamed to the client and not kept.
    pub streamed: Option<Prefix>,
    /// `None` unless it is a write or a lock that really ran, and may be answered before its commit.
    pub binding: Option<Arc<Binding>>,
    /// It is a query such as drivers send unasked.
    pub is_drivers: bool,
    /// It is a query of the records of reads, which it takes from the barrier's position.
    pub shows_records: bool,
    /// It is a write that needs a thread only to draw values, which a later run has.
    pub only_draws: bool,
    pub matched: Option<Matched>,
    pub sweep: Option<Arc<Sweep>>,
    /// Some of its rows have been worked out again, on a later snapshot.
    pub is_mended: bool,
}

impl From<Outcome> for Effect {
    fn from(outcome: Outcome) -> Self {
        Self { outcome, ..Self::default() }
    }
}

impl Effect {
    pub fn of_stream(digest: Prefix) -> Self {
        Self { streamed: Some(digest), ..Self::default() }
    }

    pub fn shows_rows(&self) -> bool {
        let columns = self.outcome.table.as_ref().map_or(0, |table| table.layout.columns.len());
        columns > self.stamps.len()
    }

    /// Whether a later run gives and does the same.
    pub fn is_identical(&self, later: &Self) -> bool {
        let bindings = self.binding.as_ref().zip(later.binding.as_ref());
        self.streamed == later.streamed
            && self.outcome.is_identical(&later.outcome)
            && bindings.is_none_or(|(was, is)| was.is_kept_by(is))
    }
}

/// One statement of a transaction.
#[derive(Clone)]
pub struct Order {
    pub job: Job,
    pub is_alone: bool,
    /// It came after BEGIN.
    pub is_in_block: bool,
    /// Its transaction had failed, so it is a `ROLLBACK TO`.
    pub follows_error: bool,
    /// Set for each statement of a request that has an id.
    pub fingerprint: Option<Fingerprint>,
    /// For a command about a savepoint, the session's settings.
    pub scopes: Option<Arc<Scopes>>,
    /// For an insert with `AS OF`. An error is kept for the run, since a repeat needs no snapshot.
    pub past: Option<Arc<Result<Past>>>,
}

impl Order {
    pub(super) fn past(&self) -> Option<&Past> {
        self.past.as_deref()?.as_ref().ok()
    }

    pub fn is_savepoint(&self) -> bool {
        matches!(self.job.call.action(), Action::Command(Command::Savepoint(_)))
    }

    pub fn changes_savepoints(&self) -> bool {
        self.job.call.changes_savepoints()
    }
}

/// What a run has found under its request id.
#[derive(Default)]
pub enum Earlier {
    #[default]
    NotLookedUp,
    /// The id is free, or reserved for this try.
    Nothing(Marks),
    Repeat(Box<Repeat>),
    /// This try cannot use the id. Its statements and its commit get this error.
    Barred(SqlError),
}

/// What a savepoint returns to.
#[derive(Clone)]
pub struct Mark {
    name: String,
    writes: Savepoint,
    modes: DeferredModes,
    /// How much a repeat had been given.
    answers: usize,
    catalog: Arc<Catalog>,
    pub scopes: Arc<Scopes>,
}

pub struct Attempt {
    pub txn: Transaction,
    /// With the transaction's own changes.
    pub catalog: Arc<Catalog>,
    /// The snapshot's.
    pub committed: Arc<Catalog>,
    /// A newer catalog than the snapshot's, whose privileges then apply.
    pub today: Option<Arc<Catalog>>,
    pub drawn: Arc<Drawn>,
    /// They join the reads of `txn` when it is proposed.
    pub host_reads: HostReads,
    pub savepoints: Vec<Mark>,
    /// How many locks had been asked for before the last statement.
    pub earlier_locks: usize,
    pub earlier: Earlier,
    /// The mark by which its try had reserved the id when the run began.
    pub reservation: Option<u32>,
    /// Those that earlier runs have given.
    pub shown_errors: ShownErrors,
    /// What each of a request's statements relied on, by the number of its job.
    pub permits: BTreeMap<u64, (Permit, Option<OwnLookups>)>,
    /// It is performing statements that an earlier run has.
    pub is_again: bool,
    /// For each unfinished query that reads an earlier snapshot.
    pub rechecks: Vec<Arc<Recheck>>,
}

impl Attempt {
    pub fn new(shared: &Shared, txn: Transaction, drawn: Arc<Drawn>) -> Result<Self> {
        drawn.rewind();
        let catalog = shared.catalogs.of(txn.snapshot())?;
        Ok(Self {
            txn,
            committed: Arc::clone(&catalog),
            catalog,
            today: None,
            host_reads: HostReads::new(&drawn),
            drawn,
            savepoints: Vec::new(),
            earlier_locks: 0,
            earlier: Earlier::default(),
            reservation: None,
            shown_errors: ShownErrors::new(),
            permits: BTreeMap::new(),
            is_again: false,
            rechecks: Vec::new(),
        })
    }

    pub fn repeat(&self) -> Option<&Repeat> {
        if let Earlier::Repeat(repeat) = &self.earlier { Some(repeat) } else { None }
    }

    /// `None` if the statement is too long for this pace.
    pub fn perform(&mut self, order: &Order, pace: Pace) -> Result<Option<Effect>> {
        self.earlier_locks = self.txn.lock_count();
        if let Some(fingerprint) = order.fingerprint {
            self.look_up(&order.job)?;
            // What changes the session really runs, even in a repeat.
            if let Earlier::Repeat(repeat) = &mut self.earlier
                && let Action::Command(command) = order.job.call.action()
                && let Some(verb) = command.savepoint_verb()
            {
                if !repeat.pass_command(verb) {
                    return Err(request::reused(&order.job.settings.request_id, repeat.position));
                }
            } else if let Earlier::Repeat(repeat) = &mut self.earlier {
                let standing = (self.is_again, !self.savepoints.is_empty());
                if let Some(answer) = repeat.answer(&order.job, fingerprint, standing) {
                    if let Some(shown) = self.shown_errors.get(&(repeat.position, order.job.number))
                    {
                        return Err(shown.clone());
                    }
                    return order.job.witness_repeat(repeat, answer, self.txn.snapshot()).map(Some);
                }
                if !self.admit_unrecorded(order, pace)? {
                    return Ok(None);
                }
            }
        }
        let job = &order.job;
        match job.call.action() {
            Action::Planned(source) => {
                let Some(planned) = self.plan(order, source, pace)? else { return Ok(None) };
                self.show_counters(&planned)?;
                let mut permit = Permit::begin(job, &planned.needs, self.catalogs());
                let result = self.perform_plan(order, (source, &planned), &permit, pace);
                if order.fingerprint.is_some() {
                    if let (Plan::Write(plan), Err(error)) = (&planned.plan, &result) {
                        let quoted = self.grounds_of_error(plan, error, job.role());
                        permit.add_grounds(quoted, self.catalogs()[0]);
                    }
                    self.permits.insert(job.number, (permit, self.own_lookups(job, &planned)));
                }
                result
            }
            Action::Load { .. } if pace == Pace::Brief => Ok(None),
            Action::Load { copy, data } => {
                let loader = copy.loader(&self.catalog, &self.committed)?;
                let count = job.write(self.target(order), &[], |run| copy.load(data, &loader, run));
                let count = count.map_err(crate::copy::advise_parts)?;
                Ok(Some(
                    Outcome { tag: Some(Tag::counted("COPY", count)), ..Outcome::default() }.into(),
                ))
            }
            Action::Command(Command::Lock(lock)) => {
                let tables = lock.check(
                    &self.catalog,
                    self.sight().today,
                    (job.role(), &job.settings.search_path),
                )?;
                let binding = Some(Binding::of_locks(tables.iter().copied(), &self.committed));
                let lease = job.settings.lock_lease;
                let locks =
                    tables.into_iter().filter_map(|id| lock.lock(id, &self.committed, lease));
                locks.for_each(|lock| self.txn.lock(lock));
                Ok(Some(Effect { binding, ..Outcome::of("LOCK TABLE").into() }))
            }
            Action::Command(command) => {
                self.mark(command, order).map(|outcome| Some(outcome.into()))
            }
        }
    }

    fn perform_plan(
        &mut self,
        order: &Order,
        (source, planned): (&Source, &Arc<Planned>),
        permit: &Permit,
        pace: Pace,
    ) -> Result<Option<Effect>> {
        let job = &order.job;
        match &planned.plan {
            Plan::Write(plan)
                if pace == Pace::Brief && (!self.is_direct(plan) || job.call.parts.is_some()) =>
            {
                Ok(None)
            }
            Plan::Write(plan) => {
                let target = Target { pace, ..self.target(order) };
                let Some(arguments) = job.arguments_to_write(planned, &target)? else {
                    return Ok(None);
                };
                let shows_rows = plan.columns().len() > plan.stamps().len();
                // One that is refused for its privileges meets no row.
                if witness::is_read(plan) && plan.check(job.role()).is_ok() {
                    let today = self.sight().today;
                    if pace == Pace::Brief && job.caller.must_wait_to_read(today) {
                        return Ok(None);
                    }
                    let past = order.past().map(|past| past.snapshot.position());
                    let present = (shows_rows || past.is_none()).then(|| self.position());
                    for position in past.into_iter().chain(present) {
                        let asked = job
                            .call
                            .asking(source)
                            .bound_by(&planned.needs)
                            .with_sight(&self.sight());
                        job.witness_read(asked, (position, today), pace == Pace::Patient)?;
                    }
                }
                let mut effect = self.write(order, (planned, plan), &arguments, pace)?;
                effect.outcome.permit = effect.outcome.table.as_ref().map(|_| permit.clone());
                Ok(Some(effect))
            }
            Plan::Read(plan) => {
                let (mut rows, mut locks) = (Rows::default(), Vec::new());
                let sink = &mut |row: &[Value]| rows.keep(take_keys(job, plan, row, &mut locks)?);
                if !job.read((source, planned, plan), &self.sight(), pace, sink)? {
                    return Ok(None);
                }
                let tables = plan.bound.locked.iter().map(|it| it.table.id);
                let binding =
                    (!locks.is_empty()).then(|| Binding::of_locks(tables, &self.committed));
                locks.into_iter().for_each(|lock| self.txn.lock(lock));
                let (layout, is_drivers) = (job.layout(planned)?, is_drivers_query(source, plan));
                // Its options must fit before the commit that may come next.
                if let Some(copy) = job.call.copy.as_deref() {
                    CopyEncoder::new(copy.clone(), layout.clone())?;
                }
                let notices = job.notices(plan, self.txn.snapshot())?;
                let outcome = Outcome { notices, ..plan.outcome(layout, rows, permit.clone()) };
                let shows_records = plan.needs.shows_records;
                Ok(Some(Effect { binding, is_drivers, shows_records, ..outcome.into() }))
            }
        }
    }

    /// The one whose privileges apply, and the snapshot's.
    pub fn catalogs(&self) -> [&Arc<Catalog>; 2] {
        [self.today.as_ref().unwrap_or(&self.catalog), &self.committed]
    }

    fn is_direct(&self, plan: &daybook_write::Plan) -> bool {
        if self.txn.is_speculative() { plan.is_direct_again() } else { plan.is_direct() }
    }

    fn plan(&self, order: &Order, source: &Source, pace: Pace) -> Result<Option<Arc<Planned>>> {
        match order.past.as_deref() {
            None => order.job.plan_by_rules(source, (&self.catalog, self.sight().today), pace),
            Some(_) if pace == Pace::Brief => Ok(None),
            Some(Err(error)) => Err(error.clone()),
            Some(Ok(past)) => order.job.plan_from_past(source, &self.catalog, &past.catalog),
        }
    }

    /// A copy that goes on from here, while a query keeps this one.
    pub fn fork(&self) -> Self {
        Self {
            txn: self.txn.fork(),
            catalog: Arc::clone(&self.catalog),
            committed: Arc::clone(&self.committed),
            today: self.today.clone(),
            drawn: Arc::clone(&self.drawn),
            host_reads: self.host_reads.fork(),
            savepoints: self.savepoints.clone(),
            earlier_locks: self.earlier_locks,
            // A request with an id streams nothing.
            earlier: Earlier::default(),
            reservation: self.reservation,
            shown_errors: ShownErrors::new(),
            permits: BTreeMap::new(),
            is_again: false,
            rechecks: self.rechecks.clone(),
        }
    }

    /// Runs a query into `sink`.
    pub fn stream(&self, job: &Job, is_resumed: bool, sink: &mut Sink<'_>) -> Result<()> {
        let (source, planned) = self.query(job)?;
        let Plan::Read(plan) = &planned.plan else { unreachable!("only queries stream") };
        self.show_counters(&planned)?;
        let sight = Sight { is_recorded_apart: is_resumed, ..self.sight() };
        job.read((source, &planned, plan), &sight, Pace::Patient, sink).map(drop)
    }

    pub fn query<'a>(&self, job: &'a Job) -> Result<(&'a Source, Arc<Planned>)> {
        let Action::Planned(source) = job.call.action() else {
            unreachable!("only queries stream")
        };
        let planned =
            job.plan_by_rules(source, (&self.catalog, self.sight().today), Pace::Patient)?;
        Ok((source, planned.expect("a patient job always plans")))
    }

    fn show_counters(&self, planned: &Planned) -> Result<()> {
        planned
            .catalog
            .as_ref()
            .map_or(Ok(()), |_| self.drawn.note_own_counts(&self.txn, &self.catalog))
    }

    fn sight(&self) -> Sight<'_> {
        let today = self.today.as_ref().unwrap_or(&self.catalog);
        Sight {
            reader: &self.txn,
            snapshot: self.txn.snapshot(),
            has_own_schema: self.catalog.version() == Position::UNCOMMITTED,
            has_own_writes: self.txn.has_writes(),
            today,
            packer: None,
            is_recorded_apart: false,
            host_reads: Some(&self.host_reads),
        }
    }

    pub(super) fn target<'a>(&'a mut self, order: &'a Order) -> Target<'a> {
        let Self { txn, catalog, drawn, host_reads, .. } = self;
        Target {
            txn,
            catalog,
            drawn,
            host_reads,
            is_alone: order.is_alone,
            past: order.past(),
            pace: Pace::Patient,
        }
    }

    fn write(
        &mut self,
        order: &Order,
        (planned, plan): (&Arc<Planned>, &daybook_write::Plan),
        arguments: &[Value],
        pace: Pace,
    ) -> Result<Effect> {
        let job = &order.job;
        if order.is_in_block && !plan.stamps().is_empty() {
            return Err(stamp_too_early());
        }
        let standing = (self.position(), self.sight().has_own_schema);
        let done = self.execute(order, (planned, plan), arguments, pace);
        let matched = job.witness_write((plan, done.as_ref().map(|(done, _)| done)), standing);
        let (done, sweep) = done.inspect_err(|_| self.txn.end_picking())?;
        let binding = (!order.is_alone).then(|| {
            let bind = || Arc::new(Binding::of_plan(plan, &self.committed, order.past.is_some()));
            let binding = planned.binding.clone().unwrap_or_else(bind);
            binding.with_outcome(&done, (&self.committed, &self.catalog))
        });
        if let Some(catalog) = done.catalog {
            self.catalog = catalog;
        }
        let tag = Tag::new(done.command, done.count);
        let mut outcome = match planned.columns {
            Some(_) => Outcome::with_rows(tag, job.layout(planned)?, done.rows.iter().collect()),
            None => Outcome { tag: Some(tag), ..Outcome::default() },
        };
        if job.settings.shows_notes {
            outcome.notices.extend(done.notices.into_iter().map(Notice::Note));
        }
        let follow_up = done.follow_up.map(Box::new);
        Ok(Effect {
            outcome,
            stamps: plan.stamps().to_vec(),
            late: done.late,
            follow_up,
            streamed: None,
            binding,
            is_drivers: false,
            shows_records: false,
            only_draws: plan.is_direct_again() && !plan.is_direct(),
            matched,
            sweep,
            is_mended: false,
        })
    }

    /// Makes, releases or returns to a savepoint.
    fn mark(&mut self, command: &Command, order: &Order) -> Result<Outcome> {
        match command {
            Command::Savepoint(_) if self.savepoints.len() >= MAX_SAVEPOINTS => {
                let message = format!("at most {MAX_SAVEPOINTS} savepoints may be open at once");
                return Err(SqlError::limit(message));
            }
            Command::Savepoint(name) => self.savepoints.push(Mark {
                name: name.clone(),
                writes: self.txn.savepoint(),
                modes: self.drawn.deferred.modes(),
                answers: self.repeat().map_or(0, Repeat::savepoint),
                catalog: Arc::clone(&self.catalog),
                scopes: order.scopes.clone().expect("a savepoint comes with the settings"),
            }),
            Command::Release(name) => {
                self.savepoints.truncate(self.find_savepoint(name)?);
                if self.savepoints.is_empty() {
                    self.txn.release_savepoints();
                }
            }
            Command::RollbackTo(name) => {
                let place = self.find_savepoint(name)?;
                self.savepoints.truncate(place + 1);
                let Mark { writes, modes, catalog, answers, .. } = &self.savepoints[place];
                if let Earlier::Repeat(repeat) = &mut self.earlier {
                    repeat.roll_back_to(*answers);
                }
                self.drawn.deferred.set_modes(modes.clone());
                self.txn.roll_back_to(writes);
                self.catalog = Arc::clone(catalog);
            }
            _ => unreachable!("no other command is part of a transaction"),
        }
        Ok(Outcome::of(command.savepoint_verb().unwrap_or_default()))
    }

    fn find_savepoint(&self, name: &str) -> Result<usize> {
        self.savepoints.iter().rposition(|mark| mark.name == name).ok_or_else(|| {
            let message = format!("savepoint \"{name}\" does not exist");
            SqlError::new(SqlState::INVALID_SAVEPOINT_SPECIFICATION, message)
        })
    }

    /// Finds what is under the job's request id, and refuses the job if that bars it.
    pub fn look_up(&mut self, job: &Job) -> Result<()> {
        if let Earlier::NotLookedUp = self.earlier {
            self.earlier = self.find_earlier(job)?;
        }
        // A `READ ONLY` transaction is no try, and drivers count on a savepoint's success.
        let is_exempt = job.settings.is_read_only() || job.call.changes_savepoints();
        match &self.earlier {
            Earlier::Barred(error) if !is_exempt => Err(error.clone()),
            _ => Ok(()),
        }
    }

    fn find_earlier(&self, job: &Job) -> Result<Earlier> {
        let (role, id) = (job.caller.role, &job.settings.request_id);
        let (key, lifetime) = (request::key(role, id), job.shared().options.request_id_lifetime);
        let today;
        let (reader, snapshot): (&dyn Reader, _) =
            if self.txn.snapshot().view().expired_at().is_some() {
                // Its own snapshot has been let go of, and it will leave that before it writes.
                self.txn.depend_on_key(&key);
                today = job.shared().projection.view().latest();
                (&today, &today)
            } else {
                (&self.txn, self.txn.snapshot())
            };
        let is_own = |marks: &Marks| self.reservation.is_some_and(|own| marks.count <= own + 1);
        Ok(match request::look_up((reader, snapshot), &key, lifetime)? {
            Found::Ended(ended) if ended.record.is_closed() => Earlier::Barred(request::closed(id)),
            Found::Ended(repeat) => {
                job.caller.owe_outcome();
                Earlier::Repeat(repeat)
            }
            Found::Open(marks) if marks.is_reserved && !is_own(&marks) => {
                Earlier::Barred(request::contested())
            }
            Found::Open(marks) if request::is_due(snapshot, role, id, lifetime)? => {
                Earlier::Nothing(marks)
            }
            Found::Open(_) => Earlier::Barred(request::not_due(id)),
        })
    }

    /// Refuses a statement that the request's record lacks, unless it may run all the same.
    /// Returns false if it takes too long for this pace to tell.
    fn admit_unrecorded(&mut self, order: &Order, pace: Pace) -> Result<bool> {
        let (job, mut is_drivers) = (&order.job, false);
        if let Action::Planned(source) = job.call.action()
            && !source.is_write
            && let Ok(planned) = job.plan(source, &self.catalog, pace)
        {
            let Some(planned) = planned else { return Ok(false) };
            is_drivers =
                matches!(&planned.plan, Plan::Read(plan) if is_drivers_query(source, plan));
        }
        let Earlier::Repeat(repeat) = &mut self.earlier else { return Ok(true) };
        if !is_drivers && (repeat.has_answered || job.call.is_write()) {
            return Err(request::reused(&job.settings.request_id, repeat.position));
        }
        repeat.has_strayed |= !is_drivers;
        Ok(true)
    }

    pub fn position(&self) -> Position {
        self.txn.position()
    }
}

/// The part of a row that the client sees. Under `FOR UPDATE`, the rest are keys to lock.
fn take_keys<'r>(
    job: &Job,
    plan: &ReadPlan,
    row: &'r [Value],
    locks: &mut Vec<Lock>,
) -> Result<&'r [Value]> {
    let locked = if plan.explain.is_none() { &plan.bound.locked[..] } else { &[] };
    let (shown, keys) = row.split_at(row.len() - locked.len());
    for (key, table) in keys.iter().zip(locked) {
        let lock =
            |key| Lock::row(key, table.is_exclusive, table.may_wait, job.settings.lock_lease);
        locks.extend(key.as_bytes().map(lock));
    }
    if locks.len() > Lock::MAX_ROWS {
        return Err(SqlError::limit(format!("FOR UPDATE may lock {} rows", Lock::MAX_ROWS))
            .with_hint("Add a LIMIT, or have the table's owner use LOCK TABLE."));
    }
    Ok(shown)
}

pub fn stamp_too_early() -> SqlError {
    SqlError::unsupported("RETURNING _position or _time before the transaction has committed")
        .with_hint("Send the statement outside BEGIN, or read daybook.position after COMMIT.")
}
