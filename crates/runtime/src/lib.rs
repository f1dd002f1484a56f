//! Clocks, timers, threads and randomness, for every crate from `wire` down.
//!
//! A thread works for one [`Runtime`], as it does for one account of memory, and whatever it starts
//! inherits that. So no code is handed anything. It is the machine's own unless a [`Simulated`] is
//! running the thread. `crates/clippy.toml` forbids the other ways to reach these things.
//!
//! Wait only through this crate: on a future, which may use `tokio::sync`. A simulated thread that
//! holds an ordinary lock while it waits would stop the next one that wants it for ever.

mod priority;
mod random;
mod simulated;
mod system;
mod task;
mod time;

use std::cell::RefCell;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

pub use priority::{give_way, lower_priority, work_for_reports, works_for_reports};
pub use random::{Random, random};
pub use simulated::{Driven, Simulated};
pub use task::{
    Job, JobFailed, block_at_most, block_for, block_on, first, is_parallel, only_when_woken, spawn,
    spawn_blocking, spawn_thread, spawn_yielding, yield_now,
};
pub use time::{
    Elapsed, Instant, since_1970, sleep, sleep_until, timeout, timeout_at, timeout_unboxed,
};

pub type Task = Pin<Box<dyn Future<Output = ()> + Send>>;
pub type Work = Box<dyn FnOnce() + Send>;

pub trait Runtime: Send + Sync {
    /// It never goes back.
    fn now(&self) -> Instant;

    /// The wall clock, which may.
    fn since_1970(&self) -> Duration;

    /// A task that ends at that time or later.
    fn timer(&self, at: Instant) -> Task;

    fn spawn(&self, task: Task);

    /// Runs work that may block. Work with a name lasts long, and gets a thread of that name.
    fn spawn_thread(&self, name: Option<&str>, work: Work);

    /// The same for work that may [`give_way`].
    fn spawn_yielding(&self, work: Work) {
        self.spawn_thread(None, work);
    }

    /// Blocks this thread until the future ends, or that time has come.
    fn block(&self, future: Pin<&mut dyn Future<Output = ()>>, until: Option<Instant>);

    /// Whether work may be split among threads that this runtime did not start.
    fn is_parallel(&self) -> bool;

    fn fill_random(&self, bytes: &mut [u8]);
}

thread_local! {
    static CURRENT: RefCell<Option<Arc<dyn Runtime>>> = const { RefCell::new(None) };
}

#[inline]
fn with<T>(work: impl FnOnce(&dyn Runtime) -> T) -> T {
    match CURRENT.with_borrow(Clone::clone) {
        None => work(&system::System),
        Some(runtime) => work(&*runtime),
    }
}

/// Runs `work` with this thread working for `runtime`.
pub fn enter<T>(runtime: Arc<dyn Runtime>, work: impl FnOnce() -> T) -> T {
    struct Restore(Option<Arc<dyn Runtime>>);

    impl Drop for Restore {
        fn drop(&mut self) {
            CURRENT.set(self.0.take());
        }
    }

    let _restore = Restore(CURRENT.replace(Some(runtime)));
    work()
}
