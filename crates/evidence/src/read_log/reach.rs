//! Which rows of one table a statement can have read, judged from its text.
//!
//! Every doubt goes toward [`Reach::Any`], so a reader may be listed in vain but is never left out.
//! It does not bind the statement, which may be a write, or name what only a session knows.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use daybook_catalog::{Column, Relation, SYSTEM_SCHEMAS};
use daybook_format::Space;
use daybook_query::ast::{self, BinaryOperator, Expr, Visit, Visitor};
use daybook_query::sqlparser::tokenizer::Token;
use daybook_query::{Parsed, identifier, is_value_word, parse, type_from};
use daybook_value::{Context, Type, Value, text};

use super::meaning::Names;
use crate::words::{name_in, tokens, views_in};

#[derive(Debug, PartialEq, Eq)]
pub enum Reach {
    None,
    Any,
    Keys(Asked),
}

/// What a statement's own `WHERE` requires of a row.
#[derive(Debug, PartialEq, Eq)]
pub struct Asked {
    /// For each column of the key, the values that a condition allows it, if one does.
    pub key: Vec<Option<Vec<Operand>>>,
    /// In a query, the same for other columns, by their places.
    pub others: Vec<(usize, Vec<Operand>)>,
    /// Whether it reads the table through `history()` or `diff()`.
    pub reads_versions: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Operand {
    Literal(String),
    /// From 0.
    Parameter(usize),
    /// Each item of a parameter that is an array.
    Items(usize),
}

impl Operand {
    /// Gives each value but NULL. Returns false if they cannot be told.
    pub fn for_each_value(&self, parameters: &[Option<&str>], mut take: impl FnMut(&str)) -> bool {
        let mut visit = || match *self {
            Self::Literal(ref text) => {
                take(text);
                Some(())
            }
            Self::Parameter(index) => parameters.get(index).map(|it| it.map_or((), &mut take)),
            Self::Items(index) => {
                let given = (*parameters.get(index)?)?;
                let array = text::parse(Type::TEXT_ARRAY, given, &Context::default()).ok()?;
                array.as_array().map(|it| it.iter().filter_map(Value::as_str).for_each(&mut take))
            }
        };
        visit().is_some()
    }
}

/// The parameters that may be operands under some catalog, each with whether it is for its items.
/// To miss one only costs time.
pub fn compared_parameters(sql: &str) -> BTreeSet<(usize, bool)> {
    fn parameter(expr: &Expr) -> Option<usize> {
        match (expr, operand(expr, Type::Text)) {
            (_, Some(Operand::Parameter(index))) => Some(index),
            (Expr::Nested(inner) | Expr::Cast { expr: inner, .. }, _) => parameter(inner),
            _ => None,
        }
    }
    let mut found = BTreeSet::new();
    for Parsed { statement, .. } in parse(sql).unwrap_or_default() {
        _ = ast::visit_expressions(&statement, |test| {
            let mut add = |expr, is_array| found.extend(parameter(expr).map(|it| (it, is_array)));
            match test {
                Expr::BinaryOp { left, op: BinaryOperator::Eq, right } => {
                    [left, right].into_iter().for_each(|side| add(side, false));
                }
                Expr::In { target: ast::InTarget::List(list), negated: false, .. } => {
                    list.iter().for_each(|item| add(item, false));
                }
                Expr::AnyOp { compare_op: BinaryOperator::Eq, right, .. } => add(right, true),
                _ => {}
            }
            ControlFlow::<()>::Continue(())
        });
    }
    found
}

/// A table as one catalog has it.
pub struct Subject<'a> {
    pub names: &'a Names<'a>,
    /// Its own, and that of any other table that stood for it then.
    pub ids: Vec<Space>,
    /// Empty if it had no such key then.
    pub key: Vec<&'a Column>,
    /// Empty if another table stood for it.
    pub columns: &'a [Column],
}

