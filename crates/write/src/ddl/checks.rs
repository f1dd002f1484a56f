//! The text of checks and defaults, which must keep its meaning as their table changes.

use std::ops::ControlFlow;
use std::sync::Arc;

use daybook_catalog::{Catalog, Check, Table};
use daybook_format::Space;
use daybook_query::{Binder, Extensions, Purpose, identifier, is_value_word, parse_expr};
use daybook_value::{Reading, Result, Type, quote_identifier};
use sqlparser::ast::{self, AccessExpr, Expr, VisitMut, VisitorMut};

use super::stored_text;

/// The text to store for a new check.
pub(super) fn stored(
    catalog: &Catalog,
    extensions: &dyn Extensions,
    table: &Table,
    written: &Expr,
) -> Result<String> {
    // As written first, since it may name some other table.
    bound(catalog, extensions, table, written, Purpose::NewDefinition, Reading::LATEST)?;
    stored_text(&unqualified(written.clone()), parse_expr)
}

/// Up to 0.3.0, a check could keep its table's name of that day before a subscript.
pub(crate) fn parse_check(stored: &str) -> Result<Expr> {
    parse_expr(stored).map(unqualified)
}

/// A check has no subquery, so every name in it is a column of its table.
pub(super) fn renamed(stored: &str, old: &str, new: &str) -> Result<String> {
    let is_plain = quote_identifier(new) == new;
    let new = if is_plain { ast::Ident::new(new) } else { ast::Ident::with_quote('"', new) };
    let mut test = parse_check(stored)?;
    let _ = ast::visit_expressions_mut(&mut test, |part| {
        match part {
            Expr::Identifier(name) if !is_value_word(name) && identifier(name) == old => {
                name.clone_from(&new);
            }
            _ => {}
        }
        ControlFlow::<()>::Continue(())
    });
    stored_text(&test, parse_expr)
}

/// A quoted constant takes its type from the column beside it. This spells out the type of each one
/// that would be read differently in `after`.
pub(super) fn with_types_kept(
    catalog: &Catalog,
    extensions: &dyn Extensions,
    stored: &Check,
    [before, after]: [&Table; 2],
) -> Result<String> {
    let mut test = parse_check(&stored.expression)?;
    // A parameter is given the type that a constant in its place would be.
    let mut probe = test.clone();
    each_constant(&mut probe, |number, constant| {
        *constant = Expr::value(ast::Value::Placeholder(format!("${}", number + 1)));
        Ok(())
    })?;
    let [old, new] = [before, after].map(|table| {
        bound(catalog, extensions, table, &probe, Purpose::StoredDefinition, stored.reading)
    });
    let (old, new) = (old?, new?);
    each_constant(&mut test, |number, constant| {
        if let (Some(&Some(old)), Some(&Some(new))) = (old.get(number), new.get(number)) {
            keep_type(catalog, constant, old, new)?;
        }
        Ok(())
    })?;
    stored_text(&test, parse_expr)
}

/// The same for a default, which takes its type from its column if it is a quoted constant.
pub(super) fn default_with_type_kept(
    catalog: &Catalog,
    stored: &str,
    old: Type,
    new: Type,
) -> Result<String> {
    let mut default = parse_expr(stored)?;
    let mut inner = &mut default;
    while let Expr::Nested(nested) = inner {
        inner = nested;
    }
    // A label is its own text, and a cast would keep its enum from being dropped.
    if is_constant(inner) && !matches!(old, Type::Enum(_)) {
        keep_type(catalog, inner, old.base(), new.base())?;
    }
    stored_text(&default, parse_expr)
}

fn keep_type(catalog: &Catalog, constant: &mut Expr, old: Type, new: Type) -> Result<()> {
    let is_text = |ty| matches!(ty, Type::Text | Type::Varchar(_));
    if old == new || is_text(old) && is_text(new) || old.is_integer() && new.is_integer() {
        return Ok(());
    }
    // A bare `character` has the length 1.
    let ty = match (old, old.element()) {
        (Type::BPCHAR, _) => "bpchar".to_owned(),
        (_, Some(Type::BPCHAR)) => "bpchar[]".to_owned(),
        (_, element)
            if let Some(it) = old.enum_id().and_then(|id| catalog.type_by_id(Space(id))) =>
        {
            it.qualified_name().quoted() + element.map_or("", |_| "[]")
        }
        _ => old.to_string(),
    };
    *constant = parse_expr(&format!("CAST({constant} AS {ty})"))?;
    Ok(())
}

/// Binds a check, and gives the types of its parameters.
fn bound(
    catalog: &Catalog,
    extensions: &dyn Extensions,
    table: &Table,
    test: &Expr,
    purpose: Purpose,
    reading: Reading,
) -> Result<Vec<Option<Type>>> {
    let mut binder =
        Binder::new(catalog, extensions, Vec::new()).with_purpose(purpose).with_reading(reading);
    binder.add_table(&Arc::new(table.clone()), &table.name)?;
    binder.condition(test)?;
    let types = binder.parameter_types().to_vec();
    if purpose == Purpose::NewDefinition {
        binder.finish()?.check_names_nothing("a check")?;
    }
    Ok(types)
}

fn is_constant(expr: &Expr) -> bool {
    matches!(expr, Expr::Value(literal) if literal.value.clone().into_string().is_some())
}

/// Visits the quoted constants that have no type of their own, and numbers them.
fn each_constant(test: &mut Expr, visit: impl FnMut(usize, &mut Expr) -> Result<()>) -> Result<()> {
    struct Constants<F> {
        visit: F,
        count: usize,
        open_intervals: usize,
    }

    impl<F: FnMut(usize, &mut Expr) -> Result<()>> VisitorMut for Constants<F> {
        type Break = Result<()>;

        fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Self::Break> {
            self.open_intervals += usize::from(matches!(expr, Expr::Interval(_)));
            ControlFlow::Continue(())
        }

        fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Self::Break> {
            self.open_intervals -= usize::from(matches!(expr, Expr::Interval(_)));
            if self.open_intervals == 0 && is_constant(expr) {
                self.count += 1;
                if let Err(error) = (self.visit)(self.count - 1, expr) {
                    return ControlFlow::Break(Err(error));
                }
            }
            ControlFlow::Continue(())
        }
    }

    let mut constants = Constants { visit, count: 0, open_intervals: 0 };
    test.visit(&mut constants).break_value().unwrap_or(Ok(()))
}

/// A check without its table's name, which may change.
pub(super) fn unqualified(mut test: Expr) -> Expr {
    let _ = ast::visit_expressions_mut(&mut test, |part| {
        match part {
            Expr::CompoundIdentifier(parts) if let Some(column) = parts.last() => {
                *part = Expr::Identifier(as_column(column.clone()));
            }
            Expr::CompoundFieldAccess { root, access_chain } => {
                while let (Expr::Identifier(name), Some(AccessExpr::Dot(Expr::Identifier(next)))) =
                    (&mut **root, access_chain.first())
                {
                    *name = as_column(next.clone());
                    access_chain.remove(0);
                }
            }
            _ => {}
        }
        ControlFlow::<()>::Continue(())
    });
    test
}

/// After its table's name, any word is a column. Alone, some need quotes.
fn as_column(name: ast::Ident) -> ast::Ident {
    if is_value_word(&name) { ast::Ident::with_quote('"', identifier(&name)) } else { name }
}
