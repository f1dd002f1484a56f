//! A projection's versions: a memory tail over immutable runs on disk.
//!
//! A version is what one entry did to one key. [`Store::apply`] appends versions to the **tail**.
//! A flush sorts the tail into a **run**, which covers a range of positions and is cut by key
//! into **tables**, one to a file. Neighbouring runs merge, dropping what the horizon no longer
//! retains. The **manifest** names the runs, and the position that they amount to.
//!
//! The store has no write-ahead log: after a crash its caller applies again from
//! [`Store::durable`]. It has no threads or clock either. `README.md` gives the byte formats.

#![cfg_attr(not(test), deny(clippy::disallowed_macros, clippy::disallowed_methods))]

mod aside;
mod audit;
mod base;
mod caching;
mod cleanup;
mod cursors;
mod directory;
mod error;
mod flush;
mod folder;
mod gaps;
mod garbage;
mod heap;
mod keys;
mod layout;
mod live;
mod load;
mod memory;
mod merge;
mod old_reads;
mod options;
mod outdated;
mod policy;
mod prompt_cache;
mod reader;
mod repair;
mod run;
mod run_cursor;
mod scrub;
mod skipper;
mod snapshot;
mod source;
mod stamps;
mod state_digest;
mod store;
mod survey;
mod table;
mod tail;
mod tally;
mod transfer;
mod vetting;
mod view;

pub use base::{BaseLoader, BaseLookup, BaseSizes, BaseWriter};
pub use caching::{CacheStats, Caching, Care, Published, Supplier};
pub use error::{Result, StoreError};
pub use folder::FileId;
pub use load::{Loaded, Loader};
pub use options::Options;
pub use outdated::Outdated;
pub use reader::{Cursor, Getter, Reader, SameRow, Stamp, Version, VersionRef, Watch};
pub use repair::{Donation, Remedy, Repair, Terms, Wait, WantedVersions};
pub use snapshot::Snapshot;
pub use state_digest::StateDigest;
pub use store::{Progress, Stats, Store};
pub use transfer::{Chunk, Export, Importer};
pub use vetting::{Vetting, VettingError};
pub use view::View;

/// The version of the manifests and tables that are written. Every earlier one is read too.
const FORMAT_VERSION: u8 = 2;
