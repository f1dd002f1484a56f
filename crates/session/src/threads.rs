//! The threads for long statements. Queries have their own, so that no report can keep a write
//! waiting, and no one role can take all of either kind.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use daybook_catalog::RoleId;
use daybook_lock::Mutex;
use daybook_memory::{Kind, Share};
use daybook_queue::{Run, Ticket};
use daybook_runtime::{JobFailed, spawn_blocking, spawn_yielding};
use daybook_value::interrupt::Interrupt;
use daybook_value::{Result, SqlError};
use daybook_write::Cause;
use foldhash::HashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::caller::{Caller, Cancel};
use crate::job::Job;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    Queries,
    /// And the other work of transactions, and planning.
    Writes,
    /// The queries of transactions that hold locks. Reports may be waiting on every thread of theirs.
    Holders,
}

pub struct Threads {
    per_lane: usize,
    lanes: [Arc<Semaphore>; 3],
    memory: Mutex<HashMap<RoleId, Arc<Share>>>,
    shares: Mutex<HashMap<(RoleId, Lane), Arc<Semaphore>>>,
    running: Arc<AtomicUsize>,
}

/// The right to run one thread.
pub struct Permit {
    _of_role_and_lane: [OwnedSemaphorePermit; 2],
    _long_work: Arc<()>,
    memory: (Arc<Share>, Kind),
    running: Arc<AtomicUsize>,
}

impl Permit {
    /// Does the thread's work, within its role's share of memory.
    pub fn spend<T>(self, work: impl FnOnce() -> T) -> T {
        let result = self.memory.0.enter(self.memory.1, work);
        daybook_memory::release_spare();
        result
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.running.fetch_sub(1, Relaxed);
    }
}

impl Threads {
    pub fn new(per_lane: usize) -> Self {
        let lanes = [(); 3].map(|()| Arc::new(Semaphore::new(per_lane)));
        let (memory, shares, running) = Default::default();
        Self { per_lane, lanes, memory, shares, running }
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
        let kind = if lane == Lane::Queries { Kind::Queued } else { Kind::Unqueued };
        let memory = (Arc::clone(threads.memory.lock().entry(self.role).or_default()), kind);
        Permit { _of_role_and_lane: permits, _long_work: long_work, memory, running }
    }

    /// Waits up to the statement's wait limit.
    pub async fn thread_in_time(&self, lane: Lane) -> Result<Permit> {
        self.wait_for((Cause::Thread, Cancel::Ends), self.thread(lane)).await
    }

    /// Does long work, other than a report, where it delays no other session.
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
        let done = spawn_blocking(move || permit.spend(|| interrupt.watch(work)));
        done.await.map_err(failed)
    }

    /// Waits until a report that has given way may run again.
    pub async fn next_run(&self, ticket: &Arc<Ticket>, interrupt: &Interrupt) -> Result<Run> {
        let too_old = |_| {
            SqlError::limit("the reports that wait keep too much old data on this projection")
                .with_hint("Try later, or on another projection.")
        };
        Run::next(ticket, || interrupt.check().and_then(|()| self.pins.check().map_err(too_old)))
            .await
    }
}

impl Job {
    /// Runs its query through the queue of reports, for a result that is not streamed. One that
    /// `is_repeatable` may give way, and `query` is then called again. Only a panic leaves `state` empty.
    pub async fn in_queue<S: Send + 'static, T: Send + 'static>(
        &self,
        is_repeatable: bool,
        state: &mut Option<S>,
        query: impl Fn(&mut S) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        let (caller, query) = (&self.caller, Arc::new(query));
        let mut permit = caller.thread_in_time(Lane::Queries).await?;
        let ticket = Ticket::new(&self.shared().queue, caller.role.0, is_repeatable);
        let interrupt = caller.interrupt(Some(self.number), self.settings.statement_timeout);
        interrupt.set_ticket(Arc::clone(&ticket));
        caller.activity.lock().ticket = Arc::downgrade(&ticket);
        // Its connection then watches for the client's going, also while the query has no thread.
        let _long_work = Arc::clone(&caller.long_work);
        let mut run = Run::first(&ticket);
        loop {
            let mut lent = state.take().expect("each run gives it back");
            let (query, watched) = (Arc::clone(&query), Arc::clone(&interrupt));
            let done = spawn_yielding(move || {
                let result = permit.spend(|| watched.watch(|| query(&mut lent)));
                ((!run.end()).then_some(result), lent)
            });
            let (result, lent) = done.await.map_err(failed)?;
            *state = Some(lent);
            if let Some(result) = result {
                return result;
            }
            run = caller.in_time(&interrupt, caller.next_run(&ticket, &interrupt)).await??;
            permit = caller.in_time(&interrupt, caller.thread(Lane::Queries)).await?;
        }
    }
}

fn failed(error: JobFailed) -> SqlError {
    SqlError::internal(format!("the statement failed: {error}"))
}
