//! Running one call: in place if it is short, or else on a thread of its own.

use std::borrow::Cow;
use std::sync::Arc;

use daybook_catalog::{Catalog, RoleId, SearchPath};
use daybook_format::Position;
use daybook_pgcatalog::Names;
use daybook_projection::Transaction;
use daybook_query::{Bound, EarlierPoints, Edition, Env, ReadClause, Sink, Viewer};
use daybook_store::{Reader, Snapshot};
use daybook_value::{Context, Result, Timestamp, Type, Value, interrupt};
use daybook_write::{Drawn, Execution};

use crate::arguments::{Arguments, read_briefly};
use crate::barrier::Barrier;
use crate::budget::Budget;
use crate::caller::Caller;
use crate::description::stale;
use crate::engine::Shared;
use crate::errors::is_transient;
use crate::host::{HostNames, HostReads, HostView, SessionHost};
use crate::past_insert::Past;
use crate::plans::{Explain, Planned, ReadPlan, Source};
use crate::request::SettingsRead;
use crate::settings::Settings;
use crate::statement::Action;
use crate::{Call, CopyEncoder, Layout, Notice};

/// A call, with all else that its result may depend on besides the data.
#[derive(Clone)]
pub struct Job {
    pub caller: Arc<Caller>,
    pub call: Call,
    pub settings: Arc<Settings>,
    pub settings_read: SettingsRead,
    pub now: Timestamp,
    /// When its transaction began. That is what `now()` gives a policy, whatever position is read.
    pub began: Timestamp,
    /// When its statement began. Any privileges that it goes by are no older.
    pub started: daybook_runtime::Instant,
    /// No other job of the session has it.
    pub number: u64,
    /// What `pg_stat_activity` had when the statement first read it. It may run again.
    pub activity: std::sync::OnceLock<Arc<[Vec<Value>]>>,
    /// `None` if its snapshot has all the records of reads that it should see.
    pub barrier: Option<Arc<Barrier>>,
}

/// Where a job is running.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pace {
    /// On a thread that serves other sessions. Long work is declined, before it has any effect.
    Brief,
    Patient,
}

/// The data that a query sees.
pub struct Sight<'a> {
    pub reader: &'a dyn Reader,
    pub snapshot: &'a Snapshot,
    /// Privileges are today's, whatever position is read.
    pub today: &'a Catalog,
    /// Whether the reading transaction has changed the schema.
    pub has_own_schema: bool,
    pub has_own_writes: bool,
    /// If set, a patient query gives rows of one value, which holds any number of encoded rows.
    pub packer: Option<&'a CopyEncoder>,
    /// The query is going on after a stop and has its record, or will get one if it is confirmed.
    pub is_recorded_apart: bool,
    pub host_reads: Option<&'a HostReads>,
}

impl Job {
    pub fn shared(&self) -> &Shared {
        &self.caller.engine.0
    }

    /// The role whose privileges and policies apply.
    pub fn role(&self) -> RoleId {
        self.caller.role_under(&self.settings)
    }

    pub fn context(&self) -> Context {
        self.settings.context(self.now)
    }

    /// [`Job::context`], with the names in the catalog if the statement asks about it.
    pub fn context_with(&self, catalog: Option<&Arc<Catalog>>) -> Result<Context> {
        let Some(catalog) = catalog else { return Ok(self.context()) };
        Ok(match catalog.version() {
            Position::UNCOMMITTED => self.context_in(catalog, catalog),
            _ => self.context_in(catalog, &self.shared().local_catalog()?),
        })
    }

    fn context_in(&self, catalog: &Arc<Catalog>, today: &Arc<Catalog>) -> Context {
        let (path, role) = (self.path(catalog, today), self.role());
        let names = Names { catalog: Arc::clone(catalog), today: Arc::clone(today), role, path };
        Context { names: Some(Arc::new(names)), ..self.context() }
    }

    /// The path in effect for a statement that reads `catalog`.
    pub fn path(&self, catalog: &Catalog, today: &Catalog) -> SearchPath {
        self.settings.search_path.in_effect(self.role(), catalog, today)
    }

    /// With the catalog of the present. `None` if planning is too long for this pace.
    pub fn plan(
        &self,
        source: &Source,
        catalog: &Arc<Catalog>,
        pace: Pace,
    ) -> Result<Option<Arc<Planned>>> {
        self.plan_by_rules(source, (catalog, catalog), pace)
    }

