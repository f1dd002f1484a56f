//! Rewrites a view's syntax for today's tables.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::ControlFlow;

use daybook_catalog::{Catalog, PUBLIC, Relation, SearchPath, Source, View};
use daybook_format::Space;
use daybook_value::{Result, SqlError, Type, quote_identifier};
use sqlparser::ast::{
    self, Expr, Ident, JoinConstraint, JoinOperator, SelectItem, SetExpr, Spanned, TableFactor,
    VisitMut, VisitorMut,
};

use super::meanings::{Meanings, Reference};
use crate::bind::qualified_name;
use crate::bind::select::implied_name;
use crate::bind::table::name_with_history;
use crate::parse_query;

type Done = ControlFlow<Infallible>;
const GO_ON: Done = ControlFlow::Continue(());

/// How the text comes by columns that have been renamed, or whose names later ones share.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Naming {
    Todays,
    /// Each changed table gets a list of aliases, with the names that the view knows. `USING` needs that.
    ByAlias,
}

/// Which of the strings that have an object's old name are taken to name it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Strings {
    All,
    OnlyCast,
}

pub(super) struct Respelling<'a> {
    view: &'a View,
    catalog: &'a Catalog,
    /// That catalog as the view sees it.
    seen: Catalog,
    /// The one that the new text is for.
    path: &'a SearchPath,
    meanings: &'a Meanings,
    naming: Naming,
    strings: Strings,
    /// The names that the sources' columns have got since.
    newly_taken: BTreeSet<&'a str>,
    /// For each SELECT being visited, the names that its items had without an alias.
    implied: Vec<Vec<Option<String>>>,
}

pub(super) fn ident(name: &str) -> Ident {
    // The parser would take `SELECT top` for another dialect's clause.
    let is_plain = quote_identifier(name) == name && name != "top";
    if is_plain { Ident::new(name) } else { Ident::with_quote('"', name) }
}

fn named(expr: Expr, name: &str) -> SelectItem {
    match implied_name(&expr).as_deref().unwrap_or("?column?") == name {
        true => SelectItem::UnnamedExpr(expr),
        false => SelectItem::ExprWithAlias { expr, alias: ident(name) },
    }
}

/// Today's names of a source's columns, each with the view's name for it, if it knows it.
fn columns<'a>(source: &'a Source, catalog: &'a Catalog) -> Vec<(&'a str, Option<&'a str>)> {
    match catalog.relation_by_id(source.id) {
        Some(Relation::Table(table)) => {
            let known = |cell| source.columns.iter().find(|it| it.0 == cell).map(|it| &*it.1);
            table.columns.iter().map(|column| (&*column.name, known(column.cell))).collect()
        }
        Some(Relation::View(view)) => {
            let is_known = |place| source.width.is_none_or(|width| place < width);
            let names = view.columns.iter().map(|column| &*column.name).enumerate();
            names.map(|(place, name)| (name, is_known(place).then_some(name))).collect()
        }
        _ => Vec::new(),
    }
}

impl<'a> Respelling<'a> {
    /// The text that a constant needs to name its object, if it would name another.
    fn constant(&self, text: &str, ty: &ast::DataType) -> Option<String> {
        let is_type = match Type::parse(&ty.to_string()).ok()? {
            Type::RegClass => false,
            Type::RegType if Type::parse(text).is_err() => true,
            _ => return None,
        };
        let (name, brackets) = text.split_at(text.strip_suffix("[]").unwrap_or(text).len());
        let written = if is_type { View::type_constant(name) } else { name.to_owned() };
        let today = self.view.class(&written)?;
        let is_public_on = |path| match is_type {
            true => self.catalog.type_named(path, name).is_some_and(|it| it.schema == PUBLIC),
            false => self.catalog.locate(path, &today.name) == Some(PUBLIC),
        };
        let is_hidden =
            today.schema == PUBLIC && is_public_on(SearchPath::PUBLIC) && !is_public_on(self.path);
        let is_old = self.strings == Strings::OnlyCast && self.view.renamed.contains_key(&written);
        (is_hidden || is_old).then(|| today.quoted() + brackets)
    }

