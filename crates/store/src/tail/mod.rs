//! The memory tail: the versions that no manifest covers yet.
//!
//! It is a list of segments, each a range of positions. Applying only appends to the last one and
//! updates its hash table. Nothing is sorted until a flush or a range scan asks.

mod applier;
mod order;
mod segment;
mod spaces;

pub use applier::{Applier, Sealed};
pub use segment::Segment;
