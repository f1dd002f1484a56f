//! Showing a statement only some of one table's rows. Its indexes still name the others, whose keys
//! then have no row.

use std::collections::BTreeSet;
use std::sync::Arc;

use daybook_format::{KeyRange, Space};
use daybook_store::{Cursor, Reader, Result, Version, VersionRef};

use super::Transaction;
use super::reading::MakeWatch;

#[derive(Clone, Debug)]
pub struct Portion {
    /// The space of the table's rows.
    pub rows: Space,
    pub range: KeyRange,
    /// If given, only these of that range.
    pub keys: Option<Arc<BTreeSet<Vec<u8>>>>,
    /// If given, those same keys in the order in which a scan is to give them. They must be hidden
    /// keys, since no plan relies on the order of those.
    pub order: Option<Arc<[Vec<u8>]>>,
}

impl Portion {
    fn is_about(&self, key: &[u8]) -> bool {
        Space::of(key) == Some(self.rows)
    }

    pub(super) fn hides(&self, key: &[u8]) -> bool {
        let is_listed = || self.keys.as_ref().is_none_or(|keys| keys.contains(key));
        self.is_about(key) && !(self.range.contains(key) && is_listed())
    }

    fn narrow(&self, range: &KeyRange) -> KeyRange {
        let start = range.start.as_slice().max(&self.range.start);
        let end = range.end.as_slice().min(&self.range.end).max(start);
        KeyRange { start: start.to_vec(), end: end.to_vec() }
    }
}

impl Transaction {
    /// Hides the rest of the portion's table, until [`Transaction::end_picking`].
    pub fn pick_among(&mut self, portion: Portion) {
        self.portion = Some(Box::new(portion));
    }

    /// Call when a statement has found all its rows, and before it writes any.
    #[inline]
    pub fn end_picking(&mut self) {
        self.portion = None;
        self.reads.get_mut().end_picking();
    }

    fn portion_of(&self, range: &KeyRange) -> Option<(&Portion, KeyRange)> {
        let portion = self.portion.as_deref().filter(|portion| portion.is_about(&range.start))?;
        Some((portion, portion.narrow(range)))
    }

    pub(super) fn scan_portion(
        &self,
        range: &KeyRange,
        watch: Option<&MakeWatch<'_>>,
    ) -> Result<Box<dyn Cursor>> {
        match self.portion_of(range) {
            None => self.scan_with(range, watch),
            Some((Portion { keys: None, .. }, range)) => self.scan_with(&range, watch),
            Some((Portion { keys: Some(keys), order, .. }, range)) => {
                let wanted: Vec<_> = match order {
                    Some(order) => order.iter().filter(|key| range.contains(key)).collect(),
                    None => keys.range(range.start..range.end).collect(),
                };
                let mut rows = Vec::new();
                for key in wanted {
                    rows.extend(self.get(key)?.map(|row| (key.clone(), row)));
                }
                Ok(Box::new(Listed { rows, given: 0 }))
            }
        }
    }

    pub(super) fn split_portion(&self, range: &KeyRange, parts: usize) -> Result<Vec<KeyRange>> {
        match self.portion_of(range) {
            None => self.snapshot.split(range, parts),
            Some((portion, narrow)) if narrow.is_empty() || portion.order.is_some() => {
                Ok(vec![range.clone()])
            }
            Some((_, narrow)) => self.snapshot.split(&narrow, parts),
        }
    }

    /// By this the planner comes to start from the portion, and not from an index or another table.
    pub(super) fn estimate_portion(&self, range: &KeyRange) -> Result<u64> {
        match self.portion_of(range) {
            None => self.snapshot.estimate(range),
            Some((_, narrow)) if narrow.is_empty() => Ok(0),
            Some((Portion { keys: None, .. }, range)) => self.snapshot.estimate(&range),
            Some((Portion { keys: Some(keys), .. }, KeyRange { start, end })) => {
                Ok(keys.range(start..end).count() as u64)
            }
        }
    }
}

struct Listed {
    rows: Vec<(Vec<u8>, Version)>,
    given: usize,
}

impl Cursor for Listed {
    fn next(&mut self) -> Result<Option<VersionRef<'_>>> {
        self.given += 1;
        Ok(self.rows.get(self.given - 1).map(|(key, row)| row.with_key(key)))
    }
}
