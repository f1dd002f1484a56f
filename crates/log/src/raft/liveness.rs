//! When a term's leader was last alive, as distinct from when its last message arrived.
//!
//! Each append and ping has the leader's monotonic time. One that took much longer than the one before it
//! is a straggler, and shows only that the leader lived when it was sent.

use std::time::Duration;

use daybook_format::Time;

use crate::core::DRIFT_DIVISOR;

/// An append may take longer than the last by this much for each byte, and not be late.
const SLOWEST_BYTE: Duration = Duration::from_micros(1);

#[derive(Clone, Copy, Debug)]
pub struct Liveness {
    /// The leader's clock in its newest append.
    sent: Time,
    /// This replica's clock when that arrived, or would have if it had not been late.
    pub due: Time,
}

impl Liveness {
    pub fn on_time(now: Time, sent: Time) -> Self {
        Self { sent, due: now }
    }

    /// The liveness after another append, unless that is older than the newest.
    pub fn after(self, now: Time, sent: Time, bytes: usize, slack: Duration) -> Option<Self> {
        let transfer = SLOWEST_BYTE * u32::try_from(bytes).unwrap_or(u32::MAX);
        // Over a long cut, this replica's clock may have gained a whole timeout on the leader's.
        let gap = sent.since(self.sent);
        let due = self.due + gap + gap / DRIFT_DIVISOR + transfer + slack;
        (sent >= self.sent).then_some(Self { sent, due: due.min(now) })
    }

    /// The least that the leader's clock can show now, allowing for drift.
    pub fn leader_clock(self, now: Time) -> Time {
        self.sent + now.since(self.due) / 16 * 15
    }

    /// Takes another replica's [`Liveness::leader_clock`]. Returns whether it made this one older.
    pub fn compare(&mut self, now: Time, leader_clock: Time) -> bool {
        let due = Time(now.0.saturating_sub(leader_clock.0.saturating_sub(self.sent.0)));
        let is_older = due < self.due;
        self.due = self.due.min(due);
        is_older
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drift_over_a_long_silence_is_not_taken_for_lateness() {
        let (sent, now) = (Time(60_000_000), Time(60_600_000));
        let liveness = Liveness::on_time(Time(0), Time(0)).after(now, sent, 0, Duration::ZERO);
        assert_eq!(liveness.map(|it| it.leader_clock(now)), Some(sent));
    }
}
