//! Names of clusters, nodes, terms and links.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Drawn at random by `init` and `restore`, so that two clusters are never confused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterId(pub [u8; 16]);

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

/// A log replica, counted from 0: `LogId(0)` is `log1`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogId(pub u8);

impl LogId {
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

impl fmt::Display for LogId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "log{}", self.index() + 1)
    }
}

/// A projection, counted from 0: `ProjectionId(0)` is `proj1`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ProjectionId(pub u16);

impl ProjectionId {
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

impl fmt::Display for ProjectionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "proj{}", self.index() + 1)
    }
}

/// A Raft term. It has at most one leader.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Term(pub u64);

/// One life of a log replica's disk. A replica that cannot vouch for its disk draws a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

/// One attempt by one projection process to open a link to the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkName {
    /// Drawn at random when the process starts.
    pub process: u64,
    /// Rises with each attempt.
    pub count: u64,
}
