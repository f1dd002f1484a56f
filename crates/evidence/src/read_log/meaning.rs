//! What the names in a recorded statement stood for.
//!
//! The same text reads other tables under another `search_path`. So from cluster version 6 a
//! record's `types` go on with `;` and the ids of its relations, and then with `;` and the path.
//! A batch keeps each text once, so that costs a record no byte.

use std::collections::BTreeSet;

use daybook_catalog::{Catalog, Relation, SearchPath};
use daybook_format::{Position, Space};
use daybook_query::Bound;

use super::Record;

/// It follows the ids of a statement that was under a policy.
const GUARDED: &str = ",p";
/// It follows the ids, before [`GUARDED`], if the statement can show rows of those relations only.
const CLOSED: &str = ",t";
/// It and the earliest position come before the ids of a query that read several. Its record has the latest.
const SEVERAL: char = 'm';

/// What a record says of a statement beside the ids of its relations.
#[derive(Clone, Copy)]
pub struct Marks {
    /// It was under a policy.
    pub is_guarded: bool,
    /// It is known to use no system table, such as the log or the feed, even through a view.
    pub is_closed: bool,
}

impl Marks {
    pub fn of(bound: &Bound) -> Self {
        Self { is_guarded: !bound.guards.is_empty(), is_closed: bound.virtual_tables.is_empty() }
    }
}

/// `relations` must have all that the statement reads or writes, those behind its views too.
pub fn meaning(
    relations: impl Iterator<Item = Space>,
    Marks { is_guarded, is_closed }: Marks,
    path: Option<&SearchPath>,
) -> String {
    let ids = Vec::from_iter(relations.map(|id| id.0.to_string())).join(",");
    let ids = ids + if is_closed { CLOSED } else { "" } + if is_guarded { GUARDED } else { "" };
    path.map_or_else(|| format!(";{ids}"), |path| format!(";{ids};{path}"))
}

pub fn meaning_of_query<'a>(bound: &Bound, path: impl Into<Option<&'a SearchPath>>) -> String {
    let relations = bound.relations.iter().map(|used| used.id);
    let mut text = meaning(relations, Marks::of(bound), path.into());
    if let Some(earliest) = bound.earliest_position {
        text.insert_str(1, &format!("{SEVERAL}{earliest},"));
    }
    text
}

impl<'a> Record<'a> {
    /// `None` unless it read several.
    pub(super) fn earliest_position(&self) -> Option<Position> {
        self.relations()?.strip_prefix(SEVERAL)?.split(',').next()?.parse().ok().map(Position::new)
    }

    pub(super) fn type_names(&self) -> &'a str {
        self.part_of_types(0).unwrap_or_default()
    }

    pub(super) fn relations(&self) -> Option<&'a str> {
        self.part_of_types(1).map(|ids| ids.trim_end_matches(GUARDED))
    }

    pub(super) fn shows_only_relations(&self) -> bool {
        self.relations().is_some_and(|ids| ids.ends_with(CLOSED))
    }

    pub(super) fn was_under_policy(&self) -> bool {
        self.part_of_types(1).is_some_and(|ids| ids.ends_with(GUARDED))
    }

    pub(super) fn search_path(&self) -> Option<&'a str> {
        self.part_of_types(2)
    }

    fn part_of_types(&self, place: usize) -> Option<&'a str> {
        self.types.splitn(3, ';').nth(place)
    }
}

/// Reads [`Record::relations`].
pub(super) fn ids_in(relations: &str) -> impl Iterator<Item = Space> {
    relations.split(',').filter_map(|id| id.parse().ok().map(Space))
}

/// One statement's names, in the catalog that it read.
pub struct Names<'a> {
    pub catalog: &'a Catalog,
    /// `None` if its record has none.
    pub recorded: Option<BTreeSet<Space>>,
}

impl Names<'_> {
    /// All that the statement can have meant by a name that ends so.
    pub fn called(&self, name: &str) -> impl Iterator<Item = &Relation> {
        let recorded =
            self.recorded.iter().flatten().filter_map(|&id| self.catalog.relation_by_id(id));
        let any = self.recorded.is_none().then(|| self.catalog.relations_called(name));
        recorded.filter(move |it| it.name() == name).chain(any.into_iter().flatten())
    }
}
