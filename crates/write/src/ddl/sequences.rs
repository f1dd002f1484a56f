//! Sequences, as far as they number a column.
//!
//! One made by `CREATE SEQUENCE` gives no values until a column takes it as its default. It then
//! becomes that column's identity, under the same name.

use daybook_catalog::{
    Access, Column, Identity, QualifiedName, Relation, Sequence, Table, name_in_text,
};
use daybook_format::Space;
use daybook_query::{Carried, identifier};
use daybook_value::{Result, SqlError, SqlState, Type};
use sqlparser::ast::{self, SequenceOptions};
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;

use super::{Editor, already_exists};
use crate::errors::refuse_if;
use crate::{last_reserved, names};

/// What the name of a sequence stands for.
enum Found {
    Unused(Sequence),
    /// The place of the column that it numbers.
    InUse(Box<Table>, usize),
}

pub(super) enum Change {
    Restart(Option<i64>),
    Owner(ast::Owner),
    Rename(ast::Ident),
    /// The table, and then the column.
    OwnedBy(ast::ObjectName),
    /// A column's type bounds its values, so `AS type` has nothing left to do.
    Type,
    Other,
}

/// The first value and the step that these options ask for, and the name among them, if any.
/// `greatest` is that of the sequence's type.
pub(super) fn read_options(
    options: &[SequenceOptions],
    greatest: i64,
) -> Result<(i64, i64, Option<&ast::ObjectName>)> {
    let (mut start, mut increment, mut name) = (1, 1, None);
    let mut least = None;
    for option in options {
        match option {
            SequenceOptions::StartWith(written, _) => start = number(written)?,
            SequenceOptions::IncrementBy(written, _) => increment = number(written)?,
            SequenceOptions::OwnedBy(written) => name = written.as_ref(),
            SequenceOptions::MinValue(Some(written)) => least = Some(number(written)?),
            SequenceOptions::MaxValue(Some(written)) if number(written)? == greatest => {}
            // Values may have gaps whatever the cache, and the column's type bounds them.
            SequenceOptions::MinValue(None)
            | SequenceOptions::MaxValue(None)
            | SequenceOptions::Cycle(true)
            | SequenceOptions::Cache(_)
            | SequenceOptions::DataType(_) => {}
            other => return Err(SqlError::unsupported(format_args!("the option{other}"))),
        }
    }
    refuse_if(
        least.is_some_and(|it| it != start.min(1)),
        "a MINVALUE other than 1 or a lower start",
    )?;
    refuse_if(increment < 0, "a sequence that counts down")?;
    if increment == 0 {
        return Err(SqlError::invalid_parameter("INCREMENT must not be zero"));
    }
    Ok((start, increment, name))
}

fn number(written: &ast::Expr) -> Result<i64> {
    let refusal = |_| SqlError::syntax(format!("{written} is not a whole number"));
    written.to_string().parse().map_err(refusal)
}

/// The text in `nextval('s')` or `nextval('s'::regclass)`.
pub(super) fn named_by_default(default: &ast::Expr) -> Option<&str> {
    let [argument] = crate::setval::arguments_of(default, "nextval")?[..] else { return None };
    let argument = if let ast::Expr::Cast { expr, .. } = argument { expr } else { argument };
    let ast::Expr::Value(ast::ValueWithSpan {
        value: ast::Value::SingleQuotedString(name), ..
    }) = argument
    else {
        return None;
    };
    Some(name)
}

/// Reads a name that was given as text.
fn name_in(text: &str) -> Result<ast::ObjectName> {
    let (schema, name) = name_in_text(text).ok_or_else(|| names::no_relation(text))?;
    Ok(Vec::from_iter(schema.into_iter().chain([name]).map(|it| ast::Ident::with_quote('"', it)))
        .into())
}

pub(super) fn apart_from_table() -> SqlError {
    SqlError::unsupported("a sequence in another schema than its table").with_hint(
        "Create it in the table's schema, or move it there with ALTER SEQUENCE ... SET SCHEMA.",
    )
}

/// Reads what follows `RESTART`.
pub(super) fn restart_value(parser: &mut Parser<'_>) -> Result<Option<i64>, ParserError> {
    if !parser.parse_keyword(Keyword::WITH) && parser.peek_token() == Token::EOF {
        return Ok(None);
    }
    let value = number(&parser.parse_number()?);
    value.map(Some).map_err(|error| ParserError::ParserError(error.message.clone()))
}

