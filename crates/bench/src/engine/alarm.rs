//! Waiting for sockets or a time. `epoll`'s own timeout rounds up to a millisecond, which would be
//! most of a write's wait at low rates, so Linux gets a timer descriptor.

use std::io;
use std::time::Duration;

use mio::{Events, Poll, Token};

use crate::load::Micros;

/// The token of events that only wake the loop.
pub const WAKE: Token = Token(usize::MAX);

/// At high rates, requests due within this time of each other share one wake-up.
const SHORTEST_SLEEP: Micros = 50;

/// A crowded loop sleeps this long where no packet can wake it. That saves both ends a wake-up
/// for each request, and is counted in the waits.
const NAP: Micros = 400;
/// A loop is crowded with this many requests unanswered. A small pool of connections never is.
const CROWD: usize = 48;

pub struct Alarm {
    #[cfg(target_os = "linux")]
    timer: nix::sys::timerfd::TimerFd,
    #[cfg(target_os = "linux")]
    rings_at: Micros,
}

impl Alarm {
    /// Waits until a socket is ready or it is `until`. May return early.
    pub fn wait(
        &mut self,
        poll: &mut Poll,
        events: &mut Events,
        now: Micros,
        until: Micros,
        unanswered: usize,
    ) -> io::Result<()> {
        let timeout = match until.saturating_sub(now) {
            0 => Some(Duration::ZERO),
            ..NAP if unanswered >= CROWD => {
                std::thread::sleep(Duration::from_micros(NAP.into()));
                Some(Duration::ZERO)
            }
            sleep => self.set(now, sleep.max(SHORTEST_SLEEP))?,
        };
        match poll.poll(events, timeout) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
            result => result,
        }
    }
}

#[cfg(target_os = "linux")]
impl Alarm {
    pub fn new(poll: &Poll) -> io::Result<Self> {
        use nix::sys::timerfd::{ClockId, TimerFd, TimerFlags};
        use std::os::fd::{AsFd, AsRawFd};

        let timer = TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_CLOEXEC)?;
        let mut source = mio::unix::SourceFd(&timer.as_fd().as_raw_fd());
        poll.registry().register(&mut source, WAKE, mio::Interest::READABLE)?;
        Ok(Self { timer, rings_at: 0 })
    }

    /// Arranges a wake-up within `sleep`, and returns the timeout that the poll still needs.
    fn set(&mut self, now: Micros, sleep: Micros) -> io::Result<Option<Duration>> {
        use nix::sys::timerfd::{Expiration, TimerSetTimeFlags};

        if self.rings_at <= now || now + sleep < self.rings_at {
            let delay = Duration::from_micros(sleep.into());
            self.timer.set(Expiration::OneShot(delay.into()), TimerSetTimeFlags::empty())?;
            self.rings_at = now + sleep;
        }
        Ok(None)
    }
}

#[cfg(not(target_os = "linux"))]
impl Alarm {
    pub fn new(_: &Poll) -> io::Result<Self> {
        Ok(Self {})
    }

    fn set(&mut self, _now: Micros, sleep: Micros) -> io::Result<Option<Duration>> {
        Ok(Some(Duration::from_micros(sleep.into())))
    }
}
