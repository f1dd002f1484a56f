//! Checking what another projection has published, as the archive gives it back.

use std::collections::BTreeMap;
use std::mem;

use daybook_format::probe::planted;

use super::manifest::{Listing, Manifest, Piece};
use super::pages::PieceList;
use super::register::Named;
use super::{Rows, Verdict, piece};
use crate::{ArchiveError, Keyring, Log, Objects, Writer};

enum Stage<C> {
    Offered,
    /// The snapshot, its base, and the pieces that the archive has listed so far.
    Listing(Box<(Manifest, Option<Manifest>)>, PieceList),
    /// The snapshot, its base, and the pieces that are still to be read.
    Reading(Box<(Manifest, Option<Manifest>)>, Vec<Piece>),
    Comparing(C),
}

pub struct Confirming<C> {
    pub offer: Named,
    base: Option<Named>,
    stage: Stage<C>,
}

impl<C> Confirming<C> {
    pub fn new(offer: Named, base: Option<Named>) -> Self {
        Self { offer, base, stage: Stage::Offered }
    }

    /// Does a piece of the work. After an error it may be called again, unless it
    /// [is comparing](Self::is_comparing).
    pub async fn step(
        &mut self,
        writer: &Writer<'_, impl Objects, impl Log>,
        rows: &impl Rows<Comparison = C>,
    ) -> Result<Option<Verdict>, ArchiveError> {
        match &mut self.stage {
            Stage::Offered => return self.begin(writer).await,
            Stage::Listing(_, list) => {
                if list.step(writer.objects).await?
                    && let Stage::Listing(manifests, list) =
                        mem::replace(&mut self.stage, Stage::Offered)
                {
                    let unread = self.pieces_to_read(&manifests.0, &list, writer.keys);
                    self.stage = Stage::Reading(manifests, unread);
                }
            }
            Stage::Reading(_, unread) if !unread.is_empty() => {
                let (series, keys) = (self.offer.series, writer.keys);
                let group = &unread[unread.len().saturating_sub(writer.objects.width())..];
                let reading = writer.objects.at_once(group, async |objects, it| {
                    piece::open(&piece::fetch(objects, &it.name(series), it.hash).await?, keys)
                        .map(drop)
                });
                for outcome in reading.await.into_iter().rev() {
                    outcome?;
                    unread.pop();
                }
            }
            Stage::Reading(..) if planted("snapshot-not-compared") => {
                return Ok(Some(Verdict::Same));
            }
            Stage::Reading(manifests, _) => {
                self.stage = Stage::Comparing(rows.compare(&manifests.0, manifests.1.as_ref())?);
            }
            Stage::Comparing(comparison) => return rows.step(comparison).await,
        }
        Ok(None)
    }

    pub fn is_comparing(&self) -> bool {
        matches!(self.stage, Stage::Comparing(_))
    }

    async fn begin(
        &mut self,
        writer: &Writer<'_, impl Objects, impl Log>,
    ) -> Result<Option<Verdict>, ArchiveError> {
        let unsound = |why: &str| Ok(Some(Verdict::Unsound(why.into())));
        match writer.check_history(self.offer.tip).await {
            Err(ArchiveError::OtherHistory(_)) => return unsound("it is of another history"),
            checked => checked?,
        }
        let manifest = Manifest::read(writer.objects, writer.keys, &self.offer).await?;
        let base = match &self.base {
            Some(base) => Some(Manifest::read(writer.objects, writer.keys, base).await?),
            None => None,
        };
        let base = base.filter(|it| it.piece_bytes == manifest.piece_bytes);
        let is_new = |piece: &Piece| piece.generation == self.offer.generation;
        // The comparison passes over the base's files by their names.
        let old: BTreeMap<_, _> =
            base.iter().flat_map(|it| &it.files).map(|it| (&it.name, it)).collect();
        let is_allowed = |file: &Listing| match old.get(&file.name) {
            Some(&old) => old == file,
            None => file.pieces.iter().all(is_new),
        };
        if !manifest.files.iter().all(is_allowed) {
            return unsound("it lists files that are neither new nor its base's");
        }
        self.stage = Stage::Listing(Box::new((manifest, base)), PieceList::new(self.offer.series));
        Ok(None)
    }

    /// An old piece was read when it was new. If it is not listed whole now, it may have been lost.
    fn pieces_to_read(&self, manifest: &Manifest, list: &PieceList, keys: &Keyring) -> Vec<Piece> {
        let (full, mut unread) = (u64::from(manifest.piece_bytes), Vec::new());
        for file in &manifest.files {
            for (place, piece) in (0..).zip(&file.pieces) {
                let plain = file.bytes.saturating_sub(place * full).min(full) as usize;
                let due = piece::stored_bytes(plain, keys, (manifest.series, piece.generation));
                let is_listed =
                    list.sizes.get(&piece.name(manifest.series)).is_some_and(|&it| Some(it) == due)
                        || planted("old-pieces-assumed");
                unread.extend(
                    (piece.generation == self.offer.generation || !is_listed).then_some(*piece),
                );
            }
        }
        unread
    }
}
