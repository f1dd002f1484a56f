//! Recomputing the chain over a peer's blocks. Any number of these jobs may run at once.

use daybook_format::protocol::Stretch;
use daybook_format::{Batch, Kind, Position, Term, Timestamp, Tip};

use crate::storage::parsed::Parsed;
use crate::storage::sealed::{Packed, decompress};

#[derive(Debug)]
pub struct Check {
    /// Where the blocks must begin and end.
    pub tips: (Tip, Tip),
    pub blocks: Vec<Packed>,
}

/// Blocks whose entries lead from one tip to the next.
#[derive(Debug)]
pub struct Checked(pub(super) Vec<CheckedBlock>);

#[derive(Debug)]
pub(super) struct CheckedBlock {
    pub packed: Packed,
    pub entry_bytes: usize,
    pub namings: Vec<(Position, Kind)>,
    pub ending: (Term, Timestamp),
}

impl Check {
    pub fn run(self) -> Option<Checked> {
        let mut tip = self.tips.0;
        let check = |packed: Packed| {
            let entries = Batch::new(decompress(&packed.bytes)?.into());
            let (before, entry_bytes) =
                (std::mem::replace(&mut tip, packed.after), entries.len_bytes());
            let Parsed { namings, ending, .. } =
                Parsed::of(&Stretch { before, entries, after: packed.after }).ok()?;
            let is_sound = before == packed.before && entry_bytes > 0;
            is_sound.then_some(CheckedBlock { packed, entry_bytes, namings, ending })
        };
        self.blocks.into_iter().map(check).collect::<Option<_>>().map(Checked)
    }
}
