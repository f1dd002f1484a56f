//! What a log replica does with the archives, so that it need keep only a tail of the log.
//!
//! - `watch` follows the settings, in the replica's own log.
//! - `trimmer` reads the oldest segments back from every archive, and then orders them unlinked.
//! - `shelves` gives the replica's clients what it has unlinked, from any archive that answers.
//! - `shelf` finds and checks the parts of one archive.
//! - `descent` proves that a part is of this log's history.
//! - `excerpt` reads one block of a part.
//! - `succession` lets an archive be left only for two others.
//!
//! Nothing here writes to an archive, or draws a conclusion about what one lacks.

mod descent;
mod excerpt;
mod shelf;
mod shelves;
mod succession;
mod trimmer;
mod watch;

pub use shelf::Shelf;
pub use shelves::Shelves;
pub use succession::{ReadBack, Unsafe};
pub use trimmer::{Access, TrimError, Trimmer};
pub use watch::Watch;
