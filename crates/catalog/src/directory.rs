//! Finding relations by kind, and tables by their parts, without walking all of them.

use std::borrow::Cow;
use std::sync::Arc;

use daybook_format::Space;
use rpds::RedBlackTreeSetSync;

use crate::{Catalog, Relation, Table};

/// The relations that some question about the whole catalog must look at.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    View,
    Type,
    /// A table that has a foreign key.
    Child,
    /// A table whose sequence is named after it and its column, as releases before 0.3.0 left it.
    WithUnnamedSequence,
}

/// Invariant: it lists exactly what [`Catalog::put_relation`] has been given, and is still there.
#[derive(Clone, Debug, Default)]
pub(crate) struct Directory {
    kinds: RedBlackTreeSetSync<(Kind, Space)>,
    /// The name of a key, an index or a sequence, beside its table.
    part_names: RedBlackTreeSetSync<(Box<str>, Space)>,
    /// The space of an index, a counter or moved rows, beside its table.
    part_spaces: RedBlackTreeSetSync<(Space, Space)>,
}

/// A catalog that shows tables as they once were has none, and is walked instead.
#[derive(Clone, Debug)]
pub(crate) struct Listed(pub Option<Directory>);

impl Default for Listed {
    fn default() -> Self {
        Self(Some(Directory::default()))
    }
}

impl Table {
    /// The names of its key, its indexes and its sequences.
    fn part_names(&self) -> impl Iterator<Item = Cow<'_, str>> {
        let key = (!self.key.is_empty()).then_some(&self.key_name);
        let indexes = key.into_iter().chain(self.indexes.iter().map(|index| &index.name));
        let sequences = self.columns.iter().filter_map(|column| self.sequence_name(column));
        indexes.map(|name| Cow::Borrowed(name.as_str())).chain(sequences)
    }

    fn part_spaces(&self) -> impl Iterator<Item = Space> {
        let counters = self.columns.iter().filter_map(|column| Some(column.identity?.counter));
        self.indexes.iter().map(|index| index.space).chain(counters).chain(self.moved_to)
    }
}

fn kinds_of(relation: &Relation) -> impl Iterator<Item = Kind> {
    let table = relation.as_table();
    let mut columns = table.into_iter().flat_map(|table| &table.columns);
    let all = [
        (Kind::View, relation.as_view().is_some()),
        (Kind::Type, relation.as_type().is_some()),
        (Kind::Child, table.is_some_and(|table| !table.foreign_keys.is_empty())),
        (
            Kind::WithUnnamedSequence,
            columns.any(|it| it.identity.is_some() && it.sequence.is_none()),
        ),
    ];
    all.into_iter().filter_map(|(kind, has)| has.then_some(kind))
}

impl Directory {
    pub fn add(&mut self, relation: &Relation) {
        let id = relation.id();
        kinds_of(relation).for_each(|kind| self.kinds.insert_mut((kind, id)));
        let Some(table) = relation.as_table() else { return };
        table.part_names().for_each(|name| self.part_names.insert_mut((name.into(), id)));
        table.part_spaces().for_each(|space| self.part_spaces.insert_mut((space, id)));
    }

    pub fn remove(&mut self, relation: &Relation) {
        let id = relation.id();
        kinds_of(relation).for_each(|kind| _ = self.kinds.remove_mut(&(kind, id)));
        let Some(table) = relation.as_table() else { return };
        table.part_names().for_each(|name| _ = self.part_names.remove_mut(&(name.into(), id)));
        table.part_spaces().for_each(|space| _ = self.part_spaces.remove_mut(&(space, id)));
    }
}

impl Catalog {
    /// In order of creation.
    pub(crate) fn relations_of(&self, kind: Kind) -> impl Iterator<Item = &Relation> {
        let all = (kind, Space(0))..=(kind, Space(u32::MAX));
        let listed = self.directory.0.iter().flat_map(move |it| it.kinds.range(all.clone()));
        let walked = self.unlisted().filter(move |it| kinds_of(it).any(|own| own == kind));
        listed.filter_map(|(_, id)| self.relation_by_id(*id)).chain(walked)
    }

    /// The tables, of any schema, whose key, index or sequence has this name.
    pub fn tables_with_part(&self, name: &str) -> impl Iterator<Item = &Arc<Table>> {
        let all = (Box::from(name), Space(0))..=(Box::from(name), Space(u32::MAX));
        let listed = self.directory.0.iter().flat_map(move |it| it.part_names.range(all.clone()));
        let walked = self.unlisted().filter_map(Relation::as_table);
        let walked = walked.filter(move |table| table.part_names().any(|it| it == name));
        listed.filter_map(|(_, id)| self.table_by_id(*id)).chain(walked)
    }

    /// The tables that have this space for an index, for a counter, or for rows that have moved.
    pub fn tables_holding(&self, space: Space) -> impl Iterator<Item = &Arc<Table>> {
        let all = (space, Space(0))..=(space, Space(u32::MAX));
        let listed = self.directory.0.iter().flat_map(move |it| it.part_spaces.range(all.clone()));
        let walked = self.unlisted().filter_map(Relation::as_table);
        let walked = walked.filter(move |table| table.part_spaces().any(|it| it == space));
        listed.filter_map(|(_, id)| self.table_by_id(*id)).chain(walked)
    }

    /// All its relations, if it has no directory.
    fn unlisted(&self) -> impl Iterator<Item = &Relation> {
        self.directory.0.is_none().then(|| self.relations()).into_iter().flatten()
    }
}

#[cfg(test)]
mod tests {
    use daybook_value::Type;

    use super::*;
    use crate::{Column, Identity};

    fn ids<'a>(tables: impl Iterator<Item = &'a Arc<Table>>) -> Vec<u32> {
        tables.map(|table| table.id.0).collect()
    }

    /// A catalog with earlier tables has no directory, and so gives each answer by a walk.
    #[test]
    fn it_finds_what_a_walk_does_whatever_has_been_replaced_or_removed() {
        let (mut catalog, mut found) = (Catalog::default(), 0);
        for step in 0..300_u32 {
            let (id, choice) = (Space(100 + step * 7 % 13), step * step % 11);
            let identity = Identity {
                counter: Space(200 + choice),
                always: false,
                is_serial: true,
                is_unowned: false,
                start: 1,
                increment: 1,
                restart: None,
            };
            let sequence = (choice < 8).then(|| format!("s{}", step % 5));
            let column = Column {
                identity: Some(identity),
                sequence,
                ..Column::new("n".into(), Type::Int8)
            };
            let mut table = Table::new(id, format!("t{}", id.0));
            (table.columns, table.moved_to) = (vec![column], Some(Space(300 + step % 17)));
            if choice == 3 {
                catalog.remove_relation(id)
            } else {
                catalog.put_relation(table)
            }

            let walked = catalog.with_earlier_tables([]);
            let answers = |catalog: &Catalog| {
                let spaces =
                    (200..211).chain(300..317).map(|it| ids(catalog.tables_holding(Space(it))));
                let names =
                    ["s0", "s1", "s4", "t103_n_seq"].map(|it| ids(catalog.tables_with_part(it)));
                let unnamed = catalog.relations_of(Kind::WithUnnamedSequence);
                Vec::from_iter(
                    spaces.chain(names).chain([ids(unnamed.filter_map(Relation::as_table))]),
                )
            };
            assert_eq!(answers(&catalog), answers(&walked), "step {step}");
            found += answers(&catalog).concat().len();
        }
        assert!(found > 3000);
    }
}
