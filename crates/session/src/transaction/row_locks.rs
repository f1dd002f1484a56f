//! `SELECT ... FOR UPDATE`: a turn at the leader on the keys read, taken before the rows are shown.
//!
//! The turn only keeps others out of the way. The certifier still decides what commits, so a
//! transaction that outlives its lease is no less serializable.

use std::time::Duration;

use daybook_value::{Result, SqlError};
use daybook_write::read_error;

use super::Work;

/// How long a holder keeps others waiting, if it neither commits nor rolls back.
const LEASE: Duration = Duration::from_secs(1);

impl Work {
    /// Queues for the rows that the last step read, and then reads them again.
    pub(super) async fn lock_rows(&mut self) -> Result<()> {
        let Self { caller, attempts, run, .. } = self;
        let txn = &run.as_ref().expect("a run has begun").txn;
        *attempts.wait_left() = caller.waits.left();
        let hold = async { attempts.hold_keys(txn, LEASE).await.map_err(read_error) };
        let held = caller.unless_canceled(hold).await;
        caller.waits.set_left(*attempts.wait_left());
        if held? {
            self.run_again().await?;
        }
        Ok(())
    }
}

pub(super) fn too_many_rows() -> SqlError {
    SqlError::limit("FOR UPDATE cannot hold so many rows")
        .with_hint("Add a LIMIT, or leave it out.")
}
