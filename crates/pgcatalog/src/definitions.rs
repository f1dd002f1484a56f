//! Definitions as SQL, in the spelling that tools parse. A relation gets its schema if the path
//! would not find it.

use daybook_catalog::{
    Action, Check, Column, Constraint as KeyKind, Domain, Formula, Index, Table, Timing, View,
};
use daybook_query::{Portable, ast, parse_expr, shown_definition};
use daybook_value::text::parse_bool;
use daybook_value::{Result, SqlError, Type, quote_identifier};

use crate::index_columns::{IndexColumn, Source, key_columns};
use crate::objects::{Constraint, included};
use crate::{Listing, Sequence};

fn column_list(table: &Table, places: &[usize]) -> String {
    let column = |place: &usize| quote_identifier(&table.columns[*place].name);
    places.iter().map(column).collect::<Vec<_>>().join(", ")
}

/// The stored text, as `respell` gives it if there is a server to work that out.
fn shown<'a>(
    listing: Listing<'a>,
    stored: &str,
    respell: impl FnOnce(Portable<'a>) -> Result<String>,
) -> Result<String> {
    listing.portable().map_or_else(|| Ok(stored.to_owned()), respell)
}

/// As PostgreSQL prints one: in brackets, unless it is a name, a constant or a call.
pub fn formula(listing: Listing, table: &Table, formula: &Formula, ty: Type) -> Result<String> {
    let text = shown(listing, &formula.expression, |it| it.formula(table, formula, ty))?;
    use ast::Expr::{Function, Identifier, Value};
    let is_whole = matches!(parse_expr(&text)?, Identifier(_) | Value(_) | Function(_));
    Ok(if is_whole { text } else { format!("({text})") })
}

pub fn index_column(listing: Listing, table: &Table, column: &IndexColumn) -> Result<String> {
    let Source::Expression(expression) = column.source else {
        return Ok(quote_identifier(column.name));
    };
    let text = formula(listing, table, expression, column.ty)?;
    let is_call = matches!(parse_expr(&text)?, ast::Expr::Function(_));
    Ok(if is_call { text } else { format!("({text})") })
}

fn predicate_of(index: &Index) -> Option<&Formula> {
    index.computed.as_ref()?.predicate.as_ref()
}

pub fn predicate(listing: Listing, table: &Table, index: &Index) -> Result<Option<String>> {
    predicate_of(index).map(|it| formula(listing, table, it, Type::Bool)).transpose()
}

fn indexed_columns(listing: Listing, table: &Table, index: &Index) -> Result<String> {
    let mut all = Vec::new();
    for (position, column) in key_columns(table, index).iter().enumerate() {
        let class = index.classes.get(&position).map_or(String::new(), |name| format!(" {name}"));
        let order = if column.is_descending { " DESC" } else { "" };
        let text = index_column(listing, table, column)?;
        all.push(format!("{text}{class}{order}"));
    }
    Ok(all.join(", "))
}

fn include_clause(table: &Table, index: &Index) -> String {
    match &included(table, index)[..] {
        [] => String::new(),
        places => format!(" INCLUDE ({})", column_list(table, places)),
    }
}

impl<'a> Listing<'a> {
    pub(crate) fn portable(self) -> Option<Portable<'a>> {
        self.server.map(|server| Portable {
            catalog: self.catalog,
            extensions: server.names(),
            is_for_dump: self.dump.is_some(),
        })
    }
}

/// `None` if no text would mean the same when it is saved again.
pub fn view(listing: Listing, view: &View) -> Result<Option<String>> {
    let Some((server, portable)) = listing.server.zip(listing.portable()) else { return Ok(None) };
    if !server.edition()?.is_corrected() && listing.dump.is_none() {
        return Ok(Some(view.sql.clone()));
    }
    match shown_definition(view, listing.catalog, server.names())? {
        Some(shown) => portable.view(view, &shown).map(Some),
        None if listing.dump.is_none() => Ok(None),
        None => Err(SqlError::unsupported(format_args!(
            "dumping view {}, which no text of today would mean,",
            view.qualified_name()
        ))
        .with_hint("Replace the view, or leave it out with --exclude-table.")),
    }
}

/// For a serial column it is a call of `nextval`, and for a generated one its expression.
pub fn default(listing: Listing, table: &Table, column: &Column) -> Result<String> {
    if let Some(serial) = Sequence::of(table, column) {
        let name = listing.spelling(&table.schema, &serial.name).replace('\'', "''");
        return Ok(format!("nextval('{name}'::regclass)"));
    }
    if let Some(generated) = &column.generated {
        return formula(listing, table, generated, column.ty);
    }
    let Some(text) = &column.default else { return Ok(String::new()) };
    let text = shown(listing, text, |it| it.default(table, column, text))?;
    Ok(if listing.dump.is_some() { text } else { with_type(listing, text, column.ty) })
}

