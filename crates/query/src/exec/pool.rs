//! The threads that statements spread their work over.
//!
//! A stage may wait for a slow client, so its work never queues behind another's: it takes
//! permits for threads that are free now, and without any it runs on its caller's.

use std::sync::LazyLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use daybook_queue::Helpers;
use daybook_runtime::{is_parallel, lower_priority};
use daybook_value::interrupt;
use rayon_core::{ThreadPool, ThreadPoolBuilder};

use crate::limits::MACHINE_CORES;

const STACK_BYTES: usize = 4 << 20;

/// `None` if the system would not start its threads. They let every other thread go first, so that
/// a query on all the cores delays no lookup or write.
#[expect(clippy::disallowed_methods, reason = "only a parallel runtime gets permits for it")]
static POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let pool = ThreadPoolBuilder::new().num_threads((4 * *MACHINE_CORES).max(16));
    pool.start_handler(|_| lower_priority())
        .thread_name(|_| "query".to_owned())
        .stack_size(STACK_BYTES)
        .build()
        .ok()
});

static THREADS_IN_USE: AtomicUsize = AtomicUsize::new(0);

pub(super) struct Permits {
    count: usize,
    _of_role: Option<Helpers>,
}

impl Permits {
    pub fn take(wanted: usize) -> Self {
        // Starting the pool takes far longer than a small query.
        let pool = (wanted > 0 && is_parallel()).then(|| POOL.as_ref()).flatten();
        // A thread of the pool that waited for others would pick up unrelated work meanwhile.
        let Some(pool) = pool.filter(|pool| pool.current_thread_index().is_none()) else {
            return Self { count: 0, _of_role: None };
        };
        let most = pool.current_num_threads();
        let of_role = interrupt::ticket().map(|ticket| Helpers::take(ticket, wanted, most));
        let wanted = of_role.as_ref().map_or(wanted, Helpers::count);
        let granted = |in_use: usize| wanted.min(most.saturating_sub(in_use));
        let before =
            THREADS_IN_USE.fetch_update(Relaxed, Relaxed, |in_use| Some(in_use + granted(in_use)));
        Self { count: before.map_or(0, granted), _of_role: of_role }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// Runs `theirs` on each permitted thread and `ours` on this one, and waits for them all.
    pub fn run<T>(self, theirs: impl Fn() + Sync, ours: impl FnOnce() -> T) -> T {
        self.run_with_more(theirs, |_| ours())
    }

    /// The same, where `ours` is given a way to bring the threads up to some number, if any are free.
    pub fn run_with_more<T>(
        self,
        theirs: impl Fn() + Sync,
        ours: impl FnOnce(&mut dyn FnMut(usize)) -> T,
    ) -> T {
        let pool = is_parallel().then(|| POOL.as_ref()).flatten();
        let Some(pool) = pool.filter(|pool| pool.current_thread_index().is_none()) else {
            return ours(&mut |_| {});
        };
        let (theirs, mut held) = (interrupt::inherited(theirs), Vec::new());
        daybook_memory::with_account(|account| {
            let theirs = || account.map_or_else(&theirs, |account| account.charge(&theirs));
            pool.in_place_scope(|scope| {
                let mut start = |permits: Self| {
                    let count = permits.count;
                    (0..count).for_each(|_| scope.spawn(|_| theirs()));
                    held.extend((count > 0).then_some(permits));
                    count
                };
                let mut count = start(self);
                ours(&mut |wanted| count += start(Self::take(wanted.saturating_sub(count))))
            })
        })
    }
}

impl Drop for Permits {
    fn drop(&mut self) {
        THREADS_IN_USE.fetch_sub(self.count, Relaxed);
    }
}
