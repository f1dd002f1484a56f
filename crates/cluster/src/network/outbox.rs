//! What waits to be written to one connection, and the two ways that it leaves.
//!
//! The connection's task can always write it, and waits for room if it must. A sender may write
//! it on its own thread instead, which wakes nobody, and leaves to the task whatever would take a
//! wait. Only the holder of the [`Writer`] takes from the queue, so the bytes keep their order.

use std::convert::Infallible;
use std::io;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};

use daybook_lock::Mutex;
use serde::Serialize;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;
use tokio::task::yield_now;

use super::Traffic;
use super::channel::{Kind, TURN_BYTES};
use crate::frame;

/// A queue this long takes no more. The cores' own windows are far smaller.
const QUEUE_BYTES: usize = 32 << 20;
/// A buffer that has grown past this is freed after its write.
const KEPT_BYTES: usize = 1 << 20;
/// Encrypting more would take a sender longer than waking the connection's task.
const DIRECT_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Outbox {
    /// It is here while the connection's task has no use for it. Locked before `queue`.
    idle: Mutex<Option<Writer>>,
    /// Copying a large entry in holds this for long, so the sockets' thread does not wait for it.
    /// Whoever held it sees that the queue is written.
    queue: Mutex<Vec<u8>>,
    /// A sign of life that found `queue` held. It overtakes the entry that is being copied in.
    sign: Mutex<Vec<u8>>,
    filled: Notify,
    /// Since the last beat.
    pub wrote: AtomicBool,
    pub closed: Notify,
    /// Whether the connection is kept only in case its peer comes back.
    pub is_silent: AtomicBool,
}

impl Outbox {
    /// Leaves it for the connection's task. Returns whether there was room.
    pub fn push(&self, kind: Kind, message: &impl Serialize) -> bool {
        let room = self.push_quietly(kind, message);
        self.wake_task();
        room
    }

    /// The same, for a caller that will soon call [`Outbox::write_here`] or [`Outbox::wake_task`].
    pub fn push_quietly(&self, kind: Kind, message: &impl Serialize) -> bool {
        let mut queue = self.queue.lock();
        let room = queue.len() < QUEUE_BYTES;
        if room {
            frame::put(&mut queue, &(kind as u8, message));
        }
        room
    }

    pub fn wake_task(&self) {
        self.filled.notify_one();
    }

    /// Has `put` add a sign of life. It never waits for the queue.
    pub fn push_sign(&self, put: impl FnOnce(&mut Vec<u8>)) {
        let mut sign = self.sign.lock();
        sign.clear();
        put(&mut self.queue.try_lock().unwrap_or(sign));
        self.wake_task();
    }

    /// Writes the queue on this thread as far as that takes no wait, and leaves the rest to the task.
    pub fn write_here(&self, traffic: &Traffic) {
        let try_writing = || {
            let mut idle = self.idle.try_lock()?;
            let writer = idle.as_mut().filter(|it| it.taken.is_empty())?;
            writer.take(&mut *self.queue.try_lock().filter(|it| it.len() < DIRECT_BYTES)?);
            let writing = pin!(writer.write_taken(self, traffic));
            // The task meets a failure again, and ends the connection.
            matches!(writing.poll(&mut Context::from_waker(Waker::noop())), Poll::Ready(Ok(())))
                .then_some(())
        };
        if try_writing().is_none() {
            self.wake_task();
        }
    }

    /// The writing part of the connection's task.
    pub async fn write(
        &self,
        socket: impl AsyncWrite + Send + 'static,
        traffic: &Traffic,
    ) -> io::Result<Infallible> {
        let mut writer = Writer { socket: Box::pin(socket), taken: Vec::new(), written_bytes: 0 };
        let _lent = Lent(self);
        loop {
            *self.idle.lock() = Some(writer);
            self.filled.notified().await;
            writer = self.idle.lock().take().expect("only this task takes it away");
            writer.write_taken(self, traffic).await?;
            match self.queue.try_lock() {
                Some(mut queue) => writer.take(&mut queue),
                None => writer.take(&mut self.sign.lock()),
            }
            writer.write_taken(self, traffic).await?;
        }
    }
}

/// Closes the socket when its task ends, whoever still has the outbox.
struct Lent<'a>(&'a Outbox);

impl Drop for Lent<'_> {
    fn drop(&mut self) {
        self.0.idle.lock().take();
    }
}

struct Writer {
    socket: Pin<Box<dyn AsyncWrite + Send>>,
    /// Whole frames, which stay until all of them have been written and flushed.
    taken: Vec<u8>,
    written_bytes: usize,
}

impl Writer {
    fn take(&mut self, frames: &mut Vec<u8>) {
        assert!(self.taken.is_empty(), "{} bytes would be overtaken", self.taken.len());
        std::mem::swap(&mut self.taken, frames);
    }

    /// If it is dropped unfinished, the next call goes on from the same byte.
    async fn write_taken(&mut self, outbox: &Outbox, traffic: &Traffic) -> io::Result<()> {
        if self.taken.is_empty() {
            return Ok(());
        }
        let mut turn_end = self.written_bytes + TURN_BYTES;
        while self.written_bytes < self.taken.len() {
            if self.written_bytes == turn_end {
                turn_end += TURN_BYTES;
                yield_now().await;
            }
            let piece = &self.taken[self.written_bytes..turn_end.min(self.taken.len())];
            match self.socket.write(piece).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                bytes => self.written_bytes += bytes,
            }
        }
        self.socket.flush().await?;
        outbox.wrote.store(true, Relaxed);
        traffic.writes.fetch_add(1, Relaxed);
        traffic.sent_bytes.fetch_add(std::mem::take(&mut self.written_bytes) as u64, Relaxed);
        self.taken.clear();
        self.taken.shrink_to(KEPT_BYTES);
        Ok(())
    }
}

#[cfg(test)]
mod tests;
