//! Where writers wait for their thread, which then serves them in turns.
//!
//! One verdict wakes a hundred writers, and the runtime would run them in the order of their waking.
//! So a writer's wake only puts it in this line, which lets some on each time that nothing else can
//! run. A short turn lets lookups and the links go first. A long one is cheaper, since it does one
//! kind of work many times over, and what it leaves for the links goes in one message.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use daybook_format::Time;
use daybook_lock::Mutex;
use daybook_wire::Habit;
use tokio::sync::Notify;

use crate::clock::{self, RunningTime};

/// The most writers that go on together.
#[derive(Clone, Copy)]
pub enum Turn {
    /// Under a millisecond of work. With fewer, a backlog clears so slowly that writers' waits double.
    Short = 24,
    /// The runtime's own queue has room for twice as many.
    Long = 128,
}

/// Readers can fill the thread, and turns are then rare. All who have waited this long go on the next.
const PATIENCE: Duration = Duration::from_millis(50);
/// Reading a thread's CPU time takes a system call, so not every turn does it.
const CLOCK_GAP: Duration = Duration::from_millis(5);

pub struct Line {
    waiting: Mutex<VecDeque<Arc<Place>>>,
    has_formed: Notify,
    turn: AtomicUsize,
    running: Total,
    reading: Total,
    writing: Total,
    waited: Total,
    wakes: AtomicU64,
}

/// What a line's thread has done since it was last asked.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    /// Its time on a core. That is counted only while it has writers.
    pub running: Duration,
    /// The time that readers have had it, and that writers have.
    pub reading: Duration,
    pub writing: Duration,
    /// The mean time from a writer's wake until it ran.
    pub wait: Duration,
}

#[derive(Default)]
struct Total(AtomicU64);

impl Total {
    fn add(&self, time: Duration) {
        self.0.fetch_add(time.as_micros() as u64, Relaxed);
    }

    fn take(&self) -> Duration {
        Duration::from_micros(self.0.swap(0, Relaxed))
    }
}

impl Line {
    pub fn new(turn: Turn) -> Arc<Self> {
        let (waiting, has_formed, running, reading, writing, waited, wakes) = Default::default();
        let turn = AtomicUsize::new(turn as usize);
        Arc::new(Self { waiting, has_formed, turn, running, reading, writing, waited, wakes })
    }

    pub fn set_turn(&self, turn: Turn) {
        self.turn.store(turn as usize, Relaxed);
    }

    pub fn take_usage(&self) -> Usage {
        let wait = self.waited.take().div_f64(self.wakes.swap(0, Relaxed).max(1) as f64);
        let (reading, writing) = (self.reading.take(), self.writing.take());
        Usage { running: self.running.take(), reading, writing, wait }
    }

    /// Give it a task on the writers' runtime.
    pub async fn let_on(self: Arc<Self>) {
        self.let_on_within(PATIENCE).await;
    }

    async fn let_on_within(self: Arc<Self>, patience: Duration) {
        let (mut called, mut running) = (Vec::new(), RunningTime::start());
        loop {
            if running.age() >= CLOCK_GAP {
                self.running.add(running.restart());
            }
            let is_empty = {
                let (mut waiting, now) = (self.waiting.lock(), clock::time());
                let overdue = waiting.iter().take_while(|it| now.since(it.woken()) >= patience);
                let count = waiting.len().min(self.turn.load(Relaxed)).max(overdue.count());
                called.extend(waiting.drain(..count));
                waiting.is_empty()
            };
            for place in called.drain(..) {
                place.is_taken.swap(false, AcqRel);
                place.task.wake_by_ref();
            }
            match is_empty {
                true => self.has_formed.notified().await,
                // It comes back once no task is ready, or after some dozens have run.
                false => tokio::task::yield_now().await,
            }
        }
    }

    /// The calling task's own.
    pub async fn place(self: &Arc<Self>) -> Arc<Place> {
        let task = poll_fn(|task| Poll::Ready(task.waker().clone())).await;
        let (is_writer, is_taken, woken) = Default::default();
        Arc::new(Place { line: Arc::clone(self), task, is_writer, is_taken, woken })
    }
}

pub struct Place {
    line: Arc<Line>,
    task: Waker,
    is_writer: AtomicBool,
    /// Invariant: while it is set, the line has yet to wake `task`.
    is_taken: AtomicBool,
    /// When it joined the line, or 0 once it has run.
    woken: AtomicU64,
}

impl Place {
    pub fn note(&self, habit: Habit) {
        self.is_writer.store(habit == Habit::Writes, Relaxed);
    }

    fn woken(&self) -> Time {
        Time(self.woken.load(Relaxed))
    }

    /// Awaits `work`, whose wakes all come by way of this place.
    pub fn hold<T>(
        self: &Arc<Self>,
        mut work: Pin<&mut impl Future<Output = T>>,
    ) -> impl Future<Output = T> {
        let waker = Waker::from(Arc::clone(self));
        poll_fn(move |_| {
            let (began, is_reader) = (clock::time(), !self.is_writer.load(Relaxed));
            if !self.is_taken.load(Relaxed)
                && let woken @ 1.. = self.woken.swap(0, Relaxed)
            {
                self.line.waited.add(began.since(Time(woken)));
                self.line.wakes.fetch_add(1, Relaxed);
            }
            let polled = work.as_mut().poll(&mut Context::from_waker(&waker));
            let total = if is_reader { &self.line.reading } else { &self.line.writing };
            total.add(clock::time().since(began));
            polled
        })
    }
}

