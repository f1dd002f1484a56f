//! Recomputing the chain over a peer's blocks. Any number of these jobs may run at once.

use daybook_fetch::Block;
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
