//! Clocks, memory and the system's cache.

use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, io};

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nix::time::ClockId;

/// CPU time, user and system, on one of the system's CPU clocks.
pub fn cpu(clock: ClockId) -> Duration {
    clock.now().expect("CPU clocks exist").into()
}

pub fn thread_cpu() -> Duration {
    cpu(ClockId::CLOCK_THREAD_CPUTIME_ID)
}

pub fn micros_each(time: Duration, count: u64) -> f64 {
    time.as_secs_f64() * 1e6 / count.max(1) as f64
}

/// Mean microseconds for each item.
pub struct Cost {
    pub cpu: f64,
    pub wall: f64,
}

pub fn cost<T>(items: &[T], work: impl FnMut(&T)) -> Cost {
    let (cpu, wall, count) = (thread_cpu(), Instant::now(), items.len() as u64);
    items.iter().for_each(work);
    Cost { cpu: micros_each(thread_cpu() - cpu, count), wall: micros_each(wall.elapsed(), count) }
}

/// The most memory that this process has had at once, the workload's included.
pub fn peak_mebibytes() -> i64 {
    use nix::sys::resource::{UsageWho, getrusage};
    getrusage(UsageWho::RUSAGE_SELF).expect("usage can be read").max_rss() / 1024
}

/// Drops a folder's synced files from the system's cache.
pub fn evict(folder: &Path) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        posix_fadvise(
            fs::File::open(entry?.path())?,
            0,
            0,
            PosixFadviseAdvice::POSIX_FADV_DONTNEED,
        )?;
    }
    Ok(())
}
