//! A definition as text that means the same wherever it is saved.
//!
//! A definition is stored as text, beside its author's time zone. What is shown has only the text. So
//! each constant that is an instant gets its offset, as PostgreSQL would have stored it, and each cast
//! or call that reads the zone names it. If some part cannot, a note gives the zone of the whole.
//! A dump also gets what PostgreSQL needs to read it alike.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::fmt::Display;
use std::ops::{ControlFlow, Range};

use daybook_catalog::{
    Catalog, Check, Column, Condition, Domain, Formula, QualifiedName, Table, View, ViewColumn,
};
use daybook_format::Space;
use daybook_value::{Result, TimeZone, Type, interrupt, quote_identifier};
use sqlparser::ast::{self, VisitMut, VisitorMut};

use super::casts::{add_casts, type_name};
use super::zone_naming::{NamedZone, name_zone};
use super::zone_notes::{Reach, with_zone_note, with_zone_query};
use super::zone_uses::ZoneUses;
use super::{Meanings, Trial, grammar};
use crate::bind::{Binder, OpenView};
use crate::{Extensions, parse_expr, parse_query};

#[derive(Clone, Copy)]
pub struct Portable<'a> {
    pub catalog: &'a Catalog,
    pub extensions: &'a dyn Extensions,
    pub is_for_dump: bool,
}

/// Whose time zone a definition works in. Its constants are always read in its author's.
#[derive(Clone, Copy, PartialEq)]
enum Zoning {
    /// That of a view, a policy or a check.
    Author,
    /// That of an old check. Saved again as it stands, it would take the saver's.
    Writer,
    /// That of a default, which goes on following its writer when it is saved again, and of a
    /// formula, which reads no zone.
    ConstantsOnly,
}

/// A definition's text, with as much of its zone as could be spelt out.
struct Spelt {
    text: String,
    /// Whether its meaning still depends on the zone that it is saved from.
    needs_zone: bool,
}

