//! The locked rows that one proposal has met.

use std::time::Duration;

use daybook_format::Time;

const MAX_NAMED_WAITS: usize = 8;
/// The rest of the wait limit must cover the present wait, and then one for every holder.
const NAMED_SHARE_OF_LIMIT: u32 = 10;

#[derive(Default)]
pub(super) struct Held {
    /// The writes that it has been refused for.
    pub writes: Vec<u32>,
    since: Option<Time>,
    /// If so, it might never find its rows all free, and must keep new lockers out.
    pub is_among_busy_lockers: bool,
}

impl Held {
    pub fn note_refusal(&mut self, write: u32, now: Time, wait_limit: Duration) {
        self.writes.push(write);
        let waited = now.since(*self.since.get_or_insert(now));
        self.is_among_busy_lockers =
            self.writes.len() > MAX_NAMED_WAITS || waited > wait_limit / NAMED_SHARE_OF_LIMIT;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many rows it waits for one at a time, if each wait takes `wait_ms`.
    fn named_waits(wait_ms: u64) -> usize {
        let mut held = Held::default();
        let is_named = |refusal: &u64| {
            held.note_refusal(0, Time(refusal * wait_ms * 1000), Duration::from_secs(5));
            !held.is_among_busy_lockers
        };
        (0..).take_while(is_named).count()
    }

    #[test]
    fn long_waits_for_single_rows_leave_time_to_wait_for_all_of_them() {
        assert_eq!([2000, 800, 300, 1].map(named_waits), [1, 1, 2, 8]);
    }
}
