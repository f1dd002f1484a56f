//! The read log's own entries.

use std::time::Duration;

use daybook_evidence::read_log::KEY_BYTES;
use daybook_format::{Label, Position};
use daybook_projection::{Ack, Finish, Projection, Transaction};
use daybook_runtime::sleep;
use daybook_store::Reader;
use daybook_value::Result;
use daybook_write::{commit_error, read_error, write_error};

const ATTEMPT_LIMIT: Duration = Duration::from_secs(5);
/// Readers may be waiting.
const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// Writes a batch, given as its key and then its value. Returns false if the log has it already, so
/// one whose fate was unknown is not written twice.
pub fn insert(txn: &mut Transaction, batch: &[u8]) -> Result<bool> {
    let (key, value) = batch.split_at(KEY_BYTES);
    let is_new = txn.get(key)?.is_none();
    if is_new {
        txn.insert(key.to_vec(), value.to_vec()).map_err(|error| write_error(error.into()))?;
    }
    Ok(is_new)
}

#[derive(Clone, Copy)]
pub enum Start {
    Applied,
    /// For work that may write nothing because of what it reads.
    Fresh,
}

/// Runs `work` until what it writes has committed, and returns where. It reads no keys but one
/// projection's, so it conflicts with no other's batches.
pub async fn transact(
    projection: &Projection,
    start: Start,
    work: impl Fn(&mut Transaction) -> Result<()>,
) -> Option<Position> {
    let attempt = async || -> Result<Option<Position>> {
        let mut attempts = projection.attempts(ATTEMPT_LIMIT);
        if let Start::Applied = start {
            // Readers of the past are waiting, and must not wait for this projection to catch up.
            attempts.set_ack(Ack::Urgently);
        }
        loop {
            let txn = match start {
                Start::Applied => attempts.begin(Position::ORIGIN).await,
                Start::Fresh => attempts.begin_fresh(Position::ORIGIN).await,
            };
            let mut txn = txn.map_err(read_error)?;
            work(&mut txn)?;
            if !txn.has_writes() {
                return Ok(None);
            }
            let label = Label { reason: "read log", ..Label::default() };
            match attempts.finish(&txn, label).await.map_err(commit_error)? {
                Finish::Committed(at) | Finish::Held(at) => return Ok(Some(at)),
                Finish::RunAgain => {}
            }
        }
    };
    loop {
        match attempt().await {
            Ok(position) => return position,
            Err(error) => tracing::debug!(%error, "an entry of the read log must be sent again"),
        }
        sleep(RETRY_PAUSE).await;
    }
}
