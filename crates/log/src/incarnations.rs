//! Which incarnations a log has named, committed or not.

use daybook_format::{ClusterId, Incarnation, Kind, LogId, Position};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnations {
    /// For each replica, its incarnations in order, with the position that first named each.
    named: Vec<Vec<(Position, Incarnation)>>,
    /// The position of each genesis. A footer has them at its end, but only since 0.4.0.
    #[serde(skip)]
    pub geneses: Vec<Position>,
}

impl Incarnations {
    /// What a cluster's genesis names for a replica. No process ever runs as it.
    pub fn founding(cluster: ClusterId, id: LogId) -> Incarnation {
        Incarnation(xxh3_64_with_seed(&cluster.0, id.0.into()))
    }

    /// The position of this cluster's genesis, if the log has it and no later one. The log of a
    /// cluster that was restored from this one has both.
    pub fn founded_at(&self, cluster: ClusterId) -> Option<Position> {
        let at = self.first_named(LogId(0), Self::founding(cluster, LogId(0)));
        at.filter(|at| self.geneses.last().is_none_or(|latest| latest <= at))
    }

    /// Where a genesis may be, in a log that ends at `last`. It names the first replica anew, and
    /// so does the entry after it.
    pub fn possible_geneses(&self, last: Position) -> Vec<Position> {
        let renamed: Vec<_> = self.history(LogId(0)).iter().map(|named| named.0).collect();
        let is_possible = |at: &Position| *at == last || renamed.binary_search(&at.next()).is_ok();
        renamed.iter().copied().filter(is_possible).collect()
    }

    /// A digest of what was named up to `last`. It tells a log from those of other clusters, even
    /// from one that was restored from it, without a look at the entries.
    pub fn lineage(&self, last: Position) -> u64 {
        let named = self.named.iter().zip(0..).flat_map(|(history, id)| {
            let early = history.iter().take_while(move |(position, _)| *position <= last);
            early.map(move |(position, incarnation)| [id, position.get(), incarnation.0])
        });
        named.flatten().fold(0, |digest, word| xxh3_64_with_seed(&word.to_le_bytes(), digest))
    }

    /// Whether an entry of this kind can name incarnations.
    pub fn is_changed_by(kind: &Kind) -> bool {
        matches!(kind, Kind::Genesis { .. } | Kind::Incarnations(_))
    }

    /// Takes account of the entry at `position`. Entries must come in order.
    pub fn record(&mut self, position: Position, kind: &Kind) {
        match kind {
            Kind::Genesis { incarnations, .. } => {
                self.geneses.push(position);
                self.name(position, incarnations.iter().copied().map(Some))
            }
            Kind::Incarnations(incarnations) => self.name(position, incarnations.iter().copied()),
            _ => {}
        }
    }

    fn name(&mut self, position: Position, names: impl Iterator<Item = Option<Incarnation>>) {
        for (index, name) in names.enumerate() {
            if self.named.len() <= index {
                self.named.push(Vec::new());
            }
            let history = &mut self.named[index];
            let changed = name.filter(|&name| history.last().is_none_or(|last| last.1 != name));
            history.extend(changed.map(|name| (position, name)));
        }
    }

    /// Forgets what the entries after `last` named.
    pub fn truncate(&mut self, last: Position) {
        self.geneses.retain(|&position| position <= last);
        self.named.iter_mut().for_each(|history| history.retain(|&(position, _)| position <= last));
    }

    fn history(&self, id: LogId) -> &[(Position, Incarnation)] {
        self.named.get(id.index()).map_or(&[], Vec::as_slice)
    }

    /// The incarnation named last.
    pub fn current(&self, id: LogId) -> Option<Incarnation> {
        self.history(id).last().map(|&(_, incarnation)| incarnation)
    }

    /// Where this incarnation was first named, if it is the one named last.
    pub fn named_at(&self, id: LogId, incarnation: Incarnation) -> Option<Position> {
        self.history(id).last().filter(|last| last.1 == incarnation).map(|last| last.0)
    }

    /// Where this incarnation was first named, even if another has been since.
    pub fn first_named(&self, id: LogId, incarnation: Incarnation) -> Option<Position> {
        self.history(id).iter().find(|named| named.1 == incarnation).map(|named| named.0)
    }

    /// Whether a later incarnation has replaced this one.
    pub fn has_retired(&self, id: LogId, incarnation: Incarnation) -> bool {
        self.current(id) != Some(incarnation) && self.first_named(id, incarnation).is_some()
    }
}
