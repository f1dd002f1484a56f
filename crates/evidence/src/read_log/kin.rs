//! What a table's records have gone by, through renames and replacements by a copy.

use std::collections::{BTreeMap, BTreeSet};

use daybook_catalog::{Action, Relation, all_definitions};
use daybook_format::{Position, Space};
use daybook_store::Reader;
use daybook_value::Result;

pub struct Kin {
    /// The table, each that had one of its names before it, and so on. Each counts until the
    /// position at which it gave that name up.
    pub tables: BTreeMap<Space, Position>,
    /// Every name that has led to their rows: their own, their views', and those of the tables
    /// whose changes cascade to them.
    pub names: BTreeSet<String>,
}

/// What matters here of one definition of a table or a view.
struct Sketch {
    id: Space,
    schema: String,
    name: String,
    is_table: bool,
    /// What a view reads.
    sources: Vec<Space>,
    /// The tables whose changes cascade to a table.
    acting_parents: Vec<Space>,
}

impl Sketch {
    fn of(relation: &Relation) -> Option<Self> {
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
            sources,
            acting_parents,
        })
    }
}

impl Kin {
    pub fn of(reader: &dyn Reader, table: Space) -> Result<Self> {
        let all = all_definitions(reader, Sketch::of)?;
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
        Ok(Self { tables, names })
    }
}
