//! The keys that open a cluster's backups and archives.

use daybook_archive::Keyring;
use daybook_cluster::{Home, KeyFile, Peer};

use crate::BackupError;

/// Those that `keys/operator/` has, with that of the backups first.
pub fn operators_keys(home: &Home) -> Result<Keyring, BackupError> {
    if !home.key_path(Peer::Operator, KeyFile::Checkpoint).exists() {
        return Ok(Keyring::default());
    }
    Ok(Keyring::of_backups(home.secret(Peer::Operator, KeyFile::Checkpoint)?.expose()))
}
