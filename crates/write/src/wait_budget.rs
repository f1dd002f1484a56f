//! One statement's wait limit, which all of its waits draw on.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use daybook_projection::{Projection, ReadAt, ReadError};
use daybook_store::Snapshot;
use daybook_value::Result;

use crate::read_error;

/// In microseconds. A statement moves between threads, but waits on one at a time.
#[derive(Debug, Default)]
pub struct WaitBudget {
    limit: AtomicU64,
    left: AtomicU64,
}

impl WaitBudget {
    pub fn new(limit: Duration) -> Self {
        let budget = Self::default();
        budget.renew(limit);
        budget
    }

    /// Starts on another statement.
    pub fn renew(&self, limit: Duration) {
        self.limit.store(limit.as_micros() as u64, Relaxed);
        self.set_left(limit);
    }

    pub fn limit(&self) -> Duration {
        Duration::from_micros(self.limit.load(Relaxed))
    }

    pub fn left(&self) -> Duration {
        Duration::from_micros(self.left.load(Relaxed))
    }

    /// For waits that have kept their own count.
    pub fn set_left(&self, left: Duration) {
        self.left.store(left.as_micros() as u64, Relaxed);
    }

    /// Gives `wait` the time that is left, and takes off what it used.
    pub async fn spend<F: Future>(&self, wait: impl FnOnce(Duration) -> F) -> F::Output {
        let (left, started) = (self.left(), Instant::now());
        let output = wait(left).await;
        self.set_left(left.saturating_sub(started.elapsed()));
        output
    }

    pub async fn read(&self, projection: &Projection, at: ReadAt) -> Result<Snapshot> {
        self.wait(|left| projection.read(at, left)).await
    }

    /// [`WaitBudget::spend`], for a wait on the projection.
    pub async fn wait<T, F>(&self, wait: impl FnOnce(Duration) -> F) -> Result<T>
    where
        F: Future<Output = Result<T, ReadError>>,
    {
        self.spend(wait).await.map_err(|mut error| {
            if let ReadError::WaitLimit { limit, .. } = &mut error {
                *limit = self.limit();
            }
            read_error(error)
        })
    }
}
