//! Keeps one role's long records from filling the log's disks at the speed of its network.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_runtime::Instant;

/// This much of each record is not counted, so ordinary reads are never slowed.
pub const FREE_BYTES: usize = 1 << 10;
const BYTES_PER_SECOND: f64 = (4 << 20) as f64;
/// A role may be this far ahead of that pace.
const BURST: Duration = Duration::from_secs(16);

/// For each role, when its bytes so far will have been paid for.
#[derive(Default)]
pub struct Pace(BTreeMap<String, Instant>);

impl Pace {
    pub fn charge(&mut self, role: &str, bytes: usize) {
        if bytes > FREE_BYTES {
            let now = Instant::now();
            self.0.retain(|_, paid| *paid > now);
            let cost = Duration::from_secs_f64((bytes - FREE_BYTES) as f64 / BYTES_PER_SECOND);
            *self.0.entry(role.into()).or_insert(now) += cost;
        }
    }

    pub fn turn_of(&self, role: &str) -> Option<Instant> {
        self.0.get(role)?.checked_sub(BURST).filter(|&turn| turn > Instant::now())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_role_with_many_long_records_waits() {
        let mut pace = Pace::default();
        (0..1_000_000).for_each(|_| pace.charge("short", FREE_BYTES));
        (0..500).for_each(|_| pace.charge("few", 128 << 10));
        (0..100_000).for_each(|_| pace.charge("many", 128 << 10));
        assert_eq!((pace.turn_of("short"), pace.turn_of("few")), (None, None));
        assert!(pace.turn_of("many").unwrap() > Instant::now() + Duration::from_secs(2000));
    }
}
