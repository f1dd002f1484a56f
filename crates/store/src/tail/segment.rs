//! Consecutive entries in memory, with one writer and any number of readers, none of which waits.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use daybook_format::{KeyHash, KeyRange, Label, Op, Position, Space, Timestamp};
use daybook_memory::prefetch;
use smallvec::SmallVec;

use super::order::Orders;
use super::spaces::{GROUP_VERSIONS, Spaces};
use crate::VersionRef;
use crate::keys::{SortItem, stem_tag};
use crate::memory::{AppendOnly, Appender, zeroed_words};
use crate::source::Window;
use crate::stamps::StampRef;

/// A segment has room for one version and one entry for each this many bytes of data.
const BYTES_PER_SLOT: usize = 128;

/// One version. Its id is its index, so ids rise with positions.
#[derive(Clone, Copy)]
#[repr(align(32))]
struct Slot {
    /// Where the key starts in `data`. The value follows it.
    start: u32,
    key_bytes: u32,
    value_bytes: u32,
    /// Counted from the segment's first position.
    entry: u32,

    /// The key's previous version; this one itself if there is none.
    previous: u32,
    /// An earlier version, spaced as in a skew-binary list, so that searches take few hops.
    jump: u32,
    /// The jump passes `2^rank - 1` versions. Zero for the key's first version in this segment.
    rank: u8,
    /// The rank of the version that it jumps to.
    next_rank: u8,
    op: Op,
}

#[derive(Clone, Copy)]
struct StampSlot {
    time: Timestamp,
    /// Where the actor starts in `data`. The reason follows it.
    start: u32,
    actor_bytes: u32,
    reason_bytes: u32,
}

/// It may hold entries later than a reader's view. Readers leave them out by position.
pub struct Segment {
    pub first: Position,
    /// The most data that it can hold.
    pub(super) size: usize,
    data: Arc<AppendOnly<u8>>,
    slots: Arc<AppendOnly<Slot>>,
    /// The start of each version's key, so that sorting and searching by key seldom read `data`.
    heads: Arc<AppendOnly<SortItem>>,
    /// Each version's [`stem_tag`]. A scan of one stem passes over these, a twelfth of the heads' size.
    tags: Arc<AppendOnly<u16>>,
    /// For each whole group of versions.
    spaces: Arc<AppendOnly<Spaces>>,
    stamps: Arc<AppendOnly<StampSlot>>,
    /// Open addressing. A used bucket has the low half of a key's hash above its newest id plus
    /// one. Invariant: some bucket is zero, so probing ends.
    buckets: Box<[AtomicU64]>,
    pub(super) orders: Orders,
}

impl Segment {
    pub fn versions(&self) -> u32 {
        self.slots.as_slice().len() as u32
    }

    /// By id. There may be one more than there are versions.
    pub fn heads(&self) -> &[SortItem] {
        self.heads.as_slice()
    }

    /// Likewise.
    pub(super) fn tags(&self) -> &[u16] {
        self.tags.as_slice()
    }

    /// False only if no version of the group with this number is in `space`.
    #[inline]
    pub(super) fn group_may_have(&self, group: usize, space: Space) -> bool {
        self.spaces.as_slice().get(group).is_none_or(|spaces| spaces.may_have(space))
    }

    pub fn last(&self) -> Position {
        self.first.plus(self.stamps.as_slice().len() as u64).previous()
    }

    pub(super) fn used(&self) -> Room {
        let slots = self.slots.as_slice().len().max(self.stamps.as_slice().len());
        Room { data_bytes: self.data.as_slice().len(), slots }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(self.data.as_slice())
            + size_of_val(self.slots.as_slice())
            + size_of_val(self.heads())
            + size_of_val(self.tags())
            + size_of_val(self.stamps.as_slice())
            + size_of_val(&*self.buckets)
    }

    #[inline]
    fn slot(&self, id: u32) -> &Slot {
        &self.slots.as_slice()[id as usize]
    }

    #[inline]
    pub fn key(&self, id: u32) -> &[u8] {
        let slot = self.slot(id);
        &self.data.as_slice()[slot.start as usize..][..slot.key_bytes as usize]
    }

    #[inline]
    pub fn position(&self, id: u32) -> Position {
        self.first.plus(self.slot(id).entry.into())
    }

