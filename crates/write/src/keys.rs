//! Writing the system's own keys.

use daybook_catalog::Catalog;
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

/// Returns whether the two differ.
pub(crate) fn write_catalog(txn: &mut Transaction, old: &Catalog, new: &Catalog) -> Result<bool> {
    let changes = new.changes_since(old);
    changes
        .into_iter()
        .try_fold(false, |_, change| set(txn, change.key, change.value).map(|_| true))
}
