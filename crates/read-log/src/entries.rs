//! The read log's own entries.

use std::time::Duration;

use daybook_evidence::read_log::{KEY_BYTES, Stored, is_destroyed, records_bytes_of_left};
use daybook_format::probe::planted;
use daybook_format::{ClusterVersion, Label, Position, key};
use daybook_projection::{Ack, Finish, Projection, Transaction};
use daybook_runtime::sleep;
use daybook_store::Reader;
use daybook_value::Result;
use daybook_witness::Piece;
use daybook_write::{commit_error, read_error, write_error};

const ATTEMPT_LIMIT: Duration = Duration::from_secs(5);
/// Readers may be waiting.
pub const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// Writes what the log lacks of a batch, given as its key and then its value. Returns false if that
/// is nothing, so one whose fate was unknown is not written twice.
pub fn insert(txn: &mut Transaction, batch: &[u8]) -> Result<bool> {
    let (key, value) = batch.split_at(KEY_BYTES);
    let own = Stored::new(key, value)?;
    let reach = |key: &[u8]| -> Result<_> {
        Ok(match txn.get(key)? {
            Some(found) => Some(Stored::new(key, &found.value)?.records_bytes()?),
            None if planted("reads-that-left-commit-again") => None,
            None => records_bytes_of_left(txn.snapshot().view(), key)?,
        })
    };
    let Some(Piece { key, from }) = Piece::missing(key, own.records_bytes()?, reach)? else {
        return Ok(false);
    };
    let value = if from == 0 { value.to_vec() } else { own.without_first(from)? };
    txn.insert(key, value).map_err(|error| write_error(error.into()))?;
    Ok(true)
}

/// The same for a batch that an earlier process left, which may have been away for years.
pub fn insert_inherited(txn: &mut Transaction, batch: &[u8]) -> Result<()> {
    let (key, value) = batch.split_at(KEY_BYTES);
    if is_destroyed(txn.snapshot().view(), key, value)? {
        Ok(())
    } else {
        insert(txn, batch).map(drop)
    }
}

/// Whether witnesses, blocks and columns may be used.
pub fn has_sixth_version(reader: &dyn Reader) -> Result<bool> {
    has_version(reader, ClusterVersion::SIXTH)
}

pub fn has_version(reader: &dyn Reader, least: ClusterVersion) -> Result<bool> {
    let version = reader.get(key::VERSION)?.map(|it| ClusterVersion::decode(&it.value));
    Ok(version.transpose()? >= Some(least))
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
