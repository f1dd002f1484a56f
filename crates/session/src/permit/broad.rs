//! The rule for an answer whose grounds are unknown: it may show anything that its role could read.

use std::collections::BTreeSet;

use daybook_catalog::{Catalog, Privileges, RoleId, Route, spaces};
use daybook_query::ColumnUse;
use daybook_value::Result;

use super::grounds::{is_widened, view_in};
use super::lost_privilege;

/// Checks that a role can still read all that it could `then`.
pub(crate) fn check_nothing_lost((then, today): (&Catalog, &Catalog), role: RoleId) -> Result<()> {
    if then.version() == today.version() || today.is_superuser(role) {
        return Ok(());
    }
    if then.is_superuser(role) || !today.keeps_roles(then, role) {
        return Err(lost_privilege());
    }
    let shows_logs = |it: &Catalog| {
        [spaces::LOG, spaces::READ_LOG, spaces::FEED]
            .iter()
            .any(|&id| it.allows(role, id, Privileges::SELECT))
    };
    let is_new = |id| today.is_guarded(role, id) && !then.is_guarded(role, id);
    if shows_logs(then) && today.securities().any(|(id, _)| is_new(id)) {
        return Err(lost_privilege());
    }
    let known = then.accesses().map(|(id, _)| id).filter(|&id| today.access(id).is_some());
    let known = known.filter(|&id| then.schema_by_id(id).is_none() && id != spaces::DATABASE);
    let all = known.chain([spaces::LOG, spaces::READ_LOG]);
    let mut waiting: Vec<_> = all.map(|id| (id, role, role, Route::Direct)).collect();
    let mut seen = BTreeSet::new();
    // Each relation comes with the roles that it was read as then, and would be today.
    while let Some(reading @ (id, was, is, route)) = waiting.pop() {
        if then.decide_columns(was, id, (Privileges::SELECT, []), route).is_err()
            || !seen.insert(reading)
        {
            continue;
        }
        let view = view_in(then, id);
        let is_narrowed = view.is_some_and(|view| {
            let is_own = |id| today.reads_whole(role, id);
            today.has_replaced(view, true)
                && !is_widened(view, today, true)
                && !view.sources.iter().all(|it| is_own(it.id))
        });
        let guard = then.guard(was, id);
        let granted = then.access(id).into_iter().flat_map(|it| it.columns.keys().copied());
        let reads = |it: &Catalog, role, cell| {
            it.decide_columns(role, id, (Privileges::SELECT, [cell]), route).is_ok()
        };
        let is_kept = granted
            .chain([ColumnUse::REASON])
            .all(|cell| !reads(then, was, cell) || reads(today, is, cell))
            && (!today.is_guarded(is, id) || today.has_guard(is, id, guard.as_ref()))
            || today.reads_whole(role, id);
        if is_narrowed || !is_kept {
            return Err(lost_privilege());
        }
        let conditions = guard.iter().flatten().flat_map(|policy| policy.conditions());
        waiting
            .extend(conditions.flat_map(|it| &it.sources).map(|it| (it.id, was, is, Route::View)));
        let sources = view.into_iter().flat_map(|view| &view.sources);
        waiting.extend(
            sources.map(|source| (source.id, then.reader(id), today.reader(id), Route::View)),
        );
    }
    Ok(())
}

/// The same, and that it holds every other privilege that it did, since a view may have asked.
pub(crate) fn check_no_grant_lost((then, today): (&Catalog, &Catalog), role: RoleId) -> Result<()> {
    let is_lost = |id, one| then.holds(role, id, one) && !today.holds(role, id, one);
    let mut all = then.accesses().map(|(id, _)| id).filter(|&id| !today.is_dropped(id));
    if all.any(|id| Privileges::all().iter().any(|one| is_lost(id, one))) {
        return Err(lost_privilege());
    }
    check_nothing_lost((then, today), role)
}

/// Checks that a role has neither left nor joined another, since `then`.
pub(crate) fn check_same_roles((then, today): (&Catalog, &Catalog), role: RoleId) -> Result<()> {
    let is_same = today.keeps_roles(then, role) && then.keeps_roles(today, role);
    is_same.then_some(()).ok_or_else(lost_privilege)
}
