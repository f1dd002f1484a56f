//! `ON CONFLICT`.

use std::collections::BTreeSet;

use daybook_catalog::{Privileges, Table};
use daybook_format::{DecodeError, Position, Space};
use daybook_query::{Env, Expr, TableSlots};
use daybook_store::{Reader, Version};
use daybook_value::{Result, SqlError, SqlState, Value};
use sqlparser::ast;

use super::arbiters::Arbiters;
use super::assignments::{Assignments, Fill};
use super::holders::holder;
use super::rules::Rules;
use super::staging::Staging;
use super::{Scope, columns_of, is_brief};
use crate::Execution;

pub(super) struct OnConflict {
    arbiters: Arbiters,
    /// `None` for `DO NOTHING`.
    update: Option<DoUpdate>,
    pub privileges: Privileges,
    pub is_brief: bool,
}

struct DoUpdate {
    assignments: Assignments,
    condition: Option<Expr>,
    existing: TableSlots,
    excluded: TableSlots,
    /// Whether an expression reads a hidden column of the existing row.
    reads_hidden: bool,
}

/// What the statement's earlier rows did, which the transaction does not show yet.
#[derive(Default)]
pub(super) struct Seen {
    /// The arbiters' keys of the rows that it inserted or updated.
    claimed: BTreeSet<Vec<u8>>,
    /// The keys that the updated rows had.
    updated: BTreeSet<Vec<u8>>,
}

impl OnConflict {
    pub fn updates(&self) -> bool {
        self.update.is_some()
    }

    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        self.update.iter().flat_map(|update| update.assignments.exprs().chain(&update.condition))
    }

    /// The places that `DO UPDATE` names.
    pub fn assigned(&self) -> &[usize] {
        self.update.as_ref().map_or(&[], |update| &update.assignments.named)
    }

    pub fn bind(
        written: &ast::OnInsert,
        rules: &Rules,
        existing: TableSlots,
        scope: &mut Scope<'_, '_>,
    ) -> Result<Self> {
        let ast::OnInsert::OnConflict(ast::OnConflict { conflict_target, action }) = written else {
            return Err(SqlError::unsupported("ON DUPLICATE KEY UPDATE"));
        };
        let table = &rules.table;
        let arbiters = Arbiters::bind(conflict_target.as_ref(), (rules, existing), scope.binder)?;
        let mut privileges = Privileges::empty();
        privileges.set(Privileges::SELECT, conflict_target.is_some());
        let ast::OnConflictAction::DoUpdate(ast::DoUpdate { assignments, selection }) = action
        else {
            return Ok(Self { arbiters, update: None, privileges, is_brief: true });
        };
        if conflict_target.is_none() {
            return Err(SqlError::syntax(
                "ON CONFLICT DO UPDATE needs columns or a constraint name",
            ));
        }
        let excluded = scope.binder.add_qualified_table(table, "excluded")?;
        let assignments = Assignments::bind(assignments, (rules, existing), scope)?;
        let condition = selection.as_ref().map(|test| scope.binder.condition(test)).transpose()?;
        let is_brief = assignments.fills.iter().all(Fill::is_brief)
            && condition.iter().all(is_brief)
            && !rules.is_referred_to(&assignments.places);
        let mut read = assignments.exprs().chain(&condition).flat_map(Expr::slots);
        let reads_hidden =
            read.any(|slot| (existing.position()..excluded.column(0)).contains(&slot));
        drop(read);
        let update = Some(DoUpdate { assignments, condition, existing, excluded, reads_hidden });
        Ok(Self { arbiters, update, privileges: privileges | Privileges::UPDATE, is_brief })
    }

    /// Deals with a proposed row if it conflicts. If not, returns false for the caller to insert it.
    pub fn resolve(
        &self,
        proposed: &[Value],
        seen: &mut Seen,
        (run, env): (&Execution<'_>, &Env<'_>),
        staging: &mut Staging<'_>,
    ) -> Result<bool> {
        let table = staging.table();
        let keys = self.arbiters.keys(proposed, staging)?;
        for key in &keys {
            if seen.claimed.contains(key) {
                let message = "ON CONFLICT DO UPDATE command cannot affect row a second time";
                let twice = || SqlError::new(SqlState::CARDINALITY_VIOLATION, message);
                return if self.update.is_some() { Err(twice()) } else { Ok(true) };
            }
            let Some(found) = holder(run.txn, table, key)? else { continue };
            let Some(update) = &self.update else {
                staging.has_skipped = true;
                return Ok(true);
            };
            let (key, found) = row_behind(run, table, key.clone(), found)?;
            // An updated row has given this key up, or it would be claimed.
            if seen.updated.contains(&key) {
                continue;
            }
            let old = update.slots(run, table, &key, &found, proposed)?;
            if let Some(test) = &staging.rules.policies.found {
                test.require(
                    (table, &old[columns_of(update.existing)]),
                    " (USING expression)",
                    env,
                )?;
            }
            if Expr::all_hold(update.condition.as_slice(), &old, env)? {
                let new = update.assignments.stage(&key, &old, (run, env), staging)?;
                seen.claimed
                    .extend(self.arbiters.keys(&new[columns_of(update.existing)], staging)?);
                seen.updated.insert(key);
            } else {
                staging.has_skipped = true;
            }
            return Ok(true);
        }
        seen.claimed.extend(keys);
        Ok(false)
    }
}

impl DoUpdate {
    /// The row of slots that its expressions read.
    fn slots(
        &self,
        run: &Execution<'_>,
        table: &Table,
        key: &[u8],
        found: &Version,
        proposed: &[Value],
    ) -> Result<Vec<Value>> {
        let mut slots = vec![Value::Null; self.existing.column(0).0];
        table.decode(key, &found.value, None, &mut slots)?;
        slots.resize(self.excluded.column(0).0 + self.excluded.width(), Value::Null);
        slots[columns_of(self.excluded)].clone_from_slice(proposed);
        if self.reads_hidden && found.position != Position::UNCOMMITTED {
            let stamp = run.txn.stamp(found.position)?;
            slots[self.existing.position().0] = Value::Int(found.position.get().cast_signed());
            slots[self.existing.time().0] = Value::TimestampTz(stamp.time.into());
            let label = daybook_query::label_values(&stamp.actor, &stamp.reason);
            for (slot, value) in self.existing.label().into_iter().zip(label) {
                slots[slot.0] = value;
            }
        }
        Ok(slots)
    }
}

/// The row that a key of the table, or an entry of a unique index, stands for.
fn row_behind(
    run: &Execution<'_>,
    table: &Table,
    key: Vec<u8>,
    found: Version,
) -> Result<(Vec<u8>, Version)> {
    let Some(index) = Space::of(&key).and_then(|space| table.index(space)) else {
        return Ok((key, found));
    };
    let mut row_key = Vec::new();
    table.row_key(index, &key, &found.value, &mut row_key)?;
    let row = run.txn.get(&row_key)?.ok_or(DecodeError::Invalid("index entry"))?;
    Ok((row_key, row))
}