    pub fn new(
        view: &'a View,
        (catalog, path): (&'a Catalog, &'a SearchPath),
        meanings: &'a Meanings,
        (naming, strings): (Naming, Strings),
    ) -> Self {
        let all = view.sources.iter().flat_map(|source| columns(source, catalog));
        let changed =
            all.filter(|&(today, known)| naming == Naming::Todays && known != Some(today));
        let newly_taken = changed.map(|(today, _)| today).collect();
        let seen = catalog.seen_by(view);
        Self {
            view,
            catalog,
            seen,
            path,
            meanings,
            naming,
            strings,
            newly_taken,
            implied: Vec::new(),
        }
    }

    pub fn apply(mut self, query: &mut ast::Query) {
        let ControlFlow::Continue(()) = query.visit(&mut self);
    }

    fn column_name<'r>(&'r self, reference: &'r Reference) -> &'r str {
        let source = self.view.sources.iter().find(|it| Some(it.id) == reference.table);
        let source = source.filter(|_| self.naming == Naming::Todays);
        let mut all = source.into_iter().flat_map(|source| columns(source, self.catalog));
        all.find(|it| it.1 == Some(&reference.name)).map_or(&reference.name, |it| it.0)
    }

    fn column(&self, reference: &Reference) -> Expr {
        let name = self.column_name(reference);
        match &reference.item {
            Some(item) if reference.is_qualified || self.newly_taken.contains(name) => {
                Expr::CompoundIdentifier(vec![
                    ident(&self.item_name(reference.schema.as_deref(), item)),
                    ident(name),
                ])
            }
            _ => Expr::Identifier(ident(name)),
        }
    }

    /// What a source with no alias is to go by. Of several with one name, the later ones are numbered.
    fn item_name(&self, schema: Option<&str>, name: &str) -> String {
        let mut namesakes = self.view.sources.iter().filter(|source| source.name == name);
        match namesakes.position(|source| Some(&*source.schema) == schema) {
            Some(number @ 1..) => format!("{name}_{number}"),
            _ => name.to_owned(),
        }
    }

    /// A source, and the relation that it is today.
    fn source(&self, id: Space) -> Option<(&'a Source, &'a Relation)> {
        self.view.sources.iter().find(|source| source.id == id).zip(self.catalog.relation_by_id(id))
    }

    fn is_found(&self, schema: Option<&str>, name: &str, today: &Relation) -> bool {
        self.catalog.resolve(self.path, schema, name).is_some_and(|it| it.id() == today.id())
    }

    fn table(&self, name: &mut ast::ObjectName, alias: &mut Option<ast::TableAlias>) -> Option<()> {
        self.meanings.relations.get(&name.span().start)?;
        let (schema, written) = qualified_name(name).ok()?;
        let (source, today) =
            self.source(self.seen.resolve(&self.view.path, schema.as_deref(), &written)?.id())?;
        // A database's name would not do in another database.
        if name.0.len() > 2 || !self.is_found(schema.as_deref(), &written, today) {
            // The schema keeps it apart from any WITH query.
            *name = vec![ident(today.schema()), ident(today.name())].into();
        }
        let item = self.item_name(Some(&source.schema), &written);
        if today.name() != item {
            alias_of(alias, &item);
        }
        self.list_columns(source, alias, &item);
        Some(())
    }

    /// Follows the tables whose names a function is given.
    fn call(
        &self,
        name: &ast::ObjectName,
        args: &mut [ast::FunctionArg],
        alias: &mut Option<ast::TableAlias>,
    ) -> Option<()> {
        let (schema, function) = qualified_name(name).ok()?;
        let (tables, has_columns) = match (schema.as_deref(), function.as_str()) {
            (None | Some("daybook"), "history" | "diff") => (args.get_mut(..1)?, true),
            (Some("daybook"), "changes") => (args.get_mut(1..)?, false),
            (Some("daybook"), "readers" | "schema_changes") => (args.get_mut(..1)?, false),
            _ => return None,
        };
        for text in tables.iter_mut().filter_map(text_of) {
            // These take SQL's spelling of a name, and the others the name itself.
            let meant = |catalog: &Catalog, path| match has_columns {
                true => {
                    let (schema, name) = name_with_history(text).ok()?;
                    catalog.resolve(path, schema.as_deref(), &name).map(Relation::id)
                }
                false => catalog.table_called(path, text).ok()?.map(|table| table.id),
            };
            let Some((source, today)) =
                meant(&self.seen, &self.view.path).and_then(|id| self.source(id))
            else {
                continue;
            };
            if meant(self.catalog, self.path) != Some(source.id) {
                *text = match self.is_found(None, today.name(), today) {
                    true if has_columns => quote_identifier(today.name()),
                    true => today.name().to_owned(),
                    false => today.qualified_name().quoted(),
                };
            }
            if has_columns {
                self.list_columns(source, alias, &function);
            }
        }
        Some(())
    }

