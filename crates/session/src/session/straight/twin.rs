//! A copy of a plain session, on which the general path shadows a pass: see [`crate::twin`].

use std::sync::atomic::Ordering::Relaxed;

use daybook_projection::Rehearsal;

use super::{Handover, Proposed};
use crate::{Replaces, Session};

impl Session {
    /// Call before the pass. The twin has only the statements with these names.
    pub fn twin<'a>(&self, names: impl Iterator<Item = &'a str>) -> Self {
        let mut twin = Self::new(self.caller().twin(), self.settings().clone());
        (twin.scopes, twin.baseline) = (self.scopes.clone(), self.baseline.clone());
        (twin.reported, twin.guest) = (self.reported.clone(), self.guest.twin());
        (twin.positions, twin.jobs) = (self.positions, self.jobs);
        twin.last_write.clone_from(&self.last_write);
        for name in names {
            twin.replace_statement(name, self.statements.get(name).cloned());
        }
        twin
    }

    /// Gives a twin the snapshot and the clock of a pass. `None` if two runs may rightly differ.
    pub fn rehearse(&mut self, proposed: &Proposed) -> Option<Rehearsal> {
        let proposal = proposed.proposal.as_ref().filter(|_| proposed.is_comparable)?;
        let (first, rehearsal) = proposal.rehearsal();
        (self.handover, self.began) = (Some(Handover::Try(first)), proposed.began);
        Some(rehearsal)
    }

    /// The records of reads that it has made since it had or became a twin. It keeps no more.
    pub fn take_records(&self) -> Vec<String> {
        self.caller().take_records()
    }

    /// What a request has left for the next, in words that can be compared with its twin's.
    pub fn describe_state(&self) -> [String; 5] {
        let owed = (self.untold.of(Replaces::Output), self.caller().is_owed_outcome.load(Relaxed));
        [
            format!("{:?}", (&self.state, self.began, self.jobs, self.is_last_held)),
            format!("{:?}", self.scopes),
            format!("{:?}", self.positions),
            format!("{:?}", self.last_write),
            format!("{owed:?}"),
        ]
    }
}
