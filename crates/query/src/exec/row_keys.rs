//! The keys of the rows that an index, or the arms of an OR, lead to.

use daybook_format::KeyRange;
use daybook_store::Reader;
use daybook_value::Result;

use super::Row;
use super::past::{Ends, committed};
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
            Ends::of(scan, ends, row, env)?;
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
        for range in path.ranges(row, env)? {
            let mut add = |key: &[u8], value: &[u8]| {
                let start = self.bytes.len();
                match &path.index {
                    Some(index) => scan.table.row_key(index, key, value, &mut self.bytes)?,
                    None => self.bytes.extend_from_slice(key),
                }
                self.spans.push((start, self.bytes.len()));
                row.tick(env)
            };
            let KeyRange { start, .. } = &range;
            match (path.is_unique, &path.index) {
                (true, None) => add(start, &[])?,
                (true, _) => {
                    env.reader.get(start)?.iter().try_for_each(|it| add(start, &it.value))?
                }
                _ => {
                    let mut entries = match scan.versions {
                        Versions::Live => env.reader.scan(&range)?,
                        Versions::History => env.reader.history(&range)?,
                        Versions::Diff(_) => committed(env)?.history(&range)?,
                    };
                    while let Some(entry) = entries.next()? {
                        add(entry.key, entry.value)?;
                    }
                }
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
