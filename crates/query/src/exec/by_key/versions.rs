//! A stored row's versions, as versions of the keys that it held.

use daybook_format::{KeyRange, Op, Position, Space};
use daybook_store::{Reader, VersionRef};
use daybook_value::Result;

use super::ByKey;
use super::holders::Holder;
use crate::exec::decode::Held;
use crate::exec::eras::{Era, moved};
use crate::exec::{Flow, Row};

/// Takes a key, and a version of it. Unless that is a delete, its `until` is set.
type Take<'a> = dyn FnMut(&[u8], &Held, &mut Row) -> Flow + 'a;

/// A stored row's latest version so far, which is no delete.
struct Live {
    key: Vec<u8>,
    version: Held,
}

impl Live {
    /// Gives the version, which ends at `until`, and then its key's delete if `is_gone`.
    fn end(
        mut self,
        until: Option<Position>,
        is_gone: bool,
        row: &mut Row,
        take: &mut Take,
    ) -> Flow {
        self.version.until = until;
        take(&self.key, &self.version, row)?;
        let Some(position) = until.filter(|_| is_gone) else { return Ok(()) };
        (self.version.position, self.version.op, self.version.until) = (position, Op::Delete, None);
        take(&self.key, &self.version, row)
    }
}

impl ByKey<'_> {
    /// The versions in which one row held one key, in order.
    pub(super) fn versions_of(
        &self,
        holder: &Holder,
        row: &mut Row,
        mut take: impl FnMut(&Held, &mut Row) -> Flow,
    ) -> Flow {
        let (rows, through) = (KeyRange::single(&holder.row), self.reader().position());
        self.versions(holder.era, &rows, through, row, &mut |key, version, row| {
            if key == holder.key { take(version, row) } else { Ok(()) }
        })
    }

    /// For each of an era's `rows` in turn, the version that was live at `after`, and all later ones.
    /// A row with no later one may be left out, unless all history is wanted. Those after `through`
    /// may be left out too, and then the one before them has no end.
    pub(super) fn versions(
        &self,
        era: usize,
        rows: &KeyRange,
        through: Position,
        row: &mut Row,
        take: &mut Take,
    ) -> Flow {
        let (era, reader) = (&self.eras[era], self.reader());
        let rows = moved(rows, era.table.space());
        let is_whole = era.ended.is_some() || self.shows_start();
        let mut stored = match is_whole {
            true if era.ended.is_some() => era.history(&rows, reader)?,
            true => reader.history_within(&rows, Position::ORIGIN, through)?,
            false => reader.history_within(&rows, self.after, through)?,
        };
        let start = (!is_whole).then(|| reader.snapshot_at(self.after)).transpose()?;
        let mut start = start.as_ref().map(Reader::getter);
        let mut last: Option<Live> = None;
        while let Some(next) = stored.next()? {
            row.tick(self.env)?;
            if let Some(other) = last.take_if(|last| last.version.get().key != next.key) {
                other.end(era.ended, true, row, take)?;
            }
            if next.position <= self.after {
                last = (next.op != Op::Delete).then(|| self.live(era, &next)).transpose()?;
                continue;
            }
            if let (None, Some(get), Op::Update | Op::Delete) = (&last, &mut start, next.op)
                && let Some(first) = get(next.key)?
            {
                last = Some(self.live(era, &first.with_key(next.key))?);
            }
            let mut new = (next.op != Op::Delete).then(|| self.live(era, &next)).transpose()?;
            if let Some(old) = last {
                let is_gone = match &mut new {
                    Some(new) if new.key != old.key && next.position > self.since => {
                        new.version.op = Op::Insert;
                        true
                    }
                    new => new.is_none(),
                };
                old.end(Some(next.position), is_gone, row, take)?;
            }
            last = new;
        }
        last.map_or(Ok(()), |last| last.end(era.ended, true, row, take))
    }

    /// Whether the answer has the versions that were live at `after`.
    pub(super) fn shows_start(&self) -> bool {
        self.ends.is_none() && self.after == self.start.max(self.env.reader.horizon())
    }

    fn live(&self, era: &Era, version: &VersionRef) -> Result<Live> {
        let mut key = self.table.entry_key(self.index, version.key, version.value)?;
        // At a diff's first end, a row whose key was not yet filled in goes by the one that it got.
        // Only an entry with a NULL ends with its row's key.
        if self.ends.is_some()
            && (version.position..self.since).contains(&self.after)
            && era.ended.is_none_or(|ended| ended > self.since)
            && key.ends_with(&version.key[Space::PREFIX_BYTES..])
            && let Some(filled) = self.reader().snapshot_at(self.since)?.get(version.key)?
        {
            key = self.table.entry_key(self.index, version.key, &filled.value)?;
        }
        Ok(Live { key, version: Held::of(version) })
    }
}
