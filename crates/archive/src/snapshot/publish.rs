//! Copying a store's files to the archive, a few pieces at a time.

use std::collections::BTreeMap;

use daybook_format::Position;
use daybook_format::probe::planted;

use super::manifest::{Listing, Manifest, Piece, generation_in_name};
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

    /// Stores some more pieces, or at last the manifest. After an error it may be called again.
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
        let size = self.piece_bytes as usize;
        let lacking = manifest.files.iter().enumerate().flat_map(|(number, file)| {
            let offsets = (0..file.bytes).step_by(size).skip(file.pieces.len());
            offsets.map(move |offset| (number, offset, (file.bytes - offset).min(size as u64)))
        });
        let attempt = (self.series, if planted("names-reused") { 0 } else { generation });
        let mut group = Vec::new();
        for (number, offset, length) in lacking.take(objects.width()) {
            let sealed = Sealed::new(&export.read(number, offset, length as u32)?, keys, attempt)?;
            group.push((number, Piece { generation, hash: sealed.hash }, sealed));
        }
        if group.is_empty() {
            return manifest.store(objects, keys, generation).await.map(Some);
        }
        let storing = objects.at_once(&group, async |objects, (_, piece, sealed)| {
            sealed.store(objects, &piece.name(attempt.0)).await
        });
        for (outcome, (number, piece, _)) in storing.await.into_iter().zip(&group) {
            outcome?;
            manifest.files[*number].pieces.push(*piece);
        }
        Ok(None)
    }

    /// Deletes the pieces of an attempt that will never be offered. They may be taking the log's
    /// room, and a sweep waits until the log has been archived.
    pub async fn take_back(&self, objects: &impl Objects) -> Result<(), ArchiveError> {
        let (prefix, own) =
            (self.series.piece_prefix(), self.series.attempt_prefix(self.attempt.generation));
        let listed = objects.list(&own, &own, usize::MAX).await?.into_iter().map(|it| it.name);
        let is_own = |name: &String| {
            name.strip_prefix(&prefix).and_then(generation_in_name) == Some(self.attempt.generation)
        };
        objects.delete(&Vec::from_iter(listed.filter(is_own))).await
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
