//! Messages between a projection and the witness in each log replica. From cluster version 6.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Position;

/// Names a stream of records: the position of the entry that opened it.
pub type Epoch = Position;

/// One unbroken memory of one witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Life {
    /// Drawn when its files are made, or are found to have lost something.
    pub ring: u64,
    /// Drawn whenever it cannot vouch for its files, as after a reboot.
    pub run: u64,
}

/// The next whole records of a batch. A process numbers its chunks from 0, through all its streams.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Chunk {
    /// If so, it begins with the batch's key and header.
    pub opens_batch: bool,
    pub bytes: Bytes,
}

/// Consecutive chunks of a stream.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Run {
    pub epoch: Epoch,
    /// Every chunk before this one has committed, and this one opens a batch.
    pub floor: u64,
    /// The number of the first of `chunks`.
    pub first: u64,
    pub chunks: Vec<Chunk>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ToWitness {
    /// Only for the life that the stream names. With no chunks, it shows that the writer lives.
    Append { life: Life, run: Run },
    /// Asks for its copy. After one with `fence`, this life acknowledges no more of the stream.
    Collect { ask: u64, epoch: Epoch, fence: bool },
    /// The streams that were open at a committed position, with the life of this replica that
    /// each names. Any other that began by then is sealed.
    Census { at: Position, open: Vec<(Epoch, Option<Life>)> },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FromWitness {
    /// Every chunk before `end` is synced here, or has committed.
    Synced { epoch: Epoch, end: u64 },
    /// It lacks the chunks from this one on, and has room for them.
    Lacks { epoch: Epoch, from: u64 },
    /// The stream is being recovered.
    Fenced { epoch: Epoch },
    /// The log has all of the stream that was ever acknowledged.
    Sealed { epoch: Epoch },
    /// All that it has of a stream. The first chunk opens a batch, and the last is before `end`.
    Copy { ask: u64, life: Life, end: u64, chunks: Vec<Chunk> },
    /// Answers a census, with the open streams whose writers it has stopped hearing.
    Present { life: Life, silent: Vec<Epoch> },
}
