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

/// How a projection's clients are shared out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Shape {
    pub count: usize,
    /// Whether one of them is the thread that has the links to the log. On a thread of their own
    /// the links wait behind no client, but without a core to spare they would wait for one.
    pub includes_links: bool,
}

impl Shape {
    /// Every thread is woken for each batch of verdicts, so a few busy ones cost less than many idle
    /// ones. By default two cores are left for the links, the store and the kernel's network.
    pub fn new(asked: Option<NonZeroUsize>, cores: usize, shares_machine: bool) -> Self {
        let count = asked.map_or(cores.saturating_sub(2).max(cores.min(2)), usize::from);
        Self { count, includes_links: count <= 2 && (shares_machine || cores <= 2) }
    }
}

impl ClientThreads {
    /// Call it on the thread that has the links. They run until the process ends.
    pub fn start(shape: Shape) -> io::Result<Self> {
        let start = |number| match number {
            0 if shape.includes_links => Ok(Handle::current()),
            _ => Ok(Box::leak(Box::new(runtime("sql")?)).handle().clone()),
        };
        let handles = (0..shape.count).map(start);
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

    #[test]
    fn the_links_get_a_thread_only_where_there_is_a_core_for_it() {
        let shape = |asked, cores, shares_machine| {
            let shape = Shape::new(NonZeroUsize::new(asked), cores, shares_machine);
            (shape.count, shape.includes_links)
        };
        let defaults = [1, 2, 3, 4, 8].map(|cores| shape(0, cores, false));
        assert_eq!(defaults, [(1, true), (2, true), (2, false), (2, false), (6, false)]);
        assert_eq!([shape(2, 32, true), shape(4, 32, true)], [(2, true), (4, false)]);
    }

    #[tokio::test]
    async fn open_connections_are_spread_over_every_thread() {
        let threads = ClientThreads::start(Shape { count: 3, includes_links: true }).unwrap();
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
