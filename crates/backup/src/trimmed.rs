//! A stopped log replica's folder, together with the archives that have its oldest entries.

use std::path::Path;
use std::sync::Arc;

use daybook_archive::tail::{Access, Shelves, Watch};
use daybook_archive::{ArchiveError, Keyring, Place, Settings};
use daybook_disk::Disk;
use daybook_evidence::LogFolder;
use daybook_format::Position;
use daybook_proof::{Entries, EntriesError};

struct WithKeys(Keyring);

impl Access for WithKeys {
    type Objects = Place;

    fn open(&self, url: &str) -> Result<Place, ArchiveError> {
        Place::open(Path::new(url))
    }

    fn keys(&self, _: &Settings) -> Option<Keyring> {
        Some(self.0.clone())
    }
}

/// Has `folder`, which is on `disk`, read from the archives that it names, or else from `other`.
/// It fails if none gives the first entry.
pub fn add_archives(
    folder: &mut LogFolder,
    disk: &dyn Disk,
    keys: Keyring,
    other: Option<&Path>,
) -> Result<(), EntriesError> {
    let Some((cluster, floor)) = folder.trimmed() else { return Ok(()) };
    let shelves = Shelves::new(WithKeys(keys), cluster, None, 0);
    let mut watch = Watch::load(disk, cluster, Some(floor));
    for settings in watch.settings.iter_mut().chain(&mut watch.parent) {
        settings.places.extend(other.map(|path| path.display().to_string()));
    }
    shelves.follow(&watch);
    folder.read_from(Arc::new(shelves));
    folder.read(Position::ORIGIN, Position::ORIGIN.next()).map(drop)
}
