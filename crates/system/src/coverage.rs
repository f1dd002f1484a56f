//! Keeping a feed of all tables whole when the role's grants change.
//!
//! Such a feed shows the tables that the role may read today, and its follower may go on from any
//! position that it passes. So the grants at each of those must agree with today's:
//!
//! - It passes no position at which the role could read a table that it now leaves out.
//! - It passes no grant of a table that had rows at its start, which earlier answers may have left out.
//!
//! Neither rule needs to know where a part will end, or what an earlier part gave. But a backlog's
//! parts are answered with later grants than any they pass. So no table of its start that has
//! rows in it may have been lost since, and the grants of a session's last part must agree with today's too.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, PoisonError};

use daybook_catalog::{Catalog, Privileges, ReadLogMode, Table};
use daybook_evidence::read_log::ReadLogRows;
use daybook_format::{Entry, Position, Space, Timestamp, key};
use daybook_store::{Reader, Snapshot};
use daybook_value::{Result, SqlError, SqlState};

use crate::System;

/// Where a session's last part of the feed ended, and the tables that it could show. It can only add a
/// refusal: the statement may have filtered the part, so nothing says that the follower has its rows.
#[derive(Default)]
pub struct Followed(Mutex<Option<(Position, BTreeSet<Space>)>>);

pub(crate) struct Coverage<'a> {
    system: &'a System<'a>,
    start: Snapshot,
    then: Arc<Catalog>,
    last: Position,
    /// The tables of the start that no earlier answer can have left out.
    whole: BTreeSet<Space>,
    /// Those that were empty at the start and have been lost since, each with a time when it was held.
    lost_empty: Vec<(Arc<Table>, Position)>,
    /// For a role that was made after the start: it had not asked for a feed before this time.
    unasked_until: Option<Timestamp>,
}

impl<'a> Coverage<'a> {
    /// For a feed of the entries after `after`, up to `last`. `None` if there is nothing to check.
    pub fn new(system: &'a System<'a>, after: Position, last: Position) -> Result<Option<Self>> {
        let view = system.snapshot.view();
        // A transaction's snapshot may be older than the grants that it reads by.
        if after >= last || after >= view.schema_changed().max(system.today.version()) {
            return Ok(None);
        }
        let start = view.at(after)?;
        let then = system.catalogs.of(&start)?;
        let whole = held(system, &then).map(|table| table.id).collect();
        let mut coverage =
            Self { system, start, then, last, whole, lost_empty: Vec::new(), unasked_until: None };
        coverage.check_none_lost(&coverage.then, after)?;
        coverage.check_last_part()?;
        // Most refusals can come before the first row.
        let at_end = system.catalogs.of(&view.at(last)?)?;
        coverage.check_none_lost(&at_end, last)?;
        coverage.check_none_lost_later()?;
        if coverage.then.role(system.role).is_some() {
            coverage.gained(&at_end)?.first().map_or(Ok(()), |it| Err(coverage.refusal(it)))?;
        }
        Ok(Some(coverage))
    }

    /// Call for each entry, before its rows are given.
    pub fn pass(&mut self, entry: &Entry<'_>) -> Result<()> {
        let (system, position, time) = (self.system, entry.header.position, entry.header.time);
        for (table, held_at) in &self.lost_empty {
            if entry.body.writes().any(|write| Space::of(write.key) == Some(table.space())) {
                return Err(self.loss(table, *held_at));
            }
        }
        if !entry.body.writes().any(|write| write.key == key::SCHEMA) {
            return Ok(());
        }
        let catalog = system.catalogs.of(&system.snapshot.view().at(position)?)?;
        self.check_none_lost(&catalog, position)?;
        for (table, held_at) in &self.lost_empty {
            // Its rows would be under other keys from here on.
            if catalog.table_by_id(table.id).is_some_and(|now| now.space() != table.space()) {
                return Err(self.loss(table, *held_at));
            }
        }
        if catalog.role(system.role).is_none() {
            return Ok(());
        }
        let gained = self.gained(&catalog)?;
        if let Some(table) = gained.first()
            && (self.then.role(system.role).is_some() || self.may_have_asked(entry)?)
        {
            return Err(self.refusal(table));
        }
        if self.unasked_until.is_none() || !gained.is_empty() {
            self.unasked_until = Some(time);
        }
        self.whole.extend(held(system, &catalog).map(|table| table.id));
        Ok(())
    }

