//! Moving an update onto a newer version of its row, so that busy rows do not conflict.
//!
//! `SET fills = fills + 1` depends on its row only through a few cells. The projection says
//! which. If the row was written after the transaction's snapshot, the leader has that newer
//! image, and builds the one that running the statement again would give. The entry still
//! holds a whole row: nothing here is ever stored.

use serde::{Deserialize, Serialize};

use crate::row;

/// What an update needs of, and does to, one column.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// The transaction's results depend on this cell, so it must still hold these bytes.
    Expect { column: u16, cell: Option<Vec<u8>> },
    /// Takes the cell from the proposed row.
    Set { column: u16 },
    /// Adds to an integer cell, which must not be NULL. The sum must lie in `min..=max`.
    Add { column: u16, delta: i64, min: i64, max: i64 },
}

impl Step {
    pub fn column(&self) -> u16 {
        let (Self::Expect { column, .. } | Self::Set { column } | Self::Add { column, .. }) = self;
        *column
    }
}

/// Stands in for the read of a row that a proposal updates.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rebase {
    /// Which of the body's writes, counted from 0. It is an update.
    pub write: u32,
    /// Every `Expect` is about the row before the update. A column has at most one other step.
    pub steps: Vec<Step>,
}

impl Rebase {
    /// The image that the update gives on `latest`, a live row, or `None` for a conflict.
    pub fn apply(&self, proposed: &[u8], latest: &[u8]) -> Option<Vec<u8>> {
        let mut image = Vec::with_capacity(proposed.len() + 8);
        let (mut proposed, mut latest) = (row::cells(proposed), row::cells(latest));
        for column in 0..=u16::MAX {
            let (ours, theirs) = match (proposed.next(), latest.next()) {
                (Some(ours), Some(theirs)) => (ours.ok()?, theirs.ok()?),
                (None, None) => {
                    let is_whole = self.steps.iter().all(|step| step.column() < column);
                    return (is_whole && image.len() <= row::MAX_ROW_BYTES).then_some(image);
                }
                _ => return None,
            };
            let (mut cell, mut sum) = (theirs, None);
            for step in self.steps.iter().filter(|step| step.column() == column) {
                match step {
                    Step::Expect { cell, .. } if cell.as_deref() != theirs => return None,
                    Step::Expect { .. } => {}
                    Step::Set { .. } => cell = ours,
                    Step::Add { delta, min, max, .. } => {
                        let value = row::integer(theirs?).ok()?.checked_add(*delta)?;
                        sum = Some((*min..=*max).contains(&value).then_some(value)?);
                    }
                }
            }
            match sum {
                Some(sum) => row::put_integer(&mut image, sum),
                None => row::put_cell(&mut image, cell),
            }
        }
        None
    }
}
