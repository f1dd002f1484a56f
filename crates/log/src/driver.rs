//! What passes between a replica and the code that drives it.

use std::time::Duration;

use daybook_format::LogId;
use daybook_format::protocol::{FromLog, ToLog};

use crate::{Done, Job, PeerMessage};

/// The longest that a driver should leave between steps.
pub const TICK: Duration = Duration::from_millis(10);

/// A projection or a tool, under any number that the driver likes. Each has at most one feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

#[derive(Debug)]
pub enum Input {
    Peer {
        from: LogId,
        message: PeerMessage,
    },
    Client {
        from: ClientId,
        message: ToLog,
    },
    /// A hint that this peer's process has gone: its connection closed or was refused.
    /// It brings an election forward. A wrong hint does no harm.
    PeerDisconnected(LogId),
    /// The result of a job that this same replica value handed out.
    Done(Done),
    /// Prepares for a clean stop: pass on the leadership, and never seek it again.
    /// Keep stepping until [`crate::Replica::can_stop`], or for a second.
    HandOver,
}

/// Work for the driver. Messages may be lost, delayed, duplicated or reordered, though loss
/// and reordering cost time. What is in flight to each receiver is bounded.
#[derive(Debug)]
pub enum Effect {
    SendPeer {
        to: LogId,
        message: PeerMessage,
    },
    SendClient {
        to: ClientId,
        message: FromLog,
    },
    /// Call [`Job::run`] on any thread, and pass the result back as [`Input::Done`].
    /// Jobs may run in any order and at once, but none may be dropped.
    Run(Job),
}
