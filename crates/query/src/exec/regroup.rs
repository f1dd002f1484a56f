//! `diff()` of a table whose primary key was added later.
//!
//! Its rows are stored under hidden keys, so a key that was deleted and restored is two stored
//! rows, and one stored row may have had two keys. Their changes are paired up by primary key.

use std::collections::{BTreeMap, VecDeque};

use daybook_catalog::{Table, encode_key};
use daybook_format::Op;
use daybook_store::{Cursor, Reader, VersionRef};
use daybook_value::Result;

use super::decode::Held;
use super::past::Ends;
use crate::Env;
use crate::tree::{Scan, Versions};

impl Scan {
    /// The places of the primary key that this scan's rows are paired up by, and are in order of.
    pub fn regrouped_by(&self) -> Option<&[usize]> {
        let is_regrouped = matches!(self.versions, Versions::Diff(_)) && self.table.key.is_empty();
        self.table.primary_key().filter(|_| is_regrouped).map(|(_, _, places)| places)
    }
}

/// For each primary key, the changed rows that had it at the first end and at the second. There
/// is at most one of each, unless that end is before the key was added.
pub(super) struct Regrouping<'a> {
    table: &'a Table,
    places: &'a [usize],
    ends: &'a Ends,
    sides: BTreeMap<Vec<u8>, [VecDeque<Held>; 2]>,
}

impl<'a> Regrouping<'a> {
    pub fn new(table: &'a Table, places: &'a [usize], ends: &'a Ends) -> Self {
        Self { table, places, ends, sides: BTreeMap::new() }
    }

    /// Takes the changes of some stored rows.
    pub fn add(&mut self, mut changes: Box<dyn Cursor>, env: &Env) -> Result<()> {
        let first = env.reader.snapshot_at(self.ends.from)?;
        let mut old_row = first.getter();
        while let Some(change) = changes.next()? {
            env.check()?;
            if change.op == Op::Update
                && let Some(old) = old_row(change.key)?
            {
                self.put(VersionRef { op: Op::Delete, value: &old.value, ..change })?;
            }
            self.put(change)?;
        }
        Ok(())
    }

    fn put(&mut self, version: VersionRef<'_>) -> Result<()> {
        let (mut values, mut key, held) = (Vec::new(), Vec::new(), Held::of(&version));
        self.table.decode(version.key, version.value, None, &mut values)?;
        encode_key(self.table.id, self.places.iter().map(|&place| &values[place]), &mut key);
        self.sides.entry(key).or_default()[usize::from(version.op != Op::Delete)].push_back(held);
        Ok(())
    }

    /// In order of primary key.
    pub fn changes(self) -> impl Iterator<Item = Held> {
        let table = &self.ends.table;
        let pairs = self.sides.into_values().flat_map(|[mut old, mut new]| {
            std::iter::from_fn(move || Some((old.pop_front(), new.pop_front())))
                .take_while(|(old, new)| old.is_some() || new.is_some())
        });
        pairs.filter_map(|(old, new)| {
            let Some(mut new) = new else { return old };
            let VersionRef { key, value, .. } = new.get();
            new.op = match old {
                Some(old) if table.is_same_row(key, old.get().value, value) => return None,
                Some(_) => Op::Update,
                None => Op::Insert,
            };
            Some(new)
        })
    }
}
