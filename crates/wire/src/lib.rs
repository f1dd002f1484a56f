//! The PostgreSQL protocol, version 3.0, over TLS.
//!
//! This crate only frames and encodes: every decision about SQL is a [`daybook_session::Session`]'s.
//! A request that ends in Sync costs one read and one write. Left out: replication, the function
//! call message, GSSAPI, and passwords by any method but SCRAM-SHA-256.

#![cfg_attr(not(test), deny(clippy::disallowed_macros, clippy::disallowed_methods))]

mod attendance;
mod backend;
mod connection;
mod frontend;
mod input;
#[allow(clippy::disallowed_methods, reason = "the simulator's clients begin after their login")]
mod login;
mod lookahead;
#[allow(clippy::disallowed_methods, reason = "only a login draws a nonce")]
mod scram;
mod server;
mod socket;
mod stream;
mod tls;
mod warmth;

use daybook_value::SqlError;

pub use attendance::{WAIT_BUCKETS_MS, Waits};
pub use connection::Habit;
pub use input::MAX_MESSAGE_BYTES;
pub use login::LOGIN_TIME_LIMIT;
pub use server::{Client, Server};
pub use stream::Transport;
pub use tls::{Tls, TlsError};

/// Why a message could not be carried out.
#[derive(Debug, thiserror::Error)]
enum Fault {
    /// The client is told, and the connection goes on.
    #[error(transparent)]
    Statement(#[from] SqlError),
    /// The client is told, and the connection ends.
    #[error(transparent)]
    Fatal(SqlError),
    #[error(transparent)]
    Disconnected(#[from] std::io::Error),
}
