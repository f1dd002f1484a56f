//! A policy's condition, as text that means today what the stored text meant. It is respelt as a view
//! that selects it from its table would be.

use std::convert::Infallible;
use std::ops::ControlFlow;

use daybook_catalog::{Condition, QualifiedName, Table, View, ViewColumn};
use daybook_value::{Result, TimeZone, Type};
use sqlparser::ast::{self, Expr, SelectItem, SetExpr, TableFactor, VisitMut, VisitorMut};

use super::respell::ident;
use super::{Portable, shown_definition};
use crate::bind::{Binder, OpenView};
use crate::{identifier, parse_expr, parse_query};

impl Portable<'_> {
    /// For the path of its `extensions`. `None` if no text has been found.
    pub fn condition(self, table: &Table, condition: &Condition) -> Result<Option<String>> {
        let view = as_view(condition, table);
        let Some(shown) = shown_definition(&view, self.catalog, self.extensions)? else {
            return Ok(None);
        };
        let SetExpr::Select(mut select) = *parse_query(&shown)?.body else { return Ok(None) };
        let Some(SelectItem::ExprWithAlias { expr, .. }) = select.projection.pop() else {
            return Ok(None);
        };
        let lineage = |sql: &str| -> Result<_> {
            let (path, zone) =
                (self.extensions.search_path().clone(), TimeZone::parse(&view.zone)?);
            let open = OpenView { id: Some(view.id), catalog: None, path, zone: Some(zone) };
            let trial = Binder::new(self.catalog, self.extensions, Vec::new()).trial(open, sql)?;
            Ok(trial.map(|trial| trial.lineage))
        };
        // A policy cannot give its table an alias, so a lookup that goes by that name may have to yield.
        let (own, yielded) = (&*table.name, format!("other_{}", table.id.0));
        let renames = [(own, &*yielded), (&*condition.table.name, own)];
        for renames in [&renames[1..], &renames] {
            let mut expr = parse_expr(&expr.to_string())?;
            for &(old, new) in renames {
                let ControlFlow::Continue(()) = expr.visit(&mut Renaming(old, new));
            }
            if lineage(&selecting(&expr, &table.qualified_name()))? == lineage(&shown)? {
                return Ok(Some(expr.to_string()));
            }
        }
        Ok(None)
    }
}

fn selecting(test: &impl std::fmt::Display, table: &QualifiedName) -> String {
    format!("SELECT {test} AS \"?\" FROM {}", table.quoted())
}

fn as_view(
    Condition { sql, zone, reading, table, sources, path, types: _ }: &Condition,
    today: &Table,
) -> View {
    // No source can lack a column of its key.
    let mut own = table.clone();
    own.columns.extend(today.key.iter().map(|&place| (today.columns[place].cell, String::new())));
    let own = sources.iter().all(|source| source.id != table.id).then_some(&own);
    View {
        id: table.id,
        schema: table.schema.clone(),
        name: table.name.clone(),
        sql: selecting(sql, &QualifiedName::new(&table.schema, &table.name)),
        zone: zone.clone(),
        reading: *reading,
        columns: vec![ViewColumn { name: "?".to_owned(), ty: Type::Bool, comment: None }],
        sources: own.into_iter().chain(sources).cloned().collect(),
        path: path.clone(),
        renamed: Default::default(),
        was_replaced: false,
        lineage: Vec::new(),
        earlier_lineage: Vec::new(),
        earlier_sources: Vec::new(),
        comment: None,
    }
}

/// Gives every item that goes by the first name the second.
struct Renaming<'a>(&'a str, &'a str);

impl Renaming<'_> {
    fn apply(&self, name: &mut ast::Ident) -> ControlFlow<Infallible> {
        if identifier(name) == self.0 {
            *name = ident(self.1);
        }
        ControlFlow::Continue(())
    }
}

impl VisitorMut for Renaming<'_> {
    type Break = Infallible;

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Infallible> {
        match factor {
            TableFactor::Table { alias: Some(alias), .. } => self.apply(&mut alias.name),
            _ => ControlFlow::Continue(()),
        }
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        match expr {
            Expr::CompoundIdentifier(parts) if parts.len() == 2 => self.apply(&mut parts[0]),
            Expr::CompoundFieldAccess { root, access_chain } => {
                match (&mut **root, &access_chain[..]) {
                    (Expr::Identifier(item), [ast::AccessExpr::Dot(_), ..]) => self.apply(item),
                    _ => ControlFlow::Continue(()),
                }
            }
            _ => ControlFlow::Continue(()),
        }
    }
}
