//! Asking a cut's base about a disputed item, where the entries have been destroyed.

use daybook_format::protocol::cut::{BaseIndex, Cut};
use daybook_format::{DecodeError, Position};
use daybook_proof::{Entries, EntriesError};
use daybook_store::BaseLookup;

use crate::compare::Place;

#[derive(Debug)]
pub struct BaseSearch {
    pub cut: Cut,
    pub lookup: BaseLookup,
}

pub fn unreadable(cause: DecodeError) -> EntriesError {
    EntriesError::Unreadable(cause.to_string())
}

impl BaseSearch {
    /// Searches the base of the log's latest cut, which must be at `least` or later.
    pub fn begin(log: &dyn Entries, place: &Place, least: Position) -> Result<Self, EntriesError> {
        let unknown = || EntriesError::Unreadable(format!("no cut at {least} is known yet"));
        let cut = log.cut()?.map(|it| it.cut).filter(|it| it.position() >= least);
        let cut = cut.ok_or_else(unknown)?;
        let index = BaseIndex::open(&cut, &log.base_piece(&cut, BaseIndex::NUMBER)?);
        let lookup = match (place, index.map_err(unreadable)?) {
            (Place::Version { key, .. }, index) => BaseLookup::of_key(index, key),
            (Place::Stamp(position), index) => BaseLookup::of_stamp(index, *position),
        };
        Ok(Self { cut, lookup })
    }

    /// Reads one more piece, and returns whether the search has ended.
    pub fn step(&mut self, log: &dyn Entries) -> Result<bool, EntriesError> {
        if let Some(number) = self.lookup.wanted() {
            self.lookup.take(&log.base_piece(&self.cut, number)?).map_err(unreadable)?;
        }
        Ok(self.lookup.wanted().is_none())
    }
}