    fn list_columns(&self, source: &Source, alias: &mut Option<ast::TableAlias>, name: &str) {
        let all = columns(source, self.catalog);
        let last = all.iter().rposition(|&(today, known)| known != Some(today));
        let Some(last) = last.filter(|_| self.naming == Naming::ByAlias) else { return };
        let list = &mut alias_of(alias, name).columns;
        let given = list.len().min(all.iter().filter(|it| it.1.is_some()).count());
        // Aliases past the table's own columns are those of a history's, which come after the new ones.
        let further = list.split_off(given);
        for &(today, known) in all.iter().take(last + 1).skip(given) {
            let name =
                known.map_or_else(|| format!("{today} of {name} {}", source.id.0), str::to_owned);
            list.push(ast::TableAliasColumnDef { name: ident(&name), data_type: None });
        }
        list.extend(further);
    }

    fn name_shared_columns(&self, item: &mut ast::TableWithJoins) {
        use JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
        for join in &mut item.joins {
            if let Join(it) | Inner(it) | Left(it) | LeftOuter(it) | Right(it) | RightOuter(it)
            | FullOuter(it) = &mut join.join_operator
                && *it == JoinConstraint::Natural
                && let Some(names) = self.meanings.shared.get(&join.relation.span())
            {
                *it = match &names[..] {
                    [] => JoinConstraint::On(Expr::value(ast::Value::Boolean(true))),
                    _ => JoinConstraint::Using(
                        names.iter().map(|it| vec![ident(it)].into()).collect(),
                    ),
                };
            }
        }
    }
}

pub(super) fn alias_of<'t>(
    alias: &'t mut Option<ast::TableAlias>,
    name: &str,
) -> &'t mut ast::TableAlias {
    alias.get_or_insert_with(|| ast::TableAlias {
        explicit: true,
        name: ident(name),
        columns: Vec::new(),
        at: None,
    })
}

fn text_of(argument: &mut ast::FunctionArg) -> Option<&mut String> {
    let ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(expr)) = argument else { return None };
    let mut expr = expr;
    while let Expr::Nested(inner) | Expr::Cast { expr: inner, .. } = expr {
        expr = inner;
    }
    match expr {
        Expr::Value(ast::ValueWithSpan { value: ast::Value::SingleQuotedString(text), .. }) => {
            Some(text)
        }
        _ => None,
    }
}

