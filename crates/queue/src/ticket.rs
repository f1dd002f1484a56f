//! One query's dealings with the line. Until it is a report, it takes no lock.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use daybook_memory::{Account, with_account};
use daybook_runtime::{Instant, block_at_most, give_way};

use crate::line::{Identity, Line, Note, Number, Role};
use crate::progress::Meter;
use crate::room::Grant;
use crate::seats::Length;
use crate::turns::TURN;
use crate::{Progress, Queue, Resource, Wait};

/// A query is a report once it has handled this many rows,
const REPORT_ROWS: u64 = 50_000;
/// or this many, if they have taken this long or it finds no place on trial,
const SLOW_ROWS: (u64, Duration) = (2_000, Duration::from_secs(1));
/// or if it holds this much.
pub(crate) const REPORT_BYTES: u64 = 8 << 20;

/// A report is long once it has had this much of the cores, or spills,
const LONG_TIME: Duration = Duration::from_secs(2);
/// or holds one in this many bytes of the projection's memory.
const LONG_SHARE: u64 = 64;

/// Why a query's run must end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// It is to run again, after [`crate::Run::next`].
    Recalled,
    /// Reports that cannot give way hold too much of this many bytes.
    Refused(Resource, u64),
}

pub struct Ticket {
    pub(crate) queue: Arc<Queue>,
    pub(crate) id: Identity,
    pub(crate) meter: Meter,
    pub(crate) helpers: AtomicUsize,
    issued: Instant,
    /// Whether it has a [`crate::Run`]. Without one, it can get nothing from the line.
    has_run: AtomicBool,
    has_run_before: AtomicBool,
    is_recorded: AtomicBool,
    /// Whether the query is doing work that the line may hold up.
    is_queued: AtomicBool,
    is_report: AtomicBool,
    pub(crate) is_on_trial: AtomicBool,
    /// Copies of what the line last gave it. The turn's end is in microseconds from `issued`.
    turn_end: AtomicU64,
    granted: [AtomicU64; 2],
    comfortable_bytes: AtomicU64,
}

impl std::fmt::Debug for Ticket {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.id.fmt(out)
    }
}

impl Ticket {
    /// `can_restart` if the query has no effects, and gives the same rows each time.
    pub fn new(queue: &Arc<Queue>, role: u32, can_restart: bool) -> Arc<Self> {
        let number = Number(queue.tickets_issued.fetch_add(1, Relaxed));
        Arc::new(Self {
            queue: Arc::clone(queue),
            id: Identity { number, role: Role(role), can_restart, bell: Arc::default() },
            meter: Meter::default(),
            helpers: 0.into(),
            issued: Instant::now(),
            has_run: false.into(),
            has_run_before: false.into(),
            is_recorded: false.into(),
            is_queued: false.into(),
            is_report: false.into(),
            is_on_trial: false.into(),
            turn_end: 0.into(),
            granted: Default::default(),
            comfortable_bytes: u64::MAX.into(),
        })
    }

    /// Only within this does [`Ticket::advance`] count or wait. Hold no lock that others need.
    pub fn queued<T>(&self, work: impl FnOnce() -> T) -> T {
        let before = self.is_queued.swap(true, Relaxed);
        let result = work();
        self.is_queued.store(before, Relaxed);
        result
    }

    /// Counts `rows` of work, and blocks until the query may go on. Each of its threads calls this
    /// often. One that has done no work needs no core. `check` ends a wait, by failing.
    pub fn advance<E: From<Stop>>(
        &self,
        rows: u64,
        now: Instant,
        check: impl Fn() -> Result<(), E>,
    ) -> Result<(), E> {
        if !self.may_wait() {
            return Ok(());
        }
        let total = self.meter.rows.fetch_add(rows, Relaxed) + rows;
        if let Some(bytes) = with_account(|account| account.map(Account::bytes)) {
            self.meter.bytes[Resource::Memory as usize].store(bytes as u64, Relaxed);
        }
        let (age, (slow_rows, slow_age)) = (now - self.issued, SLOW_ROWS);
        let is_long = total >= REPORT_ROWS || total >= slow_rows && age >= slow_age;
        let is_in_crowd = || total >= slow_rows && self.id.can_restart && !self.has_trial();
        if !(is_long
            || self.is_report()
            || self.used(Resource::Memory) >= REPORT_BYTES
            || is_in_crowd())
        {
            return Ok(());
        }
        give_way();
        let fits = |it: Resource| self.used(it) <= self.granted[it as usize].load(Relaxed);
        let has_turn = rows == 0 || (age.as_micros() as u64) < self.turn_end.load(Relaxed);
        if has_turn && Resource::BOTH.into_iter().all(fits) && !self.is_recalled() {
            return Ok(());
        }
        let mut has_asked = false;
        loop {
            let changed = pin!(self.id.bell.changed.notified());
            if self.with_line(|line, now| self.go_on(line, rows > 0, &mut has_asked, now))? {
                return Ok(());
            }
            block_at_most(TURN, changed);
            check()?;
        }
    }

