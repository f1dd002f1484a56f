//! `INSERT`.

use daybook_catalog::{Command, Privileges, Table};
use daybook_query::limits::RowBytes;
use daybook_query::{Env, Expr, OutputColumn, Plan, TableSlots};
use daybook_value::{Result, SqlError, Value};
use sqlparser::ast;

use super::assignments::{Fill, check_assignable, is_default};
use super::conflict::{OnConflict, Seen};
use super::generated::generate;
use super::policies::{self, Policies};
use super::returning::Returning;
use super::staging::Staging;
use super::{Dml, Scope, Verb, columns_of, has_only_with, reads_table};
use crate::errors::refuse_if;
use crate::{Execution, names};

/// An insert of more rows than this leaves the network's threads.
const DIRECT_ROWS: usize = 16;

pub(super) struct Insert {
    /// Whether a first run may have to wait for its values.
    pub draws: bool,
    pub source: Source,
    /// Whether its query has `AS OF`.
    pub is_from_past: bool,
    names_both_sides: bool,
    pub layout: Layout,
    slots: TableSlots,
    pub on_conflict: Option<OnConflict>,
}

pub(super) enum Source {
    /// One fill for each given column, for each row.
    Values(Vec<Vec<Fill>>),
    Query(Box<Plan>),
}

/// Which columns a statement gives, and what the others get.
pub(super) struct Layout {
    pub given: Vec<usize>,
    /// NULL is left out.
    defaults: Vec<(usize, Fill)>,
}

impl Layout {
    pub fn new(table: &Table, given: Vec<usize>, scope: &Scope<'_, '_>) -> Result<Self> {
        let mut defaults = Vec::new();
        for place in (0..table.columns.len()).filter(|place| !given.contains(place)) {
            match Fill::default_of(&table.columns[place], scope)? {
                Fill::Null => {}
                fill => defaults.push((place, fill)),
            }
        }
        Ok(Self { given, defaults })
    }

    /// Whether rows get the same defaults in whatever order they are completed.
    pub fn is_order_free(&self) -> bool {
        self.defaults.iter().all(|(_, fill)| fill.as_expr().is_some_and(|expr| !expr.is_volatile()))
    }

    /// Fills in the defaults of a row that has its given columns, and tests it.
    #[inline]
    pub fn complete(
        &self,
        row: &mut [Value],
        (run, env): (&Execution<'_>, &Env<'_>),
        staging: &mut Staging<'_>,
    ) -> Result<()> {
        let mut bytes = RowBytes::default();
        for (place, fill) in &self.defaults {
            row[*place] = bytes.add(fill.eval(*place, &[], (run, env), staging)?)?;
        }
        generate(&staging.rules.generated, row, staging)?;
        policies::require(&staging.rules.policies.inserted, (staging.table(), row), env)?;
        staging.test(run, env, row)
    }
}

pub(super) fn bind(insert: &ast::Insert, scope: &mut Scope<'_, '_>) -> Result<Dml> {
    let mut rules = scope.rules(table_name(insert)?)?;
    let table = &rules.table;
    let named = insert.columns.iter().map(names::bare).collect::<Result<Vec<_>>>()?;
    let mut given = names::places(table, named)?;
    let source = bind_source(insert, table, &mut given, scope)?;
    let layout = Layout::new(table, given, scope)?;

    let slots = scope.add_table(table, insert.table_alias.as_ref().map(|alias| &alias.alias))?;
    let returning = Returning::bind(insert.returning.as_deref(), slots, scope.binder)?;
    let on_conflict = insert.on.as_ref().map(|on| OnConflict::bind(on, &rules, slots, scope));
    let on_conflict = on_conflict.transpose()?;
    let mut present = returning.exprs().chain(on_conflict.iter().flat_map(OnConflict::exprs));
    let is_mixed = scope.is_past && present.any(Expr::has_subquery);
    refuse_if(is_mixed, "AS OF beside a subquery in ON CONFLICT or RETURNING")?;
    drop(present);
    let privileges =
        Privileges::INSERT | on_conflict.as_ref().map_or(Privileges::empty(), |on| on.privileges);
    let reads = privileges.contains(Privileges::SELECT)
        || returning.exprs().any(|it| reads_table(it, slots));
    let commands = &[Command::Insert, Command::Update]
        [..=usize::from(privileges.contains(Privileges::UPDATE))];
    rules.policies = Policies::bind(scope.binder, table, commands, reads)?;
    let all_fills = |test: fn(&Fill) -> bool| {
        matches!(&source, Source::Values(rows)
            if rows.len() <= DIRECT_ROWS && rows.iter().flatten().all(test))
            && layout.defaults.iter().all(|(_, fill)| test(fill))
    };
    let is_direct =
        all_fills(Fill::is_brief_again) && on_conflict.as_ref().is_none_or(|on| on.is_brief);
    let draws = !all_fills(Fill::is_brief);
    let names_both_sides = super::moved::names_both_sides(insert);
    let insert = Insert {
        source,
        is_from_past: scope.is_past,
        names_both_sides,
        layout,
        slots,
        on_conflict,
        draws,
    };
    let verb = Verb::Insert(Box::new(insert));
    Ok(Dml { rules, returning, privileges, is_direct, verb })
}

