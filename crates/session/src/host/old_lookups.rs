//! Names that a definition of release 0.5.0 looks up as it runs, as in `CHECK (to_regclass(name) IS NULL)`.
//!
//! No path was stored for these, and no session's own path may decide what a definition means. So a
//! bare name is looked for in every schema, and is refused if more than one has it.

use std::collections::BTreeSet;

use daybook_catalog::SearchPath;
use daybook_pgcatalog::{FIRST_ID, Listing};
use daybook_query::{Expr, Host, HostFunction};
use daybook_value::{Result, SqlError, Type, Value};

use super::SessionHost;

/// Past those of `FUNCTIONS`, and before those of the other crates.
pub(super) const ID: u32 = 1 << 12;

pub(super) fn declaration(schema: Option<&str>, name: &str) -> Option<HostFunction> {
    ((schema, name) == Expr::LOOKUP_IN_ALL_SCHEMAS).then(|| HostFunction {
        id: ID,
        parameters: Vec::new(),
        result: Type::Unknown,
        volatile: false,
    })
}

/// See [`Expr::look_in_all_schemas`] for the arguments.
pub(super) fn call(host: &SessionHost<'_>, args: &[Value]) -> Result<Value> {
    let [args @ .., Value::Int(function), Value::Text(definition)] = args else {
        unreachable!("no statement can name this function");
    };
    let on = |path: SearchPath| match *function as u32 {
        id @ FIRST_ID.. => Listing { path: &path, ..host.listing() }.call(id, args),
        // `daybook.table_id`
        _ => {
            let table = host.catalog.table_called(&path, args[0].as_str().unwrap_or_default())?;
            Ok(table.map(|it| i64::from(it.id.0)).into())
        }
    };
    let schemas = BTreeSet::from_iter(host.catalog.schemas().map(|it| it.name.as_str()));
    // The first schema with the name is also the last only if there is no other.
    let first = on(schemas.iter().copied().collect());
    if first == on(schemas.iter().rev().copied().collect()) {
        return first;
    }
    Err(SqlError::unsupported(format_args!(
        "looking up a name that several schemas have, in {definition},"
    ))
    .with_hint("Replace that definition with one that needs no search_path."))
}
