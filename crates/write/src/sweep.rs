//! Letting the rows of dropped tables and indexes expire.
//!
//! Cleanup keeps every key's last version, so a dropped table would stay on disk for ever. Once a
//! cluster has a horizon, its keys are deleted a batch at a time. No query sees those deletes:
//! positions that have the table are earlier. The disk is freed when the horizon passes them.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_catalog::spaces;
use daybook_format::{KeyRange, Label, Position, Space};
use daybook_projection::Transaction;
use daybook_store::{Reader, Snapshot};
use daybook_value::Result;

use crate::errors::write_error;
use crate::{Writer, keys};

const BATCH_BYTES: usize = 256 << 10;

/// Deletes one batch, if there is anything to delete.
pub(crate) async fn step(writer: &Writer, wait_limit: Duration) -> Result<()> {
    let latest = writer.projection.view().latest();
    if latest.horizon() == Position::ORIGIN || unswept(writer, &latest)?.is_empty() {
        return Ok(());
    }
    let label = Label { reason: "retention", ..Label::default() };
    let sweeping = writer.transact(latest.position(), label, wait_limit, |txn| {
        for (space, rest) in unswept(writer, txn.snapshot())? {
            // Writing the progress reads it, so of two projections only one sweeps a batch.
            let resume = delete_some(txn, &rest)?;
            keys::set(txn, progress_key(space), Some(resume))?;
            if txn.written_bytes() >= BATCH_BYTES {
                break;
            }
        }
        Ok(())
    });
    sweeping.await.map(drop)
}

/// Its value is the key to go on from, or empty once the space is.
fn progress_key(space: Space) -> Vec<u8> {
    [spaces::SWEEPS.prefix(), space.prefix()].concat()
}

fn unswept(writer: &Writer, snapshot: &Snapshot) -> Result<BTreeMap<Space, KeyRange>> {
    let catalog = writer.catalogs.of(snapshot)?;
    let mut left: BTreeMap<_, _> = catalog.unused_spaces().map(|s| (s, s.range())).collect();
    let mut marks = snapshot.scan(&spaces::SWEEPS.range())?;
    while let Some(mark) = marks.next()? {
        let Some(space) = Space::of(&mark.key[Space::PREFIX_BYTES..]) else { continue };
        if let Some(rest) = left.remove(&space).filter(|_| !mark.value.is_empty()) {
            left.insert(space, KeyRange { start: mark.value.to_vec(), ..rest });
        }
    }
    Ok(left)
}

/// Returns the new progress. Nothing writes to the range any more, so the scan is not recorded.
fn delete_some(txn: &mut Transaction, range: &KeyRange) -> Result<Vec<u8>> {
    let mut rows = txn.snapshot().scan(range)?;
    while let Some(row) = rows.next()? {
        if txn.written_bytes() >= BATCH_BYTES {
            return Ok(row.key.to_vec());
        }
        // No history will show this delete, so it need not carry the row into the log again.
        txn.delete(row.key.to_vec(), Vec::new()).map_err(write_error)?;
    }
    Ok(Vec::new())
}
