//! The columns of an index, each of which is one of its table's or an expression.

use daybook_catalog::{Column, Formula, Index, IndexPart, Table};
use daybook_query::{ast, identifier, parse_expr};
use daybook_value::Type;

use crate::objects::included;

pub struct IndexColumn<'a> {
    pub name: &'a String,
    pub ty: Type,
    pub source: Source<'a>,
    pub is_descending: bool,
}

pub enum Source<'a> {
    Column(&'a Column),
    Expression(&'a Formula),
}

/// Those that make its entries.
pub fn key_columns<'a>(table: &'a Table, index: &'a Index) -> Vec<IndexColumn<'a>> {
    let of_part = |part: &'a IndexPart| match parse_expr(&part.formula.expression) {
        Ok(ast::Expr::Identifier(name)) if let Some(place) = table.place(&identifier(&name)) => {
            plain(table, place, part.descending)
        }
        _ => IndexColumn {
            name: &part.name,
            ty: part.ty,
            source: Source::Expression(&part.formula),
            is_descending: part.descending,
        },
    };
    let of_place = |place: &usize| plain(table, *place, index.descending.contains(place));
    match &index.computed {
        Some(computed) => computed.parts.iter().map(of_part).collect(),
        None => index.columns.iter().map(of_place).collect(),
    }
}

/// Those, and then the ones after `INCLUDE`.
pub fn all_columns<'a>(table: &'a Table, index: &'a Index) -> Vec<IndexColumn<'a>> {
    let more = included(table, index).into_iter().map(|place| plain(table, place, false));
    key_columns(table, index).into_iter().chain(more).collect()
}

fn plain(table: &Table, place: usize, is_descending: bool) -> IndexColumn<'_> {
    let column = &table.columns[place];
    IndexColumn { name: &column.name, ty: column.ty, source: Source::Column(column), is_descending }
}
