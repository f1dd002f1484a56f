//! A partial index, or one over expressions, bound.

use daybook_catalog::{Catalog, Index, Table};
use daybook_value::{Dependence, Result, Value};

use super::{BoundFormula, VACUUM, Yield};
use crate::{Expr, Slot, TableSlots};

/// Its slots are places, until it is [`BoundIndex::placed`] in a statement's row.
#[derive(Clone, Debug)]
pub struct BoundIndex {
    pub index: Index,
    pub(crate) parts: Vec<Expr>,
    /// The conditions of its predicate. Each is tried only on the rows that pass those before it.
    pub(crate) predicate: Vec<Expr>,
}

impl BoundIndex {
    /// `None` unless it is [`Index::computed`].
    pub fn bind(catalog: &Catalog, table: &Table, index: &Index) -> Result<Option<Self>> {
        let Some(computed) = &index.computed else { return Ok(None) };
        let bind =
            |formula, wanted| BoundFormula::bind(catalog, table, formula, wanted).map(|it| it.expr);
        let parts = computed.parts.iter().map(|part| bind(&part.formula, Yield::IndexPart));
        let predicate = computed.predicate.as_ref().map(|it| bind(it, Yield::Condition));
        Ok(Some(Self {
            index: index.clone(),
            parts: parts.collect::<Result<_>>()?,
            predicate: predicate.transpose()?.map_or(Vec::new(), Expr::conjuncts),
        }))
    }

    /// Unfinished ones too.
    pub fn all(catalog: &Catalog, table: &Table) -> Result<Vec<Self>> {
        table
            .indexes
            .iter()
            .filter_map(|index| Self::bind(catalog, table, index).transpose())
            .collect()
    }

    /// The same over other slots. `None` if a place that it reads has none.
    pub(crate) fn placed(mut self, slot_of: impl Fn(usize) -> Option<Slot>) -> Option<Self> {
        let moved = |&place: &usize| Some((Slot(place), Expr::Slot(slot_of(place)?)));
        let moves: Vec<_> = self.index.columns.iter().map(moved).collect::<Option<_>>()?;
        self.parts.iter_mut().chain(&mut self.predicate).for_each(|expr| expr.inline(&moves));
        Some(self)
    }

    /// The values in a row's entry, if it has one.
    pub fn values(&self, row: &[Value]) -> Result<Option<Vec<Value>>> {
        let has_entry = crate::expr::all_true(&self.predicate, row, &VACUUM)?;
        has_entry.then(|| Expr::eval_all(&self.parts, row, &VACUUM)).transpose()
    }

    /// That entry's key and value.
    pub fn entry(&self, row: &[Value], row_key: &[u8]) -> Result<Option<(Vec<u8>, Vec<u8>)>> {
        Ok(self.values(row)?.map(|values| {
            let mut key = Vec::new();
            let value = self.index.encode_parts(values.iter(), row_key, &mut key).to_vec();
            (key, value)
        }))
    }

    pub fn may_be_slow(&self) -> bool {
        self.parts.iter().chain(&self.predicate).any(Expr::may_be_slow)
    }

    /// Whether the two give every row the same values.
    pub fn is_alike(&self, other: &Self) -> bool {
        (&self.parts, &self.predicate) == (&other.parts, &other.predicate)
    }

    /// Whether its parts are these, in any order. They are over a table in `slots`.
    pub fn has_parts(&self, slots: TableSlots, written: &[Expr]) -> bool {
        let written: Option<Vec<_>> = written.iter().map(|it| as_formula(it, slots)).collect();
        written.is_some_and(|written| {
            written.iter().all(|it| self.parts.contains(it))
                && self.parts.iter().all(|it| written.contains(it))
        })
    }

    /// Whether every row that passes `condition` is sure to have an entry. An instant without an
    /// offset is read in the zone of the index's own predicate, which it is there to name.
    pub fn covers(&self, slots: TableSlots, condition: Option<&Expr>) -> Result<bool> {
        let own = self.index.computed.as_ref().and_then(|it| it.predicate.as_ref());
        let Some((own, condition)) = own.zip(condition) else {
            return Ok(self.predicate.is_empty());
        };
        let known = condition.clone().in_zone(&own.zone)?.conjuncts();
        let known = Vec::from_iter(known.iter().filter_map(|it| as_formula(it, slots)));
        Ok(self.predicate.iter().all(|wanted| known.iter().any(|it| it.implies(wanted))))
    }
}

/// A statement's expression as a formula would have it, if one could.
fn as_formula(expr: &Expr, slots: TableSlots) -> Option<Expr> {
    let moved = |slot| Some((slot, Expr::Slot(Slot(slots.place(slot)?))));
    let moves: Vec<_> = expr.slots().into_iter().map(moved).collect::<Option<_>>()?;
    let mut expr = (expr.dependence() == Dependence::Immutable).then(|| expr.clone())?;
    expr.inline(&moves);
    expr.fold(&VACUUM);
    Some(expr)
}
