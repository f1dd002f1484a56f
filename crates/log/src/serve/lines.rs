//! For every key, the places that hold it or wait for it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};

use daybook_format::KeyRange;
use daybook_format::queue::Span;

/// A place in a line, by its ticket. Holders sort first, and then waiters in order of arrival.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mark {
    /// With the step that claimed it.
    Holds(u64, u32),
    Waits(u64),
}

impl Mark {
    pub const FIRST_WAITER: Self = Self::Waits(0);

    pub fn ticket(self) -> u64 {
        let (Self::Holds(ticket, _) | Self::Waits(ticket)) = self;
        ticket
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Line {
    readers: BTreeSet<Mark>,
    writers: BTreeSet<Mark>,
}

/// Each line is for the keys from its own up to the next. Invariant: it differs from the one before.
#[derive(Debug, Default)]
pub struct Lines(BTreeMap<Vec<u8>, Line>);

impl Lines {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn at(&self, key: &[u8]) -> Option<&Line> {
        self.0.range::<[u8], _>((Unbounded, Included(key))).next_back().map(|(_, line)| line)
    }

    fn over(&self, KeyRange { start, end }: &KeyRange) -> impl Iterator<Item = &Line> {
        let inner = self.0.range::<Vec<u8>, _>((Excluded(start), Excluded(end)));
        self.at(start).into_iter().chain(inner.map(|(_, line)| line))
    }

    pub fn add(&mut self, spans: &[Span], mark: Mark) {
        spans.iter().for_each(|span| self.edit(span, |marks| _ = marks.insert(mark)));
    }

    pub fn remove(&mut self, spans: &[Span], mark: Mark) {
        spans.iter().for_each(|span| self.edit(span, |marks| _ = marks.remove(&mark)));
    }

    fn edit(&mut self, Span { range, access }: &Span, change: impl Fn(&mut BTreeSet<Mark>)) {
        let KeyRange { start, end } = range;
        for key in [start, end] {
            if !self.0.contains_key(key) {
                self.0.insert(key.clone(), self.at(key).cloned().unwrap_or_default());
            }
        }
        for (_, Line { readers, writers }) in self.0.range_mut::<Vec<u8>, _>(start..end) {
            access.reads().then(|| change(readers));
            access.writes().then(|| change(writers));
        }
        let (empty, before) = (Line::default(), self.0.range::<Vec<u8>, _>(..start).next_back());
        let mut before = before.map_or(&empty, |(_, line)| line);
        let same = (self.0.range::<Vec<u8>, _>(start..=end))
            .filter(|&(_, line)| std::mem::replace(&mut before, line) == line);
        for key in same.map(|(key, _)| key.clone()).collect::<Vec<_>>() {
            self.0.remove(&key);
        }
    }

    /// The marks that conflict with `spans`, in sets.
    pub fn opposed<'a>(&'a self, spans: &'a [Span]) -> impl Iterator<Item = &'a BTreeSet<Mark>> {
        spans
            .iter()
            .flat_map(move |Span { range, access }| {
                self.over(range).flat_map(move |Line { readers, writers }| {
                    [access.reads().then_some(writers), access.writes().then_some(readers)]
                })
            })
            .flatten()
    }

    /// The parts of `span` where a mark that `counts` conflicts with it, in order.
    pub fn taken<'a>(
        &'a self,
        Span { range: KeyRange { start, end }, access }: &'a Span,
        counts: impl Fn(&Mark) -> bool + 'a,
    ) -> impl Iterator<Item = KeyRange> {
        let inner = self.0.range::<Vec<u8>, _>((Excluded(start), Excluded(end)));
        let ends = inner.clone().map(|(key, _)| key).chain([end]);
        let lines = inner.map(|(key, line)| (key, Some(line)));
        let parts = [(start, self.at(start))].into_iter().chain(lines).zip(ends);
        parts.filter_map(move |((start, line), end)| {
            let Line { readers, writers } = line?;
            let is_taken = (access.reads() && writers.iter().any(&counts))
                || (access.writes() && readers.iter().any(&counts));
            is_taken.then(|| KeyRange { start: start.clone(), end: end.clone() })
        })
    }

    /// The waiters that nothing before them opposes, in any one of the lines of `spans`. One that
    /// reads counts even behind a lock, since a scan passes that.
    pub fn fronts<'a>(
        &'a self,
        spans: &'a [Span],
        is_lock: impl Fn(Mark) -> bool + Copy + 'a,
    ) -> impl Iterator<Item = u64> {
        let lines = spans.iter().flat_map(|span| self.over(&span.range));
        let sides = lines.flat_map(move |Line { readers, writers }| {
            [(readers, writers.iter().find(|&&mark| !is_lock(mark))), (writers, readers.first())]
        });
        let fronts = sides.flat_map(|(own, first)| {
            own.range(Mark::FIRST_WAITER..).take_while(move |&it| first.is_none_or(|to| it <= to))
        });
        fronts.map(|mark| mark.ticket())
    }

    /// The places that need `key` to stay as it is.
    pub fn holders_of(&self, key: &[u8]) -> impl Iterator<Item = u64> {
        let readers =
            self.at(key).into_iter().flat_map(|it| it.readers.range(..Mark::FIRST_WAITER));
        readers.map(|mark| mark.ticket())
    }
}

#[cfg(test)]
mod tests {
    use daybook_format::queue::Access;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn overlapping_spans_are_found_and_leave_nothing_behind() {
        let (mut rng, mut lines) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), Lines::default());
        let mut held: BTreeMap<u64, Vec<Span>> = BTreeMap::new();
        for _ in 0..2000 {
            let ticket = rng.random_range(0..6);
            if let Some(spans) = held.remove(&ticket) {
                lines.remove(&spans, Mark::Holds(ticket, 0));
            } else {
                let span = |_| {
                    let start = rng.random_range(0..12);
                    let end = vec![start + rng.random_range(1..6)];
                    let access = [Access::Read, Access::Write, Access::Both][start as usize % 3];
                    Span { range: KeyRange { start: vec![start], end }, access }
                };
                held.insert(ticket, (0..3).map(span).collect());
                lines.add(&held[&ticket], Mark::Holds(ticket, 0));
            }
            for key in 0..20 {
                let reads = |span: &Span| span.access.reads() && span.range.contains(&[key]);
                let expected = held.iter().filter(|(_, spans)| spans.iter().any(reads));
                assert!(lines.holders_of(&[key]).eq(expected.map(|(ticket, _)| *ticket)));
            }
            assert_eq!(lines.is_empty(), held.is_empty());
        }
    }
}
