//! Ends a connection whose server has frozen.
//!
//! A long query is as silent as a stopped process, whose kernel still acknowledges TCP. So the
//! server of a silent connection is asked, on another socket, for something that needs no login.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

const ROUND: Duration = Duration::from_secs(5);
/// Rounds are counted, and not time, since this process may be the one that was stopped.
const MOST_UNANSWERED: u32 = 4;
/// PostgreSQL's GSSENCRequest, whose answer is one byte.
const QUESTION: [u8; 8] = [0, 0, 0, 8, 4, 210, 22, 48];

/// Runs `connection` on a task of its own, for as long as it is active or one of `servers` answers.
pub(crate) fn spawn(connection: impl Future + Send + 'static, servers: Vec<SocketAddr>) {
    let was_active = Arc::new(AtomicBool::new(true));
    let (is_active, mut connection) = (Arc::clone(&was_active), Box::pin(connection));
    let mut task = tokio::spawn(poll_fn(move |task| {
        is_active.store(true, Relaxed);
        connection.as_mut().poll(task).map(drop)
    }));
    tokio::spawn(async move {
        let mut unanswered = 0;
        while unanswered < MOST_UNANSWERED || was_active.load(Relaxed) {
            let end = Instant::now() + ROUND;
            let is_alive = was_active.swap(false, Relaxed) || any_answers(&servers, end).await;
            unanswered = if is_alive { 0 } else { unanswered + 1 };
            if timeout_at(end, &mut task).await.is_ok() {
                return;
            }
        }
        task.abort();
    });
}

async fn any_answers(servers: &[SocketAddr], end: Instant) -> bool {
    let mut asked = JoinSet::from_iter(servers.iter().map(|&server| ask(server)));
    while let Ok(Some(Ok(answer))) = timeout_at(end, asked.join_next()).await {
        // A server that takes no more clients may still be serving this one.
        let refusals = [ErrorKind::ConnectionRefused, ErrorKind::ConnectionReset];
        if answer.err().is_none_or(|error| refusals.contains(&error.kind())) {
            return true;
        }
    }
    servers.is_empty()
}

async fn ask(server: SocketAddr) -> io::Result<usize> {
    let mut socket = TcpStream::connect(server).await?;
    socket.write_all(&QUESTION).await?;
    socket.read(&mut [0]).await
}
