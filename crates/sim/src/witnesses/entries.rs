//! The entries that a recorder commits.
//!
//! A batch is a key and then its records. A piece's value is the length at which it starts, and
//! then its own records. Each of those numbers has eight bytes.

use std::time::Duration;

use daybook_format::witness::Epoch;
use daybook_format::{Label, Position, Space};
use daybook_projection::{Finish, Projection, ReadAt, Transaction, WriteError};
use daybook_store::Reader;
use daybook_witness::{Census, Piece};

use crate::world::Surroundings;

pub const REASON: &str = "read log";
/// No record has this number.
pub const GAP: u64 = 0;
/// Nor this, or any higher.
const PAST_RECORDS: u64 = 1 << 62;
const KEY_BYTES: usize = Space::PREFIX_BYTES + 8;
const ATTEMPT_LIMIT: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

pub fn key_of_batch(first_record: u64) -> Vec<u8> {
    [&Space::READ_LOG.prefix()[..], &first_record.to_be_bytes()].concat()
}

/// Each stream has its own, or one gap would make every later one a repeat.
pub fn key_of_gap(stream: Epoch) -> Vec<u8> {
    key_of_batch(PAST_RECORDS + stream.get())
}

/// The batch that stands for a gap.
pub fn gap(stream: Epoch) -> Vec<u8> {
    [key_of_gap(stream), GAP.to_be_bytes().into()].concat()
}

fn numbers(bytes: &[u8]) -> impl Iterator<Item = u64> {
    bytes.as_chunks().0.iter().copied().map(u64::from_be_bytes)
}

pub fn records_in(piece: &[u8]) -> impl Iterator<Item = u64> {
    numbers(piece).skip(1)
}

pub fn insert(txn: &mut Transaction, batch: &[u8]) -> Result<(), WriteError> {
    let (key, records) = batch.split_at(KEY_BYTES);
    let end = |value: &[u8]| numbers(value).next().unwrap_or(0) as usize + value.len() - 8;
    let reach = |key: &[u8]| txn.get(key).map(|found| found.map(|it| end(&it.value)));
    if let Some(Piece { key, from }) = Piece::missing(key, records.len(), reach)? {
        txn.insert(key, [&(from as u64).to_be_bytes(), &records[from..]].concat())?;
    }
    Ok(())
}

#[derive(Clone)]
pub struct Committer(pub Projection, pub Surroundings);

impl Committer {
    /// Returns a position at which the work is done.
    pub async fn transact(
        &self,
        work: impl Fn(&mut Transaction) -> Result<(), WriteError>,
    ) -> Position {
        let attempt = async || {
            let mut attempts = self.0.attempts(ATTEMPT_LIMIT);
            loop {
                let mut txn = attempts.begin(Position::ORIGIN).await.ok()?;
                work(&mut txn).ok()?;
                let label = Label { reason: REASON, ..Label::default() };
                match attempts.finish(&txn, label).await.ok()? {
                    Finish::Committed(at) | Finish::Held(at) => return Some(at),
                    Finish::RunAgain => {}
                }
            }
        };
        self.persist(attempt).await
    }

    pub async fn census(&self, at: ReadAt) -> Census {
        self.persist(async || Census::read(&self.0.read(at, ATTEMPT_LIMIT).await.ok()?).ok()).await
    }

    async fn persist<T>(&self, attempt: impl AsyncFn() -> Option<T>) -> T {
        loop {
            if let Some(outcome) = attempt().await {
                return outcome;
            }
            self.1.pause(RETRY_PAUSE).await;
        }
    }
}
