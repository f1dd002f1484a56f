//! What the layers above read through.

use std::sync::Arc;

use bytes::Bytes;
use daybook_format::{KeyRange, Op, Position, Space, Timestamp};

use crate::{Result, Snapshot};

/// What one entry did to one key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version {
    pub position: Position,
    pub op: Op,
    pub value: Bytes,
}

impl Version {
    pub fn with_key<'a>(&'a self, key: &'a [u8]) -> VersionRef<'a> {
        VersionRef { key, position: self.position, op: self.op, value: &self.value }
    }
}

/// A version with its key, lent by a [`Cursor`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VersionRef<'a> {
    pub key: &'a [u8],
    pub position: Position,
    pub op: Op,
    pub value: &'a [u8],
}

impl VersionRef<'_> {
    pub fn to_version(self) -> Version {
        Version { position: self.position, op: self.op, value: Bytes::copy_from_slice(self.value) }
    }
}

/// When an entry was made, by whom and why. An empty string means that none was given.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stamp {
    pub time: Timestamp,
    pub actor: String,
    pub reason: String,
}

/// Versions in key order. A cursor holds everything that it needs, so it may outlive its reader.
pub trait Cursor: Send {
    /// The next version, or `None` at the end. Do not call it again after an error.
    fn next(&mut self) -> Result<Option<VersionRef<'_>>>;

    /// Says that the versions of keys below `key` are not wanted. Some may still come.
    fn skip_to(&mut self, _key: &[u8]) -> Result<()> {
        Ok(())
    }

    /// Tells a diff to leave out the updates that change the stored bytes but not the row.
    fn compare_rows_by(&mut self, _is_same: Box<SameRow>) {}

    /// Tells a diff to give the position of each row's last change, and not of a later write that
    /// left it the same.
    fn pass_over_idle_writes(&mut self) {}
}

/// Takes a key, and two of its values.
pub type SameRow = dyn Fn(&[u8], &[u8], &[u8]) -> bool + Send;

/// What a scan's caller made of its rows.
pub trait Watch: Send + Sync {
    /// Whether anything that the caller did or showed could have been different, had a key's live
    /// row been the second of `rows` and not the first. `later` is a state that has the second.
    fn notices(&self, key: &[u8], rows: [Option<&Version>; 2], later: &Snapshot) -> bool;
}

/// See [`Reader::getter`].
pub type Getter<'a> = dyn FnMut(&[u8]) -> Result<Option<Version>> + 'a;

/// The state after one position, and the retained history up to it.
pub trait Reader: Send + Sync {
    fn position(&self) -> Position;

    fn horizon(&self) -> Position;

    /// What had committed at a position from the horizon up to the one read.
    fn snapshot_at(&self, position: Position) -> Result<Snapshot>;

    /// A key's live row. Never a delete.
    fn get(&self, key: &[u8]) -> Result<Option<Version>>;

    /// The same, for many keys in a row. It is quickest when they rise.
    fn getter(&self) -> Box<Getter<'_>> {
        Box::new(|key| self.get(key))
    }

    /// The live rows, in key order.
    fn scan(&self, range: &KeyRange) -> Result<Box<dyn Cursor>>;

    /// The retained versions, in key then position order: the row that was live at the horizon,
    /// and every version after the horizon up to the position read, deletes too.
    fn history(&self, range: &KeyRange) -> Result<Box<dyn Cursor>>;

    /// [`Reader::scan`], for a caller that can say which changes to the rows would matter to it.
    fn scan_watched(
        &self,
        range: &KeyRange,
        _watch: &dyn Fn() -> Arc<dyn Watch>,
    ) -> Result<Box<dyn Cursor>> {
        self.scan(range)
    }

    /// [`Reader::scan`], which may leave out the rows last written up to `after`.
    fn scan_after(&self, range: &KeyRange, _after: Position) -> Result<Box<dyn Cursor>> {
        self.scan(range)
    }

    /// [`Reader::history`], which may leave out the versions up to `after` and those past `through`.
    fn history_within(
        &self,
        range: &KeyRange,
        _after: Position,
        _through: Position,
    ) -> Result<Box<dyn Cursor>> {
        self.history(range)
    }

    /// The last position, up to the one read, whose time is at most `time`. `None` if this reader
    /// would not pass over any versions for knowing it.
    fn position_at(&self, _time: Timestamp) -> Result<Option<Position>> {
        Ok(None)
    }

    /// One version for each key whose live row differs between `from` and `to`, in key order.
    ///
    /// Its position is that of the key's last write up to `to`. An insert or an update has the
    /// row at `to`; a delete has the row at `from`. Refused unless
    /// `horizon <= from <= to <= position`.
    fn diff(&self, range: &KeyRange, from: Position, to: Position) -> Result<Box<dyn Cursor>>;

    /// [`Reader::diff`] for a range, such as a table's rows, where an insert is only ever written
    /// to a key that has no live row. It need not look up what such an insert replaced.
    fn diff_of_rows(
        &self,
        range: &KeyRange,
        from: Position,
        to: Position,
    ) -> Result<Box<dyn Cursor>> {
        self.diff(range, from, to)
    }

    /// The stamp of any entry up to the position read, even one below the horizon.
    /// The origin has the default stamp.
    fn stamp(&self, position: Position) -> Result<Stamp>;

    /// Gives `visit` the time, actor and reason of each entry from `first` to `last`, in order.
    /// `first` is after the origin.
    fn stamps(
        &self,
        first: Position,
        last: Position,
        visit: &mut dyn FnMut(Timestamp, &str, &str),
    ) -> Result<()> {
        (first.get()..=last.get()).try_for_each(|position| {
            self.stamp(Position::new(position))
                .map(|stamp| visit(stamp.time, &stamp.actor, &stamp.reason))
        })
    }

    /// Cuts `range` into at most `parts` consecutive ranges of roughly equal work.
    /// The cuts differ between projections, so no answer may depend on them.
    fn split(&self, range: &KeyRange, parts: usize) -> Result<Vec<KeyRange>>;

    /// Where to start to read about the last `versions` of each run in `range`, which is not empty.
    /// It is in the range. It differs between projections.
    fn start_of_last(&self, range: &KeyRange, versions: u64) -> Result<Vec<u8>>;

    /// Roughly how many versions a scan of `range` passes. It differs between projections.
    fn estimate(&self, range: &KeyRange) -> Result<u64>;

    /// The same for all of a space, even if this reader shows only a portion of it.
    fn estimate_whole(&self, space: Space) -> Result<u64> {
        self.estimate(&space.range())
    }
}
