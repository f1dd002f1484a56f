//! Spells out the types that PostgreSQL would not find for itself.
//!
//! There a column has its domain's type, which for an enum has no operators, and gives other arrays.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::ControlFlow;

use daybook_catalog::Catalog;
use daybook_format::Space;
use daybook_value::Type;
use sqlparser::ast::{self, Expr, VisitMut, VisitorMut};
use sqlparser::tokenizer::Location;

use crate::parse_expr;

pub(super) fn add_casts(
    tree: &mut impl VisitMut,
    casts: BTreeMap<Location, Type>,
    catalog: &Catalog,
) {
    let ControlFlow::Continue(()) = tree.visit(&mut Casting { casts, catalog, open_arrays: 0 });
}

struct Casting<'a> {
    casts: BTreeMap<Location, Type>,
    catalog: &'a Catalog,
    open_arrays: usize,
}

fn makes_array(expr: &Expr) -> bool {
    match expr {
        Expr::Function(call) => call.name.to_string().to_lowercase().contains("array"),
        other => matches!(other, Expr::Array(_)),
    }
}

/// The place by which a column or a constant is known.
fn start_of(expr: &Expr) -> Option<Location> {
    match expr {
        Expr::Identifier(name) => Some(name.span.start),
        Expr::CompoundIdentifier(parts) => Some(parts.last()?.span.start),
        Expr::Value(constant) => Some(constant.span.start),
        Expr::Nested(inner) => start_of(inner),
        _ => None,
    }
}

impl Casting<'_> {
    fn take(&mut self, expr: &Expr) -> Option<Type> {
        self.casts.remove(&start_of(expr)?)
    }

    fn cast(&mut self, expr: &Expr) -> Option<Expr> {
        let is_needed = self.open_arrays > 0 || matches!(expr, Expr::Value(_));
        let ty = self.take(expr).filter(|ty| is_needed || ty.enum_id().is_some())?;
        // An array would keep a modifier, and the arms of a recursive query must agree on that.
        let name = type_name(ty.base(), self.catalog)?;
        parse_expr(&format!("CAST({expr} AS {name})")).ok()
    }
}

pub(super) fn type_name(ty: Type, catalog: &Catalog) -> Option<String> {
    let element = match (ty.enum_id(), ty.element().unwrap_or(ty)) {
        (Some(id), _) => catalog.type_by_id(Space(id))?.qualified_name().quoted(),
        // A bare `character` has the length 1.
        (None, Type::BPCHAR) => "bpchar".into(),
        _ => return Some(ty.to_string()),
    };
    Some(element + if ty.is_array() { "[]" } else { "" })
}

impl VisitorMut for Casting<'_> {
    type Break = Infallible;

    /// Only a bare key lets a table's other columns go ungrouped.
    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<Infallible> {
        if let ast::GroupByExpr::Expressions(keys, _) = &select.group_by {
            for key in keys {
                match key {
                    Expr::Tuple(parts) => parts.iter().for_each(|part| _ = self.take(part)),
                    _ => _ = self.take(key),
                }
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        self.open_arrays += usize::from(makes_array(expr));
        match expr {
            // An enum's column is cast everywhere, so that it is the same expression as a key.
            Expr::Cast { expr: inner, .. } => {
                if let Some(at) = start_of(inner)
                    && self.casts.get(&at).is_some_and(|ty| ty.enum_id().is_none())
                {
                    self.casts.remove(&at);
                }
            }
            // A subscript gives the base type's item.
            Expr::CompoundFieldAccess { root, access_chain } => {
                self.take(root);
                for access in access_chain {
                    if let ast::AccessExpr::Dot(name) = access {
                        self.take(name);
                    }
                }
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        if let Some(cast) = self.cast(expr) {
            *expr = cast;
        }
        self.open_arrays -= usize::from(makes_array(expr));
        ControlFlow::Continue(())
    }
}
