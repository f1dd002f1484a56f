//! Thirteen questions that auditors ask, put to Daybook and to PostgreSQL holding the same history.
//!
//! [`load`] writes a generated year into Daybook, as ordinary transactions, and then into
//! PostgreSQL's history tables under the positions that Daybook gave. [`ask`] runs each question
//! on both at an old position, fails if the answers differ, and returns the times.

mod ask;
mod load;
mod peer;
mod questions;
mod server;
mod wire;
mod year;

pub use ask::{Timing, ask};
pub use load::{Loaded, load};
pub use server::PostgresServer;
