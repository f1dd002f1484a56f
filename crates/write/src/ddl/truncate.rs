//! `TRUNCATE`: a delete of every row, which history shows like any other.

use daybook_catalog::Privileges;
use daybook_format::Space;
use daybook_store::Reader;
use daybook_value::{Result, SqlError};
use sqlparser::ast;

use super::Editor;
use crate::errors::{refuse_if, write_error};
use crate::names;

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
        let named =
            table_names.iter().map(|named| Ok(names::table(&self.catalog, &named.name)?.id));
        let named = named.collect::<Result<_>>()?;
        for id in self.with_children(named, *cascade == Some(ast::CascadeOption::Cascade))? {
            let mut table = self.table(id);
            self.catalog.check(self.run.role, id, &table.name, Privileges::TRUNCATE)?;
            let is_building = table.indexes.iter().any(|index| !index.valid);
            refuse_if(is_building, "TRUNCATE while one of the table's indexes is being built")?;
            self.delete_all(id)?;
            table.indexes.iter().try_for_each(|index| self.delete_all(index.space))?;
            if *identity == Some(ast::TruncateIdentityOption::Restart) {
                for identity in table.columns.iter_mut().filter_map(|c| c.identity.as_mut()) {
                    self.require_owner(id, &table.name)?;
                    (identity.counter, identity.restart) = (self.new_counter()?, None);
                }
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

    fn delete_all(&mut self, space: Space) -> Result<()> {
        let advice = "DELETE the rows in parts, or drop the table and create it again.";
        let mut rows = self.run.txn.scan(&space.range())?;
        while let Some(row) = rows.next()? {
            let deleted = self.run.txn.delete(row.key.to_vec(), row.value.to_vec());
            deleted.map_err(|error| write_error(error).with_hint(advice))?;
        }
        Ok(())
    }
}
