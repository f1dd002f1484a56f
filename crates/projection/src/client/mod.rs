//! The clients' side of a projection: reads at a position, and transactions.

mod attempts;
mod chaining;
mod evidence;
mod guessing;
mod overlay;
mod read;
mod read_set;
mod transaction;
mod waits;

pub use attempts::{Ack, Attempts, Finish};
pub use read::ReadAt;
pub use transaction::{Savepoint, Transaction};
