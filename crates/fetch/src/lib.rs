//! The one way in which a node gets old entries and files from another.
//!
//! The receiver's [`Fetch`] pulls a stream from one source's [`Lender`], and a budget of bytes in
//! flight keeps it behind live traffic. [`EntryFetch`] is a fetch of the log. A [`Flight`] paces the
//! parts of one long entry. Nothing here has a clock, a thread or a socket. `README.md` gives the rules.

#![cfg_attr(not(test), deny(clippy::disallowed_macros, clippy::disallowed_methods))]

mod budget;
mod entries;
mod fetch;
mod flight;
mod gathering;
mod lender;
mod pings;
mod start;
mod stream;

pub use entries::{Block, EntryFetch, Found};
pub use fetch::{Demand, Fetch, Supply};
pub use flight::{Flight, MAX_PART_BYTES};
pub use gathering::Gathering;
pub use lender::{Lender, Loan};
