//! The names of a cluster's members.

use std::fmt;
use std::str::FromStr;

use daybook_format::{LogId, ProjectionId};
use serde::{Deserialize, Serialize};

/// Anyone who holds one of the cluster's keys. Of two peers, the greater dials the lesser.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub enum Peer {
    Log(LogId),
    Projection(ProjectionId),
    /// A command such as `member` or `backup`. It listens nowhere, and several may run at once.
    Operator,
}

impl Peer {
    pub fn is_log(self) -> bool {
        matches!(self, Self::Log(_))
    }
}

impl fmt::Display for Peer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Log(id) => id.fmt(f),
            Self::Projection(id) => id.fmt(f),
            Self::Operator => f.write_str("operator"),
        }
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not a node's name; names are log1, log2... and proj1, proj2...")]
pub struct NameError(String);

impl FromStr for Peer {
    type Err = NameError;

    fn from_str(name: &str) -> Result<Self, NameError> {
        let index = |prefix| name.strip_prefix(prefix)?.parse::<u16>().ok()?.checked_sub(1);
        let log = index("log").and_then(|index| u8::try_from(index).ok()).map(LogId);
        [log.map(Self::Log), index("proj").map(ProjectionId).map(Self::Projection)]
            .into_iter()
            .flatten()
            .chain([Self::Operator])
            .find(|peer| peer.to_string() == name)
            .ok_or_else(|| NameError(name.into()))
    }
}

impl TryFrom<String> for Peer {
    type Error = NameError;

    fn try_from(name: String) -> Result<Self, NameError> {
        name.parse()
    }
}

impl From<Peer> for String {
    fn from(peer: Peer) -> Self {
        peer.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_peer_has_exactly_one_name() {
        assert_eq!("log1".parse(), Ok(Peer::Log(LogId(0))));
        assert_eq!("proj12".parse(), Ok(Peer::Projection(ProjectionId(11))));
        for name in ["log0", "log01", "log+1", "log300", "proj", "Proj1", ""] {
            assert_eq!(name.parse::<Peer>(), Err(NameError(name.into())));
        }
    }
}
