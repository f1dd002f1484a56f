//! The newest entries, in memory, with the chain hash of each.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use daybook_format::codec::{Decoder, put_varint};
use daybook_format::protocol::Stretch;
use daybook_format::{Batch, Hash, Position, Tip};

/// What an entry costs beyond its bytes, roughly: its mark and its share of a chunk.
const OVERHEAD_BYTES: usize = 64;

/// A larger draft becomes a chunk without a copy. A smaller one's buffer is used again.
const KEPT_DRAFT_BYTES: usize = 1 << 20;

/// The entries after `base`. They form one long batch, and offsets count from its first byte.
#[derive(Debug)]
pub struct Tail {
    base: Tip,
    base_offset: u64,
    /// One for each entry.
    marks: VecDeque<Mark>,
    /// Shared buffers, each of whole entries, with their offsets.
    chunks: VecDeque<(u64, Bytes)>,
    /// Entries after the last chunk, which the leader added in this step.
    draft: Vec<u8>,
}

#[derive(Clone, Copy, Debug)]
struct Mark {
    end: u64,
    hash: Hash,
}

impl Tail {
    pub fn new(base: Tip) -> Self {
        let (marks, chunks) = (VecDeque::new(), VecDeque::new());
        Self { base, base_offset: 0, marks, chunks, draft: Vec::new() }
    }

    pub fn base(&self) -> Position {
        self.base.position
    }

    pub fn last(&self) -> Tip {
        let position = self.base().plus(self.marks.len() as u64);
        self.marks.back().map_or(self.base, |mark| Tip { position, hash: mark.hash })
    }

    fn mark(&self, position: Position) -> Option<Mark> {
        match position.get().checked_sub(self.base().get())? {
            0 => Some(Mark { end: self.base_offset, hash: self.base.hash }),
            count => self.marks.get(count as usize - 1).copied(),
        }
    }

    pub fn tip_at(&self, position: Position) -> Option<Tip> {
        self.mark(position).map(|mark| Tip { position, hash: mark.hash })
    }

    fn end(&self) -> u64 {
        self.marks.back().map_or(self.base_offset, |mark| mark.end)
    }

    fn draft_offset(&self) -> u64 {
        self.end() - self.draft.len() as u64
    }

    /// The size of the entries after `position`, which must be here.
    pub fn bytes_after(&self, position: Position) -> usize {
        (self.end() - self.mark(position).expect("the position is in memory").end) as usize
    }

    /// The bytes of the entry at `position`, if it is here.
    pub fn entry(&self, position: Position) -> Option<&[u8]> {
        let start = self.mark(position.previous()).filter(|_| position > self.base())?.end;
        let bytes = match start.checked_sub(self.draft_offset()) {
            Some(offset) => &self.draft[offset as usize..],
            None => {
                let (offset, chunk) = &self.chunks[self.chunk_at(start)];
                &chunk[(start - offset) as usize..]
            }
        };
        Decoder(bytes).bytes().ok()
    }

    fn chunk_at(&self, offset: u64) -> usize {
        self.chunks.partition_point(|&(start, _)| start <= offset) - 1
    }

    /// Adds one entry. [`Tail::close`] must come before it is read as part of a stretch.
    pub fn push(&mut self, header: &[u8], body: &[u8]) {
        let (offset, length) = (self.draft_offset(), header.len() + body.len());
        put_varint(&mut self.draft, length as u64);
        self.draft.extend_from_slice(header);
        self.draft.extend_from_slice(body);
        let hash = self.last().extend(&self.draft[self.draft.len() - length..]).hash;
        self.marks.push_back(Mark { end: offset + self.draft.len() as u64, hash });
    }

    /// Turns the pushed entries into a chunk.
    pub fn close(&mut self) {
        let offset = self.draft_offset();
        if self.draft.len() > KEPT_DRAFT_BYTES {
            self.chunks
                .push_back((offset, std::mem::take(&mut self.draft).into_boxed_slice().into()));
        } else if !self.draft.is_empty() {
            self.chunks.push_back((offset, Bytes::copy_from_slice(&self.draft)));
            self.draft.clear();
        }
    }

    /// Adds a batch. `entries` has each one's size in it, and its chain hash.
    pub fn extend(&mut self, batch: Bytes, entries: &[(usize, Hash)]) {
        self.close();
        let mut end = self.end();
        self.chunks.push_back((end, batch));
        for &(size, hash) in entries {
            end += size as u64;
            self.marks.push_back(Mark { end, hash });
        }
    }

    /// Drops the entries after `last`, which must be here.
    pub fn truncate(&mut self, last: Position) {
        self.close();
        self.marks.truncate(last.since(self.base()) as usize);
        let end = self.end();
        while self.chunks.pop_back_if(|(start, _)| *start >= end).is_some() {}
        if let Some((start, chunk)) = self.chunks.back_mut() {
            chunk.truncate((end - *start) as usize);
        }
    }

    /// Drops old chunks until it fits in `budget_bytes`, but keeps the entries from `keep` on.
    pub fn evict(&mut self, keep: Position, budget_bytes: usize) {
        let Some(keep) = self.mark(keep) else { return };
        while self.bytes_after(self.base()) + self.marks.len() * OVERHEAD_BYTES > budget_bytes {
            let end = |(start, chunk): &(u64, Bytes)| start + chunk.len() as u64;
            let Some(chunk) = self.chunks.pop_front_if(|chunk| end(chunk) < keep.end) else {
                return;
            };
            while let Some(mark) = self.marks.pop_front_if(|mark| mark.end <= end(&chunk)) {
                self.base = Tip { position: self.base().next(), hash: mark.hash };
                self.base_offset = mark.end;
            }
        }
    }

    /// The first entries of `after + 1..=last` that fit in `max_bytes`, and at least one unless
    /// `after == last`. `None` if the range is not all here.
    pub fn read(&self, after: Position, last: Position, max_bytes: usize) -> Option<Stretch> {
        let (start, mut end) = (self.mark(after)?.end, self.mark(last)?.end);
        let mut last = last;
        if end - start > max_bytes as u64 {
            let fit = self.marks.partition_point(|mark| mark.end <= start + max_bytes as u64);
            last = self.base().plus(fit as u64).max(after.next());
            end = self.mark(last)?.end;
        }
        let entries = Batch::new(self.bytes(start..end));
        Some(Stretch { before: self.tip_at(after)?, entries, after: self.tip_at(last)? })
    }

    /// Shares a chunk if the range lies in one, and copies otherwise.
    fn bytes(&self, range: Range<u64>) -> Bytes {
        if range.is_empty() {
            return Bytes::new();
        }
        assert!(range.end <= self.draft_offset(), "entries were read before they were closed");
        let length = (range.end - range.start) as usize;
        let first = self.chunk_at(range.start);
        let (offset, chunk) = &self.chunks[first];
        let skip = (range.start - offset) as usize;
        if skip + length <= chunk.len() {
            return chunk.slice(skip..skip + length);
        }
        let mut joined = Vec::with_capacity(length);
        joined.extend_from_slice(&chunk[skip..]);
        for (_, chunk) in self.chunks.range(first + 1..).take_while(|(at, _)| *at < range.end) {
            joined.extend_from_slice(&chunk[..chunk.len().min(length - joined.len())]);
        }
        joined.into()
    }
}
