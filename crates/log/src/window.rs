//! Flow control for one stream of entries, to a follower or a projection.

use std::collections::VecDeque;

use daybook_format::protocol::Stretch;
use daybook_format::{Position, Time, Tip};

use crate::core::Core;
use crate::storage::Reader;

#[derive(Debug, Default)]
pub struct Window {
    sent: Position,
    /// The tip at `sent`, if it is known without a read.
    sent_tip: Option<Tip>,
    /// The last position and the size of each stretch not yet acknowledged.
    flights: VecDeque<(Position, usize)>,
    flight_bytes: usize,
    /// Whether the receiver has been near since the last restart, and has kept up.
    is_live: bool,
    is_reading: bool,
    /// What a read job brought, not yet sent.
    loaded: Option<Stretch>,
    retry_at: Time,
}

impl Window {
    /// Goes on from `after`, forgetting what is in flight.
    pub fn restart(&mut self, after: Position) {
        *self = Self { sent: after, is_reading: self.is_reading, ..Self::default() };
    }

    pub fn sent(&self) -> Position {
        self.sent
    }

    pub fn sent_tip(&self, core: &Core) -> Option<Tip> {
        self.sent_tip.or_else(|| core.storage.tail.tip_at(self.sent))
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
    pub fn is_far(&mut self, core: &Core, room_bytes: usize) -> bool {
        let (tail, commit) = (&core.storage.tail, core.storage.commit());
        let is_near = || {
            let behind_bytes = tail.bytes_after(self.sent).saturating_sub(tail.bytes_after(commit));
            behind_bytes <= core.config.sizes.near_bytes
        };
        let keeps_up = self.is_live && self.flight_bytes < room_bytes;
        self.is_live = self.sent >= commit || (self.sent >= tail.base() && (keeps_up || is_near()));
        !self.is_live
    }

    /// The next stretch up to `last`, if there is one, there is room, and it is at hand.
    pub fn next(
        &mut self,
        core: &mut Core,
        reader: Reader,
        last: Position,
        room_bytes: usize,
    ) -> Option<Stretch> {
        if self.sent >= last || self.flight_bytes >= room_bytes {
            return None;
        }
        let stretch = self.loaded.take().or_else(|| self.read(core, reader, last))?;
        Some(self.note_sent(stretch))
    }

    pub fn next_in_memory(
        &mut self,
        core: &Core,
        last: Position,
        room_bytes: usize,
    ) -> Option<Stretch> {
        if self.sent >= last || self.flight_bytes >= room_bytes {
            return None;
        }
        let stretch = core.storage.tail.next(self.sent, last, core.config.sizes.message_bytes)?;
        Some(self.note_sent(stretch))
    }

    fn note_sent(&mut self, stretch: Stretch) -> Stretch {
        (self.sent, self.sent_tip) = (stretch.after.position, Some(stretch.after));
        self.flights.push_back((self.sent, stretch.entries.len_bytes()));
        self.flight_bytes += stretch.entries.len_bytes();
        stretch
    }

    fn read(&mut self, core: &mut Core, reader: Reader, last: Position) -> Option<Stretch> {
        let needs_disk = self.sent < core.storage.tail.base();
        if needs_disk && (self.is_reading || core.now.time < self.retry_at) {
            return None;
        }
        self.is_reading |= needs_disk;
        core.storage.read(reader, self.sent, last, &mut core.out)
    }

    /// Takes a read job's committed entries, or its failure.
    pub fn finish_read(&mut self, core: &Core, stretch: Option<Stretch>) {
        self.is_reading = false;
        if stretch.is_none() {
            self.retry_at = core.now.time + core.config.timing.heartbeat;
        }
        stretch.into_iter().for_each(|stretch| self.offer(stretch));
    }

    /// Takes committed entries, if they are the next to send.
    pub fn offer(&mut self, stretch: Stretch) {
        if stretch.before.position == self.sent {
            (self.loaded, self.retry_at) = (Some(stretch), Time::default());
        }
    }
}