fn change(parser: &mut Parser<'_>) -> Result<Change, ParserError> {
    Ok(if parser.parse_keyword(Keyword::RESTART) {
        Change::Restart(restart_value(parser)?)
    } else if parser.parse_keywords(&[Keyword::OWNER, Keyword::TO]) {
        Change::Owner(parser.parse_owner()?)
    } else if parser.parse_keywords(&[Keyword::RENAME, Keyword::TO]) {
        Change::Rename(parser.parse_identifier()?)
    } else if parser.parse_keywords(&[Keyword::OWNED, Keyword::BY]) {
        Change::OwnedBy(parser.parse_object_name(false)?)
    } else if parser.parse_keyword(Keyword::AS) {
        parser.parse_data_type().map(|_| Change::Type)?
    } else {
        while parser.next_token() != Token::EOF {}
        Change::Other
    })
}

impl Found {
    fn check_bounds(&self, given: i64, next: i64) -> Result<()> {
        match self {
            Self::Unused(sequence) => check_bounds(sequence.start, Type::Int8, given, next),
            Self::InUse(table, place) => {
                let column = &table.columns[*place];
                check_bounds(column.identity.map_or(1, |it| it.start), column.ty, given, next)
            }
        }
    }
}

/// The least is tested on the `next` value, so that `setval(s, 0)` can start a count at 1.
pub(super) fn check_bounds(start: i64, ty: Type, given: i64, next: i64) -> Result<()> {
    let (least, greatest) = (start.min(1), ty.integer_range().map_or(i64::MAX, |range| range.1));
    // One that starts beyond its column's type numbers no row, but its dump sets it.
    let greatest = greatest.max(start);
    if next < least || given > greatest {
        let message =
            format!("value {given} is out of the sequence's bounds ({least}..{greatest})");
        return Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message));
    }
    Ok(())
}

impl Editor<'_, '_> {
    pub(super) fn create_sequence(
        &mut self,
        name: &ast::ObjectName,
        if_not_exists: bool,
        options: &[SequenceOptions],
    ) -> Result<()> {
        let name = self.to_create(name)?;
        if self.is_taken(&name) {
            return self.skip_if(if_not_exists, already_exists(&name.name));
        }
        let (start, increment, owner) = read_options(options, i64::MAX)?;
        let owned_by = owner.map(|column| self.cell_named(&name.schema, column)).transpose()?;
        let id = self.new_relation(&name)?;
        let QualifiedName { schema, name } = name;
        self.catalog.put_relation(Sequence {
            id,
            schema,
            name,
            start,
            increment,
            restart: None,
            owned_by,
            comment: None,
        });
        Ok(())
    }

    pub(super) fn alter_sequence(&mut self, statement: &Carried) -> Result<()> {
        let (if_exists, name, change) = statement.parse(|parser| {
            let if_exists = parser.parse_keywords(&[Keyword::IF, Keyword::EXISTS]);
            Ok((if_exists, parser.parse_object_name(false)?, change(parser)?))
        })?;
        let name = self.existing(&name, if_exists)?;
        if self.catalog.relation_named(&name).is_none() && self.sequence_in_use(&name).is_none() {
            return self.skip_if_free(if_exists, &name, "a sequence");
        }
        self.change_sequence(&name, change)
    }

    pub(super) fn change_sequence(&mut self, name: &QualifiedName, change: Change) -> Result<()> {
        match (change, self.own_sequence(name)?) {
            (Change::Type, _) => Ok(()),
            (Change::Restart(value), found) => {
                value.map_or(Ok(()), |next| found.check_bounds(next, next))?;
                self.restart(found, value)
            }
            (Change::Owner(owner), Found::Unused(sequence)) => {
                self.change_owner(&sequence.into(), &owner)
            }
            (Change::Rename(new), Found::Unused(sequence)) => {
                self.rename_relation(&sequence.into(), &vec![new].into())
            }
            (Change::Rename(new), Found::InUse(mut table, place)) => {
                self.check_free(&table.schema, &identifier(&new))?;
                table.columns[place].sequence = Some(identifier(&new));
                self.catalog.put_relation(*table);
                Ok(())
            }
            (Change::OwnedBy(column), Found::Unused(sequence)) => {
                let owned_by = Some(self.cell_named(&name.schema, &column)?);
                self.catalog.put_relation(Sequence { owned_by, ..sequence });
                Ok(())
            }
            (Change::OwnedBy(column), Found::InUse(mut table, place)) => {
                let (other, other_place) = self.column_named(&column)?;
                refuse_if((other.id, other_place) != (table.id, place), "moving a sequence")?;
                table.columns[place].identity.as_mut().expect("it is in use").is_unowned = false;
                self.catalog.put_relation(*table);
                Ok(())
            }
            (Change::Owner(ast::Owner::Ident(owner)), Found::InUse(table, _))
                if self.role(&owner)?.id == self.catalog.owner(table.id) =>
            {
                Ok(())
            }
            (Change::Owner(_) | Change::Other, _) => {
                Err(SqlError::unsupported("this form of ALTER SEQUENCE")
                    .with_hint("A column's sequence follows its table. Use RESTART or setval."))
            }
        }
    }

