//! Whether the key of a backup is one that `rotate-key` has retired.

use daybook_archive::{KeyId, Keyring, Settings};
use daybook_cluster::Home;

use crate::keys::archive_keys;
use crate::{Archiving, BackupError};

/// Why a key may be a retired one.
#[derive(Clone, Debug, thiserror::Error)]
pub enum RetiredKey {
    #[error(
        "the cluster's newest key is {0}, which keys/operator/archive.key here lacks. Copy that file \
         from where `archive rotate-key` was run. If it is lost, parts under that key cannot be \
         restored, so back up to a new place"
    )]
    Lacked(KeyId),

    #[error(
        "keys/operator/archive.key here has key {0}, which this restored cluster does not know. If it \
         was restored from before `archive rotate-key`, run `daybook archive set`, which confirms that \
         key. If the file is another cluster's, remove it"
    )]
    Unconfirmed(KeyId),

    #[error(
        "no node could say which key is the newest. Start a projection, or see `daybook status`"
    )]
    Unknown,
}

/// What a cluster says of its keys.
pub(crate) enum Named {
    /// The archives' settings, if it or an ancestor has had any.
    Surely(Option<Settings>),
    Unknown,
}

impl Named {
    pub fn key_ids(&self) -> Option<Vec<KeyId>> {
        let Self::Surely(settings) = self else { return None };
        Some(settings.iter().flat_map(|it| it.key_ids.clone()).collect())
    }

    pub fn rotated(&self) -> Option<KeyId> {
        if let Self::Surely(Some(settings)) = self { settings.rotated_key() } else { None }
    }

    /// Why the first of `keys` may be retired. `home` is the operator's folder.
    pub fn doubt_of(&self, keys: &Keyring, home: &Home) -> Result<Option<RetiredKey>, BackupError> {
        let Some(known) = self.key_ids() else { return Ok(Some(RetiredKey::Unknown)) };
        if let Some(newest) = self.rotated().filter(|&it| keys.ids().next() != Some(it)) {
            return Ok(Some(RetiredKey::Lacked(newest)));
        }
        // Only a restore can make a cluster forget a rotation. Any other has the last word.
        let rotated_here = archive_keys(home)?.filter(|it| it.ids().count() > 1);
        match rotated_here.and_then(|it| it.ids().next()).filter(|it| !known.contains(it)) {
            Some(key) if may_be_restored(home)? => Ok(Some(RetiredKey::Unconfirmed(key))),
            _ => Ok(None),
        }
    }
}

pub(crate) fn may_be_restored(home: &Home) -> Result<bool, BackupError> {
    Archiving::open(home)?.may_be_restored()
}
