//! The apply rate: `A` in the bound on catching up.

use std::ops::Range;
use std::time::Duration;

use daybook_format::Time;

const LONGEST_GAP: Duration = Duration::from_secs(1);
/// It forgets what is older than about this, even while the projection is behind.
const LONGEST_CATCH_UP: Duration = Duration::from_secs(60);

/// What comes after a stretch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Next {
    Nothing,
    /// The source has more.
    Awaited,
    /// More has come, or the store is full. Any pause is this projection's own.
    Due,
}

/// Entries applied for each second of this projection's own work, which includes making room in the
/// store. Waits for the log are no part of it, since they are what the bound is to limit. It covers
/// about the last such second, or all of a catch-up.
#[derive(Default)]
pub(crate) struct ApplyRate {
    entries: u64,
    busy: Duration,
    due_since: Option<Time>,
}

impl ApplyRate {
    pub(super) fn record(&mut self, entries: usize, applying: Range<Time>, next: Next) {
        // A longer gap is a fault or a rebuild, and says nothing of the rate after it.
        let paused = self.due_since.map(|since| applying.start.since(since));
        let busy = LONGEST_GAP.min(applying.end.since(applying.start) + paused.unwrap_or_default());
        self.due_since = (next == Next::Due).then_some(applying.end);
        let memory = if next == Next::Nothing { Duration::from_secs(1) } else { LONGEST_CATCH_UP };
        if self.busy > memory {
            (self.entries, self.busy) = (self.entries / 2, self.busy / 2);
        }
        self.entries += entries as u64;
        self.busy += busy;
    }

    pub fn per_second(&self) -> u64 {
        (u128::from(self.entries) * 1_000_000).checked_div(self.busy.as_micros()).unwrap_or(0)
            as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_own_pauses_lower_the_rate() {
        let rate = |next| {
            let mut rate = ApplyRate::default();
            rate.record(100, Time(0)..Time(1000), next);
            rate.record(100, Time(3000)..Time(4000), Next::Nothing);
            rate.per_second()
        };
        assert_eq!([Next::Nothing, Next::Awaited, Next::Due].map(rate), [100_000, 100_000, 50_000]);
    }
}
