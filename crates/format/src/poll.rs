//! A poll: a projection asks every log replica at once for a fresh commit point.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::protocol::Leadership;
use crate::{Incarnation, KeyHash, KeyRange, Position, ProjectionId, Timestamp, Tip};

/// The most that the leader is asked to check in one poll, and in each [`Footprint`].
pub const MAX_FOOTPRINTS: usize = 4;
pub const MAX_KEYS: usize = 64;
pub const MAX_RANGES: usize = 8;
/// Of a range's two ends together.
pub const MAX_RANGE_BYTES: usize = 1 << 10;

/// All that one query looked at, in the state after `snapshot`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Footprint {
    pub snapshot: Tip,
    pub keys: Vec<KeyHash>,
    pub ranges: Vec<KeyRange>,
}

/// A replica's state when the poll reached it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    pub leadership: Leadership,
    /// Its incarnation, if that is confirmed.
    pub confirmed: Option<Incarnation>,
    /// From a leader that knows how much earlier terms committed.
    pub report: Option<LeaderReport>,
}

/// It may be a deposed leader's, so it means nothing until a majority is known to be in its term.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderReport {
    pub commit: Tip,
    /// The present, if a majority of the replicas' clocks agrees on it.
    pub clock: Option<Timestamp>,
    /// For each replica, the incarnation that the leader's log named last.
    pub incarnations: Vec<Option<Incarnation>>,
    /// For each footprint, whether it is certain that no entry after its snapshot has written
    /// there, or has changed the schema or the horizon.
    pub unchanged: Vec<bool>,
}

/// How long ago each projection last asked for a fresh commit point that may be short of `commit`.
///
/// It needs no quorum, and stays true however late it comes, even from a deposed leader:
///
/// 1. An ask that an earlier leader answered was borne out by a quorum in that leader's term. So it
///    was sent before this leader was elected.
/// 2. One that this leader has answered was sent before it arrived.
/// 3. Any other is answered with `commit` or more, by this leader or a later one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Silences {
    pub commit: Position,
    /// Since this leader was elected.
    pub term: Duration,
    /// Since the last ask or poll of each projection that has sent one in that time.
    pub asked: BTreeMap<ProjectionId, Duration>,
}

impl Silences {
    pub fn of(&self, projection: ProjectionId) -> Duration {
        self.asked.get(&projection).copied().unwrap_or(self.term)
    }
}
