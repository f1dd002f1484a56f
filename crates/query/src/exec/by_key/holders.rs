//! Which keys a scan gives, and the stored rows that ever held each.

use daybook_catalog::Index;
use daybook_format::{KeyRange, Space};
use daybook_store::{Cursor, VersionRef};
use daybook_value::{Result, key};

use super::ByKey;
use crate::exec::eras::{Era, moved};
use crate::exec::row_keys::RowKeys;
use crate::exec::{Flow, Halt, Row};
use crate::plan::Span;

/// A span's keys are listed in at most this part of the memory limit. Past that, every key is tried.
const SPAN_MEMORY_DIVISOR: usize = 16;
/// What a listed key takes, besides three copies of its bytes.
const PIECE_BYTES: usize = 192;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Holder {
    pub key: Vec<u8>,
    /// Its place in [`ByKey::eras`].
    pub era: usize,
    /// The stored row's key, in that era's space.
    pub row: Vec<u8>,
}

pub(super) struct Piece {
    keys: KeyRange,
    /// Where their index entries end. A cut may fall between a key and its traces.
    entries_end: Vec<u8>,
}

impl From<KeyRange> for Piece {
    fn from(keys: KeyRange) -> Self {
        Self { entries_end: keys.end.clone(), keys }
    }
}

/// The history of one era's index, with the next holder at hand.
struct Entries {
    era: usize,
    cursor: Box<dyn Cursor>,
    next: Option<Holder>,
}

