//! Whether a row has a value of a unique key. An entry of an index counts only if its row agrees:
//! see [`Table::has_entry`].

use daybook_catalog::Table;
use daybook_format::{Position, Space};
use daybook_projection::Transaction;
use daybook_store::{Reader, Snapshot, Version};
use daybook_value::Result;

/// The row or the entry at `key`, which is in the table's own space or a unique index's.
pub(super) fn holder(txn: &Transaction, table: &Table, key: &[u8]) -> Result<Option<Version>> {
    match txn.get(key)? {
        Some(found) if is_stray(txn.snapshot(), table, key, &found)? => Ok(None),
        found => Ok(found),
    }
}

/// Whether there is a [`holder`]. If there is, others may update it without a conflict.
/// For `rows`, see [`Transaction::exists`].
pub(super) fn is_held(
    txn: &Transaction,
    table: &Table,
    key: &[u8],
    rows: Option<usize>,
) -> Result<bool> {
    let exists = txn.exists(key, rows)?;
    if exists
        && Space::of(key) != Some(table.space())
        && let Some(entry) = txn.snapshot().get(key)?
        && is_stray(txn.snapshot(), table, key, &entry)?
    {
        return Ok(holder(txn, table, key)?.is_some());
    }
    Ok(exists)
}

/// Whoever changes the answer writes the entry, so the read of its row is not recorded.
pub(crate) fn is_stray(at: &Snapshot, table: &Table, key: &[u8], found: &Version) -> Result<bool> {
    let is_stored = ![Position::UNCOMMITTED, Position::SPECULATIVE].contains(&found.position);
    let index = Space::of(key).and_then(|space| table.index(space));
    let Some(index) = index.filter(|_| is_stored) else { return Ok(false) };
    let mut row_key = Vec::new();
    table.row_key(index, key, &found.value, &mut row_key)?;
    let Some(row) = at.get(&row_key)? else { return Ok(true) };
    Ok(!table.has_entry((&row_key, &row.value), index, key)?)
}
