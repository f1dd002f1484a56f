//! Unfinished work that goes by the hidden keys of a table with a primary key.
//!
//! An older release began it, or the key was added meanwhile. A row that is saved again gets a new
//! hidden key, so going on could take its primary key twice. So could starting again.

use daybook_catalog::{Table, spaces};
use daybook_format::{KeyRange, Position};
use daybook_store::Reader;
use daybook_value::{Result, SqlError};

use super::Progress;
use super::progress::key;
use crate::Engine;

const HIDDEN_KEY_BYTES: usize = 16;
const MAX_REPORTED: usize = 100;
/// These stand for about 10 GB of work.
const MAX_POSITIONS: usize = 10_000;

impl Progress {
    /// Refuses to go on with such work.
    pub fn check_key(&self, name: &str, driver: &Table, reader: &dyn Reader) -> Result<()> {
        if driver.added_key().is_none() || self.stored_place().is_none() {
            return Ok(());
        }
        let (mut versions, mut parts) = (reader.history(&KeyRange::single(&key(name)))?, vec![]);
        while let Some(version) = versions.next()? {
            parts.push(version.position);
        }
        let message = format!(
            "\"{name}\" did not begin by the primary key of \"{}\", so it could take a key twice",
            driver.name
        );
        Err(SqlError::invalid_parameter(message)
            .with_detail(describe(self.rows, &parts, reader.horizon()))
            .with_hint(
                "history() shows what those positions changed. Do the rest under a new name, with \
                 a WHERE that leaves out the rows that are done.",
            ))
    }
}

fn describe(rows: u64, parts: &[Position], horizon: Position) -> String {
    let listed: Vec<_> = parts.iter().take(MAX_POSITIONS).map(Position::to_string).collect();
    let mut text =
        format!("It has done {rows} rows. Its parts are at positions {}", listed.join(", "));
    if let Some(rest @ [.., last]) = parts.get(MAX_POSITIONS..) {
        text += &format!(", and {} more up to {last}", rest.len());
    }
    if parts.first().is_some_and(|first| *first <= horizon) {
        text += ". Any earlier ones are past the retention horizon";
    }
    text + "."
}

impl Engine {
    /// The position of the last part of each such work. It may block.
    ///
    /// Progress does not say which of its tables it goes through, nor whether it reads the past. So
    /// this can list work that may go on, but leaves out none that may not.
    pub fn stranded_work(&self) -> Result<Vec<Position>> {
        let snapshot = self.0.projection.view().latest();
        let (mut cursor, mut lasts) = (snapshot.scan(&spaces::PARTS.range())?, Vec::new());
        while let Some(stored) = cursor.next()?.filter(|_| lasts.len() < MAX_REPORTED) {
            let progress = Progress::decode(stored.value);
            let Some((next, ids)) = progress.as_ref().and_then(Progress::stored_place) else {
                continue;
            };
            let catalog = self.0.catalogs.of(&snapshot)?;
            let mut tables = ids.iter().filter_map(|&id| catalog.table_by_id(id));
            if next.len() == HIDDEN_KEY_BYTES && tables.any(|it| it.added_key().is_some()) {
                lasts.push(stored.position);
            }
        }
        Ok(lasts)
    }
}
