//! A table as an import found it.

use daybook_client::Rows;
use daybook_value::{SqlError, Type, quote_literal};

use crate::Column;

pub struct Shape {
    pub table: String,
    /// Tells this table from any other that has had its name.
    pub id: String,
    pub columns: Vec<Column>,
    /// The names of the columns that refuse NULL.
    pub required: Vec<String>,
    /// The names of those that the table works out itself.
    pub generated: Vec<String>,
}

impl Shape {
    /// A domain counts as its base type.
    pub fn query(table: &str) -> String {
        format!(
            "SELECT daybook.table_id({}), attname, coalesce(nullif(typbasetype, 0), atttypid), \
             greatest(atttypmod, typtypmod), attnotnull OR typnotnull, attgenerated = 's' \
             FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_type t ON t.oid = atttypid \
             WHERE attrelid = {}::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum",
            quote_literal(table),
            quote_literal(&crate::table_in_sql(table))
        )
    }

    /// From the answer to [`Shape::query`]. `None` if the name is not a table's.
    pub fn read(table: &str, answer: &[Rows]) -> Result<Option<Self>, SqlError> {
        let (mut table_id, mut columns, mut required) = (None, Vec::new(), Vec::new());
        let mut generated = Vec::new();
        for row in answer.iter().flat_map(|result| &result.rows) {
            let [
                Some(id),
                Some(name),
                Some(oid),
                Some(modifier),
                Some(not_null),
                Some(is_generated),
            ] = &row[..]
            else {
                return Ok(None);
            };
            let numbers = oid.parse::<u32>().ok().zip(modifier.parse::<i32>().ok());
            let numbers = numbers.ok_or_else(|| SqlError::internal("a type has no number"))?;
            columns.push(Column { name: name.clone(), ty: Type::try_from(numbers)? });
            required.extend((not_null == "t").then(|| name.clone()));
            generated.extend((is_generated == "t").then(|| name.clone()));
            table_id = Some(id.clone());
        }
        Ok(table_id.map(|id| Self { table: table.into(), id, columns, required, generated }))
    }

    /// Whether a later answer is about the same table, and has these columns with these types.
    pub fn holds_in(&self, answer: &[Rows]) -> bool {
        Self::read(&self.table, answer).ok().flatten().is_some_and(|now| {
            now.id == self.id && self.columns.iter().all(|column| now.columns.contains(column))
        })
    }
}
