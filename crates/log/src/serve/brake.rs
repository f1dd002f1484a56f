//! Holding back bulk proposals, so that they do not outrun a projection that has writers.

use std::time::Duration;

use daybook_format::Time;
use daybook_format::protocol::BEHIND_LIFE;

/// A link that has been held for this long is let through for [`RESPITE`], whoever is behind.
const LONGEST_HOLD: Duration = Duration::from_secs(1);
const RESPITE: Duration = Duration::from_millis(200);

/// One link's part: what it has asked of the others, and what it has had to bear from them.
#[derive(Debug, Default)]
pub struct Brake {
    asks_until: Time,
    held_since: Option<Time>,
    free_until: Time,
}

impl Brake {
    pub fn ask(&mut self, now: Time) {
        self.asks_until = now + BEHIND_LIFE;
    }

    /// Whether to refuse a bulk proposal of this link, given the other links' brakes.
    pub fn holds<'a>(&mut self, now: Time, mut others: impl Iterator<Item = &'a Self>) -> bool {
        if now < self.free_until || !others.any(|other| now < other.asks_until) {
            self.held_since = None;
        } else if now.since(*self.held_since.get_or_insert(now)) >= LONGEST_HOLD {
            (self.held_since, self.free_until) = (None, now + RESPITE);
        }
        self.held_since.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The tenths of a second in which a link is held, if another asks in the first `requests`.
    fn held(requests: u64) -> Vec<u64> {
        let (mut own, mut other) = (Brake::default(), Brake::default());
        let is_held = |&tenth: &u64| {
            let now = Time(tenth * 100_000);
            if tenth < requests {
                other.ask(now);
            }
            own.holds(now, [&other].into_iter())
        };
        (0..15).filter(is_held).collect()
    }

    #[test]
    fn a_projection_that_falls_silent_holds_nobody() {
        assert_eq!(held(1), [0, 1]);
    }

    #[test]
    fn one_that_never_catches_up_cannot_hold_another_for_ever() {
        assert_eq!(held(15), [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 12, 13, 14]);
    }
}
