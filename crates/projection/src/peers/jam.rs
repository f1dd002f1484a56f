//! Noticing a replay that its own files have stopped.
//!
//! A replay keeps expired history until it passes the entry that moved the horizon, and needs room
//! to merge. So it can fill a disk that would hold a peer's store many times over.

use std::time::Duration;

use daybook_format::{Position, Time};

/// Long enough for the files of a copy that was just dropped to go, and a flush to be tried again.
const JAMMED_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Jam {
    /// Where the replay was when the disk was first found full, and when that was.
    stopped: Option<(Position, Time)>,
    room_bytes: Option<u64>,
}

impl Jam {
    /// `room_bytes` is what the disk would have free without the store's files. It is noted only
    /// while the disk is full: space that is freed later lets the replay go on.
    pub fn note_full_disk(&mut self, now: Time, applied: Position, room_bytes: u64) {
        let (_, since) = *self.stopped.insert(
            self.stopped.filter(|&(position, _)| position == applied).unwrap_or((applied, now)),
        );
        self.room_bytes = (now.since(since) >= JAMMED_AFTER).then_some(room_bytes);
    }

    /// `None` unless the replay is jammed at `applied`.
    pub fn room_bytes(&self, applied: Position) -> Option<u64> {
        self.stopped.filter(|&(position, _)| position == applied).and(self.room_bytes)
    }
}
