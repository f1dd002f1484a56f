//! Reading the newest snapshot again. Most of its files are handed down, and may be years old.

use std::time::Duration;

use daybook_format::{Hash, ProjectionId};

use super::manifest::{Manifest, Piece};
use super::sweep::unless_damaged;
use super::{Lease, Registry, piece};
use crate::{ArchiveError, Keyring, Log, Objects, Writer};

/// A file that fails this often in a row, while the archive's head can be read, is done without.
const TRIES: u32 = 30;

pub struct Recheck {
    /// It may take hours, in which many newer snapshots come.
    lease: Lease,
    begun_at: Duration,
    /// `None` until the manifest has been read.
    unread: Option<Vec<Piece>>,
    failures: u32,
}

impl Recheck {
    pub async fn begin(
        registry: &impl Registry,
        me: ProjectionId,
    ) -> Result<Option<Self>, ArchiveError> {
        let lease = Lease::take(registry, me).await?;
        Ok(lease.map(|lease| Self { begun_at: lease.renewed_at, lease, unread: None, failures: 0 }))
    }

    /// Reads one file. Returns whether to go on, as it may after an error too.
    pub async fn step(
        &mut self,
        writer: &Writer<'_, impl Objects, impl Log>,
        registry: &impl Registry,
    ) -> Result<bool, ArchiveError> {
        if !self.lease.keep(registry).await? {
            return Ok(false);
        }
        let outcome = self.read_one((writer.objects, writer.keys), registry).await;
        if outcome.is_ok() {
            self.failures = 0;
            return outcome;
        }
        writer.check_archive().await?;
        self.failures += 1;
        if self.failures < TRIES {
            return outcome;
        }
        // That shows no damage, so the kept snapshots stay until there are newer ones.
        registry.change(|it, _| (!it.is_afresh).then(|| it.is_afresh = true)).await.map(|_| false)
    }

    async fn read_one(
        &mut self,
        (objects, keys): (&impl Objects, &Keyring),
        registry: &impl Registry,
    ) -> Result<bool, ArchiveError> {
        let named = self.lease.named;
        let Some(unread) = &mut self.unread else {
            let read = async {
                mend(objects, &named.file_name(), named.hash).await?;
                Manifest::read(objects, keys, &named).await
            };
            let manifest = unless_damaged(read.await, registry, named);
            self.unread = manifest.await?.map(|it| it.pieces().collect());
            return Ok(self.unread.is_some());
        };
        let Some(piece) = unread.last() else {
            registry
                .change(|it, _| {
                    (it.checked_at < self.begun_at).then(|| it.checked_at = self.begun_at)
                })
                .await?;
            return Ok(false);
        };
        match mend(objects, &piece.name(named.series), piece.hash).await {
            Err(damage @ ArchiveError::Damaged { .. }) => {
                return condemn_one((objects, keys), registry, (*piece, damage)).await;
            }
            outcome => outcome?,
        }
        unread.pop();
        Ok(true)
    }

    pub async fn end(self, registry: &impl Registry) -> Result<(), ArchiveError> {
        self.lease.release(registry).await
    }
}

/// Reads a file, and writes it again if that took its parity.
async fn mend(objects: &impl Objects, name: &str, hash: Hash) -> Result<(), ArchiveError> {
    let file = piece::fetch(objects, name, hash).await?;
    if file.is_decayed { objects.overwrite(name, file.bytes).await } else { Ok(()) }
}

/// The snapshots that are kept by now may not be the one that was leased, and yet list its piece.
/// Returns whether there was one.
async fn condemn_one(
    (objects, keys): (&impl Objects, &Keyring),
    registry: &impl Registry,
    (piece, damage): (Piece, ArchiveError),
) -> Result<bool, ArchiveError> {
    for named in registry.seen()?.register.kept().rev() {
        let manifest = unless_damaged(Manifest::read(objects, keys, &named).await, registry, named);
        if manifest.await?.is_some_and(|it| it.pieces().any(|it| it == piece)) {
            return unless_damaged::<()>(Err(damage), registry, named).await.map(|_| true);
        }
    }
    Ok(false)
}
