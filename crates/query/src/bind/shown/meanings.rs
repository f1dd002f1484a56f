//! What the binder found each name, `*` and `NATURAL` of a view's text to stand for.

use std::collections::{BTreeMap, BTreeSet};

use daybook_format::Space;
use daybook_value::{Context, Type, Value, text};
use sqlparser::ast::{self, Spanned};
use sqlparser::tokenizer::{Location, Span};

use super::zone_uses::ZoneUses;
use crate::bind::scope::{Column, NamedTable, Scope, find};
use crate::bind::{Binder, Typed};
use crate::identifier;

/// Each is known by its place in the text.
#[derive(Default)]
pub(in crate::bind) struct Meanings {
    pub(super) columns: BTreeMap<Location, Reference>,
    pub(super) stars: BTreeMap<Location, Vec<Reference>>,
    /// The columns of each `NATURAL` join, by its right side.
    pub(super) shared: BTreeMap<Span, Vec<String>>,
    /// The names in FROM that are not those of WITH queries.
    pub(super) relations: BTreeSet<Location>,
    /// The tables that have columns which are grouped only by way of their primary key.
    pub(super) keys: BTreeSet<Space>,
    /// The constants that were read as instants, each with a spelling that has its offset.
    pub(super) instants: BTreeMap<String, String>,
    /// The columns and constants to which PostgreSQL would give another type, each with its type here.
    pub(super) casts: BTreeMap<Location, Type>,
    pub(super) zones: ZoneUses,
}

pub(super) struct Reference {
    pub name: String,
    /// The item of FROM that has it, if that has a name.
    pub item: Option<String>,
    /// That item's, if it is a stored relation with no alias.
    pub schema: Option<String>,
    /// The stored table that the item is.
    pub table: Option<Space>,
    /// Whether its item's name is, or has to be, written before it.
    pub is_qualified: bool,
}

impl Reference {
    fn new(name: &str, item: Option<&NamedTable>, is_qualified: bool) -> Self {
        let schema = item.and_then(|it| it.schema.clone());
        let (table, item) = (item.and_then(|it| it.table), item.map(|it| it.name.clone()));
        Self { name: name.to_owned(), item, schema, table, is_qualified }
    }
}

fn picks(columns: &[Column], name: &str, value: &Typed) -> bool {
    find(columns, name).is_ok_and(|place| place.is_some_and(|it| columns[it].value == *value))
}

fn item_with<'s>(scope: &'s Scope, name: &str, value: &Typed) -> Option<&'s NamedTable> {
    scope.tables.iter().find(|item| picks(&item.columns, name, value))
}

impl Binder<'_> {
    /// Keeps what `find` gives, if the text being bound is the one to be shown.
    fn note_meaning<T>(
        &mut self,
        find: impl FnOnce(&Self) -> Option<T>,
        keep: impl FnOnce(&mut Meanings, T),
    ) {
        if self.meanings.is_some()
            && self.views.len() == 1
            && let Some(found) = find(self)
            && let Some(meanings) = &mut self.meanings
        {
            keep(meanings, found);
        }
    }

    pub(in crate::bind) fn note_column_meant(&mut self, parts: &[ast::Ident], value: &Typed) {
        let find = |binder: &Self| {
            let (last, qualifier) = parts.split_last()?;
            let name = identifier(last);
            let item = match qualifier {
                [] => binder.scopes().find_map(|scope| item_with(scope, &name, value)),
                _ => binder.named_table(qualifier).ok(),
            };
            let has_domain = item.is_some_and(|item| {
                let table = item.table.and_then(|id| binder.catalog.table_by_id(id));
                let place =
                    item.slots.zip(value.expr.as_slot()).and_then(|(all, it)| all.place(it));
                let column = table.zip(place).and_then(|(table, it)| table.columns.get(it));
                column.is_some_and(|it| it.domain.is_some())
            });
            Some((last.span.start, has_domain, Reference::new(&name, item, !qualifier.is_empty())))
        };
        self.note_meaning(find, |all, (at, has_domain, reference)| {
            all.columns.insert(at, reference);
            all.casts.extend(has_domain.then_some((at, value.ty)));
        });
    }

    /// PostgreSQL types a run of unions by pairs, so two constants at its start would make text.
    pub(in crate::bind) fn note_first_arm(&mut self, arm: &ast::SetExpr, columns: &[Column]) {
        use ast::SelectItem::{ExprWithAlias, UnnamedExpr};
        let items = match arm {
            ast::SetExpr::Select(select) if select.projection.len() == columns.len() => {
                &select.projection
            }
            ast::SetExpr::Query(query) => return self.note_first_arm(&query.body, columns),
            _ => return,
        };
        for (item, column) in items.iter().zip(columns) {
            if let UnnamedExpr(expr) | ExprWithAlias { expr, .. } = item
                && let ast::Expr::Value(constant) = expr
                && (constant.value == ast::Value::Null || constant.clone().into_string().is_some())
            {
                let ty = Some(column.value.ty).filter(|it| *it != Type::Text);
                self.note_meaning(|_| ty, |all, ty| _ = all.casts.insert(constant.span.start, ty));
            }
        }
    }

    /// `qualifier` is empty for a bare `*`.
    pub(in crate::bind) fn note_star_meant(
        &mut self,
        qualifier: &[ast::Ident],
        star: &ast::WildcardAdditionalOptions,
    ) {
        let find = |binder: &Self| -> Option<Vec<_>> {
            if let Ok(item) = binder.named_table(qualifier) {
                let visible = item.columns.iter().filter(|column| !column.hidden);
                let each = visible.map(|Column { name, value, .. }| {
                    picks(&item.columns, name, value)
                        .then(|| Reference::new(name, Some(item), true))
                });
                return each.collect();
            }
            let scope = binder.scopes().next()?;
            let each = scope.visible().map(|Column { name, value, .. }| {
                let (item, is_sole) =
                    (item_with(scope, name, value), picks(&scope.columns, name, value));
                (is_sole || item.is_some()).then(|| Reference::new(name, item, !is_sole))
            });
            each.collect()
        };
        self.note_meaning(find, |all, it| {
            _ = all.stars.insert(star.wildcard_token.0.span.start, it)
        });
    }

    pub(in crate::bind) fn note_natural_meant(
        &mut self,
        right: &ast::TableFactor,
        names: &[String],
    ) {
        self.note_meaning(
            |_| Some(right.span()),
            |all, at| _ = all.shared.insert(at, names.to_vec()),
        );
    }

    pub(in crate::bind) fn note_key_meant(&mut self, table: Space) {
        self.note_meaning(|_| Some(table), |all, table| _ = all.keys.insert(table));
    }

    pub(in crate::bind) fn note_instant_meant(&mut self, written: &Value, ty: Type, value: &Value) {
        let in_utc = || text::to_string(ty, value, &Context::default());
        self.note_meaning(
            |_| Some((written.as_str()?.to_owned(), in_utc())),
            |all, (written, in_utc)| _ = all.instants.insert(written, in_utc),
        );
    }

    pub(in crate::bind) fn note_relation_meant(&mut self, name: &ast::ObjectName) {
        self.note_meaning(|_| Some(name.span().start), |all, at| _ = all.relations.insert(at));
    }
}
