//! Grants on single columns. They go by cell, so they follow a column through renames and into the past.

use std::collections::BTreeMap;

use daybook_format::Space;
use daybook_value::Result;

use crate::{Access, Catalog, Denial, Privileges, RoleId, Route, Table};

/// Invariant: no set of privileges is empty.
pub type Grants = BTreeMap<RoleId, Privileges>;

impl Access {
    /// Gives or takes privileges on one column.
    pub fn set_on_column(&mut self, cell: u16, role: RoleId, changed: Privileges, is_held: bool) {
        let grants = self.columns.entry(cell).or_default();
        grants.entry(role).or_default().set(changed, is_held);
        grants.retain(|_, held| !held.is_empty());
        if grants.is_empty() {
            self.columns.remove(&cell);
        }
    }

    pub fn revoke_on_columns(&mut self, role: RoleId, revoked: Privileges) {
        for cell in Vec::from_iter(self.columns.keys().copied()) {
            self.set_on_column(cell, role, revoked, false);
        }
    }

    /// Takes away all that was granted to a role.
    pub fn forget(&mut self, role: RoleId) {
        self.grants.remove(&role);
        self.revoke_on_columns(role, Privileges::all());
    }
}

impl Catalog {
    /// [`Catalog::decide`] for one privilege, where grants on these cells are enough. With no cells,
    /// a grant on any column is.
    pub fn decide_columns(
        &self,
        role: RoleId,
        relation: Space,
        (needed, cells): (Privileges, impl IntoIterator<Item = u16>),
        route: Route,
    ) -> Result<(), Denial<'_>> {
        match self.decide(role, relation, needed, route) {
            Err(Denial::Privilege) if self.holds_columns(role, relation, needed, cells) => Ok(()),
            decision => decision,
        }
    }

    /// The same as an error, for a table that a statement names, and by place.
    pub fn check_columns(
        &self,
        role: RoleId,
        table: &Table,
        needed: Privileges,
        places: &[usize],
    ) -> Result<()> {
        let cells = places.iter().map(|&place| table.columns[place].cell);
        let decision = self.decide_columns(role, table.id, (needed, cells), Route::Direct);
        decision.map_err(|denial| denial.error(&table.name))
    }

    /// The part of that which grants on columns make. Any one of `wanted` counts.
    pub fn holds_columns(
        &self,
        role: RoleId,
        table: Space,
        wanted: Privileges,
        cells: impl IntoIterator<Item = u16>,
    ) -> bool {
        let Some((role, access)) = self.role(role).zip(self.access(table)) else { return false };
        let is_held = |grants: &Grants| {
            let has_it = |role| grants.get(&role).is_some_and(|held| held.intersects(wanted));
            has_it(RoleId::PUBLIC) || self.any_inherited(role, has_it)
        };
        let mut cells = cells.into_iter().peekable();
        match cells.peek() {
            None => access.columns.values().any(is_held),
            Some(_) => cells.all(|cell| access.columns.get(&cell).is_some_and(is_held)),
        }
    }
}
