//! The threads that serve a projection's SQL connections: as few as the load needs.
//!
//! Waking a thread costs about as much as serving a request, and one that has slept finds its
//! caches cold. So a light load is served on the thread that has the links to the log, where a
//! write needs no other. Connections move only when the number of threads changes.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use daybook_wire::{Client, Server};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::descriptors::Slot;

const REVIEW_GAP: Duration = Duration::from_millis(100);
/// Threads are added once one of them works for this share of the time.
const BUSY: f64 = 0.6;
/// One is given up once the others could do all the work in this share, for several reviews.
const EASY: f64 = 0.5;
const EASY_REVIEWS: u32 = 10;

/// A runtime of one thread. A spare takes its place while it waits for a disk.
pub(crate) fn runtime(name: &str) -> io::Result<Runtime> {
    Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name(name)
        .thread_stack_size(8 << 20)
        .enable_all()
        .build()
}

pub(crate) struct ClientThreads {
    /// The first has the links.
    threads: Vec<Handle>,
    /// How many of them are in use.
    used: AtomicUsize,
    turn: AtomicUsize,
}

impl ClientThreads {
    /// Call it on the thread that has the links, which counts toward `most`. They run until the
    /// process ends.
    pub fn start(most: usize) -> io::Result<Arc<Self>> {
        let others = (1..most).map(|_| Ok(Box::leak(Box::new(runtime("sql")?)).handle().clone()));
        let threads =
            [Ok(Handle::current())].into_iter().chain(others).collect::<io::Result<_>>()?;
        let this = Arc::new(Self { threads, used: 1.into(), turn: 0.into() });
        tokio::spawn(Arc::clone(&this).follow_load());
        Ok(this)
    }

    pub fn serve(self: &Arc<Self>, server: Server, socket: TcpStream, slot: Slot) {
        let (this, used) = (Arc::clone(self), self.used.load(Relaxed));
        self.next_thread(used).spawn(async move {
            if let Some(client) = server.admit(socket).await {
                this.attend(client, used, slot).await;
            }
        });
    }

    /// Serves a client here while `used` threads are in use, and then passes it on.
    async fn attend(self: Arc<Self>, client: Box<Client>, used: usize, slot: Slot) {
        if let Some(client) = client.serve_while(|| self.used.load(Relaxed) == used).await {
            self.pass_on(client, slot);
        }
    }

    fn pass_on(self: &Arc<Self>, client: Box<Client>, slot: Slot) {
        let used = self.used.load(Relaxed);
        self.next_thread(used).spawn(Arc::clone(self).attend(client, used, slot));
    }

    /// An idle connection moves only with its next request, so the active ones are dealt evenly.
    fn next_thread(&self, used: usize) -> &Handle {
        let threads = &self.threads[for_clients(used)];
        &threads[self.turn.fetch_add(1, Relaxed) % threads.len()]
    }

    async fn follow_load(self: Arc<Self>) {
        let worked = || -> Vec<Duration> {
            self.threads.iter().map(|it| it.metrics().worker_total_busy_duration(0)).collect()
        };
        let (mut need, mut before) = (Need::new(self.threads.len()), worked());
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
fn for_clients(used: usize) -> Range<usize> {
    usize::from(used > 2)..used
}

/// How many threads the load calls for. It rises quickly and falls slowly.
struct Need {
    threads: usize,
    most: usize,
    easy_reviews: u32,
}

impl Need {
    fn new(most: usize) -> Self {
        Self { threads: 1, most, easy_reviews: 0 }
    }

    /// Takes the share of the time for which each thread has worked since the last review.
    fn review(&mut self, shares: &[f64]) -> usize {
        let is_busy = shares.iter().any(|&share| share > BUSY);
        let others = for_clients(self.threads - 1).len();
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
            let threads = for_clients(need.threads).len();
            need.review(&vec![(load / threads as f64).min(1.0); threads])
        };
        (0..reviews).map(review).collect()
    }

    #[test]
    fn threads_follow_the_load_up_at_once_and_down_slowly() {
        let mut need = Need::new(8);
        assert_eq!(follow(&mut need, 0.5, 3), [1, 1, 1]);
        assert_eq!(follow(&mut need, 2.0, 4), [2, 3, 5, 5]);
        assert_eq!(follow(&mut need, 20.0, 2), [8, 8]);
        let falling = follow(&mut need, 0.1, 70);
        assert_eq!([falling[8], falling[9], falling[68], falling[69]], [8, 7, 2, 1]);
    }

    #[test]
    fn a_steady_load_moves_no_connections() {
        for tenths in 1..60 {
            let counts = follow(&mut Need::new(16), f64::from(tenths) / 10.0, 300);
            assert!(counts[100..].iter().all(|&count| count == counts[100]), "{tenths}");
        }
    }

    #[test]
    fn one_busy_connection_keeps_the_others_spread_out() {
        let mut need = Need::new(4);
        let counts: Vec<_> = (0..30).map(|_| need.review(&[0.0, 1.0, 0.0, 0.0])).collect();
        assert_eq!(counts[2..], [4; 28]);
    }
}
