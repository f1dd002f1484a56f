//! `LOCK TABLE`. Readers never wait, so a mode decides only which writers and locks do.

use std::time::Duration;

use daybook_catalog::{Catalog, Privileges, RoleId, SearchPath, split_name};
use daybook_format::Space;
use daybook_projection::Lock;
use daybook_value::{Result, SqlError, SqlState};

#[derive(Clone, Debug)]
pub struct TableLock {
    /// Each is a dotted name.
    pub tables: Vec<Vec<String>>,
    pub mode: LockMode,
    pub may_wait: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockMode {
    /// `ACCESS SHARE`. A snapshot already gives what it asks for.
    Nothing,
    Share,
    Exclusive,
}

impl TableLock {
    /// Checks the names and the role's rights, and gives the ids of the tables to lock.
    pub fn check(
        &self,
        catalog: &Catalog,
        today: &Catalog,
        (role, path): (RoleId, &SearchPath),
    ) -> Result<Vec<Space>> {
        let (path, mut tables) = (path.in_effect(role, catalog, today), Vec::new());
        for name in &self.tables {
            let (schema, last) = split_name(name)?;
            let relation = catalog.resolve(&path, schema, last).ok_or_else(|| {
                let message = format!("relation \"{}\" does not exist", name.join("."));
                SqlError::new(SqlState::UNDEFINED_TABLE, message)
            })?;
            let (id, name) = (relation.id(), relation.name());
            if self.mode == LockMode::Nothing {
                today.check(role, id, name, Privileges::SELECT)?;
                continue;
            }
            if !today.owns(role, id) {
                let message = format!("must be owner of relation {name}");
                return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
            }
            today.check(role, id, name, Privileges::UPDATE)?;
            relation.as_table().ok_or_else(|| SqlError::unsupported("LOCK of a view"))?;
            tables.push(id);
        }
        Ok(tables)
    }

    /// Others write where the `committed` catalog has the rows, whatever the transaction has done.
    pub fn lock(&self, table: Space, committed: &Catalog, lease: Duration) -> Option<Lock> {
        let rows = committed.table_by_id(table)?.space();
        Some(Lock::space(rows, self.mode == LockMode::Exclusive, self.may_wait, lease))
    }
}
