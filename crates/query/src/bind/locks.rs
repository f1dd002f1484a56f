//! `FOR UPDATE` and `FOR SHARE`: which tables they are about, and their keys. The caller locks the rows.

use daybook_value::{Result, SqlError, SqlState, Type};
use sqlparser::ast::{self, LockClause, LockType, NonBlock, TableFactor};

use super::scope::Column;
use super::{Binder, RelationUse, qualified_name};
use crate::{Plan, identifier};

/// A table of `FOR UPDATE` or `FOR SHARE`.
#[derive(Clone, Debug)]
pub struct Locked {
    pub table: RelationUse,
    pub is_exclusive: bool,
    pub may_wait: bool,
}

impl Binder<'_> {
    /// Binds a query that is a whole statement, and so may have `FOR UPDATE`. After its own
    /// columns, the plan then has one for each of [`super::Bound::locked`], with that row's key.
    pub fn statement(&mut self, query: &ast::Query) -> Result<Plan> {
        self.may_lock = true;
        self.query(query)
    }

    /// Call it in the scope of `select`, once its expressions have been bound.
    pub(super) fn locked_keys(
        &mut self,
        select: &ast::Select,
        clause: &LockClause,
    ) -> Result<Vec<Column>> {
        let level = self.level();
        let is_grouped = !level.aggregates.is_empty()
            || select.having.is_some()
            || !matches!(&select.group_by, ast::GroupByExpr::Expressions(by, _) if by.is_empty());
        if is_grouped || select.distinct.is_some() || !level.windows.is_empty() {
            return Err(SqlError::unsupported("FOR UPDATE with DISTINCT, grouping or a window"));
        }
        let LockClause { of, nonblock: None | Some(NonBlock::Nowait), .. } = clause else {
            return Err(
                SqlError::unsupported(clause).with_hint("Wait for the rows, or use NOWAIT.")
            );
        };
        let only = of.as_ref().map(qualified_name).transpose()?.map(|(_, name)| name);
        let mut keys = Vec::new();
        for from in &select.from {
            let later = from.joins.iter().map(|join| (&join.relation, Some(&join.join_operator)));
            let earlier = keys.len();
            for (factor, joined_by) in [(&from.relation, None)].into_iter().chain(later) {
                keys.extend(self.lock(factor, only.as_deref(), clause)?);
                // Such a join carries only columns, and no keys.
                if matches!(joined_by, Some(ast::JoinOperator::FullOuter(_)))
                    && keys.len() > earlier
                {
                    return Err(SqlError::unsupported("FOR UPDATE of a table in a FULL JOIN"));
                }
            }
        }
        if only.is_some() && keys.is_empty() {
            let message = format!("relation in {clause} is not in the FROM clause");
            return Err(SqlError::new(SqlState::UNDEFINED_TABLE, message));
        }
        Ok(keys)
    }

    /// `None` if the clause is not about this part of `FROM`.
    fn lock(
        &mut self,
        factor: &TableFactor,
        only: Option<&str>,
        clause: &LockClause,
    ) -> Result<Option<Column>> {
        let refusal = || SqlError::unsupported("FOR UPDATE of anything but a table");
        let TableFactor::Table { name, alias, args: None, .. } = factor else {
            return if only.is_some() { Ok(None) } else { Err(refusal()) };
        };
        let own = name.0.iter().filter_map(ast::ObjectNamePart::as_ident).cloned();
        let qualifier = alias.as_ref().map_or_else(|| own.collect(), |it| vec![it.name.clone()]);
        let (_, name) = qualified_name(name)?;
        let called = alias.as_ref().map_or(name.clone(), |alias| identifier(&alias.name));
        if only.is_some_and(|only| only != called) {
            return Ok(None);
        }
        let named = self.named_table(&qualifier)?;
        let (slots, id) = named.slots.zip(named.table).ok_or_else(refusal)?;
        let is_it = |used: &&RelationUse| used.id == id && used.through.is_none();
        let table = self.relations.iter().find(is_it).cloned().ok_or_else(refusal)?;
        let is_exclusive = clause.lock_type == LockType::Update;
        self.locked.push(Locked { table, is_exclusive, may_wait: clause.nonblock.is_none() });
        Ok(Some(Column::in_slot("_key", slots.key(), Type::Bytea)))
    }
}
