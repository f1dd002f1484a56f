//! The threads for long statements. Queries have their own, so that no report can keep a write
//! waiting, and no one role can take all of either kind.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use daybook_catalog::RoleId;
use daybook_lock::Mutex;
use daybook_runtime::spawn_blocking;
use daybook_value::{Result, SqlError, SqlState};
use foldhash::HashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::caller::Caller;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    Queries,
    /// And the other work of transactions, and planning.
    Writes,
}

pub struct Threads {
    per_lane: usize,
    lanes: [Arc<Semaphore>; 2],
    shares: Mutex<HashMap<(RoleId, Lane), Arc<Semaphore>>>,
    running: Arc<AtomicUsize>,
}

/// The right to run one thread.
pub struct Permit {
    _of_role_and_lane: [OwnedSemaphorePermit; 2],
    _long_work: Arc<()>,
    running: Arc<AtomicUsize>,
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.running.fetch_sub(1, Relaxed);
    }
}

impl Threads {
    pub fn new(per_lane: usize) -> Self {
        let lanes = [(); 2].map(|()| Arc::new(Semaphore::new(per_lane)));
        Self { per_lane, lanes, shares: Mutex::default(), running: Arc::default() }
    }

    pub fn running(&self) -> usize {
        self.running.load(Relaxed)
    }
}

impl Caller {
    /// Waits for as long as it takes.
    pub async fn thread(&self, lane: Lane) -> Permit {
        let threads = &self.engine.0.threads;
        let new_share = || Arc::new(Semaphore::new(threads.per_lane - threads.per_lane / 4));
        let share =
            threads.shares.lock().entry((self.role, lane)).or_insert_with(new_share).clone();
        let take =
            async |all: Arc<Semaphore>| all.acquire_owned().await.expect("it is never closed");
        let permits = [take(share).await, take(threads.lanes[lane as usize].clone()).await];
        threads.running.fetch_add(1, Relaxed);
        let (long_work, running) = (Arc::clone(&self.long_work), Arc::clone(&threads.running));
        Permit { _of_role_and_lane: permits, _long_work: long_work, running }
    }

    /// Waits up to the statement's wait limit.
    pub async fn thread_in_time(&self, lane: Lane) -> Result<Permit> {
        let busy = || {
            let message =
                format!("waited {:?} for other long statements to end", self.waits.limit());
            SqlError::new(SqlState::WAIT_LIMIT, message)
        };
        self.unless_canceled(async {
            self.within_wait_limit(self.thread(lane)).await.ok_or_else(busy)
        })
        .await
    }

    /// Does long work, other than a streamed query, where it delays no other session.
    pub async fn on_thread<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        self.on_thread_with(self.thread_in_time(Lane::Writes).await?, work).await
    }

    pub async fn on_thread_with<T: Send + 'static>(
        &self,
        permit: Permit,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        let interrupt = self.interrupt(None, self.statement_timeout());
        let done = spawn_blocking(move || {
            let _permit = permit;
            interrupt.watch(work)
        });
        done.await.map_err(|error| SqlError::internal(format!("the statement failed: {error}")))
    }
}
