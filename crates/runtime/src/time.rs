//! Clocks and timers.

use std::ops::{Add, AddAssign, Sub};
use std::time::Duration;

use futures_util::future::Either;
use futures_util::{FutureExt, TryFutureExt};

use crate::{CURRENT, first, with};

/// Beyond any wait, and within what every clock can hold.
const LONGEST: Duration = Duration::from_secs(30 * 365 * 24 * 3600);

/// A reading of the runtime's steady clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Instant(pub(crate) std::time::Instant);

impl Instant {
    #[inline]
    pub fn now() -> Self {
        with(|runtime| runtime.now())
    }

    #[inline]
    pub fn elapsed(self) -> Duration {
        Self::now() - self
    }

    pub fn checked_sub(self, earlier_by: Duration) -> Option<Self> {
        self.0.checked_sub(earlier_by).map(Self)
    }
}

/// A time too far off to hold becomes one that never comes.
impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, later_by: Duration) -> Self {
        Self(self.0 + later_by.min(LONGEST))
    }
}

impl AddAssign<Duration> for Instant {
    fn add_assign(&mut self, later_by: Duration) {
        *self = *self + later_by;
    }
}

/// Zero if the other is later.
impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_duration_since(earlier.0)
    }
}

pub fn since_1970() -> Duration {
    with(|runtime| runtime.since_1970())
}

/// The time counts from this call, and not from the first poll.
pub fn sleep(time: Duration) -> impl Future<Output = ()> {
    sleep_until(Instant::now() + time)
}

pub async fn sleep_until(at: Instant) {
    with(|runtime| runtime.timer(at)).await;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the time for a wait ran out")]
pub struct Elapsed;

pub fn timeout<F: Future>(
    limit: Duration,
    future: F,
) -> impl Future<Output = Result<F::Output, Elapsed>> {
    timeout_at(Instant::now() + limit, future)
}

/// A future that is ready wins even if the time has passed, and then costs no timer.
pub fn timeout_at<F: Future>(
    at: Instant,
    future: F,
) -> impl Future<Output = Result<F::Output, Elapsed>> {
    first(future.map(Ok), sleep_until(at).map(|()| Err(Elapsed)))
}

/// [`timeout`] for a wait that most requests have. The machine's timer is then part of the future,
/// which makes that about 100 bytes larger, and spares an allocation.
pub fn timeout_unboxed<F: Future>(
    limit: Duration,
    future: F,
) -> impl Future<Output = Result<F::Output, Elapsed>> {
    match CURRENT.with_borrow(Option::is_some) {
        true => Either::Left(timeout(limit, future)),
        false => Either::Right(tokio::time::timeout(limit, future).map_err(|_| Elapsed)),
    }
}
