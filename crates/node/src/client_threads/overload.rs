//! What to do while writers come faster than their threads can serve them.
//!
//! Short waits are then out of reach, so the aim is to get the most done. Turns become long. And if the
//! writers' threads cannot get one whole core between them, the machine has none to spare. They then
//! go back to the links' thread, which does the same work in less time, and which keeps its core
//! because it never sleeps.

use std::time::Duration;

/// Writers wait this long for their thread, on average, in an overload. It is over below the second.
const LONG_WAIT: Duration = Duration::from_micros(1700);
const SHORT_WAIT: Duration = Duration::from_micros(1000);
/// So many reviews must find long waits, with no short ones between them. The backlog after a short
/// stall is no overload.
const REVIEWS_TO_BEGIN: u32 = 5;
/// So many in a row must find short ones.
const REVIEWS_TO_END: u32 = 2;
/// Threads that run for less than this share of the time, all together, are short of cores.
const SCARCE_RUNNING: f64 = 0.97;
/// Cores may have come free after so many reviews, so the writers try their own threads again.
const SHARING_REVIEWS: u32 = 100;

#[derive(Default)]
pub struct Overload {
    is_on: bool,
    /// Reviews in a row that have found short waits.
    short_reviews: u32,
    /// Those that have found long ones, since the last that found short ones. In an overload the
    /// queue moves between this thread, the log and the clients, so not every review finds it here.
    long_reviews: u32,
    /// Those of them in which the writers' threads were short of cores, since the last in which not.
    scarce_reviews: u32,
    sharing_reviews_left: u32,
}

impl Overload {
    /// `running` is for the writers' own threads, if they have as many as they may.
    pub fn review(&mut self, wait: Duration, running: Option<f64>) {
        let (is_short, is_long) = (wait < SHORT_WAIT, wait >= LONG_WAIT);
        let is_scarce = running.is_some_and(|it| it < SCARCE_RUNNING);
        let count = |reviews: u32, goes_on, counts| match goes_on {
            true => reviews.saturating_add(u32::from(counts)),
            false => 0,
        };
        self.short_reviews = count(self.short_reviews, is_short, true);
        self.long_reviews = count(self.long_reviews, !is_short, is_long);
        self.scarce_reviews = count(self.scarce_reviews, !is_short && is_scarce, is_long);
        self.is_on = match self.is_on {
            true => self.short_reviews < REVIEWS_TO_END,
            false => self.long_reviews >= REVIEWS_TO_BEGIN,
        };
        self.sharing_reviews_left = match self.is_on {
            true if self.scarce_reviews >= REVIEWS_TO_BEGIN => SHARING_REVIEWS,
            true => self.sharing_reviews_left.saturating_sub(1),
            false => 0,
        };
    }

    pub fn is_on(&self) -> bool {
        self.is_on
    }

    /// Whether the writers should be on the links' thread, however full that is.
    pub fn must_share(&self) -> bool {
        self.sharing_reviews_left > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether writers that are short of cores ever share, if their waits repeat these microseconds.
    fn shares(waits: &[u64]) -> bool {
        let mut overload = Overload::default();
        waits.iter().cycle().take(100).any(|&wait| {
            overload.review(Duration::from_micros(wait), Some(0.7));
            overload.must_share()
        })
    }

    #[test]
    fn long_waits_add_up_across_middling_ones_and_not_across_short_ones() {
        assert!(shares(&[3000, 3000, 1200]));
        assert!(!shares(&[3000, 3000, 1200, 3000, 3000, 500]));
        assert!(!shares(&[1200]));
    }
}
