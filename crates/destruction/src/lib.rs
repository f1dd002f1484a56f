//! Destroying expired records. `docs/destruction.md` says what the operator sees.
//!
//! It has no clock, thread or socket. The commands are async code over a [`Cluster`], so the `daybook`
//! command and the simulator drive the same code.
//!
//! - `state` is what the log says, and `rules` what that allows.
//! - `plan` replays an archive, and `counts` what a cut would destroy.

#![cfg_attr(not(test), deny(clippy::disallowed_macros, clippy::disallowed_methods))]
#![allow(async_fn_in_trait, reason = "no command's future is sent to another thread")]

mod cluster;
mod counts;
mod error;
mod plan;
mod rules;
mod state;

pub use cluster::{Cluster, Members, Progress};
pub use error::DestroyError;
pub use plan::{Plan, plan};
pub use rules::{Refusal, shown_time};
pub use state::State;
