//! Threads that can let all others go first.
//!
//! Without privileges, a thread cannot take its priority back. So one that has lowered it is not
//! used again, and no thread that is shared may lower it.

use std::cell::Cell;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::{self, ThreadId};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{getpid, getpriority_process, setpriority_process};
use tokio::runtime::Handle;

use crate::Work;

const NICENESS: i32 = 10;
const STACK_BYTES: usize = 8 << 20;
const LONGEST_REST: Duration = Duration::from_secs(10);

thread_local! {
    static MAY_GIVE_WAY: Cell<bool> = const { Cell::new(false) };
    static WORKS_FOR_REPORTS: Cell<bool> = const { Cell::new(false) };
}

/// Whoever takes one from here sends it work.
static RESTING: Mutex<Vec<(ThreadId, SyncSender<Work>)>> = Mutex::new(Vec::new());

/// Lowers this thread's priority for good. Only on Linux does a thread have one of its own.
pub fn lower_priority() {
    if cfg!(target_os = "linux") {
        // If this is refused, the thread merely competes as an equal.
        _ = getpriority_process(Some(getpid()))
            .and_then(|of_main_thread| setpriority_process(None, of_main_thread + NICENESS));
    }
}

/// The same, for a thread that will work only for reports. It must still get a share of a busy
/// core, since it takes locks that all threads need: see `journal/bugs/H44-large-entries-and-handovers.md`.
pub fn work_for_reports() {
    WORKS_FOR_REPORTS.set(true);
    lower_priority();
}

pub fn works_for_reports() -> bool {
    WORKS_FOR_REPORTS.get()
}

/// [`work_for_reports`], once, if the thread came from [`crate::spawn_yielding`].
#[inline]
pub fn give_way() {
    if MAY_GIVE_WAY.replace(false) {
        work_for_reports();
    }
}

/// If the system will start no thread, the work is dropped.
pub(crate) fn start(work: Work) {
    let tokio = Handle::try_current().ok();
    let work: Work = Box::new(move || {
        let _entered = tokio.as_ref().map(Handle::enter);
        work();
    });
    let resting = RESTING.lock().pop();
    match resting {
        Some((_, thread)) => drop(thread.send(work)),
        None => {
            let thread = thread::Builder::new().name("sql-long".into()).stack_size(STACK_BYTES);
            drop(thread.spawn(|| serve(work)));
        }
    }
}

fn serve(first: Work) {
    let (id, (sender, receiver)) = (thread::current().id(), sync_channel(1));
    MAY_GIVE_WAY.set(true);
    first();
    while MAY_GIVE_WAY.get() {
        RESTING.lock().push((id, sender.clone()));
        let next = receiver.recv_timeout(LONGEST_REST).ok().or_else(|| {
            let was_taken = RESTING.lock().extract_if(.., |(it, _)| *it == id).count() == 0;
            was_taken.then(|| receiver.recv().ok())?
        });
        let Some(work) = next else { return };
        work();
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use crate::{block_on, give_way, spawn_yielding};

    #[test]
    fn only_the_work_that_gave_way_has_a_lower_priority() {
        // SAFETY: it only reads a number.
        let policy = || unsafe { libc::sched_getscheduler(0) };
        let niceness = move || (rustix::process::nice(0).unwrap(), policy());
        let usual = niceness();
        give_way();
        assert_eq!(niceness(), usual);
        for _ in 0..20 {
            let report = move || (niceness(), [give_way(), give_way()], niceness());
            let (before, _, after) = block_on(spawn_yielding(report)).unwrap();
            assert_eq!((before, after), (usual, ((usual.0 + super::NICENESS).min(19), usual.1)));
            assert_eq!(block_on(spawn_yielding(niceness)), Ok(usual));
        }
    }
}