    /// The same for a transaction, whose catalog may be older than the one whose policies apply.
    pub fn plan_by_rules(
        &self,
        source: &Source,
        (catalog, today): (&Arc<Catalog>, &Catalog),
        pace: Pace,
    ) -> Result<Option<Arc<Planned>>> {
        let path = &self.path(catalog, catalog);
        self.plan_under(source, (catalog, today), (path, Lookups::InSnapshot), pace)
    }

    fn plan_under(
        &self,
        source: &Source,
        (catalog, today): (&Arc<Catalog>, &Catalog),
        (path, lookups): (&SearchPath, Lookups),
        pace: Pace,
    ) -> Result<Option<Arc<Planned>>> {
        let viewer = Viewer::new(today, self.role());
        let viewer = Some(match lookups {
            Lookups::InSnapshot => viewer.looking_up_in(catalog),
            Lookups::InPresent => viewer,
        });
        self.plan_by(source, |source| match pace {
            Pace::Brief => source.plan_briefly(catalog, path, viewer),
            Pace::Patient => {
                Budget::new(self, pace).watch(|| source.plan_for(catalog, path, viewer)).map(Some)
            }
        })
    }

    /// Plans in place if that is short, or else on a thread of its own.
    pub async fn plan_anywhere(
        &self,
        source: &Arc<Source>,
        catalog: &Arc<Catalog>,
    ) -> Result<Arc<Planned>> {
        self.plan_anywhere_by_rules(source, (catalog, catalog)).await
    }

    pub async fn plan_anywhere_by_rules(
        &self,
        source: &Arc<Source>,
        (catalog, today): (&Arc<Catalog>, &Arc<Catalog>),
    ) -> Result<Arc<Planned>> {
        let path = self.path(catalog, catalog);
        self.plan_in_time(source, (catalog, today), (path, Lookups::InSnapshot)).await
    }

    /// The same for a query outside any transaction, with the catalog of any position.
    pub async fn plan_anywhere_under(
        &self,
        source: &Arc<Source>,
        (catalog, today): (&Arc<Catalog>, &Arc<Catalog>),
        path: SearchPath,
    ) -> Result<Arc<Planned>> {
        self.plan_in_time(source, (catalog, today), (path, Lookups::InPresent)).await
    }

    async fn plan_in_time(
        &self,
        source: &Arc<Source>,
        (catalog, today): (&Arc<Catalog>, &Arc<Catalog>),
        (path, lookups): (SearchPath, Lookups),
    ) -> Result<Arc<Planned>> {
        let brief = self.plan_under(source, (catalog, today), (&path, lookups), Pace::Brief);
        if let Some(planned) = brief? {
            return Ok(planned);
        }
        let (job, source, catalog) = (self.clone(), source.clone(), catalog.clone());
        let today = Arc::clone(today);
        let plan =
            move || job.plan_under(&source, (&catalog, &today), (&path, lookups), Pace::Patient);
        Ok(Box::pin(self.caller.on_thread(plan)).await??.expect("a patient job always plans"))
    }

    /// The plan of an insert whose query has `AS OF`. It may take long.
    pub fn plan_from_past(
        &self,
        source: &Source,
        catalog: &Arc<Catalog>,
        past: &Catalog,
    ) -> Result<Option<Arc<Planned>>> {
        let asker = (&self.path(past, catalog), Some(Viewer::new(catalog, self.role())));
        self.plan_by(source, |source| source.plan_from_past(catalog, asker, past).map(Some))
    }

    /// The plan of a query of several positions.
    pub async fn plan_with_earlier(
        &self,
        source: &Arc<Source>,
        latest: &Snapshot,
        earlier: EarlierPoints,
    ) -> Result<Arc<Planned>> {
        let (job, source, latest) = (self.clone(), Arc::clone(source), latest.clone());
        let plan = move || {
            let (catalogs, role) = (&job.shared().catalogs, job.role());
            let (catalog, today) = (catalogs.of(&latest)?, &catalogs.of(&latest.view().latest())?);
            let names_at = |then: &Snapshot| {
                interrupt::check()?;
                let catalog = catalogs.definitions_under(then, &job.settings.search_path, role)?;
                Ok((Arc::clone(&catalog), job.path(&catalog, today)))
            };
            let asker = (&job.path(&catalog, today), Some(Viewer::new(today, role)));
            Budget::new(&job, Pace::Patient).watch(|| {
                let earlier = earlier.open(&latest, Edition::in_force(&latest)?, names_at)?;
                job.plan_by(&source, |it| it.plan_with_earlier(&catalog, asker, &earlier).map(Some))
            })
        };
        Ok(self.caller.on_thread(plan).await??.expect("a patient job always plans"))
    }

