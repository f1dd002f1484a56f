//! What a replica does for projections: feeds on any replica, and the leader's sequencer.

mod anteroom;
mod brake;
mod certifier;
mod drain;
mod feeds;
mod lines;
mod loans;
mod parts;
mod queue;
mod ranges;
mod sequencer;

pub use certifier::KeyTable;
pub use drain::Draining;
pub use feeds::{Feeds, Following};
pub use loans::Loans;
pub use parts::Parts;
pub use queue::Bequest;
pub use sequencer::{Appender, Sequencer};
