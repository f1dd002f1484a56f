//! Row security: which policies a role is under. Always ask today's catalog, whatever position is read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use daybook_format::Space;
use daybook_store::Reader;
use daybook_value::{Reading, Result, SqlError, SqlState, Type};
use serde::{Deserialize, Serialize};

use crate::lineage::last_definition;
use crate::record::POLICIES;
use crate::{Catalog, Privileges, RoleId, SearchPath, Source, Table};

/// One table's. It outlives the table, because the table's past does.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowSecurity {
    pub is_enabled: bool,
    /// Whether the table's owner is under it too.
    pub is_forced: bool,
    /// In order of name.
    pub policies: Vec<Arc<Policy>>,
    /// Its table's past has expired, and its policies were discarded. Whoever they applied to is
    /// still guarded, since the log and open snapshots may have the rows.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_lapsed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    pub name: String,
    /// `None` for all four.
    pub command: Option<Command>,
    pub is_restrictive: bool,
    pub roles: BTreeSet<RoleId>,
    pub using: Option<Condition>,
    pub check: Option<Condition>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub comment: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    Select,
    Insert,
    Update,
    Delete,
}

/// An SQL expression, with what its names meant when it was written. It follows renames as a view does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    pub sql: String,
    /// The time zone that it works in: its author's.
    pub zone: String,
    pub reading: Reading,
    /// The policy's table, with only the columns that it uses.
    pub table: Source,
    /// What its subqueries read.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sources: Vec<Source>,
    /// Where their bare names are looked for, among those.
    #[serde(default, skip_serializing_if = "SearchPath::is_public")]
    pub path: SearchPath,
    /// The enums that its casts name, by their spelling. A later type of that name is another.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub types: BTreeMap<String, Type>,
}

/// The policies of one table that one role is under. With none, it gets no row.
pub type Guard = Vec<Arc<Policy>>;

impl Policy {
    pub fn conditions(&self) -> impl Iterator<Item = &Condition> {
        self.using.iter().chain(&self.check)
    }
}

impl Catalog {
    /// False if no table has ever had row security or a policy.
    #[inline]
    pub fn has_row_security(&self) -> bool {
        !self.security.is_empty()
    }

    /// The definition that a table's policies were written for. It outlives the table, as they do.
    pub fn governed_table(&self, id: Space) -> Option<&Arc<Table>> {
        self.table_by_id(id).or_else(|| self.dropped.get(&id)?.as_ref())
    }

    pub(crate) fn recall_dropped(&mut self, reader: &dyn Reader) -> Result<()> {
        for &id in self.security.keys() {
            if !self.relations.contains_key(&id) && !self.dropped.contains_key(&id) {
                let last = last_definition(reader, id)?;
                self.dropped.insert_mut(id, last);
            }
        }
        Ok(())
    }

    /// Discards the policies of tables whose drop the horizon has passed, until about `bytes` are
    /// freed. Returns whether there were any. It needs cluster version 7.
    pub fn lapse_policies(&mut self, reader: &dyn Reader, bytes: usize) -> Result<bool> {
        let mut freed = 0;
        for &id in self.security.clone().keys() {
            let counted = self.sizes.of((POLICIES, id.0));
            if counted > 0 && self.is_dropped(id) && last_definition(reader, id)?.is_none() {
                let security = self.security_mut(id);
                (security.policies, security.has_lapsed) = (Vec::new(), true);
                freed += counted;
            }
            if freed >= bytes {
                break;
            }
        }
        Ok(freed > 0)
    }

    pub fn security(&self, table: Space) -> Option<&RowSecurity> {
        self.security.get(&table).map(Arc::as_ref)
    }

    /// Dropped tables' too.
    pub fn securities(&self) -> impl Iterator<Item = (Space, &RowSecurity)> {
        self.security.iter().map(|(&id, security)| (id, security.as_ref()))
    }

    /// Those of the tables that exist.
    pub fn policies(&self) -> impl Iterator<Item = (Space, &Arc<Policy>)> {
        let live = self.securities().filter(|(id, _)| self.table_by_id(*id).is_some());
        live.flat_map(|(id, security)| security.policies.iter().map(move |policy| (id, policy)))
    }

    /// It needs cluster version 6.
    pub fn security_mut(&mut self, table: Space) -> &mut RowSecurity {
        if !self.security.contains_key(&table) {
            self.security.insert_mut(table, Arc::default());
        }
        Arc::make_mut(self.security.get_mut(&table).expect("it has a record"))
    }

    /// Whether the table's policies apply to the role.
    pub fn is_guarded(&self, role: RoleId, table: Space) -> bool {
        self.security(table).is_some_and(|security| {
            security.is_enabled
                && !self.role(role).is_some_and(|role| role.superuser || role.bypasses_policies)
                && (security.is_forced || !self.inherits(role, self.owner(table)))
        })
    }

    /// `None` unless [`Catalog::is_guarded`].
    pub fn guard(&self, role: RoleId, table: Space) -> Option<Guard> {
        self.is_guarded(role, table).then(|| self.policies_for(role, table).cloned().collect())
    }

    /// Whether [`Catalog::guard`] would give this.
    pub fn has_guard(&self, role: RoleId, table: Space, guard: Option<&Guard>) -> bool {
        self.is_guarded(role, table) == guard.is_some()
            && guard.is_none_or(|guard| {
                // Where each role has its own policy, this ends the search at once.
                guard.iter().all(|policy| self.is_for(policy, role))
                    && self.policies_for(role, table).eq(guard)
            })
    }

    fn policies_for(&self, role: RoleId, table: Space) -> impl Iterator<Item = &Arc<Policy>> {
        let all = self.security(table).into_iter().flat_map(|security| &security.policies);
        all.filter(move |policy| self.is_for(policy, role))
    }

    fn is_for(&self, policy: &Policy, role: RoleId) -> bool {
        let is_named = |role| policy.roles.contains(&role);
        is_named(RoleId::PUBLIC)
            || self.role(role).is_some_and(|it| self.any_inherited(it, is_named))
    }

    /// Whether the role may read every row and column of a relation.
    pub fn reads_whole(&self, role: RoleId, relation: Space) -> bool {
        self.allows(role, relation, Privileges::SELECT) && !self.is_guarded(role, relation)
    }

    /// The same as an error. `name` is the relation as the statement spelt it.
    pub fn check_whole(&self, role: RoleId, relation: Space, name: &str) -> Result<()> {
        self.check(role, relation, name, Privileges::SELECT)?;
        self.check_unguarded(role, relation, "this query")
    }

    /// Refuses `what`, which no policy can filter, to a role that is under the table's policies.
    pub fn check_unguarded(&self, role: RoleId, table: Space, what: &str) -> Result<()> {
        if !self.is_guarded(role, table) {
            return Ok(());
        }
        let live = self.relation_by_id(table).map(|it| it.name());
        let name = live.or_else(|| self.access(table)?.dropped_as.as_deref()).unwrap_or_default();
        let message = format!(
            "permission denied: {what} would bypass the row-level security of table \"{name}\""
        );
        Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
            .with_hint("Use a role that has BYPASSRLS."))
    }

    /// The same for what shows every table.
    pub fn check_never_guarded(&self, role: RoleId, what: &str) -> Result<()> {
        self.security.keys().try_for_each(|&table| self.check_unguarded(role, table, what))
    }
}
