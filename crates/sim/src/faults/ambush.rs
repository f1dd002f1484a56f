//! Faults that wait for the worst moment: just after a replica votes, wins, syncs or commits,
//! or just as a projection needs its peer or its witnesses.
//!
//! Those moments last a millisecond, so faults at random times almost never meet them.

use std::time::Duration;

use daybook_format::Position;
use daybook_log::{Role, Status};
use rand::Rng;

use super::{FaultKind, Undo};
use crate::check::sql::Ledger;
use crate::profile::{pick, up_to};
use crate::world::{Event, Node, World};

/// Longer than a projection waits for its donor.
const DONOR_SILENCE: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug)]
enum Cue {
    EntersTerm,
    Stands,
    Wins,
    IsConfirmed,
    Syncs,
    Commits,
    CommitsFirstInTerm,
}

#[derive(Clone, Debug)]
pub struct Ambush {
    cue: Cue,
    /// They strike the same replica, one soon after another.
    faults: Vec<FaultKind>,
}

impl Cue {
    fn is_given(self, before: &Status, after: &Status, commit_when_elected: Position) -> bool {
        let (leads, new_term) = (after.role == Role::Leader, after.term > before.term);
        match self {
            Self::EntersTerm => new_term && after.role == Role::Follower,
            Self::Stands => new_term && after.role == Role::Candidate,
            Self::Wins => leads && before.role != Role::Leader,
            Self::IsConfirmed => after.confirmed && !before.confirmed,
            Self::Syncs => !leads && after.durable > before.durable,
            Self::Commits => leads && after.commit > before.commit,
            Self::CommitsFirstInTerm => {
                leads && after.commit > before.commit && before.commit == commit_when_elected
            }
        }
    }
}

impl World {
    pub(super) fn lay_ambush(&mut self) {
        use Cue::*;
        let cues =
            [EntersTerm, Stands, Wins, Wins, IsConfirmed, Syncs, Commits, CommitsFirstInTerm];
        let cue = pick(&mut self.rng, &cues);
        let faults = (0..self.rng.random_range(1..=3)).filter_map(|_| self.draw_fault()).collect();
        self.ambushes.push(Ambush { cue, faults });
    }

    /// Damages a projection, so that it copies a peer, which it will then stop hearing, or which cannot read.
    pub(super) fn doom_next_copy(&mut self, node: Node) -> bool {
        let Node::Projection(index) = node else { return false };
        self.projections[index].loses_donor = true;
        // Otherwise it would have replayed so short a log before the copy was under way.
        self.network.history_rates.insert(node, Default::default());
        self.flip_a_bit(node)
    }

    /// Call when a projection asks `donor` for chunks.
    pub(crate) fn spring_on_copy(&mut self, index: usize, donor: Node) {
        let is_doomed = std::mem::take(&mut self.projections[index].loses_donor);
        if !is_doomed || self.profile.faults.is_empty() {
            return;
        }
        if self.rng.random_ratio(1, 3) {
            self.strike(FaultKind::FailedReads, donor);
        } else {
            let route = (donor, Node::Projection(index));
            self.note(|| format!("FAULT {route:?} is cut in mid-copy"));
            self.network.cut.insert(route);
            self.schedule(DONOR_SILENCE, Event::Undo(Undo::Mend(vec![route])));
        }
    }

    /// Call when a projection sends records of reads to a witness. They may be those of a repeat's
    /// rows, which then wait in vain for the whole wait limit.
    pub(crate) fn spring_on_records(&mut self, index: usize) {
        let is_exposed = |ledger: &Ledger| ledger.awaits_rows_before_stored_error();
        if self.profile.faults.is_empty()
            || !self.checker.borrow().sql.as_ref().is_some_and(is_exposed)
        {
            return;
        }
        let all = (0..self.logs.len()).map(|log| (Node::Projection(index), Node::Log(log)));
        let routes = Vec::from_iter(all.filter(|&route| self.network.cut.insert(route)));
        if !routes.is_empty() {
            self.note(|| format!("FAULT {routes:?} are cut under a repeat's records"));
            self.schedule(self.profile.wait_limit * 5 / 4, Event::Undo(Undo::Mend(routes)));
        }
    }

    /// Call after each step of a replica, and before its messages leave.
    pub(crate) fn spring_ambush(&mut self, index: usize, before: &Status, after: &Status) {
        let (node, elected_at) = (Node::Log(index), &mut self.logs[index].commit_when_elected);
        if before.role != Role::Leader {
            *elected_at = after.commit;
        }
        let is_sprung = |ambush: &Ambush| ambush.cue.is_given(before, after, *elected_at);
        let Some(sprung) = self.ambushes.iter().position(is_sprung) else { return };
        let reach = self.profile.disk_time + self.profile.weather.latency;
        let mut delay = Duration::ZERO;
        for kind in self.ambushes.remove(sprung).faults {
            if self.rng.random() {
                delay += up_to(&mut self.rng, reach * 2);
            }
            if delay.is_zero() && kind != FaultKind::HandOver {
                self.strike(kind, node);
            } else {
                self.schedule(delay, Event::Strike(kind, node));
            }
        }
    }
}