impl Wake for Place {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_writer.load(Relaxed) {
            self.task.wake_by_ref();
        } else if !self.is_taken.swap(true, AcqRel) {
            self.woken.store(clock::time().0, Relaxed);
            let mut waiting = self.line.waiting.lock();
            waiting.push_back(Arc::clone(self));
            // A line that has others in it has been told of the first.
            if waiting.len() == 1 {
                drop(waiting);
                self.line.has_formed.notify_one();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use tokio::sync::oneshot;
    use tokio::task::JoinSet;

    use super::*;
    use crate::slice::Slice;

    /// Wakes clients with these habits all at once, and returns their numbers in the order that they ran.
    async fn order_of(habits: Vec<Habit>, patience: Duration) -> Vec<usize> {
        let (line, mut clients, mut bells) = (Line::new(Turn::Short), JoinSet::new(), Vec::new());
        let order = Arc::<Mutex<Vec<_>>>::default();
        tokio::spawn(Arc::clone(&line).let_on_within(patience));
        for (number, habit) in habits.into_iter().enumerate() {
            let ((bell, rung), (ready, is_ready)) = (oneshot::channel::<()>(), oneshot::channel());
            let (line, order) = (Arc::clone(&line), Arc::clone(&order));
            clients.spawn(async move {
                let place = line.place().await;
                place.note(habit);
                ready.send(()).unwrap();
                _ = place.hold(pin!(rung)).await;
                order.lock().push(number);
            });
            is_ready.await.unwrap();
            bells.push(bell);
        }
        drop(bells);
        clients.join_all().await;
        order.lock().clone()
    }

    fn on_one_thread<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> T {
        let runtime = super::super::runtime("network", Slice::Usual).unwrap();
        runtime.block_on(runtime.spawn(work)).unwrap()
    }

    #[test]
    fn a_reader_passes_the_writers_that_were_woken_around_it() {
        let mut habits = vec![Habit::Writes; 200];
        habits[150] = Habit::Reads;
        let order = on_one_thread(order_of(habits, Duration::MAX));
        assert_eq!(order.len(), 200);
        assert!(order[..=2 * Turn::Short as usize].contains(&150), "{order:?}");
    }

    #[test]
    fn a_turn_counts_as_reading_or_as_writing_by_its_client_s_habit() {
        const TURN: Duration = Duration::from_millis(2);
        let usage = |habit| {
            on_one_thread(async move {
                let line = Line::new(Turn::Short);
                let place = line.place().await;
                place.note(habit);
                place.hold(pin!(async { std::thread::sleep(TURN) })).await;
                line.take_usage()
            })
        };
        let [reader, writer] = [Habit::Reads, Habit::Writes].map(usage);
        assert!(reader.reading >= TURN && reader.writing.is_zero());
        assert!(writer.writing >= TURN && writer.reading.is_zero());
    }

    #[test]
    fn a_writer_s_wait_lasts_until_it_runs_and_not_only_until_it_is_called() {
        const WORK: Duration = Duration::from_millis(2);
        let wait = on_one_thread(async {
            let (line, mut writers) = (Line::new(Turn::Long), JoinSet::new());
            let meeting = Arc::new(tokio::sync::Barrier::new(10));
            tokio::spawn(Arc::clone(&line).let_on());
            for _ in 0..10 {
                let (line, meeting) = (Arc::clone(&line), Arc::clone(&meeting));
                writers.spawn(async move {
                    let place = line.place().await;
                    place.note(Habit::Writes);
                    if !place.hold(pin!(meeting.wait())).await.is_leader() {
                        std::thread::sleep(WORK);
                    }
                });
            }
            writers.join_all().await;
            line.take_usage().wait
        });
        // Nine are woken together, and on average each waits for four of the others.
        assert!(wait >= 3 * WORK, "{wait:?}");
    }

    /// How often a task that is always ready runs, while 200 writers come and go.
    fn turns_of_a_busy_task(patience: Duration) -> usize {
        on_one_thread(async move {
            let turns = Arc::<Mutex<usize>>::default();
            let counted = Arc::clone(&turns);
            tokio::spawn(poll_fn(move |task| {
                *counted.lock() += 1;
                task.waker().wake_by_ref();
                Poll::<()>::Pending
            }));
            assert_eq!(order_of(vec![Habit::Writes; 200], patience).await.len(), 200);
            *turns.lock()
        })
    }

    #[test]
    fn writers_go_on_while_other_tasks_are_always_ready_and_all_at_once_when_overdue() {
        let [patient, overdue] = [Duration::MAX, Duration::ZERO].map(turns_of_a_busy_task);
        assert!(overdue + 200 / (Turn::Short as usize) < patient, "{overdue} against {patient}");
    }
}
