//! The right answers, and the checks against them. One checker to a file.

mod clocks;
mod leaders;
mod log;
mod model;
mod projections;
mod records;
pub mod sql;
mod transactions;
mod tree;

use std::collections::BTreeMap;

use daybook_format::{Entry, Kind, LogId, Position, Time, Timestamp};
use daybook_log::Replica;
use daybook_projection::Status;

use crate::caches::FailedFetches;
use crate::profile::Profile;
pub use log::expect_on_disk;
pub use model::{Model, Row};

/// How many entries there are, up to this one.
pub fn count_to(position: Position) -> usize {
    position.get().checked_sub(Position::ORIGIN.get()).expect("a position below the origin")
        as usize
}

/// So many entries earlier, or the origin.
pub fn before(position: Position, entries: u64) -> Position {
    Position::ORIGIN.plus(position.since(Position::ORIGIN).saturating_sub(entries))
}

pub struct Checker {
    pub log: log::CommittedLog,
    leaders: leaders::Leaders,
    pub clocks: clocks::Clocks,
    pub model: Model,
    pub tree: tree::TrueTree,
    pub transactions: transactions::Transactions,
    pub projections: projections::Projections,
    pub records: records::Records,
    /// In a run with SQL, it takes the place of `transactions` and of the numbered records.
    pub sql: Option<sql::Ledger>,
    /// A horizon that a client has been told is in force on every projection.
    pub horizon_everywhere: Position,
    /// Whether there are caches, and faults that may fail their fetches.
    pub may_fail_fetches: bool,
    pub failed_fetches: FailedFetches,
    /// How many requests ended in each way.
    pub outcomes: BTreeMap<&'static str, u64>,
    /// When each position committed, from position 1.
    committed_at: Vec<Time>,
}

impl Checker {
    pub fn new(profile: &Profile) -> Self {
        Self {
            log: log::CommittedLog::new(profile.logs),
            leaders: leaders::Leaders::default(),
            clocks: clocks::Clocks::new(profile.logs),
            model: Model::default(),
            tree: tree::TrueTree::default(),
            transactions: transactions::Transactions::default(),
            projections: projections::Projections::default(),
            records: records::Records::default(),
            sql: profile.sql.as_ref().map(|it| sql::Ledger::new(!profile.faults.is_empty(), it)),
            horizon_everywhere: Position::ORIGIN,
            may_fail_fetches: profile.has_caches && !profile.faults.is_empty(),
            failed_fetches: FailedFetches::default(),
            outcomes: BTreeMap::new(),
            committed_at: Vec::new(),
        }
    }

    pub fn commit(&self) -> Position {
        self.log.commit().position
    }

    /// What the commit point was at an earlier time.
    pub fn commit_at(&self, time: Time) -> Position {
        Position::ORIGIN.plus(self.committed_at.partition_point(|&at| at <= time) as u64)
    }

    /// Call after each step of a replica, before anything that it sent arrives.
    /// `wall` is what its clock shows.
    pub fn observe_replica(
        &mut self,
        id: LogId,
        replica: &Replica,
        status: &daybook_log::Status,
        (now, wall): (Time, Timestamp),
    ) {
        let mut committed_term = None;
        for bytes in self.log.observe(id, replica) {
            let entry = Entry::decode(&bytes).expect("a committed entry decodes");
            let is_of_records = entry.body.label.reason == crate::witnesses::REASON;
            if let Some(ledger) = &mut self.sql {
                ledger.committed(&entry);
                if is_of_records {
                    let sealed = self.records.follow_streams(&entry);
                    let is_lost = sealed.iter().any(|it| self.records.born_lost.contains(it));
                    ledger.reads.committed(&entry, self.records.open.values(), is_lost);
                }
            } else if is_of_records {
                self.records.committed(&entry);
            } else if matches!(entry.header.kind, Kind::Transaction { .. })
                && ![crate::archives::REASON, daybook_snapshots::LABEL]
                    .contains(&entry.body.label.reason)
            {
                self.transactions.committed(&entry, &self.model);
            }
            self.model.apply(&entry);
            self.tree.push(&bytes);
            self.committed_at.push(now);
            committed_term = Some(entry.header.term);
        }
        self.leaders.observe(id, replica, status, committed_term);
        self.clocks.note_round_trips(|peer| replica.clock_round_trip(peer));
        self.clocks.observe(id, now, wall, self.log.latest_time);
    }

    /// Call after each step of a projection.
    pub fn observe_projection(&mut self, index: usize, status: &Status) {
        self.projections.observe(index, status, &self.log);
    }
}
