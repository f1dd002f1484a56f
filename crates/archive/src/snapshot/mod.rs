//! Snapshots: copies of a projection's store in the archive, so that a restore need not replay.
//!
//! One projection publishes its files. Another reads them back, and compares them with its own rows.
//! Only then does the log name the snapshot, by its manifest's SHA-256. Every step is a transaction
//! on one [`Register`], so the log orders rivals, and fences one that has stalled.
//! Each deletion is decided there too, and done later.
//!
//! A snapshot can always be made again. So a doubt about one costs time, and never an entry.

mod confirm;
mod excerpts;
mod find;
mod lease;
mod loan;
mod manifest;
mod mounted;
mod pages;
mod piece;
mod publish;
mod recheck;
mod register;
mod retention;
mod snapshotter;
mod sweep;

use std::time::Duration;

use bytes::Bytes;
use daybook_format::{Position, Tip};

pub use excerpts::Excerpts;
pub use find::{Found, Namings, newest_present};
pub use lease::Lease;
pub use loan::{Advance, Loan, hold};
pub use manifest::{Listing, Manifest};
pub(crate) use manifest::{MANIFEST_PREFIX, PIECE_PREFIX, is_of_snapshot, is_own_name};
pub use mounted::Mounted;
pub use piece::PIECE_BYTES;
pub use register::{Named, Register, TERM};
pub use snapshotter::{Seat, Snapshotter};

use crate::ArchiveError;

/// One archive's [`Register`] in the log.
pub trait Registry {
    /// The present since 1970, as the log replicas agree on it.
    fn now(&self) -> Duration;

    /// As this projection has applied it, which may be stale.
    fn seen(&self) -> Result<Seen, ArchiveError>;

    /// The version in force at `position`, and every later one that this projection has applied.
    /// `None` if the horizon may have taken some.
    fn since(&self, position: Position) -> Result<Option<Vec<Register>>, ArchiveError>;

    /// One transaction. `change` gets the register and the position read, and is committed unless it
    /// returns `None`. After an error it may yet commit, but only if nothing else changes first.
    async fn change<T>(
        &self,
        change: impl Fn(&mut Register, Position) -> Option<T>,
    ) -> Result<Option<T>, ArchiveError>;
}

#[derive(Clone, Debug)]
pub struct Seen {
    pub register: Register,
    /// The entry that made it so.
    pub written: Position,
    pub applied: Position,
}

/// A projection's own store.
pub trait Rows {
    type Export: Export;
    type Comparison;

    fn export(&self) -> Self::Export;

    /// Starts to compare a snapshot's files, as the archive gives them, with these rows. What it
    /// shares with `base` has been compared before.
    fn compare(
        &self,
        snapshot: &Manifest,
        base: Option<&Manifest>,
    ) -> Result<Self::Comparison, ArchiveError>;

    /// Does a piece of that. It is not called again after an error.
    async fn step(
        &self,
        comparison: &mut Self::Comparison,
    ) -> Result<Option<Verdict>, ArchiveError>;
}

/// A store's durable state, whose files stay while this lives.
pub trait Export {
    fn tip(&self) -> Tip;

    /// What the store needs besides the files.
    fn layout(&self) -> Bytes;

    /// Their names and sizes. A name stands for one content.
    fn files(&self) -> Vec<(String, u64)>;

    /// From the file at this place in [`Export::files`].
    fn read(&self, file: usize, offset: u64, length: u32) -> Result<Bytes, ArchiveError>;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    Same,
    /// One of the two projections is wrong, or a file is. The reason holds no record's data.
    Unsound(String),
    /// The horizon has passed its position, so there is nothing to compare it with.
    Expired,
}
