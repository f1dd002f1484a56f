//! The keys whose duplicates an `ON CONFLICT` handles.

use daybook_catalog::encode_key;
use daybook_format::Space;
use daybook_query::{Binder, BoundIndex, ConflictTarget, Expr, TableSlots, identifier};
use daybook_value::{Result, SqlError, SqlState, Value};
use smallvec::SmallVec;
use sqlparser::ast;

use super::foreign::key_over;
use super::rules::Rules;
use super::staging::Staging;
use crate::errors::refuse_if;
use crate::names;

/// The table's own space, or those of unique indexes.
pub(super) struct Arbiters(Vec<Space>);

impl Arbiters {
    pub fn bind(
        target: Option<&ast::ConflictTarget>,
        (rules, slots): (&Rules, TableSlots),
        binder: &mut Binder<'_>,
    ) -> Result<Self> {
        let table = &rules.table;
        Ok(Self(match target {
            None => {
                let computed = enforced(rules).map(|bound| bound.index.space);
                table.enforced_keys().map(|key| key.space).chain(computed).collect()
            }
            Some(ast::ConflictTarget::Columns { columns, predicate }) => {
                infer(&ConflictTarget::of(columns, predicate.as_ref()), (rules, slots), binder)?
            }
            Some(ast::ConflictTarget::OnConstraint(name)) => {
                let wanted = names::bare(name)?;
                let mut keys = table.enforced_keys();
                let named = keys.find(|key| key.constraint.is_some() && key.name == wanted);
                let named = named.ok_or_else(|| names::no_constraint(table, &wanted))?;
                binder.use_columns(table, named.places);
                vec![named.space]
            }
        }))
    }

    /// Those that no other row may share with this one.
    pub fn keys(&self, row: &[Value], staging: &Staging<'_>) -> Result<SmallVec<[Vec<u8>; 2]>> {
        let mut keys = SmallVec::new();
        for &space in &self.0 {
            let Some(bound) = staging.rules.formulas_of(space) else {
                keys.extend(
                    staging.table().places_of(space).and_then(|it| key_over(space, it, row)),
                );
                continue;
            };
            let values = bound.values(row).map_err(|error| staging.index_failure(bound, error))?;
            if let Some(values) = values.filter(|values| !values.iter().any(Value::is_null)) {
                let mut key = Vec::new();
                encode_key(space, &values, &mut key);
                keys.push(key);
            }
        }
        Ok(keys)
    }
}

fn enforced(rules: &Rules) -> impl Iterator<Item = &BoundIndex> {
    rules.computed.iter().filter(|bound| bound.index.unique && bound.index.valid)
}

/// Every unique key that is over just those parts, and has all the rows that the predicate admits.
fn infer(
    target: &ConflictTarget<'_>,
    (rules, slots): (&Rules, TableSlots),
    binder: &mut Binder<'_>,
) -> Result<Vec<Space>> {
    let (table, mut parts) = (&rules.table, Vec::new());
    for written in &target.parts {
        if let ast::Expr::Identifier(name) = written {
            names::place(table, &identifier(name))?;
        }
        let part = binder.expr(written)?.expr;
        if !parts.contains(&part) {
            parts.push(part);
        }
    }
    let predicate = target.predicate.map(|written| binder.condition(written)).transpose()?;
    let has_subquery = parts.iter().chain(&predicate).any(Expr::has_subquery);
    refuse_if(has_subquery, "a subquery in a conflict target")?;
    // Which indexes are meant would depend on its value.
    if parts.iter().chain(&predicate).any(|it| it.any(|term| matches!(term, Expr::Param(_)))) {
        return Err(SqlError::unsupported("a parameter in a conflict target")
            .with_hint("Write the constant there, as the index has it."));
    }
    let places: Option<Vec<_>> = parts.iter().map(|part| slots.place(part.as_slot()?)).collect();
    let plain = places.iter().flat_map(|places| table.unique_keys_over(places));
    let mut spaces = Vec::from_iter(plain.map(|(space, _)| space));
    for bound in enforced(rules).filter(|bound| bound.has_parts(slots, &parts)) {
        spaces.extend(bound.covers(slots, predicate.as_ref())?.then_some(bound.index.space));
    }
    if spaces.is_empty() {
        let message = "there is no unique constraint matching the ON CONFLICT specification";
        return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
    }
    Ok(spaces)
}
