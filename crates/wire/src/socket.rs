//! A client's socket, which sends a lone buffer by the cheaper system call.
//!
//! TLS always offers a list of records, and `writev` goes through the file system's layer on its
//! way to the socket. A reply is nearly always one record, which `send` takes directly.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::os::fd::{AsFd, AsRawFd};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::login::Stream;

/// How often in one stall limit a write that waits looks whether its client has taken anything.
const LOOKS_PER_LIMIT: u32 = 10;

pub struct Socket(pub TcpStream);

impl Socket {
    /// Has this thread's runtime watch it. If that fails, the one that did so goes on doing it.
    pub fn join_runtime(&mut self) {
        let copy = self.0.as_fd().try_clone_to_owned();
        if let Ok(socket) = copy.and_then(|copy| TcpStream::from_std(copy.into())) {
            self.0 = socket;
        }
    }

    /// What the kernel still holds for the client, if it will say.
    fn untaken_bytes(&self) -> Option<libc::c_int> {
        let mut bytes: libc::c_int = 0;
        // SAFETY: the socket is open, and this request writes one `int`.
        let status = unsafe { libc::ioctl(self.0.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
        (status == 0).then_some(bytes)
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
            Poll::Pending => timeout(limit / LOOKS_PER_LIMIT, write).await,
        };
        if let Ok(written) = written {
            *stall = Stall::default();
            return written;
        }
        let before = std::mem::replace(&mut stall.untaken, stream.get_ref().0.untaken_bytes());
        stall.idle_looks = if before == stall.untaken { stall.idle_looks + 1 } else { 0 };
    }
    Err(io::ErrorKind::TimedOut.into())
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        task: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(task, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        task: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(task, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        task: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        match buffers {
            [only] => self.poll_write(task, only),
            _ => Pin::new(&mut self.0).poll_write_vectored(task, buffers),
        }
    }

    fn poll_flush(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(task)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(task)
    }
}
