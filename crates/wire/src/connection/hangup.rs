//! Stopping a long statement whose client has gone.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;
use std::time::Duration;

use daybook_session::Interrupter;
use tokio::io::Interest;
use tokio::net::TcpStream;

use crate::login::Stream;

const CHECK_EVERY: Duration = Duration::from_secs(1);

/// Awaits `work`. If that is a long statement and the client hangs up, it is canceled.
/// Other statements set no timer, and a commit or an index build that has begun goes on.
pub fn watch<T>(
    stream: &Stream,
    session: &Interrupter,
    mut work: Pin<&mut impl Future<Output = T>>,
) -> impl Future<Output = T> {
    let mut watcher = None;
    poll_fn(move |task| {
        let polled = work.as_mut().poll(task);
        if polled.is_pending() && session.has_long_work() {
            let hangup = watcher.get_or_insert_with(|| Box::pin(hangup(&stream.get_ref().0.0)));
            if let Poll::Ready(()) = hangup.as_mut().poll(task) {
                watcher = None;
                session.cancel();
            }
        }
        polled
    })
}

/// Completes once the client has closed its end. It reads nothing.
async fn hangup(socket: &TcpStream) {
    loop {
        tokio::time::sleep(CHECK_EVERY).await;
        if socket.ready(Interest::READABLE).await.map_or(true, |ready| ready.is_read_closed()) {
            return;
        }
    }
}
