//! A value's **coded** form: literal bytes and dictionary words.
//!
//! Any bytes survive the round trip. Only the saving depends on their being a row.

use std::hint::select_unpredictable;
use std::ops::Range;
use std::sync::Arc;

use daybook_format::DecodeError;
use daybook_format::codec::{Decoder, put_bytes};

use super::dictionary::Lexicon;
use super::words::{MAX_SEARCHED_BYTES, Splitter, Word};

// A token's first byte. Between `END` and `LONG_LITERAL` it is the length of a literal.
const END: u8 = 0;
const LONG_LITERAL: u8 = 33;
const SHORT_WORD: u8 = 34;
const LONG_WORD: u8 = 128;

const SHORT_LITERAL_BYTES: usize = LONG_LITERAL as usize - 1;

fn put_literal(bytes: &[u8], out: &mut Vec<u8>) {
    if bytes.len() > SHORT_LITERAL_BYTES {
        out.push(LONG_LITERAL);
        put_bytes(out, bytes);
    } else if !bytes.is_empty() {
        out.push(bytes.len() as u8);
        out.extend_from_slice(bytes);
    }
}

/// A word's token, and its length.
#[inline(always)]
fn token(number: u16) -> ([u8; 2], usize) {
    let is_short = number < u16::from(LONG_WORD - SHORT_WORD);
    let short = number.wrapping_add(SHORT_WORD.into());
    let long = number.swap_bytes() | u16::from(LONG_WORD);
    (select_unpredictable(is_short, short, long).to_le_bytes(), 2 - usize::from(is_short))
}

/// A word of a value.
struct Candidate {
    word: Word,
    hash: u32,
    start: u16,
    number: u16,
}

pub struct Encoder {
    lexicon: Arc<Lexicon>,
    splitter: Splitter,
    /// Those of all the values in hand, and where each value's end.
    candidates: Vec<Candidate>,
    ends: Vec<usize>,
    /// The tokens up to a value's last word, which never take twice the bytes that they stand for.
    tokens: Box<[u8; 2 * MAX_SEARCHED_BYTES]>,
    /// For what needs a long literal.
    spare: Vec<u8>,
}

impl Encoder {
    /// How many values to give [`Self::encode_all`] at once.
    pub const GROUP: usize = 16;

    pub fn new(lexicon: Arc<Lexicon>) -> Self {
        let (splitter, candidates, ends, spare) = Default::default();
        let tokens = Box::new([0; 2 * MAX_SEARCHED_BYTES]);
        Self { lexicon, splitter, candidates, ends, tokens, spare }
    }

    pub fn encode(&mut self, value: &[u8]) -> &[u8] {
        self.look_up([value].into_iter());
        self.put_tokens(value, 0..self.candidates.len())
    }

    /// Gives `visit` each item with its value coded. It is quicker than one at a time: rare words
    /// are not in the processor's cache, and here the waits for all of them overlap.
    #[inline]
    pub fn encode_all<T, E>(
        &mut self,
        items: &[T],
        value: impl Fn(&T) -> &[u8],
        mut visit: impl FnMut(&T, &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        self.look_up(items.iter().map(&value));
        let mut start = 0;
        for (index, item) in items.iter().enumerate() {
            let end = self.ends[index];
            visit(item, self.put_tokens(value(item), start..end))?;
            start = end;
        }
        Ok(())
    }

    fn look_up<'v>(&mut self, values: impl Iterator<Item = &'v [u8]>) {
        let (lexicon, mut candidates) = (&*self.lexicon, std::mem::take(&mut self.candidates));
        candidates.clear();
        self.ends.clear();
        for value in values {
            self.splitter.load(value).for_each_word(|start, word| {
                let hash = lexicon.hash(word);
                candidates.push(Candidate { word, hash, start: start as u16, number: 0 });
            });
            self.ends.push(candidates.len());
        }
        candidates
            .iter_mut()
            .for_each(|candidate| candidate.number = lexicon.guess(candidate.hash));
        self.candidates = candidates;
    }

