//! Keeping a feed of all tables whole when the role's grants change.
//!
//! Such a feed shows the tables that the role may read today. A follower that polls was last answered
//! at the position that it starts from, with the tables of that moment. If the two differ, it has missed
//! rows or is about to, and only it can say what to do about that. One that takes a backlog in parts was
//! answered later, with later grants, so its session remembers what the last parts showed.

use std::collections::BTreeSet;
use std::sync::{Mutex, PoisonError};

use daybook_catalog::{Catalog, Privileges, Table};
use daybook_format::{Position, Space};
use daybook_store::Reader;
use daybook_value::{Result, SqlError, SqlState};

use crate::System;

/// Where a session's last part of the feed began and ended, each with the tables whose rows its follower
/// has been shown up to there. The start is kept so that a part can be asked for again.
#[derive(Default)]
pub struct Followed(Mutex<[(Position, BTreeSet<Space>); 2]>);

/// For a feed of the entries after `after`, up to `last`.
pub(crate) fn check(system: &System<'_>, after: Position, last: Position) -> Result<()> {
    if after >= last || after >= system.snapshot.view().schema_changed() {
        return Ok(());
    }
    let mut ends = system.followed.0.lock().unwrap_or_else(PoisonError::into_inner);
    let had = ends.iter().find(|end| end.0 == after).map(|end| end.1.clone()).unwrap_or_default();
    let missed = missed_tables(system, after, last, &had)?;
    let at_end = system.catalogs.definitions(&system.snapshot.view().at(last)?)?;
    let whole = at_end.tables().map(|table| table.id).filter(|&id| {
        !missed.contains(&id) && system.today.allows(system.role, id, Privileges::SELECT)
    });
    *ends = [(after, had), (last, whole.collect())];
    Ok(())
}

/// The tables whose earlier rows the follower may lack, and that the role gains only after `last`.
fn missed_tables(
    system: &System<'_>,
    after: Position,
    last: Position,
    had: &BTreeSet<Space>,
) -> Result<BTreeSet<Space>> {
    let (view, mut missed) = (system.snapshot.view(), BTreeSet::new());
    let start = view.at(after)?;
    let then = system.catalogs.of(&start)?;
    if then.role(system.role).is_none() {
        return Ok(missed);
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
                if !had.contains(&table.id)
                    && start.scan(&table.space().range())?.next()?.is_some() =>
            {
                if may_read(&*system.catalogs.of(&view.at(last)?)?, table) {
                    let message = format!(
                        "the role has gained table {name} since position {after}, when it had rows that this session's feed has not shown"
                    );
                    return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                        .with_hint(format!("Unless you have those rows, copy each new table AS OF POSITION {last}. {go_on}")));
                }
                missed.insert(table.id);
            }
            _ => {}
        }
    }
    Ok(missed)
}
