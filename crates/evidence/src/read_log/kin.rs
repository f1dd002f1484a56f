//! What a table's records have gone by, through renames and replacements by a copy.

use std::collections::{BTreeMap, BTreeSet};

use daybook_catalog::{Action, Relation, all_definitions};
use daybook_format::{Position, Space};
use daybook_store::{Reader, Snapshot};
use daybook_value::Result;

use crate::words::{log_mentions, tokens};

pub struct Kin {
    /// The table, each that had one of its names before it, and so on. Each counts until the
    /// position at which it gave that name up.
    pub tables: BTreeMap<Space, Position>,
    /// Every name that has led to their rows: their own, their views', and those of the tables
    /// whose changes cascade to them.
    pub names: BTreeSet<String>,
    /// The ids of those tables and views.
    pub leading: BTreeSet<Space>,
    /// Every table and view that has a retained definition.
    pub known: BTreeMap<Space, Known>,
    /// Before this position, a foreign key that has expired may have cascaded to them.
    pub parents_known_from: Position,
    /// The retained names of `tables`.
    own_names: BTreeSet<String>,
    /// Before this position, one of `tables` may have had a name that has expired.
    names_known_from: Position,
    /// Before this position, `tables` may lack one whose name they took.
    whole_from: Position,
}

/// What a relation's retained definitions say.
pub struct Known {
    pub is_table: bool,
    /// The position of the earliest.
    pub since: Position,
    /// Whether any is of a view that uses the log or the feed.
    pub uses_log: bool,
    /// Whether the earliest is its first.
    is_whole: bool,
    names: BTreeSet<String>,
}

/// What matters here of one definition of a table or a view.
struct Sketch {
    id: Space,
    schema: String,
    name: String,
    is_table: bool,
    is_first: bool,
    uses_log: bool,
    /// What a view reads.
    sources: Vec<Space>,
    /// The tables whose changes cascade to a table.
    acting_parents: Vec<Space>,
}

impl Sketch {
    fn of(relation: &Relation, is_first: bool) -> Option<Self> {
        let acts = |action| matches!(action, Action::Cascade | Action::SetNull);
        let (sources, acting_parents) = match relation {
            Relation::View(view) => (view.sources.iter().map(|it| it.id).collect(), Vec::new()),
            Relation::Table(table) => {
                let keys = table.foreign_keys.iter();
                let acting = keys.filter(|key| acts(key.on_delete) || acts(key.on_update));
                (Vec::new(), acting.map(|key| key.parent).collect())
            }
            Relation::Sequence(_) | Relation::Type(_) => return None,
        };
        Some(Self {
            id: relation.id(),
            schema: relation.schema().to_owned(),
            name: relation.name().to_owned(),
            is_table: relation.as_table().is_some(),
            is_first,
            uses_log: relation
                .as_view()
                .is_some_and(|view| tokens(&view.sql).is_none_or(|it| log_mentions(&it) > 0)),
            sources,
            acting_parents,
        })
    }
}

impl Kin {
    pub fn of(snapshot: &Snapshot, table: Space) -> Result<Self> {
        let all = all_definitions(snapshot, Sketch::of)?;
        let (mut by_id, mut by_name) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        for (relation, span) in all.iter().filter(|(it, _)| it.is_table) {
            by_id.entry(relation.id).or_default().push((relation, span));
            by_name
                .entry((&relation.schema, &relation.name))
                .or_default()
                .push((relation.id, span));
        }
        let definitions = |id| by_id.get(&id).into_iter().flatten();

        let (mut tables, mut pending) = (BTreeMap::new(), vec![(table, Position::UNCOMMITTED)]);
        while let Some((id, until)) = pending.pop() {
            if tables.get(&id).is_some_and(|&known| known >= until) {
                continue;
            }
            tables.insert(id, until);
            // Each name, with the last time that the table took it.
            let own = definitions(id).filter(|(_, span)| span.start < until);
            let taken: BTreeMap<_, _> =
                own.map(|(it, span)| ((&it.schema, &it.name), span.start)).collect();
            for (name, since) in taken {
                let earlier = by_name[&name].iter().filter(|(_, span)| span.start < since);
                pending.extend(earlier.map(|(other, span)| (*other, span.end)));
            }
        }

        let mut leading: BTreeSet<_> = tables.keys().copied().collect();
        loop {
            let count = leading.len();
            for (relation, _) in &all {
                if relation.sources.iter().any(|source| leading.contains(source)) {
                    leading.insert(relation.id);
                }
                if leading.contains(&relation.id) {
                    leading.extend(&relation.acting_parents);
                }
            }
            if leading.len() == count {
                break;
            }
        }
        let counts = |(relation, span): &&(Sketch, std::ops::Range<Position>)| {
            leading.contains(&relation.id)
                && tables.get(&relation.id).is_none_or(|&until| span.start < until)
        };
        let names = all.iter().filter(counts).map(|(it, _)| it.name.clone()).collect();

        let mut known = BTreeMap::new();
        for (relation, span) in &all {
            let it = known.entry(relation.id).or_insert_with(|| Known {
                is_table: relation.is_table,
                since: span.start,
                uses_log: false,
                is_whole: relation.is_first,
                names: BTreeSet::new(),
            });
            it.uses_log |= relation.uses_log;
            it.names.insert(relation.name.clone());
        }
        let own = || tables.keys().filter_map(|id| known.get(id));
        let latest = |relations: &mut dyn Iterator<Item = &Known>| {
            relations.map(|it| it.since).max().unwrap_or(Position::ORIGIN)
        };
        let parents = leading.iter().filter_map(|id| known.get(id)).filter(|it| it.is_table);
        Ok(Self {
            parents_known_from: latest(&mut parents.filter(|it| !it.is_whole)),
            own_names: own().flat_map(|it| &it.names).cloned().collect(),
            names_known_from: latest(&mut own().filter(|it| !it.is_whole)),
            whole_from: latest(&mut own().filter(|it| it.since <= snapshot.horizon())),
            tables,
            names,
            leading,
            known,
        })
    }

    /// Whether a relation that was read at a position may belong in `tables`, by definitions that
    /// have expired. It does not if the statement's `words` call it by a name that it has kept.
    pub fn may_be_forgotten_kin(&self, id: Space, at: Position, words: &BTreeSet<String>) -> bool {
        let is_stranger = |it: &Known| {
            !it.is_table
                || it.is_whole
                || it.since <= at
                || it.names.is_disjoint(&self.own_names) && !it.names.is_disjoint(words)
        };
        at < self.whole_from && !self.known.get(&id).is_some_and(is_stranger)
    }

    /// Whether one of `tables` may have had a name, which has these spellings, at a position or
    /// later. A feed follows whichever table has its name.
    pub fn may_have_been_called(&self, spellings: &[&str], since: Position) -> bool {
        spellings.iter().any(|it| self.own_names.contains(*it))
            || since < self.names_known_from.max(self.whole_from)
    }
}
