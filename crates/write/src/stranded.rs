//! The stored views that the horizon will refuse, until their `history()` is given a start.

use daybook_catalog::{Catalog, existed_before};
use daybook_format::{Position, Space, Timestamp};
use daybook_query::{Binder, Context, Cut, Env, parse_query};
use daybook_store::{Reader, Snapshot};
use daybook_value::{self as value, Interval, Result};

use crate::Execution;
use crate::period::cutoff;

/// By then any fixed time that a view starts at has expired.
const FAR_AHEAD_MICROS: i64 = 1000 * 365 * 86_400_000_000;

/// A notice for each view that is refused once the horizon is at `state`.
pub(crate) fn at(state: &Snapshot, catalog: &Catalog, run: &Execution<'_>) -> Result<Vec<String>> {
    let position = state.position();
    let cut = Cut { position, time: state.stamp(position)?.time };
    notices(cut, |table| existed_before(state, table), &run.env(), catalog, run)
}

/// A notice for each view that is refused sooner or later under this retention period.
pub(crate) fn under(
    period: Interval,
    catalog: &Catalog,
    run: &Execution<'_>,
) -> Result<Vec<String>> {
    let now = Timestamp(Timestamp::from(run.context.settings.now).0 + FAR_AHEAD_MICROS);
    let Some(time) = cutoff(now, period) else { return Ok(Vec::new()) };
    let settings = &value::Context { now: now.into(), ..run.context.settings.clone() };
    let context = Context { settings, ..*run.context };
    let cut = Cut { position: Position::UNCOMMITTED, time };
    notices(cut, |_| Ok(true), &Env::new(&*run.txn, &[], &context), catalog, run)
}

fn notices(
    cut: Cut,
    is_older: impl Fn(Space) -> Result<bool>,
    env: &Env<'_>,
    catalog: &Catalog,
    run: &Execution<'_>,
) -> Result<Vec<String>> {
    let mut found = Vec::new();
    for view in catalog.views() {
        env.check()?;
        let query = parse_query(&format!("SELECT * FROM {}", view.qualified_name().quoted()))?;
        let mut binder = Binder::new(catalog, run.extensions, Vec::new());
        // One that no longer binds is refused already.
        let Ok(bound) = binder.query(&query).and_then(|_| binder.finish()) else { continue };
        if let Some(call) = bound.history.first_without_start(cut, &is_older, env)? {
            found.push(format!(
                "view \"{}\" will need a start, such as daybook.horizon(), for {call}",
                view.qualified_name()
            ));
        }
    }
    found.sort();
    Ok(found)
}
