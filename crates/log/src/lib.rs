//! A log replica, as a deterministic state machine.
//!
//! A driver gives a [`Replica`] the time and its [`Input`]s, and carries out the [`Effect`]s:
//! messages to send, and [`Job`]s for the disk, which run beside it. The server and the
//! simulator are two such drivers. `crates/log/README.md` describes the protocol and the files.
//!
//! - `raft` elects, replicates and commits, by the quorum rule in `core` and `hard_state`.
//! - `serve` certifies proposals and feeds projections.
//! - `storage` keeps the entries, seals, scrubs, repairs and trims; `mend` repairs before starting.
//! - `offline` makes and reads a folder while no replica runs.

#![cfg_attr(not(test), deny(clippy::disallowed_macros, clippy::disallowed_methods))]

mod config;
mod core;
mod driver;
mod error;
mod excuse;
mod hard_state;
mod incarnations;
mod mend;
mod message;
mod offline;
mod others;
mod quarantine;
mod raft;
mod record;
mod replica;
mod running;
mod serve;
mod status;
mod storage;
mod window;

pub use config::{Config, MAX_REPLICAS, Sizes, Timing};
pub use core::Ranks;
pub use driver::{Effect, Input, TICK};
pub use error::LogError;
pub use excuse::{Account, ExcuseRefused, Sighting, UnsafeExcuse, draw_up_excuse};
pub use hard_state::FILE as MARKER_FILE;
pub use message::{ClientId, PeerMessage};
pub use offline::{Genesis, LogBuilder, LogReader, create};
pub use replica::Replica;
pub use status::{Counters, Drained, Measurements, Role, Status, Trouble};
pub use storage::{ArchivedLog, Done, FLOOR_FILES, Floor, Job, Lane, Surplus, Trim};

/// The bugs that `daybook_format::probe::plant` can plant in this crate.
pub const PLANTED_BUGS: &[&str] = &[
    "ack-before-sync",
    "feed-before-commit",
    "word-before-commit",
    "unconfirmed-vote-counted",
    "skipped-read-check",
    "stale-read-index",
    "commit-old-term",
    "plain-raft",
    "catch-up-then-vote",
    "no-incarnation-in-votes",
    "marker-only-before-replies",
    "no-last-incarnation-check",
];
