//! What a node sets up for its whole process.

use std::thread;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

use crate::slice::Slice;

/// A panic here means a broken invariant in state that every client shares.
const CORES: [&str; 5] =
    ["crates/log/", "crates/store/", "crates/projection/", "crates/cluster/", "crates/node/"];
const WORKER_PREFIX: &str = "db-";
/// How much lower than clients the work that can wait is scheduled.
const BACKGROUND_NICENESS: i32 = 10;

/// Each client takes a descriptor, and the usual soft limit is 1,024.
pub fn raise_open_file_limit() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

/// A panic in a core, in a worker or under a shared lock stops the process. Any other ends only
/// that client's connection. A message from SQL stays out of the log, since it could quote a record.
pub(crate) fn stop_on_panic() {
    let default = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        let place = panic.location().map(ToString::to_string).unwrap_or_default();
        tracing::error!(place, "Daybook has met a bug of its own");
        let in_worker = thread::current().name().is_some_and(|n| n.starts_with(WORKER_PREFIX));
        let in_core = in_worker || CORES.iter().any(|core| place.contains(core));
        if in_core {
            default(panic);
        }
        if in_core || daybook_lock::is_held() {
            std::process::abort();
        }
    }));
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Priority {
    Normal,
    Background,
}

/// Starts a thread that runs until the process ends.
pub(crate) fn spawn_worker(name: &str, priority: Priority, work: impl FnOnce() + Send + 'static) {
    let work = move || {
        // Only on Linux does this apply to the thread and not the process.
        if cfg!(target_os = "linux") && priority == Priority::Background {
            _ = rustix::process::nice(BACKGROUND_NICENESS);
        }
        if priority == Priority::Background { Slice::Usual } else { Slice::Short }.take();
        work();
    };
    let builder = thread::Builder::new().name(format!("{WORKER_PREFIX}{name}"));
    builder.spawn(work).expect("a starting node can start a thread");
}

/// Starts listening for SIGTERM and SIGINT at once, and completes when one arrives.
/// A `supervised` process ignores SIGINT: Ctrl-C reaches its parent too, which stops it in order.
pub fn stop_signal(supervised: bool) -> std::io::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv(), if !supervised => {}
        }
    })
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::{Command, ExitStatus};
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use daybook_disk::SimDisk;
    use daybook_format::{Position, ProjectionId, Time};
    use daybook_projection::{Config, Host, Projection};
    use daybook_store::{Options, Store};
    use rustix::process::Signal;

    use super::*;

    const PLACE: &str = "DAYBOOK_TEST_PANIC";

    /// Once it is set to the last number, reading it panics in `format`.
    #[derive(Default)]
    struct Clock(AtomicU64);

    impl Host for Clock {
        fn now(&self) -> Time {
            Time(Position::new(self.0.load(Relaxed)).next().get())
        }

        fn wake(&self) {}
    }

    /// The child of [`end_after_panic`].
    #[test]
    #[ignore = "it may stop its process"]
    fn panics_in_format() {
        let Ok(place) = std::env::var(PLACE) else { return };
        setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
        let store = Store::open(Arc::new(SimDisk::new(1)), Options::tiny()).unwrap();
        let (config, clock) =
            (Config::new(ProjectionId(0), 1, Vec::new(), 1), Arc::<Clock>::default());
        let projection = Projection::new(config, store, clock.clone());
        stop_on_panic();
        clock.0.store(u64::MAX, Relaxed);
        let client = thread::spawn(move || match place.as_str() {
            // It reads the clock under the desk's lock.
            "locked" => drop(projection.status()),
            _ => _ = clock.now(),
        });
        assert!(client.join().is_err());
    }

    fn end_after_panic(place: &str) -> ExitStatus {
        let mut child = Command::new(std::env::current_exe().unwrap());
        child.args(["--ignored", "panics_in_format"]).env(PLACE, place).output().unwrap().status
    }

    #[test]
    fn a_panic_under_a_shared_lock_stops_the_process_wherever_it_is_located() {
        assert_eq!(end_after_panic("locked").signal(), Some(Signal::ABORT.as_raw()));
        assert!(end_after_panic("free").success());
    }
}
