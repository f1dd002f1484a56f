//! Fetching a connection's memory as each of its turns begins.
//!
//! Hundreds of others may be served between two turns. Its cache lines come sooner when they are
//! asked for together than when each pointer leads to the next. But a line that the turn will not
//! touch only pushes another out, so each wait asks for what follows *it*.

use std::future::poll_fn;
use std::pin::Pin;

use daybook_memory::{Footprint, prefetch_whole};

/// Awaits `wait`. Each turn that resumes it first asks for its state, and for any `footprint`.
pub fn warming<T>(
    footprint: Option<&Footprint>,
    mut wait: Pin<&mut impl Future<Output = T>>,
) -> impl Future<Output = T> {
    let mut has_waited = false;
    poll_fn(move |task| {
        if std::mem::replace(&mut has_waited, true) {
            prefetch_whole(&*wait);
            footprint.into_iter().for_each(Footprint::prefetch);
        }
        wait.as_mut().poll(task)
    })
}
