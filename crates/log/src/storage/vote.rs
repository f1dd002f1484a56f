//! The `vote` file: the cluster, the term and the vote given in it.
//!
//! It holds two copies in separate sectors and is overwritten in place, so it survives a torn
//! write or one damaged sector, and can be changed on a full disk.

use daybook_disk::Disk;
use daybook_format::{ClusterId, Incarnation, LogId, Term};
use serde::{Deserialize, Serialize};

use super::segment::{open_if_present, read_span, sync_folder};
use crate::{LogError, record};

pub const FILE: &str = "vote";
/// Becomes the next `vote`, so that a full disk can replace one that does not open.
const ROOM: &str = "vote.room";
const SLOT_BYTES: usize = 4096;

/// Ordered so that a later state of one replica is greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Vote {
    pub term: Term,
    pub choice: Option<(LogId, Incarnation)>,
}

/// What the file says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ballot {
    pub cluster: ClusterId,
    pub vote: Vote,
    /// Whether this disk has voted for a log that ended with the genesis. A cluster's first
    /// election needs every vote, so a disk that has not came later, as from a bundle.
    pub is_founder: bool,
    /// Whether every open segment of the log is marked as this cluster's, so that any other is not.
    pub is_all_marked: bool,
}

/// The newer intact copy, if there is one.
pub fn load(disk: &dyn Disk) -> Result<Option<Ballot>, LogError> {
    Ok(intact_copies(disk)?.into_iter().max_by_key(|it| (it.vote, it.is_founder)))
}

pub fn intact_copies(disk: &dyn Disk) -> Result<Vec<Ballot>, LogError> {
    let Some(file) = open_if_present(disk, FILE)? else { return Ok(Vec::new()) };
    let mut copies = Vec::new();
    for slot in read_span(&*file, FILE, 0..2 * SLOT_BYTES as u64)?.chunks(SLOT_BYTES) {
        // Before 0.4.0, the record ended with the vote.
        let short = record::decode::<(ClusterId, Vote)>(slot, FILE)?;
        let short = short.map(|(cluster, vote)| Ballot {
            cluster,
            vote,
            is_founder: vote.choice.is_some(),
            is_all_marked: false,
        });
        copies.extend(record::decode(slot, FILE)?.or(short));
    }
    Ok(copies)
}

fn encode(ballot: Ballot) -> Vec<u8> {
    let mut slot = record::encode(&ballot);
    slot.resize(SLOT_BYTES, 0);
    slot.repeat(2)
}

/// Takes the place of a file that does not open, and claims nothing else that it may have said.
pub fn replace(disk: &dyn Disk, cluster: ClusterId, vote: Vote) -> Result<(), LogError> {
    let ballot = Ballot { cluster, vote, is_founder: false, is_all_marked: false };
    let file = disk.overwrite(ROOM, 0, &encode(ballot)).map_err(LogError::io("write", ROOM))?;
    file.sync().map_err(LogError::sync(ROOM))?;
    disk.rename(ROOM, FILE).map_err(LogError::io("rename", ROOM))?;
    sync_folder(disk)
}

/// Takes the room that [`replace`] needs, and returns whether it has that.
pub fn reserve(disk: &dyn Disk) -> bool {
    let size = disk.open(ROOM).and_then(|file| file.size());
    size.is_ok_and(|size| size >= 2 * SLOT_BYTES as u64)
        || disk.overwrite(ROOM, 0, &[0; 2 * SLOT_BYTES]).and_then(|file| file.sync()).is_ok()
}

pub fn save(disk: &dyn Disk, ballot: Ballot) -> Result<(), LogError> {
    let existing = open_if_present(disk, FILE)?;
    let is_new = existing.is_none();
    let file =
        existing.map_or_else(|| disk.create(FILE), Ok).map_err(LogError::io("create", FILE))?;
    if is_new {
        sync_folder(disk)?;
    }
    file.write_at(0, &encode(ballot)).map_err(LogError::io("write", FILE))?;
    file.sync().map_err(LogError::sync(FILE))
}
