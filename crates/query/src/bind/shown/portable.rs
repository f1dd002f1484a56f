//! What another server must be told, to read a definition as Daybook does.
//!
//! A definition is stored as text, beside its author's time zone. A dump has only the text. So there
//! each constant that is an instant gets its offset, as PostgreSQL would have stored it.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::fmt::Display;
use std::ops::{ControlFlow, Range};

use daybook_catalog::{Catalog, Check, Column, Domain, QualifiedName, Table, View, ViewColumn};
use daybook_format::Space;
use daybook_value::{Result, TimeZone, Type, interrupt, quote_identifier};
use sqlparser::ast::{self, VisitMut, VisitorMut};

use super::casts::{add_casts, type_name};
use super::{Trial, grammar};
use crate::bind::{Binder, OpenView};
use crate::{Extensions, parse_expr, parse_query};

#[derive(Clone, Copy)]
pub struct Portable<'a> {
    pub catalog: &'a Catalog,
    pub extensions: &'a dyn Extensions,
}

/// What must exist before a view can, besides its sources.
#[derive(Default)]
pub struct Prerequisites {
    /// The tables whose primary keys its grouping relies on.
    pub keyed: BTreeSet<Space>,
    /// What its `regclass` constants name.
    pub classes: Vec<QualifiedName>,
}

impl Portable<'_> {
    pub fn prerequisites(self, view: &View) -> Result<Prerequisites> {
        let seen = Some(self.catalog.seen_by(view));
        let Some(trial) = self.trial((Some(view.id), seen), view.zone_name(), &view.sql)? else {
            return Ok(Prerequisites::default());
        };
        let own = trial.classes.iter().filter(|(id, _)| *id == view.id);
        let classes = own.filter_map(|(_, written)| view.class(written)).collect();
        Ok(Prerequisites { keyed: trial.meanings.keys, classes })
    }

    /// `shown` is the view's [`super::shown_definition`].
    pub fn view(self, view: &View, shown: &str) -> Result<String> {
        let bind = |sql: &str| self.trial((Some(view.id), None), view.zone_name(), sql);
        let text = self.respell(shown, parse_query, bind)?;
        if self.prerequisites(view)?.keyed.is_empty() {
            return Ok(text);
        }
        match self.with_own_types(view, &text) {
            Some(typed) if bind(&typed)?.is_some() => Ok(typed),
            _ => Ok(text),
        }
    }

    /// A view that relies on a key is restored as a stub with the types that it has here. The query
    /// that replaces the stub must have just those, where PostgreSQL would find a domain, a modifier
    /// or a collation.
    fn with_own_types(self, view: &View, text: &str) -> Option<String> {
        let names = Vec::from_iter(view.columns.iter().map(|it| quote_identifier(&it.name)));
        let mut items = Vec::new();
        for (name, ViewColumn { ty, .. }) in names.iter().zip(&view.columns) {
            let collation = match ty.element().unwrap_or(*ty) {
                Type::Name => " COLLATE \"C\"",
                element if element.is_string() => " COLLATE \"default\"",
                _ => "",
            };
            let ty = type_name(*ty, self.catalog)?;
            items.push(format!("CAST({name} AS {ty}){collation} AS {name}"));
        }
        let start = format!("SELECT {} FROM (", items.join(", "));
        // One that came from a dump has them already.
        let end = format!(") AS typed ({})", names.join(", "));
        (!text.ends_with(&end)).then(|| start + text + &end)
    }

    pub fn check(self, table: &Table, check: &Check) -> Result<String> {
        self.expression(table, &check.expression, Type::Bool, &check.zone)
    }

    pub fn default(self, table: &Table, column: &Column, text: &str) -> Result<String> {
        let text = self.expression(table, text, column.ty, &column.default_zone)?;
        after_default(text)
    }

    pub fn domain_check(self, domain: &Domain, check: &Check) -> Result<String> {
        self.over(&row_of(domain), &check.expression, Type::Bool, &check.zone)
    }

    pub fn domain_default(self, domain: &Domain, text: &str) -> Result<String> {
        let Column { ty, default_zone, .. } = &domain.value;
        after_default(self.over(&row_of(domain), text, *ty, default_zone)?)
    }

    /// Its value has type `ty`.
    pub fn expression(self, table: &Table, text: &str, ty: Type, zone: &str) -> Result<String> {
        self.over(&table.qualified_name().quoted(), text, ty, zone)
    }

    fn over(self, from: &str, text: &str, ty: Type, zone: &str) -> Result<String> {
        let ty = nameable(ty);
        let bind = |text: &str| {
            self.trial((None, None), zone, &format!("SELECT CAST(({text}) AS {ty}) FROM {from}"))
        };
        self.respell(text, parse_expr, bind)
    }

    fn respell<T: VisitMut + Display>(
        self,
        text: &str,
        parse: impl Fn(&str) -> Result<T> + Copy,
        bind: impl Fn(&str) -> Result<Option<Trial>> + Copy,
    ) -> Result<String> {
        let text = if_same(text, parse, bind, |tree, _| grammar::conform(tree))?;
        let text = if_same(&text, parse, bind, |tree, trial| {
            add_casts(tree, trial.meanings.casts.clone(), self.catalog);
        })?;
        with_offsets(text, parse, bind)
    }

    fn trial(
        self,
        (id, catalog): (Option<Space>, Option<Catalog>),
        zone: &str,
        sql: &str,
    ) -> Result<Option<Trial>> {
        interrupt::check()?;
        let stored = id
            .filter(|_| catalog.is_some())
            .and_then(|id| self.catalog.relation_by_id(id)?.as_view());
        let path = stored.map_or(self.extensions.search_path(), |view| &view.path).clone();
        let open = OpenView { id, catalog, path, zone: Some(TimeZone::parse(zone)?) };
        Binder::new(self.catalog, self.extensions, Vec::new()).trial(open, sql)
    }
}

