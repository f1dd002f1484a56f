//! Rows that leave after their query began do so only while today's privileges allow that query.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use daybook_catalog::{Catalog, Privileges, Relation, RoleId, Route, View, spaces};
use daybook_evidence::read_log::ReadLogNames;
use daybook_format::{Position, Space};
use daybook_projection::ReadAt;
use daybook_query::{Bound, ColumnUse, Guards, RelationUse, Viewer};
use daybook_store::Snapshot;
use daybook_system::SystemNames;
use daybook_value::{Result, SqlError, SqlState};

use crate::caller::Caller;
use crate::host::is_activity;
use crate::request::Relied;
use crate::settings::ActingRole;
use crate::widening::only_adds_columns;

/// An answer that comes this soon leaves under the privileges that its statement began with.
pub(crate) const PROMPT_ANSWER: Duration = Duration::from_secs(1);

/// What the reader of a statement's rows must hold.
#[derive(Debug)]
pub struct Needs {
    bound: Bound,
    /// What its names stood for, as the record of a read has it.
    pub(crate) meaning: String,
    /// Whether it may name relations that only its own transaction has.
    is_of_own_schema: bool,
    pub(crate) beyond: Beyond,
    /// It reads `pg_stat_activity`, which shows a superuser the sessions of other roles.
    pub(crate) shows_sessions: bool,
    /// It reads the records of reads.
    pub(crate) shows_records: bool,
}

/// What a statement may show besides the relations that it names. That is checked as it runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Beyond {
    Nothing,
    /// The log, the read log, and any table by way of the feed.
    Tables,
    /// Views too, as a receipt may.
    Anything,
}

/// How things stood when a session's last query began, as far as its permit will need to know.
#[derive(Clone, Default)]
pub(crate) struct Standing {
    /// The catalog that allowed it, if it shows more than it names, or its policies ask about roles.
    allowed_by: Option<Arc<Catalog>>,
    /// That catalog without its transaction's changes, for as long as those have not committed.
    committed: Option<Arc<Catalog>>,
    /// Whether it reads a view that had been replaced already.
    is_of_past_view: bool,
    /// Whether it shows sessions, and its role was a superuser.
    is_superuser: bool,
}

impl Needs {
    /// `catalog` is the one that the statement was bound to.
    pub(crate) fn new(
        (bound, meaning): (Bound, String),
        catalog: &Catalog,
        calls_receipt: bool,
    ) -> Arc<Self> {
        let is_of_log = |&(id, _): &(u32, _)| SystemNames::has(id) || ReadLogNames::has(id);
        let beyond = match bound.virtual_tables.iter().any(is_of_log) {
            _ if calls_receipt => Beyond::Anything,
            true => Beyond::Tables,
            false => Beyond::Nothing,
        };
        let is_of_own_schema = catalog.version() == Position::UNCOMMITTED;
        let shows_sessions = bound.virtual_tables.iter().any(|&(id, _)| is_activity(id));
        let shows_records = bound.virtual_tables.iter().any(|&(id, _)| ReadLogNames::has(id));
        Arc::new(Self { bound, meaning, is_of_own_schema, beyond, shows_sessions, shows_records })
    }

    /// For rows that no plan accounts for.
    pub(crate) fn unknown() -> Arc<Self> {
        let bound = Bound::default();
        Arc::new(Self {
            bound,
            meaning: String::new(),
            is_of_own_schema: false,
            beyond: Beyond::Anything,
            shows_records: false,
            shows_sessions: false,
        })
    }

    pub(crate) fn is_nothing(&self) -> bool {
        self.bound.relations.is_empty() && self.beyond == Beyond::Nothing
    }

    /// Call with the catalog by which the statement runs, and its transaction's snapshot.
    pub(crate) fn note(&self, caller: &Caller, today: &Catalog, snapshot: &Snapshot) -> Result<()> {
        let is_uncommitted = today.version() == Position::UNCOMMITTED;
        let committed =
            is_uncommitted.then(|| caller.engine.0.catalogs.of(snapshot)).transpose()?;
        let mut kept = caller.standing.lock();
        let same = kept.allowed_by.take().filter(|it| it.version() == today.version());
        let allowed_by = (self.beyond != Beyond::Nothing || self.bound.guards.asks_roles)
            .then(|| same.filter(|_| !is_uncommitted).unwrap_or_else(|| Arc::new(today.clone())));
        let is_of_past_view = self.bound.views.iter().any(|view| today.has_replaced(view, false));
        let is_superuser = self.shows_sessions && today.is_superuser(caller.role);
        *kept = Standing { allowed_by, committed, is_of_past_view, is_superuser };
        Ok(())
    }

