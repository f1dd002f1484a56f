//! The vocabulary that every other crate shares, and its byte encodings.
//!
//! Nothing here does I/O or knows SQL. `docs/formats.md` specifies the bytes.

#![cfg_attr(not(test), deny(clippy::disallowed_macros, clippy::disallowed_methods))]

mod actor;
mod batch;
mod chain;
pub mod codec;
pub mod destruction;
mod entry;
pub mod excuse;
pub mod key;
mod names;
pub mod packable;
pub mod parts;
pub mod poll;
mod position;
pub mod probe;
mod proposal;
mod proposals;
pub mod protocol;
pub mod pull;
pub mod queue;
pub mod reads;
mod rebase;
pub mod row;
mod time;
mod version;
pub mod witness;

pub use actor::Actor;
pub use batch::{Batch, BatchBuilder};
pub use chain::{Hash, Tip};
pub use codec::DecodeError;
pub use entry::{Body, Entry, Header, Kind, Label, MAX_BODY_BYTES, Op, Salt, Write};
pub use key::{KeyHash, KeyRange, Space};
pub use names::{ClusterId, Incarnation, LinkName, LogId, ProjectionId, Term};
pub use position::Position;
pub use proposal::{Proposal, Reads, Refusal, SpeculativeRead};
pub use proposals::{Proposals, ProposalsBuilder, Proposed, RebaseAt, WriteAt};
pub use rebase::{Rebase, Step};
pub use time::{Now, QueueTimer, Time, Timestamp};
pub use version::ClusterVersion;
