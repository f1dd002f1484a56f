//! A primary key that came after its table. The rows stay under their hidden keys, and a unique
//! index says which stored row holds each key.

use daybook_format::Position;
use daybook_value::Result;

use crate::{Index, Lineage, Table};

impl Table {
    /// The index of such a key, once it is enforced.
    pub fn added_key(&self) -> Option<&Index> {
        self.index(self.primary_key()?.1)
    }

    /// The key of a stored row's entry in one of this table's indexes.
    pub fn entry_key(&self, index: &Index, key: &[u8], value: &[u8]) -> Result<Vec<u8>> {
        let wanted: Vec<_> = (0..self.columns.len()).map(|p| index.columns.contains(&p)).collect();
        let (mut values, mut entry) = (Vec::new(), Vec::new());
        self.decode(key, value, Some(&wanted), &mut values)?;
        index.encode_entry(&values, key, &mut entry);
        Ok(entry)
    }

    /// Whether some of its columns are those of a later definition, and still make the same keys.
    pub fn keys_alike(&self, places: &[usize], later: &Self, later_places: &[usize]) -> bool {
        places.len() == later_places.len()
            && places.iter().zip(later_places).all(|(&old, &new)| {
                let (old, new) = (&self.columns[old], &later.columns[new]);
                let is_converted = old.earlier.len() != new.earlier.len();
                old.cell == new.cell && (!is_converted || old.ty.base() == new.ty.base())
            })
    }

    /// Whether the next definition's key goes on from this one's. An index that is built again over the
    /// same rows does not: its entries cannot tell which versions changed their row's key.
    fn hands_key_to(&self, next: &Self) -> bool {
        let keys = self.primary_key().zip(next.primary_key());
        keys.is_none_or(|((_, from, places), (_, to, next_places))| {
            from == to || self.space() != next.space() && self.keys_alike(places, next, next_places)
        })
    }

    fn key_cells(&self) -> Option<Vec<u16>> {
        Some(self.primary_key()?.2.iter().map(|&place| self.columns[place].cell).collect())
    }
}

impl Lineage {
    /// The entry since which `table`'s primary key has held without a break, or
    /// [`Position::UNCOMMITTED`]. Up to the horizon, that is only a bound.
    pub fn key_since(&self, table: &Table) -> Position {
        let (cells, mut later) = (table.key_cells(), None);
        let keyed = self.definitions().iter().rev().take_while(|(_, then)| {
            then.key_cells() == cells && later.replace(then).is_none_or(|it| then.hands_key_to(it))
        });
        keyed.last().map_or(Position::UNCOMMITTED, |(since, _)| *since)
    }
}