    /// The tables and views that it reads, those behind views too.
    pub(crate) fn relations(&self) -> impl Iterator<Item = Space> {
        self.bound.relations.iter().map(|used| used.id)
    }

    pub(crate) fn reads_rows_of(&self, table: Space) -> bool {
        self.bound.live_tables.contains(&table)
    }

    /// The tables of which it reads a column that only a commit fills.
    pub(crate) fn stamped_tables(&self) -> impl Iterator<Item = Space> {
        self.bound.stamped_tables.iter().copied()
    }

    /// Whether it reads history, the feed or a log, which have only what has committed.
    pub(crate) fn reads_committed_past(&self) -> bool {
        !self.bound.history.is_empty() || self.beyond != Beyond::Nothing
    }

    pub(crate) fn reads_system_tables(&self) -> bool {
        !self.bound.virtual_tables.is_empty()
    }

    /// Its relations, for a request's record. `None` if they do not account for all that it may show.
    pub(crate) fn to_record(&self) -> Option<Vec<Relied>> {
        let relied =
            |used: &RelationUse| Relied { id: used.id.0, through: used.through.map(|it| it.0) };
        let is_whole =
            self.beyond == Beyond::Nothing && !self.is_of_own_schema && !self.shows_sessions;
        is_whole.then(|| self.bound.relations.iter().map(relied).collect())
    }

    /// Checks what it names, which the catalog of `then` allowed.
    pub(crate) fn check(&self, (then, today): (&Catalog, &Catalog), role: RoleId) -> Result<()> {
        if self.shows_sessions && then.is_superuser(role) && !today.is_superuser(role) {
            return Err(lost_privilege());
        }
        let mut bound = self.known_to(today);
        if !bound.views.iter().any(|view| then.has_replaced(view, false)) {
            follow_widening(bound.to_mut(), today);
        }
        bound.check(today, role)
    }

    /// Checks the memberships by which its policies may have admitted rows `then`.
    pub(crate) fn check_roles(
        &self,
        (then, today): (&Catalog, &Catalog),
        role: RoleId,
    ) -> Result<()> {
        let may_ask = self.bound.guards.asks_roles
            || self.beyond == Beyond::Anything && then.has_row_security();
        if may_ask && !today.keeps_roles(then, role) { Err(lost_privilege()) } else { Ok(()) }
    }

    fn known_to(&self, today: &Catalog) -> Cow<'_, Bound> {
        let is_known = |id| today.access(id).is_some() && today.schema_by_id(id).is_none();
        let mut bound = Cow::Borrowed(&self.bound);
        if self.is_of_own_schema {
            let bound = bound.to_mut();
            bound.relations.retain(|used| is_known(used.id));
            // A view that only its transaction has is taken to be the reader's own.
            bound
                .relations
                .iter_mut()
                .for_each(|it| it.through = it.through.filter(|&it| is_known(it)));
            bound.locked.retain(|locked| is_known(locked.table.id));
            bound.views.retain(|view| is_known(view.id));
        }
        bound
    }
}

/// Leaves what `catalog` allows. Its transaction's own changes must have allowed the rest.
fn keep_allowed(bound: &mut Bound, catalog: &Catalog, role: RoleId) {
    let is_allowed = |used: &RelationUse| {
        let mut one = Bound::default();
        one.relations.push(used.clone());
        one.columns.clone_from(&bound.columns);
        one.check(catalog, role).is_ok()
    };
    bound.relations.retain(is_allowed);
    bound.locked.retain(|locked| {
        catalog
            .decide_columns(role, locked.table.id, (Privileges::UPDATE, []), Route::Direct)
            .is_ok()
    });
    bound.views.retain(|view| !catalog.has_replaced(view, true));
    if bound.guards.check(Viewer { today: catalog, role }).is_err() {
        bound.guards = Guards::default();
    }
}

