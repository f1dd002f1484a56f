//! All the reports that run or wait. It has no clock or thread.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use daybook_lock::Mutex;
use daybook_runtime::Instant;
use tokio::sync::Notify;
use tokio::sync::mpsc::UnboundedReceiver;

use crate::room::{Resource, Room};
use crate::seats::Length;
use crate::turns::{Service, Turn};
use crate::{Capacity, Stats};

/// A report that has waited this long for its client, or a thread, no longer fills its seat.
pub(crate) const AWAY_AFTER: Duration = Duration::from_millis(100);

/// However many wait, they make the line look at the time only this often.
const REVIEW_GAP: Duration = Duration::from_millis(5);

/// The lower, the older.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Number(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Role(pub u32);

/// What the line and a report's threads tell each other without its lock.
#[derive(Debug, Default)]
pub(crate) struct Bell {
    /// Since when it has waited for its client.
    pub absent_since: Mutex<Option<Instant>>,
    pub held_up: Mutex<HeldUp>,
    pub changed: Notify,
    /// Its run must end, and none of its later rows count. Only the end of the run clears it.
    is_recalled: AtomicBool,
    /// It no longer waits for anything. Nothing clears it.
    pub is_excused: AtomicBool,
}

impl Bell {
    pub fn is_recalled(&self) -> bool {
        self.is_recalled.load(SeqCst)
    }

    pub fn recall(&self) {
        self.is_recalled.store(true, SeqCst);
        self.changed.notify_waiters();
    }
}

/// How long the line has held a report up.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct HeldUp {
    since: Option<Instant>,
    before: Duration,
}

impl HeldUp {
    pub fn until(self, now: Instant) -> Duration {
        self.before + self.since.map_or(Duration::ZERO, |since| now - since)
    }
}

/// A change that needs no answer.
pub(crate) enum Note {
    DiskBytes(u64),
    Excused(Number),
    RunEnded(Number),
    QueryEnded(Number),
}

/// What stays the same for a query.
#[derive(Clone, Debug)]
pub(crate) struct Identity {
    pub number: Number,
    pub role: Role,
    pub can_restart: bool,
    pub bell: Arc<Bell>,
}

pub(crate) struct Report {
    pub id: Identity,
    pub seat: Option<Length>,
    /// The seat that it needs. It never goes back to a short one.
    pub length: Length,
    /// Whether it is waiting for that seat.
    pub is_in_line: bool,
    pub room: Room,
    pub turn: Turn,
    /// When it was given its seat, until it has a thread there.
    pub called_at: Option<Instant>,
}

/// What a report is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    Seat,
    Room(Resource),
    Cores,
    Client,
}

impl Report {
    pub fn is_away(&self, now: Instant) -> bool {
        let since = self.called_at.or(*self.id.bell.absent_since.lock());
        since.is_some_and(|since| now >= since + AWAY_AFTER)
    }

    pub fn wait(&self) -> Option<Wait> {
        match self.room.lacks {
            Some(resource) if self.is_in_line || self.seat.is_some() => Some(Wait::Room(resource)),
            _ if self.is_in_line || self.called_at.is_some() => Some(Wait::Seat),
            _ if self.seat.is_none() || self.id.bell.absent_since.lock().is_some() => {
                Some(Wait::Client)
            }
            _ => self.turn.is_wanted.then_some(Wait::Cores),
        }
    }

    fn stand_up(&mut self, now: Instant) {
        (self.seat, self.is_in_line, self.called_at) = (None, false, None);
        self.turn.end(now);
    }
}

pub(crate) struct Line {
    pub capacity: Capacity,
    pub reports: BTreeMap<Number, Report>,
    pub service: Service,
    notes: UnboundedReceiver<Note>,
    settled: Option<Instant>,
    restarts: u64,
}

impl Line {
    pub fn new(capacity: Capacity, notes: UnboundedReceiver<Note>) -> Self {
        let (reports, service) = Default::default();
        Self { capacity, reports, service, notes, settled: None, restarts: 0 }
    }

    pub fn amid_notes<T>(&mut self, work: impl FnOnce(&mut Self, Instant) -> T) -> T {
        let now = Instant::now();
        self.read_notes(now);
        let result = work(self, now);
        self.read_notes(now);
        result
    }

    fn read_notes(&mut self, now: Instant) {
        while let Ok(note) = self.notes.try_recv() {
            match note {
                Note::DiskBytes(bytes) => self.set_disk_bytes(bytes),
                Note::Excused(number) => self.excuse(number, now),
                Note::RunEnded(number) => self.end_run(number, now),
                Note::QueryEnded(number) => drop(self.reports.remove(&number)),
            }
            self.settle(now);
        }
    }

    /// Makes the query a report, if it is not one yet.
    pub fn report(&mut self, id: &Identity) -> &mut Report {
        self.reports.entry(id.number).or_insert_with(|| Report {
            id: id.clone(),
            seat: None,
            length: Length::Short,
            is_in_line: false,
            room: Room::default(),
            turn: Turn::default(),
            called_at: None,
        })
    }

    pub fn known(&mut self, number: Number) -> &mut Report {
        self.reports.get_mut(&number).expect("it was found under the same lock")
    }

    /// Says whether it has one.
    pub fn ask_for_seat(&mut self, id: &Identity, now: Instant) -> bool {
        let report = self.report(id);
        if id.bell.is_excused.load(SeqCst) {
            return true;
        }
        if report.seat.is_none() && !std::mem::replace(&mut report.is_in_line, true) {
            self.settle(now);
        }
        self.review(now);
        self.report(id).seat.is_some()
    }

    /// Its room counts until its run ends.
    fn excuse(&mut self, number: Number, now: Instant) {
        let Some(report) = self.reports.get_mut(&number) else { return };
        report.stand_up(now);
        report.room.lacks = None;
    }

    fn end_run(&mut self, number: Number, now: Instant) {
        let report = self.known(number);
        report.stand_up(now);
        report.room.release();
        let was_recalled = report.id.bell.is_recalled.swap(false, SeqCst);
        self.restarts += u64::from(was_recalled);
    }

    /// Hands out what is free. Call after each change.
    pub fn settle(&mut self, now: Instant) {
        self.settled = Some(now);
        self.fill_seats(now);
        self.give_turns(now);
        for report in self.reports.values() {
            let since = report.wait().filter(|wait| *wait != Wait::Client).map(|_| now);
            let mut held_up = report.id.bell.held_up.lock();
            *held_up = HeldUp { since, before: held_up.until(now) };
        }
    }

    /// Hands out what has become free with time.
    pub fn review(&mut self, now: Instant) {
        if self.settled.is_none_or(|last| now - last >= REVIEW_GAP) {
            self.settle(now);
        }
    }

    pub fn stats(&self) -> Stats {
        let count = |test: fn(&&Report) -> bool| self.reports.values().filter(test).count() as u64;
        let (seated, waiting) = (count(|it| it.seat.is_some()), count(|it| it.is_in_line));
        let granted_bytes =
            [0, 1].map(|kind| self.reports.values().map(|it| it.room.granted[kind]).sum());
        Stats { seated, waiting, granted_bytes, restarts: self.restarts }
    }
}
