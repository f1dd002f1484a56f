//! Witnesses: a record of a read is safe after one round trip and one sync, and commits later.
//!
//! A projection sends its records, as a [`Stream`], to a [`Witness`] in each log replica. An answer
//! leaves once a majority has synced its record. If the projection dies, another fences the stream,
//! commits the longest copy, and seals it. Nothing here has a clock, a thread or a socket.
//!
//! Safety rests on four rules, and never on a timeout:
//!
//! 1. Only the lives that a stream names acknowledge it, so a witness that may have forgotten its
//!    fence or its copy can add nothing to a majority.
//! 2. A life that has been fenced acknowledges no more.
//! 3. A [`Collection`] is whole only once it must have met every majority that acknowledged.
//! 4. Whoever commits a batch, or any prefix of it, adds only the [`Piece`] that the log lacks.

#![cfg_attr(not(test), deny(clippy::disallowed_macros, clippy::disallowed_methods))]

mod entries;
mod piece;
mod projection;
mod replica;
mod stream;

pub use entries::CensusError;
pub use piece::Piece;
pub use projection::{Agent, BarrierId, Collection, Effect, Findings, Task, Timing, Writer};
pub use replica::{Config, Done, Job, Keeper, Promises, Witness};
pub use stream::{Census, Opening, Stream};

use daybook_format::witness::Chunk;

/// What a chunk costs in memory, in a message or in a ring, at most.
fn weight(chunk: &Chunk) -> usize {
    chunk.bytes.len() + 64
}
