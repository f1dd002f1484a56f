//! How far the parts have been checked against each other, from the first.

use daybook_format::Tip;
use daybook_proof::Frontier;

use crate::file::part_name;
use crate::part::Part;
use crate::{BackupError, Damage};

/// The state at the end of a part.
#[derive(Clone, Debug, Default)]
pub struct Audit {
    pub tip: Tip,
    pub edge: Frontier,
    pub file_bytes: u64,
}

impl Audit {
    /// Takes a part's word for everything before it.
    pub fn trusting(part: &Part) -> Self {
        let file_bytes = part.header.earlier_bytes.saturating_add(part.file_bytes);
        Self { tip: part.header.after, edge: part.header.edge.clone(), file_bytes }
    }

    /// Moves past the next part, unless it does not follow from here.
    pub fn pass(&mut self, part: &Part) -> Result<(), BackupError> {
        let name = part_name(self.tip.position);
        if part.header.before != self.tip || part.header.earlier_bytes != self.file_bytes {
            return Err(Damage::Unjoined.of(name));
        }
        let mut edge = self.edge.clone();
        part.leaves.iter().for_each(|&leaf| edge.push(leaf, |_, _| {}));
        if edge != part.header.edge {
            return Err(Damage::Unvouched.of(name));
        }
        *self = Self::trusting(part);
        Ok(())
    }
}
