//! The values that a table's enum columns take. A column's type alone does not say.

use std::collections::{BTreeMap, BTreeSet};

use daybook_value::quote_literal;

/// By column, for enums, their arrays, and domains over either.
#[derive(Default)]
pub struct Labels(BTreeMap<String, BTreeSet<String>>);

impl Labels {
    pub fn query(table: &str) -> String {
        format!(
            "SELECT attname, enumlabel FROM pg_catalog.pg_attribute \
             JOIN pg_catalog.pg_type t ON t.oid = atttypid \
             JOIN pg_catalog.pg_type base ON base.oid = coalesce(nullif(t.typbasetype, 0), t.oid) \
             JOIN pg_catalog.pg_enum ON enumtypid = coalesce(nullif(base.typelem, 0), base.oid) \
             WHERE attrelid = to_regclass({}) AND attnum > 0 AND NOT attisdropped",
            quote_literal(&crate::table_in_sql(table))
        )
    }

    /// From the values that [`Labels::query`] gives.
    pub fn read(values: &[String]) -> Self {
        let mut labels = Self::default();
        for [column, label] in values.as_chunks().0 {
            labels.0.entry(column.clone()).or_default().insert(label.clone());
        }
        labels
    }

    pub fn of(&self, column: &str) -> Option<BTreeSet<String>> {
        self.0.get(column).cloned()
    }
}
