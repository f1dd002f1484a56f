//! A projection's side of snapshots. A full one publishes and lends its store, and a cache rests on that.
//!
//! It has no clock, thread or socket, so a node and the simulator drive the same code. Its futures
//! wait for the log, and block on the archive and on peers.

#![cfg_attr(not(test), deny(clippy::disallowed_macros, clippy::disallowed_methods))]

mod cache;
mod lender;
mod namings;
mod registry;
mod rows;
mod stock;

use daybook_format::Position;
use daybook_projection::{Projection, State};

pub use cache::{CacheReport, Limits, Peers, Reach, Supply, Tenant};
pub use lender::Lender;
pub use registry::{InLog, LABEL, agreed_time, read_register};
pub use rows::OwnRows;
pub use stock::Stock;

pub type Cause = Box<dyn std::error::Error + Send + Sync>;

/// The highest commit point that it has heard of, if it is in touch with the log.
pub fn commit_in_touch(projection: &Projection) -> Option<Position> {
    let status = projection.status();
    (status.state == State::Serving && !status.is_cut_off).then_some(status.commit)
}
