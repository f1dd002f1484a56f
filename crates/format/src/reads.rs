//! The keys of the read log that the stores know, since old batches of records leave them.

use crate::{KeyRange, Position, Space};

/// The *floor*: a store need not keep a batch that was written up to here, since a block lists it.
/// Its value is a [`crate::key::horizon_value`], and only rises.
pub const FLOOR: &[u8] = b"\0\0\0\x04\xfa";

/// The space, the first record's time, the process and the batch's number. A piece's key is longer.
pub const KEY_BYTES: usize = Space::PREFIX_BYTES + 3 * 8;

const FIRST: &[u8] = &Space::READ_LOG.prefix();
/// No time is negative.
const END: &[u8] = b"\0\0\0\x04\x80";

/// The keys of all batches, pieces and gaps.
pub fn batches() -> KeyRange {
    KeyRange { start: FIRST.to_vec(), end: END.to_vec() }
}

/// Whether a key from `first` to `last` may be among [`batches`].
#[inline]
pub fn meets_batches(first: &[u8], last: &[u8]) -> bool {
    first < END && FIRST <= last
}

/// Whether the key is a batch's or a piece's. A gap has the number 0 or the greatest, and stays.
#[inline]
pub fn may_leave(key: &[u8]) -> bool {
    let is_counted = |number: &[u8]| number != [0; 8] && number != [u8::MAX; 8];
    key.starts_with(FIRST) && key < END && key.get(KEY_BYTES - 8..KEY_BYTES).is_some_and(is_counted)
}

/// Whether the key is that of a block's list or filter.
#[inline]
pub fn is_of_block(key: &[u8]) -> bool {
    matches!(key, [0, 0, 0, 4, 0xfc | 0xfd, ..])
}

#[inline]
pub fn has_left(key: &[u8], written: Position, floor: Position) -> bool {
    written <= floor && may_leave(key)
}
