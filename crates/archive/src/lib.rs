//! Encrypted copies of the committed log. A backup and an archive are the same thing, written by a
//! command or by the cluster. `docs/formats.md` gives the bytes.
//!
//! An archive is a `head` file and a chain of parts. A part is named for its first position and is
//! created whole, only if that name is free. So it is good after every write, and two writers need
//! no lock: the one that loses a name checks the winner's part and goes on from it. The
//! cluster also writes small parts, which hold the newest entries until a part does.
//!
//! What writes and checks an archive has no I/O, clock or thread. It is async code over [`Objects`]
//! and [`Log`], so a test can interleave several writers, and drop one at any step. [`Place`] is the
//! real [`Objects`]. It blocks, so [`blocking`] runs that code with no runtime.

#![allow(async_fn_in_trait, reason = "no future here is sent to another thread")]

mod blocks;
pub mod bucket;
mod copies;
mod cut;
mod deadline;
mod error;
mod file;
mod head;
mod join;
mod keys;
mod objects;
mod overlap;
mod parity;
mod part;
mod place;
mod reach;
mod read;
mod scrub;
mod settings;
mod small;
pub mod snapshot;
mod stored;
pub mod tail;
mod turn;
mod upkeep;
mod upload;
mod write;

pub use copies::Copies;
pub use cut::{Ensured, StoredBase};
pub use error::{ArchiveError, Damage};
pub use head::claim;
pub use join::{Join, Joined};
pub use keys::{KeyId, Keyring};
pub use objects::{Listed, Objects, blocking};
pub use part::Part;
pub use place::{Place, Site};
pub use reach::reached;
pub use read::Archive;
pub use scrub::{Checked, Extent, Scrub};
pub use settings::Settings;
pub use stored::Header;
pub use tail::{ReadBack, Unsafe};
pub use turn::{RENEWAL_GAP, TURN_LENGTH, Turn, renew_turn};
pub use upkeep::Upkeep;
pub use upload::{IDLE_GAP, Uploader};
pub use write::{End, Ends, Log, PART_BYTES, Writer};