    pub(super) fn drop_sequence(
        &mut self,
        name: &ast::ObjectName,
        if_exists: bool,
        cascade: bool,
    ) -> Result<()> {
        let name = self.existing(name, if_exists)?;
        let may_drop = |(id, found)| self.require_right_to_drop(id, &name.name).map(|()| found);
        match self.sequence_named(&name).and_then(may_drop) {
            Ok(Found::Unused(sequence)) => self.catalog.remove_relation(sequence.id),
            Ok(Found::InUse(mut table, place)) => {
                let column = &mut table.columns[place];
                let dependent =
                    format!("default value for column {} of table {}", column.name, table.name);
                let cascade = cascade && column.identity.is_some_and(|identity| identity.is_serial);
                self.cascade_to(&dependent, &format!("drop sequence {name}"), cascade)?;
                (column.identity, column.sequence, column.sequence_comment) = (None, None, None);
                self.catalog.put_relation(*table);
            }
            Err(error) => {
                self.skip_if(if_exists && error.code == SqlState::UNDEFINED_TABLE, error)?
            }
        }
        Ok(())
    }

    /// Whoever may insert may draw a column's values, so `USAGE` and `SELECT` are met already.
    pub(super) fn grant_on_sequences(
        &self,
        privileges: &ast::Privileges,
        written: &[ast::ObjectName],
    ) -> Result<()> {
        use ast::Action::{Select, Usage};
        let is_met = |action: &_| matches!(action, Usage | Select { columns: None });
        if matches!(privileges, ast::Privileges::Actions(actions) if !actions.iter().all(is_met)) {
            return Err(SqlError::unsupported("this privilege on a sequence")
                .with_hint("Only the owner of its table may call setval."));
        }
        written
            .iter()
            .try_for_each(|name| self.own_sequence(&self.existing(name, false)?).map(drop))
    }

    /// Makes the sequence that a default names this column's identity.
    pub(super) fn take_sequence(
        &mut self,
        schema: &str,
        column: &mut Column,
        name: &str,
    ) -> Result<()> {
        let Found::Unused(sequence) = self.own_sequence(&self.existing(&name_in(name)?, false)?)?
        else {
            return Err(SqlError::unsupported("a sequence that two columns share")
                .with_hint("Give each column an identity, with its own START WITH."));
        };
        refuse_if(
            !column.ty.is_integer(),
            "nextval as the default of a column that is no integer",
        )?;
        if sequence.schema != schema {
            return Err(apart_from_table());
        }
        let Sequence { id, schema: _, name, start, increment, restart, owned_by, comment } =
            sequence;
        column.sequence_comment = comment;
        let is_unowned = owned_by.is_none();
        self.catalog.remove_relation(id);
        let counter = self.new_counter()?;
        let identity = Identity {
            counter,
            always: false,
            is_serial: true,
            is_unowned,
            start,
            increment,
            restart,
        };
        (column.identity, column.sequence, column.default) = (Some(identity), Some(name), None);
        Ok(())
    }

    /// Takes a serial column's default away. Its sequence stays, and would go on where it was.
    pub(super) fn release_sequence(&mut self, table: &mut Table, place: usize) -> Result<()> {
        let column = &mut table.columns[place];
        let (Some(identity), Some(name)) = (column.identity.take(), column.sequence.take()) else {
            return Ok(());
        };
        let Identity { start, increment, .. } = identity;
        let own = self.run.drawn.reserved(identity.counter);
        let restart =
            last_reserved(&*self.run.txn, identity, own)?.map(|it| it.saturating_add(increment));
        let owned_by = (!identity.is_unowned).then_some((table.id, column.cell));
        let id = self.new_space()?;
        let Access { owner, schema, .. } = *self.catalog.access_mut(table.id);
        *self.catalog.access_mut(id) = Access { schema, ..Access::owned_by(owner) };
        self.catalog.put_relation(Sequence {
            id,
            schema: table.schema.clone(),
            name,
            start,
            increment,
            restart,
            owned_by,
            comment: column.sequence_comment.take(),
        });
        Ok(())
    }

