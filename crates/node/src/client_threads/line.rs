//! Where writers wait for the links' thread, so that lookups and the links themselves go first.
//!
//! The runtime runs tasks in the order of their waking, and one verdict wakes a hundred writers. So a
//! writer's wake only puts it in this line, which lets a few on each time that nothing else can run.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use daybook_lock::Mutex;
use daybook_wire::Habit;
use tokio::sync::Notify;

/// About 0.2 ms of work, for one more look at the sockets.
const WRITERS_A_TURN: usize = 6;
/// Readers can fill the thread, and turns are then rare. All who have waited this long go on the next.
const PATIENCE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Line {
    waiting: Mutex<VecDeque<(Instant, Arc<Place>)>>,
    has_formed: Notify,
    reading_nanos: AtomicU64,
}

impl Line {
    /// How long readers have had its thread, since the last call.
    pub fn take_reading_time(&self) -> Duration {
        Duration::from_nanos(self.reading_nanos.swap(0, Relaxed))
    }

    /// Give it a task on the writers' runtime.
    pub async fn let_on(self: Arc<Self>) {
        self.let_on_within(PATIENCE).await;
    }

    async fn let_on_within(self: Arc<Self>, patience: Duration) {
        let mut called = Vec::new();
        loop {
            let is_empty = {
                let mut waiting = self.waiting.lock();
                let now = Instant::now();
                let overdue = waiting.iter().take_while(|(since, _)| now - *since >= patience);
                let count = waiting.len().min(WRITERS_A_TURN).max(overdue.count());
                called.extend(waiting.drain(..count));
                waiting.is_empty()
            };
            for (_, place) in called.drain(..) {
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
        let (is_writer, is_taken) = Default::default();
        Arc::new(Place { line: Arc::clone(self), task, is_writer, is_taken })
    }
}

pub struct Place {
    line: Arc<Line>,
    task: Waker,
    is_writer: AtomicBool,
    /// Invariant: while it is set, the line has yet to wake `task`.
    is_taken: AtomicBool,
}

impl Place {
    pub fn note(&self, habit: Habit) {
        self.is_writer.store(habit == Habit::Writes, Relaxed);
    }

    /// Awaits `work`, whose wakes all come by way of this place.
    pub fn hold<T>(
        self: &Arc<Self>,
        mut work: Pin<&mut impl Future<Output = T>>,
    ) -> impl Future<Output = T> {
        let waker = Waker::from(Arc::clone(self));
        poll_fn(move |_| {
            let began = (!self.is_writer.load(Relaxed)).then(Instant::now);
            let polled = work.as_mut().poll(&mut Context::from_waker(&waker));
            if let Some(began) = began {
                self.line.reading_nanos.fetch_add(began.elapsed().as_nanos() as u64, Relaxed);
            }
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
            self.line.waiting.lock().push_back((Instant::now(), Arc::clone(self)));
            self.line.has_formed.notify_one();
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
        let (line, mut clients, mut bells) = (Arc::<Line>::default(), JoinSet::new(), Vec::new());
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
        assert!(order[..=2 * WRITERS_A_TURN].contains(&150), "{order:?}");
    }

    #[test]
    fn only_a_reader_s_turn_counts_as_reading() {
        const TURN: Duration = Duration::from_millis(2);
        let reading_time = |habit| {
            on_one_thread(async move {
                let line = Arc::<Line>::default();
                let place = line.place().await;
                place.note(habit);
                place.hold(pin!(async { std::thread::sleep(TURN) })).await;
                line.take_reading_time()
            })
        };
        assert!(reading_time(Habit::Reads) >= TURN && reading_time(Habit::Writes).is_zero());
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
        assert!(overdue + 200 / WRITERS_A_TURN < patient, "{overdue} against {patient}");
    }
}
