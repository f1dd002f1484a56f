//! A view's definition, as text that means today what the stored text meant when it was written.
//!
//! The stored text is bound against the tables of its day, and is then respelt from what its names
//! were found to mean. A spelling is shown only if today's tables give it the same lineage.

mod casts;
mod grammar;
mod meanings;
mod policy;
mod portable;
mod respell;
mod zone_naming;
mod zone_notes;
mod zone_uses;

use std::collections::BTreeSet;

use daybook_catalog::{Catalog, View};
use daybook_format::Space;
use daybook_value::{Result, SqlError, TimeZone, quote_identifier};
use itertools::Itertools;
use sqlparser::ast;

pub(super) use self::meanings::Meanings;
pub use self::portable::Portable;
use self::respell::{Naming, Respelling, Strings, name_outputs, spell_out_tables};
pub use self::zone_notes::{Reach, take_zone_note, take_zone_query};
use super::cte::copy_syntax;
use super::{Binder, OpenView};
use crate::{Extensions, lineage, parse_query};

/// What a text comes to as a view's query.
struct Trial {
    lineage: Vec<u64>,
    names: Vec<String>,
    meanings: Meanings,
    /// The `regclass` constants, each with the view that has it.
    classes: BTreeSet<(Space, String)>,
}

/// The text is for the path of `extensions`, and for the view's own time zone.
/// It has no `*`, `TABLE` or `NATURAL`, unless for columns that share a name and cannot be told
/// apart. `None` if such a text would now mean something else.
pub fn shown_definition(
    view: &View,
    catalog: &Catalog,
    extensions: &dyn Extensions,
) -> Result<Option<String>> {
    let bind = |sql: &str, seen: Option<Catalog>| {
        let zone = Some(TimeZone::parse(view.zone_name())?);
        let path = if seen.is_some() { &view.path } else { extensions.search_path() }.clone();
        let open = OpenView { id: Some(view.id), catalog: seen, path, zone };
        Binder::new(catalog, extensions, Vec::new()).trial(open, sql)
    };
    let stored = spell_out_tables(&view.sql)?;
    let Some(then) = bind(&stored, Some(catalog.seen_by(view)))? else {
        // It cannot be read either.
        return Ok(Some(view.sql.clone()));
    };
    let (syntax, own) = (parse_query(&stored)?, view.columns.iter().map(|it| &it.name));
    for way in
        itertools::iproduct!([Naming::Todays, Naming::ByAlias], [Strings::All, Strings::OnlyCast])
    {
        let mut query = copy_syntax(&syntax);
        Respelling::new(view, (catalog, extensions.search_path()), &then.meanings, way)
            .apply(&mut query);
        let plain = query.to_string();
        name_outputs(&mut query, then.names.iter().zip(own.clone()));
        for sql in [query.to_string(), plain].into_iter().dedup() {
            match bind(&sql, None)? {
                Some(now) if now.lineage != then.lineage => {}
                Some(now) if now.names.iter().eq(own.clone()) => return Ok(Some(sql)),
                // A `VALUES` takes no names, and an `ORDER BY` may need the query's own.
                Some(_) => {
                    let list = own.map(|name| quote_identifier(name)).join(", ");
                    return Ok(Some(format!("SELECT {list} FROM ({sql}) AS query ({list})")));
                }
                None => {}
            }
        }
    }
    Ok(None)
}

impl Binder<'_> {
    /// `None` if the text does not fit the tables.
    fn trial(mut self, view: OpenView, sql: &str) -> Result<Option<Trial>> {
        self.views.push(view);
        self.meanings.get_or_insert_default();
        let bound =
            parse_query(sql).and_then(|syntax: Box<ast::Query>| self.settled_query(&syntax));
        let is_misfit =
            |error: &SqlError| ["42", "0A", "22", "3F"].contains(&&error.code.as_str()[..2]);
        let query = match bound {
            Err(error) if is_misfit(&error) => return Ok(None),
            bound => bound?,
        };
        let names = query.columns.iter().map(|column| column.name.clone()).collect();
        let (branch, mut meanings) = (query.into_branch(), *self.meanings.unwrap_or_default());
        let zones = &mut meanings.zones;
        if !zones.documents.is_empty() && lineage::depends_on(&branch, &zones.documents) {
            zones.others += 1;
        }
        let lineage = lineage::digests(&branch);
        Ok(Some(Trial { names, lineage, meanings, classes: self.classes }))
    }
}
