//! A log replica, as a deterministic state machine.
#![allow(dead_code, unused_variables)]

mod config;
mod driver;
mod error;
mod message;
mod status;

pub use config::{Config, MAX_REPLICAS, Sizes, Timing};
pub use driver::{ClientId, Effect, Input, TICK};
pub use error::LogError;
pub use message::PeerMessage;
pub use status::{Counters, Role, Status, Trouble};

use daybook_disk::Disk;
use daybook_format::protocol::{Leadership, Stretch};
use daybook_format::{Batch, ClusterId, Now, Position, Timestamp, Tip};
use std::sync::Arc;

/// One log replica. It is `Send`; one thread owns it.
pub struct Replica {}

impl Replica {
    /// Recovers from `data`, which may be empty. `marker` is this replica's own folder in
    /// memory-backed storage (such as /dev/shm), outside the data folder: it must outlive the
    /// process and never be copied or restored. A new cluster first elects once all its replicas run.
    pub fn open(
        config: Config,
        data: Arc<dyn Disk>,
        marker: Arc<dyn Disk>,
        now: Now,
    ) -> Result<Self, LogError> {
        todo!()
    }

    /// Handles every input that is waiting, as one batch, then the timers. Call it with no
    /// inputs at least every [`TICK`]. After an error, drop the effects and stop the node.
    pub fn step(
        &mut self,
        now: Now,
        inputs: impl IntoIterator<Item = Input>,
        effects: &mut Vec<Effect>,
    ) -> Result<(), LogError> {
        todo!()
    }

    /// Cheap enough to call many times a second.
    pub fn status(&self) -> Status {
        todo!()
    }
    pub fn leadership(&self) -> Leadership {
        todo!()
    }
    /// After [`Input::HandOver`]: whether it has passed on the leadership and finished writing.
    pub fn can_stop(&self) -> bool {
        todo!()
    }
    pub fn commit(&self) -> Tip {
        todo!()
    }
    pub fn durable(&self) -> Tip {
        todo!()
    }
    pub fn last(&self) -> Tip {
        todo!()
    }
    /// The first entries of `after + 1..=last`, committed or not. It may block on the disk.
    pub fn entries(&self, after: Position, last: Position) -> Result<Stretch, LogError> {
        todo!()
    }
}

/// Blocking disk work. It is `Send`.
#[derive(Debug)]
pub struct Job {}

/// A job's result. It is `Send`.
#[derive(Debug)]
pub struct Done {}

/// Give each lane its own thread, so that a sync never waits behind other work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Appends and syncs. One at a time; commits wait for it.
    Write,
    /// Old entries for followers, feeds and queries. Several may be out at once.
    Read,
    /// Sealing, repair, preallocation and the scrub. One at a time.
    Background,
}

impl Job {
    pub fn lane(&self) -> Lane {
        todo!()
    }
    pub fn run(self) -> Done {
        todo!()
    }
}

/// The entry that starts a cluster. Give every replica's folder the same one.
#[derive(Clone, Copy, Debug)]
pub struct Genesis<'a> {
    pub cluster: ClusterId,
    pub replicas: usize,
    pub time: Timestamp,
    /// An encoded [`daybook_format::Body`].
    pub body: &'a [u8],
}

/// Writes a new cluster's log into an empty folder, durably, and returns its tip.
pub fn create(disk: Arc<dyn Disk>, genesis: Genesis<'_>, sizes: Sizes) -> Result<Tip, LogError> {
    todo!()
}

/// Builds a restored cluster's log in an empty folder: old entries from position 1, then a genesis.
pub struct LogBuilder {}

impl LogBuilder {
    pub fn new(disk: Arc<dyn Disk>, sizes: Sizes) -> Result<Self, LogError> {
        todo!()
    }
    pub fn append(&mut self, entries: &Batch) -> Result<Tip, LogError> {
        todo!()
    }
    pub fn finish(self, genesis: Genesis<'_>) -> Result<Tip, LogError> {
        todo!()
    }
}

/// Reads a stopped replica's folder, and changes nothing in it.
pub struct LogReader {}

impl LogReader {
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self, LogError> {
        todo!()
    }
    /// Whether a folder holds a log replica's files.
    pub fn recognises(disk: &dyn Disk) -> Result<bool, LogError> {
        todo!()
    }
    pub fn cluster(&self) -> Option<ClusterId> {
        todo!()
    }
    /// How far the log is known to be committed. Later entries may or may not be.
    pub fn committed(&self) -> Position {
        todo!()
    }
    pub fn last(&self) -> Tip {
        todo!()
    }
    /// About a megabyte from the start of `after + 1..=last`.
    pub fn entries(&self, after: Position, last: Position) -> Result<Stretch, LogError> {
        todo!()
    }
    /// Decodes every entry and recomputes the chain. The error names the first damage.
    pub fn verify(&self) -> Result<Tip, LogError> {
        todo!()
    }
}
