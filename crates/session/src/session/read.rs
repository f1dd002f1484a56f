//! Queries that are part of no transaction: those that stand alone, and those about the past.

use std::sync::Arc;
use std::time::Duration;

use daybook_catalog::Catalog;
use daybook_format::Timestamp;
use daybook_projection::ReadAt;
use daybook_query::{EarlierPoints, Edition, ReadPoint, Sink};
use daybook_read_log::wall_clock;
use daybook_runtime::Instant;
use daybook_store::{Reader, Snapshot};
use daybook_value::{Context, Result, SqlError};

use super::Session;
use super::early::{self, Early};
use crate::host::is_drivers_query;
use crate::job::{Job, Pace, Sight};
use crate::plans::{Plan, Planned, ReadPlan, Source};
use crate::position::Basis;
use crate::statement::Action;
use crate::stream::{self, Start};
use crate::{Call, CopyEncoder, Outcome, Permit, Reply, Rows, TrueAt};

/// `now()` is the time of the position read, unless the query names a time. If one about the present
/// asks for it and the last entry is older than this by the log's clock, the leader is asked for a
/// new one first.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(1);

/// A query with its position chosen.
struct Query {
    job: Job,
    source: Arc<Source>,
    planned: Arc<Planned>,
    snapshot: Snapshot,
    today: Arc<Catalog>,
}

impl Query {
    fn plan(&self) -> &ReadPlan {
        let Plan::Read(plan) = &self.planned.plan else { unreachable!("a write is not a query") };
        plan
    }

    fn run(
        &self,
        pace: Pace,
        (packer, is_resumed): (Option<&CopyEncoder>, bool),
        sink: &mut Sink<'_>,
    ) -> Result<bool> {
        let (snapshot, today) = (&self.snapshot, &*self.today);
        let sight = Sight {
            reader: snapshot,
            snapshot,
            today,
            has_own_schema: false,
            has_own_writes: false,
            packer,
            is_recorded_apart: is_resumed,
            host_reads: None,
        };
        let present = self.has_lookups().then(|| snapshot.view().latest());
        let planned = (&*self.source, &*self.planned, self.plan());
        self.job.read_beside(planned, (&sight, present.as_ref()), pace, sink)
    }

    /// Whether a policy that it is under reads a table.
    fn has_lookups(&self) -> bool {
        !self.planned.guards().lookups.is_empty()
    }
}

impl Session {
    fn own_points(&mut self, call: &Call) -> Result<Option<(ReadPoint, EarlierPoints)>> {
        match call.action() {
            Action::Planned(source) if source.at.is_some() => {
                let zone = self.settings_of(call).zone.clone();
                source.points(call.arguments.given().1, &Context { zone, ..self.context() })
            }
            _ => Ok(None),
        }
    }

    /// Those that a query asks for besides its [`Session::read_point`].
    pub(super) fn earlier_points(&mut self, call: &Call) -> Result<EarlierPoints> {
        let may_have_any = matches!(call.action(), Action::Planned(it) if it.may_name_several());
        let points = if may_have_any { self.own_points(call)? } else { None };
        Ok(points.map(|(_, earlier)| earlier).unwrap_or_default())
    }

    /// The position that a call asks for, by its latest clause or else by the settings.
    pub(super) fn read_point(&mut self, call: &Call) -> Result<Option<ReadPoint>> {
        let (own, settings) = (self.own_points(call)?.map(|it| it.0), self.settings_of(call));
        let (as_of, floor) = (settings.as_of, settings.floor);
        match (own, as_of) {
            (Some(ReadPoint::AtLeast(least)), Some(as_of)) if as_of < least => {
                Err(SqlError::invalid_parameter(format!(
                    "the statement asks for at least position {least}, \
                     but daybook.as_of_position is {as_of}"
                )))
            }
            (Some(ReadPoint::AtLeast(_)) | None, Some(as_of)) => Ok(Some(ReadPoint::AsOf(as_of))),
            (Some(ReadPoint::AtLeast(least)), None) => {
                Ok(Some(ReadPoint::AtLeast(least.max(floor.unwrap_or(least)))))
            }
            (None, None) => Ok(floor.map(ReadPoint::AtLeast)),
            (past, _) => Ok(past),
        }
    }

