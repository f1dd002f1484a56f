//! How large a catalog is, by the lengths of its stored records.

use daybook_format::Space;
use rpds::RedBlackTreeMapSync;

use crate::record::{ACCESS, POLICIES, RELATION, ROLE, SCHEMA, kind_and_id};
use crate::{Catalog, Change, RoleId};

/// A dropped relation's owner stays for good, as do a dropped schema and whether a dropped table had
/// row security. Only what is beyond this counts.
const FREE_ACCESS_BYTES: usize = 512;

#[derive(Clone, Debug, Default)]
pub(crate) struct Sizes {
    /// By kind and id.
    by_record: RedBlackTreeMapSync<(u8, u32), usize>,
    /// Invariant: their sum.
    total: usize,
}

impl Sizes {
    pub fn of(&self, record: (u8, u32)) -> usize {
        self.by_record.get(&record).copied().unwrap_or(0)
    }

    /// A record that is gone has no bytes.
    pub fn set(&mut self, record: (u8, u32), bytes: usize) {
        let bytes = bytes.saturating_sub(if matches!(record.0, ACCESS | POLICIES | SCHEMA) {
            FREE_ACCESS_BYTES
        } else {
            0
        });
        self.total = self.total - self.of(record) + bytes;
        match bytes {
            0 => drop(self.by_record.remove_mut(&record)),
            _ => self.by_record.insert_mut(record, bytes),
        }
    }
}

impl Catalog {
    /// Of a whole catalog. Edits count once they have been given to [`Catalog::measure`].
    pub fn bytes(&self) -> usize {
        self.sizes.total
    }

    /// The part of that which is the role's own record, and the relations that it may alter.
    pub fn bytes_of(&self, role: RoleId) -> usize {
        let is_its = |&(kind, id): &(u8, u32)| match kind {
            ACCESS | POLICIES | RELATION | SCHEMA => self.owns(role, Space(id)),
            _ => kind == ROLE && id == role.0,
        };
        self.sizes
            .by_record
            .iter()
            .filter(|(record, _)| is_its(record))
            .map(|(_, bytes)| bytes)
            .sum()
    }

    /// Takes the sizes of its own [`Catalog::changes_since`].
    pub fn measure(&mut self, changes: &[Change]) {
        for Change { key, value } in changes {
            if let Ok(record) = kind_and_id(key) {
                self.sizes.set(record, value.as_ref().map_or(0, Vec::len));
            }
        }
    }

    /// How much its cache had decoded once it was made. What only older catalogs have, of two with
    /// these ages, is about the difference at most.
    pub fn age_bytes(&self) -> u64 {
        self.age_bytes
    }
}
