//! What a snapshot consists of, and what its files are called.
//!
//! Each name has the generation of the attempt that wrote it. No later attempt writes that name,
//! though it may list it.

use bytes::Bytes;
use daybook_format::probe::planted;
use daybook_format::{Hash, Position, Tip};
use serde::{Deserialize, Serialize};

use super::piece::{self, Sealed};
use super::register::{Named, Series};
use crate::file::File;
use crate::{ArchiveError, Damage, Keyring, Objects};

pub(crate) const MANIFEST_PREFIX: &str = "snapshots/";
pub(crate) const PIECE_PREFIX: &str = "store/";

pub(crate) fn is_of_snapshot(name: &str) -> bool {
    name.starts_with(MANIFEST_PREFIX) || name.starts_with(PIECE_PREFIX)
}

/// Whether it is exactly a manifest's or a piece's.
pub(crate) fn is_own_name(name: &str) -> bool {
    let piece = name.strip_prefix(PIECE_PREFIX).and_then(|it| it.split_once('-'));
    piece.and_then(|it| generation_in_name(it.1)).is_some()
        || ManifestName::parse(name.into()).is_some()
}

impl Series {
    pub(super) fn piece_prefix(self) -> String {
        format!("{PIECE_PREFIX}{self}-")
    }

    /// What the names of one attempt's pieces start with.
    pub(super) fn attempt_prefix(self, generation: u64) -> String {
        format!("{}{generation:020}-", self.piece_prefix())
    }
}

impl Named {
    /// The position comes first, so that a restore can choose among them unread.
    pub fn file_name(&self) -> String {
        let Self { series, generation, tip, hash, .. } = self;
        format!("{MANIFEST_PREFIX}{:020}-{series}-{generation:020}-{hash}", tip.position.get())
    }
}

/// What a listed name says of a manifest.
pub struct ManifestName {
    pub file: String,
    pub position: Position,
    pub series: Series,
    pub generation: u64,
}

impl ManifestName {
    /// Of every series, oldest first.
    pub async fn list(objects: &impl Objects) -> Result<Vec<Self>, ArchiveError> {
        // A listing that starts after a folder's own name may pass over all that is in it.
        let listed =
            objects.list(MANIFEST_PREFIX, &format!("{MANIFEST_PREFIX}0"), usize::MAX).await?;
        Ok(listed.into_iter().filter_map(|file| Self::parse(file.name)).collect())
    }

    fn parse(file: String) -> Option<Self> {
        let mut fields = file.strip_prefix(MANIFEST_PREFIX)?.splitn(3, '-');
        let position = Position::new(number_in_name(fields.next()?)?);
        let series = Series(hex::FromHex::from_hex(fields.next()?).ok()?);
        let generation = generation_in_name(fields.next()?)?;
        Some(Self { file, position, series, generation })
    }
}

fn number_in_name(field: &str) -> Option<u64> {
    field.parse().ok().filter(|number| format!("{number:020}") == field)
}

/// From the end of a manifest's or a piece's name. Any other, such as a copy's, has none.
pub(super) fn generation_in_name(end: &str) -> Option<u64> {
    let (generation, hash) = end.split_once('-')?;
    <[u8; 32] as hex::FromHex>::from_hex(hash).ok().and(number_in_name(generation))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub generation: u64,
    pub hash: Hash,
}

impl Piece {
    pub fn name(&self, series: Series) -> String {
        let generation = if planted("names-reused") { 0 } else { self.generation };
        format!("{}{}", series.attempt_prefix(generation), self.hash)
    }
}

/// One of the store's files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub name: String,
    pub bytes: u64,
    pub(super) pieces: Vec<Piece>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub(super) series: Series,
    pub tip: Tip,
    /// The size of every piece but a file's last.
    pub piece_bytes: u32,
    /// See [`super::Export::layout`].
    pub layout: Vec<u8>,
    pub files: Vec<Listing>,
}

impl Manifest {
    pub async fn read(
        objects: &impl Objects,
        keys: &Keyring,
        named: &Named,
    ) -> Result<Self, ArchiveError> {
        Self::open(piece::fetch(objects, &named.file_name(), named.hash).await?, keys, named)
    }

    pub(super) fn open(file: File, keys: &Keyring, named: &Named) -> Result<Self, ArchiveError> {
        let manifest = postcard::from_bytes::<Self>(&piece::open(&file, keys)?).ok();
        let fits = |it: &Self| (it.series, it.tip) == (named.series, named.tip) && it.is_whole();
        manifest.filter(fits).ok_or_else(|| Damage::Unreadable.of(file.name))
    }

    fn is_whole(&self) -> bool {
        let is_whole = |file: &Listing| {
            file.bytes.div_ceil(self.piece_bytes.into()) == file.pieces.len() as u64
        };
        self.piece_bytes > 0 && self.files.iter().all(is_whole)
    }

    pub(super) async fn store(
        &self,
        objects: &impl Objects,
        keys: &Keyring,
        generation: u64,
    ) -> Result<Named, ArchiveError> {
        let plain = postcard::to_stdvec(self).expect("a vector takes any value");
        let sealed = Sealed::new(&plain, keys, (self.series, generation))?;
        let bytes = self.files.iter().map(|file| file.bytes).sum();
        let named =
            Named { series: self.series, generation, tip: self.tip, hash: sealed.hash, bytes };
        sealed.store(objects, &named.file_name()).await.map(|()| named)
    }

    pub(super) fn pieces(&self) -> impl Iterator<Item = Piece> {
        self.files.iter().flat_map(|file| &file.pieces).copied()
    }

    pub fn piece_names(&self) -> impl Iterator<Item = String> {
        self.pieces().map(|piece| piece.name(self.series))
    }

    /// The piece of `file` that holds the byte at `offset`, which must be in it.
    pub async fn read_piece(
        &self,
        objects: &impl Objects,
        keys: &Keyring,
        file: &Listing,
        offset: u64,
    ) -> Result<Bytes, ArchiveError> {
        self.open_piece(self.fetch_piece(objects, file, offset).await?, keys, file, offset)
    }

    pub(super) fn piece_at(&self, file: &Listing, offset: u64) -> Piece {
        file.pieces[(offset / u64::from(self.piece_bytes)) as usize]
    }

    pub(super) async fn fetch_piece(
        &self,
        objects: &impl Objects,
        file: &Listing,
        offset: u64,
    ) -> Result<File, ArchiveError> {
        let piece = self.piece_at(file, offset);
        piece::fetch(objects, &piece.name(self.series), piece.hash).await
    }

    pub(super) fn open_piece(
        &self,
        stored: File,
        keys: &Keyring,
        file: &Listing,
        offset: u64,
    ) -> Result<Bytes, ArchiveError> {
        let size = u64::from(self.piece_bytes);
        let left = file.bytes - offset / size * size;
        let plain =
            Some(piece::open(&stored, keys)?).filter(|it| it.len() as u64 == left.min(size));
        plain.ok_or_else(|| Damage::Unreadable.of(stored.name))
    }
}
