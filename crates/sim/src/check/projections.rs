//! A projection's visible and durable positions are committed, have the log's hash, and never
//! move backward.

use std::collections::BTreeMap;

use daybook_format::Position;
use daybook_projection::{State, Status};

use super::log::CommittedLog;

#[derive(Clone, Copy, Default)]
struct Seen {
    /// Kept across restarts and lost disks alike.
    visible: Position,
    durable: Position,
    /// Its disk has been given wrong bytes at some time.
    damaged: bool,
    /// Its disk holds a history that is not the log's.
    foreign: bool,
}

#[derive(Default)]
pub struct Projections(BTreeMap<usize, Seen>);

impl Projections {
    pub fn disk_replaced(&mut self, index: usize) {
        let seen = self.0.entry(index).or_default();
        (seen.durable, seen.foreign) = (Position::ORIGIN, false);
    }

    pub fn damage(&mut self, index: usize) {
        self.0.entry(index).or_default().damaged = true;
    }

    /// From now until its disk is replaced, it must show nothing, and may stop.
    pub fn expect_refusal(&mut self, index: usize) {
        self.0.entry(index).or_default().foreign = true;
    }

    pub fn was_damaged(&self, index: usize) -> bool {
        self.0.get(&index).is_some_and(|seen| seen.damaged)
    }

    pub fn observe(&mut self, index: usize, status: &Status, log: &CommittedLog) {
        let (seen, name) = (self.0.entry(index).or_default(), index + 1);
        if seen.foreign {
            return assert!(status.applied.is_none(), "proj{name} serves another history");
        }
        if let State::Failed(failure) = &status.state {
            panic!("proj{name} stopped: {failure}");
        }
        if let Some(durable) = status.durable {
            log.expect(durable, || format!("proj{name}'s durable position"));
            let (old, new) = (seen.durable, durable.position);
            assert!(old <= new, "proj{name}'s durable position fell from {old} to {new}");
            seen.durable = new;
        } else {
            assert!(status.applied.is_none(), "proj{name} serves with no durable position");
        }
        if let Some(applied) = status.applied {
            log.expect(applied, || format!("proj{name}'s applied position"));
            let (old, new) = (seen.visible, applied.position);
            assert!(old <= new, "proj{name}'s visible position fell from {old} to {new}");
            seen.visible = new;
        }
    }
}
