//! Sharing a build among threads. Each *lane* takes one range of the table's rows, in transactions of
//! its own. Two lanes meet only at a unique value that two rows have, and the loser then finds it taken.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use daybook_catalog::CatalogCache;
use daybook_format::{KeyRange, Space};
use daybook_projection::Transaction;
use daybook_runtime::{block_on, lower_priority, spawn_thread};
use daybook_store::{Reader, Snapshot};
use daybook_value::{Result, SqlError, interrupt};

use super::{Build, Entries, check_holder, is_final};
use crate::ddl::past_entries::{self, Tracing};
use crate::errors::too_large;
use crate::writer::{AfterCommit, Terms};

const MAX_LANES: u64 = 8;
/// One transaction stops at whichever it reaches first.
const BATCH_ROWS: usize = 4096;
const BATCH_BYTES: usize = 1 << 20;

/// One range of `rows` for each lane.
pub(super) fn cut(latest: &Snapshot, rows: Space) -> Result<Vec<KeyRange>> {
    let batches = latest.estimate(&rows.range())? / BATCH_ROWS as u64;
    Ok(latest.split(&rows.range(), batches.clamp(1, MAX_LANES) as usize)?)
}

/// Gives every row its entry, and says whether the index covers the past. No lane outlasts this.
pub(super) async fn fill(
    build: Build,
    ranges: Vec<KeyRange>,
    after: &AfterCommit<'_>,
) -> Result<bool> {
    let (terms, catalogs) = (after.terms.clone(), Arc::clone(&after.writer.catalogs));
    let lanes = Arc::new(Lanes { build, terms, catalogs, has_failed: AtomicBool::new(false) });
    let start = |range| {
        let (lanes, interrupt) = (Arc::clone(&lanes), interrupt::current());
        spawn_thread("db-index", move || {
            lower_priority();
            let work = || block_on(lanes.run(range));
            let done = if let Some(interrupt) = interrupt { interrupt.watch(work) } else { work() };
            done.inspect_err(|_| lanes.has_failed.store(true, Relaxed))
        })
    };
    let mut ends = Vec::new();
    for lane in Vec::from_iter(ranges.into_iter().map(start)) {
        ends.push(lane.await.map_err(|error| SqlError::internal(error.to_string())).flatten());
    }
    // If the rows do not allow the index, it makes no difference what else went wrong.
    ends.sort_by_key(|end| !end.as_ref().is_err_and(is_final));
    ends.into_iter().try_fold(true, |covers_past, end| Ok(end? && covers_past))
}

struct Lanes {
    build: Build,
    terms: Terms,
    catalogs: Arc<CatalogCache>,
    /// The other lanes then stop, and what they return means nothing.
    has_failed: AtomicBool,
}

impl Lanes {
    async fn run(&self, range: KeyRange) -> Result<bool> {
        let mut left = Some(range.clone());
        while let Some(rest) = left.filter(|_| !self.has_failed.load(Relaxed)) {
            left = self.terms.transact(|txn| self.fill_batch(txn, &rest)).await?.0;
        }
        let mut tracing = Tracing::of(range);
        while let Tracing::From(rest, position) = &tracing
            && !self.has_failed.load(Relaxed)
        {
            let batch = |txn: &mut Transaction| {
                let catalog = self.catalogs.of(txn.snapshot())?;
                let (table, index) = self.build.find_for(&self.terms, &catalog)?;
                past_entries::trace(txn, table, index, (rest, *position), false)
            };
            tracing = self.terms.transact(batch).await?.0;
        }
        Ok(matches!(tracing, Tracing::Done))
    }

    /// Gives the first rows of `range` their entries, and returns the rest of it.
    fn fill_batch(&self, txn: &mut Transaction, range: &KeyRange) -> Result<Option<KeyRange>> {
        let snapshot = txn.snapshot().clone();
        let catalog = self.catalogs.of(&snapshot)?;
        let (table, index) = self.build.find_for(&self.terms, &catalog)?;
        if Space::of(&range.start) != Some(table.space()) {
            return Err(SqlError::internal("the table's rows moved during a build"));
        }
        let (mut rows, mut entries) = (snapshot.scan(range)?, Entries::of(&catalog, table, index)?);
        let (mut batch, mut count, mut bytes, mut rest) = (Vec::new(), 0, 0, None);
        while let Some(row) = rows.next()? {
            if count == BATCH_ROWS || bytes >= BATCH_BYTES {
                rest = Some(KeyRange { start: row.key.to_vec(), end: range.end.clone() });
                break;
            }
            count += 1;
            let Some((key, value)) = entries.of_row(row)? else { continue };
            bytes += key.len() + value.len();
            batch.push((key, value));
        }
        // Keys are quickest to look up in order, which also brings a batch's duplicates together.
        batch.sort_unstable();
        for pair in batch.windows(2).filter(|pair| pair[0].0 == pair[1].0) {
            check_holder(index, &pair[0].1, &pair[1].1)?;
        }
        let mut stored = snapshot.getter();
        for (key, value) in batch {
            // An entry that is there stays right without us, so that read is not recorded.
            if let Some(entry) = stored(&key)? {
                check_holder(index, &entry.value, &value)?;
            } else {
                txn.depend_on_key(&key);
                txn.insert(key, value).map_err(too_large)?;
            }
        }
        Ok(rest)
    }
}
