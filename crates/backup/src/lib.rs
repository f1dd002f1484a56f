//! Copies of the committed log, and new clusters made from them.
//!
//! A backup is a `head` file and a chain of parts. A part is named for its first position and is
//! created whole, only if that name is free. So a backup is good after every write, and two
//! writers need no lock: the one that loses a name checks the winner's part and goes on from it.
//! `docs/backup.md` gives the format.
//!
//! Everything here blocks, and must be called outside an async runtime.

mod audit;
mod copy;
mod draft;
mod error;
mod file;
mod live;
mod part;
mod place;
mod read;
mod restore;
mod s3;
mod write;

pub use error::{BackupError, Damage};
pub use live::LiveLog;
pub use place::Place;
pub use read::Backup;
pub use restore::{Restore, Restored};
pub use write::{Added, PART_BYTES, Source, back_up};