fn view_in(catalog: &Catalog, id: Space) -> Option<&Arc<View>> {
    catalog.relation_by_id(id).and_then(Relation::as_view)
}

/// Gives each view that has only gained columns its text of today.
fn follow_widening(bound: &mut Bound, today: &Catalog) {
    for view in &mut bound.views {
        if let Some(new) = view_in(today, view.id)
            && new.sql != view.sql
            && only_adds_columns(&view.sql, &new.sql)
        {
            Arc::make_mut(view).sql.clone_from(&new.sql);
        }
    }
}

/// Checks that a role can still read all that it could `then`, as far as a statement may show it.
pub(crate) fn check_nothing_lost(
    (then, today): (&Catalog, &Catalog),
    role: RoleId,
    beyond: Beyond,
) -> Result<()> {
    if beyond == Beyond::Nothing || then.version() == today.version() || today.is_superuser(role) {
        return Ok(());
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
        let view = view_in(then, id).filter(|_| beyond == Beyond::Anything);
        let is_narrowed = view.is_some_and(|view| {
            let mut bound = Bound::default();
            bound.views.push(Arc::clone(view));
            follow_widening(&mut bound, today);
            let is_own = |id| today.reads_whole(role, id);
            today.has_replaced(&bound.views[0], true)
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

pub(crate) fn lost_privilege() -> SqlError {
    let message = "permission denied: the role has lost a privilege since this query began";
    SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message).with_hint("Run the query again.")
}

/// Goes with one result.
pub(crate) struct Permit {
    caller: Arc<Caller>,
    /// The one that its query ran as.
    role: ActingRole,
    needs: Option<Arc<Needs>>,
    standing: Standing,
    /// The entry of its transaction, if that changed the catalog.
    committed_by: Position,
}

impl Permit {
    /// Call before the session's next query.
    pub fn new((caller, role): (&Arc<Caller>, ActingRole), needs: Option<Arc<Needs>>) -> Box<Self> {
        let standing = caller.standing.lock().clone();
        Box::new(Self {
            caller: Arc::clone(caller),
            role,
            needs,
            standing,
            committed_by: Position::ORIGIN,
        })
    }

    /// Call when its transaction has committed, at `position` or before.
    pub fn note_commit(&mut self, position: Position) {
        if self.standing.committed.take().is_some() {
            self.committed_by = position;
        }
    }

    /// Like any read, it waits if this projection has not heard from the log lately.
    pub async fn check(&self) -> Result<()> {
        let (caller, role) = (&self.caller, self.role.id());
        let snapshot = caller.snapshot(ReadAt::AtLeast(self.committed_by)).await?;
        let today = caller.engine.0.catalogs.of(&snapshot)?;
        caller.check_acting_as(role, &today).or_else(|error| {
            // Its own transaction may have made it a member.
            let was_member =
                self.standing.committed.as_ref().is_none_or(|it| it.may_act_as(caller.role, role));
            if was_member { Err(error) } else { caller.check_role(&today) }
        })?;
        let Some(needs) = &self.needs else { return Ok(()) };
        let Standing { allowed_by, committed, is_superuser, .. } = &self.standing;
        if needs.shows_sessions && *is_superuser && !today.is_superuser(caller.role) {
            return Err(lost_privilege());
        }
        if let Some(then) = committed.as_ref().or(allowed_by.as_ref()) {
            check_nothing_lost((then, &today), role, needs.beyond)?;
            needs.check_roles((then, &today), role)?;
        }
        self.check_named(needs, &today)
    }

    fn check_named(&self, needs: &Needs, today: &Catalog) -> Result<()> {
        let (mut bound, role) = (needs.known_to(today), self.role.id());
        if bound.check(today, role).is_ok() {
            return Ok(());
        }
        let bound = bound.to_mut();
        self.standing.committed.iter().for_each(|then| keep_allowed(bound, then, role));
        if self.standing.is_of_past_view {
            return bound.check(today, role);
        }
        follow_widening(bound, today);
        if bound.check(today, role).is_ok() {
            return Ok(());
        }
        bound.views.clear();
        bound.check(today, role)?;
        let message = "a view was replaced while this query was reading it";
        Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
            .with_hint("Run the query again."))
    }
}
