//! The threads that run the core's jobs: some for each lane, so that no lane waits behind another.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use daybook_lock::Mutex;
use daybook_log::{Done, Input, Job, Lane};

use super::inbox::{Arrival, Inbox};
use crate::clock;
use crate::process::{Priority, spawn_worker};

const READ_THREADS: usize = 4;
/// They mostly wait for an archive's answer.
const RECALL_THREADS: usize = 32;

/// Totals for the write lane, since this process started.
#[derive(Clone, Copy, Default)]
pub(crate) struct WriteTimes {
    pub syncing: Duration,
    /// See [`Job::run_and_rest`].
    pub resting: Duration,
}

pub(super) struct Jobs {
    writes: mpsc::Sender<Job>,
    reads: mpsc::Sender<Job>,
    chores: mpsc::Sender<Job>,
    recalls: mpsc::Sender<Job>,
}

impl Jobs {
    pub fn start(inbox: &Arc<Inbox>) -> Self {
        Self {
            writes: workers("write", 1, Priority::Normal, inbox, write),
            reads: workers("read", READ_THREADS, Priority::Normal, inbox, run_and_leave),
            chores: workers("seal", 1, Priority::Background, inbox, run_and_leave),
            recalls: workers("recall", RECALL_THREADS, Priority::Normal, inbox, run_and_leave),
        }
    }

    pub fn hand_out(&self, job: Job) {
        let workers = match job.lane() {
            Lane::Write => &self.writes,
            Lane::Read => &self.reads,
            Lane::Background => &self.chores,
            Lane::Archive => &self.recalls,
        };
        workers.send(job).expect("workers run until the process ends");
    }
}

fn arrival(done: Done) -> Arrival {
    Arrival::Input(Input::Done(done))
}

fn run_and_leave(inbox: &Inbox, job: Job) {
    inbox.leave(arrival(job.run()));
}

fn write(inbox: &Inbox, job: Job) {
    inbox.witness.note_log_write();
    let (began, mut resting) = (Instant::now(), Duration::ZERO);
    let rest = |time| {
        let began = Instant::now();
        std::thread::sleep(time);
        resting = began.elapsed();
    };
    let done = job.run_and_rest(|| clock::now().wall, rest);
    let mut times = inbox.write_times.lock();
    times.syncing += began.elapsed() - resting;
    times.resting += resting;
    drop(times);
    inbox.deliver(arrival(done));
}

fn workers(
    name: &str,
    threads: usize,
    priority: Priority,
    inbox: &Arc<Inbox>,
    run: fn(&Inbox, Job),
) -> mpsc::Sender<Job> {
    let (jobs, queue) = mpsc::channel::<Job>();
    let queue = Arc::new(Mutex::new(queue));
    for _ in 0..threads {
        let (queue, inbox) = (queue.clone(), inbox.clone());
        spawn_worker(name, priority, move || {
            std::iter::from_fn(|| queue.lock().recv().ok()).for_each(|job| run(&inbox, job));
        });
    }
    jobs
}
