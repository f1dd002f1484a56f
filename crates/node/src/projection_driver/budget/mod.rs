//! One budget for the work that can wait: merging, comparing and scrubbing.
//!
//! In a burst of clients, all of it shares a small part of one core. Each kind takes more as its
//! backlog nears its bound, and hurries once the burst is over. Flushing and applying are no part
//! of this. Work yields by resting between steps, when it holds no lock that a client could need.
//!
//! Nothing here has a clock or a thread. `journal/background-budget.md` has the measurements.

#[cfg(test)]
mod tests;

use std::ops::Range;
use std::time::Duration;

use daybook_format::Time;

/// Of one core, for all the work that yields.
const BURST_SHARE: f64 = 0.03;
/// So that work soon notices that a burst has ended, or that its backlog has grown.
const LONGEST_REST: Duration = Duration::from_secs(2);

/// Merging takes more of a core as the runs rise through this range. Every run slows lookups.
const RUNS: Range<f64> = 32.0..128.0;
/// The same for comparing, by the seconds that a new entry has waited. The promise is 60.
/// A steady load stays as far behind as it takes to earn the share that it needs.
const UNCOMPARED: Range<f64> = 2.0..12.0;
/// The same for any work, by the seconds that it has been put off.
const PUT_OFF: Range<f64> = 60.0..300.0;

/// New entries yield only to this much of a burst. They cost more once their runs have been merged.
const NEWS_YIELD_FOR: Duration = Duration::from_secs(10);

/// The most that being put off earns merging. It keeps a cleanup going through an endless burst.
const OVERDUE_MERGE_SHARE: f64 = 0.25;
/// The most that their wait earns new entries.
const OVERDUE_NEWS_SHARE: f64 = 0.5;
/// Outside a burst, new entries get this many times the share of a pass over old rows.
const SHARES_FOR_NEWS: f64 = 4.0;
/// A step of a scrub reads a megabyte, so this makes about 10 MB a second.
const SCRUB_REST: Duration = Duration::from_millis(100);
/// A merge's waits count many times over, since they show that the disk or the cores are needed elsewhere.
const WAITING_WEIGHT: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Work {
    Merge,
    CompareNew,
    CompareOld,
    Scrub,
}

/// A step's time.
#[derive(Clone, Copy, Default)]
pub(super) struct Spent {
    pub working: Duration,
    /// For the disk, or for a core.
    pub waiting: Duration,
}

/// What the projection faces as a step ends.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Demand {
    pub is_burst: bool,
    pub runs: usize,
    /// How long the oldest entry that has not been compared has waited.
    pub uncompared: Duration,
}

#[derive(Clone, Copy, Default)]
struct Account {
    /// No step starts before this.
    due: Time,
    /// How much longer it has rested than it would have without bursts.
    /// Invariant: at most the end of [`PUT_OFF`].
    put_off: Duration,
}

pub(super) struct Budget {
    /// Of one core, for a pass of the comparison.
    compare_share: f64,
    /// When the steps taken out of [`BURST_SHARE`] will have been earned.
    earned_at: Time,
    burst_began: Option<Time>,
    accounts: [Account; 4],
}

/// Where `value` is in `range`, from 0 to 1.
fn ramp(value: f64, range: Range<f64>) -> f64 {
    ((value - range.start) / (range.end - range.start)).clamp(0.0, 1.0)
}

/// The rest that leaves `worked` as this share of the time, up to the longest.
pub(super) fn rest_after(worked: Duration, share: f64) -> Duration {
    let seconds = worked.as_secs_f64() * (1.0 / share.clamp(1e-9, 1.0) - 1.0);
    Duration::from_secs_f64(seconds.min(LONGEST_REST.as_secs_f64()))
}

impl Budget {
    pub fn new(compare_percent: u8) -> Self {
        let (earned_at, burst_began, accounts) = Default::default();
        Self { compare_share: f64::from(compare_percent) / 100.0, earned_at, burst_began, accounts }
    }

    /// When the next step of `work` may start.
    pub fn due(&self, work: Work) -> Time {
        self.accounts[work as usize].due
    }

    pub fn put_off(&self, work: Work) -> Duration {
        self.accounts[work as usize].put_off
    }

    /// `work` has nothing left to do, so nothing of it is put off.
    pub fn settle(&mut self, work: Work) {
        self.accounts[work as usize].put_off = Duration::ZERO;
    }

    /// Counts a step that ended `now`. One that was taken for a peer may have come before it was due.
    pub fn charge(&mut self, now: Time, work: Work, spent: Spent, demand: Demand) {
        let Account { due, put_off } = self.accounts[work as usize];
        let usual = self.usual_rest(work, spent.working);
        let (start, latest) = (due.max(now), now + LONGEST_REST);
        self.burst_began = demand.is_burst.then(|| self.burst_began.unwrap_or(now));
        let is_brief = self.burst_began.is_some_and(|began| now.since(began) <= NEWS_YIELD_FOR);
        let excused = if is_brief { NEWS_YIELD_FOR } else { Duration::ZERO };
        let demand = Demand { uncompared: demand.uncompared.saturating_sub(excused), ..demand };
        let needed = self.needed_rest(work, spent, demand, usual);
        let rest = match self.burst_began {
            // What was put off is made up at twice the usual pace.
            None => usual - put_off.min(usual / 2),
            Some(_) if work == Work::CompareNew && !is_brief => usual,
            Some(_) => {
                let earned_at = self.earned_at.max(now) + spent.working.div_f64(BURST_SHARE);
                let turn = earned_at.min(latest).since(start).max(usual);
                if turn < needed {
                    self.earned_at = earned_at.min(latest);
                }
                turn
            }
        };
        let rest = rest.min(needed);
        let put_off = (put_off + rest).saturating_sub(usual);
        self.accounts[work as usize] = Account {
            due: (start + rest).min(latest),
            put_off: put_off.min(Duration::from_secs_f64(PUT_OFF.end)),
        };
    }

    /// The rest after a step when there is no burst, and no backlog.
    fn usual_rest(&self, work: Work, worked: Duration) -> Duration {
        match work {
            Work::Merge => Duration::ZERO,
            Work::CompareNew => rest_after(worked, SHARES_FOR_NEWS * self.compare_share),
            Work::CompareOld => rest_after(worked, self.compare_share),
            Work::Scrub => SCRUB_REST,
        }
    }

    /// The longest rest that the backlog of `work` allows.
    fn needed_rest(&self, work: Work, spent: Spent, demand: Demand, usual: Duration) -> Duration {
        let overdue = ramp(self.put_off(work).as_secs_f64(), PUT_OFF);
        let rest = match work {
            Work::Merge => {
                let share = ramp(demand.runs as f64, RUNS).max(overdue * OVERDUE_MERGE_SHARE);
                (share > 0.0)
                    .then(|| rest_after(spent.working + WAITING_WEIGHT * spent.waiting, share))
            }
            Work::CompareNew => {
                let most = OVERDUE_NEWS_SHARE.max(SHARES_FOR_NEWS * self.compare_share);
                let share = ramp(demand.uncompared.as_secs_f64(), UNCOMPARED) * most;
                (share > 0.0).then(|| rest_after(spent.working, share))
            }
            Work::CompareOld | Work::Scrub => {
                (overdue > 0.0).then(|| usual + rest_after(usual, overdue))
            }
        };
        rest.unwrap_or(Duration::MAX)
    }
}
