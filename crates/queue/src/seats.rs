//! Which reports may run.
//!
//! A role takes a seat only while it has fewer than are free. So it gets half of what the others
//! leave, and a role that comes later finds one. Its own reports are seated in order of age.

use std::collections::BTreeMap;

use daybook_runtime::Instant;

use crate::line::{Line, Number, Report, Role};

/// Each has seats of its own, so that a report of a second does not wait for those of an hour.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Length {
    Short,
    Long,
}

const MEMORY_BYTES_PER_SEAT: u64 = 128 << 20;
const LEAST_SEATS: u64 = 8;
const MOST_SEATS: u64 = 64;

impl Line {
    pub(crate) fn fill_seats(&mut self, now: Instant) {
        for length in [Length::Long, Length::Short] {
            while let Some(next) = self.next_for(length, now) {
                let report = self.known(next);
                (report.seat, report.is_in_line, report.room.lacks) = (Some(length), false, None);
                // It may have to wait for a thread, and those may all be waiting for seats.
                report.called_at = Some(now);
                report.id.bell.changed.notify_waiters();
            }
        }
    }

    fn next_for(&self, length: Length, now: Instant) -> Option<Number> {
        let (mut taken, mut heads) = (BTreeMap::<Role, u64>::new(), BTreeMap::new());
        for report in self.reports.values() {
            if report.seat == Some(length) && !report.is_away(now) {
                *taken.entry(report.id.role).or_default() += 1;
            } else if report.is_in_line && report.length == length {
                // One that waits with room in hand goes first, since others may wait for that.
                let head: &mut &Report = heads.entry(report.id.role).or_insert(report);
                if head.room.is_empty() && !report.room.is_empty() {
                    *head = report;
                }
            }
        }
        let seats = self.capacity.memory_bytes / MEMORY_BYTES_PER_SEAT;
        let free = seats.clamp(LEAST_SEATS, MOST_SEATS).saturating_sub(taken.values().sum());
        let of_role = |report: &Report| taken.get(&report.id.role).copied().unwrap_or(0);
        let ready = heads.into_values().filter(|it| of_role(it) < free && self.may_try(it, now));
        ready.min_by_key(|it| (of_role(it), it.id.number)).map(|it| it.id.number)
    }
}
