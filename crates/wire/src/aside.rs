//! Sending a long result from a thread of its own, at low priority.
//!
//! Encoding and encrypting an extract takes a whole core, in pieces of up to a millisecond. On a
//! shared thread, every write and lookup would wait behind a piece of each extract.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use daybook_runtime::{block_at_most, first, give_way, spawn_yielding};
use tokio::sync::Notify;
use tokio::task::yield_now;

/// A connection that has sent nothing for this long gives its thread up.
const LONGEST_LULL: Duration = Duration::from_millis(200);

thread_local! {
    /// Left by the connection that this thread has just polled.
    static WISH: Cell<Option<Place>> = const { Cell::new(None) };
    static HERE: Cell<Place> = const { Cell::new(Place::Shared) };
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Place {
    Shared,
    Aside,
}

enum Stop<T> {
    Ended(Option<T>),
    Wishes(Place),
}

type Work<T> = Pin<Box<dyn Future<Output = Option<T>> + Send>>;

/// Call after each piece of a long result.
pub async fn step_aside() {
    WISH.set(Some(Place::Aside));
    yield_now().await;
}

/// Call at the result's end.
pub async fn come_back() {
    if HERE.get() == Place::Aside {
        WISH.set(Some(Place::Shared));
        yield_now().await;
    }
}

/// Runs a connection's work, which may [`step_aside`]. `None` also if its thread fails.
pub async fn run<T: Send + 'static>(mut work: Work<T>) -> Option<T> {
    loop {
        if let Stop::Ended(output) = until_it_stops(&mut work).await {
            return output;
        }
        let bell = Arc::new(Notify::new());
        let heard = Arc::clone(&bell);
        let mut job = spawn_yielding(move || (run_aside(&mut work, &heard), work));
        // Whoever ends a session wakes this task, not the thread.
        let back = poll_fn(|task| {
            bell.notify_one();
            Pin::new(&mut job).poll(task)
        });
        work = match back.await.ok()? {
            (Stop::Ended(output), _) => return output,
            (Stop::Wishes(_), work) => work,
        };
    }
}

fn run_aside<T>(work: &mut Work<T>, bell: &Notify) -> Stop<T> {
    give_way();
    HERE.set(Place::Aside);
    loop {
        let rung = async {
            bell.notified().await;
            Stop::Wishes(Place::Aside)
        };
        match block_at_most(LONGEST_LULL, first(until_it_stops(work), rung)) {
            Some(Stop::Wishes(Place::Aside)) => {}
            stop => return stop.unwrap_or(Stop::Wishes(Place::Shared)),
        }
    }
}

fn until_it_stops<T>(work: &mut Work<T>) -> impl Future<Output = Stop<T>> {
    poll_fn(|task| match work.as_mut().poll(task) {
        Poll::Ready(output) => Poll::Ready(Stop::Ended(output)),
        Poll::Pending => {
            WISH.take().map_or(Poll::Pending, |place| Poll::Ready(Stop::Wishes(place)))
        }
    })
}

#[cfg(test)]
mod tests {
    use std::thread::current;

    use super::*;

    #[tokio::test]
    async fn work_leaves_the_shared_thread_until_its_result_ends_or_stalls() {
        let shared = current().id();
        let work = async move {
            step_aside().await;
            let aside = current().id();
            come_back().await;
            let after = current().id();
            step_aside().await;
            let is_back =
                poll_fn(|_| if current().id() == shared { Poll::Ready(()) } else { Poll::Pending });
            is_back.await;
            Some([aside == shared, after == shared])
        };
        let places = tokio::time::timeout(Duration::from_secs(60), run(Box::pin(work))).await;
        assert_eq!(places, Ok(Some([false, true])));
    }
}