/// Refuses other dialects' clauses. A hint is a comment.
fn table_name(insert: &ast::Insert) -> Result<&ast::ObjectName> {
    match insert {
        ast::Insert {
            insert_token: _,
            optimizer_hints: _,
            or: None,
            ignore: false,
            into: _,
            table: ast::TableObject::TableName(name),
            table_alias: _,
            columns: _,
            by_name: false,
            overwrite: false,
            source: _,
            assignments,
            partitioned: None,
            after_columns,
            overriding: None | Some(ast::InsertOverriding::System),
            has_table_keyword: false,
            on: _,
            returning: _,
            output: None,
            replace_into: false,
            priority: None,
            insert_alias: None,
            settings: None,
            format_clause: None,
            multi_table_insert_type: None,
            multi_table_into_clauses,
            multi_table_when_clauses,
            multi_table_else_clause: None,
        } if assignments.is_empty()
            && after_columns.is_empty()
            && multi_table_into_clauses.is_empty()
            && multi_table_when_clauses.is_empty() =>
        {
            Ok(name)
        }
        _ => Err(SqlError::unsupported("this form of INSERT")),
    }
}

/// With no list of columns, `given` becomes as many as the source has.
fn bind_source(
    insert: &ast::Insert,
    table: &Table,
    given: &mut Vec<usize>,
    scope: &mut Scope<'_, '_>,
) -> Result<Source> {
    let Some(query) = &insert.source else {
        refuse_if(!given.is_empty(), "DEFAULT VALUES after a list of columns")?;
        return Ok(Source::Values(vec![Vec::new()]));
    };
    let is_listed = !given.is_empty();
    if !is_listed {
        given.extend(0..table.columns.len());
    }
    let check = |place: usize| check_assignable(&table.columns[place], insert.overriding.is_some());
    let Some(values) = plain_values(query).filter(|_| !scope.is_past) else {
        let types: Vec<_> = given.iter().map(|&place| table.columns[place].ty).collect();
        let plan = scope.binder.query_as(query, &types)?;
        fit(given, plan.columns().len(), is_listed)?;
        given.iter().copied().try_for_each(check)?;
        return Ok(Source::Query(Box::new(plan)));
    };
    fit(given, values.rows.first().map_or(0, |row| row.content.len()), is_listed)?;
    let mut rows = Vec::with_capacity(values.rows.len());
    for row in &values.rows {
        if row.content.len() != given.len() {
            return Err(SqlError::syntax("VALUES lists must all be the same length"));
        }
        let fills = row.content.iter().zip(&*given).map(|(value, &place)| {
            if is_default(value) {
                return Fill::default_of(&table.columns[place], scope);
            }
            check(place)?;
            scope.binder.expr_as(value, table.columns[place].ty).map(Fill::Expr)
        });
        rows.push(fills.collect::<Result<_>>()?);
    }
    Ok(Source::Values(rows))
}

fn fit(given: &mut Vec<usize>, values: usize, is_listed: bool) -> Result<()> {
    if values > given.len() {
        return Err(SqlError::syntax("INSERT has more expressions than target columns"));
    }
    if values < given.len() && is_listed {
        return Err(SqlError::syntax("INSERT has more target columns than expressions"));
    }
    given.truncate(values);
    Ok(())
}

fn plain_values(query: &ast::Query) -> Option<&ast::Values> {
    let ast::SetExpr::Values(values) = &*query.body else { return None };
    (query.with.is_none() && has_only_with(query)).then_some(values)
}

impl Insert {
    /// Its query's columns, if only their order says where each goes.
    pub fn outputs_by_place(&self) -> Option<&[OutputColumn]> {
        match &self.source {
            Source::Query(plan) if !self.names_both_sides => Some(plan.columns()),
            _ => None,
        }
    }

    pub fn stage(
        &self,
        (run, env): (&Execution<'_>, &Env<'_>),
        staging: &mut Staging<'_>,
    ) -> Result<()> {
        let columns = columns_of(self.slots);
        let mut slots = Vec::new();
        slots.resize_with(columns.start + self.slots.width(), Value::default);
        let mut seen = Seen::default();
        // Each row overwrites the same places of `slots`, and the others stay NULL.
        let mut add = |slots: &mut [Value], staging: &mut Staging<'_>| {
            let row = &mut slots[columns.clone()];
            self.layout.complete(row, (run, env), staging)?;
            if let Some(on_conflict) = &self.on_conflict
                && on_conflict.resolve(row, &mut seen, (run, env), staging)?
            {
                return Ok(());
            }
            staging.insert(run, row)?;
            staging.report(run, env, slots)
        };
        match &self.source {
            Source::Values(rows) => rows.iter().try_for_each(|fills| {
                let mut bytes = RowBytes::default();
                for (fill, &place) in fills.iter().zip(&self.layout.given) {
                    let value = fill.eval(place, &[], (run, env), staging)?;
                    slots[columns.start + place] = bytes.add(value)?;
                }
                add(&mut slots, staging)
            }),
            Source::Query(plan) => {
                let mut sink = |values: &[Value]| {
                    for (value, &place) in values.iter().zip(&self.layout.given) {
                        value.check_limits()?;
                        slots[columns.start + place] = value.clone();
                    }
                    add(&mut slots, staging)
                };
                run.query(plan, env, &mut sink)
            }
        }
    }
}
