//! Key order over a segment, made by the scans that need it and only for the spaces that they read.
//!
//! Sorting takes milliseconds, and a segment lives for seconds. So a narrow scan only picks its
//! keys out of the unsorted versions, until such scans have cost about as much as sorting would.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use daybook_format::{KeyRange, Op, Position, Space};
use daybook_lock::Mutex;
use daybook_memory::uncharged;

use super::Segment;
use super::spaces::GROUP_VERSIONS;
use crate::keys::SortItem;
use crate::source::{Keyed, Source, Window};
use crate::{Result, VersionRef, keys};

/// Sorting a version costs about as much as passing over this many.
const SORTING_COST: usize = 32;

/// Passing over a version's head costs as much as passing over this many tags.
const TAGS_A_HEAD: usize = size_of::<SortItem>() / size_of::<u16>();

/// A window of no more versions than this is searched by itself.
const FEW_VERSIONS: usize = 8192;

/// By space. `None` is for ranges that cross spaces.
#[derive(Default)]
pub struct Orders(Mutex<BTreeMap<Option<Space>, Arc<Mutex<Order>>>>);

#[derive(Default)]
struct Order {
    /// Ids below this have been sorted.
    covered: u32,
    /// Sorted lists of ids, oldest first. Invariant: each is over twice as long as the next, so
    /// there are few, and scanning after every write costs a logarithm a write.
    pieces: Vec<Arc<[u32]>>,
    /// What scans have passed over since the last sorting, counted in heads.
    passed: usize,
}

/// Those of `ids` whose keys are in `range`, unless they are more than `most`.
fn pick(
    segment: &Segment,
    ids: Range<u32>,
    range: &KeyRange,
    most: usize,
) -> Option<Vec<SortItem>> {
    let first = keys::lead(&range.start);
    let width = keys::lead(&range.end).saturating_sub(first);
    let is_wanted = |head: &SortItem| {
        let offset = head.lead().wrapping_sub(first);
        offset <= width
            && (offset != 0 && offset != width || range.contains(segment.key(head.id())))
    };
    let (start, end, mut picked) = (ids.start as usize, ids.end as usize, Vec::new());
    let (space, tag) = (only_space(range), keys::only_stem(range).map(keys::stem_tag));
    for group in start / GROUP_VERSIONS..end.div_ceil(GROUP_VERSIONS) {
        let ids = start.max(group * GROUP_VERSIONS)..end.min((group + 1) * GROUP_VERSIONS);
        if space.is_none_or(|space| segment.group_may_have(group, space))
            && tag.is_none_or(|tag| segment.tags()[ids.clone()].contains(&tag))
        {
            picked.extend(segment.heads()[ids].iter().copied().filter(is_wanted));
            if picked.len() > most {
                return None;
            }
        }
    }
    Some(picked)
}

impl Order {
    /// Sorted lists, oldest first, that have at least the versions in `range` up to `at`.
    fn pieces(&mut self, segment: &Segment, range: &KeyRange, at: Position) -> Vec<Arc<[u32]>> {
        let unsorted = self.covered..segment.ids(Window::through(at)).end.max(self.covered);
        if unsorted.is_empty() {
            return self.pieces.clone();
        }
        self.passed += unsorted.len().div_ceil(keys::only_stem(range).map_or(1, |_| TAGS_A_HEAD));
        if self.passed < SORTING_COST * unsorted.len()
            && let Some(mut few) =
                pick(segment, unsorted.clone(), range, unsorted.len() / SORTING_COST)
        {
            let few = keys::sort_ids(&mut few, |id| segment.key(id));
            return self.pieces.iter().cloned().chain([few.into()]).collect();
        }
        uncharged(|| self.catch_up(segment, only_space(range)));
        self.pieces.clone()
    }

    fn catch_up(&mut self, segment: &Segment, space: Option<Space>) {
        let new = std::mem::replace(&mut self.covered, segment.versions())..self.covered;
        self.passed = 0;
        let range = space.map_or_else(KeyRange::all, Space::range);
        let mut wanted = pick(segment, new, &range, usize::MAX).unwrap_or_default();
        let mut piece = keys::sort_ids(&mut wanted, |id| segment.key(id));
        if piece.is_empty() {
            return;
        }
        while let Some(older) = self.pieces.pop_if(|older| older.len() <= 2 * piece.len()) {
            piece = [&older, &piece[..]].concat();
            // A stable sort finds the two sorted halves, and merges them.
            piece.sort_by_key(|&id| segment.key(id));
        }
        self.pieces.push(piece.into());
    }
}

/// The space that holds all of `range`, if one does.
fn only_space(range: &KeyRange) -> Option<Space> {
    Space::of(&range.start).filter(|space| range.end <= space.range().end)
}

impl Segment {
    /// Sorted lists, oldest first, that have at least the versions of `range` in `window`.
    fn pieces(&self, range: &KeyRange, window: Window) -> Vec<Arc<[u32]>> {
        if let Some(key) = range.as_single() {
            return vec![self.versions_of(key, window.through).into()];
        }
        if window.after >= self.first
            && let recent = self.ids(window)
            && recent.len() <= FEW_VERSIONS
            && let Some(mut few) = pick(self, recent, range, FEW_VERSIONS / SORTING_COST)
        {
            return vec![keys::sort_ids(&mut few, |id| self.key(id)).into()];
        }
        let order = self.orders.0.lock().entry(only_space(range)).or_default().clone();
        order.lock().pieces(self, range, window.through)
    }

