//! The messages by which a long entry or proposal travels in parts, on the bulk lane.
//! They need cluster version 6.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Batch, Position, Tip};

/// Stands for one committed entry in a feed. Every replica has the same `bytes` of it, as a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub before: Tip,
    pub after: Tip,
    pub bytes: usize,
}

/// An empty one only asks whether the replica has committed the entry. From 0.6.0 on, the answer has its offset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WantedPart {
    pub entry: Position,
    pub bytes: Range<usize>,
}

/// A replica that has not committed the entry, or cannot read it, gives no answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Part {
    Bytes {
        offset: usize,
        bytes: Batch,
    },
    /// It is being read from disk. Ask again.
    Reading,
    /// The entry is left to the archives. Fetch it.
    Archived,
}

/// Some of the encoding of one long proposal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProposalPart {
    /// No other proposal of the same process has it.
    pub number: u64,
    pub whole_bytes: usize,
    pub offset: usize,
    pub bytes: Batch,
}