    /// Whether a word is known is a toss-up, so nothing here branches on it. Each word's tokens
    /// are written, and only counted if it is known.
    fn put_tokens(&mut self, value: &[u8], words: Range<usize>) -> &[u8] {
        let Self { lexicon, splitter, candidates, tokens, spare, .. } = self;
        let (row, lexicon) = (splitter.load(value), &**lexicon);
        // How much of the value the tokens cover, and their length.
        let (mut covered, mut length) = (0, 0);
        for &Candidate { word, start, number, .. } in &candidates[words] {
            let (start, is_known) = (usize::from(start), lexicon.is(number, word));
            let literal = start - covered;
            let mut end = length + literal + usize::from(literal > 0);
            if literal <= SHORT_LITERAL_BYTES {
                put_short(row.window(covered), literal, &mut tokens[length..]);
            } else if is_known {
                spare.clear();
                put_literal(&value[covered..start], spare);
                end = length + spare.len();
                tokens[length..end].copy_from_slice(spare);
            }
            let (token, token_bytes) = token(number);
            tokens[end..][..2].copy_from_slice(&token);
            length = select_unpredictable(is_known, end + token_bytes, length);
            covered = select_unpredictable(is_known, start + word.len(), covered);
        }
        let literal = value.len() - covered;
        if literal <= SHORT_LITERAL_BYTES && value.len() <= MAX_SEARCHED_BYTES {
            put_short(row.window(covered), literal, &mut tokens[length..]);
            return &tokens[..length + literal + usize::from(literal > 0)];
        }
        tokens[..length].clone_into(spare);
        put_literal(&value[covered..], spare);
        spare
    }
}

/// Writes a literal of the first `length` bytes, and then rubbish. A fixed amount is quicker.
#[inline(always)]
fn put_short(bytes: &[u8; SHORT_LITERAL_BYTES], length: usize, out: &mut [u8]) {
    out[1..][..SHORT_LITERAL_BYTES].copy_from_slice(bytes);
    out[0] = length as u8;
}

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
pub fn decode(coded: &[u8], words: &[Word], out: &mut Vec<u8>) -> Result<(), DecodeError> {
    out.clear();
    get_tokens(&mut Decoder(coded), words, out)
}

/// Decodes a change of format 1, which keeps the ends of the previous value as it was decoded.
pub fn decode_old_change(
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

#[cfg(test)]
mod tests {
    use daybook_format::row::put_cell;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn any_bytes_survive_the_round_trip_and_known_words_shrink() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let vocabulary: Vec<_> =
            (0..300).map(|n| format!("{n:0width$} ", width = 3 + n % 16)).collect();
        let mut row = |noise: f64| {
            let mut row = Vec::new();
            for _ in 0..random.random_range(0..6) {
                let mut cell = Vec::new();
                for _ in 0..1 << random.random_range(0..10) {
                    if random.random_bool(noise) {
                        cell.extend((0..random.random_range(0..50)).map(|_| random.random::<u8>()));
                    }
                    cell.extend(vocabulary[random.random_range(0..300)].bytes());
                }
                put_cell(&mut row, Some(&cell));
            }
            row.drain(..usize::from(random.random_bool(noise)).min(row.len()));
            row
        };
        let (mut words, mut splitter) = (std::collections::BTreeSet::new(), Splitter::default());
        (0..50).for_each(|_| splitter.load(&row(0.0)).for_each_word(|_, it| _ = words.insert(it)));
        let words: Arc<[Word]> = words.into_iter().collect();
        let (mut encoder, mut decoded) = (Encoder::new(Lexicon::new(words.clone())), Vec::new());
        for noise in [0.0, 0.1, 1.0].repeat(1000) {
            let value = row(noise);
            let coded = encoder.encode(&value);
            decode(coded, &words, &mut decoded).unwrap();
            assert_eq!(decoded, value);
            let is_plain = noise == 0.0 && (500..MAX_SEARCHED_BYTES).contains(&value.len());
            assert!(!is_plain || coded.len() < value.len() / 2);
        }
    }
}
