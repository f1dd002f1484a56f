//! `TRUNCATE`, which the past shows as a delete of every row.
//!
//! A large table and its indexes move to new, empty spaces, in one small entry. That is a change of
//! schema, which makes every other transaction run again, so a small table's rows are just deleted.

use std::collections::BTreeMap;

use daybook_catalog::{Privileges, Table};
use daybook_format::Space;
use daybook_store::Reader;
use daybook_value::{Result, SqlError};
use sqlparser::ast;

use super::Editor;
use crate::errors::{refuse_if, write_error};

/// A table with more rows, or more bytes of them, is moved.
const SMALL_ROWS: usize = 1000;
const SMALL_BYTES: usize = 256 << 10;

impl Editor<'_, '_> {
    pub(super) fn truncate(&mut self, truncate: &ast::Truncate) -> Result<()> {
        let ast::Truncate {
            table_names,
            partitions: None,
            table: _,
            if_exists: false,
            identity,
            cascade,
            on_cluster: None,
        } = truncate
        else {
            return Err(SqlError::unsupported("this form of TRUNCATE"));
        };
        let named = table_names.iter().map(|named| Ok(self.table_named(&named.name)?.id));
        let named = named.collect::<Result<_>>()?;
        for id in self.with_children(named, *cascade == Some(ast::CascadeOption::Cascade))? {
            self.outcome.emptied.push(id);
            let mut table = self.table(id);
            self.catalog.check(self.run.role, id, &table.name, Privileges::TRUNCATE)?;
            if !self.catalog.owns(self.run.role, id) {
                let allowed = self.catalog.check_unguarded(self.run.role, id, "TRUNCATE");
                allowed.map_err(|error| error.with_hint("Use DELETE."))?;
            }
            let is_building = table.indexes.iter().any(|index| !index.valid);
            refuse_if(is_building, "TRUNCATE while one of the table's indexes is being built")?;
            // The first is not recorded, so that a busy table's writers cannot get in the way.
            if is_large(self.run.txn.snapshot(), &table)? || is_large(self.run.txn, &table)? {
                self.leave_rows_behind(table)?;
                table = self.table(id);
            } else {
                self.delete_all(table.space())?;
                table.indexes.iter().try_for_each(|index| self.delete_all(index.space))?;
            }
            if *identity == Some(ast::TruncateIdentityOption::Restart) {
                let identities = table.columns.iter_mut().filter_map(|c| c.identity.as_mut());
                for identity in identities.filter(|identity| !identity.is_unowned) {
                    self.require_owner(id, &table.name)?;
                    (identity.counter, identity.restart) = (self.new_counter()?, None);
                }
                self.restart_unused_sequences(id)?;
                self.catalog.put_relation(table);
            }
        }
        Ok(())
    }

    /// Adds the tables whose rows point at these, or refuses if there was no `CASCADE`.
    fn with_children(&mut self, mut tables: Vec<Space>, cascade: bool) -> Result<Vec<Space>> {
        let mut next = 0;
        while let Some(&parent) = tables.get(next) {
            next += 1;
            for (child, _) in self.catalog.references_to(parent) {
                if tables.contains(&child.id) {
                    continue;
                }
                if !cascade {
                    return Err(SqlError::unsupported(
                        "truncating a table that a foreign key names",
                    )
                    .with_hint(format!("Truncate \"{}\" too, or use CASCADE.", child.name)));
                }
                self.outcome.notices.push(format!("truncate cascades to table \"{}\"", child.name));
                tables.push(child.id);
            }
        }
        Ok(tables)
    }

    fn leave_rows_behind(&mut self, mut table: Table) -> Result<()> {
        self.run.txn.leave_behind(table.space().range());
        let (id, rows) = (table.id, self.new_space()?);
        let mut moves = BTreeMap::from([(table.space(), rows)]);
        table.moved_to = Some(rows);
        for index in &mut table.indexes {
            let new = self.new_space()?;
            moves.insert(std::mem::replace(&mut index.space, new), new);
            index.covers_past = index.computed.is_none();
        }
        self.catalog.put_relation(table);
        for child in Vec::from_iter(self.catalog.references_to(id).map(|(child, _)| child.id)) {
            let mut child = self.table(child);
            for foreign in &mut child.foreign_keys {
                foreign.parent_key = *moves.get(&foreign.parent_key).unwrap_or(&foreign.parent_key);
            }
            self.catalog.put_relation(child);
        }
        Ok(())
    }

    fn delete_all(&mut self, space: Space) -> Result<()> {
        let mut rows = self.run.txn.scan(&space.range())?;
        while let Some(row) = rows.next()? {
            crate::run::count_row()?;
            self.run.txn.delete(row.key.to_vec(), row.value.to_vec()).map_err(write_error)?;
        }
        Ok(())
    }
}

fn is_large(reader: &dyn Reader, table: &Table) -> Result<bool> {
    let (mut rows, mut count, mut bytes) = (reader.scan(&table.space().range())?, 0, 0);
    while let Some(row) = rows.next()? {
        crate::run::count_row()?;
        (count, bytes) = (count + 1, bytes + row.key.len() + row.value.len());
        if count > SMALL_ROWS || bytes > SMALL_BYTES {
            return Ok(true);
        }
    }
    Ok(false)
}
