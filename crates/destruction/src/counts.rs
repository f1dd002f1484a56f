//! Counting what a cut destroys and what it keeps, table by table.

use std::collections::BTreeMap;

use daybook_catalog::{Catalog, CatalogCache, Table, spaces};
use daybook_format::destruction::Count;
use daybook_format::protocol::Stretch;
use daybook_format::protocol::cut::base_leaves_out;
use daybook_format::{Entry, KeyRange, Op, Space, reads, row};
use daybook_store::{Reader, Snapshot};

use crate::DestroyError;

/// By key space. The names are empty.
#[derive(Default)]
pub(crate) struct Counts(BTreeMap<Space, Count>);

impl Counts {
    fn of(&mut self, key: &[u8]) -> &mut Count {
        self.0.entry(Space::of(key).unwrap_or(Space::RESERVED)).or_default()
    }

    /// Takes each entry that the cut destroys, once. Every update or delete ends one version.
    pub fn note(&mut self, stretch: &Stretch) {
        let entries = stretch.entries.entries().flat_map(|it| it.and_then(Entry::decode));
        for write in entries.flat_map(|it| it.body.writes()) {
            let is_ending =
                write.op != Op::Insert && Space::of(write.key) != Some(spaces::READ_LOG);
            self.of(write.key).destroyed += u64::from(is_ending || reads::may_leave(write.key));
        }
    }

    /// `rows` is the state at the cut.
    pub fn finish(mut self, rows: &Snapshot) -> Result<Vec<Count>, DestroyError> {
        let catalog = CatalogCache::default().of(rows)?;
        let mut live = rows.scan(&KeyRange::all())?;
        let mut current = (None, None);
        while let Some(row) = live.next()? {
            let space = Space::of(row.key);
            if current.0 != space {
                current = (space, space.and_then(|it| catalog.table_in(it)));
            }
            if !base_leaves_out(row.key, row.position, rows.position()) {
                let count = self.of(row.key);
                count.kept += u64::from(space != Some(spaces::READ_LOG));
                count.with_dropped_column +=
                    u64::from(current.1.is_some_and(|it| has_dropped_value(it, row.value)));
            }
        }
        let (mut named, unused) = (BTreeMap::<_, Count>::new(), catalog.unused_spaces());
        for (space, count) in self.0 {
            let is_dropped = unused.iter().any(|it| it.contains(&space.0));
            let Some(name) = name_of(space, &catalog, is_dropped) else { continue };
            let sum = named.entry((catalog.table_in(space).is_none(), name.clone())).or_default();
            *sum = Count {
                name,
                destroyed: sum.destroyed + count.destroyed,
                kept: sum.kept + count.kept,
                with_dropped_column: sum.with_dropped_column + count.with_dropped_column,
            };
        }
        Ok(named.into_values().collect())
    }
}

/// `None` for an index, which only repeats its table.
fn name_of(space: Space, catalog: &Catalog, is_dropped: bool) -> Option<String> {
    Some(match space {
        spaces::READ_LOG => "(batches of records of reads)".into(),
        spaces::REQUESTS => "(results stored under request ids)".into(),
        _ if space < spaces::FIRST_USER => "(definitions, roles and settings)".into(),
        _ if is_dropped => "(dropped tables and indexes)".into(),
        _ => catalog.table_in(space).map(|it| format!("{}.{}", it.schema, it.name))?,
    })
}

fn has_dropped_value(table: &Table, value: &[u8]) -> bool {
    let is_dropped = |cell| table.columns.binary_search_by_key(&cell, |it| it.cell).is_err();
    usize::from(table.width) > table.columns.len()
        && row::cells(value)
            .zip(0..)
            .any(|(it, cell)| matches!(it, Ok(Some(_))) && is_dropped(cell))
}
