//! What a bound statement reads, and who may run it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use daybook_catalog::{Catalog, Privileges, RoleId, Route, View};
use daybook_format::{Position, Space};
use daybook_store::Reader;
use daybook_value::{Cast, Result, SqlError, SqlState, Type};

use super::{Binder, Locked, Mentions};
use crate::{Edition, Guards, HistoryUses, Viewer};

/// What a whole statement needs.
#[derive(Clone, Debug, Default)]
pub struct Bound {
    pub parameters: Vec<Type>,
    /// The tables and views read, not counting those given to [`Binder::add_table`].
    pub relations: Vec<RelationUse>,
    /// The tables' columns that are named, or taken by `*`, `USING`, `NATURAL` or an alias's list.
    pub columns: BTreeSet<ColumnUse>,
    /// The `regclass` constants of stored views, as written, each with its view.
    pub classes: Box<[(Space, String)]>,
    /// The views among the relations, as they were defined at the position read.
    pub views: Vec<Arc<View>>,
    /// The tables of `FOR UPDATE`.
    pub locked: Vec<Locked>,
    /// Whether any of those views leaves rows out, or merges them.
    pub hides_rows: bool,
    /// Whether one of them is read whole, for a role that may not read all of that view's tables.
    pub reads_view_whole: bool,
    /// The ids of the host's tables that are read, each with the view that names it.
    pub virtual_tables: Vec<(u32, Option<Space>)>,
    /// Whether it, or a view beneath it, may ask what time it is.
    pub uses_clock: bool,
    /// The caller checks these against the horizon before each execution.
    pub history: HistoryUses,
    /// Something in it that 0.4.0 cannot read.
    new_form: Option<&'static str>,
    /// Whether it, or a view beneath it, reads `history()` or `diff()`.
    pub reads_versions: bool,
    /// The tables whose rows it reads as they stand, and not only their versions.
    pub live_tables: BTreeSet<Space>,
    /// The tables of which it names a column that only a commit fills, such as `_position`.
    pub stamped_tables: BTreeSet<Space>,
    /// Whether it converts a value to or from an object's name, such as a `regclass`.
    pub uses_names: bool,
    /// The same for a type's name, which needs the catalog only if the type is not built in.
    pub uses_type_names: bool,
    pub(super) enum_parameters: BTreeMap<usize, Cast>,
    /// The tables whose names its own text gives to system functions, which check their own privileges.
    pub named_tables: BTreeSet<Space>,
    /// The catalog's types that it or a view beneath it names, in order.
    pub named_types: Box<[Space]>,
    /// Each view that names a table so without having it as a source, and that table.
    pub unrecorded_sources: BTreeSet<(Space, Space)>,
    pub(crate) mentions: Mentions,
    /// If its tables name different positions, the first of them.
    pub earliest_position: Option<Position>,
    /// The caller enters these before each execution.
    pub guards: Guards,
    /// Whether it calls a function that may give another value at each call.
    pub is_volatile: bool,
    /// Whether a subquery does so, or what picks the rows to write.
    pub(crate) has_steps_that_draw: bool,
    /// Those of the statement and its views, and not of its policies.
    pub host_calls: BTreeSet<HostCall>,
    /// A table's id for each time that it was put in scope.
    scans: Vec<Space>,
    /// The views whose own queries may depend on their time zone.
    zoned_views: BTreeSet<Space>,
}

