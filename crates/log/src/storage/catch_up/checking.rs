//! Recomputing the chain over a peer's blocks. Any number of these jobs may run at once.

use daybook_fetch::Block;
use daybook_format::packable;
use daybook_format::protocol::Stretch;

use crate::storage::parsed::Parsed;

#[derive(Debug)]
pub struct Check {
    pub(super) number: u64,
    pub(super) blocks: Vec<Block>,
}

#[derive(Debug)]
pub struct Checked {
    pub(super) number: u64,
    /// `None` unless each block's entries lead from its first tip to the next block's.
    pub(super) blocks: Option<Vec<CheckedBlock>>,
}

#[derive(Debug)]
pub(super) struct CheckedBlock {
    pub block: Block,
    pub stretch: Stretch,
    pub parsed: Parsed,
}

/// Cuts blocks into runs that unpack to about `max_bytes`, each with its unpacked size. It cuts only
/// between blocks that join, so that a check still finds those that do not.
pub(super) fn portions(blocks: Vec<Block>, max_bytes: usize) -> Vec<(Vec<Block>, usize)> {
    let mut portions: Vec<(Vec<Block>, usize)> = Vec::new();
    for block in blocks {
        let bytes = packable::plain_bytes(&block.bytes).unwrap_or(0).min(u32::MAX as usize);
        match portions.last_mut() {
            Some((run, sum)) if *sum < max_bytes || run[run.len() - 1].after != block.before => {
                run.push(block);
                *sum += bytes;
            }
            _ => portions.push((vec![block], bytes)),
        }
    }
    portions
}

impl Check {
    pub fn run(self) -> Checked {
        let is_joined = self.blocks.windows(2).all(|pair| pair[0].after == pair[1].before);
        let check = |block: Block| {
            let stretch = block.unpack().filter(|_| is_joined)?;
            Some(CheckedBlock { parsed: Parsed::of(&stretch).ok()?, block, stretch })
        };
        Checked { number: self.number, blocks: self.blocks.into_iter().map(check).collect() }
    }
}
