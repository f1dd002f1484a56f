//! The keys that open a cluster's backups and archives.

use daybook_archive::Keyring;
use daybook_cluster::{Config, Home, KeyFile, Peer};

use crate::BackupError;

/// Those that `keys/operator/` has, with that of the backups first.
pub fn operators_keys(home: &Home) -> Result<Keyring, BackupError> {
    let mut keys = Keyring::default();
    if home.key_path(Peer::Operator, KeyFile::Checkpoint).exists() {
        let seed = home.secret(Peer::Operator, KeyFile::Checkpoint)?.expose();
        keys = Keyring::of_backups(seed).and(Keyring::of_archives(seed));
    }
    Ok(keys.and(archive_keys(home)?.unwrap_or_default()))
}

/// The key of this very cluster's backups.
pub(crate) fn backup_keys(home: &Home, config: &Config) -> Result<Keyring, BackupError> {
    let seed = home.secret(Peer::Operator, KeyFile::Checkpoint)?;
    let other =
        || BackupError::OtherCheckpointKey(home.key_path(Peer::Operator, KeyFile::Checkpoint));
    let is_own = seed.public_key() == config.checkpoint_key;
    is_own.then(|| Keyring::of_backups(seed.expose())).ok_or_else(other)
}

/// The archives' keys, the newest first. The first of all is derived, so every copy of the
/// operator's folder has it, even one that lacks the file.
pub(crate) fn writing_keys(home: &Home) -> Result<Keyring, BackupError> {
    let seed = home.secret(Peer::Operator, KeyFile::Checkpoint)?;
    Ok(archive_keys(home)?.unwrap_or_else(|| Keyring::of_archives(seed.expose())))
}

/// The same, but empty until `rotate-key` has put one in front. Only that command makes sure that
/// the off-site copy has a key which is not derived.
pub(crate) fn rotated_keys(home: &Home) -> Result<Keyring, BackupError> {
    Ok(archive_keys(home)?.filter(|it| it.ids().count() > 1).unwrap_or_default())
}

/// `None` until `archive set` has saved them.
pub(crate) fn archive_keys(home: &Home) -> Result<Option<Keyring>, BackupError> {
    let path = home.key_path(Peer::Operator, KeyFile::Archive);
    if !path.exists() {
        return Ok(None);
    }
    let keys = Keyring::parse(&home.key_text(Peer::Operator, KeyFile::Archive)?);
    keys.map(Some).ok_or(BackupError::BadArchiveKey(path))
}
