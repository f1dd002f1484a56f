//! A runtime whose every choice comes from a seed.
//!
//! Work that blocks gets a real thread, but only one thread runs at a time: the scheduler hands it
//! the turn, and waits to get that back. Tasks run on the scheduler's own thread. Turns change only
//! at waits, and the clock moves only when nothing can run.

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::panic::resume_unwind;
use std::pin::{Pin, pin};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Instant, Runtime, Task, Work, enter, first};

/// The wall clock starts in January 2027.
const FIRST_WALL_TIME: Duration = Duration::from_secs(1_800_000_000);
/// Otherwise a loop that waits until a time has passed would stay at that time for ever.
const LEAST_WAIT: Duration = Duration::from_micros(1);

pub struct Simulated {
    this: Weak<Self>,
    origin: Instant,
    state: Mutex<State>,
}

struct State {
    now: Instant,
    /// Draws use another, so that one more of them changes no schedule.
    schedule: ChaCha8Rng,
    draws: ChaCha8Rng,
    /// Of waiters and timers.
    last_number: u64,
    /// Everything that waits for a turn. Whatever has one is taken out meanwhile.
    waiters: BTreeMap<u64, Waiter>,
    woken: BTreeSet<u64>,
    timers: BTreeMap<(Instant, u64), Waker>,
    /// Set while a thread has the turn. It gives that back by dropping this.
    turn: Option<Sender<()>>,
    is_ending: bool,
}

enum Waiter {
    Task(Task),
    Thread(Sender<()>),
}

/// Unwinds a thread that still waits when the run ends.
struct Ended;

struct Bell(u64, Weak<Simulated>);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.1.upgrade().inspect(|runtime| _ = runtime.state.lock().woken.insert(self.0));
    }
}

impl State {
    fn number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }
}

impl Simulated {
    /// Runs `main`, and what it starts, until it ends. The rest is then stopped.
    ///
    /// # Panics
    /// If `main` waits for something that can never happen.
    pub fn run<T>(seed: u64, main: impl Future<Output = T>) -> T {
        struct Stop(Arc<Simulated>);

        impl Drop for Stop {
            fn drop(&mut self) {
                self.0.stop_all();
            }
        }

        let origin = Instant(std::time::Instant::now());
        let state = Mutex::new(State {
            now: origin,
            schedule: ChaCha8Rng::seed_from_u64(seed),
            draws: ChaCha8Rng::seed_from_u64(!seed),
            last_number: 0,
            waiters: BTreeMap::new(),
            woken: BTreeSet::new(),
            timers: BTreeMap::new(),
            turn: None,
            is_ending: false,
        });
        let runtime = Arc::new_cyclic(|this| Self { this: this.clone(), origin, state });
        enter(runtime.clone(), || {
            let _stop = Stop(runtime);
            crate::block_on(main)
        })
    }

    fn waker(&self, number: u64) -> Waker {
        Waker::from(Arc::new(Bell(number, self.this.clone())))
    }

    fn add_woken(&self, waiter: Waiter) {
        let mut state = self.state.lock();
        let number = state.number();
        state.waiters.insert(number, waiter);
        state.woken.insert(number);
    }

    /// On the scheduler's thread: gives turns until the one for `mine` is drawn.
    fn run_others(&self, mine: u64) {
        loop {
            let mut guard = self.state.lock();
            let state = &mut *guard;
            let can_run = |number: &&u64| **number == mine || state.waiters.contains_key(number);
            let Some(&next) = state.woken.iter().filter(can_run).choose(&mut state.schedule) else {
                drop(guard);
                self.pass_time();
                continue;
            };
            state.woken.remove(&next);
            let Some(waiter) = state.waiters.remove(&next) else { return };
            drop(guard);
            self.give_turn(next, waiter);
        }
    }

    fn pass_time(&self) {
        let mut state = self.state.lock();
        let (&(at, _), _) = state.timers.first_key_value().expect("all wait, and for no timer");
        state.now = at;
        let later = state.timers.split_off(&(at, u64::MAX));
        let due = std::mem::replace(&mut state.timers, later);
        drop(state);
        due.into_values().for_each(Waker::wake);
    }