impl Subject<'_> {
    pub fn reach(&self, sql: &str) -> Reach {
        let Ok(Ok([Parsed { statement, .. }])) = parse(sql).map(<[Parsed; 1]>::try_from) else {
            return Reach::Any;
        };
        let strangers = &mut Strangers { names: self.names, own: Vec::new() };
        let search = match &statement {
            ast::Statement::CreateTable(ast::CreateTable { query: Some(query), .. }) => {
                query.visit(strangers)
            }
            _ => statement.visit(strangers),
        };
        if search.is_break() {
            return Reach::Any;
        }
        let is_recorded = self.names.recorded.iter().flatten().any(|id| self.ids.contains(id));
        match self.mentions(sql) {
            Some(0) if !is_recorded => Reach::None,
            Some(1) if !self.key.is_empty() => {
                self.keys_asked(&statement).map_or(Reach::Any, Reach::Keys)
            }
            _ => Reach::Any,
        }
    }

    /// How many names in it lead to the table. `None` if it may read the table without naming it.
    fn mentions(&self, sql: &str) -> Option<usize> {
        let (mut count, mut names_used) = (0, self.names_in(sql)?);
        names_used.sort_unstable();
        for uses in names_used.chunk_by(String::eq) {
            let mut leads_to_it = false;
            for relation in self.names.called(&uses[0]) {
                let views = views_in(relation, self.names.catalog);
                views.iter().try_for_each(|view| self.names_in(&view.sql).map(drop))?;
                let mut sources =
                    views.iter().flat_map(|view| &view.sources).map(|source| source.id);
                leads_to_it |= self.is_it(relation) || sources.any(|id| self.ids.contains(&id));
            }
            count += if leads_to_it { uses.len() } else { 0 };
        }
        Some(count)
    }

    /// As [`names`], for a whole statement. The parser takes a string for a name in many places, so
    /// any that it has not made a value of may be one.
    fn names_in(&self, sql: &str) -> Option<Vec<String>> {
        let leads_to_rows = |name: &str| {
            is_versions(name)
                || matches!(name, "daybook" | "log" | "changes")
                || self.names.called(name).next().is_some()
        };
        let strings = tokens(sql)?.into_iter().filter_map(|token| match token {
            Token::SingleQuotedString(text) if leads_to_rows(&text) => Some(text),
            _ => None,
        });
        let mut unexplained = Unexplained(strings.collect());
        if !unexplained.0.is_empty() {
            parse(sql).ok()?.iter().for_each(|it| _ = it.statement.visit(&mut unexplained));
        }
        names(sql).filter(|_| unexplained.0.is_empty())
    }

    fn is_it(&self, relation: &Relation) -> bool {
        self.ids.contains(&relation.id())
    }

    /// For a statement that names the table once: what its own `WHERE` requires of the key, and
    /// what it makes of that key.
    fn keys_asked(&self, statement: &ast::Statement) -> Option<Asked> {
        let mut assignments = &[][..];
        let (from, condition) = match statement {
            ast::Statement::Query(query) => {
                let select = query.body.as_select()?;
                (&select.from[..], &select.selection)
            }
            ast::Statement::Update(update) => {
                assignments = &update.assignments;
                (std::slice::from_ref(&update.table), &update.selection)
            }
            ast::Statement::Delete(ast::Delete {
                from: ast::FromTable::WithFromKeyword(from),
                selection,
                ..
            }) => (&from[..], selection),
            _ => return None,
        };
        let mut factors = from.iter().flat_map(|from| {
            std::iter::once(&from.relation).chain(from.joins.iter().map(|join| &join.relation))
        });
        let (alias, reads_versions) = factors.find_map(|factor| self.alias_in(factor))?;
        let tests = conjuncts(condition.as_ref()?);
        // `USING` or `NATURAL` can give a bare name another type, in which two keys are equal.
        let joins = || from.iter().flat_map(|it| &it.joins).map(|it| it.to_string());
        let merges = joins().any(|it| it.contains("USING") || it.contains("NATURAL"));
        let allowed = |column: &&Column| {
            // An update can give it a value that the statement does not name.
            if column.generated.is_some() && !assignments.is_empty() {
                return None;
            }
            let mut values = tests.iter().find_map(|it| operands(it, (&alias, !merges), column))?;
            for ast::Assignment { target, value } in assignments {
                if names(&target.to_string())?.contains(&column.name) {
                    values.push(operand(value, column.ty).filter(|_| is_stored_as_given(column))?);
                }
            }
            Some(values)
        };
        // A write could move another row to this key.
        let is_query = matches!(statement, ast::Statement::Query(_));
        let others = self.columns.iter().enumerate();
        let others = others.filter(|(_, column)| is_query && !self.key.contains(column));
        let others =
            others.filter_map(|(place, column)| Some((place, allowed(&column)?))).collect();
        Some(Asked { key: self.key.iter().map(allowed).collect(), others, reads_versions })
    }

    /// The name that the table goes by, if this item of `FROM` is the table with its own columns,
    /// and whether it is the table's versions.
    fn alias_in(&self, factor: &ast::TableFactor) -> Option<(String, bool)> {
        let ast::TableFactor::Table { name, alias, .. } = factor else { return None };
        let mut named = names(&factor.to_string())?.into_iter();
        let own = identifier(name.0.last()?.as_ident()?);
        let table = if is_versions(&own) { named.nth(1)? } else { own.clone() };
        let mut meant = self.names.called(&table);
        meant.next().filter(|only| self.is_it(only) && meant.next().is_none())?;
        let reads_versions = is_versions(&own);
        let name = match alias {
            Some(alias) => alias.columns.is_empty().then(|| identifier(&alias.name))?,
            None => own,
        };
        Some((name, reads_versions))
    }
}

