//! Copying a store's files to the archive, a piece at a time.

use std::collections::BTreeMap;

use daybook_format::Position;
use daybook_format::probe::planted;

use super::manifest::{Listing, Manifest, Piece};
use super::piece::Sealed;
use super::register::{Attempt, Named, Series};
use super::{Export, Rows};
use crate::{ArchiveError, Keyring, Objects};

pub struct Publishing<E> {
    attempt: Attempt,
    series: Series,
    piece_bytes: u32,
    /// The store's files must first reach this position.
    floor: Position,
    /// The manifest lists every file, with the pieces that have been read back.
    begun: Option<(E, Manifest)>,
}

impl<E: Export> Publishing<E> {
    pub fn new(attempt: Attempt, series: Series, piece_bytes: u32, floor: Position) -> Self {
        Self { attempt, series, piece_bytes, floor, begun: None }
    }

    pub fn is_ready(&self, rows: &impl Rows<Export = E>) -> bool {
        self.begun.is_some() || rows.export().tip().position >= self.floor
    }

    /// Stores one more piece, or at last the manifest. After an error it may be called again.
    pub async fn step(
        &mut self,
        objects: &impl Objects,
        keys: &Keyring,
        rows: &impl Rows<Export = E>,
    ) -> Result<Option<Named>, ArchiveError> {
        let generation = self.attempt.generation;
        let Some((export, manifest)) = &mut self.begun else {
            let base = match &self.attempt.base {
                Some(base) => Some(Manifest::read(objects, keys, base).await?),
                None => None,
            };
            let export = Some(rows.export()).filter(|it| it.tip().position >= self.floor);
            self.begun = export.map(|export| self.begin(export, base));
            return Ok(None);
        };
        let size = u64::from(self.piece_bytes);
        let stored = |file: &Listing| file.pieces.len() as u64 * size;
        let Some(number) = manifest.files.iter().position(|it| stored(it) < it.bytes) else {
            return manifest.store(objects, keys, generation).await.map(Some);
        };
        let file = &mut manifest.files[number];
        let (offset, length) = (stored(file), size.min(file.bytes - stored(file)));
        let attempt = (self.series, if planted("names-reused") { 0 } else { generation });
        let sealed = Sealed::new(&export.read(number, offset, length as u32)?, keys, attempt)?;
        let piece = Piece { generation, hash: sealed.hash };
        sealed.store(objects, &piece.name(self.series)).await?;
        file.pieces.push(piece);
        Ok(None)
    }

    fn begin(&self, export: E, base: Option<Manifest>) -> (E, Manifest) {
        let Self { series, piece_bytes, .. } = *self;
        let base = base.into_iter().filter(|it| it.piece_bytes == piece_bytes);
        let mut published: BTreeMap<_, _> =
            base.flat_map(|it| it.files).map(|it| ((it.name, it.bytes), it.pieces)).collect();
        let list = |file: (String, u64)| {
            let pieces = published.remove(&file).unwrap_or_default();
            Listing { name: file.0, bytes: file.1, pieces }
        };
        let files = export.files().into_iter().map(list).collect();
        let (tip, layout) = (export.tip(), export.layout().into());
        (export, Manifest { series, tip, piece_bytes, layout, files })
    }
}
