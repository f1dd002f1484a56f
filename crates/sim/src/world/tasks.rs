//! The clients' requests inside one projection process: futures, polled in a fixed order.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::Pin;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

type Woken = Arc<Mutex<BTreeSet<u64>>>;

/// Lets a request stand still for a while, as a slow query or a thinking client does.
#[derive(Clone, Default)]
pub struct Pauser(Rc<Cell<Option<Duration>>>);

impl Pauser {
    pub async fn pause(&self, duration: Duration) {
        let mut asked = Some(duration);
        let poll = |_: &mut Context<'_>| {
            self.0.set(asked);
            if asked.take().is_some() { Poll::Pending } else { Poll::Ready(()) }
        };
        std::future::poll_fn(poll).await;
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
    pauser: Pauser,
    spawned: u64,
}

impl Tasks {
    pub fn len(&self) -> usize {
        self.running.len()
    }

    pub fn spawn<F: Future<Output = ()> + 'static>(&mut self, task: impl FnOnce(Pauser) -> F) {
        self.spawned += 1;
        let waker = Waker::from(Arc::new(Bell(self.spawned, self.woken.clone())));
        self.running
            .insert(self.spawned, Task { future: Box::pin(task(self.pauser.clone())), waker });
        self.wake(self.spawned);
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
            paused.extend(self.pauser.0.take().map(|duration| (number, duration)));
        }
        paused
    }
}
