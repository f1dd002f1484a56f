//! Which new entries have been compared, and which come next.

use std::time::Duration;

use daybook_format::{Position, Time, Timestamp, reads};
use daybook_store::{Reader, Result, View};

use super::slice::{Place, Slice};

/// New entries are taken up to a multiple of this, by their own times. So projections
/// cut the same slices, and each computes a slice once, whether it asks or is asked.
const WINDOW: Duration = Duration::from_secs(4);
/// A longer backlog is taken as one window. Its runs have been merged by then, and each window
/// would read them whole.
const LONGEST_IN_WINDOWS: Duration = Duration::from_secs(40);
/// If no later entry has closed a window by then, the log is quiet, and it is taken as it is.
const QUIET_AFTER: Duration = Duration::from_secs(6);
/// An entry that is still unchecked after this long is reported.
const BEHIND_AFTER: Duration = Duration::from_secs(60);

pub struct Recent {
    /// Invariant: all that the entries `since + 1..=through` wrote has been found on a peer too.
    pub since: Position,
    pub through: Position,
    /// When `through` was last as far as it could be.
    level_at: Time,
    /// The next slice, and since when the entries after its window have waited.
    under_way: Option<(Slice, Time)>,
    /// By the horizon, since a window was last finished.
    was_overtaken: bool,
}

impl Recent {
    pub fn after(position: Position, now: Time) -> Self {
        Self {
            since: position,
            through: position,
            level_at: now,
            under_way: None,
            was_overtaken: false,
        }
    }

    pub fn is_under_way(&self) -> bool {
        self.under_way.is_some()
    }

    pub fn waited(&self, now: Time) -> Duration {
        now.since(self.level_at)
    }

    pub fn is_behind(&self, now: Time) -> bool {
        self.waited(now) > BEHIND_AFTER
    }

    /// `None` if there is nothing to compare yet.
    pub fn next(&mut self, view: &View, durable: Position, now: Time) -> Result<Option<Slice>> {
        // Cleanup is free to change what the horizon has passed, so that is left to a whole pass.
        if view.horizon() > self.through {
            // So is the backlog, if a moving horizon would only overtake it again.
            let start =
                if self.was_overtaken { durable.max(view.horizon()) } else { view.horizon() };
            *self = Self { was_overtaken: true, ..Self::after(start, now) };
        }
        // A window that has lost records of reads must reach to the entry that let them go.
        let has_lost_reads = view.reads_floor() > self.through;
        let least = if has_lost_reads { view.reads_floor_moved()? } else { Position::ORIGIN };
        let past_reads = Place::before(reads::batches().end);
        self.under_way.take_if(|(slice, _)| slice.position < least && slice.after < past_reads);
        if durable <= self.through {
            self.level_at = now;
        } else if self.under_way.is_none() {
            let (horizon, after) = (self.through, Place::before(Vec::new()));
            let slice =
                |end: Position| Slice { position: end.max(least), horizon, is_recent: true, after };
            self.under_way =
                self.window(view, durable, now)?.map(|(end, since)| (slice(end), since));
        }
        Ok(self.under_way.as_ref().map(|(slice, _)| slice.clone()))
    }

    /// Where the next window ends, and since when the entries after it have waited.
    fn window(
        &self,
        view: &View,
        durable: Position,
        now: Time,
    ) -> Result<Option<(Position, Time)>> {
        let window = WINDOW.as_micros() as i64;
        let start_of = |time: i64| time - time.rem_euclid(window);
        let log = view.latest();
        let (oldest, newest) = (log.stamp(self.through.next())?.time.0, log.stamp(durable)?.time.0);
        let is_long = newest - oldest > LONGEST_IN_WINDOWS.as_micros() as i64;
        let last_edge = start_of(newest);
        let edge = if is_long { last_edge } else { last_edge.min(start_of(oldest) + window) };
        let closed = view.position_at(Timestamp(edge - 1))?;
        if closed <= self.through {
            return Ok((self.waited(now) >= QUIET_AFTER).then_some((durable, now)));
        }
        let since = Time(now.0.saturating_sub((last_edge - edge) as u64));
        Ok(Some((closed, since.max(self.level_at))))
    }

    /// A peer has the same in `slice`. The next starts after `end`, unless that was the last.
    pub fn advance(&mut self, slice: &Slice, end: Option<Place>) {
        let Some((_, since)) = self.under_way.take_if(|(next, _)| next == slice) else {
            return;
        };
        match end {
            Some(after) => self.under_way = Some((Slice { after, ..slice.clone() }, since)),
            None => {
                (self.through, self.level_at, self.was_overtaken) = (slice.position, since, false)
            }
        }
    }
}
