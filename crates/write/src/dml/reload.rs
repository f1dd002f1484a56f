//! Rows that a transaction puts back after its own `TRUNCATE` has moved the table.
//!
//! They are updates, as after a `DELETE`. The entry must say so itself, since the rows that they
//! replace expire first.

use daybook_catalog::Table;
use daybook_format::Space;
use daybook_value::Result;

use crate::Execution;

/// Where the committed rows have the keys of `space`, if that is the primary key's and the
/// transaction has left them behind.
pub(crate) fn left_behind(
    run: &Execution<'_>,
    table: &Table,
    space: Option<Space>,
) -> Result<Option<Space>> {
    let key = table.moved_to.and_then(|_| table.declared_primary_key());
    let Some(key) = key.filter(|key| Some(key.space) == space) else { return Ok(None) };
    let committed = run.writer.catalogs.of(run.txn.snapshot())?;
    let old = committed.table_by_id(table.id).filter(|old| old.space() != table.space());
    Ok(old.and_then(|old| {
        let (_, from, places) = old.primary_key()?;
        old.keys_alike(places, table, key.places).then_some(from)
    }))
}
