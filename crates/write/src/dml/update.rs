//! `UPDATE`.

use daybook_catalog::{Command, Privileges};
use daybook_query::{Env, Target};
use daybook_value::{Result, SqlError};
use sqlparser::ast;

use super::assignments::{Assignments, Fill};
use super::point::Point;
use super::policies::Policies;
use super::returning::Returning;
use super::staging::Staging;
use super::{Dml, Scope, Verb, is_brief, reads_table};
use crate::Execution;
use crate::errors::refuse_if;

pub(super) struct Update {
    pub target: Target,
    pub assignments: Assignments,
    /// The quicker way, for one row by its key.
    point: Option<Point>,
}

pub(super) fn bind(update: &ast::Update, scope: &mut Scope<'_, '_>) -> Result<Dml> {
    // A hint is a comment.
    let ast::Update {
        update_token: _,
        optimizer_hints: _,
        table,
        on_cluster: None,
        assignments,
        from,
        selection,
        returning,
        output: None,
        or: None,
        order_by,
        limit: None,
        settings: None,
    } = update
    else {
        return Err(SqlError::unsupported("this form of UPDATE"));
    };
    refuse_if(!order_by.is_empty(), "ORDER BY in UPDATE")?;
    let from = match from {
        None => &[][..],
        Some(ast::UpdateTableFromKind::AfterSet(from)) => from,
        Some(_) => return Err(SqlError::syntax("FROM must follow SET")),
    };
    let (mut rules, slots) = scope.add_target(table)?;
    let mut target = scope.binder.target(slots, from, selection.as_ref())?;
    let assignments = Assignments::bind(assignments, (&rules, slots), scope)?;
    let returning = Returning::bind(returning.as_deref(), slots, scope.binder)?;
    assignments.exprs().chain(returning.exprs()).try_for_each(|expr| target.also_read(expr))?;

    let exprs = target.conditions().chain(assignments.exprs()).chain(returning.exprs());
    let reads = { exprs }.any(|expr| reads_table(expr, slots));
    rules.policies = Policies::bind(scope.binder, &rules.table, &[Command::Update], reads)?;
    target.set_guard(rules.policies.found.clone())?;

    let picks = selection.is_some() || !from.is_empty();
    let mut privileges = Privileges::UPDATE;
    privileges.set(Privileges::SELECT, picks || assignments.exprs().any(|e| reads_table(e, slots)));
    let is_direct = target.is_point()
        && target.conditions().all(is_brief)
        && assignments.fills.iter().all(Fill::is_brief)
        && !rules.is_referred_to(&assignments.places);
    let point = Point::plan(&rules, &target, &assignments, &returning);
    let verb = Verb::Update(Box::new(Update { target, assignments, point }));
    Ok(Dml { rules, returning, privileges, is_direct, verb })
}

impl Update {
    pub fn stage(
        &self,
        (run, env): (&Execution<'_>, &Env<'_>),
        staging: &mut Staging<'_>,
    ) -> Result<()> {
        if let Some(point) = &self.point
            && point.try_stage(&self.target, &self.assignments, (run, env), staging)?
        {
            return Ok(());
        }
        self.target.for_each(env, &mut |key, old| {
            self.assignments.stage(key, old, (run, env), staging).map(drop)
        })
    }
}
