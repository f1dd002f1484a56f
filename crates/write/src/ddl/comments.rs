//! `COMMENT ON` a table or a column.

use daybook_catalog::Table;
use daybook_value::{Result, SqlError};
use sqlparser::ast::{self, CommentObject};

use super::Editor;
use crate::limits::{self, MAX_DEFINITION_BYTES};

impl Editor<'_, '_> {
    pub(super) fn comment(
        &mut self,
        kind: CommentObject,
        name: &ast::ObjectName,
        text: Option<&str>,
    ) -> Result<()> {
        limits::check(text.map_or(0, str::len), MAX_DEFINITION_BYTES, "a comment", "bytes")?;
        let (mut table, place) = match kind {
            CommentObject::Table => (Table::clone(self.table_named(name)?), None),
            CommentObject::Column => {
                self.column_named(name).map(|(it, place)| (it, Some(place)))?
            }
            other => return Err(SqlError::unsupported(format_args!("COMMENT ON {other}"))),
        };
        self.require_owner(table.id, &table.name)?;
        let comment = place.map_or(&mut table.comment, |place| &mut table.columns[place].comment);
        *comment = text.filter(|text| !text.is_empty()).map(str::to_owned);
        self.catalog.put_relation(table);
        Ok(())
    }
}
