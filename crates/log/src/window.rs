//! Flow control for one live stream of entries, from memory to a follower or a projection.

use std::collections::VecDeque;
use std::time::Duration;

use daybook_format::protocol::Stretch;
use daybook_format::{Position, Tip};

use crate::core::Core;

/// A fetch ends this many round trips behind at most: to hear a commit point, to fetch up to it, and
/// to report that.
const ROUND_TRIPS_BEHIND: u32 = 4;
/// A longer round trip is a queue, which a live stream would only lengthen.
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(400);

/// The most that a receiver at this distance may lack, and still be sent entries.
pub fn near_bytes(core: &Core, round_trip: Duration) -> usize {
    let trail = round_trip.min(LONGEST_ROUND_TRIP) * ROUND_TRIPS_BEHIND;
    let trail_bytes = core.storage.write_rate.bytes_per_second as f64 * trail.as_secs_f64();
    core.config.sizes.near_bytes + trail_bytes as usize
}

#[derive(Debug, Default)]
pub struct Window {
    sent: Position,
    /// The last position and the size of each stretch not yet acknowledged.
    flights: VecDeque<(Position, usize)>,
    flight_bytes: usize,
    /// Whether the receiver has been near since the last restart, and has kept up.
    is_live: bool,
}

impl Window {
    /// Goes on from `after`, forgetting what is in flight.
    pub fn restart(&mut self, after: Position) {
        *self = Self { sent: after, ..Self::default() };
    }

    pub fn sent(&self) -> Position {
        self.sent
    }

    pub fn sent_tip(&self, core: &Core) -> Option<Tip> {
        core.storage.tail.tip_at(self.sent)
    }

    /// The receiver has everything up to `position`.
    pub fn acknowledge(&mut self, position: Position) {
        if position > self.sent {
            self.restart(position);
        }
        while let Some((_, bytes)) = self.flights.pop_front_if(|(last, _)| *last <= position) {
            self.flight_bytes -= bytes;
        }
    }

    /// Whether the receiver is too far behind for this stream, and must fetch what it lacks.
    /// A burst of commits does not make it so while there is room to send them.
    pub fn is_far(&mut self, core: &Core, room_bytes: usize, round_trip: Duration) -> bool {
        let (tail, commit) = (&core.storage.tail, core.storage.commit());
        let is_near = || {
            let behind_bytes = tail.bytes_after(self.sent).saturating_sub(tail.bytes_after(commit));
            behind_bytes <= near_bytes(core, round_trip)
        };
        let keeps_up = self.is_live && self.flight_bytes < room_bytes;
        self.is_live = self.sent >= commit || (self.sent >= tail.base() && (keeps_up || is_near()));
        !self.is_live
    }

    /// The next stretch up to `last`, if there is one in memory, and room for it.
    pub fn next(&mut self, core: &Core, last: Position, room_bytes: usize) -> Option<Stretch> {
        if self.sent >= last || self.flight_bytes >= room_bytes {
            return None;
        }
        let stretch = core.storage.tail.next(self.sent, last, core.config.sizes.message_bytes)?;
        self.sent = stretch.after.position;
        self.flights.push_back((self.sent, stretch.entries.len_bytes()));
        self.flight_bytes += stretch.entries.len_bytes();
        Some(stretch)
    }
}
