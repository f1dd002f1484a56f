//! A lane's connections: opening them, and replacing lost ones without blocking the lane.

use std::os::fd::AsRawFd;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

use mio::unix::SourceFd;
use mio::{Interest, Poll, Token, Waker};

use super::alarm::WAKE;
use super::exchange::{Inbox, Job};
use crate::cluster::{Cluster, Role};
use crate::pg::Connection;

const REDIAL_PAUSE: Duration = Duration::from_millis(100);

/// One pharmacy or auditor.
pub struct Link {
    pub role: Role,
    /// Which of its role's hosts it tries first.
    pub turn: usize,
    /// Invariant: `job` is `None` while this is.
    pub connection: Option<Connection>,
    pub job: Option<Job>,
    pub inbox: Inbox,
    /// Hang up and connect again once the job is done.
    pub retiring: bool,
}

impl Link {
    pub fn new(role: Role, turn: usize) -> Self {
        Self { role, turn, connection: None, job: None, inbox: Inbox::default(), retiring: false }
    }

    pub fn attach(&mut self, connection: Connection, poll: &Poll, index: usize) -> io::Result<()> {
        connection.socket().set_nonblocking(true)?;
        let mut source = SourceFd(&connection.socket().as_raw_fd());
        poll.registry().register(&mut source, Token(index), Interest::READABLE)?;
        self.connection = Some(connection);
        Ok(())
    }
}

/// The hosts that each role may use in this round.
pub struct Routes {
    pub cluster: Arc<Cluster>,
    pub writers: Vec<usize>,
    pub readers: Vec<usize>,
}

impl Routes {
    pub fn connect(&self, role: Role, turn: usize) -> crate::error::Result<Connection> {
        let hosts = if role == Role::Pharmacy { &self.writers } else { &self.readers };
        self.cluster.client(role, hosts, turn)
    }
}

/// Reconnects each lost link on a thread of its own, as separate clients would.
pub struct Redialler {
    routes: Arc<Routes>,
    /// Threads hold this weakly, and give up once the lane has ended.
    waker: Arc<Waker>,
    sender: Sender<(usize, Connection)>,
    receiver: Receiver<(usize, Connection)>,
}

impl Redialler {
    pub fn new(routes: Arc<Routes>, poll: &Poll) -> io::Result<Self> {
        let (sender, receiver) = channel();
        Ok(Self { routes, waker: Arc::new(Waker::new(poll.registry(), WAKE)?), sender, receiver })
    }

    pub fn redial(&self, index: usize, role: Role, turn: usize) -> io::Result<()> {
        let (routes, sender) = (self.routes.clone(), self.sender.clone());
        let waker = Arc::downgrade(&self.waker);
        let dial = move || {
            while waker.strong_count() > 0 {
                let Ok(connection) = routes.connect(role, turn) else {
                    thread::sleep(REDIAL_PAUSE);
                    continue;
                };
                // Both fail only if the lane has ended, and then nobody wants the connection.
                let _ = sender.send((index, connection));
                let _ = Weak::upgrade(&waker).map(|waker| waker.wake());
                return;
            }
        };
        thread::Builder::new().name("redial".into()).stack_size(512 << 10).spawn(dial).map(drop)
    }

    pub fn take_connected(&self) -> Option<(usize, Connection)> {
        self.receiver.try_recv().ok()
    }
}
