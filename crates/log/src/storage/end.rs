//! A lone replica's `end` file: how far its segments have been synced.
//!
//! A segment that has lost its last frames looks like a shorter log. No peer can say otherwise, nor
//! after a reboot can the marker. This is written after each sync of a segment, so it never claims too
//! much. It is synced in the background once the log is idle, so a power cut may leave it a little behind.

use daybook_disk::Disk;
use daybook_format::{ClusterId, Position};

use super::segment::sync_folder;
use crate::{LogError, record};

const FILE: &str = "end";

/// The origin, unless the file is sound and this cluster's.
pub fn load(disk: &dyn Disk, cluster: ClusterId) -> Result<Position, LogError> {
    let bytes = disk.read_unless_damaged(FILE).map_err(LogError::io("read", FILE))?;
    let found = record::decode::<(ClusterId, Position)>(&bytes, FILE)?;
    Ok(found.filter(|it| it.0 == cluster).map_or(Position::ORIGIN, |it| it.1))
}

/// A full disk that has no room for it goes without.
pub fn save(disk: &dyn Disk, end: (ClusterId, Position)) -> Result<(), LogError> {
    match disk.overwrite(FILE, 0, &record::encode(&end)).map_err(LogError::io("write", FILE)) {
        Err(error) if !error.is_disk_full() => Err(error),
        _ => Ok(()),
    }
}

/// One that does not open is left to the next save.
pub fn sync(disk: &dyn Disk) -> Result<(), LogError> {
    let Ok(file) = disk.open(FILE) else { return Ok(()) };
    file.sync().map_err(LogError::sync(FILE))?;
    sync_folder(disk)
}
