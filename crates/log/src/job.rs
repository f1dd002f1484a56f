//! Blocking disk work, which the driver runs beside the replica.

use crate::storage::{Chore, ChoreDone, ReadDone, ReadJob, WriteDone, WriteJob};

/// Blocking disk work. It is `Send`.
#[derive(Debug)]
pub struct Job(pub(crate) Box<Work>);

/// A job's result. It is `Send`.
#[derive(Debug)]
pub struct Done(pub(crate) Box<Outcome>);

#[derive(Debug)]
pub(crate) enum Work {
    Write(WriteJob),
    Read(ReadJob),
    Chore(Chore),
}

#[derive(Debug)]
pub(crate) enum Outcome {
    Write(WriteDone),
    Read(ReadDone),
    Chore(ChoreDone),
}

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
        match *self.0 {
            Work::Write(_) => Lane::Write,
            Work::Read(_) => Lane::Read,
            Work::Chore(_) => Lane::Background,
        }
    }

    pub fn run(self) -> Done {
        Done(Box::new(match *self.0 {
            Work::Write(job) => Outcome::Write(job.run()),
            Work::Read(job) => Outcome::Read(job.run()),
            Work::Chore(chore) => Outcome::Chore(chore.run()),
        }))
    }
}
