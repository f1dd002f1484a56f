//! Whether a role may still read what its request's first try was given.

use std::sync::Arc;

use daybook_catalog::{Catalog, Privileges, RecordOf, RoleId, Route, spaces};
use daybook_format::{Op, Position, Space};
use daybook_query::Viewer;
use daybook_store::{Reader, Snapshot};
use daybook_value::{Result, SqlError, SqlState};

use crate::job::Job;
use crate::permit::{
    Found, Ground, Grounds, Judge, Needs, Permit, check_no_grant_lost, check_nothing_lost,
    check_same_roles, view_in,
};
use crate::request::{Part, Relied, Repeat};
use crate::statement::Action;

/// How many earlier catalogs one stored answer is judged by, since each may have to be loaded.
const MAX_CATALOGS: usize = 32;

const MAY_HAVE_LOST: &str = "this role may have lost a privilege since the first try";

/// The step that a repeat was last given.
pub(super) struct Stored<'a> {
    pub job: &'a Job,
    pub repeat: &'a Repeat,
    /// The position that it read.
    pub at: Position,
    /// It gave rows, and its names are those of that position.
    pub can_be_planned: bool,
    pub latest: Snapshot,
    pub today: Arc<Catalog>,
}

impl Stored<'_> {
    /// The inner error says why it is withheld.
    pub fn permit(&self) -> Result<Result<Permit>> {
        let (Self { job, today, .. }, role) = (self, self.job.role());
        let is_old = self.repeat.grounds().is_none();
        let (needs, rules) = is_old.then(|| self.first_plan()).flatten().unzip();
        let planned = needs.as_ref().zip(rules).and_then(|(it, rules)| it.fixed_grounds(&rules));
        let found = self
            .repeat
            .grounds()
            .or(planned.as_ref())
            .map(|grounds| self.with_views(grounds))
            .transpose()?;
        let verdict = match &found {
            _ if !self.has_same_lookups()?
                || is_old && self.has_own_change(needs.as_deref())? =>
            {
                Err(denied("a policy may no longer admit the first try's rows"))
            }
            _ if today.is_superuser(role) => Ok(()),
            _ if is_old && self.may_go_by_other_roles(needs.as_deref())? => {
                Err(denied("this role's memberships are not those of the first try"))
            }
            // Until that position expires, the role can ask the view for the same rows.
            _ if self.at < self.latest.horizon() && self.is_picked_by_view(found.as_ref()) => {
                Err(denied("a view may no longer show the first try's rows"))
            }
            Some(Found { grounds, .. })
                if grounds.contains(&Ground::AllPrivileges)
                    && !self.has_kept(self.at, check_no_grant_lost)? =>
            {
                Err(denied(MAY_HAVE_LOST))
            }
            Some(Found { grounds, views }) => {
                let judge = Judge { today, role, login: job.caller.role, views };
                grounds.iter().try_for_each(|ground| ground.check(judge))
            }
            None if self.allows_without_grounds()? => Ok(()),
            None => Err(denied(MAY_HAVE_LOST)),
        };
        let verdict = job.caller.check_acting_as(role, today).and(verdict);
        Ok(verdict.map(|()| Permit::of_repeat(job, found, today)))
    }

    /// What an older record's plan needed, and the catalog of its rules, if a retained one gives it.
    fn first_plan(&self) -> Option<(Arc<Needs>, Arc<Catalog>)> {
        let Self { job, repeat, .. } = self;
        let Action::Planned(source) = job.call.action() else { return None };
        let at = |position| self.catalog_at(position).ok().flatten();
        let (then, rights) = (at(self.at).filter(|_| self.can_be_planned)?, at(repeat.true_at())?);
        // With other schemas, a grant or its own new table may have given a name another meaning.
        if rights.version() != then.version() && rights.schemas().nth(1).is_some() {
            return None;
        }
        let rules = match repeat.policies() {
            Some(used) => at(used.version).filter(|it| it.version() == used.version)?,
            None => Arc::clone(&rights),
        };
        let viewer = repeat.policies().map(|_| Viewer::new(&rules, job.role()));
        let planned = source.plan_for(&then, &job.path(&then, &rights), viewer).ok()?;
        Some((Arc::clone(&planned.needs), rules))
    }

    /// An older record does not say whether its request went on to change what its policies looked
    /// up. Call once [`Self::has_same_lookups`] has found the positions retained.
    fn has_own_change(&self, needs: Option<&Needs>) -> Result<bool> {
        let Self { repeat, latest, .. } = self;
        let Some(used) = repeat.policies().filter(|_| repeat.may_write_later()) else {
            return Ok(false);
        };
        let (before, only_widens) =
            (repeat.position.previous(), needs.is_some_and(Needs::only_widens));
        for range in &used.lookups {
            if before < latest.horizon() || repeat.position > latest.position() {
                return Ok(true);
            }
            let mut changes = latest.diff(range, before, repeat.position)?;
            while let Some(change) = changes.next()? {
                if change.op != Op::Insert || !only_widens {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// An older record lacks the answers that `pg_has_role` gave to its policies and views.
    fn may_go_by_other_roles(&self, needs: Option<&Needs>) -> Result<bool> {
        let Self { repeat, today, .. } = self;
        let asks = |sql: &str| sql.to_ascii_lowercase().contains("pg_has_role");
        let may_ask = needs.map(Needs::may_hide_from_members).unwrap_or_else(|| {
            let mut conditions = today.policies().flat_map(|(_, it)| it.conditions());
            let is_used =
                |id: Space| repeat.relations().is_none_or(|all| all.iter().any(|it| it.id == id.0));
            let has_policies = repeat.policies().is_some();
            has_policies && conditions.any(|it| asks(&it.sql))
                || today.views().any(|it| (has_policies || is_used(it.id)) && asks(&it.sql))
        });
        Ok(may_ask && !self.has_kept(self.at, check_same_roles)?)
    }

    fn with_views(&self, grounds: &Grounds) -> Result<Found> {
        let mut views = Vec::new();
        for ground in grounds {
            let &Ground::Query { id, .. } = ground else { continue };
            for position in [self.at, self.repeat.position] {
                views.extend(self.catalog_at(position)?.and_then(|it| view_in(&it, id).cloned()));
            }
        }
        Ok(Found { grounds: grounds.clone(), views })
    }

    /// The catalog at a position, unless it has expired. That at the horizon may date from before it.
    pub fn catalog_at(&self, position: Position) -> Result<Option<Arc<Catalog>>> {
        let retained = position.clamp(self.latest.horizon(), self.latest.position());
        let catalog = self.job.shared().catalogs.of(&self.latest.snapshot_at(retained)?)?;
        Ok(Some(catalog).filter(|it| it.version() <= position))
    }

    /// Whether a view chose among rows that the role cannot read itself. An older record says only
    /// that there was a view.
    fn is_picked_by_view(&self, found: Option<&Found>) -> bool {
        let is_hidden = |id| !self.today.reads_whole(self.job.role(), id);
        let Some(Found { grounds, .. }) = found else {
            let all = self.repeat.relations().into_iter().flatten();
            let mut beneath = all.filter(|it| it.through.is_some()).map(|it| Space(it.id));
            return beneath.any(|id| view_in(&self.today, id).is_none() && is_hidden(id));
        };
        grounds.iter().any(|ground| matches!(*ground, Ground::Picked(id) if is_hidden(id)))
    }

    /// Whether the rows that its policies looked up, and the time if they asked it, are the same now.
    fn has_same_lookups(&self) -> Result<bool> {
        let Self { repeat, latest, today, .. } = self;
        let Some(used) = repeat.policies() else { return Ok(true) };
        let since = match repeat.part() {
            Some(Part::Past(_) | Part::Aside) => used.looked_at,
            _ => repeat.true_at(),
        };
        // Nothing is written to a space that a reload or a dropped index has left behind.
        let is_kept_up =
            |space| today.tables().any(|it| it.space() == space || it.index(space).is_some());
        for range in &used.lookups {
            if since < latest.horizon()
                || !Space::of(&range.start).is_none_or(is_kept_up)
                || latest
                    .diff(range, since.min(latest.position()), latest.position())?
                    .next()?
                    .is_some()
            {
                return Ok(false);
            }
        }
        Ok(!used.is_fleeting)
    }

    /// For a record from before 0.6.0, or an error that came before any plan.
    fn allows_without_grounds(&self) -> Result<bool> {
        let (Self { repeat, today, .. }, role) = (self, self.job.role());
        let relations =
            today.accesses().map(|(id, _)| id).filter(|&id| today.schema_of(id).is_some());
        let mut all = relations.chain([spaces::LOG, spaces::READ_LOG]);
        // Nothing says which position gave an error that is no outcome.
        let first = if repeat.part() == Some(Part::Aside) { Position::ORIGIN } else { self.at };
        Ok(self.has_lost_nothing(first)?
            || repeat.relations().map_or(Ok(false), |it| self.reads_whole(it))?
            || all.all(|id| today.reads_whole(role, id)) && !self.may_show_sessions())
    }

    fn may_show_sessions(&self) -> bool {
        matches!(self.job.call.action(), Action::Planned(it) if it.sql.to_ascii_lowercase().contains("pg_stat_activity"))
    }

    /// Whether the role can read all that it could at any position from `first` to the record's.
    pub fn has_lost_nothing(&self, first: Position) -> Result<bool> {
        self.has_kept(first, check_nothing_lost)
    }

    fn has_kept(
        &self,
        first: Position,
        check: fn((&Catalog, &Catalog), RoleId) -> Result<()>,
    ) -> Result<bool> {
        let (role, mut last) = (self.job.role(), self.repeat.position);
        for _ in 0..MAX_CATALOGS {
            let Some(then) = self.catalog_at(last)? else { break };
            if then.role(role).is_none() {
                return Ok(true);
            }
            if check((&then, &self.today), role).is_err() {
                break;
            }
            if then.version() <= first {
                return Ok(true);
            }
            last = then.version().previous();
        }
        Ok(self.today.is_superuser(role))
    }

    /// Whether the role may read every row and column of these, by way of views that are as they were.
    fn reads_whole(&self, relations: &[Relied]) -> Result<bool> {
        let today = &self.today;
        for &Relied { id, through } in relations {
            let (id, through) = (Space(id), through.map(Space));
            let is_table = today.table_by_id(id).is_some()
                || self.catalog_at(self.at)?.is_some_and(|then| then.table_by_id(id).is_some());
            for view in through.into_iter().chain((!is_table).then_some(id)) {
                let is_there = today.relation_by_id(view).is_some();
                if !is_there || !RecordOf::Definition(view).dates_from(self.at, &self.latest)? {
                    return Ok(false);
                }
            }
            let (reader, route) = through
                .map_or((self.job.role(), Route::Direct), |view| (today.reader(view), Route::View));
            if today.decide(reader, id, Privileges::SELECT, route).is_err()
                || today.is_guarded(reader, id)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

fn denied(why: &str) -> SqlError {
    SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("permission denied: {why}"))
}
