//! Reading and raising the [`ClusterVersion`], which the log holds as one key.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use daybook_format::protocol::OWN_WAIT_LIMIT;
use daybook_format::{ClusterVersion, Label, Position, key};
use daybook_projection::State;
use daybook_store::Reader;
use daybook_value::{Result, SqlError};
use daybook_write::{commit_error, read_error, write_error};

use crate::Engine;
use crate::engine::Shared;

const UPGRADE_GAP: Duration = Duration::from_millis(20);

/// The version in force at a reader's position.
pub(crate) fn version_at(reader: &dyn Reader) -> Result<ClusterVersion> {
    let Some(found) = reader.get(key::VERSION)? else { return Ok(ClusterVersion::FIRST) };
    ClusterVersion::decode(&found.value).map_err(|error| SqlError::internal(error.to_string()))
}

impl Shared {
    pub fn is_upgraded(&self) -> bool {
        if self.was_upgraded.load(Relaxed) {
            return true;
        }
        let version = version_at(&self.projection.view().latest());
        let is_upgraded = version.is_ok_and(|version| version >= ClusterVersion::OLDEST);
        self.was_upgraded.fetch_or(is_upgraded, Relaxed);
        is_upgraded
    }
}

impl Engine {
    /// Whether the log has shut out the releases that this one cannot run with. Until it has, this
    /// projection takes no client and writes nothing else.
    pub fn is_upgraded(&self) -> bool {
        self.0.is_upgraded()
    }

    /// Brings an older release's log to this one's version. That needs only a quorum of log
    /// replicas, since an older member can no longer connect.
    pub(crate) async fn upgrade(&self) {
        while !self.is_upgraded() {
            if self.0.projection.status().state == State::Serving
                && let Err(error) = self.raise_cluster_version(ClusterVersion::OLDEST).await
            {
                tracing::debug!(%error, "the cluster version was not raised");
            }
            tokio::time::sleep(UPGRADE_GAP).await;
        }
    }

    /// As far as this projection has applied.
    pub fn cluster_version(&self) -> Result<ClusterVersion> {
        version_at(&self.0.projection.view().latest())
    }

    /// Tries once to commit the entry that switches a version on.
    pub async fn raise_cluster_version(&self, version: ClusterVersion) -> Result<()> {
        let mut attempts = self.0.projection.attempts(OWN_WAIT_LIMIT);
        let mut txn = attempts.begin(Position::ORIGIN).await.map_err(read_error)?;
        if version_at(&txn)? >= version {
            return Ok(());
        }
        if version_at(&txn)? < ClusterVersion::MENDED {
            self.0.writer.mend_catalog(&mut txn)?;
        }
        if version_at(&txn)? < ClusterVersion::CORRECTED {
            daybook_read_log::claim_earlier_folders(&mut txn, &self.0.options.projections)?;
        }
        txn.put(key::VERSION.to_vec(), vec![version.0]).map_err(write_error)?;
        // So that no transaction or plan of the old version is used past this entry.
        let schema = txn.get(key::SCHEMA)?.map(|found| found.value).unwrap_or_default();
        txn.put(key::SCHEMA.to_vec(), schema).map_err(write_error)?;
        let label = Label { reason: "cluster version", ..Label::default() };
        attempts.finish(&txn, label).await.map(drop).map_err(commit_error)
    }
}
