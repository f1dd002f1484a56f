//! `CREATE DOMAIN`, and changes to its rules. Every live value of its columns meets them.

use daybook_catalog::{Check, Column, Domain, Table, TypeKind, UserType};
use daybook_query::{Carried, identifier};
use daybook_value::{Result, SqlError, SqlState};
use sqlparser::ast;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;

use super::types::refuse_rest;
use super::validate::{self, Rule};
use super::{Editor, checks, sequences};
use crate::dml::{bind_check, bind_domain, without_values};
use crate::errors::refuse_if;
use crate::limits::{self, MAX_INDEXES};
use crate::names;

/// A part of its definition, or a change to one.
pub(super) enum Clause {
    Default(Option<ast::Expr>),
    NotNull(bool),
    Check(Option<ast::Ident>, ast::Expr),
    DropCheck { name: ast::Ident, if_exists: bool },
    Refused(SqlError),
}

impl Clause {
    fn parse(parser: &mut Parser<'_>, tag: &str) -> Result<Self, ParserError> {
        let is_named = parser.parse_keyword(Keyword::CONSTRAINT);
        let name = is_named.then(|| parser.parse_identifier()).transpose()?;
        Ok(if parser.parse_keywords(&[Keyword::NOT, Keyword::NULL]) {
            Self::NotNull(true)
        } else if parser.parse_keyword(Keyword::NULL) {
            Self::NotNull(false)
        } else if parser.parse_keyword(Keyword::CHECK) {
            parser.expect_token(&Token::LParen)?;
            let test = parser.parse_expr()?;
            parser.expect_token(&Token::RParen).map(|_| Self::Check(name, test))?
        } else if parser.peek_keyword(Keyword::DEFAULT)
            // Only a column's default ends before `NOT NULL`.
            && let Some(ast::ColumnOption::Default(value)) = parser.parse_optional_column_option()?
        {
            Self::Default(Some(value))
        } else {
            Self::Refused(refuse_rest(parser, tag))
        })
    }

    /// What follows the name in `ALTER DOMAIN`.
    pub fn parse_change(parser: &mut Parser<'_>, tag: &str) -> Result<Self, ParserError> {
        use Keyword::{ADD, CONSTRAINT, DEFAULT, DROP, EXISTS, IF, NOT, NULL, SET};
        let clause = if parser.parse_keywords(&[SET, DEFAULT]) {
            Self::Default(Some(parser.parse_expr()?))
        } else if parser.parse_keywords(&[DROP, DEFAULT]) {
            Self::Default(None)
        } else if parser.parse_keywords(&[SET, NOT, NULL]) {
            Self::NotNull(true)
        } else if parser.parse_keywords(&[DROP, NOT, NULL]) {
            Self::NotNull(false)
        } else if parser.parse_keywords(&[DROP, CONSTRAINT]) {
            let if_exists = parser.parse_keywords(&[IF, EXISTS]);
            Self::DropCheck { if_exists, name: parser.parse_identifier()? }
        } else if parser.parse_keyword(ADD) {
            match Self::parse(parser, tag)? {
                Self::Default(_) | Self::NotNull(false) => {
                    parser.expected("CHECK", parser.peek_token())?
                }
                clause => clause,
            }
        } else {
            Self::Refused(refuse_rest(parser, tag))
        };
        let is_whole = parser.peek_token() == Token::EOF;
        Ok(if is_whole { clause } else { Self::Refused(refuse_rest(parser, tag)) })
    }
}

impl Editor<'_, '_> {
    pub(super) fn create_domain(&mut self, statement: &Carried) -> Result<()> {
        let (name, base, clauses) = statement.parse(|parser| {
            let name = parser.parse_object_name(false)?;
            _ = parser.parse_keyword(Keyword::AS);
            let (base, mut clauses) = (parser.parse_data_type()?, Vec::new());
            while parser.peek_token() != Token::EOF {
                clauses.push(Clause::parse(parser, statement.tag)?);
            }
            Ok((name, base, clauses))
        })?;
        let says = |wanted| {
            clauses.iter().any(|it| matches!(it, Clause::NotNull(said) if *said == wanted))
        };
        let defaults = clauses.iter().filter(|it| matches!(it, Clause::Default(_)));
        if defaults.count() > 1 || says(true) && says(false) {
            return Err(SqlError::syntax("conflicting defaults or NULL/NOT NULL constraints"));
        }
        let value = Column::new("value".to_owned(), self.storable_type(&base)?);
        let (mut domain, (_, own_name)) =
            (Domain { value, checks: Vec::new() }, names::split(&name)?);
        clauses.into_iter().try_for_each(|it| self.take_clause((&own_name, &mut domain), it))?;
        self.add_type(&name, TypeKind::Domain(Box::new(domain)))
    }

