//! `history()` and `diff()` of a table whose primary key was added later.
//!
//! Its rows are stored under hidden keys. So a key that was deleted and restored is two stored rows,
//! and one stored row may have had two keys. For each key in turn, this finds the rows that ever
//! held it (`holders`), takes the versions in which they did (`versions`), and joins those into what
//! a declared key would have stored (`history`, `diff`).
//!
//! Up to the entry that made the key valid, a version is what its stored row says.

mod diff;
mod history;
mod holders;
mod versions;

use daybook_catalog::{Index, Table};
use daybook_format::{Op, Position};
use daybook_store::{Reader, Snapshot, VersionRef};
use daybook_value::{Result, Value};

pub(super) use self::history::IndexAge;
use self::holders::{Holder, Piece};
use super::eras::Era;
use super::past::{Ends, Past, committed};
use super::{Flow, Row, ScanPlan, Stream};
use crate::Env;
use crate::tree::{Scan, Versions};

/// Takes a version, and the position of its key's next one.
pub(super) type Visit<'a> = dyn FnMut(&VersionRef, Option<Position>, &mut Row) -> Flow + 'a;

impl Scan {
    /// The index of the key that this scan's versions are put together by.
    pub fn added_key(&self) -> Option<&Index> {
        self.table.added_key().filter(|_| self.versions != Versions::Live)
    }

    /// A value that sorts as the history of an added key is ordered, whichever path found the version.
    pub(super) fn rank(&self, version: &VersionRef) -> Result<Value> {
        let index = self.added_key().expect("other scans are ordered by their columns");
        let mut rank = self.table.entry_key(index, version.key, version.value)?;
        rank.extend(version.position.get().to_be_bytes());
        rank.push(u8::from(version.op != Op::Delete));
        rank.extend(version.key);
        Ok(Value::bytes(&rank))
    }
}

/// One run of a scan. A *key* here is that of a row's entry in `index`.
pub(super) struct ByKey<'a> {
    plan: &'a ScanPlan,
    env: &'a Env<'a>,
    table: &'a Table,
    index: &'a Index,
    past: &'a Past,
    /// The entry that made the key valid.
    since: Position,
    /// See [`Scan::start`].
    start: Position,
    /// Of the versions up to here, only the live ones matter.
    after: Position,
    /// `None` for history.
    ends: Option<Ends>,
    /// Read instead of the statement's reader, where a transaction need not note each read.
    snapshot: Option<Snapshot>,
    /// Those that go on past `after`.
    eras: Vec<Era>,
    /// In order. The holders that were found by reading rows; the indexes have the others.
    listed: Vec<Holder>,
    /// In order. The keys to give.
    pieces: Vec<Piece>,
    asks_indexes: bool,
}

impl<'a> ByKey<'a> {
    /// `None` if the stored rows are the answer. `parts` is about how many threads could share it.
    pub fn of(
        plan: &'a ScanPlan,
        parts: usize,
        row: &mut Row,
        env: &'a Env,
    ) -> Result<Option<Self>> {
        let Some(index) = plan.scan.added_key() else { return Ok(None) };
        let (table, past) = (&*plan.scan.table, Past::of(&plan.scan.table, env)?);
        let (since, start) = (past.lineage.key_since(table), plan.scan.start(env)?);
        let (after, ends, snapshot) = if let Versions::Diff(ends) = &plan.scan.versions {
            let ends = plan.ends(ends, row, env)?;
            if ends.to < since {
                return Ok(None);
            }
            let last = env.reader.snapshot_at(ends.to)?;
            (ends.from, Some(ends), Some(last))
        } else {
            let after = plan.path.span.map_or(Position::ORIGIN, |span| span.after);
            let mut snapshot = None;
            if !plan.path.narrows() {
                // This one read stands for them all.
                env.reader.history(&table.space().range())?;
                snapshot = Some(committed(env)?);
            }
            (after.clamp(start.max(env.reader.horizon()), env.reader.position()), None, snapshot)
        };
        let mut eras = past.eras(ends.as_ref().map_or(env.reader.position(), |ends| ends.to));
        eras.retain(|era| era.ended.is_none_or(|ended| ended > after));
        let (listed, pieces, asks_indexes) = Default::default();
        let mut this = Self {
            plan,
            env,
            table,
            index,
            past,
            since,
            start,
            after,
            ends,
            snapshot,
            eras,
            listed,
            pieces,
            asks_indexes,
        };
        this.find_keys(parts, row)?;
        Ok(Some(this))
    }

    fn reader(&self) -> &dyn Reader {
        self.snapshot.as_ref().map_or(self.env.reader, |snapshot| snapshot)
    }

    pub fn run(&self, row: &mut Row, visit: &mut Visit) -> Flow {
        self.give(&self.pieces, row, visit)
    }

    pub fn into_stream(self, parts: usize) -> Stream<'a> {
        let each = self.pieces.len().div_ceil(parts).max(1);
        Stream::new(self.pieces.len().div_ceil(each), move |part, row, out| {
            let pieces = self.pieces.chunks(each).nth(part).unwrap_or_default();
            self.give(pieces, row, &mut |version, until, row| {
                self.plan.offer(version, until, row, self.env, out)
            })
        })
    }

    fn give(&self, pieces: &[Piece], row: &mut Row, visit: &mut Visit) -> Flow {
        pieces.iter().try_for_each(|piece| {
            self.each_key(piece, row, |holders, row| match &self.ends {
                None => self.history(holders, row, visit),
                Some(ends) => self.diff(holders, ends, row, visit),
            })
        })
    }
}