    pub(super) async fn snapshot(&self, point: Option<ReadPoint>) -> Result<Snapshot> {
        let at = match point {
            None => ReadAt::Fresh,
            Some(ReadPoint::AtLeast(floor)) => ReadAt::AtLeast(floor.max(self.positions.present())),
            Some(ReadPoint::AsOf(position)) => ReadAt::AsOf(position),
            Some(ReadPoint::AsOfTime(time)) => ReadAt::AsOfTime(time),
        };
        self.caller().snapshot(at).await
    }

    pub(super) async fn read(&mut self, call: Call, point: Option<ReadPoint>) -> Result<Reply> {
        let earlier = &self.earlier_points(&call)?;
        let job = self.job(call);
        let snapshot = match point.is_none().then(|| job.shared().projection.early_read()).flatten()
        {
            None => self.snapshot(point).await?,
            Some(read) => match Box::pin(early::read(&job, read)).await? {
                Early::Left(snapshot) => snapshot,
                Early::Answered(outcome, position) => {
                    let at = Some(TrueAt::present(position));
                    self.note_position(at);
                    return Ok(Reply::Done(Outcome { at, ..outcome }));
                }
            },
        };
        let mut query = self.query_at(job, snapshot, earlier).await?;
        if point.is_some() && query.has_lookups() {
            Box::pin(self.snapshot(None)).await?;
            let snapshot = Box::pin(self.snapshot(point)).await?;
            query = Box::pin(self.query_at(query.job, snapshot, earlier)).await?;
        }
        if point.is_none() && query.plan().uses_system && self.barrier.is_some() {
            let shows_records = query.plan().needs.shows_records;
            let barrier = query.job.barrier.insert(Arc::default());
            if shows_records {
                let whole = ReadPoint::AtLeast(Box::pin(self.pass(barrier)).await?);
                let snapshot = Box::pin(self.snapshot(Some(whole))).await?;
                query = Box::pin(self.query_at(query.job, snapshot, earlier)).await?;
            }
        }
        if matches!(point, Some(ReadPoint::AtLeast(_)))
            && (query.plan().needs.shows_records
                || query.plan().bound.host_calls.iter().any(|call| call.name == "receipt"))
            && self.barrier.is_some()
            && let Some(whole) = Box::pin(self.try_to_pass()).await?
            && whole > query.snapshot.position()
        {
            let snapshot = Box::pin(self.snapshot(Some(ReadPoint::AtLeast(whole)))).await?;
            query = Box::pin(self.query_at(query.job, snapshot, earlier)).await?;
        }
        let uses_clock = query.plan().bound.uses_clock || query.job.call.arguments.need_clock();
        if uses_clock && matches!(point, None | Some(ReadPoint::AtLeast(_))) {
            let present = self.shared().projection.last_agreed_time().unwrap_or_else(wall_clock);
            let oldest = Timestamp(present.0 - CLOCK_TOLERANCE.as_micros() as i64);
            if query.snapshot.view().time() < oldest {
                let later = Box::pin(self.caller().view_after(oldest)).await?;
                query = Box::pin(self.query_at(query.job, later.latest(), earlier)).await?;
            }
        }
        if let Some(ReadPoint::AsOfTime(time)) = point
            && Edition::in_force(&query.snapshot)?.is_corrected()
        {
            query.job.now = time.into();
        }
        let (position, layout) = (query.snapshot.position(), query.job.layout(&query.planned)?);
        let (mut rows, notices) =
            (Rows::default(), query.job.notices(query.plan(), &query.snapshot)?);
        let basis = match point {
            _ if is_drivers_query(&query.source, query.plan()) => Basis::Catalog,
            None | Some(ReadPoint::AtLeast(_)) => Basis::Present,
            Some(_) => Basis::Past,
        };
        let permit = Permit::begin(&query.job, &query.plan().needs, [&query.today; 2]);
        query.job.settings_read.note_permit(&permit);
        let mut finished = query.job.started;
        let mut reply = match query.run(Pace::Brief, (None, false), &mut |row| rows.keep(row)) {
            Ok(true) => Reply::Done(query.plan().outcome(layout, rows, permit)),
            Ok(false) => {
                let reply = Box::pin(self.read_long(query, permit.clone())).await;
                finished = Instant::now();
                reply.inspect_err(|_| self.error_permit = Some(permit))?
            }
            Err(error) => {
                self.error_permit = Some(permit);
                return Err(error);
            }
        };
        if let (Reply::Done(Outcome { permit: Some(permit), .. }), Basis::Past) =
            (&mut reply, basis)
        {
            permit.expire_with(position, finished);
        }
        let at = Some(TrueAt { position, basis });
        match &mut reply {
            Reply::Done(outcome) => (outcome.at, outcome.notices) = (at, notices),
            Reply::Streaming(rows) => (rows.at, rows.notices) = (at, notices),
            _ => unreachable!("a query gives rows"),
        }
        self.note_position(at);
        Ok(reply)
    }

