//! What the rows say about destructions of expired records.

use daybook_format::destruction::{Destruction, Step, When};
use daybook_format::protocol::cut::LoggedCut;
use daybook_format::{KeyRange, Position, Space};

use crate::{Reader, Result, StoreError, View};

impl dyn Reader + '_ {
    /// Every one that was ever proposed, oldest first.
    pub fn destructions(&self) -> Result<Vec<Destruction>> {
        let mut found = Vec::new();
        let mut rows = self.scan(&KeyRange::prefixed(Destruction::KEY_PREFIX))?;
        while let Some(row) = rows.next()? {
            let mut record =
                Destruction::decode(row.value, self.when(row.position)?).map_err(|cause| {
                    StoreError::damaged("the record of a destruction", cause.to_string())
                })?;
            if let Some(restore) = self.restore_after(row.position)? {
                record.steps.push((Step::Restored, self.when(restore)?));
            }
            found.push(record);
        }
        Ok(found)
    }

    /// The one that keeps the horizon where it is, if any.
    pub fn open_destruction(&self) -> Result<Option<Destruction>> {
        Ok(self.destructions()?.pop().filter(Destruction::is_open))
    }

    /// A transaction's own writes have no entry yet.
    fn when(&self, entry: Position) -> Result<When> {
        if entry > self.position() {
            return Ok(When::default());
        }
        Ok(When { entry, time: self.stamp(entry)?.time })
    }

    fn restore_after(&self, position: Position) -> Result<Option<Position>> {
        let mut rows = self.scan(&Space::RETENTION.range())?;
        while let Some(row) = rows.next()? {
            if row.key.len() > Space::PREFIX_BYTES && row.position > position {
                return Ok(Some(row.position));
            }
        }
        Ok(None)
    }
}

impl View {
    /// Entries and records of reads up to here may be gone, from this store or from any other. It is
    /// the same on every projection, whichever base that was made from, and no restore lowers it.
    pub fn destroyed_to(&self) -> Result<Position> {
        let records = (&self.latest() as &dyn Reader).destructions()?;
        let made = records.iter().filter(|it| it.has(&Step::Cut)).map(Destruction::position);
        Ok(made.fold(self.cut().max(LoggedCut::reach(self.logged_cut()?)), Position::max))
    }
}
