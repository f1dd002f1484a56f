//! What a replica does for projections: feeds on any replica, and the leader's desk.

mod brake;
mod certifier;
mod desk;
mod feeds;
mod lines;
mod loans;
mod queue;
mod ranges;

pub use certifier::KeyTable;
pub use desk::{Desk, Pen};
pub use feeds::Feeds;
pub use loans::Loans;
