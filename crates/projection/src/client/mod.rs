//! The clients' side of a projection: reads at a position, and transactions.

mod ask_log;
mod attempts;
mod early_read;
mod evidence;
mod held;
mod last_write;
mod locks;
mod mending;
mod overlay;
mod patience;
mod queueing;
mod read;
mod read_set;
mod revalidation;
mod schema_hold;
mod script;
mod speculation;
mod straight;
mod transaction;
mod waits;

pub use attempts::{Attempts, Finish};
pub use early_read::{EarlyRead, Freshness};
pub use last_write::LastWrite;
pub use locks::Lock;
pub use patience::Client;
pub use read::ReadAt;
pub use script::Script;
pub use straight::{FirstTry, Rehearsal, Ruling, StraightProposal};
pub use transaction::{Portion, Savepoint, Transaction};
