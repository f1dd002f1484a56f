//! A sequence as an item of FROM: one row, which says how far it has counted.

use daybook_catalog::QualifiedName;
use daybook_value::Result;
use sqlparser::ast;

use super::{Binder, Purpose, Query, refuse};

const FUNCTION: &str = "pg_get_sequence_data";

impl Binder<'_> {
    /// The column's sequence that a name stands for.
    pub(super) fn counter(&self, schema: Option<&str>, name: &str) -> Option<QualifiedName> {
        let schema = schema.or_else(|| self.catalog().locate(self.path(), name))?;
        let table = self.catalog().table_with_part(schema, name)?;
        let is_it = table.columns.iter().any(|it| table.sequence_name(it).as_deref() == Some(name));
        is_it.then(|| QualifiedName::new(schema, name))
    }

    pub(super) fn sequence(&mut self, name: &QualifiedName) -> Result<Query> {
        refuse([
            (self.purpose() != Purpose::Statement, "reading a sequence in a definition"),
            (self.extensions.table(None, FUNCTION, Some(1)).is_none(), "reading a sequence here"),
        ])?;
        let name = ast::Value::SingleQuotedString(name.quoted());
        self.function_rows(None, FUNCTION, &[&ast::Expr::value(name)])
    }
}
