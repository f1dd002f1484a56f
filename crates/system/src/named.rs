//! Which table a feed's name stands for at each position.
//!
//! It is the table that had the name then, or else the next one to take it. That does not depend on
//! the position read, so parts join up however often the table is swapped in between.
//! A view's name stays with its table from the entry in which that took it.

use std::sync::Arc;

use daybook_catalog::{Catalog, Lineage, Table, tables_since};
use daybook_format::Position;
use daybook_query::Edition;
use daybook_value::{Result, Value};

use crate::System;
use crate::changes::table_called;

pub(crate) struct Named {
    /// As the statement or the view has it.
    pub name: String,
    /// The one at the position read.
    pub table: Arc<Table>,
    /// The name stands for `table` from here on.
    since: Position,
    /// The definitions that have the name, from the feed's start, oldest first.
    bearers: Vec<(Position, Arc<Table>)>,
}

impl Named {
    /// `args` has the tables' names at the position read, and then each as it was written, or NULL.
    pub fn all(system: &System<'_>, args: &[Value], after: Position) -> Result<Vec<Self>> {
        let (today, written) = args.split_at(args.len() / 2);
        let mut all = Vec::new();
        for (today, written) in today.iter().zip(written) {
            all.push(Self::new(system, table_called(system, today)?, written.as_str(), after)?);
        }
        all.sort_by_key(|named| named.table.id);
        all.dedup_by_key(|named| named.table.id);
        Ok(all)
    }

    fn new(
        system: &System<'_>,
        table: Arc<Table>,
        written: Option<&str>,
        after: Position,
    ) -> Result<Self> {
        let (snapshot, name) = (system.snapshot, table.name.clone());
        // 0.4.0 goes by the name at the position read, and fills each gap with that table.
        let mut named = Self { name, table, since: Position::UNCOMMITTED, bearers: Vec::new() };
        if snapshot.view().schema_changed() <= after || !Edition::in_force(snapshot)?.is_corrected()
        {
            return Ok(named);
        }
        if let Some(written) = written {
            named.name = written.to_owned();
        }
        let lineage = Lineage::read(snapshot, named.table.id)?;
        let mut had_it = false;
        named.since = Position::ORIGIN;
        for (position, definition) in lineage.definitions() {
            let has_it = definition.name == named.name;
            if has_it && !had_it {
                named.since = *position;
            }
            had_it = has_it;
        }
        if named.since > after {
            named.bearers = tables_since(snapshot, after)?;
            named.bearers.retain(|(_, table)| table.name == named.name);
        }
        Ok(named)
    }

    /// `catalog` is that of `position`.
    pub fn followed<'a>(&'a self, catalog: &'a Catalog, position: Position) -> &'a Table {
        if position >= self.since {
            return &self.table;
        }
        let next = || self.bearers.iter().find(|(at, _)| *at > position).map(|(_, table)| table);
        catalog.table(&self.name).or_else(next).unwrap_or(&self.table)
    }
}
