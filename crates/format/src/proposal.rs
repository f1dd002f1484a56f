//! A transaction on its way to the leader, with the evidence to certify it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{KeyHash, KeyRange, Position, Rebase};

/// What a transaction looked at, absent keys included.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reads {
    pub keys: Vec<KeyHash>,
    pub ranges: Vec<KeyRange>,
    /// Keys of which it saw only that they have a live row, as a foreign key does of its parent.
    /// A later write conflicts only if it leaves the key without one.
    pub live: Vec<Vec<u8>>,
    pub speculative: Vec<SpeculativeRead>,
}

/// A row that was read from another proposal, not from the snapshot. It holds only if the key's
/// latest write is after the snapshot, and left exactly this image.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpeculativeRead {
    pub key: Vec<u8>,
    pub image: Bytes,
}

impl Reads {
    pub fn payload_bytes(&self) -> usize {
        let images = self.speculative.iter().map(|read| read.key.len() + read.image.len());
        size_of_val(&self.keys[..]) + self.live.iter().map(Vec::len).chain(images).sum::<usize>()
    }
}

/// Accepted if no entry after `snapshot`, committed or not, wrote anything in `reads` or
/// [`crate::key::SCHEMA`], and each row in `rebases` is either unwritten since or rebases.
/// [`Reads::live`] asks less, and [`Reads::speculative`] ask for a write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// Rises within a link. The leader ignores, without a reply, a number that is not above
    /// every one it has seen on the link. So a proposal is judged at most once, and one that
    /// a later proposal has overtaken can never commit.
    pub sequence: u64,
    pub snapshot: Position,
    /// Its transaction's place in the leader's [`crate::queue`], if it has one.
    pub place: Option<u64>,
    pub reads: Reads,
    /// In rising order of write.
    pub rebases: Vec<Rebase>,
    /// An encoded [`crate::Body`].
    pub body: Bytes,
}

impl Proposal {
    pub fn payload_bytes(&self) -> usize {
        self.body.len() + self.reads.payload_bytes()
    }
}

/// Why a proposal was not appended. It never will be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// The entry at `with`, which may not have committed yet, wrote something that it read.
    Conflict { with: Position },
    /// The leader remembers only the keys written after `oldest`, and `snapshot` is below that.
    TooOld { oldest: Position },
    /// The leader has no room for it. Try again shortly.
    Busy,
    /// Another place in the queue holds the key of this write, counted from 0. Queue behind that.
    Held { write: u32 },
    /// The place that it names has ended.
    Lapsed,
    /// The body does not decode, or is too large.
    Malformed,
}
