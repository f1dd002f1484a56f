//! `INSERT`, `UPDATE`, `DELETE` and `COPY`.
//!
//! A statement first works out all its changes against the state before it (`staging`), and all
//! that foreign keys make of them (`cascade`). Then it writes them, and tests the references
//! (`foreign`). So it never meets its own rows, and a uniqueness or reference that holds at its end
//! is enough.

mod arbiters;
mod assignments;
mod cascade;
mod conflict;
mod deferred;
mod delete;
mod foreign;
mod generated;
pub(crate) mod holders;
mod insert;
mod late;
mod loader;
mod moved;
mod new_keys;
mod point;
mod policies;
mod rebase;
pub(crate) mod reload;
mod returning;
mod row_wise;
mod rules;
mod staging;
mod table_as;
mod update;

use std::sync::Arc;

use daybook_catalog::{Catalog, Privileges, RoleId, Route, Table};
use daybook_query::{
    Binder, Bound, BoundIndex, Expr, Extensions, RelationUse, TableSlots, identifier,
};
use daybook_value::{Result, SqlError};
use sqlparser::ast::{self, Statement};

pub(crate) use deferred::set_constraints;
pub use deferred::{Deferred, DeferredModes, check_deferred};
pub(crate) use foreign::{no_parent, parent_key};
pub(crate) use generated::Generated;
pub use late::LateRow;
pub use loader::Loader;
pub use returning::Stamp;
pub(crate) use rules::{bind_check, bind_default, bind_domain, without_values};
pub(crate) use table_as::TableAs;

use self::returning::Returning;
use self::rules::Rules;
use self::staging::Staging;
use crate::{Execution, Outcome, names};

/// A bound `INSERT`, `UPDATE` or `DELETE`.
pub(crate) struct Dml {
    rules: Rules,
    returning: Returning,
    /// What the statement needs on its table.
    privileges: Privileges,
    /// Leaving aside what an insert draws.
    is_direct: bool,
    verb: Verb,
}

enum Verb {
    Insert(Box<insert::Insert>),
    Update(Box<update::Update>),
    Delete(Box<delete::Delete>),
}

/// The table that a statement writes.
#[derive(Clone, Copy)]
pub struct Target<'a> {
    pub table: &'a Table,
    /// The places of the columns that an insert gives values for, in order.
    pub given: &'a [usize],
    /// The places of those that an update sets, or `ON CONFLICT DO UPDATE`.
    pub assigned: &'a [usize],
    /// An insert has `ON CONFLICT`, so the order of its rows may decide which it keeps.
    pub passes_conflicts: bool,
}

/// What binding any of them needs.
struct Scope<'s, 'b> {
    catalog: &'s Catalog,
    /// Whether the binder's tables are those of an earlier position.
    is_past: bool,
    extensions: &'s dyn Extensions,
    binder: &'s mut Binder<'b>,
}

impl Dml {
    pub fn bind(
        statement: &Statement,
        (catalog, is_past): (&Catalog, bool),
        extensions: &dyn Extensions,
        binder: &mut Binder<'_>,
    ) -> Result<Self> {
        let scope = &mut Scope { catalog, is_past, extensions, binder };
        let mut dml = match statement {
            Statement::Insert(insert) => insert::bind(insert, scope),
            Statement::Update(update) => update::bind(update, scope),
            Statement::Delete(delete) => delete::bind(delete, scope),
            _ => Err(SqlError::unsupported("this statement")),
        }?;
        if dml.returning.exprs().any(|expr| reads_table(expr, dml.returning.slots)) {
            dml.privileges |= Privileges::SELECT;
        }
        dml.is_direct &= dml.returning.exprs().all(is_brief) && dml.rules.policies.are_brief();
        dml.is_direct &= matches!(dml.verb, Verb::Delete(_))
            || dml.rules.checks.iter().all(|check| is_brief(&check.test));
        dml.is_direct &= !dml.rules.computed.iter().any(BoundIndex::may_be_slow)
            && !dml.rules.generated.iter().any(|it| it.formula.may_be_slow());
        Ok(dml)
    }

    pub fn returning(&self) -> &Returning {
        &self.returning
    }

