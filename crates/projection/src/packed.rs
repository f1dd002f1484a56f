//! Fetched blocks that wait to be unpacked. The fetch's budget counts compressed bytes, so it alone
//! would not bound memory.

use std::collections::VecDeque;

use daybook_fetch::Block;
use daybook_format::{LogId, Position, packable};

/// Blocks are unpacked while less than this waits for the store.
const MAX_UNPACKED_BYTES: usize = 32 << 20;

#[derive(Default)]
pub(crate) struct Packed {
    /// In order of position, each with its source.
    waiting: VecDeque<(LogId, Block)>,
    /// Where each block that has been unpacked ends, and its size.
    unpacked: VecDeque<(Position, usize)>,
    /// Invariant: the sum of those.
    unpacked_bytes: usize,
}

impl Packed {
    pub fn add(&mut self, from: LogId, blocks: Vec<Block>) {
        self.waiting.extend(blocks.into_iter().map(|block| (from, block)));
    }

    /// The position before the first that waits.
    pub fn start(&self) -> Option<Position> {
        self.waiting.front().map(|(_, block)| block.before.position)
    }

    /// The blocks that there is room to unpack.
    pub fn release(&mut self) -> Vec<(LogId, Block)> {
        let mut released = Vec::new();
        while self.unpacked_bytes < MAX_UNPACKED_BYTES
            && let Some((from, block)) = self.waiting.pop_front()
        {
            let bytes = packable::plain_bytes(&block.bytes).unwrap_or(0).min(MAX_UNPACKED_BYTES);
            self.unpacked.push_back((block.after.position, bytes));
            self.unpacked_bytes += bytes;
            released.push((from, block));
        }
        released
    }

    /// The store has applied this much, and has room for more.
    pub fn note_stored(&mut self, applied: Position) {
        while let Some((_, bytes)) = self.unpacked.pop_front_if(|(end, _)| *end <= applied) {
            self.unpacked_bytes -= bytes;
        }
    }

    pub fn forget_waiting(&mut self) {
        self.waiting.clear();
    }
}

#[cfg(test)]
mod tests {
    use daybook_format::Tip;

    use super::*;

    #[test]
    fn blocks_that_compress_well_are_unpacked_as_the_store_takes_them() {
        let tip = |at| Tip { position: Position::new(at), ..Tip::ORIGIN };
        let bytes = packable::compress(&[0; 1 << 20]);
        let block = |at| Block { before: tip(at), bytes: bytes.clone(), after: tip(at + 1) };
        let mut packed = Packed::default();
        packed.add(LogId(1), (0..1000).map(block).collect());
        assert_eq!((packed.release().len(), packed.release().len()), (32, 0));
        packed.note_stored(Position::new(5));
        let next: Vec<_> = packed.release().iter().map(|it| it.1.after.position.get()).collect();
        assert_eq!((next, packed.start()), (vec![33, 34, 35, 36, 37], Some(Position::new(37))));
    }
}
