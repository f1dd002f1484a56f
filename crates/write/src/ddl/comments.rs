//! `COMMENT ON`.

use std::sync::Arc;

use daybook_catalog::{IndexNotes, QualifiedName, Relation, Schema, Table};
use daybook_query::{Carried, identifier};
use daybook_value::{Result, SqlError};
use sqlparser::ast;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::Token;

use super::types::refuse_rest;
use super::{Editor, check_extension, has_constraint};
use crate::limits::{self, MAX_DEFINITION_BYTES};
use crate::names;

type Comment = Option<String>;

/// Each has a relation's name, or its own.
enum Subject {
    Table,
    View,
    Index,
    Sequence,
    Column(String),
    Constraint(String),
    Policy(String),
    Schema,
    Type { is_domain: bool },
    Extension,
}

fn parse(statement: &Carried) -> Result<(Subject, ast::ObjectName, Comment)> {
    statement.parse(|parser| {
        let kind = parser.next_token().to_string().to_ascii_uppercase();
        let mut subject = match kind.as_str() {
            "TABLE" => Subject::Table,
            "VIEW" => Subject::View,
            "INDEX" => Subject::Index,
            "SEQUENCE" => Subject::Sequence,
            "SCHEMA" => Subject::Schema,
            "TYPE" | "DOMAIN" => Subject::Type { is_domain: kind == "DOMAIN" },
            "EXTENSION" => Subject::Extension,
            "COLUMN" => Subject::Column(String::new()),
            "CONSTRAINT" => {
                let name = identifier(&parser.parse_identifier()?);
                parser.expect_keyword_is(Keyword::ON).map(|()| Subject::Constraint(name))?
            }
            "POLICY" => {
                let name = identifier(&parser.parse_identifier()?);
                parser.expect_keyword_is(Keyword::ON).map(|()| Subject::Policy(name))?
            }
            _ => {
                while parser.next_token() != Token::EOF {}
                let error = SqlError::unsupported(format_args!("COMMENT ON {kind}"));
                return Ok(Err(error.with_hint("pg_dump has --no-comments.")));
            }
        };
        let mut name = parser.parse_object_name(false)?;
        if name.to_string().eq_ignore_ascii_case("domain") && !parser.peek_keyword(Keyword::IS) {
            return Ok(Err(refuse_rest(parser, "COMMENT ON CONSTRAINT ... ON DOMAIN")));
        }
        if let Subject::Column(column) = &mut subject {
            match name.0.pop().as_ref().and_then(|last| last.as_ident()) {
                Some(last) if !name.0.is_empty() => *column = identifier(last),
                _ => {
                    return parser
                        .expected("a table's name before the column's", parser.peek_token());
                }
            }
        }
        parser.expect_keyword_is(Keyword::IS)?;
        let next = parser.next_token();
        match next.token {
            Token::SingleQuotedString(text) => Ok(Ok((subject, name, Some(text)))),
            Token::Word(word) if word.keyword == Keyword::NULL => Ok(Ok((subject, name, None))),
            _ => parser.expected("a string or NULL", next),
        }
    })?
}

impl Editor<'_, '_> {
    pub(super) fn comment(&mut self, statement: &Carried) -> Result<()> {
        let (subject, name, text) = parse(statement)?;
        let text = text.filter(|text| !text.is_empty());
        let bytes = text.as_ref().map_or(0, String::len);
        limits::check(bytes, MAX_DEFINITION_BYTES, "a comment", "bytes")?;
        let name = match subject {
            Subject::Schema => return self.comment_on_schema(&names::bare(&name)?, text),
            Subject::Type { is_domain } => return self.comment_on_type((&name, is_domain), text),
            Subject::Policy(policy) => return self.comment_on_policy((&name, &policy), text),
            Subject::Extension => {
                return check_extension(&ast::Ident::with_quote('"', names::bare(&name)?));
            }
            _ => self.existing(&name, false)?,
        };
        let holder = || self.catalog.table_with_part(&name.schema, &name.name).cloned();
        let found = self.catalog.relation_named(&name).cloned();
        let found = found.or_else(|| holder().map(Relation::Table));
        let mut relation = found.ok_or_else(|| names::no_relation(&name))?;
        self.require_owner(relation.id(), &name.name)?;
        *comment_in(&mut relation, &subject, &name)? = text;
        self.catalog.put_relation(relation);
        Ok(())
    }

    /// An empty one is stored, since `public` has a comment until it is given one.
    fn comment_on_schema(&mut self, name: &str, text: Comment) -> Result<()> {
        let schema = self.own_schema(name)?;
        self.put_schema(Schema { comment: Some(text.unwrap_or_default()), ..schema })
    }
}

/// `name` is that of the relation, or of one of its parts.
fn comment_in<'r>(
    relation: &'r mut Relation,
    subject: &Subject,
    QualifiedName { name, .. }: &QualifiedName,
) -> Result<&'r mut Comment> {
    let is_part = relation.name() != name;
    let found = match (subject, relation) {
        (Subject::Table | Subject::Column(_) | Subject::Constraint(_), _) if is_part => None,
        (Subject::Table, Relation::Table(it)) => Some(&mut Arc::make_mut(it).comment),
        (Subject::View, Relation::View(it)) => Some(&mut Arc::make_mut(it).comment),
        (Subject::Sequence, Relation::Sequence(it)) => Some(&mut Arc::make_mut(it).comment),
        (Subject::Sequence, Relation::Table(table)) => {
            let has_it = |column| table.sequence_name(column).is_some_and(|own| own == *name);
            let place = table.columns.iter().position(has_it);
            place.map(|place| &mut Arc::make_mut(table).columns[place].sequence_comment)
        }
        (Subject::Index, Relation::Table(table)) => {
            notes_of(Arc::make_mut(table), name).map(|notes| &mut notes.comment)
        }
        (Subject::Column(column), Relation::Table(table)) => {
            let place = names::place(table, column)?;
            Some(&mut Arc::make_mut(table).columns[place].comment)
        }
        (Subject::Column(column), Relation::View(view)) => {
            let found = Arc::make_mut(view).columns.iter_mut().find(|it| it.name == *column);
            Some(&mut found.ok_or_else(|| names::no_column(name, column))?.comment)
        }
        (Subject::Constraint(constraint), Relation::Table(table)) => {
            if !has_constraint(table, constraint) {
                return Err(names::no_constraint(table, constraint));
            }
            on_constraint(Arc::make_mut(table), constraint)
        }
        _ => None,
    };
    let wanted = match subject {
        Subject::View => "a view",
        Subject::Index => "an index",
        Subject::Sequence => "a sequence",
        _ => "a table",
    };
    found.ok_or_else(|| names::wrong_kind(name, wanted))
}

fn notes_of<'t>(table: &'t mut Table, index: &str) -> Option<&'t mut IndexNotes> {
    if table.key_name == index {
        return Some(&mut table.key_notes);
    }
    table.indexes.iter_mut().find(|it| it.name == index).map(|it| &mut it.notes)
}

fn on_constraint<'t>(table: &'t mut Table, name: &str) -> Option<&'t mut Comment> {
    if let Some(at) = table.checks.iter().position(|it| it.name == name) {
        return Some(&mut table.checks[at].comment);
    }
    if let Some(at) = table.foreign_keys.iter().position(|it| it.name == name) {
        return Some(&mut table.foreign_keys[at].comment);
    }
    notes_of(table, name).map(|notes| &mut notes.constraint_comment)
}