    /// Drops the unused sequences whose columns have gone.
    pub(super) fn drop_disowned_sequences(&mut self) {
        let exists = |(table, cell)| {
            let table = self.catalog.table_by_id(table);
            table.is_some_and(|table| table.columns.iter().any(|column| column.cell == cell))
        };
        let disowned = self.catalog.relations().filter_map(|relation| match relation {
            Relation::Sequence(it) if !it.owned_by.is_none_or(exists) => Some(it.id),
            _ => None,
        });
        for id in disowned.collect::<Vec<_>>() {
            self.catalog.remove_relation(id);
        }
    }

    /// Restarts those that a table owns, though none of its columns draws from them.
    pub(super) fn restart_unused_sequences(&mut self, table: Space) -> Result<()> {
        let owned = self.catalog.relations().filter_map(|relation| match relation {
            Relation::Sequence(it) if it.owned_by.is_some_and(|(id, _)| id == table) => {
                Some(relation.qualified_name())
            }
            _ => None,
        });
        for name in owned.collect::<Vec<_>>() {
            self.change_sequence(&name, Change::Restart(None))?;
        }
        Ok(())
    }

    fn cell_named(&self, schema: &str, name: &ast::ObjectName) -> Result<(Space, u16)> {
        let (table, place) = self.column_named(name)?;
        self.require_owner(table.id, &table.name)?;
        if table.schema != schema {
            return Err(apart_from_table());
        }
        Ok((table.id, table.columns[place].cell))
    }

    /// As `setval`. Unless `is_called`, the next value is `value` itself.
    pub(super) fn set_sequence(&mut self, name: &str, value: i64, is_called: bool) -> Result<()> {
        let found = self.own_sequence(&self.existing(&name_in(name)?, false)?)?;
        let increment = match &found {
            Found::Unused(sequence) => sequence.increment,
            Found::InUse(table, place) => {
                table.columns[*place].identity.map_or(1, |it| it.increment)
            }
        };
        let next = value.checked_add(if is_called { increment } else { 0 });
        let next = next.ok_or_else(|| SqlError::invalid_parameter("no value is left"))?;
        found.check_bounds(value, next)?;
        self.restart(found, Some(next))
    }

    fn restart(&mut self, found: Found, next: Option<i64>) -> Result<()> {
        match found {
            Found::Unused(sequence) => {
                self.catalog.put_relation(Sequence { restart: next, ..sequence })
            }
            Found::InUse(mut table, place) => {
                let identity = table.columns[place].identity.as_mut().expect("it is in use");
                (identity.counter, identity.restart) = (self.new_counter()?, next);
                self.catalog.put_relation(*table);
            }
        }
        Ok(())
    }

    fn own_sequence(&self, name: &QualifiedName) -> Result<Found> {
        let (id, found) = self.sequence_named(name)?;
        self.require_owner(id, &name.name).map(|()| found)
    }

    /// With the relation whose owner owns it.
    fn sequence_named(&self, name: &QualifiedName) -> Result<(Space, Found)> {
        Ok(match (self.catalog.relation_named(name), self.sequence_in_use(name)) {
            (Some(Relation::Sequence(it)), _) => (it.id, Found::Unused(Sequence::clone(it))),
            (_, Some((table, place))) => (table.id, Found::InUse(Box::new(table.clone()), place)),
            _ if self.is_any_relation(name) => {
                return Err(names::wrong_kind(&name.name, "a sequence"));
            }
            _ => return Err(names::no_relation(name)),
        })
    }

    pub(super) fn sequence_in_use(&self, name: &QualifiedName) -> Option<(&Table, usize)> {
        let table = self.catalog.table_with_part(&name.schema, &name.name)?;
        let has_it = |column| table.sequence_name(column).is_some_and(|own| own == name.name);
        Some((&**table, table.columns.iter().position(has_it)?))
    }

    /// The table and place of `table.column`.
    pub(super) fn column_named(&self, name: &ast::ObjectName) -> Result<(Table, usize)> {
        let mut table = name.clone();
        let column = table.0.pop().and_then(|last| last.as_ident().map(identifier));
        let table = self.table_named(&table)?;
        Ok((Table::clone(table), names::place(table, &column.unwrap_or_default())?))
    }
}