    /// An earlier part may have been answered under any later grants, on another connection.
    fn check_none_lost_later(&mut self) -> Result<()> {
        let System { snapshot, catalogs, check, .. } = *self.system;
        let hidden = self.then.tables().filter(|table| !self.is_shown(table));
        let mut hidden = Vec::from_iter(hidden.cloned());
        let mut at = snapshot.view().schema_changed();
        while at > self.last && !hidden.is_empty() {
            check()?;
            let catalog = catalogs.of(&snapshot.view().at(at)?)?;
            let held = BTreeSet::from_iter(held(self.system, &catalog).map(|table| table.id));
            for table in hidden.extract_if(.., |table| held.contains(&table.id)) {
                if self.had_rows(&table)? {
                    return Err(self.loss(&table, at));
                }
                self.lost_empty.push((table, at));
            }
            at = catalog.version().min(at).previous();
        }
        Ok(())
    }

    fn check_last_part(&self) -> Result<()> {
        let followed = self.system.followed.0.lock().unwrap_or_else(PoisonError::into_inner);
        let Some((end, shown)) = followed.as_ref().filter(|it| it.0 == self.start.position())
        else {
            return Ok(());
        };
        for table in self.then.tables() {
            match (shown.contains(&table.id), self.is_shown(table)) {
                (true, false) => return Err(self.loss(table, *end)),
                (false, true) if self.had_rows(table)? => return Err(self.refusal(table)),
                _ => {}
            }
        }
        Ok(())
    }

    /// Whether a role that was made after the start may have been given a part before this entry.
    /// A new role that is granted its tables, and only then asks for their past, has missed nothing.
    fn may_have_asked(&self, entry: &Entry<'_>) -> Result<bool> {
        let System { snapshot, catalogs, check, today, role, .. } = *self.system;
        let Some((since, role)) = self.unasked_until.zip(today.role(role)) else {
            return Ok(false);
        };
        if role.read_log_mode() != ReadLogMode::Strict {
            return Ok(true);
        }
        let reads = ReadLogRows { snapshot: &snapshot.view().latest(), catalogs, check };
        let positions = self.start.position()..entry.header.position;
        reads.has_read_of(&role.name, "changes", positions, since..=entry.header.time)
    }

    fn check_none_lost(&self, catalog: &Catalog, position: Position) -> Result<()> {
        let lost = held(self.system, catalog).find(|table| !self.is_shown(table));
        lost.map_or(Ok(()), |table| Err(self.loss(table, position)))
    }

    fn loss(&self, Table { name, .. }: &Table, position: Position) -> SqlError {
        let message = format!(
            "the role could read table {name} at position {position}, and now cannot, so its feed would have a gap"
        );
        SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
            .with_hint(format!("{} Or grant SELECT on {name} again.", self.way_on()))
    }

    /// The tables that `catalog` adds to the whole ones, and that had rows at the start.
    fn gained(&self, catalog: &Catalog) -> Result<Vec<Arc<Table>>> {
        let new = held(self.system, catalog).filter(|table| !self.whole.contains(&table.id));
        let mut gained = Vec::new();
        for table in new.filter_map(|table| self.then.table_by_id(table.id)) {
            if self.had_rows(table)? {
                gained.push(Arc::clone(table));
            }
        }
        Ok(gained)
    }

    fn had_rows(&self, table: &Table) -> Result<bool> {
        Ok(self.start.scan(&table.space().range())?.next()?.is_some())
    }

    fn is_shown(&self, table: &Table) -> bool {
        self.system.today.allows(self.system.role, table.id, Privileges::SELECT)
    }

    fn refusal(&self, Table { name, .. }: &Table) -> SqlError {
        let (after, last) = (self.start.position(), self.last);
        let message = format!(
            "the role has gained table {name} since position {after}, when it had rows that its feed may have left out"
        );
        SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message).with_hint(format!(
            "Unless you have those rows, copy each new table AS OF POSITION {last}. {}",
            self.way_on()
        ))
    }

    fn way_on(&self) -> String {
        let (after, last) = (self.start.position(), self.last);
        format!(
            "Read the tables that the role has kept by name, with daybook.changes({after}, 'name') \
             WHERE position <= {last}, and go on from {last}."
        )
    }
}

/// Call once a part that ends at `last` has been given, even if it had nothing to check.
pub(crate) fn note_part(system: &System<'_>, last: Position) -> Result<()> {
    let at_end = system.catalogs.definitions(&system.snapshot.view().at(last)?)?;
    let is_shown = |id: &Space| system.today.allows(system.role, *id, Privileges::SELECT);
    let shown = at_end.tables().map(|table| table.id).filter(is_shown).collect();
    *system.followed.0.lock().unwrap_or_else(PoisonError::into_inner) = Some((last, shown));
    Ok(())
}

/// The tables that `catalog` lets the role read.
fn held<'c>(
    system: &System<'_>,
    catalog: &'c Catalog,
) -> impl Iterator<Item = &'c Arc<Table>> + use<'c> {
    let role = system.role;
    let exists = catalog.role(role).is_some();
    catalog.tables().filter(move |it| exists && catalog.allows(role, it.id, Privileges::SELECT))
}
