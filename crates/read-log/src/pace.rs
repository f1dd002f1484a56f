//! Keeps one role's records from filling the log's disks at the speed of its network.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_runtime::Instant;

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

/// For each allowance and role, when its bytes so far will have been paid for.
#[derive(Default)]
pub struct Pace([BTreeMap<String, Instant>; 2]);

impl Pace {
    pub fn charge(&mut self, role: &str, allowance: Allowance, bytes: usize) {
        if let Some(counted @ 1..) = bytes.checked_sub(allowance.free_bytes()) {
            let (now, roles) = (Instant::now(), &mut self.0[allowance as usize]);
            roles.retain(|_, paid| *paid > now);
            *roles.entry(role.into()).or_insert(now) += allowance.time_for(counted);
        }
    }

    /// Charges nothing, and returns false, if that would put the role past its allowance.
    pub fn charge_if_room(&mut self, role: &str, allowance: Allowance, bytes: usize) -> bool {
        let now = Instant::now();
        let paid = self.0[allowance as usize].get(role).map_or(now, |&paid| now.max(paid));
        let has_room = paid + allowance.time_for(bytes) <= now + allowance.burst();
        if has_room {
            self.charge(role, allowance, bytes);
        }
        has_room
    }

    pub fn turn_of(&self, role: &str, allowance: Allowance) -> Option<Instant> {
        let paid = self.0[allowance as usize].get(role)?;
        paid.checked_sub(allowance.burst()).filter(|&turn| turn > Instant::now())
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

    /// Expected to fail: S56 in the known issues.
    #[test]
    #[should_panic = "1.2 GB of lookups were not slowed"]
    fn open_a_role_cannot_fill_the_log_with_short_records() {
        let mut pace = Pace::default();
        (0..10_000_000).for_each(|_| pace.charge("clerk", Usual, 120));
        assert!(pace.turn_of("clerk", Usual).is_some(), "1.2 GB of lookups were not slowed");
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
