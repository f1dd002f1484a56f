//! Whether a large entry explains why the projection is stale.

use std::time::Duration;

use daybook_format::protocol::OWN_WAIT_LIMIT;
use daybook_format::{Position, Time};

use crate::driver::ONE_ENTRY_BYTES;

/// A projection that needs longer than this for the entry, and a wait limit, is slow in itself.
const LEAST_BYTES_PER_SECOND: f64 = (8 << 20) as f64;
/// The entry keeps the disk busy for a while after it has been applied.
const WRITTEN_BYTES_PER_SECOND: f64 = (32 << 20) as f64;

/// The work on the latest one, and on the entries that committed meanwhile.
#[derive(Default)]
pub(crate) struct LargeEntry {
    bytes: usize,
    /// Until then it counts as gaining.
    gains_until: Time,
    is_being_applied: bool,
    /// The commit point when it had been applied.
    held_up: Position,
}

impl LargeEntry {
    /// A part has come of an entry of this size.
    pub fn arriving(&mut self, now: Time, bytes: usize) {
        if bytes >= ONE_ENTRY_BYTES {
            let is_same_work = now.since(self.gains_until) < OWN_WAIT_LIMIT;
            self.bytes = if is_same_work { bytes.max(self.bytes) } else { bytes };
            self.gains_until = self.gains_until.max(now);
        }
    }

    /// Call [`Self::applied`] after it, with the same size.
    pub fn applying(&mut self, now: Time, bytes: usize) {
        self.arriving(now, bytes);
        self.is_being_applied = true;
    }

    pub fn applied(&mut self, now: Time, bytes: usize, commit: Position) {
        let writing = Duration::from_secs_f64(bytes as f64 / WRITTEN_BYTES_PER_SECOND);
        self.gains_until = self.gains_until.max(now + writing);
        (self.is_being_applied, self.held_up) = (false, commit);
    }

    /// The projection has applied entries after `from`.
    pub fn advanced(&mut self, now: Time, from: Position) {
        if from < self.held_up {
            self.gains_until = self.gains_until.max(now);
        }
    }

    /// The time since the last gain, unless the entry cannot explain that much `staleness`.
    pub fn since_gain(&self, now: Time, staleness: Duration) -> Option<Duration> {
        let work = Duration::from_secs_f64(self.bytes as f64 / LEAST_BYTES_PER_SECOND);
        let since = now.since(if self.is_being_applied { now } else { self.gains_until });
        (self.bytes > 0 && staleness < OWN_WAIT_LIMIT + work).then_some(since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BYTES: usize = 32 << 20;
    const SECOND: Duration = Duration::from_secs(1);

    fn at(seconds: u32) -> Time {
        Time(0) + SECOND * seconds
    }

    #[test]
    fn gains_count_until_what_the_entry_held_up_is_applied() {
        let mut entry = LargeEntry::default();
        entry.arriving(at(1), 1000);
        assert_eq!(entry.since_gain(at(1), SECOND), None);
        entry.arriving(at(1), BYTES);
        assert_eq!(entry.since_gain(at(2), SECOND), Some(SECOND));
        entry.applying(at(2), BYTES);
        assert_eq!(entry.since_gain(at(5), SECOND), Some(Duration::ZERO));
        entry.applied(at(5), BYTES, Position::new(20));
        entry.advanced(at(7), Position::new(19));
        entry.advanced(at(8), Position::new(20));
        assert_eq!(entry.since_gain(at(8), SECOND), Some(SECOND));
    }

    #[test]
    fn gains_do_not_excuse_a_projection_for_ever() {
        let mut entry = LargeEntry::default();
        entry.applying(at(1), BYTES);
        assert_eq!(entry.since_gain(at(10), SECOND * 9), None);
    }
}
