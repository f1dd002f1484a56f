//! Letting requests gather on a crowded projection.
//!
//! Waking a sleeping thread for each request costs more than the request, on both sides of the
//! socket. So while requests come thick and many writes are under way anyway, a thread that runs
//! out of work sleeps briefly where no packet can wake it, and then takes all that have come.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// With fewer writes waiting than this, a projection is not crowded.
const CROWD: usize = 24;
const NAP: Duration = Duration::from_micros(400);
/// One for each nap's length. With fewer, a nap would gather nothing and only delay.
const PROPOSALS_A_THREAD_A_TICK: usize = 25;

/// A process runs one projection.
static IS_CROWDED: AtomicBool = AtomicBool::new(false);
static NAPS: AtomicBool = AtomicBool::new(false);

/// Call it on each tick, with the writes that wait and those proposed since the last.
pub(crate) fn note_load(pending: usize, proposed: usize, threads: usize) {
    IS_CROWDED.store(pending >= CROWD, Relaxed);
    NAPS.store(pending >= CROWD && proposed >= PROPOSALS_A_THREAD_A_TICK * threads, Relaxed);
}

pub(crate) fn is_crowded() -> bool {
    IS_CROWDED.load(Relaxed)
}

/// Call it before a thread waits for sockets.
pub(crate) fn before_waiting() {
    if NAPS.load(Relaxed) {
        std::thread::sleep(NAP);
    }
}
