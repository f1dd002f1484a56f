//! A coded value, stored as a change to the one before it: how much of each end stays, and what
//! goes between. It needs no dictionary, so a merge never looks inside a value.

use daybook_format::DecodeError;
use daybook_format::codec::{Decoder, put_varint};

use crate::keys::{common_prefix, common_suffix};

/// A change that keeps less than this is not worth applying.
const MIN_KEPT_BYTES: usize = 6;

/// Writes the change from `base` to `value` over `out`, if that is worth it.
#[inline]
pub fn encode(base: &[u8], value: &[u8], out: &mut Vec<u8>) -> bool {
    let start = common_prefix(base, value);
    let end = common_suffix(&base[start..], &value[start..]);
    if start + end < MIN_KEPT_BYTES {
        return false;
    }
    out.clear();
    put_varint(out, start as u64);
    put_varint(out, end as u64);
    out.extend_from_slice(&value[start..value.len() - end]);
    true
}

#[inline]
pub fn apply(change: &[u8], value: &mut Vec<u8>) -> Result<(), DecodeError> {
    let mut input = Decoder(change);
    let (start, end) = (input.varint()? as usize, input.varint()? as usize);
    let (middle, old_length) = (input.0, value.len());
    if start.saturating_add(end) > old_length {
        return Err(DecodeError::Truncated);
    }
    let length = start + middle.len() + end;
    if length != old_length {
        value.resize(length.max(old_length), 0);
        value.copy_within(old_length - end..old_length, length - end);
        value.truncate(length);
    }
    value[start..length - end].copy_from_slice(middle);
    Ok(())
}
