//! The threads that serve a projection's SQL connections: as few as the load needs.
//!
//! Waking a thread costs about as much as serving a request, and one that has slept finds its
//! caches cold. So a light load is served on the thread that has the links to the log, where a
//! write needs no other. Connections move only when the number of threads changes.
//!
//! Clients that only read have threads of their own. Writes are answered in bursts, and a lookup
//! would wait behind one twice: when it arrives, and when its record has been synced.

use std::io;
use std::iter::repeat_with;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use daybook_wire::{Client, Habit, Server};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::descriptors::Slot;

const REVIEW_GAP: Duration = Duration::from_millis(100);
/// Threads are added once one of them works for this share of the time.
const BUSY: f64 = 0.5;
/// One is given up once the others could do all the work in this share, for several reviews.
const EASY: f64 = 0.35;
const EASY_REVIEWS: u32 = 10;
/// Above what the limits on long statements and on transactions' memory let wait at once, so that
/// no work queues for a thread where no wait limit applies.
const MAX_WAITING_THREADS: usize = 4096;

/// A runtime of one thread. A spare takes its place while it waits for a disk.
pub(crate) fn runtime(name: &str) -> io::Result<Runtime> {
    Builder::new_multi_thread()
        .worker_threads(1)
        .max_blocking_threads(MAX_WAITING_THREADS)
        .thread_name(name)
        .thread_stack_size(8 << 20)
        .enable_all()
        .build()
}

pub(crate) struct ClientThreads {
    writers: Arc<Pool>,
    /// With few cores, it is the same pool.
    readers: Arc<Pool>,
}

impl ClientThreads {
    /// Call it on the thread that has the links, which counts toward the writers' `most`. They run
    /// until the process ends.
    pub fn start(most: usize) -> io::Result<Arc<Self>> {
        let writers = Pool::start(Some(Handle::current()), "sql", most)?;
        let readers = if most > 2 { Pool::start(None, "sql-read", most)? } else { writers.clone() };
        Ok(Arc::new(Self { writers, readers }))
    }

