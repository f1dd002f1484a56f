//! The machine's clocks, in the cores' terms.

use std::thread::{self, ThreadId};
use std::time::{Duration, Instant, SystemTime};

use daybook_format::{Now, Time, Timestamp};
use rustix::time::{ClockId, clock_gettime};

/// It must count the time that a machine spends suspended, or a projection could wake up and go
/// on answering from a commit point that it takes to be fresh.
#[cfg(target_os = "linux")]
const MONOTONIC: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const MONOTONIC: ClockId = ClockId::Monotonic;

pub fn now() -> Now {
    let wall = match SystemTime::UNIX_EPOCH.elapsed() {
        Ok(since) => since.as_micros() as i64,
        Err(before) => -(before.duration().as_micros() as i64),
    };
    Now { time: time(), wall: Timestamp(wall) }
}

pub fn time() -> Time {
    let reading = clock_gettime(MONOTONIC);
    Time(reading.tv_sec as u64 * 1_000_000 + reading.tv_nsec as u64 / 1000)
}

/// Unlike the clocks, it leaves out the time that this thread slept or waited for a core.
pub fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("processor time is not negative")
}

/// How long a task's thread has been on a core.
pub(crate) struct RunningTime {
    began: Instant,
    thread: ThreadId,
    cpu: Duration,
}

impl RunningTime {
    pub fn start() -> Self {
        Self { began: Instant::now(), thread: thread::current().id(), cpu: thread_cpu() }
    }

    pub fn age(&self) -> Duration {
        self.began.elapsed()
    }

    /// The time since the last start. If a spare thread has taken the task over, all of it counts.
    pub fn restart(&mut self) -> Duration {
        let old = std::mem::replace(self, Self::start());
        if self.thread == old.thread { self.cpu - old.cpu } else { self.began - old.began }
    }
}
