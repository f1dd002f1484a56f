//! The right answers, and the checks against them. One checker to a file.

mod log;
mod model;
mod projections;
mod transactions;

use daybook_format::{Entry, Kind, LogId, Position};
use daybook_log::Replica;
use daybook_projection::Status;

use crate::profile::Profile;
pub use model::{Model, Row};

pub struct Checker {
    pub log: log::CommittedLog,
    pub model: Model,
    pub transactions: transactions::Transactions,
    pub projections: projections::Projections,
    /// A horizon that a client has been told is in force on every projection.
    pub horizon_everywhere: Position,
    /// How many reads were answered and checked.
    pub answers: u64,
}

impl Checker {
    pub fn new(profile: &Profile) -> Self {
        Self {
            log: log::CommittedLog::new(profile.logs),
            model: Model::default(),
            transactions: transactions::Transactions::default(),
            projections: projections::Projections::new(profile.projections),
            horizon_everywhere: Position::ORIGIN,
            answers: 0,
        }
    }

    pub fn commit(&self) -> Position {
        self.log.commit().position
    }

    /// Call after each step of a replica, before anything that it sent arrives.
    pub fn observe_replica(&mut self, id: LogId, replica: &Replica) {
        for bytes in self.log.observe(id, replica) {
            let entry = Entry::decode(&bytes).expect("a committed entry decodes");
            if matches!(entry.header.kind, Kind::Transaction { .. }) {
                self.transactions.committed(&entry, &self.model);
            }
            self.model.apply(&entry);
        }
    }

    /// Call after each step of a projection.
    pub fn observe_projection(&mut self, index: usize, status: &Status) {
        self.projections.observe(index, status, &self.log);
    }
}
