//! The operator's side of an archive: backing a running cluster up, checking a copy, and making a
//! new cluster from one. `daybook-archive` has the format.
//!
//! Everything here blocks, and must be called outside an async runtime.

mod archiving;
mod back_up;
mod base;
mod copy;
mod destroying;
mod error;
mod keys;
mod live;
mod places;
mod restorable;
mod restore;
mod rotation;
mod saved;
mod secrets;
mod snapshot;
mod trimmed;
mod trimming;

pub use archiving::{Archiving, Stopped};
pub use back_up::{Added, Source, back_up};
pub use destroying::Destroying;
pub use error::BackupError;
pub use keys::operators_keys;
pub use live::LiveLog;
pub use places::Chosen;
pub use restorable::Restorable;
pub use restore::{Restore, Restored};
pub use rotation::RetiredKey;
pub use saved::Saved;
pub use trimmed::add_archives;
