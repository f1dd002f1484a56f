//! Letting requests gather on a crowded projection.
//!
//! Waking a sleeping thread for each request costs more than the request, on both sides of the
//! socket. So while many writes are under way anyway, a thread that runs out of work sleeps
//! briefly where no packet can wake it, and then takes all that have come.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// With fewer writes waiting than this, nobody naps.
const CROWD: usize = 24;
const NAP: Duration = Duration::from_micros(400);

/// A process runs one projection.
static IS_CROWDED: AtomicBool = AtomicBool::new(false);

/// Call it on each tick.
pub(crate) fn note_pending_writes(writes: usize) {
    IS_CROWDED.store(writes >= CROWD, Relaxed);
}

pub(crate) fn is_crowded() -> bool {
    IS_CROWDED.load(Relaxed)
}

/// Call it before a thread waits for sockets.
pub(crate) fn before_waiting() {
    if is_crowded() {
        std::thread::sleep(NAP);
    }
}
