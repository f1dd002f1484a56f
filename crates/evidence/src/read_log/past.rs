//! All that one record has held, so that a search for any other value of a column is not listed.

use std::collections::BTreeSet;

use daybook_catalog::{Lineage, Table};
use daybook_format::{KeyRange, Position, key};
use daybook_store::{Reader, Snapshot, Version};
use daybook_value::{Result, Type};

use super::held::Held;

/// A record with more than this in its versions clears no reader.
const MAX_VERSIONS_BYTES: usize = 64 << 20;
/// Nor does a column that has had more values, since each read is compared with each.
const MAX_VALUES: usize = 64;

pub struct Past {
    /// Each retained version, with its key.
    versions: Vec<(Vec<u8>, Version)>,
    /// A read of rows at this position or later met no other version.
    pub rows_known_from: Position,
    /// The same for `history()` and `diff()`, which reach back to the horizon of their time.
    pub versions_known_from: Position,
}

impl Past {
    /// `None` if its versions cannot be found by its primary key.
    pub fn of(snapshot: &Snapshot, table: &Table, parts: &[Held]) -> Result<Option<Self>> {
        if table.primary_key().is_none_or(|(_, space, _)| space != table.space()) {
            return Ok(None);
        }
        // `TRUNCATE` moves a table.
        let lineage = Lineage::read(snapshot, table.id)?;
        let spaces = BTreeSet::from_iter(lineage.definitions().iter().map(|(_, it)| it.space()));
        let (mut versions, mut bytes) = (Vec::new(), 0);
        for space in spaces {
            let mut key = space.prefix().to_vec();
            parts.iter().for_each(|part| key.extend_from_slice(&part.encoded));
            let mut history = snapshot.history(&KeyRange::single(&key))?;
            while let Some(version) = history.next()? {
                versions.push((key.clone(), version.to_version()));
                bytes += size_of::<(Vec<u8>, Version)>() + key.len() + version.value.len();
                if bytes > MAX_VERSIONS_BYTES {
                    return Ok(None);
                }
            }
        }
        // In another type, the key that was meant may be stored otherwise than it was given.
        let is_exact = |part: &Held| {
            use Type::{Date, Int2, Int4, Int8, Text, Uuid, Varchar};
            matches!(part.column.ty.base(), Int2 | Int4 | Int8 | Text | Varchar(_) | Uuid | Date)
        };
        if versions.is_empty() && !parts.iter().all(is_exact) {
            return Ok(None);
        }
        let horizon = snapshot.horizon();
        let rows_known_from = versions.iter().map(|(_, it)| it.position).fold(horizon, Ord::min);
        let moved = snapshot.get(key::HORIZON)?;
        let versions_known_from = match moved.map(|it| (key::horizon_from(&it.value), it.position))
        {
            _ if horizon == Position::ORIGIN => Position::ORIGIN,
            Some((to, position)) if to == Some(horizon) => position,
            _ => Position::UNCOMMITTED,
        };
        Ok(Some(Self { versions, rows_known_from, versions_known_from }))
    }

    /// Each value but NULL that a column has had, as one of the table's definitions reads it.
    /// `None` if that cannot be told.
    pub fn values(&self, table: &Table, place: usize) -> Option<Vec<Held>> {
        let column = Some(&table.columns[place]).filter(|it| it.earlier.is_empty())?;
        let wanted = Vec::from_iter((0..table.columns.len()).map(|it| it == place));
        let (mut values, mut row) = (Vec::<Held>::new(), Vec::new());
        for (key, version) in &self.versions {
            row.clear();
            table.decode(key, &version.value, Some(&wanted), &mut row).ok()?;
            let value = (!row[place].is_null()).then(|| Held::new(column, &row[place]));
            let value = value.filter(|new| values.iter().all(|it| it.text != new.text));
            values.extend(value);
            (values.len() <= MAX_VALUES).then_some(())?;
        }
        Some(values)
    }
}
