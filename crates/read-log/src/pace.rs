//! Keeps one role's records from filling the log's disks at the speed of its network.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_catalog::ReadRate;
use daybook_runtime::Instant;

/// A role with a [`ReadRate`] may be this far ahead of it.
const READS_BURST: Duration = Duration::from_secs(1);

/// What a role's records may add to the log, through one projection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Allowance {
    #[default]
    Usual,
    /// For a role that holds no privilege on any table or view, and so has no row to look at.
    Ungranted,
}

impl Allowance {
    /// This much of each record is not counted, so lookups are never slowed. A text counts only
    /// in the first record of a batch that has it.
    pub fn free_bytes(self) -> usize {
        match self {
            Self::Usual => 128,
            Self::Ungranted => 0,
        }
    }

    fn time_for(self, bytes: usize) -> Duration {
        let bytes_per_second = match self {
            Self::Usual => 4 << 20,
            Self::Ungranted => 16 << 10,
        };
        Duration::from_secs_f64(bytes as f64 / f64::from(bytes_per_second))
    }

    /// A role may be this far ahead of its pace.
    fn burst(self) -> Duration {
        self.time_for(match self {
            Self::Usual => 64 << 20,
            Self::Ungranted => 8 << 20,
        })
    }
}

/// For each role, when what it has used so far will have been paid for.
#[derive(Default)]
struct Debts(BTreeMap<String, Instant>);

impl Debts {
    fn add(&mut self, role: &str, cost: Duration) {
        let now = Instant::now();
        self.0.retain(|_, paid| *paid > now);
        *self.0.entry(role.into()).or_insert(now) += cost;
    }

    /// When the role will be no more than `burst` ahead, unless it is now.
    fn turn_of(&self, role: &str, burst: Duration) -> Option<Instant> {
        self.0.get(role)?.checked_sub(burst).filter(|&turn| turn > Instant::now())
    }
}

#[derive(Default)]
pub struct Pace {
    /// For each allowance.
    bytes: [Debts; 2],
    reads: Debts,
}

impl Pace {
    pub fn count_read(&mut self, role: &str, ReadRate(rate): ReadRate) {
        self.reads.add(role, Duration::from_secs(1) / rate.get());
    }

    pub fn turn_to_read(&self, role: &str) -> Option<Instant> {
        self.reads.turn_of(role, READS_BURST)
    }

    pub fn charge(&mut self, role: &str, allowance: Allowance, bytes: usize) {
        if let Some(counted @ 1..) = bytes.checked_sub(allowance.free_bytes()) {
            self.bytes[allowance as usize].add(role, allowance.time_for(counted));
        }
    }

    /// Charges nothing, and returns false, if that would put the role past its allowance.
    pub fn charge_if_room(&mut self, role: &str, allowance: Allowance, bytes: usize) -> bool {
        let now = Instant::now();
        let paid = self.bytes[allowance as usize].0.get(role).map_or(now, |&paid| now.max(paid));
        let has_room = paid + allowance.time_for(bytes) <= now + allowance.burst();
        if has_room {
            self.charge(role, allowance, bytes);
        }
        has_room
    }

    pub fn turn_of(&self, role: &str, allowance: Allowance) -> Option<Instant> {
        self.bytes[allowance as usize].turn_of(role, allowance.burst())
    }
}

#[cfg(test)]
mod tests {
    use super::Allowance::{Ungranted, Usual};
    use super::*;

    #[test]
    fn only_the_role_with_many_long_records_waits() {
        let mut pace = Pace::default();
        (0..1_000_000).for_each(|_| pace.charge("short", Usual, Usual.free_bytes()));
        (0..500).for_each(|_| pace.charge("few", Usual, 128 << 10));
        (0..100_000).for_each(|_| pace.charge("many", Usual, 128 << 10));
        assert_eq!((pace.turn_of("short", Usual), pace.turn_of("few", Usual)), (None, None));
        assert!(pace.turn_of("many", Usual).unwrap() > Instant::now() + Duration::from_secs(2000));
    }

    #[test]
    fn a_capped_role_waits_for_each_record_beyond_a_seconds_worth() {
        let (mut pace, rate) = (Pace::default(), ReadRate::parse("10").unwrap().unwrap());
        (0..10).for_each(|_| pace.count_read("clerk", rate));
        assert_eq!(pace.turn_to_read("clerk"), None);
        (0..10_000).for_each(|_| pace.count_read("clerk", rate));
        let wait = pace.turn_to_read("clerk").unwrap() - Instant::now();
        assert!((900..=1000).contains(&wait.as_secs()), "{wait:?}");
        assert_eq!(pace.turn_to_read("nurse"), None);
    }

    #[test]
    fn what_has_no_room_costs_nothing() {
        let mut pace = Pace::default();
        let taken = [9, 5, 5, 2].map(|mib| pace.charge_if_room("guest", Ungranted, mib << 20));
        assert_eq!((taken, pace.turn_of("guest", Ungranted)), ([false, true, false, true], None));
    }

    #[test]
    fn short_records_count_against_a_role_until_it_is_granted_something() {
        let mut pace = Pace::default();
        (0..1_000_000).for_each(|_| pace.charge("guest", Ungranted, 20));
        assert!(pace.turn_of("guest", Ungranted).is_some());
        assert_eq!(pace.turn_of("guest", Usual), None);
    }
}
