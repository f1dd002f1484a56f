//! The floor's two files.
//!
//! They are alike, and are overwritten in place, one after the other. So the floor survives a torn
//! write or a lost file, and can rise on a full disk, which is when that matters most. Their
//! room is taken beforehand, under other names.

use std::sync::Arc;

use bytes::Bytes;
use daybook_disk::{Disk, File, is_damage};
use daybook_format::probe::planted;
use daybook_format::{ClusterId, Position, Tip};
use serde::{Deserialize, Serialize};

use crate::storage::sealed::Summary;
use crate::storage::segment::{open_if_present, read_span, remove_if_present, sync_folder};
use crate::{LogError, Sizes, record};

pub const FILES: [&str; 2] = ["floor", "floor-copy"];
const ROOMS: [&str; 2] = ["floor.room", "floor-copy.room"];
const ROOM_BYTES: usize = 128 << 10;

/// All that a replica keeps of the entries that it leaves to the archives. They are committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    pub(super) cluster: ClusterId,
    summary: Summary,
    /// The summary's, which it does not encode.
    geneses: Vec<Position>,
    /// Says where the archives are. The log only carries it.
    pub note: Bytes,
}

impl Floor {
    pub(crate) fn new(cluster: ClusterId, mut summary: Summary, note: Bytes) -> Self {
        Self { cluster, geneses: std::mem::take(&mut summary.incarnations.geneses), summary, note }
    }

    pub fn tip(&self) -> Tip {
        self.summary.tip
    }

    pub(crate) fn summary(&self) -> Summary {
        let mut summary = self.summary.clone();
        let named = &mut summary.incarnations;
        // A footer from before 0.4.0 gave it none. Only the last counts, which is its cluster's own.
        named.geneses = match self.geneses.is_empty() {
            true => Vec::from_iter(named.founded_at(self.cluster)),
            false => self.geneses.clone(),
        };
        summary
    }

    /// The higher intact copy. Another cluster's is none, so what lies below it counts as lost. One
    /// that is too damaged to open is an error only if it may be the only one.
    pub(crate) fn load(
        disk: &dyn Disk,
        cluster: Option<ClusterId>,
    ) -> Result<Option<Self>, LogError> {
        let (mut copies, mut unopened) = (Vec::<Self>::new(), None);
        for name in FILES {
            let file = match open_if_present(disk, name) {
                Err(error) if matches!(&error, LogError::Io { source, .. } if is_damage(source)) => {
                    unopened = Some(error);
                    continue;
                }
                file => file?,
            };
            let Some(file) = file else { continue };
            let size = file.size().map_err(LogError::io("read", name))?;
            copies.extend(record::decode(&read_span(&*file, name, 0..size)?, name)?);
        }
        copies.retain(|floor| cluster.is_none_or(|id| floor.cluster == id));
        let highest = copies.into_iter().max_by_key(|floor| floor.tip().position);
        unopened.filter(|_| highest.is_none()).map_or(Ok(highest), Err)
    }

    /// Takes the room of a first floor, unless that has been done. It may run beside the replica.
    pub fn reserve(disk: &dyn Disk) -> std::io::Result<()> {
        let names = disk.list()?;
        let is_new = |(name, room): &(&str, &str)| !names.iter().any(|it| it == name || it == room);
        let mut rooms = FILES.into_iter().zip(ROOMS).filter(is_new);
        rooms.try_for_each(|(_, room)| disk.replace(room, &vec![0; ROOM_BYTES]))
    }

    /// A full disk may have to make do with one copy, until it has been trimmed.
    pub(crate) fn save(&self, disk: &dyn Disk, sizes: &Sizes) -> Result<(), LogError> {
        let size = |name| disk.open(name).and_then(|file| file.size()).unwrap_or(0);
        for (name, room) in FILES.into_iter().zip(ROOMS).filter(|it| size(it.1) > 0) {
            match open_if_present(disk, name) {
                Ok(None) => disk.rename(room, name).map_err(LogError::io("rename", room))?,
                _ => remove_if_present(disk, room)?,
            }
        }
        let (bytes, mut names) = (record::encode(self), FILES);
        let sync = |name, file: Arc<dyn File>| match planted("trim-floor-not-synced") {
            true => Ok(()),
            false => file.sync().map_err(LogError::sync(name)),
        };
        let write = |name| {
            sync(name, disk.overwrite(name, 0, &bytes).map_err(LogError::io("write", name))?)
        };
        // Padding only takes room for a later floor, so a file that refuses it stays as it is.
        let padded = bytes.len().next_multiple_of(sizes.block_bytes) as u64;
        let pad = |name| {
            let file = disk.open(name).ok()?;
            let size = file.size().ok().filter(|&size| size < padded)?;
            file.write_at(size, &vec![0; (padded - size) as usize]).ok()?;
            Some(sync(name, file))
        };
        names.sort_by_key(|name| size(name) < bytes.len() as u64);
        write(names[0])?;
        match write(names[1]).and_then(|()| names.into_iter().filter_map(pad).collect()) {
            Err(error) if !error.is_disk_full() => Err(error),
            Ok(()) | Err(_) => sync_folder(disk),
        }
    }
}

#[cfg(test)]
mod tests {
    use daybook_disk::SimDisk;

    use super::*;

    #[test]
    fn no_write_errors_lose_the_floor_even_with_a_power_cut() {
        let floor = Floor::new(ClusterId([7; 16]), Summary::default(), "note".into());
        for (errors, cut) in (0..256).flat_map(|errors| (0..32).map(move |cut| (errors, cut))) {
            let disk = SimDisk::new(errors * 32 + cut);
            floor.save(&disk, &Sizes::tiny()).unwrap();
            disk.fail_writes(errors);
            disk.crash_after(cut);
            _ = floor.save(&disk, &Sizes::tiny());
            disk.lose_power();
            let left = Floor::load(&disk, None).unwrap();
            assert_eq!(left.as_ref(), Some(&floor), "errors {errors:b}, cut after {cut}");
        }
    }
}
