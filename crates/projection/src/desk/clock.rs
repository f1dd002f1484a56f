//! What a projection knows of the present, from the log replicas' clocks.

use std::time::Duration;

use daybook_format::{Time, Timestamp};

/// How far the leader's clock may be from a majority's.
const TOLERANCE: Duration = Duration::from_millis(100);

/// A time that they agreed on, at some moment between the question and its answer.
#[derive(Clone, Copy)]
pub(crate) struct Agreed {
    pub time: Timestamp,
    pub asked: Time,
    pub heard: Time,
}

impl Agreed {
    /// The earliest that the present can be.
    pub fn earliest(self, now: Time) -> Timestamp {
        self.after(now.since(self.heard))
    }

    /// This machine's own time, unless it cannot be right.
    pub fn correct(self, own: Timestamp, now: Time) -> Timestamp {
        let (earliest, latest) = (self.earliest(now), self.after(now.since(self.asked)));
        let error = own.0.abs_diff(own.max(earliest).min(latest).0);
        if Duration::from_micros(error) <= TOLERANCE { own } else { earliest }
    }

    fn after(self, passed: Duration) -> Timestamp {
        Timestamp(self.time.0.saturating_add(passed.as_micros() as i64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_answer_overrules_only_a_clock_that_cannot_be_right() {
        let agreed = Agreed { time: Timestamp(50_000_000), asked: Time(0), heard: Time(9_000_000) };
        let seconds =
            |own: i64| agreed.correct(Timestamp(own * 1_000_000), Time(10_000_000)).0 / 1_000_000;
        assert_eq!([50, 51, 60, 61].map(seconds), [51, 51, 60, 51]);
    }
}