    /// Raises the start of `range` until no list has many more than `versions` in it.
    pub fn keep_last(&self, range: &mut KeyRange, versions: u64, at: Position) {
        for ids in self.pieces(range, Window::through(at)) {
            let end = ids.partition_point(|&id| *self.key(id) < *range.end);
            if let Some(index) = end.checked_sub(versions.max(1) as usize)
                && *self.key(ids[index]) > *range.start
            {
                range.start = self.key(ids[index]).to_vec();
            }
        }
    }

    /// Adds sources for `range`, oldest first. They cover at least the versions in `window`.
    pub fn add_sources(
        self: &Arc<Self>,
        range: &KeyRange,
        window: Window,
        out: &mut Vec<Box<dyn Source>>,
    ) {
        for ids in self.pieces(range, window) {
            let index = ids.partition_point(|&id| *self.key(id) < *range.start);
            if ids.get(index).is_some_and(|&id| *self.key(id) < *range.end) {
                out.push(Box::new(PieceSource { segment: self.clone(), ids, index }));
            }
        }
    }
}

struct PieceSource {
    segment: Arc<Segment>,
    ids: Arc<[u32]>,
    index: usize,
}

impl PieceSource {
    /// Moves to the current key's last version up to `at`.
    fn gallop(&mut self, at: Position) {
        let (key, later) = (self.key(), &self.ids[self.index + 1..]);
        let within = |&id: &u32| self.segment.position(id) <= at && self.segment.key(id) == key;
        self.index += gallop(later, within);
    }
}

/// How many of the first `ids` pass, found in doubling strides.
fn gallop(ids: &[u32], passes: impl Fn(&u32) -> bool) -> usize {
    let mut reach = 0;
    while ids.get(reach).is_some_and(&passes) {
        reach = 2 * reach + 1;
    }
    ids[..reach.min(ids.len())].partition_point(passes)
}

impl Keyed for PieceSource {
    fn key(&self) -> &[u8] {
        self.segment.key(self.ids[self.index])
    }
}

impl Source for PieceSource {
    fn position(&self) -> Position {
        self.segment.position(self.ids[self.index])
    }

    fn op(&self) -> Op {
        self.segment.version(self.ids[self.index]).op
    }

    fn version(&mut self) -> Result<VersionRef<'_>> {
        Ok(self.segment.version(self.ids[self.index]))
    }

    fn advance(&mut self) -> Result<bool> {
        // Key order is random order in memory, so fetch slots early and then their data.
        const DATA_AHEAD: usize = 4;

        self.index += 1;
        let ahead = |distance: usize| self.ids.get(self.index + distance).copied();
        ahead(2 * DATA_AHEAD).inspect(|&id| self.segment.prefetch_slot(id));
        ahead(DATA_AHEAD).inspect(|&id| self.segment.prefetch_data(id));
        Ok(self.index < self.ids.len())
    }

    fn skip_key(&mut self) -> Result<bool> {
        self.gallop(Position::UNCOMMITTED);
        self.advance()
    }

    fn skip_towards(&mut self, key: &[u8]) -> Result<bool> {
        let (later, is_below) = (&self.ids[self.index..], |&id: &u32| self.segment.key(id) < key);
        self.index += gallop(later, is_below);
        Ok(self.index < self.ids.len())
    }

    fn settle(&mut self, at: Position) -> Result<()> {
        self.gallop(at);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use daybook_format::KeyHash;
    use rand::{Rng, SeedableRng};

    use super::super::segment::SegmentWriter;
    use super::*;

    /// Two are busy. Of the others, 321 shares a bit with a busy one, and 1 must not.
    const SPACES: [u32; 6] = [256, 257, 1, 63, 258, 321];
    const VERSIONS: u32 = 5000;

    fn filled(mut writer: SegmentWriter, random: &mut impl Rng) -> Arc<Segment> {
        for _ in 0..VERSIONS {
            let choices = if random.random_bool(0.005) { SPACES.len() } else { 2 };
            let space = Space(SPACES[random.random_range(0..choices)]);
            let key = &[&space.prefix()[..], &random.random::<[u8; 6]>()].concat();
            let position = writer.segment.first;
            let version = VersionRef { key, position, op: Op::Insert, value: &[] };
            writer.push_version(KeyHash::of(key), version);
        }
        writer.segment
    }

    #[test]
    fn picking_passes_by_most_groups_for_a_quiet_space_and_misses_no_key() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let first = Position::ORIGIN.next();
        let mut writer = SegmentWriter::new(first, 1 << 20);
        for _ in 0..10 {
            let segment = filled(writer, &mut random);
            let ranges = SPACES.map(|it| Space(it).range()).into_iter().chain([KeyRange::all()]);
            for range in ranges.cycle().take(70) {
                let start = random.random_range(0..=VERSIONS);
                let ids = start..random.random_range(start..=VERSIONS);
                let picked = pick(&segment, ids.clone(), &range, usize::MAX).unwrap();
                let plain = ids.filter(|&id| range.contains(segment.key(id)));
                assert!(picked.iter().map(|head| head.id()).eq(plain));
            }
            let groups = VERSIONS as usize / GROUP_VERSIONS;
            let visited = (0..groups).filter(|&group| segment.group_may_have(group, Space(1)));
            assert!(visited.count() < groups / 3);
            writer = SegmentWriter::reuse(first, Arc::into_inner(segment).unwrap()).unwrap();
        }
    }
}
