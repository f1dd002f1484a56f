//! Binding a table's policies. Each condition gets a binder of its own, over today's catalog, so no
//! name of the statement can reach into it.
//!
//! Inside a transaction, lookups read the snapshot. If that is older than today's catalog, the
//! condition is bound again over the snapshot's tables, and is refused unless it means the same there.

use std::collections::BTreeSet;
use std::sync::Arc;

use daybook_catalog::{Catalog, Column as Stored, Command, Condition, Guard, Policy, Table};
use daybook_value::{Cast, Coercion, Result, SqlError, SqlState, TimeZone, Type};

use super::scope::{Clause, Column, Level, Scope};
use super::{Binder, Bound, OpenView, RelationUse, check_depth};
use crate::expr::slots_of;
use crate::limits::MAX_NESTING;
use crate::parse::too_deep;
use crate::policy::{Guarded, PolicyNames, Term};
use crate::tree::Node;
use crate::{Edition, Expr, RowTest, TableSlots, Typed, Viewer, parse_expr};

/// What a row is tested for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Aim {
    /// Whether the command may come to a stored row: `USING`.
    Find(Command),
    /// Whether it may leave this row: `WITH CHECK`.
    Write(Command),
}

impl Aim {
    pub const READ: Self = Self::Find(Command::Select);

    fn condition(self, policy: &Policy) -> Option<&Condition> {
        let (command, own) = match self {
            Self::Find(command) => (command, None),
            Self::Write(command) => (command, policy.check.as_ref()),
        };
        own.or(policy.using.as_ref()).filter(|_| policy.command.is_none_or(|it| it == command))
    }

    /// A row must pass one condition of each list. A restrictive policy's list comes with its name.
    fn choices(self, guard: &Guard) -> impl Iterator<Item = (Vec<&Condition>, Option<&String>)> {
        let of_kind = move |is_restrictive| {
            let policies = guard.iter().filter(move |it| it.is_restrictive == is_restrictive);
            policies.filter_map(move |policy| Some((self.condition(policy)?, &policy.name)))
        };
        let permissive = (of_kind(false).map(|(condition, _)| condition).collect(), None);
        [permissive].into_iter().chain(of_kind(true).map(|(only, name)| (vec![only], Some(name))))
    }
}

impl<'a> Binder<'a> {
    /// Without one, the plan has no policies, and only a role that is under none may run it.
    #[must_use]
    pub fn with_viewer(self, viewer: Option<Viewer<'a>>) -> Self {
        Self { viewer, ..self }
    }

    #[must_use]
    pub fn with_policies_of(self, edition: Edition) -> Self {
        Self { has_earlier_policies: edition == Edition::EarlierPolicies, ..self }
    }

    /// What a row must pass for all of `aims`. `None` if the viewer is not under the table's policies.
    pub fn row_test(&mut self, table: &Table, aims: &[Aim]) -> Result<Option<Arc<RowTest>>> {
        let Some(guard) = self.guard(table) else { return Ok(None) };
        let (mut test, mut done) = (RowTest::default(), Vec::new());
        let earlier = self.guards.tables.len();
        for (choices, name) in aims.iter().flat_map(|aim| aim.choices(&guard)) {
            if done.contains(&choices) {
                continue;
            }
            let arms = choices.iter().map(|condition| self.policy_condition(condition, table));
            let either = match <[Expr; 1]>::try_from(arms.collect::<Result<Vec<_>>>()?) {
                Ok([only]) => only,
                Err(arms) if arms.is_empty() => Expr::constant(false),
                Err(arms) => Expr::Or(arms),
            };
            let terms = either.conjuncts().into_iter();
            test.terms.extend(terms.map(|test| Term { test, policy: name.cloned() }));
            done.push(choices);
        }
        test.ends_at_error = self.has_earlier_policies;
        test.lookups = self.guards.tables[earlier..].iter().map(|it| it.table.id).collect();
        test.places =
            slots_of(test.terms.iter().map(|it| &it.test)).iter().map(|it| it.0).collect();
        Ok(Some(Arc::clone(self.guards.tests.push_mut(Arc::new(test)))))
    }

    /// Notes which of the table's policies apply where it is being named.
    pub(super) fn guard(&mut self, table: &Table) -> Option<Guard> {
        let through = self.open_view();
        let guard = self.viewer.and_then(|it| it.today.guard(it.reader(through), table.id));
        let table = RelationUse { id: table.id, name: table.name.clone(), through };
        let noted = Guarded { table, guard: guard.clone() };
        if !self.guards.tables.contains(&noted) {
            self.guards.tables.push(noted);
        }
        guard
    }

