//! Restoring an archive that rests on a cut's base.

use std::sync::Arc;
use std::sync::mpsc::sync_channel;

use daybook_archive::{Archive, ArchiveError};
use daybook_disk::Disk;
use daybook_format::protocol::cut::{Cut, LoggedCut};
use daybook_format::{ClusterId, Op, Position, key};
use daybook_proof::PublicKeys;
use daybook_store::{Options, Reader, Store};

use crate::BackupError;

/// Each has one request out, or holds one piece.
const READERS: usize = 16;

/// The archive's cut, if it has one that allows a restore to `position`.
pub(crate) fn cut_for(
    archive: &Archive,
    position: Position,
    signers: &PublicKeys,
) -> Result<Option<LoggedCut>, ArchiveError> {
    let Some(logged @ LoggedCut { cut, entry, .. }) = archive.cut()? else { return Ok(None) };
    if position < cut.position() {
        return Err(ArchiveError::BelowCut { requested: position, cut: cut.position(), entry });
    }
    // That entry alone vouches for the base, and the restore may stop short of it.
    archive.seek_signed(entry, signers).map(|_| Some(logged))
}

/// Replaces whatever the folder's store holds by the base.
pub(crate) fn install(
    archive: &Archive,
    cut: &Cut,
    disk: Arc<dyn Disk>,
) -> Result<(), BackupError> {
    let index = &archive.base_index(cut)?;
    let mut loader = Store::open(disk, Options::default())?.load_base(index.clone())?;
    std::thread::scope(|scope| {
        let start_reader = |first| {
            let ((done, queue), mut own) =
                (sync_channel(0), loader.wanted().skip(first).step_by(READERS));
            let read = |number| archive.base_piece((cut, Some(index)), number);
            scope.spawn(move || own.all(|number| done.send(read(number)).is_ok()));
            queue
        };
        let queues: Vec<_> = (0..READERS).map(start_reader).collect();
        for (_, queue) in loader.wanted().zip(queues.iter().cycle()) {
            loader.take(&queue.recv().expect("a reader goes on")?)?;
        }
        Ok(loader.install()?)
    })
}

/// A key, and what an entry is to do to it.
pub(crate) type OwnedWrite = (Op, &'static [u8], Vec<u8>);

/// What the genesis of `cluster` must write, given a store with every old entry. A cut binds only the
/// cluster that made it, and the restore may have stopped before the horizon got there.
pub(crate) fn writes_of_genesis(
    cut: &Cut,
    cluster: ClusterId,
    store: Arc<dyn Disk>,
) -> Result<Vec<OwnedWrite>, BackupError> {
    let rows = Store::open(store, Options::default())?.view().latest();
    let horizon = key::horizon_value(rows.horizon()).to_vec();
    let mut writes = Vec::new();
    for (key, value) in [(Cut::KEY, cut.value(cluster)), (key::HORIZON, horizon)] {
        match rows.get(key)? {
            Some(old) if old.value == value => {}
            old => writes.push((if old.is_some() { Op::Update } else { Op::Insert }, key, value)),
        }
    }
    Ok(writes)
}
