//! `FOR UPDATE`: which tables it needs the privilege on. The caller takes the turn on the rows.

use daybook_value::{Result, SqlError, SqlState};
use sqlparser::ast::{self, LockClause, LockType, SetExpr, TableFactor};

use super::{Binder, qualified_name};
use crate::{Plan, identifier};

impl Binder<'_> {
    /// Binds a query that is a whole statement, and so may have `FOR UPDATE`.
    pub fn statement(&mut self, query: &ast::Query) -> Result<Plan> {
        if query.locks.is_empty() {
            return self.query(query);
        }
        let select = match &*query.body {
            SetExpr::Select(select)
                if select.distinct.is_none()
                    && matches!(&select.group_by, ast::GroupByExpr::Expressions(by, _) if by.is_empty()) =>
            {
                select
            }
            _ => return Err(SqlError::unsupported("FOR UPDATE with DISTINCT, GROUP BY or UNION")),
        };
        let plan = self.query(&ast::Query { locks: Vec::new(), ..query.clone() })?;
        for lock in &query.locks {
            let LockClause { lock_type: LockType::Update, of, nonblock: None } = lock else {
                return Err(SqlError::unsupported(lock).with_hint("Use a plain FOR UPDATE."));
            };
            let only = of.as_ref().map(qualified_name).transpose()?.map(|(_, name)| name);
            let joined =
                select.from.iter().flat_map(|from| from.joins.iter().map(|it| &it.relation));
            let mut is_found = only.is_none();
            for factor in select.from.iter().map(|from| &from.relation).chain(joined) {
                is_found |= self.lock(factor, only.as_deref())?;
            }
            if !is_found {
                let message = format!("relation in {lock} is not in the FROM clause");
                return Err(SqlError::new(SqlState::UNDEFINED_TABLE, message));
            }
        }
        Ok(plan)
    }

    /// Whether the clause is about this part of `FROM`.
    fn lock(&mut self, factor: &TableFactor, only: Option<&str>) -> Result<bool> {
        let refusal = || SqlError::unsupported("FOR UPDATE of anything but a table");
        let TableFactor::Table { name, alias, args: None, .. } = factor else {
            return if only.is_some() { Ok(false) } else { Err(refusal()) };
        };
        let (_, name) = qualified_name(name)?;
        let called = alias.as_ref().map_or(name.clone(), |alias| identifier(&alias.name));
        if only.is_some_and(|only| only != called) {
            return Ok(false);
        }
        let is_it = |used: &&super::RelationUse| used.name == name && used.through.is_none();
        let used = self.relations.iter().find(is_it).cloned();
        let table = used.filter(|used| self.catalog().table_by_id(used.id).is_some());
        self.locked.push(table.ok_or_else(refusal)?);
        Ok(true)
    }
}