    async fn query_at(
        &self,
        mut job: Job,
        snapshot: Snapshot,
        earlier: &EarlierPoints,
    ) -> Result<Query> {
        let Action::Planned(source) = job.call.action() else { unreachable!("a query has a plan") };
        let (source, catalogs, view) =
            (Arc::clone(source), &self.shared().catalogs, snapshot.view());
        let catalog =
            catalogs.definitions_under(&snapshot, &job.settings.search_path, job.role())?;
        let is_current = snapshot.position() >= view.schema_changed();
        let later = if is_current { None } else { Some(catalogs.of(&view.latest())?) };
        let today = later.as_ref().unwrap_or(&catalog);
        let path = job.path(&catalog, today);
        let mut planned = match earlier.is_empty() {
            true => job.plan_anywhere_under(&source, (&catalog, today), path.clone()).await?,
            false => Box::pin(job.plan_with_earlier(&source, &snapshot, earlier.clone())).await?,
        };
        if planned.catalog.as_ref().is_some_and(|kept| !kept.is_whole()) {
            planned =
                Box::pin(job.plan_anywhere_under(&source, (&catalogs.of(&snapshot)?, today), path))
                    .await?;
        }
        let today = later.unwrap_or(catalog);
        // A lookup that never asks the time is spared the search for it.
        if matches!(&planned.plan, Plan::Read(plan) if plan.bound.uses_clock || !plan.query.is_direct())
            || job.call.arguments.need_clock()
        {
            job.now = snapshot.stamp(snapshot.position())?.time.into();
        }
        Ok(Query { job, source, planned, snapshot, today })
    }

    async fn read_long(&self, query: Query, permit: Permit) -> Result<Reply> {
        let (planned, layout) = (Arc::clone(&query.planned), query.job.layout(&query.planned)?);
        let Plan::Read(plan) = &planned.plan else { unreachable!("a write is not a query") };
        let copy = query.job.call.copy.as_deref().filter(|_| plan.explain.is_none());
        let packer = copy.map(|copy| CopyEncoder::new(copy.clone(), layout.clone())).transpose()?;
        let job = query.job.clone();
        let pin = job.caller.pins.add(query.snapshot.view());
        let share = job.caller.hold_plan(&planned)?;
        let source = stream::Source {
            pin,
            is_repeatable: plan.is_repeatable(),
            is_packed: packer.is_some(),
            digest: None,
            holds_up_writers: false,
            query: Box::new(move |is_resumed, sink| {
                let _held_with_the_query = &share;
                query.run(Pace::Patient, (packer.as_ref(), is_resumed), sink).map(drop)
            }),
        };
        Ok(match stream::start(&job, source, &layout, (plan, &permit)).await? {
            Start::Whole(rows) => Reply::Done(plan.outcome(layout, rows, permit)),
            Start::Long(rows, _) => Reply::Streaming(rows),
        })
    }
}
