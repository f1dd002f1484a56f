//! What the log says about keeping snapshots: their readers' leases, and the decisions to delete.
//!
//! A snapshot is kept, then retired, then discarded, and never goes back. An attempt may list only a
//! kept one's files. So a file that one version of the register does not need, no later one does.

use std::time::Duration;

use daybook_format::ProjectionId;
use daybook_format::probe::planted;
use serde::{Deserialize, Serialize};

use super::register::{Named, RENEWAL_GAP, Register, TERM};

/// A restore cannot take a lease, since it only reads the archive. So a retired snapshot stays for as
/// long as copying it takes at this rate, within these bounds.
const COPIED_BYTES_A_SECOND: u64 = 10 << 20;
const LEAST_GRACE: Duration = Duration::from_secs(30);
const MOST_GRACE: Duration = Duration::from_secs(86_400);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Retired {
    pub named: Named,
    /// A later transaction sets it. The one that retired it may have been long on its way.
    pub at: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Leased {
    generation: u64,
    holder: ProjectionId,
    heard_at: Duration,
}

impl Leased {
    fn is_of(&self, named: Named, holder: ProjectionId) -> bool {
        (self.generation, self.holder) == (named.generation, holder)
    }
}

impl Register {
    /// The snapshots whose files must stay: the retired ones, and then the kept.
    pub(super) fn held(&self) -> impl Iterator<Item = Named> {
        self.retired.iter().map(|it| it.named).chain(self.kept())
    }

    /// Whether the attempt of this generation can write nothing more that will be named.
    pub(super) fn has_ended(&self, generation: u64) -> bool {
        planted("unlisted-uploads-collected")
            || generation <= self.generation()
                && self.attempt.is_none_or(|it| it.generation != generation)
    }

    /// Whether it is retired, and this reader of it has no lease that is fresh.
    pub(super) fn needs_lease(&self, named: Named, holder: ProjectionId, now: Duration) -> bool {
        let is_fresh =
            |it: &Leased| it.is_of(named, holder) && now.abs_diff(it.heard_at) < RENEWAL_GAP;
        self.retired.iter().any(|it| it.named == named) && !self.leases.iter().any(is_fresh)
    }

    /// Takes or renews a lease, unless the snapshot has been discarded.
    pub(super) fn lease(
        &mut self,
        named: Named,
        holder: ProjectionId,
        now: Duration,
    ) -> Option<()> {
        self.held().any(|it| it == named).then_some(())?;
        self.release(named, holder);
        self.leases.push(Leased { generation: named.generation, holder, heard_at: now });
        Some(())
    }

    pub(super) fn release(&mut self, named: Named, holder: ProjectionId) -> Option<()> {
        let is_own = |it: &Leased| it.is_of(named, holder);
        self.leases.iter().position(is_own).map(|at| _ = self.leases.remove(at))
    }

    /// Decides to delete the retired snapshots that nobody can still be reading, and starts the
    /// clock for those that are newly retired.
    pub(super) fn discard(&mut self, now: Duration) -> Option<()> {
        self.leases.retain(|it| now.abs_diff(it.heard_at) < TERM);
        let (before, has_undated) =
            (self.retired.len(), self.retired.iter().any(|it| it.at.is_none()));
        self.retired.retain_mut(|Retired { named, at }| {
            let copying = Duration::from_secs(named.bytes / COPIED_BYTES_A_SECOND);
            let is_recent =
                now.saturating_sub(*at.get_or_insert(now)) < MOST_GRACE.min(LEAST_GRACE + copying);
            let is_leased = self.leases.iter().any(|it| it.generation == named.generation);
            is_recent && !planted("deleted-under-restore") || is_leased && !planted("lease-ignored")
        });
        self.endings += u64::from(self.retired.len() < before);
        (self.retired.len() < before || has_undated).then_some(())
    }

    /// Has the newest snapshot read again at once, since a reader has met damage in this one.
    pub fn doubt(&mut self, named: Named) -> Option<()> {
        let is_news = self.held().any(|it| it == named) && !self.checked_at.is_zero();
        is_news.then(|| self.checked_at = Duration::ZERO)
    }

    /// Retires a kept snapshot that has lost a file.
    pub(super) fn condemn(&mut self, named: Named, why: &str, now: Duration) -> Option<()> {
        let at = self.kept.iter().position(|it| it.named == named)?;
        self.kept.remove(at);
        self.retired.push(Retired { named, at: None });
        if let Some(attempt) = self.attempt.filter(|it| it.base == Some(named)) {
            self.abandon(attempt.generation, why, now);
        }
        if at == self.kept.len() {
            self.set_back(&format!("the last is damaged, since {why}"), now);
            self.is_afresh = true;
        }
        Some(())
    }
}
