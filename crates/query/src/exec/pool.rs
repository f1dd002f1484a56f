//! The threads that statements spread their work over.
//!
//! A stage may wait for a slow client, so its work never queues behind another's: it takes
//! permits for threads that are free now, and without any it runs on its caller's.

use std::cell::Cell;
use std::sync::LazyLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use daybook_queue::Helpers;
use daybook_runtime::{give_way, is_parallel, lower_priority, work_for_reports, works_for_reports};
use daybook_value::interrupt;
use rayon_core::{ThreadPool, ThreadPoolBuilder};

use super::PARTS_PER_CORE;
use crate::Env;
use crate::limits::MACHINE_CORES;

const NAME: &str = "query";
const STACK_BYTES: usize = 4 << 20;

static FOR_REPORTS: LazyLock<Option<Pool>> = LazyLock::new(|| Pool::start(work_for_reports));
/// For short queries, writes, and queries that hold locks. These must find threads however many reports run.
static FOR_OTHERS: LazyLock<Option<Pool>> = LazyLock::new(|| Pool::start(lower_priority));

struct Pool {
    threads: ThreadPool,
    in_use: AtomicUsize,
}

impl Pool {
    /// `None` if the system would not start its threads.
    #[expect(clippy::disallowed_methods, reason = "only a parallel runtime starts one")]
    fn start(set_priority: fn()) -> Option<Self> {
        let threads = ThreadPoolBuilder::new()
            .num_threads((4 * *MACHINE_CORES).max(16))
            .start_handler(move |_| set_priority())
            .thread_name(|_| NAME.to_owned())
            .stack_size(STACK_BYTES);
        Some(Self { threads: threads.build().ok()?, in_use: 0.into() })
    }

    /// That for this thread's work.
    fn current() -> Option<&'static Self> {
        let pool = if works_for_reports() { &FOR_REPORTS } else { &FOR_OTHERS };
        is_parallel().then_some(pool)?.as_ref()
    }
}

thread_local! {
    static IS_HELPER: Cell<bool> = const { Cell::new(false) };
}

pub(super) fn is_helper() -> bool {
    IS_HELPER.get()
}

/// Call before taking permits. A stage keeps its pool, so one that is sure to be long begins as a report.
pub(super) fn foresee(parts: usize, env: &Env) {
    if parts > PARTS_PER_CORE * env.cores() && interrupt::ticket().is_some_and(|it| it.may_wait()) {
        give_way();
    }
}

pub(super) struct Permits {
    pool: Option<&'static Pool>,
    count: usize,
    _of_role: Option<Helpers>,
}

impl Permits {
    pub fn take(wanted: usize) -> Self {
        Self::take_anywhere(if IS_HELPER.get() { 0 } else { wanted })
    }

    /// Even on a thread that is itself helping. That one must start new threads, so the work should be long.
    pub fn take_anywhere(wanted: usize) -> Self {
        // Starting a pool takes far longer than a small query.
        Self::take_from((wanted > 0).then(Pool::current).flatten(), wanted)
    }

    fn take_from(pool: Option<&'static Pool>, wanted: usize) -> Self {
        let Some(Pool { threads, in_use }) = pool.filter(|_| wanted > 0) else {
            return Self { pool: None, count: 0, _of_role: None };
        };
        let most = threads.current_num_threads();
        let of_role = interrupt::ticket().map(|ticket| Helpers::take(ticket, wanted, most));
        let wanted = of_role.as_ref().map_or(wanted, Helpers::count);
        let granted = |in_use: usize| wanted.min(most.saturating_sub(in_use));
        let before = in_use.fetch_update(Relaxed, Relaxed, |in_use| Some(in_use + granted(in_use)));
        Self { pool, count: before.map_or(0, granted), _of_role: of_role }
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
        let Some(pool) = self.pool.or_else(Pool::current) else {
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
            ours(&mut |wanted| {
                count += start(Self::take_from(Some(pool), wanted.saturating_sub(count)))
            })
        };
        daybook_memory::with_account(|account| {
            let theirs = || {
                IS_HELPER.set(true);
                account.map_or_else(&theirs, |account| account.charge(&theirs));
                daybook_memory::release_spare();
            };
            if !IS_HELPER.get() {
                return pool.threads.in_place_scope(|scope| lead(&|| scope.spawn(|_| theirs())));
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
        if let Some(pool) = self.pool {
            pool.in_use.fetch_sub(self.count, Relaxed);
        }
    }
}