/// Whether no value is rounded on its way into the column. A longer text is refused, and an integer
/// that is written with a fraction is not judged.
fn is_stored_as_given(column: &Column) -> bool {
    column.ty == column.ty.base() || column.ty.category() == 'S'
}

/// Stops at a relation that the words of a statement do not account for: one whose name is written
/// as a string, or is not in the catalog because the statement's transaction had made it.
struct Strangers<'a> {
    names: &'a Names<'a>,
    /// The names that a `WITH` has defined.
    own: Vec<String>,
}

impl Visitor for Strangers<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        let defined = query.with.iter().flat_map(|with| &with.cte_tables);
        self.own.extend(defined.map(|it| identifier(&it.alias.name)));
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &ast::TableFactor) -> ControlFlow<()> {
        let ast::TableFactor::Table { name, args, .. } = factor else {
            return ControlFlow::Continue(());
        };
        let parts: Vec<_> = name.0.iter().filter_map(|part| part.as_ident()).collect();
        let is_in_catalog = |name: &str| self.names.called(name).next().is_some();
        let is_known = match (&Vec::from_iter(parts.iter().map(|it| identifier(it)))[..], args) {
            _ if parts.iter().any(|part| part.quote_style == Some('\'')) => false,
            ([.., function], Some(_)) if is_versions(function) => {
                let named = names(&factor.to_string()).unwrap_or_default();
                named.get(1).is_some_and(|table| is_in_catalog(table))
            }
            ([name], None) => {
                is_in_catalog(name) || self.own.contains(name) || name.starts_with("pg_")
            }
            ([.., schema, name], None) => {
                SYSTEM_SCHEMAS.contains(&schema.as_str()) || is_in_catalog(name)
            }
            _ => true,
        };
        if is_known { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    }
}

/// Strikes off one of these strings for each value that spells it.
struct Unexplained(Vec<String>);

impl Visitor for Unexplained {
    type Break = ();

    fn pre_visit_value(&mut self, value: &ast::ValueWithSpan) -> ControlFlow<()> {
        if let ast::Value::SingleQuotedString(text) = &value.value
            && let Some(place) = self.0.iter().position(|it| it == text)
        {
            self.0.swap_remove(place);
        }
        ControlFlow::Continue(())
    }
}

fn is_versions(function: &str) -> bool {
    matches!(function, "history" | "diff")
}

/// Every word that could name a relation, and the tables given to `history()` and `diff()`. `None`
/// if that cannot be told, or it reads the log itself.
fn names(sql: &str) -> Option<Vec<String>> {
    let (tokens, mut names) = (tokens(sql)?, Vec::new());
    for (place, token) in tokens.iter().enumerate() {
        let (Some(name), rest) = (name_in(token), &tokens[place + 1..]) else { continue };
        match rest {
            [Token::Period, next, ..] => {
                let is_log = name_in(next).is_some_and(|it| it == "log" || it == "changes");
                (name != "daybook" || !is_log).then_some(())?;
            }
            [Token::LParen, arguments @ ..] if is_versions(&name) => {
                let [Token::SingleQuotedString(table), Token::RParen | Token::Comma, ..] =
                    arguments
                else {
                    return None;
                };
                names.extend([name, table_in(table)]);
            }
            _ => names.push(name),
        }
    }
    Some(names)
}

