//! Which incarnations a log has named, committed or not.

use daybook_format::{Incarnation, Kind, LogId, Position};
use serde::{Deserialize, Serialize};

/// For each replica, its incarnations in order, with the position that first named each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnations(Vec<Vec<(Position, Incarnation)>>);

impl Incarnations {
    /// Whether an entry of this kind can name incarnations.
    pub fn is_changed_by(kind: &Kind) -> bool {
        matches!(kind, Kind::Genesis { .. } | Kind::Incarnations(_))
    }

    /// Takes account of the entry at `position`. Entries must come in order.
    pub fn record(&mut self, position: Position, kind: &Kind) {
        match kind {
            Kind::Genesis { incarnations, .. } => {
                self.name(position, incarnations.iter().copied().map(Some))
            }
            Kind::Incarnations(incarnations) => self.name(position, incarnations.iter().copied()),
            _ => {}
        }
    }

    fn name(&mut self, position: Position, names: impl Iterator<Item = Option<Incarnation>>) {
        for (index, name) in names.enumerate() {
            if self.0.len() <= index {
                self.0.push(Vec::new());
            }
            let history = &mut self.0[index];
            let changed = name.filter(|&name| history.last().is_none_or(|last| last.1 != name));
            history.extend(changed.map(|name| (position, name)));
        }
    }

    /// Forgets what the entries after `last` named.
    pub fn truncate(&mut self, last: Position) {
        self.0.iter_mut().for_each(|history| history.retain(|&(position, _)| position <= last));
    }

    fn history(&self, id: LogId) -> &[(Position, Incarnation)] {
        self.0.get(id.index()).map_or(&[], Vec::as_slice)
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
