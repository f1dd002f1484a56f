//! Keeping a feed of all tables whole when the role's grants change.
//!
//! Such a feed shows the tables that the role may read today. Its follower was last answered at the
//! position that it starts from, with the tables of that moment. If the two differ, it has missed
//! rows or is about to, and only it can say what to do about that.

use daybook_catalog::{Catalog, Privileges, Table};
use daybook_format::Position;
use daybook_store::Reader;
use daybook_value::{Result, SqlError, SqlState};

use crate::System;

/// For a feed of the entries after `after`, up to `last`.
pub(crate) fn check(system: &System<'_>, after: Position, last: Position) -> Result<()> {
    let view = system.snapshot.view();
    if after >= last || after >= view.schema_changed() {
        return Ok(());
    }
    let start = view.at(after)?;
    let then = system.catalogs.of(&start)?;
    if then.role(system.role).is_none() {
        return Ok(());
    }
    let may_read = |catalog: &Catalog, table: &Table| {
        catalog.allows(system.role, table.id, Privileges::SELECT)
    };
    let go_on = format!(
        "Read the tables that the role has kept by name, with daybook.changes({after}, 'name') \
         WHERE position <= {last}, and go on from {last}."
    );
    for table in then.tables() {
        let name = &table.name;
        match (may_read(&then, table), may_read(system.today, table)) {
            (true, false) => {
                let message = format!(
                    "the role could read table {name} at position {after}, and now cannot, so its feed would have a gap"
                );
                return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
                    .with_hint(format!("{go_on} Or grant SELECT on {name} again.")));
            }
            (false, true)
                if may_read(&*system.catalogs.of(&view.at(last)?)?, table)
                    && start.scan(&table.space().range())?.next()?.is_some() =>
            {
                let message = format!(
                    "the role has gained table {name} since position {after}, when it had rows that its feed left out"
                );
                return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                    .with_hint(format!("Copy each new table AS OF POSITION {last}. {go_on}")));
            }
            _ => {}
        }
    }
    Ok(())
}
