//! Lets a crowd log in a few at a time, while this machine is short of cores.
//!
//! A login costs both ends as much as many requests. Thousands at once finish no sooner than they
//! would in turn, and leave no core for the clients that are already in, above all if the crowd
//! runs on this machine. See `journal/one-failing-machine.md`.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};

/// So many logins may be under way, however busy the machine is.
const PLACES: usize = 4;
/// The line alone must fail no login, and JDBC waits only 5 s for the answer to its request for TLS.
const BEFORE_TLS: Pace = Pace { gap: Duration::from_millis(20), wait: Duration::from_secs(3) };
/// For those who began without a place. Many drivers allow 10 s for the whole login.
const BEFORE_PASSWORD: Pace = Pace { gap: Duration::from_millis(2), wait: Duration::from_secs(4) };
/// With more threads than this ready to run, for each core, the machine is short of cores.
const READY_PER_CORE: i64 = 2;

/// Those in the places may be distant, or may have stalled. So one more begins after each `gap`, or
/// as much more often as lets everyone in the line begin within `wait` more.
struct Pace {
    gap: Duration,
    wait: Duration,
}

struct Line {
    pace: Pace,
    /// When the last was due to begin, and the gap after it. The first in the line holds this.
    last: Mutex<(Instant, Duration)>,
    /// Each in the line holds a clone.
    standing: Arc<()>,
}

impl Line {
    fn new(pace: Pace) -> Self {
        Self { last: Mutex::new((Instant::now(), pace.gap)), pace, standing: Arc::default() }
    }
}

pub(super) struct Turnstile {
    before_tls: Line,
    before_password: Line,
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
        Self {
            before_tls: Line::new(BEFORE_TLS),
            before_password: Line::new(BEFORE_PASSWORD),
            places: Semaphore::new(PLACES),
            is_short_of_cores: Box::new(is_short_of_cores),
        }
    }

    /// Returns when a login may begin, in the order of the calls. Keep the result while it needs cores.
    pub async fn pass(&self) -> Option<SemaphorePermit<'_>> {
        self.stand_in(&self.before_tls).await
    }

    /// The same for the other half of the work, if that gave no place.
    pub async fn pass_again(&self) -> Option<SemaphorePermit<'_>> {
        self.stand_in(&self.before_password).await
    }

    async fn stand_in(&self, line: &Line) -> Option<SemaphorePermit<'_>> {
        let (arrived, standing) = (Instant::now(), line.standing.clone());
        let (last, gap) = &mut *line.last.lock().await;
        let count = Arc::strong_count(&standing) as u32 - 1;
        // Those who came when the line was longest are still owed its pace.
        let owed = if arrived > *last { line.pace.gap } else { *gap };
        *gap = owed.min(line.pace.wait / count);
        let due = arrived.max(*last) + *gap;
        let place = match self.places.try_acquire() {
            Err(_) if Instant::now() < due && (self.is_short_of_cores)() => {
                timeout_at(due, self.places.acquire()).await.ok().and_then(Result::ok)
            }
            place => place.ok(),
        };
        *last = due.min(Instant::now());
        place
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
        assert!((BEFORE_TLS.gap..BEFORE_TLS.wait).contains(&began.elapsed()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_that_stalls_is_spread_over_both_waits() {
        let (turnstile, began) = (Arc::new(Turnstile::new(|| true)), Instant::now());
        let _stalled = turnstile.places.acquire_many(PLACES as u32).await;
        let log_in = |turnstile: Arc<Turnstile>| async move {
            turnstile.pass().await;
            let tls = began.elapsed();
            turnstile.pass_again().await;
            [tls, began.elapsed()]
        };
        let crowd = (0..3000).map(|_| log_in(turnstile.clone()));
        let times = tokio::task::JoinSet::from_iter(crowd).join_all().await;
        for (stage, longest) in [(0, 3_020), (1, 7_022)] {
            let mut times = Vec::from_iter(times.iter().map(|it| it[stage].as_millis()));
            times.sort_unstable();
            assert!(times.last() <= Some(&longest), "{:?}", times.last());
            assert!(times.windows(200).all(|some| some[199] - some[0] >= 190));
        }
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn the_thread_that_asks_is_ready_each_time() {
        let load = File::open("/proc/loadavg").unwrap();
        assert!(ready_threads(&load) >= Some(1) && ready_threads(&load) >= Some(1));
    }
}
