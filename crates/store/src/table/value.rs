//! A value's stored form: literal bytes and dictionary words, perhaps between the unchanged start
//! and end of the key's previous value.
//!
//! Any bytes survive the round trip. Only the saving depends on their being a row.

use daybook_format::DecodeError;
use daybook_format::codec::{Decoder, put_varint};

use super::dictionary::{Dictionary, Lexicon, first_cell};
use crate::keys::{common_prefix, common_suffix};

#[inline]
fn put_literal(bytes: &[u8], out: &mut Vec<u8>) {
    if !bytes.is_empty() {
        put_varint(out, (bytes.len() as u64) << 1);
        out.extend_from_slice(bytes);
    }
}

/// Encodes the cells of `row` that start before `stop`. Returns how many bytes that covered,
/// which is more than `stop` if it ends in a word.
#[inline]
fn put_cells(row: &[u8], stop: usize, lexicon: &Lexicon, out: &mut Vec<u8>) -> usize {
    let (mut written, mut read) = (0, 0);
    while read < stop {
        let cell = first_cell(&row[read..]);
        if let Some(number) = lexicon.find(cell) {
            put_literal(&row[written..read], out);
            put_varint(out, (number as u64) << 1 | 1);
            written = read + cell.len();
        }
        read += cell.len();
    }
    let end = written.max(stop);
    put_literal(&row[written..end], out);
    end
}

#[inline]
pub fn encode(value: &[u8], lexicon: &Lexicon, out: &mut Vec<u8>) {
    put_cells(value, value.len(), lexicon, out);
}

/// Encodes `value` as a change to `base`.
pub fn encode_change(base: &[u8], value: &[u8], lexicon: &Lexicon, out: &mut Vec<u8>) {
    /// A longer shared start of a cell is worth more than the chance of a word.
    const LONG_BYTES: usize = 256;

    let same = common_prefix(base, value);
    let mut start = 0;
    while start < same {
        let next = start + first_cell(&value[start..]).len();
        if next > same {
            break;
        }
        start = next;
    }
    if same - start > LONG_BYTES {
        start = same;
    }
    let rest = &value[start..];
    let stop = rest.len() - common_suffix(&base[start..], rest);
    put_varint(out, start as u64);
    let covered = put_cells(rest, stop, lexicon, out);
    // The zero stands where a token would, as an empty literal never does.
    out.push(0);
    put_varint(out, (rest.len() - covered) as u64);
}

/// Appends tokens up to the end of `input`, or up to a zero.
#[inline]
fn get_cells(
    input: &mut Decoder<'_>,
    dictionary: &Dictionary,
    out: &mut Vec<u8>,
) -> Result<(), DecodeError> {
    while !input.is_empty() {
        let token = input.varint()? as usize;
        out.extend_from_slice(match token {
            0 => break,
            _ if token & 1 == 0 => input.take(token >> 1)?,
            _ => dictionary.word(token >> 1).ok_or(DecodeError::Invalid("word"))?,
        });
    }
    Ok(())
}

#[inline]
pub fn decode(
    stored: &[u8],
    dictionary: &Dictionary,
    out: &mut Vec<u8>,
) -> Result<(), DecodeError> {
    out.clear();
    get_cells(&mut Decoder(stored), dictionary, out)
}

#[inline]
pub fn decode_change(
    base: &[u8],
    stored: &[u8],
    dictionary: &Dictionary,
    out: &mut Vec<u8>,
) -> Result<(), DecodeError> {
    let mut input = Decoder(stored);
    let mut base = Decoder(base);
    out.clear();
    out.extend_from_slice(base.take(input.varint()? as usize)?);
    get_cells(&mut input, dictionary, out)?;
    let skipped =
        base.0.len().checked_sub(input.varint()? as usize).ok_or(DecodeError::Truncated)?;
    out.extend_from_slice(&base.0[skipped..]);
    Ok(())
}
