//! Blocking disk work, which the driver runs beside the replica.

use std::time::Duration;

use daybook_format::protocol::{Answer, Query};
use daybook_format::pull::{Pull, WantedEntries};
use daybook_format::{LogId, Position, Proposals, Timestamp};

use super::{
    Check, Checked, Chore, ChoreDone, LendJob, Lent, ReadDone, ReadJob, Recall, Shelf, WriteDone,
    WriteJob, Writing, Written,
};
use crate::ClientId;

/// Takes what the storage needs from outside itself.
pub(crate) trait Requests {
    fn run(&mut self, work: Work);
    fn pull(&mut self, to: LogId, pull: Pull<WantedEntries>);
    fn ask_tip(&mut self, to: LogId, position: Position);
}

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
    Lend(LendJob),
    Check(Check),
    Refill(Writing),
    /// A long proposal, under its process and number.
    Prepare((u64, u64), Proposals),
    /// A query about entries below the floor, or about a base.
    Recall {
        recall: Recall,
        asker: (ClientId, u64),
        query: Query,
    },
}

#[derive(Debug)]
pub(crate) enum Outcome {
    Write(WriteDone),
    Read(ReadDone),
    Chore(ChoreDone),
    Lent(Lent),
    Checked(Checked),
    Refilled(Written),
    Prepared((u64, u64), Proposals),
    Recalled((ClientId, u64), Answer),
}

/// Give each lane its own thread, so that a sync never waits behind other work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Appends and syncs. One at a time; commits wait for it.
    Write,
    /// Old entries for fetches and queries, and checking fetched ones or a long proposal. Several
    /// may be out at once.
    Read,
    /// Sealing, repair, preallocation, the scrub, and writing a refill.
    Background,
    /// Entries below the floor. An archive may take any time to answer.
    Archive,
}

impl Done {
    /// The parcel that it has made, if its job [lends](Job::lends).
    pub fn parcel(&self) -> Option<&[u8]> {
        if let Outcome::Lent(lent) = &*self.0 { Some(&lent.parcel) } else { None }
    }
}

impl Job {
    /// What another node wants, if this makes a parcel for it.
    pub fn lends(&self) -> Option<WantedEntries> {
        if let Work::Lend(job) = &*self.0 { Some(job.wanted) } else { None }
    }

    pub fn lane(&self) -> Lane {
        match *self.0 {
            Work::Write(_) => Lane::Write,
            Work::Recall { .. } | Work::Lend(LendJob { shelf: Shelf::Archive { .. }, .. }) => {
                Lane::Archive
            }
            Work::Read(_) | Work::Lend(_) | Work::Check(_) | Work::Prepare(..) => Lane::Read,
            Work::Chore(_) | Work::Refill(_) => Lane::Background,
        }
    }

    /// Runs it, and then rests until `clock` has reached the time of the last entry written.
    ///
    /// Entries' times are rounded up. Without the rest, a client could hear that its write had
    /// committed, read its own clock, and not find the write `AS OF` that time. A clock that is
    /// further behind than rounding explains is not waited for.
    pub fn run_and_rest(self, clock: impl Fn() -> Timestamp, rest: impl FnOnce(Duration)) -> Done {
        let time = if let Work::Write(job) = &*self.0 { job.time } else { None };
        let done = self.run();
        if let Some(early @ 1..Timestamp::MILLISECOND) =
            time.map(|it| it.0.saturating_sub(clock().0))
        {
            rest(Duration::from_micros(early as u64));
        }
        done
    }

    pub fn run(self) -> Done {
        Done(Box::new(match *self.0 {
            Work::Write(job) => Outcome::Write(job.run()),
            Work::Read(job) => Outcome::Read(job.run()),
            Work::Chore(chore) => Outcome::Chore(chore.run()),
            Work::Lend(job) => Outcome::Lent(job.run()),
            Work::Check(check) => Outcome::Checked(check.run()),
            Work::Recall { recall, asker, query } => {
                Outcome::Recalled(asker, recall.answer(&query))
            }
            Work::Prepare(name, proposals) => {
                proposals.prepare();
                Outcome::Prepared(name, proposals)
            }
            Work::Refill(writing) => Outcome::Refilled(writing.run()),
        }))
    }
}
