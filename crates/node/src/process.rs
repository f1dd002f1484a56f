//! What a node sets up for its whole process.

use std::thread;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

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

/// A panic in a core or a worker stops the process. One in SQL ends only that client's
/// connection, and its message stays out of the log, since it could quote a record.
pub(crate) fn stop_on_panic() {
    let default = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        let place = panic.location().map(ToString::to_string).unwrap_or_default();
        tracing::error!(place, "Daybook has met a bug of its own");
        let in_worker = thread::current().name().is_some_and(|n| n.starts_with(WORKER_PREFIX));
        if in_worker || CORES.iter().any(|core| place.contains(core)) {
            default(panic);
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