    #[inline]
    pub fn version(&self, id: u32) -> VersionRef<'_> {
        let slot = self.slot(id);
        let (key, rest) =
            self.data.as_slice()[slot.start as usize..].split_at(slot.key_bytes as usize);
        let value = &rest[..slot.value_bytes as usize];
        VersionRef { key, position: self.first.plus(slot.entry.into()), op: slot.op, value }
    }

    pub fn is_first_of_key(&self, id: u32) -> bool {
        self.slot(id).rank == 0
    }

    #[inline]
    pub fn prefetch_slot(&self, id: u32) {
        prefetch(self.slot(id));
    }

    #[inline]
    pub fn prefetch_data(&self, id: u32) {
        let slot = self.slot(id);
        let length = (slot.key_bytes + slot.value_bytes).min(320) as usize;
        let bytes = &self.data.as_slice()[slot.start as usize..][..length];
        bytes.iter().step_by(64).chain(bytes.last()).for_each(|byte| prefetch(byte));
    }

    #[inline]
    fn home(&self, hash: KeyHash) -> usize {
        (((hash.get() >> 32) * self.buckets.len() as u64) >> 32) as usize
    }

    #[inline]
    pub fn prefetch_bucket(&self, hash: KeyHash) {
        prefetch(&self.buckets[self.home(hash)]);
    }

    /// Starts loading what adding versions of these keys will read after their buckets.
    #[inline]
    pub(super) fn prefetch_keys(&self, hashes: impl Iterator<Item = KeyHash>) {
        let likely = |hash: KeyHash| {
            let word = self.buckets[self.home(hash)].load(Ordering::Acquire);
            (word as u32).checked_sub(1).filter(|_| (word >> 32) as u32 == hash.get() as u32)
        };
        let ids: SmallVec<[u32; 64]> =
            hashes.filter_map(likely).inspect(|&id| self.prefetch_slot(id)).collect();
        for id in ids {
            prefetch(&self.key(id)[0]);
            self.prefetch_slot(self.slot(id).jump);
        }
    }

    /// The key's bucket, and its newest version if it has one.
    #[inline]
    fn probe(&self, key: &[u8], hash: KeyHash) -> (&AtomicU64, Option<u32>) {
        let mut index = self.home(hash);
        loop {
            let bucket = &self.buckets[index];
            let word = bucket.load(Ordering::Acquire);
            let Some(id) = (word as u32).checked_sub(1) else { return (bucket, None) };
            if (word >> 32) as u32 == hash.get() as u32 && self.key(id) == key {
                return (bucket, Some(id));
            }
            index = if index + 1 == self.buckets.len() { 0 } else { index + 1 };
        }
    }

    /// The key's last version up to `at`.
    pub fn find(&self, key: &[u8], hash: KeyHash, at: Position) -> Option<u32> {
        let mut id = self.probe(key, hash).1?;
        while self.position(id) > at {
            let slot = self.slot(id);
            if slot.rank == 0 {
                return None;
            }
            id = if self.position(slot.jump) > at { slot.jump } else { slot.previous };
        }
        Some(id)
    }

    /// The ids of the key's versions up to `at`, oldest first.
    pub fn versions_of(&self, key: &[u8], at: Position) -> Vec<u32> {
        let earlier = |&id: &u32| Some(self.slot(id).previous).filter(|&previous| previous != id);
        let newest = self.find(key, KeyHash::of(key), at);
        let mut ids: Vec<_> = std::iter::successors(newest, earlier).collect();
        ids.reverse();
        ids
    }

    /// The ids of the versions in a window.
    pub fn ids(&self, window: Window) -> std::ops::Range<u32> {
        let slots = self.slots.as_slice();
        let count = |at| slots.partition_point(|slot| self.first.plus(slot.entry.into()) <= at);
        count(window.after) as u32..count(window.through) as u32
    }

    /// Some keys in `range`, each with the number of versions that it stands for.
    pub fn sample(&self, range: &KeyRange, at: Position) -> impl Iterator<Item = (&[u8], u64)> {
        let ids = self.ids(Window::through(at));
        // Odd, so that it does not keep meeting the same write of equal transactions.
        let stride = (ids.len() / 256) | 1;
        let keys = ids.step_by(stride).map(|id| self.key(id));
        keys.filter(|key| range.contains(key)).map(move |key| (key, stride as u64))
    }

    pub fn stamp(&self, position: Position) -> StampRef<'_> {
        let slot = self.stamps.as_slice()[position.since(self.first) as usize];
        let label = &self.data.as_slice()[slot.start as usize..];
        let (actor, rest) = label.split_at(slot.actor_bytes as usize);
        StampRef { time: slot.time, actor, reason: &rest[..slot.reason_bytes as usize] }
    }
}

/// An amount of room in a segment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Room {
    pub data_bytes: usize,
    /// Versions or entries, whichever are more.
    pub slots: usize,
}

