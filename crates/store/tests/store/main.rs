//! The store against a simple model, on a simulated disk.

mod answers;
mod base;
mod caching;
mod cleanup;
mod crashes;
mod faults;
mod format_1;
mod fuzz;
mod gaps;
mod harness;
mod load;
mod long_keys;
mod lull;
mod model;
mod old_reads;
#[cfg(feature = "planted-bugs")]
mod planted;
mod repair;
mod timelines;
mod transfer;
mod vetting;