/// An enum's constant is no instant, so text will do for it.
fn nameable(ty: Type) -> Type {
    if ty.enum_id().is_some() { Type::Text } else { ty }
}

/// An item of `FROM` that has its one column.
fn row_of(domain: &Domain) -> String {
    format!("(SELECT CAST(NULL AS {})) AS own (value)", nameable(domain.value.ty))
}

fn after_default(text: String) -> Result<String> {
    let is_whole = grammar::may_follow_default(&parse_expr(&text)?);
    Ok(if is_whole { text } else { format!("({text})") })
}

/// The new spelling is used only if it is found to mean the same.
fn if_same<T: Display>(
    text: &str,
    parse: impl Fn(&str) -> Result<T>,
    bind: impl Fn(&str) -> Result<Option<Trial>>,
    change: impl FnOnce(&mut T, &Trial),
) -> Result<String> {
    // On a line of their own its words keep their places, whatever `bind` puts before them.
    let placed = format!("\n{text}");
    let (Ok(mut tree), Some(old)) = (parse(&placed), bind(&placed)?) else {
        return Ok(text.to_owned());
    };
    change(&mut tree, &old);
    let respelt = tree.to_string();
    let is_same = |new: Trial| old.lineage == new.lineage && old.names == new.names;
    let is_better = respelt != text && bind(&respelt)?.is_some_and(is_same);
    Ok(if is_better { respelt } else { text.to_owned() })
}

/// The same characters may be an instant in one place and text in another. So a respelling is kept
/// only if every constant keeps its value.
fn with_offsets<T: VisitMut + Display>(
    mut text: String,
    parse: impl Fn(&str) -> Result<T>,
    bind: impl Fn(&str) -> Result<Option<Trial>>,
) -> Result<String> {
    let Some(first) = bind(&text)?.filter(|it| !it.meanings.instants.is_empty()) else {
        return Ok(text);
    };
    let mut count = 0;
    each_constant(&mut parse(&text)?, |_| count += 1);
    let mut untried: Vec<Range<usize>> = Vec::from_iter(Some(0..count));
    while let Some(places) = untried.pop() {
        let (mut tree, mut place) = (parse(&text)?, 0);
        each_constant(&mut tree, |constant| {
            let written = constant.clone().into_string().filter(|_| places.contains(&place));
            if let Some(in_utc) = written.and_then(|it| first.meanings.instants.get(&it)) {
                *constant = ast::Value::SingleQuotedString(in_utc.clone());
            }
            place += 1;
        });
        let respelt = tree.to_string();
        if bind(&respelt)?.is_some_and(|trial| trial.lineage == first.lineage) {
            text = respelt;
        } else if places.len() > 1 {
            let middle = places.start.midpoint(places.end);
            untried.extend([places.start..middle, middle..places.end]);
        }
    }
    Ok(text)
}

fn each_constant(tree: &mut impl VisitMut, visit: impl FnMut(&mut ast::Value)) {
    struct Constants<F>(F);
    impl<F: FnMut(&mut ast::Value)> VisitorMut for Constants<F> {
        type Break = Infallible;

        fn post_visit_value(&mut self, value: &mut ast::ValueWithSpan) -> ControlFlow<Infallible> {
            self.0(&mut value.value);
            ControlFlow::Continue(())
        }
    }
    let ControlFlow::Continue(()) = tree.visit(&mut Constants(visit));
}
