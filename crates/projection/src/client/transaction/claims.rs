//! What a run claims in the leader's queue.

use std::collections::{BTreeMap, BTreeSet};

use daybook_format::queue::{Access, Span};
use daybook_format::{KeyRange, Space, key};

use super::Transaction;
use crate::client::held::Held;

/// A claim costs the leader's one thread some microseconds for each span, so past about this many,
/// neighbours are joined.
const FEW_SPANS: usize = 1536;
const FEW_READ_SPANS: usize = 256;

impl Transaction {
    /// What keeps a run like this one from losing, and `rows` for others to update. `None` if the
    /// run's own are too many to name one by one.
    pub(in crate::client) fn exact_spans(&self, rows: BTreeSet<Vec<u8>>) -> Option<Vec<Span>> {
        let uncommitted =
            self.speculative_reads().into_iter().map(|read| KeyRange::single(&read.key));
        let reads = self.reads.lock();
        let mut all: BTreeMap<_, _> =
            reads.exposed().chain(uncommitted).map(|range| (range, Access::Read)).collect();
        for range in self.written_ranges() {
            all.entry(range).and_modify(|access| *access = Access::Both).or_insert(Access::Write);
        }
        if all.len() > FEW_SPANS {
            return None;
        }
        all.extend(rows.iter().take(FEW_SPANS).map(|key| (KeyRange::single(key), Access::Both)));
        Some(all.into_iter().map(|(range, access)| Span { range, access }).collect())
    }

    /// What keeps its reads as they are. They fit in one claim with its writes, however those are cut.
    pub(in crate::client) fn read_spans(&self) -> Vec<Span> {
        let mut all: Vec<_> = self.reads.lock().exposed().collect();
        all.sort();
        all.dedup_by(|next, last| {
            let overlaps = next.start < last.end;
            if overlaps && next.end > last.end {
                last.end = std::mem::take(&mut next.end);
            }
            overlaps
        });
        joined(all.into_iter(), FEW_READ_SPANS, Access::Read)
    }

    /// What keeps the schema as it is. Two that would change it must not both hold that.
    pub(in crate::client) fn schema_span(&self) -> Span {
        let access = if self.own_op(key::SCHEMA).is_some() { Access::Both } else { Access::Read };
        Span { range: KeyRange::single(key::SCHEMA), access }
    }

    /// The writes that refusals have named, and what it leaves behind.
    pub(in crate::client) fn named_spans(&self, held: &Held) -> Vec<Span> {
        let keys = &self.writes.by_key;
        let named = held.writes.iter().filter_map(|&write| keys.keys().nth(write as usize));
        let ranges = named.map(|key| KeyRange::single(key)).chain(self.left_behind.iter().cloned());
        few(ranges, Access::Write)
    }

    pub(in crate::client) fn write_spans(&self) -> Vec<Span> {
        few(self.written_ranges().chain(self.left_behind.iter().cloned()), Access::Write)
    }

    /// Whether [`Transaction::write_spans`] may cover keys that it does not write.
    pub(in crate::client) fn joins_writes(&self) -> bool {
        self.writes.by_key.len() + self.left_behind.len() > FEW_SPANS
    }

    /// One key that it writes in each of the `taken` ranges that have any. Unlike a joined span,
    /// that ends a lock whose lease has passed.
    pub(in crate::client) fn written_among(&self, taken: &[KeyRange]) -> Vec<Span> {
        let first = |KeyRange { start, end }: &KeyRange| {
            let (key, _) = self.writes.by_key.range::<Vec<u8>, _>(start..end).next()?;
            Some(Span { range: KeyRange::single(key), access: Access::Write })
        };
        taken.iter().filter_map(first).collect()
    }

    /// `spans`, less each of the `taken` ranges in which it writes nothing.
    pub(in crate::client) fn sparing(&self, spans: Vec<Span>, taken: Vec<KeyRange>) -> Vec<Span> {
        let is_written = |KeyRange { start, end }: &KeyRange| {
            self.writes.by_key.range::<Vec<u8>, _>(start..end).next().is_some()
                || self.left_behind.iter().any(|it| it.start < *end && *start < it.end)
        };
        let spared = taken.into_iter().filter(|range| !is_written(range));
        let spared: BTreeMap<_, _> = spared.map(|range| (range.start, range.end)).collect();
        let mut rest = Vec::new();
        for Span { range: KeyRange { mut start, end }, access } in spans {
            for (from, to) in spared.range(start.clone()..end.clone()) {
                let range = KeyRange { start: start.clone(), end: from.clone() };
                rest.push(Span { range, access });
                start = start.max(to.clone());
            }
            rest.push(Span { range: KeyRange { start, end }, access });
        }
        rest.retain(|span| !span.range.is_empty());
        rest
    }

    pub(in crate::client) fn left_spans(&self) -> Vec<Span> {
        few(self.left_behind.iter().cloned(), Access::Write)
    }

    /// What keeps the old rows of the keys that it puts back as they are.
    pub(in crate::client) fn replaced_spans(&self) -> impl Iterator<Item = Span> {
        self.replaced_ranges().map(|range| Span { range, access: Access::Both })
    }

    /// The reads that the leader judges more strictly than [`Transaction::holds_in`] does, and
    /// its writes.
    pub(in crate::client) fn coarse_spans(&self) -> Vec<Span> {
        [few(self.reads.lock().coarse(), Access::Read), self.write_spans()].concat()
    }

    pub(in crate::client) fn has_coarse_reads(&self) -> bool {
        self.reads.lock().coarse().next().is_some()
    }

    fn written_ranges(&self) -> impl Iterator<Item = KeyRange> {
        self.writes.by_key.keys().map(|key| KeyRange::single(key))
    }
}

fn few(ranges: impl Iterator<Item = KeyRange>, access: Access) -> Vec<Span> {
    let mut all = Vec::from_iter(ranges);
    all.sort();
    all.dedup();
    joined(all.into_iter(), FEW_SPANS, access)
}

/// Joins neighbours in one space, so that about `most` are left.
fn joined(
    sorted: impl ExactSizeIterator<Item = KeyRange>,
    most: usize,
    access: Access,
) -> Vec<Span> {
    let each = sorted.len().div_ceil(most);
    let mut spans: Vec<Span> = Vec::new();
    for (index, range) in sorted.enumerate() {
        match spans.last_mut().filter(|_| index % each != 0) {
            Some(last) if Space::of(&last.range.start) == Space::of(&range.start) => {
                last.range.end = range.end.max(std::mem::take(&mut last.range.end));
            }
            _ => spans.push(Span { range, access }),
        }
    }
    spans
}
