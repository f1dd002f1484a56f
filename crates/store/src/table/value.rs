//! A value's stored form: literal bytes and dictionary words, perhaps between the unchanged start
//! and end of the key's previous value.
//!
//! Any bytes survive the round trip. Only the saving depends on their being a row.

use std::sync::Arc;

use daybook_format::DecodeError;
use daybook_format::codec::{Decoder, put_bytes, put_varint};

use super::dictionary::{Candidate, Lexicon, Word, cell_at};
use crate::keys::{common_prefix, common_suffix};

// A token's first byte. Between `END` and `LONG_LITERAL` it is the length of a literal.
const END: u8 = 0;
const LONG_LITERAL: u8 = 33;
const SHORT_WORD: u8 = 34;
const LONG_WORD: u8 = 128;

const SHORT_LITERAL_BYTES: usize = LONG_LITERAL as usize - 1;

/// Appends `bytes[..length]`. Copying a fixed amount and cutting it back is quicker.
#[inline(always)]
fn append_short(bytes: &[u8], length: usize, out: &mut Vec<u8>) {
    let end = out.len() + length;
    match bytes.first_chunk::<SHORT_LITERAL_BYTES>() {
        Some(chunk) => out.extend_from_slice(chunk),
        None => out.extend_from_slice(bytes),
    }
    out.truncate(end);
}

#[inline(always)]
fn put_literal(bytes: &[u8], length: usize, out: &mut Vec<u8>) {
    if length > SHORT_LITERAL_BYTES {
        out.push(LONG_LITERAL);
        put_bytes(out, &bytes[..length]);
    } else if length > 0 {
        out.push(length as u8);
        append_short(bytes, length, out);
    }
}

pub struct Encoder {
    lexicon: Arc<Lexicon>,
    candidates: Vec<Candidate>,
}

impl Encoder {
    pub fn new(lexicon: Arc<Lexicon>) -> Self {
        Self { lexicon, candidates: Vec::new() }
    }

    /// Encodes `row` up to `stop`. Returns how many bytes that covered: more, if it ends in a word.
    #[inline]
    fn put_tokens(&mut self, row: &[u8], stop: usize, out: &mut Vec<u8>) -> usize {
        let mut written = 0;
        self.lexicon.find_all(row, stop, &mut self.candidates, |start, word, number| {
            put_literal(&row[written..], start - written, out);
            if number < usize::from(LONG_WORD - SHORT_WORD) {
                out.push(SHORT_WORD + number as u8);
            } else {
                out.extend_from_slice(&[LONG_WORD | (number >> 8) as u8, number as u8]);
            }
            written = start + word.len();
        });
        let end = written.max(stop);
        put_literal(&row[written..], end - written, out);
        end
    }

    #[inline]
    pub fn encode(&mut self, value: &[u8], out: &mut Vec<u8>) {
        self.put_tokens(value, value.len(), out);
    }

    /// Encodes `value` as a change to `base`.
    pub fn encode_change(&mut self, base: &[u8], value: &[u8], out: &mut Vec<u8>) {
        /// Words are found only from the start of a cell, but a short change has none worth finding.
        const SHORT_CHANGE_BYTES: usize = 8;
        /// Nor are they worth repeating more than this for.
        const MAX_REPEATED_BYTES: usize = 64;

        let same = common_prefix(base, value);
        let stop = value.len() - common_suffix(&base[same..], &value[same..]);
        let mut start = same;
        if stop - same > SHORT_CHANGE_BYTES {
            let cells = std::iter::successors(Some(0), |&start| Some(cell_at(value, start).1));
            let cell = cells.take_while(|&start| start <= same).last();
            start = cell.filter(|cell| same - cell <= MAX_REPEATED_BYTES).unwrap_or(same);
        }
        put_varint(out, start as u64);
        let covered = self.put_tokens(&value[start..], stop - start, out);
        out.push(END);
        put_varint(out, (value.len() - start - covered) as u64);
    }
}

#[inline(always)]
fn get_tokens(
    input: &mut Decoder<'_>,
    words: &[Word],
    out: &mut Vec<u8>,
) -> Result<(), DecodeError> {
    while let Ok(first) = input.byte() {
        let number = match first {
            LONG_WORD.. => usize::from(first - LONG_WORD) << 8 | usize::from(input.byte()?),
            SHORT_WORD.. => usize::from(first - SHORT_WORD),
            END => break,
            LONG_LITERAL => {
                out.extend_from_slice(input.bytes()?);
                continue;
            }
            length => {
                append_short(input.0, length.into(), out);
                input.take(length.into())?;
                continue;
            }
        };
        words.get(number).ok_or(DecodeError::Invalid("word"))?.append_to(out);
    }
    Ok(())
}

#[inline]
pub fn decode(stored: &[u8], words: &[Word], out: &mut Vec<u8>) -> Result<(), DecodeError> {
    out.clear();
    get_tokens(&mut Decoder(stored), words, out)
}

#[inline]
pub fn decode_change(
    base: &[u8],
    stored: &[u8],
    words: &[Word],
    out: &mut Vec<u8>,
) -> Result<(), DecodeError> {
    let mut input = Decoder(stored);
    let mut base = Decoder(base);
    out.clear();
    out.extend_from_slice(base.take(input.varint()? as usize)?);
    get_tokens(&mut input, words, out)?;
    let skipped =
        base.0.len().checked_sub(input.varint()? as usize).ok_or(DecodeError::Truncated)?;
    out.extend_from_slice(&base.0[skipped..]);
    Ok(())
}
