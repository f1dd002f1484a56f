//! Row images: one cell for each column number, in order.
//!
//! A cell is its length plus one, then its bytes; a length of zero is NULL. A row written
//! before a column was added simply ends early. Only integer cells have a meaning below SQL,
//! because the leader adds to them (see [`crate::Rebase`]).

use crate::codec::{DecodeError, Decoder, put_varint};

/// The most that a write may make a row's image.
pub const MAX_ROW_BYTES: usize = 16 << 20;

/// A column's bytes, or NULL.
pub type Cell<'a> = Option<&'a [u8]>;

#[inline]
pub fn put_cell(row: &mut Vec<u8>, cell: Cell<'_>) {
    put_varint(row, cell.map_or(0, |bytes| bytes.len() as u64 + 1));
    row.extend_from_slice(cell.unwrap_or_default());
}

/// Appends an integer cell: two's complement, low byte first, as short as possible.
#[inline]
pub fn put_integer(row: &mut Vec<u8>, value: i64) {
    let bits = 65 - (value ^ (value >> 63)).leading_zeros() as usize;
    let length = if value == 0 { 0 } else { bits.div_ceil(8) };
    put_cell(row, Some(&value.to_le_bytes()[..length]));
}

/// The value in a cell that [`put_integer`] wrote.
#[inline]
pub fn integer(cell: &[u8]) -> Result<i64, DecodeError> {
    if cell.len() > 8 {
        return Err(DecodeError::Invalid("integer cell"));
    }
    let sign = cell.last().map_or(0, |&high| i64::from(high as i8) >> 8);
    Ok(cell.iter().rev().fold(sign, |value, &byte| value << 8 | i64::from(byte)))
}

/// A row's cells, from column 0. It ends after the first error.
#[inline]
pub fn cells(row: &[u8]) -> impl Iterator<Item = Result<Cell<'_>, DecodeError>> {
    let mut input = Decoder(row);
    std::iter::from_fn(move || {
        (!input.is_empty()).then(|| next_cell(&mut input).inspect_err(|_| input.0 = &[]))
    })
}

#[inline]
fn next_cell<'a>(input: &mut Decoder<'a>) -> Result<Cell<'a>, DecodeError> {
    input.varint()?.checked_sub(1).map(|length| input.take(length as usize)).transpose()
}
