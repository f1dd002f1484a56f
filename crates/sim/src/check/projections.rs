//! A projection's visible and durable positions are committed, have the log's hash, and never
//! move backward.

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
}

pub struct Projections(Vec<Seen>);

impl Projections {
    pub fn new(projections: u16) -> Self {
        Self(vec![Seen::default(); usize::from(projections)])
    }

    pub fn disk_replaced(&mut self, index: usize) {
        self.0[index].durable = Position::ORIGIN;
    }

    pub fn damage(&mut self, index: usize) {
        self.0[index].damaged = true;
    }

    pub fn was_damaged(&self, index: usize) -> bool {
        self.0[index].damaged
    }

    pub fn observe(&mut self, index: usize, status: &Status, log: &CommittedLog) {
        let (seen, name) = (&mut self.0[index], index + 1);
        if let State::Failed(failure) = &status.state {
            panic!("proj{name} stopped: {failure}");
        }
        log.expect(status.durable, || format!("proj{name}'s durable position"));
        let (old, new) = (seen.durable, status.durable.position);
        assert!(
            old <= new || seen.damaged,
            "proj{name}'s durable position fell from {old} to {new}"
        );
        seen.durable = new;
        if let Some(applied) = status.applied {
            log.expect(applied, || format!("proj{name}'s applied position"));
            let (old, new) = (seen.visible, applied.position);
            assert!(old <= new, "proj{name}'s visible position fell from {old} to {new}");
            seen.visible = new;
        }
    }
}
