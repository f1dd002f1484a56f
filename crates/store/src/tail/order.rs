//! Key order over a segment, made by the scans that need it and only for the spaces that they read.

use std::collections::BTreeMap;
use std::sync::Arc;

use daybook_format::{KeyRange, Op, Position, Space};
use parking_lot::Mutex;

use super::Segment;
use crate::source::{Keyed, Source};
use crate::{Result, VersionRef, keys};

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
}

impl Order {
    fn catch_up(&mut self, segment: &Segment, space: Option<Space>) {
        let new = std::mem::replace(&mut self.covered, segment.versions())..self.covered;
        let wanted = new.filter(|&id| space.is_none() || Space::of(segment.key(id)) == space);
        let mut piece = keys::sort_ids(wanted, |id| segment.key(id));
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
    /// Adds sources for `range`, oldest first. They cover at least the versions up to `at`.
    pub fn add_sources(
        self: &Arc<Self>,
        range: &KeyRange,
        at: Position,
        out: &mut Vec<Box<dyn Source>>,
    ) {
        let pieces = match range.as_single() {
            Some(key) => vec![self.versions_of(key, at).into()],
            None => {
                let space = only_space(range);
                let order = self.orders.0.lock().entry(space).or_default().clone();
                let mut order = order.lock();
                if order.covered < self.versions() && self.position(order.covered) <= at {
                    order.catch_up(self, space);
                }
                order.pieces.clone()
            }
        };
        for ids in pieces {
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
    /// Moves to the current key's last version up to `at`, in doubling strides.
    fn gallop(&mut self, at: Position) {
        let (key, later) = (self.key(), &self.ids[self.index + 1..]);
        let within = |&id: &u32| self.segment.position(id) <= at && self.segment.key(id) == key;
        let mut reach = 0;
        while later.get(reach).is_some_and(within) {
            reach = 2 * reach + 1;
        }
        self.index += later[..reach.min(later.len())].partition_point(within);
    }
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
        self.index += 1;
        Ok(self.index < self.ids.len())
    }

    fn skip_key(&mut self) -> Result<bool> {
        self.gallop(Position::UNCOMMITTED);
        self.advance()
    }

    fn settle(&mut self, at: Position) -> Result<()> {
        self.gallop(at);
        Ok(())
    }
}
