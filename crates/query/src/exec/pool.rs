//! The threads that statements spread their work over.
//!
//! A stage may wait for a slow client, so its work never queues behind another's: it takes
//! permits for threads that are free now, and without any it runs on its caller's.

use std::cell::Cell;
use std::sync::LazyLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use daybook_queue::Helpers;
use daybook_runtime::{is_parallel, lower_priority};
use daybook_value::interrupt;
use rayon_core::{ThreadPool, ThreadPoolBuilder};

use crate::limits::MACHINE_CORES;

const NAME: &str = "query";
const STACK_BYTES: usize = 4 << 20;

/// `None` if the system would not start its threads. They let every other thread go first, so that
/// a query on all the cores delays no lookup or write.
#[expect(clippy::disallowed_methods, reason = "only a parallel runtime gets permits for it")]
static POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let pool = ThreadPoolBuilder::new().num_threads((4 * *MACHINE_CORES).max(16));
    pool.start_handler(|_| lower_priority())
        .thread_name(|_| NAME.to_owned())
        .stack_size(STACK_BYTES)
        .build()
        .ok()
});

static THREADS_IN_USE: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static IS_HELPER: Cell<bool> = const { Cell::new(false) };
}

pub(super) fn is_helper() -> bool {
    IS_HELPER.get()
}

pub(super) struct Permits {
    count: usize,
    _of_role: Option<Helpers>,
}

impl Permits {
    pub fn take(wanted: usize) -> Self {
        Self::take_anywhere(if IS_HELPER.get() { 0 } else { wanted })
    }

    /// Even on a thread that is itself helping. That one must start new threads, so the work should be long.
    pub fn take_anywhere(wanted: usize) -> Self {
        // Starting the pool takes far longer than a small query.
        let Some(pool) = (wanted > 0 && is_parallel()).then(|| POOL.as_ref()).flatten() else {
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
    #[expect(clippy::disallowed_methods, reason = "it asks whether the runtime is parallel")]
    pub fn run_with_more<T>(
        self,
        theirs: impl Fn() + Sync,
        ours: impl FnOnce(&mut dyn FnMut(usize)) -> T,
    ) -> T {
        let Some(pool) = is_parallel().then(|| POOL.as_ref()).flatten() else {
            return ours(&mut |_| {});
        };
        let (theirs, mut held) = (interrupt::inherited(theirs), Vec::new());
        let lead = |spawn: &dyn Fn()| {
            let mut start = |permits: Self| {
                let count = permits.count;
                (0..count).for_each(|_| spawn());
                held.extend((count > 0).then_some(permits));
                count
            };
            let mut count = start(self);
            ours(&mut |wanted| count += start(Self::take_anywhere(wanted.saturating_sub(count))))
        };
        daybook_memory::with_account(|account| {
            let theirs = || {
                IS_HELPER.set(true);
                account.map_or_else(&theirs, |account| account.charge(&theirs))
            };
            if !IS_HELPER.get() {
                return pool.in_place_scope(|scope| lead(&|| scope.spawn(|_| theirs())));
            }
            // A thread of the pool that waited for the pool would pick up unrelated work meanwhile.
            std::thread::scope(|scope| {
                let thread =
                    || std::thread::Builder::new().name(NAME.into()).stack_size(STACK_BYTES);
                lead(&|| drop(thread().spawn_scoped(scope, theirs)))
            })
        })
    }
}

impl Drop for Permits {
    fn drop(&mut self) {
        if self.count > 0 {
            THREADS_IN_USE.fetch_sub(self.count, Relaxed);
        }
    }
}
