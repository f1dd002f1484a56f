//! Writing the system's own keys.

use daybook_catalog::{Catalog, spaces};
use daybook_format::Space;
use daybook_projection::Transaction;
use daybook_store::Reader;
use daybook_value::Result;

use crate::errors::write_error;

/// Gives a key a value, or removes it. Returns whether it had one.
pub(crate) fn set(txn: &mut Transaction, key: Vec<u8>, value: Option<Vec<u8>>) -> Result<bool> {
    let old = txn.get(&key)?;
    let existed = old.is_some();
    let written = match (old, value) {
        (_, Some(value)) => txn.put(key, value),
        (Some(old), None) => txn.delete(key, old.value),
        (None, None) => Ok(()),
    };
    written.map(|()| existed).map_err(write_error)
}

/// The key which says that an index was dropped before it was valid.
pub(crate) fn abandoned(index: Space) -> Vec<u8> {
    [spaces::ABANDONED.prefix(), index.prefix()].concat()
}

/// Returns whether the two differ.
pub(crate) fn write_catalog(
    txn: &mut Transaction,
    old: &Catalog,
    new: &mut Catalog,
) -> Result<bool> {
    for table in new.touched_since(old).into_iter().filter_map(|id| old.table_by_id(id)) {
        for index in table.indexes.iter().filter(|index| !index.valid) {
            if new.table_by_id(table.id).and_then(|table| table.index(index.space)).is_none() {
                set(txn, abandoned(index.space), Some(Vec::new()))?;
            }
        }
    }
    let changes = new.changes_since(old);
    new.measure(&changes);
    changes
        .into_iter()
        .try_fold(false, |_, change| set(txn, change.key, change.value).map(|_| true))
}
