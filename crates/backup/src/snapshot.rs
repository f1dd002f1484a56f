//! Making a store from one of an archive's snapshots, and checking one.

use std::collections::BTreeMap;
use std::sync::Arc;

use daybook_archive::snapshot::{Found, Listing, Named};
use daybook_archive::{Archive, ArchiveError, Damage};
use daybook_disk::Disk;
use daybook_format::{Position, Time};
use daybook_store::{Options, Progress, Store};
use parking_lot::Mutex;

use crate::BackupError;

/// Each has one request out, and holds about three pieces.
const READERS: usize = 16;
/// The cluster keeps two. Others are on their way out, and may share a damaged file with those.
const TRIES: usize = 3;

/// Fills an empty folder from the newest snapshot that is named by `last`, is whole, and was made from the
/// base at `cut`. Why any other was passed over goes in `doubts`. With `None`, the folder holds an empty store, or none.
pub fn install_newest(
    archive: &Archive,
    (cut, last): (Position, Position),
    disk: &Arc<dyn Disk>,
    doubts: &mut Vec<String>,
) -> Result<Option<Found>, BackupError> {
    let found = archive.snapshots(last).map_err(|error| doubts.push(error.to_string()));
    for found in found.into_iter().flatten().take(TRIES) {
        match found
            .map_err(Into::into)
            .and_then(|it| install(archive, (&it.named, cut), disk).map(|()| it))
        {
            Ok(found) => return Ok(Some(found)),
            Err(error) => doubts.push(error.to_string()),
        }
        let store = Store::open(disk.clone(), Options::default())?;
        store.abandon_import()?;
        while store.merge_step(Time::default())? == Progress::Worked {}
    }
    Ok(None)
}

fn install(
    archive: &Archive,
    (named, cut): (&Named, Position),
    disk: &Arc<dyn Disk>,
) -> Result<(), BackupError> {
    let manifest = archive.manifest(named)?;
    let options = Options { chunk_bytes: manifest.piece_bytes as usize, ..Options::default() };
    let importer = Store::open(disk.clone(), options)?.import(&manifest.layout)?;
    let unfit = || Damage::Unreadable.of(named.file_name());
    (importer.tip() == named.tip).then_some(()).ok_or_else(unfit)?;
    if importer.cut() != cut {
        return Err(BackupError::OtherBase(named.tip.position));
    }
    let files: BTreeMap<_, _> = manifest.files.iter().map(|file| (&file.name, file)).collect();
    share_out(importer.missing(usize::MAX), |chunk| {
        let file = files.get(&chunk.file.to_string()).filter(|file| chunk.offset < file.bytes);
        importer
            .accept(chunk, &archive.piece(&manifest, file.ok_or_else(unfit)?, chunk.offset)?)?;
        while importer.step()? == Progress::Worked {}
        Ok::<_, BackupError>(())
    })?;
    Ok(importer.install()?)
}

/// Reads all of the snapshot that a restore would try first.
pub fn check_newest(archive: &Archive, last: Position) -> Result<Option<Named>, ArchiveError> {
    let Some(Found { named, .. }) = archive.snapshots(last)?.next().transpose()? else {
        return Ok(None);
    };
    let manifest = archive.manifest(&named)?;
    let offsets = |file: &Listing| (0..file.bytes).step_by(manifest.piece_bytes as usize);
    let pieces = manifest.files.iter().flat_map(|file| offsets(file).map(move |at| (file, at)));
    share_out(pieces.collect(), |(file, offset)| archive.piece(&manifest, file, offset).map(drop))?;
    Ok(Some(named))
}

/// Works through `items` on several threads, roughly in order, until the first error.
fn share_out<T: Send, E: Send>(
    items: Vec<T>,
    work: impl Fn(T) -> Result<(), E> + Sync,
) -> Result<(), E> {
    let left = Mutex::new(items.into_iter());
    let drain = || {
        let outcome = std::iter::from_fn(|| left.lock().next()).try_for_each(&work);
        outcome.inspect_err(|_| *left.lock() = Vec::new().into_iter())
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..READERS).map(|_| scope.spawn(drain)).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("reading does not panic"))
    })
}
