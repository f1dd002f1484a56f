//! Which release's answers a statement gives.
//!
//! What a table held at a position never changes. But 0.5.0 corrected `diff()`, `history()`, the
//! feed and `now()`, and refuses some statements that 0.4.0 answered.

use daybook_format::{ClusterVersion, key};
use daybook_store::{Reader, Snapshot};
use daybook_value::{Result, SqlError};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Edition {
    /// For the replay of a receipt of version 1: 0.4.0's answers, and no later refusal.
    Replayed,
    /// While 0.4.0 may still be running beside this build: its answers, or a refusal.
    Interim,
    /// For the replay of a receipt that 0.5.0 may have signed: its rules for policies.
    EarlierPolicies,
    Current,
}

impl Edition {
    /// The cluster's, as far as the projection had applied when it took the snapshot. It does not
    /// depend on the position read.
    pub fn in_force(snapshot: &Snapshot) -> Result<Self> {
        let stored = snapshot.view().latest().get(key::VERSION)?;
        let version = stored.map(|found| ClusterVersion::decode(&found.value)).transpose();
        let version = version.map_err(|error| SqlError::internal(error.to_string()))?;
        Ok(if version >= Some(ClusterVersion::SIXTH) { Self::Current } else { Self::Interim })
    }

    /// Whether it has the answers that 0.5.0 corrected.
    pub fn is_corrected(self) -> bool {
        matches!(self, Self::EarlierPolicies | Self::Current)
    }

    /// Whether it has the refusals that 0.5.0 added.
    pub fn refuses(self) -> bool {
        self != Self::Replayed
    }
}