impl ByKey<'_> {
    pub(super) fn find_keys(&mut self, parts: usize, row: &mut Row) -> Result<()> {
        let (path, all) = (&self.plan.path, self.index.space.range());
        let mut listed = Vec::new();
        let span = path.span.filter(|_| !path.narrows());
        let in_span = span.map(|span| self.keys_within(span, row)).transpose()?.flatten();
        let is_by_key = self.ends.is_none()
            && match &path.index {
                Some(index) => index.space == self.index.space,
                None => !path.narrows() && in_span.is_none(),
            };
        let ranges = if let Some(keys) = in_span {
            keys
        } else if is_by_key {
            if path.narrows() { path.ranges(row, self.env)? } else { vec![all] }
        } else if path.narrows() {
            let rows = RowKeys::of(&self.plan.scan, path, row, self.env)?;
            for (at, era) in (0..rows.len()).flat_map(|at| self.places().map(move |it| (at, it))) {
                self.list(era, &KeyRange::single(rows.get(at)), row, |_| true, &mut listed)?;
            }
            listed.sort_unstable();
            let keys = listed.chunk_by(|a, b| a.key == b.key);
            keys.map(|holders| KeyRange::prefixed(&holders[0].key)).collect()
        } else {
            let rows = self.table.space().range();
            self.places().try_for_each(|era| self.list(era, &rows, row, |_| true, &mut listed))?;
            listed.sort_unstable();
            let cuts = listed.iter().step_by(listed.len().div_ceil(parts).max(1));
            let mut cuts: Vec<_> = cuts.map(|it| it.key.clone()).chain([all.end]).collect();
            cuts.dedup();
            let ranges =
                cuts.windows(2).map(|it| KeyRange { start: it[0].clone(), end: it[1].clone() });
            (self.listed, self.pieces) = (listed, ranges.map(Piece::from).collect());
            return Ok(());
        };
        let is_wanted = |key: &[u8]| {
            let at = ranges.partition_point(|range| range.end.as_slice() <= key);
            ranges.get(at).is_some_and(|range| range.contains(key))
        };
        for era in self.places().filter(|&era| self.index_in(&self.eras[era]).is_none()) {
            self.list(era, &self.table.space().range(), row, is_wanted, &mut listed)?;
        }
        listed.sort_unstable();
        (self.listed, self.asks_indexes) = (listed, true);
        let cuts = parts / ranges.len().max(1);
        for range in ranges {
            if cuts > 1 && is_by_key {
                let pieces = self.env.reader.split(&range, cuts)?.into_iter();
                self.pieces
                    .extend(pieces.map(|keys| Piece { keys, entries_end: range.end.clone() }));
            } else {
                self.pieces.push(range.into());
            }
        }
        Ok(())
    }

    /// The keys that have a version in the span, in order. `None` if they are too many to hold.
    fn keys_within(&self, span: Span, row: &mut Row) -> Result<Option<Vec<KeyRange>>> {
        let (mut keys, rows) = (Vec::<KeyRange>::new(), self.table.space().range());
        let mut room = Some(self.env.context.limits.memory_bytes / SPAN_MEMORY_DIVISOR);
        for era in self.places() {
            Halt::finish(self.versions(era, &rows, span.through, row, &mut |key, version, _| {
                let is_within = span.after < version.position && version.position <= span.through;
                if is_within && keys.last().is_none_or(|last| last.start != key) {
                    keys.push(KeyRange::prefixed(key));
                    room = room.and_then(|it| it.checked_sub(PIECE_BYTES + 3 * key.len()));
                }
                room.map(drop).ok_or(Halt::Enough)
            }))?;
            if room.is_none() {
                return Ok(None);
            }
        }
        keys.sort_unstable();
        keys.dedup();
        Ok(Some(keys))
    }

    fn places(&self) -> std::ops::Range<usize> {
        0..self.eras.len()
    }

    /// An index whose history leads to all that era's versions of a key, from `after` on.
    fn index_in<'e>(&self, era: &'e Era) -> Option<&'e Index> {
        let (own, first) = (era.table.added_key()?, self.past.lineage.at(self.after));
        let was_valid = first.and_then(|first| first.index(own.space)).is_some_and(|it| it.valid);
        let is_alike = era.table.keys_alike(&own.columns, self.table, &self.index.columns);
        (is_alike && (own.covers_past || was_valid)).then_some(own)
    }

    /// Adds the holders among an era's `rows`, by reading them.
    fn list(
        &self,
        era: usize,
        rows: &KeyRange,
        row: &mut Row,
        is_wanted: impl Fn(&[u8]) -> bool,
        listed: &mut Vec<Holder>,
    ) -> Result<()> {
        let through = self.reader().position();
        Halt::finish(self.versions(era, rows, through, row, &mut |key, version, _| {
            let stored = version.get().key;
            let is_known = listed.last().is_some_and(|it| it.key == key && it.row == stored);
            if !is_known && is_wanted(key) {
                listed.push(Holder { key: key.to_vec(), era, row: stored.to_vec() });
            }
            Ok(())
        }))
    }

    /// Visits each key's holders, which are in order and at least one.
    pub(super) fn each_key(
        &self,
        Piece { keys, entries_end }: &Piece,
        row: &mut Row,
        mut visit: impl FnMut(&[Holder], &mut Row) -> Flow,
    ) -> Flow {
        let (mut indexes, range) =
            (Vec::new(), KeyRange { start: keys.start.clone(), end: entries_end.clone() });
        for (place, era) in self.eras.iter().enumerate().filter(|_| self.asks_indexes) {
            if let Some(index) = self.index_in(era) {
                let cursor = era.history(&moved(&range, index.space), self.reader())?;
                self.advance(indexes.push_mut(Entries { era: place, cursor, next: None }), row)?;
            }
        }
        let mut listed = &self.listed[self.listed.partition_point(|it| it.key < keys.start)..];
        loop {
            let nexts = indexes.iter().filter_map(|it| it.next.as_ref()).chain(listed.first());
            let Some(key) = nexts.map(|it| &it.key).min().filter(|key| **key < keys.end).cloned()
            else {
                return Ok(());
            };
            let count = listed.iter().take_while(|it| it.key == key).count();
            let mut holders = listed.split_off(..count).unwrap_or_default().to_vec();
            for entries in &mut indexes {
                while let Some(holder) = entries.next.take_if(|it| it.key == key) {
                    holders.push(holder);
                    self.advance(entries, row)?;
                }
            }
            holders.sort_unstable();
            holders.dedup();
            if key >= keys.start {
                visit(&holders, row)?;
            }
        }
    }

    fn advance(&self, entries: &mut Entries, row: &mut Row) -> Result<()> {
        while entries.next.is_none()
            && let Some(entry) = entries.cursor.next()?
        {
            row.tick(self.env)?;
            entries.next = self.holder(entries.era, &entry);
        }
        Ok(())
    }

    /// `None` for a stray entry that is not of these columns.
    fn holder(&self, era: usize, entry: &VersionRef) -> Option<Holder> {
        let own = &entry.key[Space::PREFIX_BYTES..];
        let (mut rest, mut has_null) = (own, false);
        for &place in &self.index.columns {
            has_null |= key::take(&mut rest, self.table.columns[place].ty).ok()?.is_null();
        }
        let (parts, row) = (&own[..own.len() - rest.len()], entry.value);
        let row = if row.is_empty() { rest } else { row };
        Some(Holder {
            key: [&self.index.space.prefix()[..], parts, if has_null { row } else { &[] }].concat(),
            era,
            row: [&self.eras[era].table.space().prefix(), row].concat(),
        })
    }
}
