//! Statements of a dump that leave Daybook nothing to do but check their names.

use daybook_query::{Carried, Tuning, identifier};
use daybook_value::{Result, SqlError, SqlState};
use sqlparser::ast;
use sqlparser::keywords::Keyword;

use super::Editor;
use crate::names;

/// Each only adds names to PostgreSQL, and a statement that uses one is refused here. Others act
/// by being there, as `pgaudit` does.
const PASSIVE_EXTENSIONS: &str = "btree_gin btree_gist citext cube earthdistance fuzzystrmatch \
    hstore ltree pg_stat_statements pg_trgm pgcrypto plpgsql postgis tablefunc unaccent uuid-ossp";

pub(super) fn check_extension(name: &ast::Ident) -> Result<()> {
    if PASSIVE_EXTENSIONS.split(' ').any(|known| known == identifier(name)) {
        return Ok(());
    }
    Err(SqlError::unsupported(format_args!("the extension {name}"))
        .with_hint("If no table needs it, leave it out: pg_dump --extension=plpgsql."))
}

impl Editor<'_, '_> {
    pub(super) fn create_extension(&mut self, create: &ast::CreateExtension) -> Result<()> {
        check_extension(&create.name)?;
        self.outcome.notices.push(format!(
            "extension \"{}\" is not installed; a statement that needs it will be refused",
            identifier(&create.name)
        ));
        Ok(())
    }

    /// `CLUSTER t [USING i]`.
    pub(super) fn cluster(&mut self, statement: &Carried) -> Result<()> {
        let tuning = statement.parse(|parser| {
            _ = parser.parse_keyword(Keyword::VERBOSE);
            let table = parser.parse_object_name(false)?;
            let index = parser.parse_keyword(Keyword::USING).then(|| parser.parse_identifier());
            Ok(Tuning { if_exists: false, table, column: None, index: index.transpose()? })
        })?;
        self.tune(&tuning)?;
        self.outcome.notices.push("CLUSTER does nothing: rows are kept in key order".into());
        Ok(())
    }

    pub(super) fn tune(&mut self, tuning: &Tuning) -> Result<()> {
        let name = self.existing(&tuning.table, tuning.if_exists)?;
        if self.catalog.relation_named(&name).is_none() {
            return self.skip_if_free(tuning.if_exists, &name, "a table");
        }
        let table = self.table_named(&tuning.table)?;
        self.require_owner(table.id, &table.name)?;
        if let Some(column) = &tuning.column {
            names::place(table, &identifier(column))?;
        }
        let mut indexes = table.indexes.iter().map(|index| &index.name).chain([&table.key_name]);
        match tuning.index.as_ref().map(identifier) {
            Some(index) if !indexes.any(|own| *own == index) => Err(SqlError::new(
                SqlState::UNDEFINED_OBJECT,
                format!("index \"{index}\" for table \"{}\" does not exist", table.name),
            )),
            _ => Ok(()),
        }
    }
}
