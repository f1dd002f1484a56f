//! `RETURNING` values that may be read from the committed row, so that they cause no conflict.

use std::sync::Arc;

use daybook_catalog::Table;
use daybook_format::Step;
use daybook_projection::Transaction;
use daybook_store::Reader;
use daybook_value::{Result, SqlError, Value};

/// An offer from an update of one row that returns bare columns: if its result is held until the
/// commit, the update need not depend on the values that it returns.
#[derive(Clone, Debug)]
pub struct LateRow {
    pub(super) table: Arc<Table>,
    pub(super) key: Vec<u8>,
    /// The update's rebase, were there no `RETURNING`.
    pub(super) steps: Vec<Step>,
    /// Each column of the result that shows one of the table's, with that one's place.
    pub(super) columns: Arc<[(usize, usize)]>,
}

impl LateRow {
    /// Takes the offer, in a transaction that has run this statement and no other. If it returns
    /// true, the result is untrue until [`LateRow::values`] have replaced it.
    pub fn accept(&self, txn: &mut Transaction) -> bool {
        txn.loosen_rebase(&self.key, self.steps.clone())
    }

    /// The result's values by column, from a reader at the position of the commit.
    pub fn values(&self, committed: &dyn Reader) -> Result<Vec<(usize, Value)>> {
        let stored = committed.get(&self.key)?;
        let stored = stored.ok_or_else(|| SqlError::internal("an updated row is missing"))?;
        let mut row = Vec::new();
        self.table.decode(&self.key, &stored.value, None, &mut row)?;
        Ok(self.columns.iter().map(|&(column, place)| (column, row[place].clone())).collect())
    }
}