/// Where a text is bound: as the view or the table with this id, and by this catalog's names.
type Setting = (Option<Space>, Option<Catalog>);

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
        let Some(trial) =
            self.trial((Some(view.id), seen), view.zone_name(), &view.sql, ZoneUses::default())?
        else {
            return Ok(Prerequisites::default());
        };
        let own = trial.classes.iter().filter(|(id, _)| *id == view.id);
        let classes = own.filter_map(|(_, written)| view.class(written)).collect();
        Ok(Prerequisites { keyed: trial.meanings.keys, classes })
    }

    /// `shown` is the view's [`super::shown_definition`]. If some part cannot name the view's zone,
    /// the text starts with a `WITH` query that does.
    pub fn view(self, view: &View, shown: &str) -> Result<String> {
        let zone = view.zone_name();
        let bind = |sql: &str, uses| self.trial((Some(view.id), None), zone, sql, uses);
        let Spelt { mut text, needs_zone } =
            self.respell(shown, (zone, Zoning::Author), parse_query, bind)?;
        if self.is_for_dump
            && !self.prerequisites(view)?.keyed.is_empty()
            && let Some(typed) = self.with_own_types(view, &text)
            && bind(&typed, ZoneUses::default())?.is_some()
        {
            text = typed;
        }
        if needs_zone { with_zone_query(&text, zone) } else { Ok(text) }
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
        self.of_table(table, &check.expression, Type::Bool, zoning_of(check))
    }

    pub fn default(self, table: &Table, column: &Column, text: &str) -> Result<String> {
        let zoning = (&*column.default_zone, Zoning::ConstantsOnly);
        self.after_default(self.of_table(table, text, column.ty, zoning)?)
    }

    pub fn domain_check(self, domain: &Domain, check: &Check) -> Result<String> {
        self.over((None, &row_of(domain)), &check.expression, Type::Bool, zoning_of(check))
    }

    pub fn domain_default(self, domain: &Domain, text: &str) -> Result<String> {
        let zoning = (&*domain.value.default_zone, Zoning::ConstantsOnly);
        self.after_default(self.over((None, &row_of(domain)), text, domain.value.ty, zoning)?)
    }

    /// Its value has type `ty`.
    pub fn formula(self, table: &Table, formula: &Formula, ty: Type) -> Result<String> {
        self.of_table(table, &formula.expression, ty, (&formula.zone, Zoning::ConstantsOnly))
    }

    /// `text` is the policy's [`Portable::condition`].
    pub fn policy(self, table: &Table, of: &Condition, text: &str) -> Result<String> {
        let from = (Some(table.id), &*table.qualified_name().quoted());
        self.over(from, text, Type::Bool, (&of.zone, Zoning::Author))
    }

    /// For a text with no subquery.
    fn of_table(
        self,
        table: &Table,
        text: &str,
        ty: Type,
        zoning: (&str, Zoning),
    ) -> Result<String> {
        let bound =
            || self.over((Some(table.id), &table.qualified_name().quoted()), text, ty, zoning);
        // A catalog lists every check and default at once, and most have nothing to do with time.
        if !self.is_for_dump && !may_have_time(table, text, ty) {
            debug_assert!(bound().ok().is_none_or(|it| it == text), "{text}");
            return Ok(text.to_owned());
        }
        bound()
    }

    fn over(
        self,
        (id, from): (Option<Space>, &str),
        text: &str,
        ty: Type,
        (zone, zoning): (&str, Zoning),
    ) -> Result<String> {
        let ty = nameable(ty);
        let bind = |text: &str, uses| {
            let sql = format!("SELECT CAST(({text}) AS {ty}) FROM {from}");
            self.trial((id, None), zone, &sql, uses)
        };
        let Spelt { text, needs_zone } = self.respell(text, (zone, zoning), parse_expr, bind)?;
        let reach = if zoning == Zoning::Author { Reach::Whole } else { Reach::Constants };
        Ok(if needs_zone { with_zone_note(&text, zone, reach) } else { text })
    }

    fn respell<T: VisitMut + Display>(
        self,
        text: &str,
        (zone, zoning): (&str, Zoning),
        parse: impl Fn(&str) -> Result<T> + Copy,
        bind_with: impl Fn(&str, ZoneUses) -> Result<Option<Trial>> + Copy,
    ) -> Result<Spelt> {
        let bind = |text: &str| bind_with(text, ZoneUses::default());
        let uses_of = |text: &str| -> Result<_> {
            Ok(bind(text)?.map(|it| it.meanings.zones).unwrap_or_default())
        };
        let mut text = text.to_owned();
        if self.is_for_dump {
            text = if_same(&text, parse, bind, |tree, _| grammar::conform(tree))?;
            text = if_same(&text, parse, bind, |tree, trial| {
                add_casts(tree, trial.meanings.casts.clone(), self.catalog);
            })?;
        }
        let mut uses = uses_of(&text)?;
        // PostgreSQL may not know a zone that a constant names.
        if uses.constants > 0 || self.is_for_dump {
            text = with_offsets(text, parse, bind)?;
            uses = uses_of(&text)?;
        }
        let named = match zoning {
            _ if uses.others == 0 => None,
            Zoning::ConstantsOnly => return Ok(Spelt { text, needs_zone: uses.constants > 0 }),
            Zoning::Author => NamedZone::of(&TimeZone::parse(zone)?),
            // `AT TIME ZONE current_setting('TimeZone')` would lose the summer time of `CET`.
            Zoning::Writer => None,
        };
        if let Some(named) = named
            && let Some((new, trial)) =
                name_zone(&text, &named, parse, |it| bind_with(it, ZoneUses::with_edits()))?
        {
            (text, uses) = (new, trial.meanings.zones);
        }
        Ok(Spelt { text, needs_zone: uses.constants + uses.others > 0 })
    }

    fn trial(
        self,
        (id, catalog): Setting,
        zone: &str,
        sql: &str,
        zones: ZoneUses,
    ) -> Result<Option<Trial>> {
        interrupt::check()?;
        let stored = id
            .filter(|_| catalog.is_some())
            .and_then(|id| self.catalog.relation_by_id(id)?.as_view());
        let path = stored.map_or(self.extensions.search_path(), |view| &view.path).clone();
        let open = OpenView { id, catalog, path, zone: Some(TimeZone::parse(zone)?) };
        let mut binder = Binder::new(self.catalog, self.extensions, Vec::new());
        binder.meanings = Some(Box::new(Meanings { zones, ..Meanings::default() }));
        binder.trial(open, sql)
    }

    fn after_default(self, text: String) -> Result<String> {
        let is_whole = !self.is_for_dump || grammar::may_follow_default(&parse_expr(&text)?);
        Ok(if is_whole { text } else { format!("({text})") })
    }
}

/// False only if no part of `text` can be a date or a time. One would come from a column, from the
/// type `ty` of the whole, or from a type, function or constant that has one of these words.
fn may_have_time(table: &Table, text: &str, ty: Type) -> bool {
    const WORDS: [&str; 7] = ["time", "date", "now", "age", "today", "tomorrow", "yesterday"];
    let is_time = |ty: Type| ty.element().unwrap_or(ty).category() == 'D';
    let text = text.to_ascii_lowercase().replace("\"\"", "\"");
    let is_named = |it: &Column| text.contains(&it.name.to_ascii_lowercase());
    is_time(ty)
        || WORDS.iter().any(|word| text.contains(word))
        || table.columns.iter().any(|column| is_time(column.ty) && is_named(column))
}

fn zoning_of(check: &Check) -> (&str, Zoning) {
    (&check.zone, if check.follows_writer() { Zoning::Writer } else { Zoning::Author })
}

/// An enum's constant is no instant, so text will do for it.
fn nameable(ty: Type) -> Type {
    if ty.enum_id().is_some() { Type::Text } else { ty }
}

/// An item of `FROM` that has its one column.
fn row_of(domain: &Domain) -> String {
    format!("(SELECT CAST(NULL AS {})) AS own (value)", nameable(domain.value.ty))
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
