//! A reader's hold on a snapshot.

use std::time::Duration;

use daybook_format::ProjectionId;

use super::Registry;
use super::register::{Named, RENEWAL_GAP};
use crate::ArchiveError;

/// No file of the snapshot is deleted until half a minute after the last renewal. A reader that is
/// slower than that may find one missing. It never gets other bytes.
#[derive(Debug)]
pub struct Lease {
    pub named: Named,
    holder: ProjectionId,
    pub renewed_at: Duration,
}

impl Lease {
    /// On the newest snapshot, if there is one. A projection's readers must share one lease.
    pub async fn take(
        registry: &impl Registry,
        holder: ProjectionId,
    ) -> Result<Option<Self>, ArchiveError> {
        let renewed_at = registry.now();
        let taking = registry.change(|register, _| {
            let named = register.kept().last()?;
            register.lease(named, holder, registry.now())?;
            Some(Self { named, holder, renewed_at })
        });
        taking.await
    }

    /// Call it between reads. Returns false if the lease has lapsed for good.
    pub async fn keep(&mut self, registry: &impl Registry) -> Result<bool, ArchiveError> {
        let now = registry.now();
        if now.abs_diff(self.renewed_at) < RENEWAL_GAP {
            return Ok(true);
        }
        let renewed =
            registry.change(|it, _| it.lease(self.named, self.holder, registry.now())).await?;
        Ok(renewed.map(|()| self.renewed_at = now).is_some())
    }

    pub async fn release(self, registry: &impl Registry) -> Result<(), ArchiveError> {
        registry.change(|it, _| it.release(self.named, self.holder)).await.map(drop)
    }
}
