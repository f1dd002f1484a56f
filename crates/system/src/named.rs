//! Which table a feed's name stands for at each position.
//!
//! It is the table that had the name then, or else the next one to take it. That does not depend on
//! the position read, so parts join up however often the table is swapped in between.
//! A view's name stays with its table from the entry that saved the view with it.

use std::sync::Arc;

use daybook_catalog::{
    Catalog, QualifiedName, Table, bearers, meant_since, name_in_text, tables_since,
};
use daybook_format::{Position, Space};
use daybook_query::Edition;
use daybook_value::{Result, Value};

use crate::System;
use crate::changes::table_called;

pub(crate) struct Named {
    /// As the statement or the view has it.
    pub name: QualifiedName,
    /// The one at the position read.
    pub table: Arc<Table>,
    /// The name stands for `table` from here on.
    since: Position,
    /// The definitions that have the name, from the feed's start up to `since`, oldest first.
    bearers: Vec<(Position, Arc<Table>)>,
}

impl Named {
    /// `args` has the tables at the position read, then each one's whole name as it was meant, and last the
    /// id of the view that has the call. All but the first kind may be NULL.
    pub fn all(system: &System<'_>, args: &[Value], after: Position) -> Result<Vec<Self>> {
        let (view, args) = args.split_last().expect("the binder adds it");
        let view = view.as_int().map(|id| Space(id as u32));
        let (today, written) = args.split_at(args.len() / 2);
        let mut all = Vec::new();
        for (today, written) in today.iter().zip(written) {
            let table = table_called(system, today)?;
            if today.as_str() == Some(&table.name) {
                check_has_no_rival(system, &table, after)?;
            }
            all.push(Self::new(system, table, view.zip(written.as_str()), after)?);
        }
        all.sort_by_key(|named| named.table.id);
        all.dedup_by_key(|named| named.table.id);
        Ok(all)
    }

    fn new(
        system: &System<'_>,
        table: Arc<Table>,
        in_view: Option<(Space, &str)>,
        after: Position,
    ) -> Result<Self> {
        let (snapshot, name) = (system.snapshot, table.qualified_name());
        // 0.4.0 goes by the name at the position read, and fills each gap with that table.
        let mut named = Self { name, table, since: Position::UNCOMMITTED, bearers: Vec::new() };
        if snapshot.view().schema_changed() <= after || !Edition::in_force(snapshot)?.is_corrected()
        {
            return Ok(named);
        }
        if let Some((view, written)) = in_view
            && let Some((Some(schema), name)) = name_in_text(written)
        {
            named.name = QualifiedName { schema, name };
            named.since = meant_since(snapshot, view, &named.name, named.table.id)?;
        }
        if named.since > after {
            named.bearers = tables_since(snapshot, after)?;
            named
                .bearers
                .retain(|(at, table)| table.qualified_name() == named.name && *at <= named.since);
        }
        Ok(named)
    }

    /// `catalog` is that of `position`.
    pub fn followed<'a>(&'a self, catalog: &'a Catalog, position: Position) -> &'a Table {
        if position >= self.since {
            return &self.table;
        }
        let next = || self.bearers.iter().find(|(at, _)| *at > position).map(|(_, table)| table);
        catalog
            .relation_named(&self.name)
            .and_then(|it| it.as_table())
            .or_else(next)
            .unwrap_or(&self.table)
    }
}

/// A bare name must fit one schema only. Those that the role may not use count, since it may have
/// had the use of them for the feed's last part.
fn check_has_no_rival(system: &System<'_>, table: &Table, after: Position) -> Result<()> {
    let (snapshot, name) = (system.snapshot, &table.name);
    let catalog = system.catalogs.definitions(snapshot)?;
    let path = system.search_path.names(system.role, system.today);
    for schema in path.filter(|&it| it != table.schema) {
        if catalog.relation_in(schema, name).is_some()
            || snapshot.view().schema_changed() > after
                && bearers(snapshot, Some(schema), name)?.iter().any(|(_, span)| span.end > after)
        {
            return Err(table.qualified_name().rivalled_in(schema));
        }
    }
    Ok(())
}
