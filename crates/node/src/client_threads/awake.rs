//! How long a runtime of one thread has been awake, whichever thread did its work.
//!
//! Tokio's own busy time starts afresh when a spare thread takes over, and forgets the work since
//! the last sleep. By that count, a runtime that is full of requests that read the disk looks idle.
//! This count leaves out only sleep. So it includes each wait for the spare, when nobody is served.

use std::cell::OnceCell;
use std::sync::Arc;
use std::time::Duration;

use daybook_format::Time;
use daybook_lock::Mutex;
use tokio::runtime::Handle;

use crate::clock;

thread_local! {
    static OF_THIS_RUNTIME: OnceCell<Arc<Awake>> = const { OnceCell::new() };
}

pub struct Awake(Mutex<Spells>);

struct Spells {
    ended: Duration,
    /// `None` while it sleeps.
    since: Option<Time>,
}

impl Awake {
    pub fn start() -> Arc<Self> {
        Arc::new(Self(Mutex::new(Spells { ended: Duration::ZERO, since: Some(clock::time()) })))
    }

    /// Call it as each of the runtime's threads starts.
    pub fn attach(self: &Arc<Self>) {
        OF_THIS_RUNTIME.with(|own| _ = own.set(Arc::clone(self)));
    }

    /// That of a runtime which [`super::runtime`] has made. `None` if it has shut down.
    pub async fn of(runtime: &Handle) -> Option<Arc<Self>> {
        let own = async { OF_THIS_RUNTIME.with(|own| own.get().cloned()) };
        Some(runtime.spawn(own).await.ok()?.expect("its threads are attached"))
    }

    pub fn sleep(&self) {
        let mut spells = self.0.lock();
        *spells = Spells { ended: spells.total(), since: None };
    }

    pub fn wake(&self) {
        self.0.lock().since = Some(clock::time());
    }

    pub fn total(&self) -> Duration {
        self.0.lock().total()
    }
}

impl Spells {
    fn total(&self) -> Duration {
        self.ended + self.since.map_or(Duration::ZERO, |since| clock::time().since(since))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;

    use super::*;
    use crate::slice::Slice;

    const WORK: Duration = Duration::from_millis(20);
    const ROUNDS: u32 = 10;

    /// Works, and then waits for a disk that answers only once a spare thread has taken over.
    async fn work_and_read() {
        thread::sleep(WORK);
        let (answer, answered) = mpsc::channel();
        tokio::spawn(async move { answer.send(()) });
        crate::folder::step_aside(&mut || answered.recv().unwrap());
    }

    #[test]
    fn work_before_a_wait_for_the_disk_counts_and_sleep_does_not() {
        let runtime = super::super::runtime("sql", Slice::Usual).unwrap();
        let awake = runtime.block_on(Awake::of(runtime.handle())).unwrap();
        let before = awake.total();
        (0..ROUNDS).for_each(|_| runtime.block_on(runtime.spawn(work_and_read())).unwrap());
        let worked = awake.total() - before;
        assert!(worked >= WORK * ROUNDS, "{worked:?}");

        let stands_still = |_| {
            let before = awake.total();
            thread::sleep(WORK);
            awake.total() == before
        };
        assert!((0..3000).any(stands_still));
    }
}