    pub(super) fn alter_domain(&mut self, changed: &mut UserType, clause: Clause) -> Result<()> {
        let UserType { id, name, kind: TypeKind::Domain(domain), .. } = changed else {
            return Err(names::wrong_kind(&changed.name, "a domain"));
        };
        let is_stricter = matches!(clause, Clause::Check(..) | Clause::NotNull(true));
        self.take_clause((name, domain), clause)?;
        for table in self.catalog.tables() {
            for place in
                (0..table.columns.len()).filter(|&it| table.columns[it].domain == Some(*id))
            {
                // A verdict tells of the table's rows, and a default runs as whoever writes them.
                self.require_owner(table.id, &table.name)?;
                if is_stricter {
                    self.validate_domain((name, domain), table, place)?;
                }
            }
        }
        Ok(())
    }

    pub(super) fn validate_domain(
        &self,
        domain: (&str, &Domain),
        table: &Table,
        place: usize,
    ) -> Result<()> {
        for check in bind_domain(&self.catalog, self.run.extensions, domain, place)? {
            let refusal = check.domain_error().expect("it is a domain's");
            let rule = Rule::Check(check.test, check.places);
            validate::all_rows(self.run, table, rule, |_| refusal).map_err(|error| {
                // These classes may quote a value, and this is not recorded as a read of its table.
                let error = match ["22", "42"].contains(&&error.code.as_str()[..2]) {
                    true => without_values(error, format_args!("domain {}", domain.0)),
                    false => error,
                };
                let column = &table.columns[place].name;
                error.with_context(format!("column {column} of table {}", table.name))
            })?;
        }
        Ok(())
    }

    fn take_clause(
        &mut self,
        (own_name, domain): (&str, &mut Domain),
        clause: Clause,
    ) -> Result<()> {
        match clause {
            Clause::Refused(error) => return Err(error),
            Clause::NotNull(not_null) => domain.value.not_null = not_null,
            Clause::Default(None) => domain.value.default = None,
            Clause::Default(Some(mut default)) => {
                let draws = sequences::named_by_default(&default).is_some();
                refuse_if(draws, "a sequence as a domain's default")?;
                self.qualify_types(&mut default)?;
                self.set_plain_default(&mut domain.value, &default)?;
            }
            Clause::Check(name, mut test) => {
                self.qualify_types(&mut test)?;
                self.add_domain_check((own_name, domain), name.as_ref().map(identifier), &test)?;
            }
            Clause::DropCheck { name, if_exists } => {
                let name = identifier(&name);
                if domain.checks.extract_if(.., |check| check.name == name).count() == 0 {
                    let message =
                        format!("constraint \"{name}\" of domain \"{own_name}\" does not exist");
                    self.skip_if(if_exists, SqlError::new(SqlState::UNDEFINED_OBJECT, message))?;
                }
            }
        }
        Ok(())
    }

    fn add_domain_check(
        &self,
        (own_name, domain): (&str, &mut Domain),
        name: Option<String>,
        test: &ast::Expr,
    ) -> Result<()> {
        limits::check(domain.checks.len() + 1, MAX_INDEXES, "a domain", "checks")?;
        let is_taken = |name: &str| domain.checks.iter().any(|check| check.name == name);
        let name = name.unwrap_or_else(|| names::numbered(own_name, "check", is_taken));
        names::check_new(&name)?;
        if is_taken(&name) {
            let message = format!("constraint \"{name}\" for domain \"{own_name}\" already exists");
            return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, message));
        }
        let (table, (ref test, zone, reading)) = (domain.as_table(), self.zoned_check(test)?);
        let expression = checks::stored(&self.catalog, self.run.extensions, &table, test)?;
        let check = Check { name, expression, zone, reading, not_valid: false, comment: None };
        bind_check(&self.catalog, self.run.extensions, &table, &check)?;
        domain.checks.push(check);
        domain.checks.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(())
    }
}
