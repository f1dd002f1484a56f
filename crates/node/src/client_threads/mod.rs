//! The threads that serve a projection's SQL connections: as few as the load needs.
//!
//! Waking a thread costs about as much as serving a request, and one that has slept finds its
//! caches cold. So any load that fits is served on the thread that has the links to the log, where a
//! request needs no other. Connections move only when the number of threads changes.
//!
//! Writers leave that thread first. They are answered in bursts, which cross between threads
//! cheaply, and a lookup would wait behind one at each of its steps.
//!
//! They come back if they overload a machine that has no core for them (see [`overload`]).
//!
//! Logins have threads of their own, since a handshake costs as much as dozens of requests, and
//! thousands may come at once.

mod awake;
mod line;
mod need;
mod overload;

use std::io;
use std::iter::{once, repeat_with};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use daybook_wire::{Client, Habit, Server};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle, Runtime};

use self::awake::Awake;
use self::line::{Line, Turn, Usage};
use self::need::{Need, Shares};
use crate::clock::RunningTime;
use crate::descriptors::Slot;
use crate::slice::Slice;

const REVIEW_GAP: Duration = Duration::from_millis(100);
/// Above what the limits on long statements and on transactions' memory let wait at once, so that
/// no work queues for a thread where no wait limit applies.
const MAX_WAITING_THREADS: usize = 4096;

/// A runtime of one thread. A spare takes its place while it waits for a disk.
pub(crate) fn runtime(name: &str, slice: Slice) -> io::Result<Runtime> {
    runtime_of(1, name, slice)
}

/// Its [`Awake`] means something only if it has one thread.
fn runtime_of(threads: usize, name: &str, slice: Slice) -> io::Result<Runtime> {
    let awake = Awake::start();
    let (starting, parking) = (Arc::clone(&awake), Arc::clone(&awake));
    Builder::new_multi_thread()
        .worker_threads(threads)
        .max_blocking_threads(MAX_WAITING_THREADS)
        .thread_name(name)
        .thread_stack_size(8 << 20)
        .on_thread_start(move || {
            slice.take();
            starting.attach();
        })
        .on_thread_park(move || {
            // Only the thread that runs the tasks parks, so long statements' threads keep no blocks.
            daybook_memory::recycle_here();
            parking.sleep();
        })
        .on_thread_unpark(move || awake.wake())
        .enable_all()
        .build()
}

fn keep_running(runtime: Runtime) -> Handle {
    Box::leak(Box::new(runtime)).handle().clone()
}

/// A thread that serves clients.
struct Counter {
    runtime: Handle,
    line: Arc<Line>,
}

impl Counter {
    fn open(runtime: Handle, turn: Turn) -> Self {
        let line = Line::new(turn);
        runtime.spawn(Arc::clone(&line).let_on());
        Self { runtime, line }
    }
}

pub(crate) struct ClientThreads {
    links: Counter,
    /// Its threads share a runtime, since each runtime takes descriptors from the clients.
    logins: Handle,
    writers: Pool,
    readers: Pool,
}

impl ClientThreads {
    /// Call it on the thread that has the links, which counts toward the writers' `most`. Readers may
    /// have as many again, unless that is one. They run until the process ends.
    pub fn start(most: usize) -> io::Result<Arc<Self>> {
        let writers = Pool::start("sql", Slice::Usual, most - 1)?;
        let readers = Pool::start("sql-read", Slice::Short, if most > 1 { most } else { 0 })?;
        let logins = keep_running(runtime_of(most, "sql-login", Slice::Usual)?);
        let links = Counter::open(Handle::current(), Turn::Short);
        let this = Arc::new(Self { links, logins, writers, readers });
        tokio::spawn(Arc::clone(&this).follow_load());
        Ok(this)
    }

    pub fn serve(self: &Arc<Self>, server: Server, socket: TcpStream, slot: Slot) {
        let this = Arc::clone(self);
        self.logins.spawn(async move {
            if let Some(client) = server.admit(socket).await {
                this.pass_on(client, slot);
            }
        });
    }

