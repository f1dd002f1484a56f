//! Keeping a feed of all tables whole when the role's grants change.
//!
//! Such a feed shows the tables that the role may read today. Its follower was last answered at the
//! position that it starts from, with the tables of that moment. If the two differ, it has missed
//! rows or is about to, and only it can say what to do about that. One that takes a backlog in parts was
//! answered later, with later grants, so those of its session's last part must agree too.

use std::collections::BTreeSet;
use std::sync::{Mutex, PoisonError};

use daybook_catalog::{Catalog, Privileges, Table};
use daybook_format::{Position, Space};
use daybook_store::Reader;
use daybook_value::{Result, SqlError, SqlState};

use crate::System;

/// Where a session's last part of the feed ended, and the tables that it could show. It can only add a
/// refusal: the statement may have filtered the part, so nothing says that the follower has its rows.
#[derive(Default)]
pub struct Followed(Mutex<Option<(Position, BTreeSet<Space>)>>);

/// For a feed of the entries after `after`, up to `last`.
pub(crate) fn check(system: &System<'_>, after: Position, last: Position) -> Result<()> {
    let view = system.snapshot.view();
    if after >= last || after >= view.schema_changed() {
        return Ok(());
    }
    let start = view.at(after)?;
    let then = system.catalogs.of(&start)?;
    let has_role = then.role(system.role).is_some();
    let mut followed = system.followed.0.lock().unwrap_or_else(PoisonError::into_inner);
    let shown = followed.as_ref().filter(|(end, _)| *end == after).map(|(_, tables)| tables);
    let may_read = |catalog: &Catalog, table: &Table| {
        catalog.allows(system.role, table.id, Privileges::SELECT)
    };
    let go_on = format!(
        "Read the tables that the role has kept by name, with daybook.changes({after}, 'name') \
         WHERE position <= {last}, and go on from {last}."
    );
    for table in then.tables() {
        let name = &table.name;
        let at_start = has_role.then(|| may_read(&then, table));
        let in_last_part = shown.map(|tables| tables.contains(&table.id));
        if !may_read(system.today, table) {
            if at_start == Some(true) || in_last_part == Some(true) {
                let message = format!(
                    "the role could read table {name} at position {after}, and now cannot, so its feed would have a gap"
                );
                return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
                    .with_hint(format!("{go_on} Or grant SELECT on {name} again.")));
            }
            continue;
        }
        let is_gained = in_last_part == Some(false)
            || at_start == Some(false) && may_read(&*system.catalogs.of(&view.at(last)?)?, table);
        if is_gained && start.scan(&table.space().range())?.next()?.is_some() {
            let message = format!(
                "the role has gained table {name} since position {after}, when it had rows that its feed may have left out"
            );
            return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                .with_hint(format!(
                    "Unless you have those rows, copy each new table AS OF POSITION {last}. {go_on}"
                )));
        }
    }
    let at_end = system.catalogs.definitions(&view.at(last)?)?;
    let readable = at_end.tables().filter(|table| may_read(system.today, table));
    *followed = Some((last, readable.map(|table| table.id).collect()));
    Ok(())
}
