//! Blocks: what stays in the stores of the batches that leave them.
//!
//! A block has a [`List`] of batches, which says where in the log each is, and a [`Filter`], which
//! says what their records asked for. Both are keys that an ordinary entry writes, once.
//!
//! Invariant: every batch that was written up to the [`Ledger`]'s position is in a list, and the
//! [floor](daybook_format::reads::FLOOR) is at most that position.

mod audit;
mod filter;
mod fingerprints;
mod ledger;
mod list;
mod round;

use std::ops::RangeInclusive;

use daybook_catalog::spaces;
use daybook_format::{DecodeError, KeyRange, Timestamp};
use daybook_store::{Reader, StoreError, View};
use daybook_value::SqlError;
use serde::{Deserialize, Serialize};

pub use audit::BlockAudit;
pub(super) use filter::{Filter, Groups, Shape};
pub(super) use ledger::Ledger;
pub(super) use list::{List, Listed};
pub use round::Round;

use super::batch::time_of;

#[derive(Debug, thiserror::Error)]
pub enum BlockError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

impl From<BlockError> for SqlError {
    fn from(error: BlockError) -> Self {
        match error {
            BlockError::Store(cause) => cause.into(),
            BlockError::Decode(cause) => cause.into(),
        }
    }
}

type Result<T, E = BlockError> = std::result::Result<T, E>;

const VERSION: u8 = 1;
/// Invariant: a batch's time is not before its block's, and less than this after it.
const SPAN_MICROS: i64 = 600_000_000;

/// The byte after the space. Then come the block's time and its number.
#[derive(Clone, Copy)]
pub(super) enum Half {
    List = 0xfc,
    Filter = 0xfd,
}

impl Half {
    pub fn key(self, name: &[u8]) -> Vec<u8> {
        [&spaces::READ_LOG.prefix()[..], &[self as u8], name].concat()
    }

    /// The blocks that may have a batch from these microseconds since 1970.
    pub fn during(self, micros: &RangeInclusive<i64>) -> KeyRange {
        let at = |micros: i64| self.key(&micros.max(0).to_be_bytes());
        let start = at(micros.start().saturating_sub(SPAN_MICROS));
        KeyRange { start, end: at(micros.end().saturating_add(1)) }
    }
}

/// What the keys of a block's halves share, and its time.
pub(super) fn name_in(key: &[u8]) -> Result<(&[u8], Timestamp), DecodeError> {
    let (_, name) = key.split_last_chunk::<16>().ok_or(DecodeError::Truncated)?;
    Ok((name, Timestamp(i64::from_be_bytes(*name.first_chunk().expect("it has 16 bytes")))))
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, vec![VERSION]).expect("a vector takes any value")
}

fn decode<'a, T: Deserialize<'a>>(value: &'a [u8]) -> Result<T, DecodeError> {
    match value.split_first().ok_or(DecodeError::Truncated)? {
        (&VERSION, rest) => postcard::from_bytes(rest).map_err(|_| INVALID),
        (&version, _) => Err(DecodeError::UnknownVersion(version)),
    }
}

pub(super) const INVALID: DecodeError = DecodeError::Invalid("block of records");

/// For a batch or a piece that a lookup in `view` did not find: the length of its records, if it
/// has committed and left.
pub fn records_bytes_of_left(view: &View, key: &[u8]) -> Result<Option<usize>> {
    let time = time_of(key)?;
    if Some(time) > Ledger::of(view)?.latest_left {
        return Ok(None);
    }
    let mut lists = view.with_blocks().scan(&Half::List.during(&(time.0..=time.0)))?;
    while let Some(list) = lists.next()? {
        let batches = List::decode(list.key, list.value)?.batches;
        if let Some(found) = batches.iter().find(|batch| batch.key == key) {
            return Ok(Some(found.records_bytes));
        }
    }
    Ok(None)
}
