//! `RETURNING` values that may be read from the committed row, so that they cause no conflict.

use std::sync::Arc;
use std::time::Duration;

use daybook_catalog::Table;
use daybook_format::protocol::{Answer, Query};
use daybook_format::{Entry, Position, Step};
use daybook_projection::{Projection, Transaction};
use daybook_store::Reader;
use daybook_value::{Result, SqlError, Value};

use crate::read_error;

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

    /// The result's values by column, once the entry at `position` has been applied.
    pub async fn values(
        &self,
        projection: &Projection,
        position: Position,
        wait_limit: Duration,
    ) -> Result<Vec<(usize, Value)>> {
        let stored = match projection.view().at(position) {
            Ok(committed) => committed.get(&self.key)?.map(|it| it.value.to_vec()),
            // The horizon has passed it already.
            Err(_) => self.logged(projection, position, wait_limit).await?,
        };
        let stored = stored.ok_or_else(|| SqlError::internal("an updated row is missing"))?;
        let mut row = Vec::new();
        self.table.decode(&self.key, &stored, None, &mut row)?;
        Ok(self.columns.iter().map(|&(column, place)| (column, row[place].clone())).collect())
    }

    async fn logged(
        &self,
        projection: &Projection,
        last: Position,
        wait_limit: Duration,
    ) -> Result<Option<Vec<u8>>> {
        let after = last.previous();
        let answer = projection.ask_log(Query::Entries { after, last }, wait_limit).await;
        let Answer::Entries(stretch) = answer.map_err(read_error)? else { return Ok(None) };
        let is_sound = (stretch.before.position, stretch.after.position) == (after, last)
            && stretch.entries.chain(stretch.before) == Ok(stretch.after);
        let Some(bytes) = stretch.entries.entries().next().filter(|_| is_sound) else {
            return Ok(None);
        };
        let mut writes = Entry::decode(bytes?)?.body.writes();
        Ok(writes.find(|write| write.key == self.key).map(|write| write.value.to_vec()))
    }
}
