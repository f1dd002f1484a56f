//! The `torn` file, which remembers that a start dropped a bad end of the log.
//!
//! A torn write and damage to an acknowledged one look the same, and the next append overwrites
//! both. Consensus needs no such file, since the replica is unconfirmed either way. It only stops an
//! operator from vouching for the disk unawares.
//!
//! The file holds an incarnation that began after the drop. A leader names that only after all that
//! it had sent before, so a log that has the naming has caught up.

use daybook_disk::{Disk, is_damage};
use daybook_format::{Incarnation, LogId};

use super::Storage;
use super::segment::sync_folder;
use crate::{LogError, record};

const FILE: &str = "torn";

/// What an earlier start noted. It has no incarnation if the file is damaged.
#[derive(Clone, Copy, Debug)]
pub struct Tear(Option<Incarnation>);

impl Tear {
    pub fn load(disk: &dyn Disk) -> Result<Option<Self>, LogError> {
        match disk.read(FILE) {
            Ok(None) => Ok(None),
            Ok(Some(bytes)) => Ok(Some(Self(record::decode(&bytes, FILE).ok().flatten()))),
            Err(error) if is_damage(&error) => Ok(Some(Self(None))),
            Err(error) => Err(LogError::io("read", FILE)(error)),
        }
    }

    /// Notes it until the log names `incarnation`. A full disk must still start, so it goes without.
    pub fn save(disk: &dyn Disk, incarnation: Incarnation) -> Result<Self, LogError> {
        let written = disk.overwrite(FILE, 0, &record::encode(&incarnation));
        match written.map_err(LogError::io("write", FILE)) {
            Err(error) if error.is_disk_full() => {}
            file => file?.sync().map_err(LogError::sync(FILE))?,
        }
        sync_folder(disk).map(|()| Self(Some(incarnation)))
    }

    /// A file that stays behind can only cause a needless refusal.
    pub fn remove(disk: &dyn Disk) {
        _ = disk.remove(FILE);
    }

    /// Whether replica `id` has yet to catch up with a leader.
    pub fn is_open(self, id: LogId, storage: &Storage) -> bool {
        let named_at = self.0.and_then(|it| storage.incarnations.first_named(id, it));
        named_at.is_none_or(|at| at > storage.durable().position)
    }
}