    /// Asks for a seat, room and a turn, and says whether it has them all.
    fn go_on(
        &self,
        line: &mut Line,
        needs_cores: bool,
        has_asked: &mut bool,
        now: Instant,
    ) -> Result<bool, Stop> {
        if !self.answers_to_line() {
            return Ok(true);
        }
        line.review(now);
        let is_ready = !self.is_recalled() && self.has_seat_and_room(line, now)?;
        if self.is_recalled() {
            return Err(Stop::Recalled);
        }
        if !(is_ready && needs_cores) {
            return Ok(is_ready);
        }
        let turn = &mut line.report(&self.id).turn;
        // On a busy machine a turn can pass before its thread wakes. It then still takes one step.
        if turn.until(now).is_none() && !turn.is_wanted && !*has_asked {
            turn.ask(1 + self.helpers.load(Relaxed), now);
            line.settle(now);
        }
        *has_asked = true;
        let turn = &line.report(&self.id).turn;
        if let Some(end) = turn.until(now) {
            self.turn_end.store((end - self.issued).as_micros() as u64, Relaxed);
        }
        Ok(!turn.is_wanted)
    }

    fn has_seat_and_room(&self, line: &mut Line, now: Instant) -> Result<bool, Stop> {
        let is_seated = self.has_seat(line, now);
        if !is_seated && self.id.can_restart {
            self.id.bell.recall();
            return Ok(false);
        }
        for resource in Resource::BOTH {
            let used = self.used(resource);
            match line.grant(self.id.number, resource, used, now) {
                Grant::Given => {}
                Grant::Later => {
                    self.turn_end.store(0, Relaxed);
                    return Ok(false);
                }
                Grant::Refused(limit) => return Err(Stop::Refused(resource, limit)),
            }
            let granted = line.report(&self.id).room.granted[resource as usize];
            self.granted[resource as usize].store(granted.max(used), Relaxed);
        }
        self.comfortable_bytes.store(line.comfortable_memory(self.id.number), Relaxed);
        Ok(is_seated)
    }

    fn has_seat(&self, line: &mut Line, now: Instant) -> bool {
        let report = line.report(&self.id);
        let short_bytes = (self.queue.capacity.memory_bytes / LONG_SHARE).max(REPORT_BYTES);
        let is_large = self.used(Resource::Memory) > short_bytes || self.used(Resource::Disk) > 0;
        if is_large || report.turn.used >= LONG_TIME {
            report.length = Length::Long;
        }
        if report.seat != Some(report.length) && !report.is_in_line {
            (report.seat, report.is_in_line) = (None, true);
            self.turn_end.store(0, Relaxed);
            line.settle(now);
        }
        let report = line.report(&self.id);
        report.called_at = None;
        report.seat.is_some()
    }

    pub(crate) fn begin_run(&self) {
        assert!(!self.has_run.swap(true, Relaxed), "a query has one run at a time");
    }

    pub(crate) fn end_run(&self) {
        self.has_run.store(false, Relaxed);
        self.has_run_before.store(true, Relaxed);
        self.end_trial();
        self.meter.reset();
        self.granted.iter().chain([&self.turn_end]).for_each(|it| it.store(0, Relaxed));
        if self.is_report() {
            self.queue.leave(Note::RunEnded(self.id.number));
        }
    }

    pub fn has_run_before(&self) -> bool {
        self.has_run_before.load(Relaxed)
    }

    /// Call once its read has the one record that serves all of its runs.
    pub fn note_record(&self) {
        self.is_recorded.store(true, Relaxed);
    }