/// A call of one of the host's functions.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct HostCall {
    pub schema: Option<String>,
    pub name: String,
    /// Its first argument, if that is constant text.
    pub about: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RelationUse {
    pub id: Space,
    pub name: String,
    /// The view that names it, whose owner's privileges count. `None` if the statement does.
    pub through: Option<Space>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ColumnUse {
    pub table: Space,
    pub cell: u16,
    /// The view that names its table. `None` if the statement does.
    pub through: Option<Space>,
}

impl ColumnUse {
    /// Stands for `_reason`, which may tell of any column. No grant on a column covers it.
    pub const REASON: u16 = u16::MAX;
}

impl RelationUse {
    /// The privilege that reading it takes, and the cells among `columns` that it must cover.
    pub fn needs(&self, columns: &BTreeSet<ColumnUse>) -> (Privileges, impl Iterator<Item = u16>) {
        let own = columns.iter().filter(|it| (it.table, it.through) == (self.id, self.through));
        (Privileges::SELECT, own.map(|it| it.cell))
    }

    /// Whether the viewer may read these of its cells.
    pub fn check(&self, viewer: Viewer, cells: impl Iterator<Item = u16>) -> Result<()> {
        self.check_by(viewer, cells, Route::Direct)
    }

    /// The same, if a policy reads it.
    pub fn check_lookup(&self, viewer: Viewer, cells: impl Iterator<Item = u16>) -> Result<()> {
        self.check_by(viewer, cells, Route::View).map_err(|it| it.with_detail("A policy reads it."))
    }

    /// `own` is the route by which the viewer itself would read it.
    fn check_by(
        &self,
        Viewer { today, role, .. }: Viewer,
        cells: impl Iterator<Item = u16>,
        own: Route,
    ) -> Result<()> {
        // No grant may be able to give a view back what it has lost of the past.
        let is_past = |&view: &Space| today.is_dropped(view) || today.is_dropped(self.id);
        let needs_no_view = |view: &Space| is_past(view) && today.reads_whole(role, self.id);
        let view = self.through.filter(|view| !needs_no_view(view));
        let (reader, route) = view.map_or((role, own), |view| (today.reader(view), Route::View));
        let decision = today.decide_columns(reader, self.id, (Privileges::SELECT, cells), route);
        decision.map_err(|it| it.error(&self.name))
    }
}

impl Bound {
    /// How often a table was put in scope, by [`Binder::add_table`] or a policy too.
    pub fn scans_of(&self, table: Space) -> usize {
        let lookups = self.guards.lookups.iter().map(|used| &used.id);
        self.scans.iter().chain(lookups).filter(|&&scanned| scanned == table).count()
    }

    /// Whether `role` may read everything, by `today`'s grants.
    pub fn check(&self, today: &Catalog, role: RoleId) -> Result<()> {
        let viewer = Viewer::new(today, role);
        self.relations
            .iter()
            .try_for_each(|used| used.check(viewer, used.needs(&self.columns).1))?;
        for Locked { table, .. } in &self.locked {
            let decision =
                today.decide_columns(role, table.id, (Privileges::UPDATE, []), Route::Direct);
            decision.map_err(|it| it.error(&table.name))?;
        }
        self.guards.check(viewer)?;
        // A grant on a view stands for today's query. An earlier one may have shown more.
        let is_replaced =
            |view: &&Arc<View>| today.has_replaced(view, self.zoned_views.contains(&view.id));
        for view in self.views.iter().filter(is_replaced) {
            for source in self.relations.iter().filter(|used| used.through == Some(view.id)) {
                today.check_whole(role, source.id, &source.name).map_err(|error| {
                    error.with_detail(format!(
                        "View {} has been replaced since the position read, so its grants do not cover it there.",
                        view.name
                    ))
                })?;
            }
        }
        Ok(())
    }

    /// Whether a view beneath it, or beneath its policies, may depend on its time zone.
    pub fn uses_zone(&self, view: Space) -> bool {
        self.zoned_views.contains(&view) || self.guards.views.iter().any(|it| it.id == view)
    }

    /// Refuses to keep it in `what` while a member of the cluster may be unable to read it.
    pub fn check_storable(&self, edition: Edition, what: &str) -> Result<()> {
        let Some(form) = self.new_form.filter(|_| !edition.is_corrected()) else { return Ok(()) };
        Err(Self::unstorable(form, what))
    }

    pub fn unstorable(form: &str, what: &str) -> SqlError {
        SqlError::unsupported(format_args!("{form} in {what}, before cluster version 6,"))
            .with_hint("Finish the upgrade of every member. A query can have it already.")
    }

    /// Whether `role` may also see the plan, whose counts include rows that a view leaves out.
    pub fn check_explain(&self, today: &Catalog, role: RoleId) -> Result<()> {
        let mut behind = self.relations.iter().filter(|_| self.hides_rows);
        let allowed = behind.try_for_each(|used| today.check_whole(role, used.id, &used.name));
        allowed
            .map_err(|error| error.with_detail("EXPLAIN would count rows that a view leaves out."))
    }
}

impl Binder<'_> {
    pub fn finish(self) -> Result<Bound> {
        let typed = self.parameters.iter().enumerate().map(|(index, ty)| {
            let message = || format!("could not determine data type of parameter ${}", index + 1);
            ty.ok_or_else(|| SqlError::new(SqlState::INDETERMINATE_DATATYPE, message()))
        });
        let parameters = typed.collect::<Result<_>>()?;
        Ok(Bound {
            parameters,
            relations: self.relations,
            columns: self.columns,
            classes: self.classes.into_iter().collect(),
            locked: self.locked,
            views: self.expanded,
            hides_rows: self.hides_rows,
            reads_view_whole: self.reads_view_whole,
            virtual_tables: self.virtual_tables,
            uses_clock: self.uses_clock,
            history: self.history,
            new_form: self.new_form,
            reads_versions: self.reads_versions,
            live_tables: self.live_tables,
            stamped_tables: self.stamped_tables,
            uses_names: self.uses_names,
            uses_type_names: self.uses_type_names,
            enum_parameters: self.enum_parameters,
            named_tables: self.named_tables,
            named_types: self.named_types.into(),
            unrecorded_sources: self.unrecorded_sources,
            mentions: self.mentions,
            earliest_position: self.earlier.first().map(|it| it.snapshot.position()),
            guards: self.guards,
            is_volatile: self.is_volatile,
            has_steps_that_draw: self.has_steps_that_draw,
            host_calls: self.host_calls,
            scans: self.scanned.iter().map(|(_, table, _)| table.id).collect(),
            zoned_views: self.zoned_views,
        })
    }
}