impl Room {
    /// The size of the smallest segment with this much room.
    pub fn size(self) -> usize {
        self.data_bytes.max(self.slots * BYTES_PER_SLOT)
    }
}

pub struct SegmentWriter {
    pub segment: Arc<Segment>,
    data: Appender<u8>,
    slots: Appender<Slot>,
    heads: Appender<SortItem>,
    tags: Appender<u16>,
    spaces: Appender<Spaces>,
    /// Of the group that is not whole yet.
    last_spaces: Spaces,
    stamps: Appender<StampSlot>,
}

impl SegmentWriter {
    pub fn new(first: Position, size: usize) -> Self {
        let capacity = size / BYTES_PER_SLOT;
        let buckets = zeroed_words(capacity + capacity / 3 + 1);
        Self::over(
            first,
            size,
            Appender::new(size),
            Appender::new(capacity),
            (
                Appender::new(capacity),
                Appender::new(capacity),
                Appender::new(capacity / GROUP_VERSIONS),
            ),
            Appender::new(capacity),
            buckets,
        )
    }

    /// Takes over a segment's memory, which is quicker than having the system map and clear more.
    pub fn reuse(first: Position, old: Segment) -> Option<Self> {
        let Segment { size, data, slots, heads, tags, spaces, stamps, mut buckets, .. } = old;
        buckets.fill_with(AtomicU64::default);
        Some(Self::over(
            first,
            size,
            Appender::reuse(data)?,
            Appender::reuse(slots)?,
            (Appender::reuse(heads)?, Appender::reuse(tags)?, Appender::reuse(spaces)?),
            Appender::reuse(stamps)?,
            buckets,
        ))
    }

    fn over(
        first: Position,
        size: usize,
        data: Appender<u8>,
        slots: Appender<Slot>,
        (heads, tags, spaces): (Appender<SortItem>, Appender<u16>, Appender<Spaces>),
        stamps: Appender<StampSlot>,
        buckets: Box<[AtomicU64]>,
    ) -> Self {
        let segment = Segment {
            first,
            size,
            data: data.share(),
            slots: slots.share(),
            heads: heads.share(),
            tags: tags.share(),
            spaces: spaces.share(),
            stamps: stamps.share(),
            buckets,
            orders: Orders::default(),
        };
        let (segment, last_spaces) = (Arc::new(segment), Spaces::default());
        Self { segment, data, slots, heads, tags, spaces, last_spaces, stamps }
    }

    pub fn has(&self, room: Room) -> bool {
        room.data_bytes <= self.data.room()
            && room.slots <= self.slots.room().min(self.stamps.room())
    }

    #[inline]
    pub fn push_stamp(&mut self, time: Timestamp, label: Label<'_>) {
        let (actor, reason) = (label.actor.as_bytes(), label.reason.as_bytes());
        let start = self.data.len() as u32;
        self.data.extend(actor);
        self.data.extend(reason);
        let (actor_bytes, reason_bytes) = (actor.len() as u32, reason.len() as u32);
        self.stamps.extend(&[StampSlot { time, start, actor_bytes, reason_bytes }]);
    }

    #[inline]
    pub fn push_version(&mut self, hash: KeyHash, version: VersionRef<'_>) {
        let segment = &*self.segment;
        let id = self.slots.len() as u32;
        let (bucket, previous) = segment.probe(version.key, hash);
        let (jump, rank, next_rank) = previous.map_or((id, 0, 0), |previous| {
            let near = segment.slot(previous);
            if near.rank != near.next_rank {
                return (previous, 1, near.rank);
            }
            let far = segment.slot(near.jump);
            (far.jump, near.rank + 1, far.next_rank)
        });
        let slot = Slot {
            start: self.data.len() as u32,
            key_bytes: version.key.len() as u32,
            value_bytes: version.value.len() as u32,
            entry: version.position.since(segment.first) as u32,
            rank,
            next_rank,
            previous: previous.unwrap_or(id),
            jump,
            op: version.op,
        };
        self.data.extend(version.key);
        self.data.extend(version.value);
        self.heads.extend(&[SortItem::new(version.key, id)]);
        self.tags.extend(&[stem_tag(version.key)]);
        self.last_spaces.add(version.key);
        if self.heads.len().is_multiple_of(GROUP_VERSIONS) {
            self.spaces.extend(&[std::mem::take(&mut self.last_spaces)]);
        }
        self.slots.extend(&[slot]);
        bucket.store(hash.get() << 32 | u64::from(id + 1), Ordering::Release);
    }
}