    pub fn is_recorded(&self) -> bool {
        self.is_recorded.load(Relaxed)
    }

    /// From now on the query waits for no report, since writers may be waiting for it.
    pub fn excuse(&self) {
        if !self.id.bell.is_excused.swap(true, SeqCst) {
            if self.is_report() {
                self.queue.leave(Note::Excused(self.id.number));
            }
            self.wake();
        }
    }

    /// Completes after [`Ticket::excuse`].
    pub async fn excused(&self) {
        loop {
            let changed = self.id.bell.changed.notified();
            if self.is_excused() {
                return;
            }
            changed.await;
        }
    }

    pub fn is_excused(&self) -> bool {
        self.id.bell.is_excused.load(SeqCst)
    }

    fn answers_to_line(&self) -> bool {
        self.has_run.load(Relaxed) && !self.is_excused()
    }

    /// Whether what it is doing may wait for reports.
    pub fn may_wait(&self) -> bool {
        self.is_queued.load(Relaxed) && self.answers_to_line()
    }

    /// Makes each of its waits call its `check` now.
    pub fn wake(&self) {
        self.id.bell.changed.notify_waiters();
    }

    /// Runs a wait for the query's client. Others may have its seat meanwhile.
    pub fn absent<T>(&self, wait: impl FnOnce() -> T) -> T {
        // Another of its threads may make it a report during the wait.
        *self.id.bell.absent_since.lock() = Some(Instant::now());
        let result = wait();
        *self.id.bell.absent_since.lock() = None;
        result
    }

    /// Whether the run must end. No row that it gives from now on may be used.
    pub fn is_recalled(&self) -> bool {
        self.id.bell.is_recalled()
    }

    /// Completes when that is so.
    pub async fn recalled(&self) {
        loop {
            let changed = self.id.bell.changed.notified();
            if self.is_recalled() {
                return;
            }
            changed.await;
        }
    }

    /// For a run that has failed because all statements together have too little of this. It is
    /// recalled if another run might pass.
    pub fn was_crowded_out(&self, resource: Resource) {
        if self.id.can_restart && self.answers_to_line() && !self.is_recalled() {
            self.with_line(|line, _| line.retry_with_more(self.id.number, resource));
        }
    }

    /// Whether a step should spill rather than bring its query to `bytes` of memory.
    pub fn should_spill_at(&self, bytes: usize) -> bool {
        bytes as u64 > self.comfortable_bytes.load(Relaxed) && !self.is_excused()
    }

    /// What other reports have on disk. This one can have it, now or by running again.
    pub fn disk_bytes_to_come(&self) -> u64 {
        match self.id.can_restart && self.may_wait() {
            true => {
                self.queue.with_line(|line, _| line.held_by_others(self.id.number, Resource::Disk))
            }
            false => 0,
        }
    }

    /// Call before writing to disk, and then [`Ticket::advance`].
    pub fn add_disk_bytes(&self, bytes: u64) {
        self.meter.bytes[Resource::Disk as usize].fetch_add(bytes, Relaxed);
    }

    pub fn free_disk_bytes(&self, bytes: u64) {
        self.meter.bytes[Resource::Disk as usize].fetch_sub(bytes, Relaxed);
    }

    pub fn wait(&self) -> Option<Wait> {
        (self.is_report() && !self.is_excused())
            .then(|| self.with_line(|line, _| line.report(&self.id).wait()))?
    }

    /// How long it has waited for other reports.
    pub fn time_held_up(&self) -> Duration {
        self.id.bell.held_up.lock().until(Instant::now())
    }

    pub fn progress(&self) -> Progress {
        self.meter.read()
    }

    fn used(&self, resource: Resource) -> u64 {
        self.meter.bytes[resource as usize].load(Relaxed)
    }

    pub(crate) fn is_report(&self) -> bool {
        self.is_report.load(SeqCst)
    }

    /// Makes the query a report.
    fn with_line<T>(&self, work: impl FnOnce(&mut Line, Instant) -> T) -> T {
        self.queue.with_line(|line, now| {
            line.report(&self.id);
            self.is_report.store(true, SeqCst);
            self.end_trial();
            work(line, now)
        })
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        if self.is_report() {
            self.queue.leave(Note::QueryEnded(self.id.number));
        }
    }
}
