//! The budget for background work, as a projection's threads share it.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use daybook_format::Time;
use daybook_lock::Mutex;
use daybook_store::Store;
use rustix::time::{ClockId, clock_gettime};

use super::budget::{Budget, Demand, Spent, Work};
use crate::clock;

/// With fewer writes waiting than this, a projection is not crowded.
const CROWD: usize = 24;
/// A burst lasts this long after the crowd, which thins for moments.
const BURST_TAIL: Duration = Duration::from_millis(500);

/// A process runs one projection.
static IS_CROWDED: AtomicBool = AtomicBool::new(false);

pub(super) fn is_crowded() -> bool {
    IS_CROWDED.load(Relaxed)
}

/// For projections that share a disk. While they are crowded, each syncs its read log on the same
/// beat of the machine's clock, so that one flush of the disk serves them all.
pub(super) fn wait_for_neighbours() {
    const BEAT_MICROS: u128 = 3000;
    if is_crowded() {
        let now = Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default();
        sleep(Duration::from_micros((BEAT_MICROS - now.as_micros() % BEAT_MICROS) as u64));
    }
}

/// Threads that serve clients use only the atomics, so they never wait for one of low priority.
pub(crate) struct Pace {
    store: Store,
    budget: Mutex<Budget>,
    /// These are in microseconds.
    burst_ends: AtomicU64,
    uncompared: AtomicU64,
    put_off: [AtomicU64; 4],
}

impl Pace {
    pub(super) fn new(store: Store, compare_percent: u8) -> Self {
        let (burst_ends, uncompared, put_off) = Default::default();
        let budget = Mutex::new(Budget::new(compare_percent));
        Self { store, budget, burst_ends, uncompared, put_off }
    }

    /// Call it on each tick.
    pub(super) fn note_pending_writes(&self, pending: usize) {
        IS_CROWDED.store(pending >= CROWD, Relaxed);
        if pending >= CROWD {
            self.burst_ends.store((clock::time() + BURST_TAIL).0, Relaxed);
        }
    }

    pub(super) fn note_uncompared(&self, waited: Duration) {
        self.uncompared.store(waited.as_micros() as u64, Relaxed);
    }

    pub fn is_burst(&self) -> bool {
        clock::time() < Time(self.burst_ends.load(Relaxed))
    }

    /// How long the oldest entry that has not been compared has waited.
    pub fn uncompared(&self) -> Duration {
        Duration::from_micros(self.uncompared.load(Relaxed))
    }

    pub fn put_off(&self, work: Work) -> Duration {
        Duration::from_micros(self.put_off[work as usize].load(Relaxed))
    }

    pub(super) fn due(&self, work: Work) -> Time {
        self.budget.lock().due(work)
    }

    /// Counts a step that has just ended, and returns the rest before the next.
    pub(super) fn charge(&self, work: Work, spent: Spent) -> Duration {
        let (is_burst, uncompared, now) = (self.is_burst(), self.uncompared(), clock::time());
        let demand = Demand { is_burst, runs: self.store.runs(), uncompared };
        self.change(work, |budget| budget.charge(now, work, spent, demand));
        self.due(work).since(now)
    }

    /// `work` has nothing left to do.
    pub(super) fn settle(&self, work: Work) {
        self.change(work, |budget| budget.settle(work));
    }

    fn change(&self, work: Work, change: impl FnOnce(&mut Budget)) {
        let mut budget = self.budget.lock();
        change(&mut budget);
        self.put_off[work as usize].store(budget.put_off(work).as_micros() as u64, Relaxed);
    }
}
