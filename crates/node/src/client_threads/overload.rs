//! What to do while writers come faster than their threads can serve them.
//!
//! Short waits are then out of reach, so the aim is to get the most done. Turns become long. And if the
//! writers' threads cannot get one whole core between them, the machine has none to spare. They then
//! go back to the links' thread, which does the same work in less time, and which keeps its core
//! because it never sleeps.

use std::time::Duration;

/// Writers wait this long for their thread, on average, in an overload. It is over below the second.
const LONG_WAIT: Duration = Duration::from_micros(2500);
const SHORT_WAIT: Duration = Duration::from_micros(1000);
/// So many reviews in a row must agree. The backlog after a short stall is no overload.
const REVIEWS_TO_BEGIN: u32 = 5;
const REVIEWS_TO_END: u32 = 2;
/// Threads that run for less than this share of the time, all together, are short of cores.
const SCARCE_RUNNING: f64 = 0.88;
/// Cores may have come free after so many reviews, so the writers try their own threads again.
const SHARING_REVIEWS: u32 = 100;

#[derive(Default)]
pub struct Overload {
    is_on: bool,
    /// Reviews in a row that speak for a change of `is_on`.
    dissent: u32,
    /// Reviews in a row in which writers have waited long on threads that were short of cores.
    scarce_reviews: u32,
    sharing_reviews_left: u32,
}

impl Overload {
    /// `running` is for the writers' own threads, if they have any.
    pub fn review(&mut self, wait: Duration, running: Option<f64>) {
        let (dissents, enough) = match self.is_on {
            false => (wait >= LONG_WAIT, REVIEWS_TO_BEGIN),
            true => (wait < SHORT_WAIT, REVIEWS_TO_END),
        };
        self.dissent = if dissents { self.dissent + 1 } else { 0 };
        if self.dissent == enough {
            (self.is_on, self.dissent) = (!self.is_on, 0);
        }
        let is_scarce = wait >= LONG_WAIT && running.is_some_and(|it| it < SCARCE_RUNNING);
        self.scarce_reviews = if is_scarce { self.scarce_reviews + 1 } else { 0 };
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
