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
    /// Otherwise its owner does.
    moves_clock: bool,
    prepare_thread: Box<dyn Fn() + Send + Sync>,
    state: Mutex<State>,
}

struct State {
    now: Instant,
    since_1970: Duration,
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
        Self::start(seed, true, Box::new(|| {})).enter(|| crate::block_on(main))
    }

    fn start(seed: u64, moves_clock: bool, prepare_thread: Box<dyn Fn() + Send + Sync>) -> Driven {
        let origin = Instant(std::time::Instant::now());
        let state = Mutex::new(State {
            now: origin,
            since_1970: FIRST_WALL_TIME,
            schedule: ChaCha8Rng::seed_from_u64(seed),
            draws: ChaCha8Rng::seed_from_u64(!seed),
            last_number: 0,
            waiters: BTreeMap::new(),
            woken: BTreeSet::new(),
            timers: BTreeMap::new(),
            turn: None,
            is_ending: false,
        });
        Driven(Arc::new_cyclic(|this| Self {
            this: this.clone(),
            origin,
            moves_clock,
            prepare_thread,
            state,
        }))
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
            match self.give_next_turn(Some(mine)) {
                Some(drawn) if drawn == mine => return,
                Some(_) => {}
                None => self.pass_time(),
            }
        }
    }

    /// Returns whose turn it drew, if anything can run. The caller takes the one for `mine`.
    fn give_next_turn(&self, mine: Option<u64>) -> Option<u64> {
        let mut guard = self.state.lock();
        let state = &mut *guard;
        let can_run = |number: &&u64| Some(**number) == mine || state.waiters.contains_key(number);
        let next = *state.woken.iter().filter(can_run).choose(&mut state.schedule)?;
        state.woken.remove(&next);
        let waiter = state.waiters.remove(&next);
        drop(guard);
        waiter.into_iter().for_each(|waiter| self.give_turn(next, waiter));
        Some(next)
    }

    fn pass_time(&self) {
        assert!(self.moves_clock, "a task blocks the thread that it shares with others");
        let state = self.state.lock();
        let (&(at, _), _) = state.timers.first_key_value().expect("all wait, and for no timer");
        let since_1970 = state.since_1970 + (at - state.now);
        drop(state);
        self.set_clocks(at, since_1970);
    }

    fn set_clocks(&self, now: Instant, since_1970: Duration) {
        let mut state = self.state.lock();
        (state.now, state.since_1970) = (now, since_1970);
        let due: Vec<_> = state.timers.extract_if(..=(now, u64::MAX), |_, _| true).collect();
        drop(state);
        due.into_iter().for_each(|(_, waker)| waker.wake());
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
        (self.prepare_thread)();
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

/// One process of a larger simulation, which gives it its turns and its time. Dropping it stops
/// every task and thread.
pub struct Driven(Arc<Simulated>);

impl Driven {
    /// `prepare_thread` runs first on each thread that it starts.
    pub fn new(seed: u64, prepare_thread: impl Fn() + Send + Sync + 'static) -> Self {
        Simulated::start(seed, false, Box::new(prepare_thread))
    }

    pub fn enter<T>(&self, work: impl FnOnce() -> T) -> T {
        enter(self.0.clone(), work)
    }

    /// `steady` counts from any moment, and must not fall.
    pub fn set_clocks(&self, steady: Duration, since_1970: Duration) {
        self.0.set_clocks(self.0.origin + steady, since_1970);
    }

    /// # Panics
    /// If a task blocks until a later time, or for anything outside this runtime.
    pub fn give_turns(&self, most: usize) {
        self.enter(|| (0..most).try_for_each(|_| self.0.give_next_turn(None).map(drop)));
    }

    /// How long it needs no turn, unless something outside wakes it. `None` is for ever.
    pub fn idle_for(&self) -> Option<Duration> {
        let state = self.0.state.lock();
        if state.woken.iter().any(|number| state.waiters.contains_key(number)) {
            return Some(Duration::ZERO);
        }
        state.timers.first_key_value().map(|(&(at, _), _)| at - state.now)
    }
}

impl Drop for Driven {
    fn drop(&mut self) {
        self.enter(|| self.0.stop_all());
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
        self.state.lock().since_1970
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
