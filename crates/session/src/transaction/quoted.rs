//! Whose stored values a write's error may quote, although its plan does not read them.

use daybook_catalog::{RoleId, Table};
use daybook_value::SqlError;
use daybook_write::Plan;

use super::run::Attempt;
use crate::permit::{Grounds, grounds_of_table};

impl Attempt {
    /// The role's rights to read those tables.
    pub(super) fn grounds_of_error(&self, plan: &Plan, error: &SqlError, role: RoleId) -> Grounds {
        if !error.code.as_str().starts_with("22") {
            return Grounds::new();
        }
        let [today, _] = self.catalogs();
        let may_be_quoted = |table: &Table| match plan.target() {
            Some(target) => {
                plan.counts_stored_rows()
                    && has_expressions(table)
                    && self.reaches(target.table.id, table.id)
            }
            // A change of schema is bound as it runs, and goes through only what its role owns.
            None => plan.bound().relations.is_empty() && today.owns(role, table.id),
        };
        let tables = self.catalog.tables().filter(|table| may_be_quoted(table));
        tables.flat_map(|table| grounds_of_table(table, today, role)).flatten().collect()
    }
}

fn has_expressions(table: &Table) -> bool {
    !table.checks.is_empty()
        || table.columns.iter().any(|column| column.generated.is_some())
        || table.indexes.iter().any(|index| index.computed.is_some())
}
