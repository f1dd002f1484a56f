//! A lane's connections: opening them, and replacing lost ones without blocking the lane.

use std::os::fd::AsRawFd;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;
use std::{io, thread};

use mio::unix::SourceFd;
use mio::{Interest, Poll, Token, Waker};

use super::alarm::WAKE;
use super::exchange::{Inbox, Job};
use crate::cluster::{Cluster, Role};
use crate::load::sql::Statement;
use crate::pg::Connection;

const REDIAL_PAUSE: Duration = Duration::from_millis(100);
/// Between starting two threads. Clearing a new thread's memory costs about half a login.
const THREAD_GAP: Duration = Duration::from_millis(5);
/// For one lane. With hundreds, a small load machine's lanes stood still, and so did the clients
/// that had lost nothing.
const MOST_THREADS: usize = 8;
/// A login takes milliseconds of CPU, which a real client would not take from the others.
const NICENESS: i32 = 10;

/// One pharmacy or auditor.
pub struct Line {
    pub role: Role,
    /// The pharmacy whose login it uses, if it has its own.
    pub login: Option<u32>,
    /// Which of its role's hosts it tries first.
    pub turn: usize,
    /// Invariant: `job` is `None` while this is.
    pub connection: Option<Connection>,
    pub job: Option<Job>,
    pub inbox: Inbox,
    /// Hang up and connect again once the job is done.
    pub retiring: bool,
}

impl Line {
    pub fn new(role: Role, login: Option<u32>, turn: usize) -> Self {
        Self {
            role,
            login,
            turn,
            connection: None,
            job: None,
            inbox: Inbox::default(),
            retiring: false,
        }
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
    pub read_first: bool,
    pub cluster: Arc<Cluster>,
    pub writers: Vec<usize>,
    pub readers: Vec<usize>,
}

impl Routes {
    fn hosts(&self, role: Role) -> &[usize] {
        if role == Role::Pharmacy { &self.writers } else { &self.readers }
    }

    pub fn connect(
        &self,
        role: Role,
        login: Option<u32>,
        turn: usize,
    ) -> crate::error::Result<Connection> {
        let connection = self.cluster.client(role, login, self.hosts(role), turn)?;
        match self.read_first && role == Role::Pharmacy {
            true => self.cluster.prepare(connection, &[Statement::Present]),
            false => Ok(connection),
        }
    }
}

/// Reconnects lost lines side by side, as separate clients would.
///
/// Starting hundreds of threads can take a second, in which the lane would send nothing. So another
/// thread starts them, for as long as any line is waiting for one.
pub struct Redialler {
    routes: Arc<Routes>,
    /// Threads hold this weakly, and give up once the lane has ended.
    waker: Arc<Waker>,
    dials: Sender<Dial>,
    /// Rung once for each dial.
    bell: Sender<()>,
    sender: Sender<(usize, Connection)>,
    receiver: Receiver<(usize, Connection)>,
}

type Dial = Box<dyn FnOnce() + Send>;

impl Redialler {
    pub fn new(routes: Arc<Routes>, poll: &Poll) -> io::Result<Self> {
        let ((sender, receiver), (dials, queue), (bell, bells)) = (channel(), channel(), channel());
        // If it fails, the next `redial` does.
        spawn(move || drop(start_threads(bells, queue)))?;
        let waker = Arc::new(Waker::new(poll.registry(), WAKE)?);
        Ok(Self { routes, waker, dials, bell, sender, receiver })
    }

    pub fn redial(&self, index: usize, &Line { role, login, turn, .. }: &Line) -> io::Result<()> {
        let (routes, sender) = (self.routes.clone(), self.sender.clone());
        let waker = Arc::downgrade(&self.waker);
        let dial = move || {
            while waker.strong_count() > 0 {
                let Ok(connection) = routes.connect(role, login, turn) else {
                    thread::sleep(REDIAL_PAUSE);
                    continue;
                };
                // Both fail only if the lane has ended, and then nobody wants the connection.
                let _ = sender.send((index, connection));
                let _ = Weak::upgrade(&waker).map(|waker| waker.wake());
                return;
            }
        };
        let queued = self.dials.send(Box::new(dial)).ok().and_then(|()| self.bell.send(()).ok());
        queued.ok_or_else(|| io::Error::other("cannot start a thread to reconnect"))
    }

    pub fn take_connected(&self) -> Option<(usize, Connection)> {
        self.receiver.try_recv().ok()
    }
}

fn spawn(work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    thread::Builder::new().name("redial".into()).stack_size(512 << 10).spawn(work).map(drop)
}

/// Starts a thread for the oldest dial, for each bell that finds one still waiting.
fn start_threads(bells: Receiver<()>, dials: Receiver<Dial>) -> io::Result<()> {
    // Only on Linux does this apply to the thread, and those that it starts, and not the process.
    if cfg!(target_os = "linux") {
        _ = rustix::process::nice(NICENESS);
    }
    let dials = Arc::new(Mutex::new(dials));
    for () in bells {
        while Arc::strong_count(&dials) > MOST_THREADS {
            thread::sleep(THREAD_GAP);
        }
        let dials = dials.clone();
        let mut waiting = std::iter::from_fn(move || dials.lock().ok()?.try_recv().ok());
        if let Some(first) = waiting.next() {
            spawn(move || [first].into_iter().chain(waiting).for_each(|dial| dial()))?;
            thread::sleep(THREAD_GAP);
        }
    }
    Ok(())
}
