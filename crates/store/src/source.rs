//! Sorted sources of versions, and their interleaving.

use daybook_format::{Op, Position};

use crate::{Result, VersionRef, keys};

/// The positions later than `after`, up to and including `through`.
#[derive(Clone, Copy, Debug)]
pub struct Window {
    pub after: Position,
    pub through: Position,
}

impl Window {
    pub const ALL: Self = Self::through(Position::UNCOMMITTED);

    pub const fn through(through: Position) -> Self {
        Self { after: Position::ORIGIN, through }
    }

    pub fn meets(self, first: Position, last: Position) -> bool {
        self.after < last && first <= self.through && self.after < self.through
    }
}

pub trait Keyed {
    fn key(&self) -> &[u8];
}

/// Versions in key then position order. A source always stands on one: a move that returns
/// `false` has run off the end, and the source must not be used again.
pub trait Source: Keyed + Send {
    fn position(&self) -> Position;

    fn op(&self) -> Op;

    /// The whole version. Values are decoded only when asked for.
    fn version(&mut self) -> Result<VersionRef<'_>>;

    fn advance(&mut self) -> Result<bool>;

    /// Moves to the next key, however many versions this one has.
    fn skip_key(&mut self) -> Result<bool>;

    /// Moves to this key's last version up to `at`. It must stand at or before that one.
    fn settle(&mut self, at: Position) -> Result<()>;

    /// Moves to the next key, and on past a few versions if they are outside `window`.
    fn skip_into(&mut self, window: Window) -> Result<bool> {
        /// It does not know where the range ends, so it must not go far.
        const MOST_STEPS: usize = 32;
        let mut more = self.skip_key()?;
        for _ in 0..MOST_STEPS {
            if !more || window.meets(self.position(), self.position()) {
                break;
            }
            more = self.advance()?;
        }
        Ok(more)
    }

    /// Moves on towards `key`, which is above this one: at least to the next key, and not past it.
    fn skip_towards(&mut self, _key: &[u8]) -> Result<bool> {
        self.skip_key()
    }

    /// Whether it knows that this key and its neighbours all read as deleted at `at`.
    fn is_among_dead(&self, _at: Position) -> bool {
        false
    }

    /// Moves past this key and perhaps many such neighbours, all below `limit`, which is above it.
    fn skip_dead(&mut self, _at: Position, _limit: &[u8]) -> Result<bool> {
        self.skip_key()
    }
}

/// Sources ordered by their current keys. Of those on one key, the one listed first is on top.
pub struct Heap<S: ?Sized> {
    sources: Vec<Box<S>>,
    /// A binary heap of each unfinished source's [`keys::lead`] and index.
    order: Vec<(u128, usize)>,
}

impl<S: Keyed + ?Sized> Heap<S> {
    pub fn new(sources: Vec<Box<S>>) -> Self {
        let order = sources.iter().map(|source| keys::lead(source.key())).zip(0..).collect();
        let mut heap = Self { sources, order };
        (0..heap.order.len() / 2).rev().for_each(|place| heap.sink(place));
        heap
    }

    #[inline]
    pub fn top(&mut self) -> Option<&mut S> {
        self.order.first().map(|&(_, index)| &mut *self.sources[index])
    }

    /// Whether another source stands on the top one's key.
    pub fn is_tied(&self) -> bool {
        let key = |&(lead, index): &(u128, usize)| (lead, self.sources[index].key());
        self.order.iter().skip(1).take(2).any(|child| key(child) == key(&self.order[0]))
    }

    /// The least key of the sources listed after the top one.
    pub fn least_after_top(&self) -> Option<&[u8]> {
        let after = self.order.iter().filter(|(_, index)| *index > self.order[0].1);
        after.map(|&(lead, index)| (lead, self.sources[index].key())).min().map(|(_, key)| key)
    }

    /// Moves the top source, and restores the order.
    #[inline]
    pub fn move_top(&mut self, step: impl FnOnce(&mut S) -> Result<bool>) -> Result<()> {
        let source = &mut *self.sources[self.order[0].1];
        if step(source)? {
            self.order[0].0 = keys::lead(source.key());
        } else {
            self.order.swap_remove(0);
        }
        self.sink(0);
        Ok(())
    }

    #[inline]
    fn precedes(&self, a: usize, b: usize) -> bool {
        let ((lead_a, a), (lead_b, b)) = (self.order[a], self.order[b]);
        if lead_a != lead_b {
            return lead_a < lead_b;
        }
        self.sources[a].key().cmp(self.sources[b].key()).then(a.cmp(&b)).is_lt()
    }

    #[inline]
    fn sink(&mut self, mut place: usize) {
        loop {
            let mut child = 2 * place + 1;
            if child + 1 < self.order.len() {
                child += usize::from(self.precedes(child + 1, child));
            }
            if child >= self.order.len() || !self.precedes(child, place) {
                return;
            }
            self.order.swap(place, child);
            place = child;
        }
    }
}

impl Heap<dyn Source> {
    /// Passes every key below `key`, without decoding values. Returns whether there was one.
    #[inline]
    pub fn skip_to(&mut self, key: &[u8]) -> Result<bool> {
        let mut moved = false;
        while self.top().is_some_and(|top| top.key() < key) {
            self.move_top(|top| top.skip_towards(key))?;
            moved = true;
        }
        Ok(moved)
    }
}

/// A copy of a version, kept while its source moves on.
pub struct Held {
    pub key: Vec<u8>,
    pub position: Position,
    pub op: Op,
    pub value: Vec<u8>,
}

impl Default for Held {
    fn default() -> Self {
        Self { key: Vec::new(), position: Position::ORIGIN, op: Op::Delete, value: Vec::new() }
    }
}

impl Held {
    #[inline]
    pub fn set(&mut self, version: VersionRef<'_>) {
        version.key.clone_into(&mut self.key);
        version.value.clone_into(&mut self.value);
        (self.position, self.op) = (version.position, version.op);
    }

    #[inline]
    pub fn get(&self) -> VersionRef<'_> {
        VersionRef { key: &self.key, position: self.position, op: self.op, value: &self.value }
    }
}
