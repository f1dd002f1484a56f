//! Counts what each statement allocates, so that it can be refused in time.
//!
//! The program's allocator is wrapped in [`Counting`]. While a thread works for an [`Account`], all
//! that it allocates and frees goes to that account, whichever library asked. An allocator cannot
//! refuse, so the work asks [`check`] wherever it can grow, and [`book`]s a large step beforehand.
//!
//! Memory is credited to the thread that frees it. So whatever an account's work hands to another
//! thread must come back to be freed, and what it leaves in a shared cache must be [`uncharged`].
//!
//! [`Recycling`] and [`prefetch`] shorten the waits for memory on the threads that serve clients.

#![cfg_attr(not(test), deny(clippy::disallowed_macros, clippy::disallowed_methods))]

mod account;
mod prefetch;
mod recycling;
mod share;
mod spare;
mod thread;

pub use account::{Account, Allowance, Exceeded, Held};
pub use prefetch::{Footprint, prefetch, prefetch_whole};
pub use recycling::{Recycling, recycle_here};
pub use share::{Kind, Share};
pub use spare::{release_spare, release_spare_by};
pub use thread::{
    Booking, Counting, Growth, book, check, is_short_of, uncharged, with_account, with_refusal,
};
