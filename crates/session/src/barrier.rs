//! A query of the records of reads must see those that only witnesses have so far.
//!
//! Whatever reads the records passes the barrier as it does so, however the statement came to name
//! them. Sessions also pass it early where they can, so that the snapshot itself has the records.

use std::sync::OnceLock;
use std::time::Duration;

use daybook_format::Position;
use daybook_projection::{Client, ReadAt};
use daybook_runtime::{Instant, timeout};
use daybook_store::Reader;
use daybook_value::{Result, SqlError, SqlState};
use daybook_write::read_error;

use crate::caller::Caller;

/// One transaction's. It is passed once, so that all of its statements see the same records.
#[derive(Default)]
pub struct Barrier(OnceLock<Position>);

impl Barrier {
    /// Whether the records are read after `snapshot`, or may yet be.
    pub fn may_follow(&self, snapshot: Position) -> bool {
        self.0.get().is_none_or(|&passed| passed > snapshot)
    }

    /// A position with the record of every strict read that was answered before the first call.
    pub async fn pass(&self, caller: &Caller, limit: Duration) -> Result<Position> {
        if let Some(&passed) = self.0.get() {
            return Ok(passed);
        }
        let (shared, began) = (&caller.engine.0, Instant::now());
        let projection = &shared.projection;
        let fresh = || async { projection.read(ReadAt::Fresh, limit).await.map_err(read_error) };
        let once = || async {
            let before = fresh().await?;
            match shared.read_log.commit_witnessed(projection, &before).await? {
                true => fresh().await,
                false => Ok(before),
            }
        };
        let must_go_on = |error: &SqlError| {
            error.code == SqlState::WAIT_LIMIT
                && caller.is_owed_outcome()
                && began.elapsed() < limit
        };
        let passing = async {
            loop {
                match once().await {
                    Err(error) if must_go_on(&error) => {}
                    passed => break passed,
                }
            }
        };
        let whole = timeout(limit, passing).await.map_err(|_| {
            let message = "daybook.wait_limit passed before the latest records of reads committed";
            let hint = "Retry, or ask AS OF a position, which shows what had committed by then.";
            SqlError::new(SqlState::WAIT_LIMIT, message).with_hint(hint)
        })??;
        Ok(*self.0.get_or_init(|| whole.position()))
    }
}
