//! Which snapshot a caching projection rests on, and when it moves to another.

use std::cmp::Reverse;

use daybook_format::probe::planted;
use daybook_format::{Hash, Position, ProjectionId};
use serde::{Deserialize, Serialize};

use super::{Named, Register, Registry};
use crate::{ArchiveError, Settings};

/// All that it takes to read a snapshot. The projection's store keeps this, since the log's copy may
/// be in that very snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loan {
    pub place: String,
    pub named: Named,
    /// It has the same files, but for those that it has merged since.
    pub publisher: Option<ProjectionId>,
    /// For the wrapped keys.
    pub settings: Settings,
    pub advance: Option<Advance>,
}

/// A full projection's later state, which stands in for the snapshot's. Only that one has all its files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advance {
    pub lender: ProjectionId,
    pub position: Position,
    /// The hash of the store's manifest, by which the lender knows it.
    pub manifest: Hash,
}

impl Loan {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector takes any value")
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }

    pub fn position(&self) -> Position {
        self.advance.map_or(self.named.tip.position, |it| it.position)
    }

    /// What to move to, best first. `registers` are those of the places in `settings`.
    ///
    /// Two archives' snapshots may share no file. So it keeps to its archive, unless that fails, has
    /// been dropped, or has fallen two snapshots behind.
    pub fn successors(
        current: Option<&Self>,
        is_failing: bool,
        settings: &Settings,
        registers: &[Register],
    ) -> Vec<Self> {
        let archives = || settings.places.iter().zip(registers);
        let is_own = |place: &str| current.is_some_and(|it| it.place == place);
        let own = archives().find(|(place, _)| is_own(place) && !is_failing);
        let is_ahead = |other: &Register, own: &Register| {
            other.kept().filter(|it| it.tip.position > own.position()).count() >= 2
        };
        let open = archives()
            .filter(|(place, it)| is_own(place) || own.is_none_or(|(_, own)| is_ahead(it, own)));
        let newest = open.filter_map(|(place, register)| {
            let (named, publisher) = (register.kept().last()?, register.preferred);
            Some(Self {
                place: place.clone(),
                named,
                publisher,
                settings: settings.clone(),
                advance: None,
            })
        });
        let follows = |new: &Self, old: &Self| {
            (new.named != old.named || old.advance.is_some()) && new.position() >= old.position()
        };
        let mut later =
            Vec::from_iter(newest.filter(|it| current.is_none_or(|old| follows(it, old))));
        later.sort_by_key(|it| (!is_own(&it.place), Reverse(it.position())));
        later
    }
}

/// Call it every few seconds for as long as `named` may be read. It writes to the log only once that
/// is retired, since the grace then lasts as long as a lease. So an idle cluster stays idle.
pub async fn hold(
    registry: &impl Registry,
    named: Named,
    holder: ProjectionId,
) -> Result<(), ArchiveError> {
    if !registry.seen()?.register.needs_lease(named, holder, registry.now())
        || planted("cache-takes-no-lease")
    {
        return Ok(());
    }
    registry.change(|register, _| register.lease(named, holder, registry.now())).await.map(drop)
}