/// A join is looked up before its sides are changed. Anything else changes after its parts.
impl VisitorMut for Respelling<'_> {
    type Break = Infallible;

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> Done {
        select.from.iter_mut().for_each(|item| self.name_shared_columns(item));
        let implied = select.projection.iter().map(|item| match item {
            SelectItem::UnnamedExpr(expr) => implied_name(expr),
            _ => None,
        });
        self.implied.push(implied.collect());
        GO_ON
    }

    fn post_visit_select(&mut self, select: &mut ast::Select) -> Done {
        let items = std::mem::take(&mut select.projection);
        for (item, implied) in items.into_iter().zip(self.implied.pop().unwrap_or_default()) {
            match item {
                SelectItem::UnnamedExpr(expr) => {
                    select.projection.push(named(expr, implied.as_deref().unwrap_or("?column?")));
                }
                SelectItem::Wildcard(ref star) | SelectItem::QualifiedWildcard(_, ref star)
                    if let Some(all) =
                        self.meanings.stars.get(&star.wildcard_token.0.span.start) =>
                {
                    select.projection.extend(all.iter().map(|it| named(self.column(it), &it.name)));
                }
                other => select.projection.push(other),
            }
        }
        GO_ON
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> Done {
        if let TableFactor::NestedJoin { table_with_joins, .. } = factor {
            self.name_shared_columns(table_with_joins);
        }
        GO_ON
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> Done {
        match factor {
            TableFactor::Table { name, args: None, alias, .. } => self.table(name, alias),
            TableFactor::Table {
                name,
                args: Some(ast::TableFunctionArgs { args, .. }),
                alias,
                ..
            }
            | TableFactor::Function { name, args, alias, .. } => self.call(name, args, alias),
            _ => None,
        };
        GO_ON
    }

    /// The parser takes the name in `t.column[1]` apart.
    fn pre_visit_expr(&mut self, expr: &mut Expr) -> Done {
        if let Expr::CompoundFieldAccess { root, access_chain } = expr
            && let Expr::Identifier(first) = &**root
        {
            let later = access_chain.iter().map_while(|step| match step {
                ast::AccessExpr::Dot(Expr::Identifier(part)) => Some(part),
                _ => None,
            });
            let parts = Vec::from_iter([first].into_iter().chain(later).cloned());
            if let [_, .., last] = &parts[..]
                && self.meanings.columns.contains_key(&last.span.start)
            {
                access_chain.drain(..parts.len() - 1);
                **root = Expr::CompoundIdentifier(parts);
            }
        }
        GO_ON
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> Done {
        if let Expr::Cast { expr, data_type, .. } = expr
            && let Expr::Value(literal) = &mut **expr
            && let ast::Value::SingleQuotedString(text) = &mut literal.value
            && let Some(today) = self.constant(text, data_type)
        {
            *text = today;
        }
        let is_whole = matches!(expr, Expr::CompoundIdentifier(_));
        let last = match expr {
            Expr::Identifier(name) => Some(name),
            Expr::CompoundIdentifier(parts) => parts.last_mut(),
            _ => None,
        };
        if let Some(last) = last
            && let Some(reference) = self.meanings.columns.get(&last.span.start)
        {
            let name = self.column_name(reference);
            let is_of_source = is_whole && reference.schema.is_some();
            if is_of_source || !reference.is_qualified && self.newly_taken.contains(name) {
                *expr = self.column(reference);
            } else if name != reference.name {
                *last = ident(name);
            }
        }
        GO_ON
    }

    fn post_visit_value(&mut self, value: &mut ast::ValueWithSpan) -> Done {
        let ast::Value::SingleQuotedString(text) = &mut value.value else { return GO_ON };
        let (renamed, element) = (&self.view.renamed, text.strip_suffix("[]").unwrap_or(text));
        if self.strings == Strings::All
            && let Some(today) = renamed.get(element).or(renamed.get(&View::type_constant(element)))
        {
            text.replace_range(..element.len(), today);
        }
        GO_ON
    }
}

/// Gives the query's columns the view's names, where those differ from the ones that it has.
pub(super) fn name_outputs<'n>(
    query: &mut ast::Query,
    names: impl Iterator<Item = (&'n String, &'n String)>,
) {
    let mut body = &mut *query.body;
    let select = loop {
        match body {
            SetExpr::Select(select) => break select,
            SetExpr::Query(inner) => body = &mut inner.body,
            SetExpr::SetOperation { left, .. } => body = left,
            _ => return,
        }
    };
    for (item, (had, own)) in select.projection.iter_mut().zip(names) {
        let (SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) = item else {
            return;
        };
        if had != own {
            *item = named(std::mem::replace(expr, Expr::value(ast::Value::Null)), own);
        }
    }
}

/// The same query with `SELECT * FROM t` for each `TABLE t`.
pub(super) fn spell_out_tables(sql: &str) -> Result<String> {
    struct Tables;
    impl VisitorMut for Tables {
        type Break = SqlError;

        fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<SqlError> {
            let mut bodies = vec![&mut *query.body];
            while let Some(body) = bodies.pop() {
                match body {
                    SetExpr::SetOperation { left, right, .. } => {
                        bodies.extend([&mut **left, right])
                    }
                    SetExpr::Table(table) => {
                        match parse_query(&table.to_string().replacen("TABLE", "SELECT * FROM", 1))
                        {
                            Ok(query) => *body = *query.body,
                            Err(error) => return ControlFlow::Break(error),
                        }
                    }
                    _ => {}
                }
            }
            ControlFlow::Continue(())
        }
    }
    let mut query = parse_query(sql)?;
    query.visit(&mut Tables).break_value().map_or_else(|| Ok(query.to_string()), Err)
}
