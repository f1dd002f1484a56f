//! One statement's wait limit, which all of its waits draw on. It only falls until the next statement.

use std::future::pending;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use daybook_projection::ReadError;
use daybook_runtime::{Instant, first, sleep_until};
use daybook_value::{Result, SqlError, SqlState};

use crate::read_error;

/// A reader that will not wait for other nodes at all must still wait for its record.
const LEAST_RECORD_WAIT: Duration = Duration::from_secs(1);

/// What a statement waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// Something that keeps to the time that it is given. The projection does, since it alone knows
    /// what has become of a proposal by then.
    SelfTimed,
    Thread,
    Memory,
    /// Its own record, or room for that.
    Record,
}

impl Cause {
    fn awaited(self) -> Option<&'static str> {
        Some(match self {
            Self::SelfTimed => return None,
            Self::Thread => "other long statements to end",
            Self::Memory => "memory",
            Self::Record => "the record of this statement to be saved",
        })
    }
}

/// In microseconds. A statement moves between threads, but waits on one at a time.
#[derive(Debug, Default)]
pub struct WaitBudget {
    limit: AtomicU64,
    left: AtomicU64,
    /// The most that any statement has waited whose output has yet to leave.
    before_output: AtomicU64,
    /// The longest limit among those.
    limit_before_output: AtomicU64,
    /// See [`WaitBudget::keep_spent`].
    kept_spent: AtomicU64,
}

/// What the next statement had left when the output of earlier ones began to wait.
pub struct NextStatement(Duration);

impl WaitBudget {
    pub fn new(limit: Duration) -> Self {
        let budget = Self::default();
        budget.renew(limit);
        budget
    }

    /// Starts on another statement.
    pub fn renew(&self, limit: Duration) {
        let spent = self.limit().saturating_sub(self.left());
        self.before_output.fetch_max(spent.as_micros() as u64, Relaxed);
        let ended = self.limit.swap(limit.as_micros() as u64, Relaxed);
        self.limit_before_output.fetch_max(ended, Relaxed);
        self.set_left(limit.saturating_sub(Duration::from_micros(self.kept_spent.load(Relaxed))));
    }

    /// Call before a request's statements are run again from the first. What this one has waited is
    /// taken from each of them, until their output begins.
    pub fn keep_spent(&self) {
        let spent = self.limit().saturating_sub(self.left());
        self.kept_spent.store(spent.as_micros() as u64, Relaxed);
    }

    pub fn limit(&self) -> Duration {
        Duration::from_micros(self.limit.load(Relaxed))
    }

    pub fn left(&self) -> Duration {
        Duration::from_micros(self.left.load(Relaxed))
    }

    fn set_left(&self, left: Duration) {
        self.left.store(left.as_micros() as u64, Relaxed);
    }

    pub fn lower_to(&self, left: Duration) {
        self.left.fetch_min(left.as_micros() as u64, Relaxed);
    }

    pub fn take(&self, waited: Duration) {
        let waited = waited.as_micros() as u64;
        _ = self.left.fetch_update(Relaxed, Relaxed, |left| Some(left.saturating_sub(waited)));
    }

    /// Leaves the output what its statements did not use.
    pub fn begin_output(&self) -> NextStatement {
        let spent = Duration::from_micros(self.before_output.swap(0, Relaxed));
        let limit = Duration::from_micros(self.limit_before_output.swap(0, Relaxed));
        let unused = self.limit().max(limit).saturating_sub(spent);
        let kept = Duration::from_micros(self.kept_spent.swap(0, Relaxed));
        let next = NextStatement(self.limit().min(self.left() + kept));
        self.lower_to(unused);
        next
    }

    /// The output's waits belong to statements that have ended, and not to the next.
    pub fn end_output(&self, next: NextStatement) {
        self.set_left(next.0);
    }

    /// The way to wait. It gives `wait` the time that is left, ends it when that has passed or
    /// `canceled` is ready, and takes off what it used.
    pub async fn wait<T, F: Future<Output = Result<T>>>(
        &self,
        cause: Cause,
        canceled: impl Future<Output = Result<T>>,
        wait: impl FnOnce(Duration) -> F,
    ) -> Result<T> {
        let (left, started) = (self.left(), Instant::now());
        let overdue = async {
            let Some(awaited) = cause.awaited() else { return pending().await };
            let is_assured = cause == Cause::Record && self.limit().is_zero();
            Box::pin(sleep_until(started + if is_assured { LEAST_RECORD_WAIT } else { left }))
                .await;
            let message = format!("waited {:?} for {awaited}", self.limit());
            Err(SqlError::new(SqlState::WAIT_LIMIT, message)
                .with_hint("Retry, or use another projection."))
        };
        let output = first(wait(left), first(canceled, overdue)).await;
        self.lower_to(left.saturating_sub(started.elapsed()));
        output
    }

    /// An error that names the whole limit, and not the part that was left.
    pub fn refusal(&self, mut error: ReadError) -> SqlError {
        if let ReadError::WaitLimit { limit, .. } = &mut error {
            *limit = self.limit();
        }
        read_error(error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn output_has_what_its_statements_left() {
        let seconds = Duration::from_secs;
        for (waited, expected) in [(0, 5), (3, 2), (5, 0)] {
            let waits = WaitBudget::new(seconds(5));
            waits.take(seconds(waited));
            // A later statement of the same pipeline waits for nothing.
            (0..2).for_each(|_| waits.renew(seconds(5)));
            waits.begin_output();
            assert_eq!(waits.left(), seconds(expected));
            waits.set_left(seconds(5));
            waits.begin_output();
            assert_eq!(waits.left(), seconds(5), "the next output owes nothing");
        }
    }

    #[test]
    fn a_request_that_runs_again_waits_no_longer_in_all() {
        let seconds = Duration::from_secs;
        let waits = WaitBudget::new(seconds(5));
        waits.take(seconds(4));
        waits.keep_spent();
        (0..2).for_each(|_| waits.renew(seconds(5)));
        assert_eq!(waits.left(), seconds(1));
        waits.end_output(waits.begin_output());
        assert_eq!(waits.left(), seconds(5), "the next request owes nothing");
        waits.renew(seconds(5));
        assert_eq!(waits.left(), seconds(5));
    }

    #[test]
    fn a_wait_under_a_longer_limit_is_not_taken_from_a_shorter_one_that_follows() {
        let waits = WaitBudget::new(Duration::from_secs(60));
        waits.take(Duration::from_secs(10));
        waits.renew(Duration::from_secs(5));
        waits.begin_output();
        assert_eq!(waits.left(), Duration::from_secs(5));
    }
}
