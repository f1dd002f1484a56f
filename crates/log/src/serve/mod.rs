//! What a replica does for projections: feeds on any replica, and the leader's sequencer.

mod brake;
mod certifier;
mod feeds;
mod lines;
mod loans;
mod queue;
mod ranges;
mod sequencer;

pub use certifier::KeyTable;
pub use feeds::Feeds;
pub use loans::Loans;
pub use queue::Bequest;
pub use sequencer::{Appender, Sequencer};
