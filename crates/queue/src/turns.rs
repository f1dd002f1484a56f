//! Which of the seated reports have the cores.
//!
//! Roles get equal time, by start-time fair queueing, and each role's reports take turns in a ring.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_runtime::Instant;

use crate::line::{Line, Report, Role};

pub(crate) const TURN: Duration = Duration::from_millis(20);

/// Its cores go to another only this much later, so that it can first ask to go on.
const GRACE: Duration = Duration::from_millis(5);

/// More than one, so that a core has work while a thread waits for the disk.
const THREADS_PER_CORE: usize = 2;

/// One report's use of the cores. All its threads go and stop together.
#[derive(Default)]
pub(crate) struct Turn {
    pub is_wanted: bool,
    /// When its latest began.
    began: Option<Instant>,
    is_running: bool,
    threads: usize,
    /// Its earlier turns, each times its threads.
    pub used: Duration,
}

impl Turn {
    /// The end of the turn that it is having.
    pub fn until(&self, now: Instant) -> Option<Instant> {
        self.began.map(|began| began + TURN).filter(|&end| self.is_running && now < end)
    }

    fn is_using_cores(&self, now: Instant) -> bool {
        self.is_running && self.began.is_some_and(|began| now < began + TURN + GRACE)
    }

    pub fn end(&mut self, now: Instant) {
        if let Some(began) = self.began.filter(|_| self.is_running) {
            self.used += (now - began).min(TURN) * self.threads as u32;
        }
        (self.is_running, self.is_wanted) = (false, false);
    }

    pub fn ask(&mut self, threads: usize, now: Instant) {
        self.end(now);
        (self.is_wanted, self.threads) = (true, threads);
    }
}

/// The cores' time that roles have had, on one scale.
#[derive(Default)]
pub(crate) struct Service {
    /// What the role of the latest turn had before it. A role that has been idle counts from here.
    floor: Duration,
    above_floor: BTreeMap<Role, Duration>,
}

impl Service {
    fn of(&self, role: Role) -> Duration {
        self.above_floor.get(&role).copied().unwrap_or(self.floor)
    }

    fn add(&mut self, role: Role, time: Duration) {
        self.floor = self.of(role);
        self.above_floor.insert(role, self.floor + time);
        self.above_floor.retain(|_, had| *had > self.floor);
    }
}

impl Line {
    pub(crate) fn give_turns(&mut self, now: Instant) {
        let running = self.reports.values().filter(|it| it.turn.is_using_cores(now));
        let mut threads: usize = running.map(|it| it.turn.threads).sum();
        while threads < THREADS_PER_CORE * self.capacity.cores {
            let rank = |it: &&Report| (self.service.of(it.id.role), it.turn.began);
            let next = self.reports.values().filter(|it| it.turn.is_wanted).min_by_key(rank);
            let Some(number) = next.map(|it| it.id.number) else { return };
            let Report { id, turn, .. } = self.known(number);
            (turn.is_wanted, turn.is_running, turn.began) = (false, true, Some(now));
            id.bell.changed.notify_waiters();
            let (role, own) = (id.role, turn.threads);
            self.service.add(role, TURN * own as u32);
            threads += own;
        }
    }
}
