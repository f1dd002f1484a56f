//! Whether a stale projection's clients might do better at another.
//!
//! While the whole log is out they would not. Closing their connections would only make them all log
//! in again when it returns. The sign of that is that most projections answer, and all are stale.

use std::time::Duration;

use daybook_format::Time;
use daybook_projection::Strain;

/// A peer with less delay is serving.
const SERVING: Duration = Duration::from_secs(1);
/// Projections that lose the log together differ by far less than this does from `SERVING`.
const STALE: Duration = Duration::from_secs(2);
/// When the log returns, some projections hear of it before others.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Isolation {
    since: Option<Time>,
}

impl Isolation {
    pub fn needs_reports(delay: Duration) -> bool {
        delay >= STALE
    }

    /// Whether this projection has long been stale, while another serves or half of the `members`
    /// cannot be heard.
    pub fn review(
        &mut self,
        now: Time,
        delay: Duration,
        reports: impl Iterator<Item = Strain> + Clone,
        members: usize,
    ) -> bool {
        let hears_most = (reports.clone().count() + 1) * 2 > members;
        let is_outdone = reports.into_iter().any(|it| it.delay < SERVING);
        let is_isolated = Self::needs_reports(delay) && (is_outdone || !hears_most);
        self.since = is_isolated.then(|| self.since.unwrap_or(now));
        self.since.is_some_and(|since| now.since(since) >= PATIENCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its verdict after so many seconds with these delays, its own first.
    fn after(seconds: u64, delays: &[u64], members: usize) -> bool {
        let strain = |&it| Strain { delay: Duration::from_secs(it), is_shedding: false };
        let (own, reports) = (Duration::from_secs(delays[0]), delays[1..].iter().map(strain));
        let mut isolation = Isolation::default();
        isolation.review(Time(0), own, reports.clone(), members);
        isolation.review(Time(seconds * 1_000_000), own, reports, members)
    }

    #[test]
    fn it_is_isolated_if_another_serves_or_it_hears_no_more_than_its_own_site() {
        assert!(after(2, &[10, 10, 10, 10, 0], 6));
        assert!(after(2, &[10, 10], 6));
        assert!(after(2, &[10], 2));
    }

    #[test]
    fn an_outage_of_the_whole_log_and_its_end_isolate_nobody() {
        assert!(!after(60, &[60], 1));
        assert!(!after(60, &[60, 60, 60, 60], 6));
        assert!(!after(1, &[60, 0, 0], 3));
    }

    #[test]
    fn a_projection_that_serves_needs_no_peers() {
        assert!(!after(60, &[0], 6));
    }
}