    /// Whether it reads the past, with arguments that may have been given for another day's types.
    fn gives_arguments_to_past(&self) -> bool {
        let Action::Planned(source) = self.call.action() else { return false };
        !self.call.arguments.are_literals()
            && (source.at.as_ref().is_some_and(ReadClause::is_past)
                || self.settings.as_of.is_some())
    }

    /// Call before a plan reads them as `types`.
    pub fn check_arguments(
        &self,
        arguments: &Arguments,
        types: &[Type],
        context: &Context,
    ) -> Result<()> {
        match self.gives_arguments_to_past() {
            true => arguments.check_for_past([types, self.call.statement.parameters()], context),
            false => Ok(()),
        }
    }

    /// A plan that can take the call's arguments, and gives what its client expects.
    fn plan_by(
        &self,
        source: &Source,
        plan: impl Fn(&Source) -> Result<Option<Arc<Planned>>>,
    ) -> Result<Option<Arc<Planned>>> {
        let Some(mut planned) = plan(source)? else { return Ok(None) };
        let (arguments, prepared) = (&self.call.arguments, &self.call.statement.0);
        let is_misled = prepared.unconfirmed.is_some_and(|seen| seen < planned.made_at);
        if !self.gives_arguments_to_past()
            && let Some(types) =
                arguments.types_to_declare(&prepared.parameters, &planned.parameters)
        {
            if is_misled && !arguments.are_assigned() {
                return Err(stale("A binary argument may have been encoded for an earlier type."));
            }
            let declared = self.shared().sources.get(&source.sql, &types);
            planned = match declared.and_then(|declared| plan(&declared)) {
                Ok(Some(planned)) => planned,
                Ok(None) => return Ok(None),
                Err(error) if arguments.are_assigned() || is_transient(&error) => {
                    return Err(error);
                }
                Err(error) => {
                    let why = &error.message;
                    return Err(stale(format!(
                        "The arguments' types do not fit the schema: {why}."
                    )));
                }
            };
        }
        self.call.expected.check(planned.columns.as_deref().unwrap_or_default())?;
        Ok(Some(planned))
    }

    /// It has no name that a `COPY` keeps from its client, so a later run may have another there.
    pub fn layout(&self, planned: &Planned) -> Result<Layout> {
        let context = self.context_with(planned.catalog.as_ref())?;
        let mut columns = planned.columns.clone().unwrap_or_default();
        // A repeat writes a table's list of columns again from these. No rename leaves that list whole.
        let is_listed = !self.settings.request_id.is_empty()
            && matches!(self.call.action(), Action::Planned(it) if it.sql.starts_with("SELECT \""));
        if let Some(copy) = self.call.copy.as_ref().filter(|_| !is_listed) {
            let unseen = Arc::make_mut(&mut columns).iter_mut();
            unseen.filter(|it| !copy.uses_name(&it.name)).for_each(|it| it.name.clear());
        }
        Ok(Layout { columns, context })
    }

