//! A short query about the present runs before its fresh commit point comes: see [`EarlyRead`].

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use daybook_catalog::Catalog;
use daybook_format::Position;
use daybook_projection::{EarlyRead, Freshness, ReadAt};
use daybook_store::{Reader, Snapshot};
use daybook_value::Result;

use crate::caller::Cancel;
use crate::job::{Job, Pace, Sight};
use crate::plans::{Plan, Source};
use crate::statement::Action;
use crate::{Outcome, Permit, Rows};

pub(super) enum Early {
    /// It has been recorded as a read of this position.
    Answered(Outcome, Position),
    /// It has yet to run, on this fresh snapshot.
    Left(Snapshot),
}

pub(super) async fn read(job: &Job, early: EarlyRead) -> Result<Early> {
    let Action::Planned(source) = job.call.action() else { unreachable!("a query has a plan") };
    // An error could be stale too. If it is not, the run on a fresh snapshot meets it again.
    let answer = run(job, source, &early).ok().flatten();
    if answer.is_none() {
        early.abandon();
    }
    let (caller, projection) = (&*job.caller, &job.shared().projection);
    let (asked, seen) = (job.call.asking(source), early.snapshot().position());
    let needs = answer.as_ref().and_then(|(outcome, _)| Some(&*outcome.permit.as_ref()?.needs));
    let asked = needs.map_or(asked, |needs| asked.bound_by(needs));
    let is_log_still = &job.shared().is_log_still;
    let was_still = is_log_still.load(Relaxed);
    let guess = answer.as_ref().filter(|_| was_still);
    let guess = guess.and_then(|(_, today)| job.guess_read(asked, seen, today));
    let mut early = Some(early);
    let confirm = |left| {
        let early = early.take();
        async move {
            match early {
                Some(early) => projection.confirm(early, left).await,
                None => {
                    Box::pin(projection.read(ReadAt::Fresh, left)).await.map(Freshness::Outdated)
                }
            }
        }
    };
    let freshness = caller.ask(Cancel::Ends, confirm).await?;
    let is_still = matches!(freshness, Freshness::Confirmed(position) if position == seen);
    if answer.is_some() && is_still != was_still {
        is_log_still.store(is_still, Relaxed);
    }
    let is_recorded = guess.filter(|_| is_still).is_some_and(|guess| job.keep_guess(guess));
    match freshness {
        Freshness::Confirmed(position) => {
            if let (Some((_, today)), false) = (&answer, is_recorded) {
                job.witness_read(asked, (position, today), false)?;
            }
            let (outcome, _) = answer.expect("an abandoned read is not confirmed");
            Ok(Early::Answered(outcome, position))
        }
        Freshness::Outdated(snapshot) => Ok(Early::Left(snapshot)),
    }
}

/// `None` if it is long, or if its answer may depend on more than the rows and the schema.
fn run(job: &Job, source: &Source, early: &EarlyRead) -> Result<Option<(Outcome, Arc<Catalog>)>> {
    let snapshot = early.snapshot();
    let today = job.shared().catalogs.of(snapshot)?;
    let Some(planned) = job.plan(source, &today, Pace::Brief)? else { return Ok(None) };
    let Plan::Read(plan) = &planned.plan else { unreachable!("a write is not a query") };
    if plan.bound.uses_clock || plan.uses_system || planned.catalog.is_some() {
        return Ok(None);
    }
    let sight = Sight {
        reader: early,
        snapshot,
        today: &today,
        has_own_schema: false,
        has_own_writes: false,
        packer: None,
        is_recorded_apart: true,
        host_reads: None,
    };
    let (mut rows, permit) = (Rows::default(), Permit::begin(job, &plan.needs, [&today; 2]));
    let is_whole =
        job.read((source, &planned, plan), &sight, Pace::Brief, &mut |row| rows.keep(row))?;
    let notices = job.notices(plan, snapshot)?;
    let layout = job.layout(&planned)?;
    Ok(is_whole.then(|| (Outcome { notices, ..plan.outcome(layout, rows, permit) }, today)))
}
