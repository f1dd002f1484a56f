//! Rows that a transaction puts back after its own `TRUNCATE` has moved the table.
//!
//! They are updates, as after a `DELETE`. The entry must say so itself, since the rows that they
//! replace expire first.

use daybook_catalog::{Catalog, Table};
use daybook_format::{Position, Space};
use daybook_store::Reader;
use daybook_value::Result;

use crate::Execution;

/// Whether `key` is of the table's primary key, and had a row in the space that was left behind.
#[inline]
pub(super) fn was_left_behind(
    run: &Execution<'_>,
    (catalog, table): (&Catalog, &Table),
    key: &[u8],
) -> Result<bool> {
    if table.moved_to.is_none() || catalog.version() != Position::UNCOMMITTED {
        return Ok(false);
    }
    let committed = run.writer.catalogs.of(run.txn.snapshot())?;
    let Some(old) = committed.table_by_id(table.id).filter(|old| old.space() != table.space())
    else {
        return Ok(false);
    };
    match (old.primary_key(), table.primary_key()) {
        (Some((_, from, old_places)), Some((_, to, places)))
            if Space::of(key) == Some(to) && old.keys_alike(old_places, table, places) =>
        {
            let key = [&from.prefix(), &key[Space::PREFIX_BYTES..]].concat();
            // The transaction depends on the key, but what it wrote there itself never counted.
            run.txn.get(&key)?;
            Ok(run.txn.snapshot().get(&key)?.is_some())
        }
        _ => Ok(false),
    }
}
