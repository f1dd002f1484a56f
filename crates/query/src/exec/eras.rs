//! The past of a table that `TRUNCATE` has moved to a new space.
//!
//! The entry that moves it writes no row. So the table's history is that of each space in turn,
//! with a delete made up for every row that was live when the table left it.

use std::sync::Arc;

use daybook_catalog::{Index, Lineage, Table};
use daybook_format::{KeyRange, Op, Position, Space};
use daybook_store::{Cursor, Reader, Snapshot, VersionRef};
use daybook_value::Result;

use super::decode::Held;
use super::past::Ends;

/// The time that a table spent in one space.
pub(super) struct Era {
    /// Its last definition.
    pub table: Arc<Table>,
    /// The entry that moved it on.
    pub ended: Option<Position>,
}

/// The same keys in another space. `range` is within one.
pub(super) fn moved(range: &KeyRange, to: Space) -> KeyRange {
    let from = Space::of(&range.start);
    let in_new = |key: &[u8]| [&to.prefix(), &key[Space::PREFIX_BYTES..]].concat();
    let end = if Space::of(&range.end) == from { in_new(&range.end) } else { to.range().end };
    KeyRange { start: in_new(&range.start), end }
}

impl Era {
    /// Those that have begun by `through`, oldest first.
    pub fn all(lineage: &Lineage, through: Position) -> Vec<Self> {
        let mut eras = Vec::<Self>::new();
        for (since, table) in lineage.definitions().iter().take_while(|it| it.0 <= through) {
            eras.pop_if(|era| era.table.space() == table.space());
            if let Some(earlier) = eras.last_mut() {
                earlier.ended.get_or_insert(*since);
            }
            eras.push(Self { table: Arc::clone(table), ended: None });
        }
        eras
    }

    /// The history of a range in one of this era's spaces. What was written there later never counted.
    pub fn history(&self, range: &KeyRange, reader: &dyn Reader) -> Result<Box<dyn Cursor>> {
        Ok(match self.ended {
            Some(ended) => reader.snapshot_at(ended.previous())?.history(range)?,
            None => reader.history(range)?,
        })
    }

    /// This era's counterpart of an index that `today` has.
    pub fn index_like(&self, today: &Table, index: &Index) -> Option<&Index> {
        let is_alike = |own: &Index| self.table.keys_alike(&own.columns, today, &index.columns);
        self.table.valid_indexes().find(|own| own.covers_past && is_alike(own))
    }
}

/// One era's versions, with the next one at hand.
struct Source {
    cursor: Box<dyn Cursor>,
    next: Option<Held>,
    /// The entry that began the era, unless it is the first.
    began: Option<Position>,
    ended: Option<Position>,
}

impl Source {
    /// Its keys are given `space`, so that they compare with other eras'.
    fn advance(&mut self, space: Space) -> daybook_store::Result<()> {
        while let Some(version) = self.cursor.next()? {
            // That entry may have logged the delete of a row that only it had put back.
            if version.op != Op::Delete || Some(version.position) != self.began {
                self.next.get_or_insert(Held::EMPTY).set_in(space, &version);
                return Ok(());
            }
        }
        self.next = None;
        Ok(())
    }

    fn next_of(&self, key: &[u8]) -> Option<VersionRef<'_>> {
        self.next.as_ref().map(Held::get).filter(|next| next.key == key)
    }
}

/// The history of all eras, as if it had been in one space.
pub(super) struct Spliced {
    space: Space,
    sources: Vec<Source>,
    /// The source that the current key's next version may come from.
    era: usize,
    /// The last version given. A delete, unless its key is live.
    last: Held,
}

impl Spliced {
    pub fn new(eras: &[Era], range: &KeyRange, reader: &dyn Reader) -> Result<Self> {
        let space = Space::of(&range.start).expect("a table's keys are in a space");
        let mut sources = Vec::new();
        for era in eras {
            let cursor = era.history(&moved(range, era.table.space()), reader)?;
            let began = sources.last().and_then(|earlier: &Source| earlier.ended);
            sources
                .push_mut(Source { cursor, next: None, began, ended: era.ended })
                .advance(space)?;
        }
        Ok(Self { space, era: sources.len(), sources, last: Held::EMPTY })
    }
}

impl Cursor for Spliced {
    fn next(&mut self) -> daybook_store::Result<Option<VersionRef<'_>>> {
        loop {
            let Some(source) = self.sources.get_mut(self.era) else {
                let nexts = self.sources.iter().filter_map(|source| source.next.as_ref());
                let Some(least) = nexts.min_by_key(|next| next.get().key) else { return Ok(None) };
                self.last.set(&VersionRef { op: Op::Delete, ..least.get() });
                self.era = 0;
                continue;
            };
            let is_live = self.last.op != Op::Delete;
            if let Some(next) = source.next_of(self.last.get().key) {
                // Releases before 0.4.0 stored an insert for a key that the truncating entry put back.
                let op = if is_live && next.op == Op::Insert { Op::Update } else { next.op };
                self.last.set(&VersionRef { op, ..next });
                source.advance(self.space)?;
                return Ok(Some(self.last.get()));
            }
            let ended = source.ended.filter(|_| is_live);
            self.era += 1;
            let again = self.sources.get(self.era).and_then(|it| it.next_of(self.last.get().key));
            if let Some(ended) = ended.filter(|&it| again.is_none_or(|next| next.position != it)) {
                (self.last.position, self.last.op) = (ended, Op::Delete);
                return Ok(Some(self.last.get()));
            }
        }
    }
}

/// A diff whose ends are in different eras, worked out from their history.
pub(super) struct SplicedDiff {
    history: Spliced,
    ends: Ends,
    /// The first version of the next key.
    next: Option<Held>,
    found: Held,
}

impl SplicedDiff {
    /// `last` is the state at the diff's second end.
    pub fn new(eras: &[Era], range: &KeyRange, last: &Snapshot, ends: Ends) -> Result<Self> {
        let first = eras.partition_point(|era| era.ended.is_some_and(|it| it <= ends.from));
        let mut history = Spliced::new(&eras[first..], range, last)?;
        let next = history.next()?.map(|version| Held::of(&version));
        Ok(Self { history, ends, next, found: Held::EMPTY })
    }
}

impl Cursor for SplicedDiff {
    fn next(&mut self) -> daybook_store::Result<Option<VersionRef<'_>>> {
        while let Some(mut new) = self.next.take() {
            let (mut old, mut position) = (None, new.position);
            loop {
                if new.position <= self.ends.from {
                    old = (new.op != Op::Delete).then(|| new.clone());
                }
                match self.history.next()? {
                    Some(version) if version.key == new.get().key => {
                        let is_idle = self.ends.passes_idle_writes
                            && ![new.op, version.op].contains(&Op::Delete)
                            && self.ends.table.is_same_row(
                                version.key,
                                new.get().value,
                                version.value,
                            );
                        position = if is_idle { position } else { version.position };
                        new.set(&version);
                    }
                    other => break self.next = other.map(|version| Held::of(&version)),
                }
            }
            let (old, new) = (old.as_ref().map(|old| old.get().value), new.get());
            let (op, value) = match (old, new.op) {
                (None, Op::Delete) => continue,
                (None, _) => (Op::Insert, new.value),
                (Some(old), Op::Delete) => (Op::Delete, old),
                (Some(old), _) if self.ends.table.is_same_row(new.key, old, new.value) => continue,
                (Some(_), _) => (Op::Update, new.value),
            };
            self.found.set(&VersionRef { op, value, position, ..new });
            return Ok(Some(self.found.get()));
        }
        Ok(None)
    }
}
