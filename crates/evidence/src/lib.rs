//! Evidence that needs no trust in the operator. `docs/evidence.md` says what each kind shows.
//!
//! - [`receipt`] makes and checks signed answers.
//! - [`verify`] checks a stopped node's folder, or any other [`LogCopy`].
//! - [`compare`] keeps comparing a running projection's rows with its peers'.

#![cfg_attr(not(test), deny(clippy::disallowed_macros, clippy::disallowed_methods))]

pub mod compare;
mod copy;
pub mod read_log;
pub mod receipt;
mod replay;
pub mod verify;
mod words;

pub use copy::{LogCopy, LogFolder};
pub use replay::{Replay, ReplayError};
