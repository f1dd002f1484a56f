//! The forms of `ALTER TABLE ... ALTER COLUMN` that change an identity.

use daybook_query::{Carried, identifier};
use daybook_value::{Result, SqlError, SqlState};
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};

use super::Editor;
use super::sequences::restart_value;
use crate::names;

enum Change {
    Restart(Option<i64>),
    Generate { always: bool },
    Drop { if_exists: bool },
}

fn change(parser: &mut Parser<'_>) -> Result<Change, ParserError> {
    if parser.parse_keyword(Keyword::RESTART) {
        return restart_value(parser).map(Change::Restart);
    }
    if parser.parse_keywords(&[Keyword::DROP, Keyword::IDENTITY]) {
        let if_exists = parser.parse_keywords(&[Keyword::IF, Keyword::EXISTS]);
        return Ok(Change::Drop { if_exists });
    }
    parser.expect_keywords(&[Keyword::SET, Keyword::GENERATED])?;
    let always = parser.parse_keyword(Keyword::ALWAYS);
    parser.expect_keywords(if always { &[] } else { &[Keyword::BY, Keyword::DEFAULT] })?;
    Ok(Change::Generate { always })
}

impl Editor<'_, '_> {
    pub(super) fn alter_identity(&mut self, statement: &Carried) -> Result<()> {
        let parsed = statement.parse(|parser| {
            _ = parser.parse_keyword(Keyword::ONLY);
            let table = parser.parse_object_name(false)?;
            parser.expect_keyword_is(Keyword::ALTER)?;
            _ = parser.parse_keyword(Keyword::COLUMN);
            Ok((table, parser.parse_identifier()?, change(parser)?))
        });
        let (table, column, change) = parsed.map_err(|_| {
            SqlError::unsupported("this change of an identity")
                .with_hint("Give RESTART, SET GENERATED or DROP IDENTITY a statement of its own.")
        })?;
        let mut table = self.table(self.table_named(&table)?.id);
        self.require_owner(table.id, &table.name)?;
        let place = names::place(&table, &identifier(&column))?;
        let column = &mut table.columns[place];
        let Some(identity) = column.identity.as_mut().filter(|identity| !identity.is_serial) else {
            let message = format!("column \"{}\" is not an identity column", column.name);
            let error = SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message);
            return self.skip_if(matches!(change, Change::Drop { if_exists: true }), error);
        };
        match change {
            Change::Restart(next) => {
                let check = |it| super::sequences::check_bounds(identity.start, column.ty, it, it);
                next.map_or(Ok(()), check)?;
                (identity.counter, identity.restart) = (self.new_counter()?, next)
            }
            Change::Generate { always } => identity.always = always,
            Change::Drop { .. } => {
                (column.identity, column.sequence, column.sequence_comment) = (None, None, None)
            }
        }
        self.catalog.put_relation(table);
        Ok(())
    }
}
