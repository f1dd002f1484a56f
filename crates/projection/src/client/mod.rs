//! The clients' side of a projection: reads at a position, and transactions.

mod attempts;
mod chaining;
mod evidence;
mod guessing;
mod last_write;
mod overlay;
mod read;
mod read_set;
mod revalidation;
mod transaction;
mod waits;

pub use attempts::{Attempts, Finish};
pub use last_write::LastWrite;
pub use read::ReadAt;
pub use transaction::{Savepoint, Transaction};
