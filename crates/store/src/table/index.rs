//! Index pages: lists of adjacent extents, searched where they lie, without being decoded.
//!
//! Each extent has a **fence**: a key and position that is above everything in the extents before
//! it, and not above anything in its own.

use bytes::Bytes;
use daybook_format::{Op, Position};
use daybook_memory::prefetch;
use serde::{Deserialize, Serialize};

use crate::folder::Extent;
use crate::keys::{common_prefix, short_lead};

/// The count, the first extent's start, and the length of the prefix that all fences share.
const HEADER_BYTES: usize = 12;
const LEAD_BYTES: usize = 8;
/// The end of the fence's key, the end of the extent, the fence's position, the checksum, and the
/// [`DeadFrom`].
const ENTRY_BYTES: usize = 28;
const MOST_LEAD_LINES: usize = 20;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Fence {
    pub key: Vec<u8>,
    pub position: Position,
}

impl Fence {
    /// The most that it adds to an index page.
    pub fn listed_bytes(&self) -> usize {
        LEAD_BYTES + ENTRY_BYTES + self.key.len()
    }
}

/// A position from which every key in an extent reads as deleted, rounded up to fit 32 bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct DeadFrom(u32);

impl DeadFrom {
    pub const NEVER: Self = Self(u32::MAX);
    const UNIT: u64 = 64;

    /// For a key whose last version in the extent is this one.
    #[inline]
    pub fn after(op: Op, position: Position) -> Self {
        let rounded = u32::try_from(position.get().div_ceil(Self::UNIT));
        rounded.ok().filter(|_| op == Op::Delete).map_or(Self::NEVER, Self)
    }
}

/// One extent of an index page.
pub struct Listed {
    pub fence: Fence,
    pub extent: Extent,
    pub dead_from: DeadFrom,
}

/// The header and the shared prefix; then, for each fence, the eight bytes after that prefix; then
/// the entries; then each fence's remaining bytes. Invariant: written by [`Index::new`], as its
/// checksum shows.
#[derive(Clone, Serialize, Deserialize)]
pub struct Index(pub Bytes);

impl Index {
    /// Takes one or more adjacent extents.
    pub fn new(entries: &[Listed]) -> Self {
        let (first, last) = (&entries[0], &entries[entries.len() - 1]);
        let shared = common_prefix(&first.fence.key, &last.fence.key);
        let mut page = Vec::new();
        for number in [entries.len() as u32, first.extent.start, shared as u32] {
            page.extend_from_slice(&number.to_le_bytes());
        }
        page.extend_from_slice(&first.fence.key[..shared]);
        for Listed { fence, .. } in entries {
            page.extend_from_slice(&short_lead(&fence.key[shared..]).to_be_bytes());
        }
        let mut keys = Vec::new();
        for Listed { fence, extent, dead_from } in entries {
            keys.extend_from_slice(&fence.key[shared..]);
            page.extend_from_slice(&(keys.len() as u32).to_le_bytes());
            page.extend_from_slice(&extent.end.to_le_bytes());
            page.extend_from_slice(&fence.position.get().to_le_bytes());
            page.extend_from_slice(&extent.checksum.to_le_bytes());
            page.extend_from_slice(&dead_from.0.to_le_bytes());
        }
        page.extend_from_slice(&keys);
        Self(page.into())
    }

    #[inline]
    fn field<const N: usize>(&self, offset: usize) -> [u8; N] {
        *self.0[offset..].first_chunk().expect("an index page has all its fields")
    }

    #[inline]
    fn number(&self, offset: usize) -> usize {
        u32::from_le_bytes(self.field(offset)) as usize
    }

    pub fn len(&self) -> usize {
        self.number(0)
    }

    fn prefix(&self) -> &[u8] {
        &self.0[HEADER_BYTES..][..self.number(8)]
    }

    #[inline]
    fn entry(&self, index: usize) -> usize {
        HEADER_BYTES + self.number(8) + self.len() * LEAD_BYTES + index * ENTRY_BYTES
    }

    /// A fence without the shared prefix.
    fn rest(&self, index: usize) -> (&[u8], Position) {
        let entry = self.entry(index);
        let start = if index == 0 { 0 } else { self.number(entry - ENTRY_BYTES) };
        let key = &self.0[self.entry(self.len())..][start..self.number(entry)];
        (key, Position::new(u64::from_le_bytes(self.field(entry + 8))))
    }

    pub fn fence_key(&self, index: usize) -> Vec<u8> {
        [self.prefix(), self.rest(index).0].concat()
    }

    pub fn fence(&self, index: usize) -> Fence {
        Fence { key: self.fence_key(index), position: self.rest(index).1 }
    }

    #[inline]
    pub fn dead_from(&self, index: usize) -> DeadFrom {
        DeadFrom(self.number(self.entry(index) + 24) as u32)
    }

    /// Whether it is what [`Self::new`] makes of its entries, so that a search goes by their fences.
    pub fn is_well_made(&self) -> bool {
        let listed = |index| Listed {
            fence: self.fence(index),
            extent: self.extent(index),
            dead_from: self.dead_from(index),
        };
        Self::new(&(0..self.len()).map(listed).collect::<Vec<_>>()).0 == self.0
    }

    pub fn extent(&self, index: usize) -> Extent {
        let entry = self.entry(index);
        let start = self.number(if index == 0 { 4 } else { entry - ENTRY_BYTES + 4 }) as u32;
        let checksum = u64::from_le_bytes(self.field(entry + 16));
        Extent { start, end: self.number(entry + 4) as u32, checksum }
    }

    /// Whether every key in an extent reads as deleted at `at`.
    #[inline]
    pub fn is_dead(&self, index: usize, at: Position) -> bool {
        let from = self.dead_from(index);
        from != DeadFrom::NEVER && u64::from(from.0) * DeadFrom::UNIT <= at.get()
    }

    /// The fence key of the first extent after `index` that is not dead at `at`.
    pub fn next_alive(&self, index: usize, at: Position) -> Option<Vec<u8>> {
        (index + 1..self.len())
            .find(|&later| !self.is_dead(later, at))
            .map(|alive| self.fence_key(alive))
    }

    /// Where the last extent ends.
    pub fn end(&self) -> u32 {
        self.extent(self.len() - 1).end
    }

    /// The last extent whose fence is not above the key and position; the first if there is none.
    pub fn find(&self, key: &[u8], position: Position) -> usize {
        // The leads are about a fifth of a page, and need not wait for its header.
        self.0[..self.0.len() / 5]
            .iter()
            .step_by(64)
            .take(MOST_LEAD_LINES)
            .for_each(|it| prefetch(it));
        let Some(rest) = key.strip_prefix(self.prefix()) else {
            return if key < self.prefix() { 0 } else { self.len() - 1 };
        };
        let leads = self.0[HEADER_BYTES + self.prefix().len()..].as_chunks::<LEAD_BYTES>().0;
        let target = short_lead(rest);
        let lead = |lead: &[u8; LEAD_BYTES]| u64::from_be_bytes(*lead);
        let mut high = leads[..self.len()].partition_point(|it| lead(it) <= target);
        if high == 0 || lead(&leads[high - 1]) != target {
            return high.saturating_sub(1);
        }
        let mut low = leads[..high].partition_point(|it| lead(it) < target).saturating_sub(1);
        while high - low > 1 {
            let middle = low.midpoint(high);
            if self.rest(middle) <= (rest, position) {
                low = middle;
            } else {
                high = middle;
            }
        }
        low
    }
}
