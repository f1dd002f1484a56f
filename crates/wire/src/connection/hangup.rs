//! Stopping work whose client has gone, or is being sent away.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::Poll;
use std::time::Duration;

use daybook_runtime::sleep;
use daybook_session::Interrupter;
use daybook_value::{SqlError, SqlState};

use crate::Fault;
use crate::stream::Stream;

const CHECK_EVERY: Duration = Duration::from_secs(1);

/// Awaits `work`. If that runs long or waits for a lock, and the client hangs up, it is canceled.
/// Other statements set no timer, and a commit that has been sent or an index build goes on.
pub fn watch<T>(
    stream: &Stream,
    session: &Interrupter,
    mut work: Pin<&mut impl Future<Output = T>>,
) -> impl Future<Output = T> {
    let mut watcher = None;
    poll_fn(move |task| {
        let polled = work.as_mut().poll(task);
        if polled.is_pending() && session.has_long_work() {
            let hangup = watcher.get_or_insert_with(|| Box::pin(hangup(stream)));
            if let Poll::Ready(()) = hangup.as_mut().poll(task) {
                watcher = None;
                session.cancel();
            }
        }
        polled
    })
}

/// `None` if the session is terminated while this waits for its client.
pub async fn unless_terminated<T>(
    session: &Interrupter,
    wait: impl Future<Output = T>,
) -> Option<T> {
    let mut wait = pin!(wait);
    poll_fn(|task| match wait.as_mut().poll(task) {
        Poll::Pending if session.is_terminated() => Poll::Ready(None),
        polled => polled.map(Some),
    })
    .await
}

pub fn terminated() -> Fault {
    let message = "terminating connection due to administrator command";
    Fault::Fatal(SqlError::new(SqlState::ADMIN_SHUTDOWN, message))
}

/// Completes once the client has closed its end. It reads nothing.
async fn hangup(stream: &Stream) {
    loop {
        sleep(CHECK_EVERY).await;
        if stream.is_closed().await {
            return;
        }
    }
}