    pub fn serve(self: &Arc<Self>, server: Server, socket: TcpStream, slot: Slot) {
        let (this, seat) = (Arc::clone(self), self.seat(Habit::Writes));
        self.writers.next_thread(seat.used).spawn(async move {
            if let Some(client) = server.admit(socket).await {
                this.attend(client, seat, slot).await;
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
        let pool = self.pool(habit);
        Seat { has_links: pool.has_links, used: pool.used.load(Relaxed) }
    }

    /// Serves a client here for as long as it would be given the same seat, and then passes it on.
    async fn attend(self: Arc<Self>, client: Box<Client>, seat: Seat, slot: Slot) {
        if let Some(client) = client.serve_while(|habit| self.seat(habit) == seat).await {
            self.pass_on(client, slot);
        }
    }

    fn pass_on(self: &Arc<Self>, client: Box<Client>, slot: Slot) {
        let (pool, seat) = (self.pool(client.habit()), self.seat(client.habit()));
        pool.next_thread(seat.used).spawn(Arc::clone(self).attend(client, seat, slot));
    }
}

/// The pool that a client was dealt to, and how many of its threads were in use.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Seat {
    has_links: bool,
    used: usize,
}

struct Pool {
    threads: Vec<Handle>,
    /// Whether the first thread is the one that has the links.
    has_links: bool,
    /// How many threads are in use.
    used: AtomicUsize,
    turn: AtomicUsize,
}

impl Pool {
    fn start(links: Option<Handle>, name: &str, most: usize) -> io::Result<Arc<Self>> {
        let has_links = links.is_some();
        let others = repeat_with(|| Ok(Box::leak(Box::new(runtime(name)?)).handle().clone()));
        let threads =
            links.map(Ok).into_iter().chain(others).take(most).collect::<io::Result<_>>()?;
        let this = Arc::new(Self { threads, has_links, used: 1.into(), turn: 0.into() });
        tokio::spawn(Arc::clone(&this).follow_load());
        Ok(this)
    }

    /// An idle connection moves only with its next request, so the active ones are dealt evenly.
    fn next_thread(&self, used: usize) -> &Handle {
        let threads = &self.threads[for_clients(used, self.has_links)];
        &threads[self.turn.fetch_add(1, Relaxed) % threads.len()]
    }

    async fn follow_load(self: Arc<Self>) {
        let worked = || -> Vec<Duration> {
            self.threads.iter().map(|it| it.metrics().worker_total_busy_duration(0)).collect()
        };
        let (mut need, mut before) = (Need::new(self.threads.len(), self.has_links), worked());
        loop {
            let started = Instant::now();
            tokio::time::sleep(REVIEW_GAP).await;
            let (after, elapsed) = (worked(), started.elapsed());
            let share = |(after, before): (&Duration, Duration)| {
                (*after - before).div_duration_f64(elapsed)
            };
            let shares: Vec<_> = after.iter().zip(before).map(share).collect();
            self.used.store(need.review(&shares), Relaxed);
            before = after;
        }
    }
}

/// Those of the first `used` threads that have clients. From three up, the links wait behind none.
fn for_clients(used: usize, has_links: bool) -> Range<usize> {
    usize::from(has_links && used > 2)..used
}

/// How many threads the load calls for. It rises quickly and falls slowly.
struct Need {
    threads: usize,
    most: usize,
    has_links: bool,
    easy_reviews: u32,
}

impl Need {
    fn new(most: usize, has_links: bool) -> Self {
        Self { threads: 1, most, has_links, easy_reviews: 0 }
    }

    /// Takes the share of the time for which each thread has worked since the last review.
    fn review(&mut self, shares: &[f64]) -> usize {
        let is_busy = shares.iter().any(|&share| share > BUSY);
        let others = for_clients(self.threads - 1, self.has_links).len();
        let is_easy = !is_busy && shares.iter().sum::<f64>() < EASY * others as f64;
        self.easy_reviews = if is_easy { self.easy_reviews + 1 } else { 0 };
        if is_busy {
            self.threads = self.most.min(self.threads + self.threads.div_ceil(2));
        } else if self.easy_reviews == EASY_REVIEWS {
            (self.threads, self.easy_reviews) = (self.threads - 1, 0);
        }
        self.threads
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The threads in use after each review, for work that would fill `load` threads.
    fn follow(need: &mut Need, load: f64, reviews: usize) -> Vec<usize> {
        let review = |_| {
            let threads = for_clients(need.threads, need.has_links).len();
            need.review(&vec![(load / threads as f64).min(1.0); threads])
        };
        (0..reviews).map(review).collect()
    }

    #[test]
    fn threads_follow_the_load_up_at_once_and_down_slowly() {
        let mut need = Need::new(8, true);
        assert_eq!(follow(&mut need, 0.5, 3), [1, 1, 1]);
        assert_eq!(follow(&mut need, 2.0, 4), [2, 3, 5, 5]);
        assert_eq!(follow(&mut need, 20.0, 2), [8, 8]);
        let falling = follow(&mut need, 0.1, 70);
        assert_eq!([falling[8], falling[9], falling[68], falling[69]], [8, 7, 2, 1]);
    }

    #[test]
    fn a_steady_load_moves_no_connections() {
        for tenths in 1..60 {
            let counts = follow(&mut Need::new(16, true), f64::from(tenths) / 10.0, 300);
            assert!(counts[100..].iter().all(|&count| count == counts[100]), "{tenths}");
        }
    }

    #[test]
    fn one_busy_connection_keeps_the_others_spread_out() {
        let mut need = Need::new(4, true);
        let counts: Vec<_> = (0..30).map(|_| need.review(&[0.0, 1.0, 0.0, 0.0])).collect();
        assert_eq!(counts[2..], [4; 28]);
    }
}