    fn pool(&self, habit: Habit) -> &Pool {
        match habit {
            Habit::Writes => &self.writers,
            Habit::Reads => &self.readers,
        }
    }

    fn seat(&self, habit: Habit) -> Seat {
        match self.pool(habit).used.load(Relaxed) {
            0 => Seat::WithLinks,
            used => Seat::InPool { habit, used },
        }
    }

    /// An idle connection moves only with its next request, so the active ones are dealt evenly.
    fn next_thread(&self, seat: Seat) -> &Counter {
        let Seat::InPool { habit, used } = seat else { return &self.links };
        self.pool(habit).next_of(used)
    }

    /// Serves a client here for as long as it would be given the same seat, and then passes it on.
    async fn attend(self: Arc<Self>, client: Box<Client>, seat: Seat, line: Arc<Line>, slot: Slot) {
        let place = line.place().await;
        let served = pin!(client.serve_while(|habit| {
            place.note(habit);
            self.seat(habit) == seat
        }));
        if let Some(client) = place.hold(served).await {
            self.pass_on(client, slot);
        }
    }

    fn pass_on(self: &Arc<Self>, client: Box<Client>, slot: Slot) {
        let seat = self.seat(client.habit());
        let Counter { runtime, line } = self.next_thread(seat);
        runtime.spawn(Arc::clone(self).attend(client, seat, Arc::clone(line), slot));
    }

    async fn follow_load(self: Arc<Self>) {
        let mut need = Need::new(self.writers.threads.len(), self.readers.threads.len());
        let mut awake = Vec::new();
        for thread in once(&self.links).chain(&self.writers.threads).chain(&self.readers.threads) {
            let Some(time) = Awake::of(&thread.runtime).await else { return };
            awake.push(time);
        }
        let worked = || Vec::from_iter(awake.iter().map(|it| it.total()));
        // This task is on the links' thread.
        let (mut before, mut running) = (worked(), RunningTime::start());
        loop {
            tokio::time::sleep(REVIEW_GAP).await;
            let (after, elapsed) = (worked(), running.age());
            let share = |time: Duration| time.div_duration_f64(elapsed);
            let shares: Vec<_> = after.iter().zip(before).map(|(a, b)| share(*a - b)).collect();
            let (writers, readers) = shares[1..].split_at(self.writers.threads.len());
            let with_links = self.links.line.take_usage();
            let apart: Vec<Usage> =
                self.writers.threads.iter().map(|it| it.line.take_usage()).collect();
            let (writers, readers) = need.review(Shares {
                links: shares[0],
                links_running: share(running.restart()).min(shares[0]),
                links_reading: share(with_links.reading),
                writing: share(apart.iter().chain([&with_links]).map(|it| it.writing).sum()),
                writers,
                writers_running: share(apart.iter().map(|it| it.running).sum()),
                writers_wait: apart.iter().map(|it| it.wait).fold(with_links.wait, Duration::max),
                readers,
            });
            self.writers.used.store(writers, Relaxed);
            self.readers.used.store(readers, Relaxed);
            self.links.line.set_turn(if need.is_overloaded() { Turn::Long } else { Turn::Short });
            before = after;
        }
    }
}

/// Where a client was dealt to.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Seat {
    WithLinks,
    InPool { habit: Habit, used: usize },
}

struct Pool {
    threads: Vec<Counter>,
    /// How many threads are in use.
    used: AtomicUsize,
    turn: AtomicUsize,
}

impl Pool {
    fn start(name: &str, slice: Slice, most: usize) -> io::Result<Self> {
        let threads =
            repeat_with(|| Ok(Counter::open(keep_running(runtime(name, slice)?), Turn::Long)));
        let threads = threads.take(most).collect::<io::Result<_>>()?;
        Ok(Self { threads, used: 0.into(), turn: 0.into() })
    }

    /// The first `used` threads take turns.
    fn next_of(&self, used: usize) -> &Counter {
        &self.threads[self.turn.fetch_add(1, Relaxed) % used]
    }
}