/// Whether any word or string of a statement could be one of these names.
pub fn has_any_name(tokens: &[Token], names: &BTreeSet<String>) -> bool {
    tokens.iter().any(|token| match token {
        Token::SingleQuotedString(text) => names.contains(text) || names.contains(&table_in(text)),
        word => name_in(word).is_some_and(|name| names.contains(&name)),
    })
}

/// The name in the first argument of `history()` or `diff()`.
pub fn table_in(literal: &str) -> String {
    let name = match tokens(literal).unwrap_or_default().as_slice() {
        [name] | [.., Token::Period, name] => name_in(name),
        _ => None,
    };
    name.unwrap_or_else(|| literal.to_ascii_lowercase())
}

fn conjuncts(condition: &Expr) -> Vec<&Expr> {
    let (mut pending, mut found) = (vec![condition], Vec::new());
    while let Some(expr) = pending.pop() {
        match expr {
            Expr::Nested(inner) => pending.push(inner),
            Expr::BinaryOp { left, op: BinaryOperator::And, right } => {
                pending.extend([&**right, left])
            }
            test => found.push(test),
        }
    }
    found
}

/// The values that `test` allows the column, if it is a test of that column for equality.
fn operands(
    test: &Expr,
    (alias, may_be_bare): (&str, bool),
    column: &Column,
) -> Option<Vec<Operand>> {
    let is_column = |expr: &Expr| match expr {
        Expr::Identifier(name) => {
            may_be_bare && !is_value_word(name) && identifier(name) == column.name
        }
        Expr::CompoundIdentifier(parts) => matches!(&parts[..], [.., table, name]
            if identifier(table) == alias && identifier(name) == column.name),
        _ => false,
    };
    let operand = |expr| operand(expr, column.ty);
    match test {
        Expr::BinaryOp { left, op: BinaryOperator::Eq, right } => {
            let other = if is_column(left) { right } else { is_column(right).then_some(left)? };
            Some(vec![operand(other)?])
        }
        Expr::In { expr, target: ast::InTarget::List(list), negated: false, .. }
            if is_column(expr) =>
        {
            list.iter().map(operand).collect()
        }
        Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. } if is_column(left) => {
            let Operand::Parameter(index) = operand(right)? else { return None };
            Some(vec![Operand::Items(index)])
        }
        _ => None,
    }
}

pub fn operand(expr: &Expr, ty: Type) -> Option<Operand> {
    match expr {
        Expr::Nested(inner) => operand(inner, ty),
        // Any other cast could make one key of another's text.
        Expr::Cast { expr, data_type, .. } => {
            let to = type_from(data_type).ok().filter(|to| *to == to.base() && is_like(*to, ty))?;
            let is_text =
                !matches!(&**expr, Expr::Value(it) if matches!(it.value, ast::Value::Number(..)));
            let is_plain = matches!(**expr, Expr::Value(_)) && (is_text || to.category() == 'N');
            operand(expr, ty).filter(|_| is_plain)
        }
        Expr::Value(literal) => match &literal.value {
            ast::Value::SingleQuotedString(text) | ast::Value::Number(text, _) => {
                Some(Operand::Literal(text.clone()))
            }
            ast::Value::Placeholder(name) => name
                .strip_prefix('$')?
                .parse::<usize>()
                .ok()?
                .checked_sub(1)
                .map(Operand::Parameter),
            _ => None,
        },
        _ => None,
    }
}

/// Whether a text that both types take means the same in each.
pub fn is_like(one: Type, other: Type) -> bool {
    let family = |ty: Type| match ty.base() {
        Type::Int2 | Type::Int4 => Type::Int8,
        Type::Varchar(_) => Type::Text,
        base => base,
    };
    family(one) == family(other)
}
