//! Which new entries have been compared, and which come next.

use std::time::Duration;

use daybook_format::{Position, Time, Timestamp, reads};
use daybook_store::{Reader, Result, View};

use super::slice::{Place, Slice};

/// New entries are taken up to a multiple of this, by their own times. So projections that keep up
/// cut the same slices, and each computes a slice once, whether it asks or is asked.
const WINDOW: Duration = Duration::from_secs(4);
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
    /// The next slice, and when its window was chosen.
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

    pub fn is_behind(&self, now: Time) -> bool {
        now.since(self.level_at) > BEHIND_AFTER
    }

    /// `None` if there is nothing to compare yet. A window takes all that is waiting, since the
    /// runs that hold a backlog are read whole, however little of them is wanted.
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
            let (time, window) = (view.latest().stamp(durable)?.time.0, WINDOW.as_micros() as i64);
            let closed = view.position_at(Timestamp(time - time.rem_euclid(window) - 1))?;
            let is_quiet = now.since(self.level_at) >= QUIET_AFTER;
            let end =
                if closed > self.through { Some(closed) } else { is_quiet.then_some(durable) };
            let (horizon, after) = (self.through, Place::before(Vec::new()));
            let slice = |position| Slice { position, horizon, is_recent: true, after };
            self.under_way = end.map(|end| (slice(end.max(least)), now));
        }
        Ok(self.under_way.as_ref().map(|(slice, _)| slice.clone()))
    }

    /// A peer has the same in `slice`. The next starts after `end`, unless that was the last.
    pub fn advance(&mut self, slice: &Slice, end: Option<Place>) {
        let Some((_, chosen_at)) = self.under_way.take_if(|(next, _)| next == slice) else {
            return;
        };
        match end {
            Some(after) => self.under_way = Some((Slice { after, ..slice.clone() }, chosen_at)),
            None => {
                (self.through, self.level_at, self.was_overtaken) =
                    (slice.position, chosen_at, false)
            }
        }
    }
}
