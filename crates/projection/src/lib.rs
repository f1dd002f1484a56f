//! A projection: it follows the committed log into a store, and serves reads and transactions.
//!
//! It has two sides. The *driver* (a node, or the simulator) feeds it messages and ticks through
//! [`Projection::step`] and sends what comes back. *Clients* call its async methods, which need
//! no runtime: they leave their request at the desk, and a later step completes it.
//!
//! - `feed` chooses a log replica, checks its entries against the chain, and applies them.
//! - `desk` holds what clients wait for: positions, fresh commit points and verdicts.
//! - `client` builds reads and the transaction retry loop on those waits.
//! - `peers` talks to other projections, to rebuild or repair from one, or to serve as a donor.

#![cfg_attr(not(test), deny(clippy::disallowed_macros, clippy::disallowed_methods))]

mod client;
mod config;
mod desk;
mod driver;
mod error;
mod feed;
mod message;
mod packed;
mod peers;
mod placement;
mod shared;
mod source;
#[cfg(feature = "standalone")]
pub mod standalone;
mod status;

pub use client::{
    Attempts, Client, EarlyRead, Finish, FirstTry, Freshness, LastWrite, Lock, Portion, ReadAt,
    Rehearsal, Ruling, Savepoint, Script, StraightProposal, Transaction,
};
pub use config::{Ack, Config, FeedFrom, Host, TICK};
pub use driver::{Input, Projection};
pub use error::{Awaited, CommitError, Failure, ReadError, TooLarge, WriteError};
pub use message::{Effect, PeerMessage, PeerStatus, Strain, Wanted};
pub use peers::PeerInput;
pub use placement::Placement;
pub use status::{LackOfRoom, ProposalTimes, RebuildProgress, Repairs, State, Status};
