//! The clients' requests inside one projection process: futures, polled in a fixed order.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::pin::Pin;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use daybook_format::Time;
use daybook_projection::TICK;

type Woken = Arc<Mutex<BTreeSet<u64>>>;

/// A wait ends at a tick, and a request may begin a few more before it sees that its time is up.
const OVERRUN_TICKS: u32 = 4;

/// The process's progress, as the simulator counts it.
#[derive(Clone, Copy, Default)]
pub struct Readings {
    pub now: Time,
    /// Unlike the clock, it stands still while the process is paused.
    pub ticks: u32,
    /// Steps at which its store was damaged or being copied.
    pub rebuilding_steps: u64,
}

/// What a request can see of its process.
#[derive(Clone, Default)]
pub struct Surroundings {
    /// Those that the task which is being polled has begun.
    pauses: Rc<RefCell<Vec<Duration>>>,
    readings: Rc<Cell<Readings>>,
}

impl Surroundings {
    /// Stands still for a while, as a slow query or a thinking client does.
    pub async fn pause(&self, duration: Duration) {
        let mut asked = Some(duration);
        let poll = |_: &mut Context<'_>| {
            self.pauses.borrow_mut().extend(asked);
            if asked.take().is_some() { Poll::Pending } else { Poll::Ready(()) }
        };
        std::future::poll_fn(poll).await;
    }

    /// A pause that no other waking cuts short.
    pub async fn sleep(&self, duration: Duration) {
        let end = self.readings.get().now + duration;
        self.pause(duration).await;
        let has_ended = || self.readings.get().now >= end;
        std::future::poll_fn(|_| if has_ended() { Poll::Ready(()) } else { Poll::Pending }).await;
    }

    pub fn now(&self) -> Time {
        self.readings.get().now
    }

    pub fn note_rebuild(&self) {
        self.readings.update(|it| Readings { rebuilding_steps: it.rebuilding_steps + 1, ..it });
    }

    pub fn stopwatch(&self) -> Stopwatch {
        Stopwatch { start: self.readings.get(), readings: self.readings.clone() }
    }
}

/// Checks that a request waits for as long as its limit says, and no longer.
pub struct Stopwatch {
    start: Readings,
    readings: Rc<Cell<Readings>>,
}

impl Stopwatch {
    pub fn expect_at_least(&self, limit: Duration, outcome: &str) {
        let waited = self.readings.get().now.since(self.start.now);
        assert!(waited >= limit, "a request ended as {outcome} after only {waited:?} of {limit:?}");
    }

    /// The time for which the process has run, in whole ticks.
    pub fn ticked(&self) -> Duration {
        TICK * (self.readings.get().ticks - self.start.ticks)
    }

    pub fn expect_at_most(&self, limit: Duration) {
        let waited = self.ticked();
        let longest = limit + limit / 100 + TICK * OVERRUN_TICKS;
        assert!(waited <= longest, "a request waited {waited:?}, with a limit of {limit:?}");
    }

    pub fn saw_rebuild(&self) -> bool {
        self.readings.get().rebuilding_steps > self.start.rebuilding_steps
    }
}

struct Task {
    future: Pin<Box<dyn Future<Output = ()>>>,
    waker: Waker,
}

struct Bell(u64, Woken);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.1.lock().expect("one thread").insert(self.0);
    }
}

#[derive(Default)]
pub struct Tasks {
    running: BTreeMap<u64, Task>,
    woken: Woken,
    around: Surroundings,
    spawned: u64,
}

impl Tasks {
    pub fn len(&self) -> usize {
        self.running.len()
    }

    pub fn record(&self, change: impl FnOnce(&mut Readings)) {
        let mut readings = self.around.readings.get();
        change(&mut readings);
        self.around.readings.set(readings);
    }

    /// Returns whether it is the only task that waits to be polled.
    pub fn spawn<F>(&mut self, task: impl FnOnce(Surroundings) -> F) -> bool
    where
        F: Future<Output = ()> + 'static,
    {
        self.spawned += 1;
        let waker = Waker::from(Arc::new(Bell(self.spawned, self.woken.clone())));
        let future = Box::pin(task(self.around.clone()));
        self.running.insert(self.spawned, Task { future, waker });
        self.wake(self.spawned);
        self.woken.lock().expect("one thread").len() == 1
    }

    pub fn has_woken(&self) -> bool {
        !self.woken.lock().expect("one thread").is_empty()
    }

    pub fn wake(&self, task: u64) {
        self.running.get(&task).inspect(|task| task.waker.wake_by_ref());
    }

    /// Runs every woken task as far as it goes. Returns those that paused, and for how long.
    pub fn poll(&mut self) -> Vec<(u64, Duration)> {
        let mut paused = Vec::new();
        let next = |woken: &Woken| woken.lock().expect("one thread").pop_first();
        while let Some(number) = next(&self.woken) {
            let Some(task) = self.running.get_mut(&number) else { continue };
            if task.future.as_mut().poll(&mut Context::from_waker(&task.waker)).is_ready() {
                self.running.remove(&number);
            }
            paused.extend(
                self.around.pauses.borrow_mut().drain(..).map(|duration| (number, duration)),
            );
        }
        paused
    }
}