    /// A row is locked only if it could also be updated. `keys` are those of `FOR UPDATE`.
    pub(super) fn guard_locked(&mut self, node: &mut Node, keys: &[Column]) -> Result<()> {
        let is_locked =
            |it: TableSlots| keys.iter().any(|key| key.value.expr == Expr::Slot(it.key()));
        if let Node::Scan(scan) = node
            && is_locked(scan.slots)
        {
            scan.guard = self.row_test(&scan.table, &[Aim::READ, Aim::Find(Command::Update)])?;
        }
        let mut inputs = node.inputs_mut().into_iter();
        inputs.try_for_each(|input| crate::with_stack(|| self.guard_locked(input, keys)))
    }

    /// `table` is as it was at the position read.
    fn policy_condition(&mut self, condition: &Condition, table: &Table) -> Result<Expr> {
        let viewer = self.viewer.expect("only a viewer has policies");
        if self.open_policies.contains(condition) {
            let message =
                format!("infinite recursion detected in policy for relation \"{}\"", table.name);
            return Err(SqlError::new(SqlState::INVALID_OBJECT_DEFINITION, message));
        }
        if self.open_policies.len() == MAX_NESTING {
            return Err(too_deep());
        }
        let (test, bound, terms) = match viewer.snapshot {
            // The policy of a looked-up table reads the same tables as the one that led to it.
            _ if !self.open_policies.is_empty() => self.bind_apart(condition, table, self.catalog),
            None => self.bind_apart(condition, table, viewer.today),
            Some(snapshot) => self.bind_in_snapshot(condition, table, viewer.today, snapshot),
        }?;
        self.terms = terms;
        let Bound { relations, columns, views, uses_clock, guards: inner, .. } = bound;
        let guards = &mut self.guards;
        guards.uses_clock |= uses_clock || inner.uses_clock;
        guards.asks_roles |= inner.asks_roles;
        guards.tables.extend(inner.tables);
        guards.tests.extend(inner.tests);
        guards.tried.extend(inner.tried);
        guards.columns.extend(columns.into_iter().chain(inner.columns));
        guards.views.extend(views.into_iter().chain(inner.views));
        guards.definitions_ids = Some(viewer.definitions_ids());
        for used in relations.into_iter().chain(inner.lookups) {
            guards.lookups.extend((!guards.lookups.contains(&used)).then_some(used));
        }
        Ok(test)
    }

    /// Binds a condition whose lookups find their tables in `catalog`. Gives its test, what it
    /// reads, and the statement's count of terms with it.
    fn bind_apart(
        &self,
        condition: &Condition,
        table: &Table,
        catalog: &Catalog,
    ) -> Result<(Expr, Bound, usize)> {
        let today = self.viewer.expect("only a viewer has policies").today;
        let mut own = Binder::new(catalog, &PolicyNames, Vec::new()).with_viewer(self.viewer);
        (own.outer_view, own.terms) = (self.open_view(), self.terms);
        own.policy_of = Some(table.id);
        own.governed = self.governed.or(Some(self.catalog));
        own.open_policies.clone_from(&self.open_policies);
        own.has_earlier_policies = self.has_earlier_policies;
        let latest = today.governed_table(table.id).filter(|_| !self.has_earlier_policies);
        let latest = latest.map_or(table, Arc::as_ref);
        let test = crate::with_stack(|| own.bind_condition(condition, table, latest));
        let test = test.map_err(|error| match error.code {
            // Nothing keeps what the policy of a dropped table reads.
            SqlState::UNDEFINED_TABLE | SqlState::UNDEFINED_COLUMN | SqlState::UNDEFINED_OBJECT => {
                denied(table, "reads what has since been dropped").with_detail(error.to_string())
            }
            _ => error,
        })?;
        let terms = own.terms;
        Ok((test, own.finish()?, terms))
    }

