//! What a projection reports about itself.

use std::time::Duration;

use daybook_format::{LogId, Position, ProjectionId, Tip};
use daybook_store::FileId;

use crate::Failure;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum State {
    /// Not yet caught up with commit points obtained since it started, or since it found damage.
    /// It answers nothing, so the position that anyone sees never moves backward.
    Recovering,
    Serving,
    Failed(Failure),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    pub state: State,
    /// `None` unless serving.
    pub applied: Option<Tip>,
    /// How far recovery has got. Unlike `applied`, it starts lower after a restart.
    pub replayed: Position,
    /// `None` while it recovers with nothing on its disk, or mends damage. So it never falls.
    pub durable: Option<Tip>,
    pub horizon: Position,
    /// The highest commit point heard of.
    pub commit: Position,
    /// The time since it asked for the newest commit point that it has applied.
    pub staleness: Option<Duration>,
    /// The time since it last gained on a large entry, if one could explain `staleness`.
    pub since_large_entry: Option<Duration>,
    /// Whether it is too stale to answer by itself, and the log has not been quick to mend that.
    pub is_cut_off: bool,
    /// Entries applied a second, counting waits for the source while behind: `A` in the catch-up bound.
    pub apply_rate: u64,
    pub source: LogId,
    pub leader: Option<LogId>,
    /// Transactions that wait for a verdict.
    pub pending_writes: usize,
    /// Proposals that the leader has refused for a conflict.
    pub conflicts: u64,
    pub proposal_times: ProposalTimes,
    pub rebuild: Option<RebuildProgress>,
    /// Set while its last copy of a peer would not fit on its disk.
    pub lack_of_room: Option<LackOfRoom>,
}

/// Totals since this process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProposalTimes {
    pub proposals: u64,
    /// What they have waited, added together: to be sent, and then for their verdicts.
    pub queued: Duration,
    pub sent: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RebuildProgress {
    pub donor: ProjectionId,
    pub copied_bytes: u64,
    pub total_bytes: u64,
    pub time_left: Option<Duration>,
}

/// Of damaged files, one at a time. A store that is emptied and rebuilt is not counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Repairs {
    /// The file in hand.
    pub file: Option<FileId>,
    /// `None` while it looks for one.
    pub donor: Option<ProjectionId>,
    /// These two are totals since this process started.
    pub repaired_files: u64,
    pub fetched_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LackOfRoom {
    pub needed_bytes: u64,
    /// A copy may take the place of this store, so that counts as room.
    pub room_bytes: u64,
}
