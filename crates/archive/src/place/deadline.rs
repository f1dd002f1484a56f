//! A limit on calls into a file system, which wait for ever on a mount that hangs.
//!
//! Nothing can end such a call. So it runs on a thread of its own, which is left behind.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};
use std::sync::mpsc::{RecvTimeoutError, sync_channel};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::SLOWEST_BYTES_A_SECOND;

/// Waiting is counted in ticks, so that time in which this process was paused does not count.
const TICK: Duration = Duration::from_secs(1);
const SILENT_TICKS: usize = 30;
/// A file is left alone this long for each thread that still waits for it. So a day's outage costs
/// under 200 threads, and a mount that has been replaced is found although they never return.
const REST: Duration = Duration::from_secs(5);

/// Each with when it was given up.
type Threads = Vec<(JoinHandle<()>, Instant)>;

static LEFT_BEHIND: Mutex<BTreeMap<PathBuf, Threads>> = Mutex::new(BTreeMap::new());

/// The ticks that the work may still take.
#[derive(Default)]
pub struct Progress(AtomicIsize);

impl Progress {
    /// The work has got on, and will next move this many bytes.
    pub fn allow(&self, bytes: usize) {
        self.0.store((SILENT_TICKS + bytes / SLOWEST_BYTES_A_SECOND) as isize, Relaxed);
    }
}

pub fn watch<T: Send + 'static>(
    file: &Path,
    work: impl FnOnce(&Progress) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    watch_by(TICK, file, work)
}

fn watch_by<T: Send + 'static>(
    tick: Duration,
    file: &Path,
    work: impl FnOnce(&Progress) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let silence = || io::Error::new(ErrorKind::TimedOut, "its storage does not answer");
    if is_resting(file) {
        return Err(silence());
    }
    let (progress, (reply, outcome)) = (Arc::new(Progress::default()), sync_channel(1));
    progress.allow(0);
    let shared = progress.clone();
    let thread = thread::Builder::new().spawn(move || _ = reply.send(work(&shared)))?;
    while progress.0.fetch_sub(1, Relaxed) > 0 {
        match outcome.recv_timeout(tick) {
            Err(RecvTimeoutError::Timeout) => {}
            outcome => return outcome.expect("the work does not panic"),
        }
    }
    LEFT_BEHIND.lock().entry(file.into()).or_default().push((thread, Instant::now()));
    Err(silence())
}

fn is_resting(file: &Path) -> bool {
    let mut left = LEFT_BEHIND.lock();
    left.retain(|_, threads| {
        threads.retain(|(thread, _)| !thread.is_finished());
        !threads.is_empty()
    });
    let threads = left.get(file).map_or(&[][..], Vec::as_slice);
    threads.last().is_some_and(|(_, since)| since.elapsed() < REST * threads.len() as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_that_hangs_is_given_up_and_holds_up_no_other_file() {
        let ((release, held), file) = (sync_channel::<()>(0), Path::new("hung"));
        let outcome = watch_by(Duration::from_millis(1), file, move |_| Ok(held.recv()));
        assert_eq!(outcome.unwrap_err().kind(), ErrorKind::TimedOut);
        assert_eq!(watch(Path::new("other"), |_| Ok(1)).unwrap(), 1);
        assert_eq!(LEFT_BEHIND.lock()[file].len(), 1);
        drop(release);
        while is_resting(file) {
            thread::yield_now();
        }
        assert_eq!(watch(file, |_| Ok(2)).unwrap(), 2);
    }
}
