//! Row security.
//!
//! A policy is no condition of the statement, which the planner could move. It is a [`RowTest`] that
//! belongs to a scan, and that the scan tries before it decodes anything else of a row.
//!
//! A plan has the policies of one [`Viewer`], and serves every role that is under the same. Each
//! execution checks that in [`Guards::check`], so a plan that was found by mistake is refused.

mod lookups;
mod occasion;
mod row_test;

use std::collections::BTreeSet;
use std::sync::Arc;

use daybook_catalog::{Catalog, Guard, RoleId, View};
use daybook_format::Space;
use daybook_value::{Result, SqlError, SqlState};

pub(crate) use self::lookups::Noted;
pub use self::occasion::Occasion;
pub(crate) use self::occasion::{PolicyNames, call};
pub use self::row_test::RowTest;
pub(crate) use self::row_test::Term;
use crate::view::FallibleView;
use crate::{ColumnUse, Env, RelationUse};

/// Whom a statement is bound for.
#[derive(Clone, Copy)]
pub struct Viewer<'a> {
    /// A whole catalog.
    pub today: &'a Catalog,
    pub role: RoleId,
    /// The catalog of the position that lookups read, if that has other tables than today's.
    pub(crate) snapshot: Option<&'a Catalog>,
}

impl<'a> Viewer<'a> {
    /// Its policies make their lookups in the present.
    pub fn new(today: &'a Catalog, role: RoleId) -> Self {
        Self { today, role, snapshot: None }
    }

    /// The same viewer inside a transaction. Its policies and their views are still today's, but
    /// they look up the tables of `snapshot`.
    #[must_use]
    pub fn looking_up_in(self, snapshot: &'a Catalog) -> Self {
        let is_older = snapshot.definitions_id() != self.today.definitions_id();
        Self { snapshot: is_older.then_some(snapshot), ..self }
    }

    /// Within one process, equal numbers mean that a policy is bound in the same way.
    pub(crate) fn definitions_ids(self) -> [u64; 2] {
        [self.today, self.snapshot.unwrap_or(self.today)].map(Catalog::definitions_id)
    }

    /// The role whose policies apply to a table that this view, or else the statement, names.
    pub fn reader(self, through: Option<Space>) -> RoleId {
        through.map_or(self.role, |view| self.today.reader(view))
    }
}

/// The policies that one statement was bound with.
#[derive(Clone, Debug, Default)]
pub struct Guards {
    /// Every table that it reads or writes, and those that their policies read.
    pub(crate) tables: Vec<Guarded>,
    pub(crate) tests: Vec<Arc<RowTest>>,
    /// The views that they read, and that have a trial.
    pub(crate) tried: Vec<Arc<FallibleView>>,
    /// The tables and views that the policies read.
    pub lookups: Vec<RelationUse>,
    pub columns: BTreeSet<ColumnUse>,
    /// The views among those.
    pub views: Vec<Arc<View>>,
    /// Those of the catalogs which they, and the types of the row's columns, were taken from.
    pub(crate) definitions_ids: Option<[u64; 2]>,
    /// Whether a policy may ask what time it is.
    pub uses_clock: bool,
    /// Whether one may call `pg_has_role`.
    pub asks_roles: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Guarded {
    pub table: RelationUse,
    pub guard: Option<Guard>,
}

impl Guards {
    /// Whether the statement is under no policy.
    pub fn is_empty(&self) -> bool {
        self.tests.is_empty()
    }

    /// Each table, with the policies that it is under.
    pub fn by_table(&self) -> impl Iterator<Item = (&RelationUse, Option<&Guard>)> {
        self.tables.iter().map(|it| (&it.table, it.guard.as_ref()))
    }

    /// The name of a table whose policies it is under.
    pub fn first_table(&self) -> &str {
        self.tables.iter().find(|it| it.guard.is_some()).map_or("", |it| &it.table.name)
    }

    /// Whether binding the statement for this viewer would give the same.
    #[inline]
    pub fn fit(&self, viewer: Option<Viewer>) -> bool {
        let Some(viewer) = viewer.filter(|it| it.today.has_row_security()) else {
            return self.is_empty();
        };
        self.definitions_ids.is_none_or(|ids| ids == viewer.definitions_ids())
            && self.tables.iter().all(|Guarded { table, guard }| {
                viewer.today.has_guard(viewer.reader(table.through), table.id, guard.as_ref())
            })
    }

    /// Whether the same policies apply in both.
    pub fn are_like(&self, other: &Self) -> bool {
        let [own, theirs] =
            [self, other].map(|it| it.tables.iter().filter_map(|it| it.guard.as_ref()));
        own.eq(theirs)
    }

    /// Refuses if they may admit a row that the viewer's policies would not.
    pub fn check(&self, viewer: Viewer) -> Result<()> {
        let today = viewer.today;
        if !today.has_row_security() {
            return Ok(());
        }
        for Guarded { table, guard } in &self.tables {
            let reader = viewer.reader(table.through);
            let has_lapsed = today.security(table.id).is_some_and(|it| it.has_lapsed);
            if (has_lapsed || !today.has_guard(reader, table.id, guard.as_ref()))
                && today.is_guarded(reader, table.id)
            {
                return Err(policies_changed(&table.name));
            }
        }
        for used in &self.lookups {
            used.check_lookup(viewer, used.needs(&self.columns).1)?;
        }
        match self.views.iter().any(|view| today.has_replaced(view, true)) {
            true => Err(policies_changed(self.first_table())),
            false => Ok(()),
        }
    }

    /// Call before each execution. An error in a part of a policy that is the same for every row is
    /// raised here, where it cannot tell whether there is a row.
    #[inline]
    pub fn enter(&self, env: &Env) -> Result<()> {
        if self.is_empty() {
            return Ok(());
        }
        occasion::of(env)?.begin(self)?;
        self.tried.iter().try_for_each(|view| view.try_for_policy(env.of_policies()))?;
        self.tests.iter().try_for_each(|test| test.try_fixed_parts(env))
    }
}

pub fn policies_changed(table: &str) -> SqlError {
    let message = format!(
        "permission denied: the row-level security of table \"{table}\" has changed since this \
         query began"
    );
    SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message).with_hint("Run the query again.")
}
