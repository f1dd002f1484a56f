//! The threads that serve a projection's SQL connections.
//!
//! A connection stays on one thread for life. A request is mostly cache misses, and a task that
//! another thread may steal leaves its buffers, keys and session in the wrong core's cache.

use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;

use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle, Runtime};

pub(crate) struct ClientThreads {
    /// Each connection holds a clone of its thread's handle, so the counts say how many each has.
    threads: Vec<Arc<Handle>>,
}

/// A runtime of one thread. A spare takes its place while it waits for a disk.
pub(crate) fn runtime(name: &str) -> io::Result<Runtime> {
    Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name(name)
        .thread_stack_size(8 << 20)
        .enable_all()
        .build()
}

impl ClientThreads {
    /// Whether the thread that has the links to the log is one of `count`. On a thread of their
    /// own they wait behind no client, but with few cores that thread would only wait for one.
    pub fn include_links(count: NonZeroUsize) -> bool {
        count.get() <= 2
    }

    /// Call it on the thread that has the links. They run until the process ends.
    pub fn start(count: NonZeroUsize) -> io::Result<Self> {
        let start = |number| match number {
            0 if Self::include_links(count) => Ok(Handle::current()),
            _ => Ok(Box::leak(Box::new(runtime("sql")?)).handle().clone()),
        };
        let handles = (0..count.get()).map(start);
        Ok(Self { threads: handles.map(|handle| handle.map(Arc::new)).collect::<io::Result<_>>()? })
    }

    /// Moves a connection to the thread that has the fewest, and serves it there.
    pub fn serve<Work: Future<Output = ()> + Send>(
        &self,
        socket: TcpStream,
        work: impl FnOnce(TcpStream) -> Work + Send + 'static,
    ) {
        let emptiest = self.threads.iter().min_by_key(|thread| Arc::strong_count(thread));
        let thread = emptiest.expect("there is at least one thread");
        let (socket, seat) = (socket.into_std(), Arc::clone(thread));
        thread.spawn(async move {
            let _seat = seat;
            match socket.and_then(TcpStream::from_std) {
                Ok(socket) => work(socket).await,
                Err(error) => tracing::warn!(%error, "cannot serve a connection"),
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use tokio::net::TcpListener;
    use tokio::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn open_connections_are_spread_over_every_thread() {
        let threads = ClientThreads::start(NonZeroUsize::new(3).unwrap()).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (report, mut reports) = mpsc::unbounded_channel();
        let mut used = HashSet::new();
        for _ in 0..3 {
            let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let report = report.clone();
            threads.serve(socket, async move |_socket| {
                report.send(std::thread::current().id()).unwrap();
                std::future::pending().await
            });
            used.insert(reports.recv().await.unwrap());
        }
        assert_eq!(used.len(), 3);
    }
}