    /// The call's arguments, in the types that this plan wants. `None` if reading them is too long
    /// for this pace.
    pub fn arguments(
        &self,
        planned: &Planned,
        context: &Context,
        pace: Pace,
    ) -> Result<Option<Cow<'_, [Value]>>> {
        let (arguments, types) = (&self.call.arguments, &planned.parameters);
        let read = || {
            let named;
            let context = match &planned.catalog {
                Some(catalog) if context.names.is_none() => {
                    named = self.context_in(catalog, catalog);
                    &named
                }
                _ => context,
            };
            self.check_arguments(arguments, types, context)?;
            let values = arguments.read(types, context)?;
            planned.plan.bound().check_labels(&values, context).map(|()| values)
        };
        match pace {
            Pace::Brief => {
                read_briefly(&self.shared().options.limits, arguments.bytes_to_parse(types), read)
                    .transpose()
            }
            Pace::Patient => read().map(Some),
        }
    }

    /// Gives `work` what the executor needs to know of the session, on a thread that may block.
    pub fn within<T>(
        &self,
        snapshot: &Snapshot,
        today: &Catalog,
        work: impl FnOnce(&daybook_query::Context<'_>) -> Result<T>,
    ) -> Result<T> {
        let (budget, view) =
            (Budget::new(self, Pace::Patient), HostView::new(snapshot, None, None));
        self.within_budget(&budget, (view, today), (today, &self.context()), work)
    }

    /// [`Job::within`], at any pace, and with the names of `catalog`.
    pub fn within_budget<T>(
        &self,
        budget: &Budget<'_>,
        (view, today): (HostView<'_>, &Catalog),
        (catalog, settings): (&Catalog, &Context),
        work: impl FnOnce(&daybook_query::Context<'_>) -> Result<T>,
    ) -> Result<T> {
        budget.watch(|| {
            work(&daybook_query::Context {
                settings,
                limits: budget.limits,
                scratch: self.shared().scratch.as_ref(),
                of_policies: None,
                host: &SessionHost {
                    asked_roles: Default::default(),
                    job: self,
                    view,
                    today,
                    catalog,
                    budget,
                    names: Default::default(),
                },
            })
        })
    }

    /// Runs a query into `sink`. Returns false if it is too long for this pace.
    pub fn read(
        &self,
        planned: (&Source, &Planned, &ReadPlan),
        sight: &Sight<'_>,
        pace: Pace,
        sink: &mut Sink<'_>,
    ) -> Result<bool> {
        self.read_beside(planned, (sight, None), pace, sink)
    }

    /// [`Job::read`], with any lookups of its policies made in `present`.
    pub fn read_beside(
        &self,
        (source, planned, plan): (&Source, &Planned, &ReadPlan),
        (sight, present): (&Sight<'_>, Option<&Snapshot>),
        pace: Pace,
        sink: &mut Sink<'_>,
    ) -> Result<bool> {
        let computes = self.call.arguments.need_computing();
        let is_long = || !plan.query.is_direct() || plan.explain.is_some() || computes;
        if pace == Pace::Brief && (is_long() || self.caller.must_wait_to_read(sight.today)) {
            return Ok(false);
        }
        self.caller.check_acting_as(self.role(), sight.today)?;
        plan.bound.check(sight.today, self.role())?;
        if plan.explain.is_some() {
            plan.bound.check_explain(sight.today, self.role())?;
        }
        let (budget, kept) = (&Budget::new(self, pace), planned.catalog.as_ref());
        let view = || HostView::new(sight.snapshot, sight.host_reads, self.barrier.as_deref());
        // A report can give way before its record too, while an argument runs a query.
        let ticket = (pace == Pace::Patient).then(interrupt::ticket).flatten();
        let resumed = ticket.as_ref().filter(|it| it.has_run_before());
        let is_recorded = resumed.map_or(sight.is_recorded_apart, |it| it.is_recorded());
        // A query that goes on after a stop must have the values that it began with.
        if computes && !(is_recorded && self.call.arguments.are_volatile()) {
            let catalog = self.shared().catalogs.read(sight.reader)?;
            self.compute_arguments(planned, (view(), sight.today), &catalog)?;
        }
        let names = (kept.map_or(sight.today, Arc::as_ref), &self.context_with(kept)?);
        self.within_budget(budget, (view(), sight.today), names, |context| {
            let Some(arguments) = &self.arguments(planned, context.settings, pace)? else {
                return Ok(false);
            };
            self.guard_progress(&plan.bound, sight.today);
            let own = Env::new(sight.reader, arguments, context);
            let (settings, of_policies, lookups, guarded);
            let env = if plan.bound.guards.is_empty() {
                &own
            } else {
                settings = Context { now: self.began, ..context.settings.clone() };
                of_policies = daybook_query::Context { settings: &settings, ..*context };
                lookups = Env::new(present.map_or(sight.reader, |it| it), &[], &of_policies);
                guarded = own.beside(&lookups);
                &guarded
            };
            let check_question = || {
                plan.bound.guards.enter(env)?;
                let is_past = source.at.as_ref().is_some_and(ReadClause::is_past);
                plan.bound.history.check(env, !is_past && self.settings.as_of.is_none())
            };
            let record = |may_block| match is_recorded {
                true => Ok(()),
                false => {
                    let asked = self.call.asking(source).with_sight(sight).bound_by(&plan.needs);
                    self.witness_read(asked, (sight.reader.position(), sight.today), may_block)
                }
            };
            let failed =
                |error: &_| self.witness_failed_read(error, &plan.bound, sight.reader.position());
            if pace == Pace::Brief {
                // One that turns out to be long is recorded when it runs again.
                let result = budget
                    .attempt(|| check_question().and_then(|()| plan.query.try_direct(env, sink)));
                let Some(result) = result.and_then(Result::transpose) else { return Ok(false) };
                return record(false).and(result.inspect_err(failed)).map(|_| true);
            }
            record(true)?;
            ticket.iter().for_each(|it| it.note_record());
            check_question()?;
            context
                .limits
                .account()
                .charge(|| match plan.explain {
                    None if let Some(packer) = sight.packer => {
                        let sink = &mut |bytes: &[u8]| sink(&[Value::bytes(bytes)]);
                        plan.query
                            .execute_packed(env, &|row, out| packer.pack(row, out), sink)
                            .map(|()| true)
                    }
                    None => plan.query.execute(env, sink).map(|_| true),
                    Some(explain) => {
                        let lines = plan.query.explain(env, explain == Explain::Analyze)?;
                        lines.into_iter().try_for_each(|line| sink(&[line.into()])).map(|()| true)
                    }
                })
                .inspect_err(failed)
        })
    }

    /// Call on a query's thread before it runs. Its progress may count only what `EXPLAIN ANALYZE` may.
    pub fn guard_progress(&self, bound: &Bound, today: &Catalog) {
        if !bound.guards.is_empty() || bound.check_explain(today, self.role()).is_err() {
            interrupt::ticket().inspect(|ticket| ticket.note_hidden_rows());
        }
    }

    /// What the reader of a query's rows at `snapshot` is told besides.
    pub fn notices(&self, plan: &ReadPlan, snapshot: &Snapshot) -> Result<Vec<Notice>> {
        let note = plan.bound.history.notice(snapshot)?.filter(|_| self.settings.shows_notes);
        Ok(Vec::from_iter(note.map(Notice::Note)))
    }

    /// [`Job::arguments`], for a run of a write.
    pub fn arguments_to_write(
        &self,
        planned: &Planned,
        target: &Target<'_>,
    ) -> Result<Option<Cow<'_, [Value]>>> {
        if self.call.arguments.need_computing() {
            if target.pace == Pace::Brief {
                return Ok(None);
            }
            self.caller.check_acting_as(self.role(), target.catalog)?;
            let view = HostView::new(
                target.txn.snapshot(),
                Some(target.host_reads),
                self.barrier.as_deref(),
            );
            self.compute_arguments(planned, (view, target.catalog), target.catalog)?;
        }
        self.arguments(planned, &self.context(), target.pace)
    }

    /// Gives `work` what a writing statement needs. It checks privileges itself.
    pub fn write<T>(
        &self,
        target: Target<'_>,
        params: &[Value],
        work: impl FnOnce(&mut Execution<'_>) -> Result<T>,
    ) -> Result<T> {
        self.caller.check_acting_as(self.role(), target.catalog)?;
        target.drawn.enter(self.number, target.pace == Pace::Brief);
        let budget = &Budget::new(self, target.pace);
        let Some(past) = target.past else {
            return self.write_with(budget, target, params, None, work);
        };
        self.within_budget(
            budget,
            (HostView::new(&past.snapshot, None, None), target.catalog),
            (&past.catalog, &self.context_in(&past.catalog, target.catalog)),
            |context| {
                let past = Env::new(&past.snapshot, params, context);
                self.write_with(budget, target, params, Some(&past), work)
            },
        )
    }

    fn write_with<T>(
        &self,
        budget: &Budget<'_>,
        Target { txn, catalog, drawn, host_reads, is_alone, .. }: Target<'_>,
        params: &[Value],
        past: Option<&Env<'_>>,
        work: impl FnOnce(&mut Execution<'_>) -> Result<T>,
    ) -> Result<T> {
        let snapshot = txn.snapshot().clone();
        self.within_budget(
            budget,
            (HostView::new(&snapshot, Some(host_reads), self.barrier.as_deref()), catalog),
            (catalog, &self.context_in(catalog, catalog)),
            |context| {
                let (settings, of_policies, both);
                let context = if self.began == self.now {
                    context
                } else {
                    settings = Context { now: self.began, ..context.settings.clone() };
                    of_policies = daybook_query::Context { settings: &settings, ..*context };
                    both = daybook_query::Context { of_policies: Some(&of_policies), ..*context };
                    &both
                };
                let mut run = Execution {
                    writer: &self.shared().writer,
                    txn,
                    role: self.role(),
                    login: self.caller.role,
                    params,
                    context,
                    extensions: &HostNames(self.path(catalog, catalog)),
                    drawn,
                    alone: is_alone,
                    waits: &self.caller.waits,
                    past,
                };
                context.limits.account().charge(|| work(&mut run))
            },
        )
    }
}

/// Where a plan's policies make their lookups.
#[derive(Clone, Copy)]
enum Lookups {
    /// At the position that its transaction reads.
    InSnapshot,
    /// At the latest position, whichever the query reads.
    InPresent,
}

/// What a writing statement works on.
pub struct Target<'a> {
    pub txn: &'a mut Transaction,
    pub catalog: &'a Arc<Catalog>,
    pub drawn: &'a Drawn,
    pub host_reads: &'a HostReads,
    pub is_alone: bool,
    pub past: Option<&'a Past>,
    /// Only a plan that waits for nothing may be brief: a write cannot be declined halfway.
    pub pace: Pace,
}