    fn give_turn(&self, number: u64, waiter: Waiter) {
        match waiter {
            Waiter::Task(mut task) => {
                if task.as_mut().poll(&mut Context::from_waker(&self.waker(number))).is_pending() {
                    self.state.lock().waiters.insert(number, Waiter::Task(task));
                } else {
                    self.state.lock().woken.remove(&number);
                }
            }
            Waiter::Thread(resume) => {
                let (turn, given_back) = channel();
                self.state.lock().turn = Some(turn);
                resume.send(()).expect("a waiting thread listens");
                _ = given_back.recv();
            }
        }
    }

    /// On any other thread: gives the turn back, and waits for the next.
    fn wait_for_turn(&self, number: u64) {
        let (resume, resumed) = channel();
        let mut state = self.state.lock();
        if !state.is_ending {
            state.waiters.insert(number, Waiter::Thread(resume));
            state.turn = None;
            drop(state);
            _ = resumed.recv();
            state = self.state.lock();
        }
        if state.is_ending {
            drop(state);
            resume_unwind(Box::new(Ended));
        }
    }

    fn run_thread(self: Arc<Self>, first_turn: &Receiver<()>, work: Work) {
        struct GiveBack(Arc<Simulated>);

        impl Drop for GiveBack {
            fn drop(&mut self) {
                self.0.state.lock().turn = None;
            }
        }

        _ = first_turn.recv();
        let _give_back = GiveBack(Arc::clone(&self));
        let is_ending = self.state.lock().is_ending;
        enter(self, || if is_ending { drop(work) } else { work() });
    }

    fn stop_all(&self) {
        self.state.lock().is_ending = true;
        let next = || self.state.lock().waiters.pop_last();
        while let Some((number, waiter)) = next() {
            if matches!(waiter, Waiter::Thread(_)) {
                self.give_turn(number, waiter);
            }
        }
    }
}

/// Forgets its timer if it is dropped first, so that the clock does not stop there.
struct Timer((Instant, u64), Weak<Simulated>);

impl Drop for Timer {
    fn drop(&mut self) {
        self.1.upgrade().map(|runtime| runtime.state.lock().timers.remove(&self.0));
    }
}

impl Runtime for Simulated {
    fn now(&self) -> Instant {
        self.state.lock().now
    }

    fn since_1970(&self) -> Duration {
        FIRST_WALL_TIME + (self.now() - self.origin)
    }

    fn timer(&self, at: Instant) -> Task {
        let at = at.max(self.now() + LEAST_WAIT);
        let timer = Timer((at, self.state.lock().number()), self.this.clone());
        Box::pin(poll_fn(move |context| {
            let Timer(key, runtime) = &timer;
            let runtime = runtime.upgrade().expect("only its runtime polls a timer");
            let mut state = runtime.state.lock();
            if state.now >= at {
                return Poll::Ready(());
            }
            state.timers.insert(*key, context.waker().clone());
            Poll::Pending
        }))
    }

    fn spawn(&self, task: Task) {
        self.add_woken(Waiter::Task(task));
    }

    fn spawn_thread(&self, name: Option<&str>, work: Work) {
        let ((resume, first_turn), this) = (channel(), self.this.upgrade().expect("it is running"));
        let thread = thread::Builder::new().name(name.unwrap_or("job").into());
        let thread = thread.spawn(move || this.run_thread(&first_turn, work));
        thread.expect("the process can have one more thread");
        self.add_woken(Waiter::Thread(resume));
    }

    fn block(&self, future: Pin<&mut dyn Future<Output = ()>>, until: Option<Instant>) {
        let limit = until.map_or(Box::pin(std::future::pending()) as Task, |at| self.timer(at));
        let (mut future, number) = (pin!(first(future, limit)), self.state.lock().number());
        let (waker, is_scheduler) = (self.waker(number), self.state.lock().turn.is_none());
        while future.as_mut().poll(&mut Context::from_waker(&waker)).is_pending() {
            if is_scheduler { self.run_others(number) } else { self.wait_for_turn(number) }
        }
        self.state.lock().woken.remove(&number);
    }

    fn is_parallel(&self) -> bool {
        false
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        self.state.lock().draws.fill_bytes(bytes);
    }
}
