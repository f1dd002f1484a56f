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
    /// The batches as the leader made them.
    chunks: VecDeque<Chunk>,
    /// Entries after the last chunk, which the leader has not yet sent or written.
    draft: Vec<u8>,
}

#[derive(Debug)]
struct Chunk {
    offset: u64,
    entries: Batch,
    last: Position,
}

impl Chunk {
    fn end(&self) -> u64 {
        self.offset + self.entries.len_bytes() as u64
    }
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

    /// The last entry that is not in the draft.
    pub fn closed(&self) -> Position {
        self.chunks.back().map_or(self.base(), |chunk| chunk.last)
    }

    pub fn draft_bytes(&self) -> usize {
        self.draft.len()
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
                let chunk = &self.chunks[self.chunk_at(start)];
                &chunk.entries.bytes()[(start - chunk.offset) as usize..]
            }
        };
        Decoder(bytes).bytes().ok()
    }

    /// The number of the chunk that holds `offset`. The draft comes after the last.
    fn chunk_at(&self, offset: u64) -> usize {
        self.chunks.partition_point(|chunk| chunk.end() <= offset)
    }

    /// Adds one entry to the draft.
    pub fn push(&mut self, header: &[u8], body: &[u8]) {
        let (offset, length) = (self.draft_offset(), header.len() + body.len());
        put_varint(&mut self.draft, length as u64);
        self.draft.extend_from_slice(header);
        self.draft.extend_from_slice(body);
        let hash = self.last().extend(&self.draft[self.draft.len() - length..]).hash;
        self.marks.push_back(Mark { end: offset + self.draft.len() as u64, hash });
    }

    /// Turns the draft into a chunk.
    pub fn close(&mut self) {
        let offset = self.draft_offset();
        let bytes = match self.draft.len() {
            0 => return,
            1..=KEPT_DRAFT_BYTES => Bytes::copy_from_slice(&self.draft),
            _ => std::mem::take(&mut self.draft).into_boxed_slice().into(),
        };
        self.draft.clear();
        let (entries, last) = (Batch::new(bytes), self.last().position);
        self.chunks.push_back(Chunk { offset, entries, last });
    }

    /// Adds a batch. `sizes` has each entry's size in it, and its chain hash.
    pub fn extend(&mut self, entries: Batch, sizes: &[(usize, Hash)]) {
        self.close();
        let offset = self.end();
        let mut end = offset;
        for &(size, hash) in sizes {
            end += size as u64;
            self.marks.push_back(Mark { end, hash });
        }
        self.chunks.push_back(Chunk { offset, entries, last: self.last().position });
    }

    /// Drops the entries after `last`, which must be here.
    pub fn truncate(&mut self, last: Position) {
        self.close();
        self.marks.truncate(last.since(self.base()) as usize);
        let end = self.end();
        while self.chunks.pop_back_if(|chunk| chunk.offset >= end).is_some() {}
        if let Some(chunk) = self.chunks.back_mut().filter(|chunk| chunk.last > last) {
            chunk.entries = chunk.entries.slice(0..(end - chunk.offset) as usize);
            chunk.last = last;
        }
    }

    /// Drops old chunks until it fits in `budget_bytes`, but keeps the entries from `keep` on.
    pub fn evict(&mut self, keep: Position, budget_bytes: usize) {
        while self.bytes_after(self.base()) + self.marks.len() * OVERHEAD_BYTES > budget_bytes {
            let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.last < keep) else { return };
            let base = self.tip_at(chunk.last).expect("a chunk's entries have marks");
            self.marks.drain(..chunk.last.since(self.base()) as usize);
            (self.base, self.base_offset) = (base, chunk.end());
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
        let entries = self.batch(start..end);
        Some(Stretch { before: self.tip_at(after)?, entries, after: self.tip_at(last)? })
    }

    /// As [`Tail::read`], but a batch that is worth compressing comes whole and alone, so that
    /// it is compressed only once. Shorter ones are joined.
    pub fn next(&self, after: Position, last: Position, max_bytes: usize) -> Option<Stretch> {
        let start = self.mark(after)?.end;
        let chunks = self.chunks.range(self.chunk_at(start)..);
        let mut reached = after;
        for chunk in chunks.take_while(|chunk| chunk.offset < start + max_bytes as u64) {
            if chunk.entries.is_packable() {
                let end = if reached == after { chunk.last } else { reached };
                return self.read(after, last.min(end), max_bytes.max(chunk.entries.len_bytes()));
            }
            reached = chunk.last;
        }
        self.read(after, last, max_bytes)
    }

    /// The first entry of `after + 1..=last` that is over `long_bytes`, if one begins within `reach_bytes`.
    pub fn first_long(
        &self,
        (after, last): (Position, Position),
        long_bytes: usize,
        reach_bytes: usize,
    ) -> Option<Position> {
        let (start, end) = (self.mark(after)?.end, self.mark(last)?.end);
        if end <= start + long_bytes as u64 {
            return None;
        }
        // It must cover one of these offsets.
        let reach = start + (reach_bytes + long_bytes) as u64;
        (start..end.min(reach)).step_by(long_bytes).find_map(|offset| {
            let before = self.base().plus(self.marks.partition_point(|it| it.end <= offset) as u64);
            let bytes = self.mark(before.next())?.end - self.mark(before)?.end;
            (bytes > long_bytes as u64).then_some(before.next())
        })
    }

    /// Shares a chunk if the range lies in one, and copies otherwise.
    fn batch(&self, range: Range<u64>) -> Batch {
        let length = (range.end - range.start) as usize;
        let chunks = self.chunks.range(self.chunk_at(range.start)..);
        if let Some(chunk) = chunks.clone().next().filter(|chunk| range.end <= chunk.end()) {
            let skip = (range.start - chunk.offset) as usize;
            return chunk.entries.slice(skip..skip + length);
        }
        let parts = chunks.map(|chunk| (chunk.offset, &chunk.entries.bytes()[..]));
        let parts = parts.chain([(self.draft_offset(), &self.draft[..])]);
        let mut joined = Vec::with_capacity(length);
        for (offset, bytes) in parts.take_while(|&(offset, _)| offset < range.end) {
            let rest = &bytes[range.start.saturating_sub(offset) as usize..];
            joined.extend_from_slice(&rest[..rest.len().min(length - joined.len())]);
        }
        Batch::new(joined.into())
    }
}
