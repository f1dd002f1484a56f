//! The process's limit on open files, divided so that clients cannot take what the node needs.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rustix::net::sockopt;
use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// For files being written or copied, the runtimes, and connections to other nodes.
const OWN: usize = 96;
/// Each core has two runtimes, and each of those a poller, its copy, and their wakers.
const OWN_PER_CORE: usize = 2 * 4;
/// Accepted connections that are not sessions: nodes, the console, cancel requests and refusals.
const SPARE_SOCKETS: usize = 128;
/// Anyone may open these, and each may hold a request's head in memory.
const MOST_HTTP_SOCKETS: usize = 1024;
/// The kernel's table for this many takes half a MiB.
const MOST_READY: usize = 1 << 16;

/// A peer that has vanished is noticed after a minute of silence and six unanswered probes.
const KEEPALIVE_IDLE: Duration = Duration::from_secs(60);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
const KEEPALIVE_PROBES: u32 = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Descriptors {
    pub store_files: usize,
    pub spill_files: usize,
    pub sessions: usize,
    pub http: usize,
    sockets: usize,
}

impl Descriptors {
    pub fn of_process() -> Self {
        let limit = limit();
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let store_files = daybook_store::Options::default().max_open_files.min(limit / 4);
        let own = (OWN + OWN_PER_CORE * cores).min(limit / 2);
        let spill_files = daybook_session::Options::default().scratch.files.min(limit / 32);
        let sockets = limit - store_files - spill_files - own;
        let spare = SPARE_SOCKETS.min(sockets / 2);
        let http = (spare / 2).max(MOST_HTTP_SOCKETS.min(sockets / 16));
        Self { store_files, spill_files, sessions: sockets - spare, http, sockets }
    }
}

/// Linux doubles a process's table of descriptors when it is full. The thread that caused that waits
/// until every core has let go of the old one, and the thread that accepts clients also has the links.
pub(crate) fn grow_table() {
    let last = limit().min(MOST_READY) - 1;
    // If it fails, the table grows later.
    _ = rustix::io::fcntl_dupfd_cloexec(io::stderr(), last as i32);
}

fn limit() -> usize {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(1 << 24) as usize
}

/// Leaves connections in the kernel's queue while the node has no descriptor for them.
pub(crate) struct Acceptor {
    listener: TcpListener,
    free: Arc<Semaphore>,
}

/// Keep it for as long as its socket.
pub(crate) type Slot = OwnedSemaphorePermit;

impl Acceptor {
    pub fn new(listener: TcpListener) -> Self {
        Self { listener, free: Arc::new(Semaphore::new(Descriptors::of_process().sockets)) }
    }

    pub async fn accept(&self) -> io::Result<(TcpStream, std::net::SocketAddr, Slot)> {
        let slot = Arc::clone(&self.free).acquire_owned().await.expect("it is never closed");
        let (socket, from) = self.listener.accept().await?;
        // It fails only for a socket that has been reset, whose first read will say so.
        _ = keep_alive(&socket);
        Ok((socket, from, slot))
    }
}

fn keep_alive(socket: &TcpStream) -> rustix::io::Result<()> {
    sockopt::set_socket_keepalive(socket, true)?;
    sockopt::set_tcp_keepidle(socket, KEEPALIVE_IDLE)?;
    sockopt::set_tcp_keepintvl(socket, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_keepcnt(socket, KEEPALIVE_PROBES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_accepted_socket_probes_a_silent_peer() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (socket, ..) = Acceptor::new(listener).accept().await.unwrap();
        assert_eq!(sockopt::socket_keepalive(&socket), Ok(true));
        assert_eq!(sockopt::tcp_keepidle(&socket), Ok(KEEPALIVE_IDLE));
    }
}
