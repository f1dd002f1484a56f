//! A log whose entries are made as they are read, so that it can be long.

use std::cell::Cell;

use daybook_format::protocol::Stretch;
use daybook_format::{BatchBuilder, Position, Tip};
use daybook_proof::{Entries, EntriesError, Tree};

const SPACING: usize = 64;
const READ_BYTES: usize = 1 << 20;

pub struct MadeLog {
    fill: u8,
    entry_bytes: usize,
    /// At every multiple of `SPACING`.
    tips: Vec<Tip>,
    pub last: Position,
    pub reads: Cell<u64>,
}

impl MadeLog {
    pub fn new(last: u64, entry_bytes: usize, fill: u8) -> Self {
        let last = Position::new(last);
        let mut log =
            Self { fill, entry_bytes, tips: vec![Tip::ORIGIN], last, reads: Cell::new(0) };
        for _ in 0..last.get() / SPACING as u64 {
            let before = log.tips[log.tips.len() - 1];
            log.tips.push(log.extend(before, before.position.plus(SPACING as u64), |_| true));
        }
        log
    }

    pub fn entry(&self, position: Position) -> Vec<u8> {
        let mut entry = vec![self.fill; self.entry_bytes];
        entry[..8].copy_from_slice(&position.get().to_le_bytes());
        entry
    }

    fn extend(&self, mut tip: Tip, last: Position, mut take: impl FnMut(&[u8]) -> bool) -> Tip {
        let mut entry = self.entry(tip.position);
        while tip.position < last {
            entry[..8].copy_from_slice(&tip.position.next().get().to_le_bytes());
            tip = tip.extend(&entry);
            if !take(&entry) {
                break;
            }
        }
        tip
    }

    pub fn fill(&self, tree: &mut Tree, size: u64) {
        while tree.size().get() < size {
            tree.grow(self, Position::new(size)).unwrap();
        }
    }
}

impl Entries for MadeLog {
    fn read(&self, after: Position, last: Position) -> Result<Stretch, EntriesError> {
        if last > self.last {
            return Err(EntriesError::Unreadable(format!("{last} has not committed")));
        }
        self.reads.set(self.reads.get() + 1);
        let before = self.extend(self.tips[after.get() as usize / SPACING], after, |_| true);
        let mut batch = BatchBuilder::default();
        let after = self.extend(before, last, |entry| {
            batch.push(entry);
            batch.len_bytes() < READ_BYTES
        });
        Ok(Stretch { before, entries: batch.finish(), after })
    }
}
