//! A dump that a release before 0.4.0 began. Its parts are not chained, so a loaded part whose
//! first line has changed looks like one that was never sent.

use daybook_client::ClientError;
use daybook_value::quote_literal;

use super::reader::{Item, Kind};
use crate::import::error::ImportError;
use crate::import::server::Server;

/// Refuses unless the table has had no row since the last part that was recognised, at `position`.
/// Others may have added rows if no import did, and the table's key would refuse the dump's own.
pub async fn check_rest_is_new(
    server: &mut Server,
    next: &Item,
    (position, series): (u64, &str),
) -> Result<(), ImportError> {
    let Some(table) = next.table() else { return Ok(()) };
    let rows = format!("{} WHERE _position > {position}", crate::table_in_sql(&table));
    let parts = format!(
        "daybook.log WHERE position > {position} AND request_id LIKE 'import/%' \
         AND request_id NOT LIKE '%/notes/%' AND request_id NOT LIKE 'import/1/{series}/%'"
    );
    if server.may_have_any(&rows).await?
        && (!gives_key(server, next, &table).await? || server.may_have_any(&parts).await?)
    {
        return Err(ImportError::MayBeLoaded { table, position, line: next.line });
    }
    Ok(())
}

/// Whether it is a row of a `COPY` that lists each column of the table's primary key.
async fn gives_key(server: &mut Server, row: &Item, table: &str) -> Result<bool, ClientError> {
    let Kind::Row(copy) = &row.kind else { return Ok(false) };
    let list = copy.strip_suffix(") FROM stdin").and_then(|it| it.rsplit_once(" ("));
    let listed = Vec::from_iter(list.into_iter().flat_map(|(_, list)| list.split(", ")));
    let sql = format!(
        "SELECT attname FROM pg_catalog.pg_constraint, pg_catalog.pg_attribute \
         WHERE conrelid = {}::regclass AND contype = 'p' \
         AND attrelid = conrelid AND attnum = ANY (conkey)",
        quote_literal(&crate::table_in_sql(table))
    );
    let key = server.values(&sql).await?;
    let is_listed = |name: &String| {
        listed.iter().any(|it| crate::plain_name(it).is_ok_and(|listed| listed == *name))
    };
    Ok(!key.is_empty() && key.iter().all(is_listed))
}
