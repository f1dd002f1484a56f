//! The machine's own runtime: its clocks and threads, and tokio's tasks and timers.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, SystemTime};

use tokio::runtime::Handle;
use tokio::task::unconstrained;

use crate::{Instant, Runtime, Task, Work};

pub struct System;

/// Waits may nest, and an inner one may take the thread's only token. So each has its own flag.
struct Bell {
    thread: Thread,
    has_rung: AtomicBool,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.has_rung.store(true, Ordering::Release);
        self.thread.unpark();
    }
}

impl Runtime for System {
    #[inline]
    fn now(&self) -> Instant {
        Instant(std::time::Instant::now())
    }

    fn since_1970(&self) -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn timer(&self, at: Instant) -> Task {
        // It must fire even if the future that it limits has used up its task's turn.
        Box::pin(unconstrained(tokio::time::sleep_until(at.0.into())))
    }

    fn spawn(&self, task: Task) {
        tokio::spawn(task);
    }

    fn spawn_thread(&self, name: Option<&str>, work: Work) {
        match (name, Handle::try_current()) {
            (None, Ok(tokio)) => drop(tokio.spawn_blocking(work)),
            (name, _) => {
                let thread = thread::Builder::new().name(name.unwrap_or("job").into());
                thread.spawn(work).expect("the process can have one more thread");
            }
        }
    }

    fn spawn_yielding(&self, work: Work) {
        crate::priority::start(work);
    }

    fn block(&self, future: Pin<&mut dyn Future<Output = ()>>, until: Option<Instant>) {
        // Tokio would wake a task that has used up its turn only once this thread is back.
        let mut future = pin!(unconstrained(future));
        let bell = Arc::new(Bell { thread: thread::current(), has_rung: false.into() });
        let waker = Waker::from(Arc::clone(&bell));
        while future.as_mut().poll(&mut Context::from_waker(&waker)).is_pending() {
            loop {
                match until.map(|until| until - self.now()) {
                    Some(Duration::ZERO) => return,
                    _ if bell.has_rung.swap(false, Ordering::Acquire) => break,
                    Some(left) => thread::park_timeout(left),
                    None => thread::park(),
                }
            }
        }
    }

    fn is_parallel(&self) -> bool {
        true
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        rand::fill(bytes);
    }
}