    /// The same for lookups in an older `snapshot`. That the text binds there proves too little: the
    /// name of a missing column may find an outer one, and `>` means another thing for another type.
    fn bind_in_snapshot(
        &self,
        condition: &Condition,
        table: &Table,
        today: &Catalog,
        snapshot: &Catalog,
    ) -> Result<(Expr, Bound, usize)> {
        let refusal = |why: String| newer_than_snapshot(table).with_detail(why);
        let mut own_columns = condition.table.columns.iter();
        if let Some((_, name)) = own_columns.find(|it| table.place_of_cell(it.0).is_none()) {
            return Err(refusal(format!("It uses column \"{name}\", which was added later.")));
        }
        let (_, meant, _) = self.bind_apart(condition, table, today)?;
        let columns = |it: &Bound| &it.columns | &it.guards.columns;
        let (used, mut tables) = (columns(&meant), Vec::new());
        // The reader may not be allowed to know what a view reads, so no name of these is told.
        let reshaped = || refusal("It looks up a column that was added or retyped later.".into());
        for RelationUse { id, .. } in meant.relations.iter().chain(&meant.guards.lookups) {
            let Some(now) = today.table_by_id(*id) else { continue };
            let then = snapshot.table_by_id(*id);
            let then =
                then.ok_or_else(|| refusal("It looks up a table that was created later.".into()))?;
            let type_in = |it: &Table, cell| it.place_of_cell(cell).map(|at| it.columns[at].ty);
            let mut cells = used.iter().filter(|it| it.table == *id).map(|it| it.cell);
            if cells.any(|cell| type_in(then, cell) != type_in(now, cell)) {
                return Err(reshaped());
            }
            tables.push(Arc::clone(then));
        }
        match self.bind_apart(condition, table, &today.with_earlier_tables(tables)) {
            Ok(found) if columns(&found.1) == used => Ok(found),
            Err(error) if !error.code.as_str().starts_with("42") => Err(error),
            _ => Err(reshaped()),
        }
    }

    /// The row has the columns of `table`, and the condition sees them in the types of `latest`.
    fn bind_condition(
        &mut self,
        condition: &Condition,
        table: &Table,
        latest: &Table,
    ) -> Result<Expr> {
        let Condition { sql, zone, reading, table: own, sources, path, types: _ } = condition;
        table.columns.iter().try_for_each(|column| self.new_slot(&*column.name).map(drop))?;
        let columns = own.columns.iter().map(|(cell, name)| {
            let place = table.place_of_cell(*cell).ok_or_else(|| lacks_column(table, name))?;
            let then = &table.columns[place];
            let now = latest.place_of_cell(*cell).map_or(then, |place| &latest.columns[place]);
            Ok(Column::new(name, converted(Expr::Slot(crate::Slot(place)), then, now)?))
        });
        let scope = Scope::of(&own.name, columns.collect::<Result<_>>()?, None)?;
        self.levels = vec![Level::new(scope.in_schema(Some(&own.schema)), Clause::plain("POLICY"))];
        self.reading = *reading;
        self.open_policies.push(condition.clone());
        self.views.push(OpenView {
            id: None,
            catalog: Some(self.catalog.seen_as(sources)),
            path: path.clone(),
            zone: Some(TimeZone::parse(zone)?),
        });
        let test = self.boolean(&parse_expr(sql)?, "POLICY")?;
        check_depth(test.depth()).map(|()| test)
    }
}

/// Takes a value of a column through each type that it has had since, as a stored row is taken.
fn converted(mut expr: Expr, then: &Stored, now: &Stored) -> Result<Typed> {
    let since = now.earlier.iter().skip(then.earlier.len());
    let types = Vec::from_iter(since.map(|earlier| earlier.ty).chain([now.ty]));
    for pair in types.windows(2) {
        // Shortening a `VARCHAR` cuts no earlier version.
        let to = if let Type::Varchar(_) = pair[1] { Type::VARCHAR } else { pair[1] };
        let cast = Cast::resolve(pair[0], to, Coercion::Explicit)?;
        expr = Expr::Cast { cast, input: Box::new(expr) };
    }
    Ok(Typed { expr, ty: now.ty })
}

/// Binds a stored condition by itself. Gives what its subqueries read, and the cells of the row that it tests.
pub fn bind_policy(
    catalog: &Catalog,
    table: &Table,
    condition: &Condition,
) -> Result<(Bound, BTreeSet<u16>)> {
    let mut binder = Binder::new(catalog, &PolicyNames, Vec::new());
    binder.bind_condition(condition, table, table)?;
    let named = std::mem::take(&mut binder.named_slots);
    let cells = named.iter().filter_map(|slot| Some(table.columns.get(slot.0)?.cell)).collect();
    Ok((binder.finish()?, cells))
}

fn denied(table: &Table, why: &str) -> SqlError {
    let message = format!("permission denied: a policy of table \"{}\" {why}", table.name);
    SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
}

fn newer_than_snapshot(table: &Table) -> SqlError {
    let message = format!(
        "a policy of table \"{}\" needs a change of schema that is later than this transaction's \
         snapshot",
        table.name
    );
    SqlError::new(SqlState::SERIALIZATION_FAILURE, message).with_hint("Run the transaction again.")
}

pub(crate) fn lacks_column(table: &Table, column: &str) -> SqlError {
    denied(table, &format!("uses column \"{column}\", which it lacked at a position that is read"))
        .with_hint(
            "Read from where the column was added: daybook.schema_changes() has that position.",
        )
}
