//! `DELETE`.

use daybook_catalog::{Command, Privileges};
use daybook_query::{Env, TableSlots, Target};
use daybook_value::{Result, SqlError};
use sqlparser::ast;

use super::policies::Policies;
use super::returning::Returning;
use super::staging::Staging;
use super::{Dml, Scope, Verb, columns_of, is_brief, reads_table};
use crate::Execution;
use crate::errors::refuse_if;

pub(super) struct Delete {
    pub target: Target,
    slots: TableSlots,
}

pub(super) fn bind(delete: &ast::Delete, scope: &mut Scope<'_, '_>) -> Result<Dml> {
    // A hint is a comment.
    let ast::Delete {
        delete_token: _,
        optimizer_hints: _,
        tables,
        from: ast::FromTable::WithFromKeyword(from),
        on_cluster: None,
        using,
        selection,
        returning,
        output: None,
        order_by,
        limit: None,
        settings: None,
    } = delete
    else {
        return Err(SqlError::unsupported("this form of DELETE"));
    };
    refuse_if(!tables.is_empty() || from.len() != 1, "deleting from several tables")?;
    refuse_if(!order_by.is_empty(), "ORDER BY in DELETE")?;
    let (mut rules, slots) = scope.add_target(&from[0])?;
    let using = using.as_deref().unwrap_or_default();
    let mut target = scope.binder.target(slots, using, selection.as_ref())?;
    let returning = Returning::bind(returning.as_deref(), slots, scope.binder)?;
    returning.exprs().try_for_each(|expr| target.also_read(expr))?;
    let reads = target.conditions().chain(returning.exprs()).any(|expr| reads_table(expr, slots));
    rules.policies = Policies::bind(scope.binder, &rules.table, &[Command::Delete], reads)?;
    target.set_guard(rules.policies.found.clone())?;
    let mut privileges = Privileges::DELETE;
    privileges.set(Privileges::SELECT, selection.is_some() || !using.is_empty());
    let is_direct =
        target.is_point() && target.conditions().all(is_brief) && rules.referrers.is_empty();
    let verb = Verb::Delete(Box::new(Delete { target, slots }));
    Ok(Dml { rules, returning, privileges, is_direct, verb })
}

impl Delete {
    pub fn stage(
        &self,
        (run, env): (&Execution<'_>, &Env<'_>),
        staging: &mut Staging<'_>,
    ) -> Result<()> {
        self.target.for_each(env, &mut |key, row| {
            staging.delete(key, &row[columns_of(self.slots)])?;
            staging.report(run, env, &mut row.to_vec())
        })
    }
}