/// PostgreSQL prints a default that is a quoted literal with its type. Active Record and others
/// take one without for an expression, and so for no default.
fn with_type(listing: Listing, default: String, ty: Type) -> String {
    use ast::Value::{DollarQuotedString, EscapedStringLiteral, SingleQuotedString};
    let literal = match parse_expr(&default) {
        Ok(ast::Expr::Nested(inner))
            if matches!(*inner, ast::Expr::Function(_) | ast::Expr::Value(_)) =>
        {
            return with_type(listing, default[1..default.len() - 1].to_owned(), ty);
        }
        Ok(ast::Expr::Value(written)) => match written.value {
            SingleQuotedString(text) | EscapedStringLiteral(text) => text,
            DollarQuotedString(quoted) => quoted.value,
            _ => return default,
        },
        _ => return default,
    };
    let default = format!("'{}'", literal.replace('\'', "''"));
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit());
    let is_decimal = literal.split_once('.').is_some_and(|it| is_digits(it.0) && is_digits(it.1));
    match ty.base() {
        Type::Bool => parse_bool(&literal).map_or(default, |value| value.to_string()),
        Type::Int4 if is_digits(&literal) => literal,
        Type::Numeric(_) if is_decimal => literal,
        Type::Bpchar(_) => format!("{default}::bpchar"),
        ty => {
            let name = listing.type_name(ty.oid().into()).unwrap_or_else(|| ty.to_string());
            format!("{default}::{name}")
        }
    }
}

pub fn domain_default(listing: Listing, domain: &Domain) -> Result<Option<String>> {
    let Some(text) = &domain.value.default else { return Ok(None) };
    shown(listing, text, |it| it.domain_default(domain, text)).map(Some)
}

/// Unless it is asked for a pretty one, PostgreSQL gives an operator brackets of its own. Active Record
/// and drizzle-kit look for those.
pub fn check_clause(listing: Listing, test: String, is_pretty: bool) -> String {
    use ast::Expr::{Function, Identifier, Nested, Value};
    let is_whole =
        || matches!(parse_expr(&test), Ok(Identifier(_) | Value(_) | Function(_) | Nested(_)));
    match is_pretty || listing.dump.is_some() || is_whole() {
        true => format!("CHECK ({test})"),
        false => format!("CHECK (({test}))"),
    }
}

/// A check's condition.
pub fn check(listing: Listing, table: &Table, check: &Check) -> Result<String> {
    shown(listing, &check.expression, |it| it.check(table, check))
}

/// A check's condition.
pub fn domain_check(listing: Listing, domain: &Domain, check: &Check) -> Result<String> {
    shown(listing, &check.expression, |it| it.domain_check(domain, check))
}

/// Only the pretty form may leave out the schema.
pub fn index(listing: Listing, table: &Table, index: &Index, is_pretty: bool) -> Result<String> {
    let columns = indexed_columns(listing, table, index)?;
    let condition =
        predicate(listing, table, index)?.map_or(String::new(), |it| format!(" WHERE {it}"));
    Ok(format!(
        "CREATE {}INDEX {} ON {} USING btree ({columns}){}{condition}",
        if index.unique { "UNIQUE " } else { "" },
        quote_identifier(&index.name),
        match is_pretty {
            true => listing.spelling(&table.schema, &table.name),
            false => table.qualified_name().quoted(),
        },
        include_clause(table, index),
    ))
}

/// An action's letter in `pg_constraint`, and its words.
pub fn action(action: Action) -> (&'static str, &'static str) {
    match action {
        Action::NoAction => ("a", "NO ACTION"),
        Action::Restrict => ("r", "RESTRICT"),
        Action::Cascade => ("c", "CASCADE"),
        Action::SetNull => ("n", "SET NULL"),
    }
}

pub fn constraint(
    listing: Listing,
    table: &Table,
    constraint: &Constraint,
    is_pretty: bool,
) -> Result<Option<String>> {
    let text = match constraint {
        Constraint::Key(index) => {
            let is_primary = index.constraint == Some(KeyKind::PrimaryKey);
            let kind = if is_primary { "PRIMARY KEY" } else { "UNIQUE" };
            format!(
                "{kind} ({}){}",
                column_list(table, &index.columns),
                include_clause(table, index)
            )
        }
        Constraint::Check(own) => check_clause(listing, check(listing, table, own)?, is_pretty),
        Constraint::Foreign(foreign) => {
            let Some((parent, places)) = listing.parent(foreign) else { return Ok(None) };
            let on = |event, chosen| match chosen {
                Action::NoAction => String::new(),
                _ => format!(" ON {event} {}", action(chosen).1),
            };
            format!(
                "FOREIGN KEY ({}) REFERENCES {}({}){}{}",
                column_list(table, &foreign.as_declared(&foreign.columns)),
                listing.spelling(&parent.schema, &parent.name),
                column_list(parent, &places),
                on("UPDATE", foreign.on_update),
                on("DELETE", foreign.on_delete),
            )
        }
    };
    let timing = match constraint.timing() {
        Timing::NotDeferrable => "",
        Timing::InitiallyImmediate => " DEFERRABLE",
        Timing::InitiallyDeferred => " DEFERRABLE INITIALLY DEFERRED",
    };
    // No statement could add a key that way.
    let is_plain = constraint.is_valid() || matches!(constraint, Constraint::Key(_));
    Ok(Some(text + timing + if is_plain { "" } else { " NOT VALID" }))
}
