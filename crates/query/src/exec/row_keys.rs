//! The keys of the rows that an index, or the arms of an OR, lead to.

use std::cell::OnceCell;

use daybook_catalog::Index;
use daybook_format::Space;
use daybook_store::{Cursor, Reader};
use daybook_value::Result;

use super::Row;
use super::eras::moved;
use super::past::{Ends, Past, committed};
use crate::Env;
use crate::plan::{Path, Tail};
use crate::tree::{Scan, Versions};

#[derive(Default)]
pub(super) struct RowKeys {
    bytes: Vec<u8>,
    /// Where each key starts and ends in `bytes`.
    spans: Vec<(usize, usize)>,
}

impl RowKeys {
    /// In order, each once. For the past, these are the rows that were ever on the path.
    pub fn of(scan: &Scan, path: &Path, row: &mut Row, env: &Env) -> Result<Self> {
        // A diff that must be refused is so even if no row is found.
        if let Versions::Diff(ends) = &scan.versions {
            Ends::of((scan, &crate::Slots::new()), ends, row, env)?;
        }
        let mut keys = Self::default();
        match &path.tail {
            Tail::Either(arms) => arms.iter().try_for_each(|arm| keys.add(scan, arm, row, env))?,
            _ => keys.add(scan, path, row, env)?,
        }
        let Self { bytes, spans } = &mut keys;
        spans.sort_unstable_by(|a, b| bytes[a.0..a.1].cmp(&bytes[b.0..b.1]));
        spans.dedup_by(|a, b| bytes[a.0..a.1] == bytes[b.0..b.1]);
        Ok(keys)
    }

    fn add(&mut self, scan: &Scan, path: &Path, row: &mut Row, env: &Env) -> Result<()> {
        let (table, index, snapshot) = (&scan.table, path.index.as_ref(), OnceCell::new());
        let reader: &dyn Reader = match scan.versions {
            // No later entry can change a diff, so a transaction need not depend on these reads.
            Versions::Diff(_) => {
                snapshot.get_or_init(|| committed(env)).as_ref().map_err(Clone::clone)?
            }
            _ => scan.reader(env),
        };
        let past = (scan.versions != Versions::Live).then(|| Past::of(table, env)).transpose()?;
        let eras = past.map(|past| past.eras(env.reader.position()));
        for range in path.ranges(row, env)? {
            let mut add = |index: Option<&Index>, key: &[u8], value: &[u8]| {
                let start = self.bytes.len();
                match index {
                    Some(index) => table.row_key(index, key, value, &mut self.bytes)?,
                    None => self
                        .bytes
                        .extend(table.space().prefix().iter().chain(&key[Space::PREFIX_BYTES..])),
                }
                self.spans.push((start, self.bytes.len()));
                row.tick(env)
            };
            if path.is_unique {
                match index {
                    None => add(None, &range.start, &[])?,
                    _ => reader
                        .get(&range.start)?
                        .iter()
                        .try_for_each(|it| add(index, &range.start, &it.value))?,
                }
                continue;
            }
            let mut add_all = |index, mut entries: Box<dyn Cursor>| -> Result<()> {
                while let Some(entry) = entries.next()? {
                    add(index, entry.key, entry.value)?;
                }
                Ok(())
            };
            match &eras {
                None => add_all(index, reader.scan(&range)?)?,
                Some(eras) => eras.iter().try_for_each(|era| {
                    let (index, range) = match index.map(|index| era.index_like(table, index)) {
                        None => (None, moved(&range, era.table.space())),
                        Some(Some(own)) => (index, moved(&range, own.space)),
                        Some(None) => (None, era.table.space().range()),
                    };
                    add_all(index, era.history(&range, reader)?)
                })?,
            }
        }
        Ok(())
    }

    pub fn len(&self) -> usize {
        self.spans.len()
    }

    pub fn get(&self, index: usize) -> &[u8] {
        let (start, end) = self.spans[index];
        &self.bytes[start..end]
    }
}
