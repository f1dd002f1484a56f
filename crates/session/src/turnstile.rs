//! Makes guessing a password on many connections at once no faster than guessing on one.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use daybook_lock::Mutex;
use daybook_runtime::{Instant, sleep_until, timeout};
use daybook_value::{Result, SqlError, SqlState};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// How long a wrong password holds up every attempt from its address for its role.
const FAILURE_PAUSE: Duration = Duration::from_millis(500);
/// How long an attempt waits behind wrong passwords.
const WAIT_LIMIT: Duration = Duration::from_secs(3);

/// One for each address and role that is in use.
#[derive(Default)]
pub(crate) struct Turnstiles {
    open: Mutex<HashMap<u64, Arc<Turnstile>>>,
    hasher: RandomState,
}

struct Turnstile {
    turn: Arc<Semaphore>,
    /// Kept here, so that the pause outlasts an attempt that is dropped.
    not_before: Mutex<Instant>,
}

/// The right to have one proof judged.
pub(crate) struct Turn {
    turnstile: Arc<Turnstile>,
    _permit: OwnedSemaphorePermit,
}

impl Turnstiles {
    pub async fn enter(&self, address: &str, role: &str) -> Result<Turn> {
        let (turnstile, began) = (self.find(self.hasher.hash_one((address, role))), Instant::now());
        let mut queue = pin!(Arc::clone(&turnstile.turn).acquire_owned());
        let permit = loop {
            match timeout(WAIT_LIMIT, &mut queue).await {
                Ok(permit) => break permit.expect("it is never closed"),
                // A crowd of right passwords may take as long as it needs.
                Err(_) if *turnstile.not_before.lock() < began + WAIT_LIMIT => {}
                Err(_) => return Err(crowded()),
            }
        };
        let not_before = *turnstile.not_before.lock();
        if Instant::now() < not_before {
            sleep_until(not_before).await;
        }
        Ok(Turn { turnstile, _permit: permit })
    }

    fn find(&self, key: u64) -> Arc<Turnstile> {
        let (mut open, now) = (self.open.lock(), Instant::now());
        if open.len() == open.capacity() {
            open.retain(|_, it| Arc::strong_count(it) > 1 || now < *it.not_before.lock());
            let kept = open.len();
            open.reserve(kept);
        }
        let new = || Turnstile { turn: Arc::new(Semaphore::new(1)), not_before: Mutex::new(now) };
        Arc::clone(open.entry(key).or_insert_with(|| Arc::new(new())))
    }
}

impl Turn {
    /// The proof was wrong. Returns when its client may be told so.
    pub fn fail(self) -> Instant {
        let not_before = Instant::now() + FAILURE_PAUSE;
        *self.turnstile.not_before.lock() = not_before;
        not_before
    }
}

fn crowded() -> SqlError {
    let message = "this password was not checked: other clients at this address keep giving wrong \
                   ones for this role";
    SqlError::new(SqlState::CANNOT_CONNECT_NOW, message)
        .with_hint("Try again, and stop the clients that have an old password.")
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU32;
    use std::sync::atomic::Ordering::Relaxed;

    use daybook_runtime::{Simulated, block_on, sleep, spawn_blocking};

    use super::*;

    #[test]
    fn the_pause_outlasts_its_attempt_and_holds_up_nobody_else() {
        Simulated::run(1, async {
            let (turnstiles, began) = (Turnstiles::default(), Instant::now());
            turnstiles.enter("here", "ann").await.unwrap().fail();
            for other in 0..10_000 {
                turnstiles.enter("here", &other.to_string()).await.unwrap();
            }
            turnstiles.enter("there", "ann").await.unwrap();
            assert_eq!(began.elapsed(), Duration::ZERO);
            assert!(turnstiles.open.lock().len() < 100);
            turnstiles.enter("here", "ann").await.unwrap();
            assert!(began.elapsed() >= FAILURE_PAUSE);
        });
    }

    /// How many of a hundred attempts at once are judged, and how long they all take.
    /// They are numbered in the order of their turns.
    fn crowd(is_wrong: fn(u32) -> bool) -> (usize, Duration) {
        let (turnstiles, began) = (Arc::new(Turnstiles::default()), Instant::now());
        let judged = Arc::new(AtomicU32::new(0));
        let attempts = Vec::from_iter((0..100).map(|_| {
            let (turnstiles, judged) = (Arc::clone(&turnstiles), Arc::clone(&judged));
            let attempt = async move {
                let turn = turnstiles.enter("here", "ann").await.ok()?;
                match is_wrong(judged.fetch_add(1, Relaxed)) {
                    true => _ = turn.fail(),
                    false => sleep(WAIT_LIMIT / 10).await,
                }
                Some(())
            };
            spawn_blocking(|| block_on(attempt))
        }));
        (attempts.into_iter().filter_map(|it| block_on(it).unwrap()).count(), began.elapsed())
    }

    #[test]
    fn only_a_queue_of_wrong_passwords_is_cut_short() {
        Simulated::run(1, async {
            assert_eq!(crowd(|number| number == 0).0, 100);
            let (judged, took) = crowd(|_| true);
            assert!((6..=8).contains(&judged) && took < WAIT_LIMIT * 3 / 2, "{judged} in {took:?}");
        });
    }
}
