//! Reading and raising the [`ClusterVersion`], which the log holds as one key.

use daybook_format::protocol::OWN_WAIT_LIMIT;
use daybook_format::{ClusterVersion, Label, Position, key};
use daybook_store::Reader;
use daybook_value::{Result, SqlError};
use daybook_write::{commit_error, read_error, write_error};

use crate::Engine;

/// The version in force at a reader's position.
pub(crate) fn version_at(reader: &dyn Reader) -> Result<ClusterVersion> {
    let Some(found) = reader.get(key::VERSION)? else { return Ok(ClusterVersion::FIRST) };
    ClusterVersion::decode(&found.value).map_err(|error| SqlError::internal(error.to_string()))
}

impl Engine {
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
        txn.put(key::VERSION.to_vec(), vec![version.0]).map_err(write_error)?;
        // So that no transaction or plan of the old version is used past this entry.
        let schema = txn.get(key::SCHEMA)?.map(|found| found.value).unwrap_or_default();
        txn.put(key::SCHEMA.to_vec(), schema).map_err(write_error)?;
        let label = Label { reason: "cluster version", ..Label::default() };
        attempts.finish(&txn, label).await.map(drop).map_err(commit_error)
    }
}
