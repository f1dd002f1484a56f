//! What differs for pg_dump, which takes the catalogs for the whole truth.
//!
//! In PostgreSQL every role sees every definition, and a dump fails at a table that it may not
//! read. Here that table would not be listed, and the dump would succeed without it.

use daybook_catalog::Relation;
use daybook_value::{Result, SqlError, SqlState};

use crate::Listing;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dump {
    Whole,
    /// Of as much as the role sees.
    Partial,
}

impl Listing<'_> {
    /// Refuses a dump that would lack something without saying so.
    pub(crate) fn check_dump(self) -> Result<()> {
        let relations = self.catalog.relations().map(Relation::id);
        let mut objects = relations.chain(self.catalog.schemas().map(|schema| schema.id));
        let is_whole = |id| {
            self.sees(id)
                && self.grants(id).count() == self.all_grants(id).len()
                && self.column_grants(id).count() == self.all_column_grants(id).count()
        };
        let has_all_defaults =
            || self.catalog.roles().all(|it| it.defaults.is_empty() || self.acts_as(it.id));
        let has_all_policies = || {
            let shown = self.policies().flat_map(|(_, table, it)| self.roles_of(table, it));
            shown.count() == self.catalog.policies().map(|(_, it)| it.roles.len()).sum::<usize>()
        };
        if self.dump != Some(Dump::Whole)
            || objects.all(is_whole) && has_all_policies() && has_all_defaults()
        {
            return Ok(());
        }
        let message = "the dump would leave out tables or grants that this role may not see";
        Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message).with_hint(
            "Dump as a superuser. For only what the role sees, \
             set PGOPTIONS='-c daybook.partial_dump=on'.",
        ))
    }
}
