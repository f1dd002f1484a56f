//! The messages of a fetch: a stream of bytes that flows only as far as its receiver allows.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Hash, Position};

/// From the receiver. Each one repeats the earlier ones, so any may be lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pull<W> {
    pub stream: u64,
    /// What the stream is to carry. It is left out once the source has answered.
    pub want: Option<W>,
    /// The source may send up to this offset. Zero closes the stream.
    pub until: u64,
    pub piece_bytes: u32,
}

/// From the source. An empty one says that it has sent up to `offset`, and is reading more. If it
/// also ends a parcel, the source has no such stream. Builds before 0.6.0 neither say nor heed that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub stream: u64,
    pub offset: u64,
    pub bytes: Bytes,
    /// A stream is a series of parcels, each of which is of use only when whole.
    pub ends_parcel: bool,
}

/// The entries in `after + 1..=last`. They must be committed, unless a log replica asks and the
/// source's log has `hash` at `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WantedEntries {
    pub after: Position,
    pub last: Position,
    pub hash: Option<Hash>,
}
