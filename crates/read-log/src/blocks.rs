//! Commits the blocks that let old batches leave the stores. Any projection may.

use std::time::Duration;

use daybook_evidence::read_log::Round;
use daybook_format::Position;
use daybook_format::protocol::OWN_WAIT_LIMIT;
use daybook_projection::{Projection, ReadAt, State};
use daybook_runtime::{random, sleep, spawn_blocking};
use daybook_value::{Result, SqlError};
use daybook_write::{read_error, write_error};

use crate::entries::{Start, has_sixth_version, transact};

/// Each waits a random share of this, so that two seldom do the same work.
const LONGEST_PAUSE: Duration = Duration::from_secs(4);

/// Never returns.
pub async fn keep_making_blocks(projection: &Projection, window_bytes: u64) {
    let mut seen = Position::ORIGIN;
    loop {
        sleep(LONGEST_PAUSE.mul_f64(random())).await;
        let tip = projection.view().tip().position;
        if projection.status().state == State::Serving
            && std::mem::replace(&mut seen, tip) != tip
            && let Err(error) = make_blocks(projection, window_bytes).await
        {
            tracing::warn!(%error, "old records of reads cannot leave the stores");
        }
    }
}

/// Returns once too few batches wait, or another projection has taken over.
pub async fn make_blocks(projection: &Projection, window_bytes: u64) -> Result<()> {
    loop {
        let snapshot = projection.view().latest();
        let next = spawn_blocking(move || -> Result<_> {
            let has_blocks = has_sixth_version(&snapshot)?;
            Ok(if has_blocks { Round::next(&snapshot, window_bytes)? } else { None })
        });
        let next = next.await.map_err(|error| SqlError::internal(error.to_string()))?;
        let Some(round) = next? else { return Ok(()) };
        let written = transact(projection, Start::Fresh, |txn| {
            if round.is_next(txn)? {
                for (key, value) in &round.writes {
                    txn.put(key.clone(), value.clone()).map_err(write_error)?;
                }
            }
            Ok(())
        });
        let Some(position) = written.await else { return Ok(()) };
        projection.read(ReadAt::AtLeast(position), OWN_WAIT_LIMIT).await.map_err(read_error)?;
    }
}
