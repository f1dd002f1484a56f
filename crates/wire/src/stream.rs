//! What carries a connection's bytes after its login.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use daybook_runtime::timeout_unboxed;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::server::TlsStream;

use crate::socket::Socket;

/// How often in one stall limit a write that waits looks whether its client has taken anything.
const LOOKS_PER_LIMIT: u32 = 10;

/// A way to a client within the process, such as the simulator's. It must wake a writer as soon as
/// it has any room.
pub trait Transport: AsyncRead + AsyncWrite + Send + Sync + Unpin {
    /// Whether the client has closed its end, even if some of its bytes are unread.
    fn is_closed(&self) -> bool;
}

/// An enum, and no type parameter, so that the simulator runs the very code that clients reach.
#[expect(clippy::large_enum_variant, reason = "a box would cost each request a cache miss")]
pub enum Stream {
    Tls(TlsStream<Socket>),
    Local(Box<dyn Transport>),
}

impl Stream {
    /// Has this thread's runtime watch it.
    pub fn join_runtime(&mut self) {
        if let Self::Tls(tls) = self {
            tls.get_mut().0.join_runtime();
        }
    }

    /// Whether the client has closed its end. It reads nothing, and may wait for a sign of life.
    pub async fn is_closed(&self) -> bool {
        match self {
            Self::Tls(tls) => tls.get_ref().0.is_closed().await,
            Self::Local(transport) => transport.is_closed(),
        }
    }

    fn untaken_bytes(&self) -> Option<libc::c_int> {
        match self {
            Self::Tls(tls) => tls.get_ref().0.untaken_bytes(),
            Self::Local(_) => None,
        }
    }
}

/// What a write that waits has seen of its client. If it is dropped, the next goes on from there.
#[derive(Default)]
pub struct Stall {
    untaken: Option<libc::c_int>,
    idle_looks: u32,
}

/// Polls `write` until it is done, or the client has taken nothing for `limit`. A wait that long is
/// no proof of that, since Linux wakes a writer only once a third of its buffer has drained.
pub async fn unless_stalled<T>(
    stream: &mut Stream,
    stall: &mut Stall,
    limit: Duration,
    mut write: impl FnMut(Pin<&mut Stream>, &mut Context<'_>) -> Poll<io::Result<T>>,
) -> io::Result<T> {
    while stall.idle_looks < LOOKS_PER_LIMIT {
        let mut write = poll_fn(|task| write(Pin::new(&mut *stream), task));
        // Nearly all are done at once, and need no timer.
        let written = match poll_fn(|task| Poll::Ready(Pin::new(&mut write).poll(task))).await {
            Poll::Ready(written) => Ok(written),
            Poll::Pending => timeout_unboxed(limit / LOOKS_PER_LIMIT, write).await,
        };
        if let Ok(written) = written {
            *stall = Stall::default();
            return written;
        }
        let before = std::mem::replace(&mut stall.untaken, stream.untaken_bytes());
        stall.idle_looks = if before == stall.untaken { stall.idle_looks + 1 } else { 0 };
    }
    Err(io::ErrorKind::TimedOut.into())
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        task: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        match self.get_mut() {
            Self::Tls(tls) => Pin::new(tls).poll_read(task, buffer),
            Self::Local(transport) => Pin::new(transport).poll_read(task, buffer),
        }
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        self: Pin<&mut Self>,
        task: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        match self.get_mut() {
            Self::Tls(tls) => Pin::new(tls).poll_write(task, bytes),
            Self::Local(transport) => Pin::new(transport).poll_write(task, bytes),
        }
    }

    fn poll_flush(self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        match self.get_mut() {
            Self::Tls(tls) => Pin::new(tls).poll_flush(task),
            Self::Local(transport) => Pin::new(transport).poll_flush(task),
        }
    }

    fn poll_shutdown(self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        match self.get_mut() {
            Self::Tls(tls) => Pin::new(tls).poll_shutdown(task),
            Self::Local(transport) => Pin::new(transport).poll_shutdown(task),
        }
    }
}
