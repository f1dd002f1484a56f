//! Lets a crowd log in a few at a time, while this machine is short of cores.
//!
//! A login costs both ends as much as many requests. Thousands at once finish no sooner than they
//! would in turn, and leave no core for the clients that are already in, above all if the crowd
//! runs on this machine. See `journal/one-failing-machine.md`.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use tokio::sync::{Mutex, Semaphore, SemaphorePermit};
use tokio::time::timeout;

/// So many logins may be under way, however busy the machine is.
const PLACES: usize = 4;
/// One more begins this often, since those in the places may be distant, or may have stalled.
const LONGEST_GAP: Duration = Duration::from_millis(20);
/// The line alone must fail no login, and JDBC waits only 5 s for the answer to its request for TLS.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// With more threads than this ready to run, for each core, the machine is short of cores.
const READY_PER_CORE: i64 = 2;

pub(super) struct Turnstile {
    line: Mutex<()>,
    places: Semaphore,
    is_short_of_cores: Box<dyn Fn() -> bool + Send + Sync>,
}

impl Turnstile {
    /// Only Linux says how many threads are ready. Elsewhere nobody waits.
    pub fn of_machine() -> Self {
        // It stays open, since clients may later take every descriptor.
        let load = File::open("/proc/loadavg").ok();
        // SAFETY: it only returns a number. Like that file, it counts outside a container too.
        let cores = unsafe { libc::sysconf(libc::_SC_NPROCESSORS_ONLN) };
        Self::new(move || load.as_ref().and_then(ready_threads) > Some(READY_PER_CORE * cores))
    }

    fn new(is_short_of_cores: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        let (line, places) = (Mutex::new(()), Semaphore::new(PLACES));
        Self { line, places, is_short_of_cores: Box::new(is_short_of_cores) }
    }

    /// Returns when a login may begin, in the order of the calls. Keep the result while it needs cores.
    pub async fn pass(&self) -> Option<SemaphorePermit<'_>> {
        let turn = async {
            let _first = self.line.lock().await;
            match self.places.try_acquire() {
                Err(_) if (self.is_short_of_cores)() => {
                    timeout(LONGEST_GAP, self.places.acquire()).await.ok()?.ok()
                }
                place => place.ok(),
            }
        };
        timeout(LONGEST_WAIT, turn).await.ok()?
    }
}

/// The 3 of `0.20 0.18 0.12 3/80 11206`.
fn ready_threads(load: &File) -> Option<i64> {
    let mut line = [0; 128];
    let length = load.read_at(&mut line, 0).ok()?;
    str::from_utf8(&line[..length]).ok()?.split([' ', '/']).nth(3)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Poll, Waker};

    use tokio::time::Instant;

    use super::*;

    fn poll<T>(future: impl Future<Output = T>) -> Poll<T> {
        pin!(future).poll(&mut Context::from_waker(Waker::noop()))
    }

    #[tokio::test]
    async fn nobody_waits_while_there_are_cores() {
        let turnstile = Turnstile::new(|| false);
        let passed = Vec::from_iter((0..3 * PLACES).map(|_| poll(turnstile.pass())));
        assert!(passed.iter().all(Poll::is_ready));
    }

    #[tokio::test]
    async fn without_cores_one_begins_when_another_ends_or_all_have_stalled() {
        let turnstile = Turnstile::new(|| true);
        let mut passed = Vec::from_iter((0..PLACES).map(|_| poll(turnstile.pass())));
        assert!(passed.iter().all(Poll::is_ready));
        let mut next = pin!(turnstile.pass());
        assert!(poll(&mut next).is_pending());
        passed.pop();
        let next = poll(next);
        assert!(matches!(next, Poll::Ready(Some(_))));

        let began = Instant::now();
        assert!(turnstile.pass().await.is_none());
        assert!((LONGEST_GAP..LONGEST_WAIT).contains(&began.elapsed()));
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn the_thread_that_asks_is_ready_each_time() {
        let load = File::open("/proc/loadavg").unwrap();
        assert!(ready_threads(&load) >= Some(1) && ready_threads(&load) >= Some(1));
    }
}
