//! Finding snapshots in an archive, with no cluster to ask. Only the archived log can name one.

use bytes::Bytes;
use daybook_format::{Entry, Position, Tip};
use daybook_proof::Entries;

use super::manifest::{Listing, Manifest, ManifestName};
use super::register::{Named, Register};
use crate::{Archive, ArchiveError, Objects, blocking};

#[derive(Clone, Copy, Debug)]
pub struct Found {
    pub named: Named,
    /// The log up to here names it. It was read out of order, so check this against the whole chain.
    pub naming: Tip,
}

impl<O: Objects + Sync> Archive<O> {
    /// The snapshots that the entries up to `last` name, newest first. Their files may be gone.
    ///
    /// One that is named only later will not do. It was compared from a later horizon.
    pub fn snapshots(
        &self,
        last: Position,
    ) -> Result<impl Iterator<Item = Result<Found, ArchiveError>>, ArchiveError> {
        let names = blocking(ManifestName::list(self.objects()))?.into_iter().rev();
        Ok(names.filter_map(move |name| self.find(&name, last).transpose()))
    }

    /// Reads on from the snapshot's position, until its attempt has ended one way or the other.
    fn find(&self, name: &ManifestName, last: Position) -> Result<Option<Found>, ArchiveError> {
        let mut after = name.position;
        while after < last {
            let stretch =
                self.read(after, last).map_err(ArchiveError::failed("read", "the log"))?;
            let entries = stretch.entries.entries().flat_map(|it| it.and_then(Entry::decode));
            let registers = entries
                .flat_map(|entry| entry.body.writes())
                .filter(|write| write.key.starts_with(Register::KEY_PREFIX))
                .filter_map(|write| Register::decode(write.value, self.cluster()));
            for register in registers.filter(|it| it.series == name.series) {
                let is_under_way =
                    register.attempt.is_some_and(|it| it.generation == name.generation);
                if !is_under_way {
                    let named = register.kept().find(|it| it.file_name() == name.file);
                    return Ok(named.map(|named| Found { named, naming: stretch.after }));
                }
            }
            after = stretch.after.position;
        }
        Ok(None)
    }

    pub fn manifest(&self, named: &Named) -> Result<Manifest, ArchiveError> {
        blocking(Manifest::read(self.objects(), self.keys(), named))
    }

    /// See [`Manifest::read_piece`].
    pub fn piece(&self, of: &Manifest, file: &Listing, offset: u64) -> Result<Bytes, ArchiveError> {
        blocking(of.read_piece(self.objects(), self.keys(), file, offset))
    }
}
