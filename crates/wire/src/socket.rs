//! A client's socket, which sends a lone buffer by the cheaper system call.
//!
//! TLS always offers a list of records, and `writev` goes through the file system's layer on its
//! way to the socket. A reply is nearly always one record, which `send` takes directly.

use std::io::{self, IoSlice};
use std::os::fd::{AsFd, AsRawFd};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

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
    pub fn untaken_bytes(&self) -> Option<libc::c_int> {
        let mut bytes: libc::c_int = 0;
        // SAFETY: the socket is open, and this request writes one `int`.
        let status = unsafe { libc::ioctl(self.0.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
        (status == 0).then_some(bytes)
    }

    /// Waits until the client has sent something or has closed its end, and says which.
    pub async fn is_closed(&self) -> bool {
        self.0.ready(Interest::READABLE).await.map_or(true, |ready| ready.is_read_closed())
    }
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
