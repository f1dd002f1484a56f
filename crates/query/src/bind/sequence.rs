//! A sequence as an item of FROM: one row, which says how far it has counted.

use daybook_value::{Result, quote_identifier};
use sqlparser::ast;

use super::{Binder, Purpose, Query, refuse};

const FUNCTION: &str = "pg_get_sequence_data";

impl Binder<'_> {
    /// Whether this is the name of a column's sequence.
    pub(super) fn is_counter(&self, schema: Option<&str>, name: &str) -> bool {
        schema.is_none_or(|schema| schema == "public")
            && self.catalog().tables().any(|table| {
                table.columns.iter().any(|it| table.sequence_name(it).as_deref() == Some(name))
            })
    }

    pub(super) fn sequence(&mut self, name: &str) -> Result<Query> {
        refuse([
            (self.purpose() != Purpose::Statement, "reading a sequence in a definition"),
            (self.extensions.table(None, FUNCTION, Some(1)).is_none(), "reading a sequence here"),
        ])?;
        let name = ast::Value::SingleQuotedString(format!("public.{}", quote_identifier(name)));
        self.function_rows(None, FUNCTION, &[&ast::Expr::value(name)])
    }
}