    pub fn target(&self) -> Target<'_> {
        let given = if let Verb::Insert(it) = &self.verb { &it.layout.given[..] } else { &[] };
        let assigned = match &self.verb {
            Verb::Update(update) => &update.assignments.places[..],
            Verb::Insert(insert) => insert.on_conflict.as_ref().map_or(&[][..], |it| it.assigned()),
            Verb::Delete(_) => &[],
        };
        let passes_conflicts = matches!(&self.verb, Verb::Insert(it) if it.on_conflict.is_some());
        Target { table: &self.rules.table, given, assigned, passes_conflicts }
    }

    /// For a statement whose query was bound against `past`.
    pub fn check_pairing(&self, bound: &Bound, past: &Catalog, today: &Catalog) -> Result<()> {
        let Verb::Insert(insert) = &self.verb else { return Ok(()) };
        let Some(outputs) = insert.outputs_by_place() else { return Ok(()) };
        let Target { table: target, given, .. } = self.target();
        moved::Pairing { outputs, target, given }.check(bound, past, today)
    }

    pub fn counts_stored_rows(&self) -> bool {
        !matches!(&self.verb, Verb::Insert(insert) if insert.on_conflict.is_none())
    }

    pub fn needs_select(&self) -> bool {
        self.privileges.contains(Privileges::SELECT)
    }

    pub fn is_direct(&self) -> bool {
        self.is_direct && !matches!(&self.verb, Verb::Insert(insert) if insert.draws)
    }

    pub fn is_direct_again(&self) -> bool {
        self.is_direct
    }

    /// `bound` is that of its statement.
    pub fn check(&self, catalog: &Catalog, role: RoleId, bound: &Bound) -> Result<()> {
        let table = &self.rules.table;
        if catalog.allows(role, table.id, self.privileges) {
            return Ok(());
        }
        self.privileges.iter().try_for_each(|needed| {
            let places = match (needed, &self.verb) {
                (Privileges::SELECT, _) => {
                    let used = RelationUse { id: table.id, name: String::new(), through: None };
                    let decision = catalog.decide_columns(
                        role,
                        table.id,
                        used.needs(&bound.columns),
                        Route::Direct,
                    );
                    return decision.map_err(|denial| denial.error(&table.name));
                }
                (Privileges::INSERT, Verb::Insert(insert)) => &insert.layout.given[..],
                (_, Verb::Insert(insert)) => {
                    insert.on_conflict.as_ref().map_or(&[][..], |it| it.assigned())
                }
                (_, Verb::Update(update)) => &update.assignments.named,
                (_, Verb::Delete(_)) => &[],
            };
            catalog.check_columns(role, table, needed, places)
        })
    }

    pub fn execute(
        &self,
        catalog: &Catalog,
        bound: &Bound,
        run: &mut Execution<'_>,
    ) -> Result<Outcome> {
        let mut staging = Staging::new((catalog, run.role), &self.rules, Some(&self.returning));
        let env = run.env().for_write(bound);
        let command = match &self.verb {
            Verb::Insert(insert) => insert.stage((run, &env), &mut staging).map(|()| "INSERT 0"),
            Verb::Update(update) => update.stage((run, &env), &mut staging).map(|()| "UPDATE"),
            Verb::Delete(delete) => delete.stage((run, &env), &mut staging).map(|()| "DELETE"),
        }?;
        drop(env);
        run.txn.end_picking();
        staging.write(run)?;
        let (late, moved, has_skipped) = (staging.late.take(), staging.moved, staging.has_skipped);
        let (count, rows) = staging.into_results();
        Ok(Outcome { count: Some(count), rows, late, moved, has_skipped, ..Outcome::of(command) })
    }
}

impl Scope<'_, '_> {
    fn rules(&self, name: &ast::ObjectName) -> Result<Rules> {
        let table = names::relation(self.catalog, self.extensions.search_path(), name)?.as_table();
        let table = table.ok_or_else(|| SqlError::unsupported("writing through a view"))?;
        Rules::new(self.catalog, self.extensions, table)
    }

    /// Puts the table of an `UPDATE` or a `DELETE` in scope.
    fn add_target(&mut self, target: &ast::TableWithJoins) -> Result<(Rules, TableSlots)> {
        let refusal = || SqlError::unsupported(format_args!("writing to {target}"));
        // No table inherits from another, so ONLY is always so.
        let ast::TableFactor::Table {
            name,
            alias,
            args: None,
            with_hints,
            version: None,
            with_ordinality: false,
            partitions,
            json_path: None,
            sample: None,
            index_directives,
            inheritance: _,
        } = &target.relation
        else {
            return Err(refusal());
        };
        let is_plain = target.joins.is_empty()
            && alias.as_ref().is_none_or(|alias| alias.columns.is_empty() && alias.at.is_none())
            && (with_hints.is_empty() && partitions.is_empty() && index_directives.is_empty());
        if !is_plain {
            return Err(refusal());
        }
        let rules = self.rules(name)?;
        let slots = self.add_table(&rules.table, alias.as_ref().map(|alias| &alias.name))?;
        Ok((rules, slots))
    }

    fn add_table(&mut self, table: &Arc<Table>, alias: Option<&ast::Ident>) -> Result<TableSlots> {
        self.binder.add_table(table, &alias.map_or_else(|| table.name.clone(), identifier))
    }
}

/// Whether an expression takes a short time that is known in advance.
fn is_brief(expr: &Expr) -> bool {
    !expr.may_be_slow() && !expr.is_volatile()
}

/// Whether an expression reads a column of the table, hidden ones included.
fn reads_table(expr: &Expr, slots: TableSlots) -> bool {
    let first = slots.column(0).0;
    expr.slots().into_iter().any(|slot| (first..first + slots.width()).contains(&slot.0))
}

/// Where the table's own columns are in a row of slots.
fn columns_of(slots: TableSlots) -> std::ops::Range<usize> {
    slots.column(0).0..slots.position().0
}

/// Whether a query is its body, with no clause but perhaps `WITH`.
pub(crate) fn has_only_with(query: &ast::Query) -> bool {
    matches!(query, ast::Query {
        with: _,
        body: _,
        order_by: None,
        limit_clause: None,
        fetch: None,
        locks,
        for_clause: None,
        settings: None,
        format_clause: None,
        pipe_operators,
    } if locks.is_empty() && pipe_operators.is_empty())
}
