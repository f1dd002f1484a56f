//! Archived runs in which three projections take snapshots and delete them, and the others cache.
//!
//! - `node` drives each process's production code, and `reach` is a cache's way to the others.
//! - `check` knows which snapshots must be whole, and `fetches` which fetches may fail.

mod check;
mod fetches;
mod node;
mod reach;

use std::ops::Range;
use std::time::Duration;

use daybook_archive::snapshot::{Register, Registry};
use daybook_format::KeyRange;
use daybook_projection::ReadAt;
use daybook_snapshots::InLog;
use rand::Rng;

pub use check::Contents;
pub use fetches::FailedFetches;
pub use node::SnapshotNode;

use crate::faults::FaultKind;
use crate::profile::{Profile, millis, pick, up_to};
use crate::workload::{Pace, Question};
use crate::world::{CLUSTER, Event, Node, Weather, World};

pub const CACHED_SEEDS: Range<u64> = 5_000_000_000_000..6_000_000_000_000;
/// Later projections cache.
const FULL: usize = 3;
/// Turns, leases and graces last for half a minute, so their clock runs this much faster.
const HASTE: u32 = 20;
/// Well past the time that a snapshot takes to be retired and deleted.
const LONGEST_READ: Duration = Duration::from_secs(8);

impl Profile {
    pub fn cached(rng: &mut impl Rng) -> Self {
        let mut profile = Self {
            has_caches: true,
            projections: pick(rng, &[4, 5]),
            retained: pick(rng, &[1000, 4000]),
            request_gap: millis(rng, &[5, 10, 20]),
            duration: millis(rng, &[8000, 12_000]),
            ..Self::archived(rng)
        };
        // No fetch may fail in these, however long its reader has taken.
        if rng.random_ratio(1, 5) || profile.faults.is_empty() {
            (profile.faults, profile.weather) = (Vec::new(), Weather::CALM);
        }
        profile
    }

    pub fn caches(&self, index: usize) -> bool {
        self.has_caches && index >= FULL
    }
}

impl World {
    /// Everything about snapshots happens in the projections' ticks.
    pub fn tick_snapshots(&mut self, index: usize) {
        if !self.profile.has_caches {
            return;
        }
        self.step_snapshots(index);
        self.check_snapshots(index);
        if (self.loaded || self.profile.sql.is_some()) && self.rng.random_ratio(1, 200) {
            self.ask_for_snapshots(index);
        }
        if self.loaded && self.profile.caches(index) && self.rng.random_ratio(1, 100) {
            let (step, pause) = (self.rng.random_range(0..2), up_to(&mut self.rng, LONGEST_READ));
            let question = Question::History(KeyRange::all());
            self.read(index, ReadAt::Fresh, question, Pace::PauseAt { step, pause });
        }
        if self.has_advance(index) && self.rng.random_ratio(1, 100) {
            let kind =
                pick(&mut self.rng, &[FaultKind::Kill, FaultKind::Pause, FaultKind::Isolate]);
            for lender in (0..FULL).map(Node::Projection) {
                let after = up_to(&mut self.rng, Duration::from_millis(300));
                self.schedule(after, Event::Strike(kind, lender));
            }
        }
    }

    fn ask_for_snapshots(&mut self, index: usize) {
        let commit = self.checker.borrow().commit();
        for place in self.listed_at(commit) {
            self.spawn(index, |projection, _| async move {
                if let Some(registry) = InLog::new(&projection, CLUSTER, &place.to_string()) {
                    let request = |it: &mut Register, applied| {
                        it.request(applied);
                        Some(())
                    };
                    _ = registry.change(request).await;
                }
            });
        }
    }
}
