//! Dictionaries: the common words of a run's rows, stored once and named by number.
//!
//! Records are made of names, codes and stock phrases. Looking words up costs a fraction of general
//! compression, and one row can be read without its neighbours.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use daybook_format::codec::Decoder;
use foldhash::fast::FixedState;
use xxhash_rust::xxh3::xxh3_128;

use crate::folder::{FileId, FileRef, Folder, StoredFile};
use crate::memory::prefetch;
use crate::{FORMAT_VERSION, Result};

const MAGIC: [u8; 8] = [b'd', b'a', b'y', b'd', b'i', b'c', b't', FORMAT_VERSION];
const MAX_WORDS: usize = 32 << 10;
const MIN_WORD_BYTES: usize = 4;
const MAX_WORD_BYTES: usize = 15;

/// The rest of a longer row is left to general compression.
const MAX_SEARCHED_BYTES: usize = 4096;

/// A word is common if a sample has it this often.
const MIN_SIGHTINGS: u32 = 3;

/// The most rows worth sampling.
pub const FULL_SAMPLE_ROWS: u64 = 96 << 10;

/// Bytes padded with zeros, then their count: so a word is hashed, compared and copied in one piece.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Word(u128);

impl Word {
    /// The word at `start`, in a cell that ends at `end`. It runs through the first space that
    /// leaves it long enough.
    #[inline(always)]
    fn at(row: &[u8], start: usize, end: usize) -> Self {
        const ONES: u128 = u128::MAX / 0xff;
        let window = match (row[start..].first_chunk(), row.last_chunk()) {
            (Some(bytes), _) => u128::from_le_bytes(*bytes),
            (None, Some(bytes)) => u128::from_le_bytes(*bytes) >> (8 * (start + 16 - row.len())),
            (None, None) => {
                row[start..].iter().rfold(0, |word, &byte| word << 8 | u128::from(byte))
            }
        };
        let zero_if_space =
            (window ^ (ONES * u128::from(b' '))) | ((1 << (8 * (MIN_WORD_BYTES - 1))) - 1);
        let spaces = zero_if_space.wrapping_sub(ONES) & !zero_if_space & (ONES << 7);
        let length =
            (spaces.trailing_zeros() as usize / 8 + 1).min(MAX_WORD_BYTES).min(end - start);
        Self(window & ((1 << (8 * length)) - 1) | (length as u128) << (8 * MAX_WORD_BYTES))
    }

    #[inline]
    pub fn len(self) -> usize {
        (self.0 >> (8 * MAX_WORD_BYTES)) as usize
    }

    #[inline]
    pub fn append_to(self, out: &mut Vec<u8>) {
        let length = out.len() + self.len();
        out.extend_from_slice(&self.0.to_le_bytes());
        out.truncate(length);
    }

    #[inline]
    fn mix(self) -> u32 {
        let low = (self.0 as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32);
        ((low ^ (self.0 >> 64) as u64).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 32) as u32
    }
}

/// Where the contents of the cell at `start` begin and end. Bytes that are no cell count as one.
#[inline(always)]
pub fn cell_at(row: &[u8], start: usize) -> (usize, usize) {
    let mut input = Decoder(&row[start..]);
    let length = input.varint().map_or(u64::MAX, |length| length.saturating_sub(1));
    let contents = row.len() - input.0.len();
    (contents, contents + length.min(input.0.len() as u64) as usize)
}

/// Visits each word of `row` that starts before `stop`, with its offset.
#[inline(always)]
fn for_each_word(row: &[u8], stop: usize, mut visit: impl FnMut(usize, Word)) {
    let (stop, mut cell_end) = (stop.min(MAX_SEARCHED_BYTES), 0);
    while cell_end < stop {
        let mut start;
        (start, cell_end) = cell_at(row, cell_end);
        while start + MIN_WORD_BYTES <= cell_end && start < stop {
            let word = Word::at(row, start, cell_end);
            visit(start, word);
            start += word.len();
        }
    }
}

/// A dictionary's file, read when it is first needed.
pub struct DictionaryFile {
    pub stored: Arc<StoredFile>,
    /// By number, the most common first.
    words: OnceLock<Arc<[Word]>>,
}

impl DictionaryFile {
    pub fn new(stored: Arc<StoredFile>) -> Arc<Self> {
        Arc::new(Self { stored, words: OnceLock::new() })
    }

    #[inline]
    pub fn words(&self) -> Result<&[Word]> {
        match self.words.get() {
            Some(words) => Ok(words),
            None => self.read().map(|words| &**self.words.get_or_init(|| words)),
        }
    }

    #[cold]
    fn read(&self) -> Result<Arc<[Word]>> {
        let mut bytes = vec![0; self.stored.file.bytes as usize];
        self.stored.read_at(0, &mut bytes)?;
        let sound = FileId::new(xxh3_128(&bytes)) == self.stored.file.id;
        let words = bytes.strip_prefix(&MAGIC).filter(|_| sound);
        let words = words.ok_or_else(|| self.stored.damaged("wrong checksum"))?;
        Ok(words.as_chunks().0.iter().map(|&word| Word(u128::from_le_bytes(word))).collect())
    }
}

/// A word of the row being written.
pub struct Candidate {
    word: Word,
    hash: u32,
    start: u32,
}

/// Finds words' numbers: what a writer needs of a dictionary.
pub struct Lexicon {
    words: Arc<[Word]>,
    /// Open addressing, at most a quarter full, with a length that is a power of two. A used bucket
    /// has 16 bits of a word's hash above its number plus one.
    buckets: Vec<u32>,
}

impl Lexicon {
    fn new(words: Arc<[Word]>) -> Self {
        let mut buckets = vec![0; (4 * words.len()).next_power_of_two()];
        let mask = buckets.len() - 1;
        for (word, number) in words.iter().zip(1..) {
            let mut index = word.mix() as usize & mask;
            while buckets[index] != 0 {
                index = (index + 1) & mask;
            }
            buckets[index] = word.mix() & 0xffff_0000 | number;
        }
        Self { words, buckets }
    }

    #[inline(always)]
    fn bucket(&self, index: usize) -> &u32 {
        &self.buckets[index & (self.buckets.len() - 1)]
    }

    /// Visits those words of `row` before `stop` that have a number, with their offsets.
    #[inline(always)]
    pub fn find_all(
        &self,
        row: &[u8],
        stop: usize,
        candidates: &mut Vec<Candidate>,
        mut visit: impl FnMut(usize, Word, usize),
    ) {
        // Rare words are not in the processor's cache, so each level is fetched for all at once.
        candidates.clear();
        for_each_word(row, stop, |start, word| {
            let hash = word.mix();
            prefetch(self.bucket(hash as usize));
            candidates.push(Candidate { word, hash, start: start as u32 });
        });
        for candidate in candidates.iter() {
            let likely =
                usize::from(*self.bucket(candidate.hash as usize) as u16).saturating_sub(1);
            prefetch(self.words.as_ptr().wrapping_add(likely));
        }
        for &Candidate { word, hash, start } in candidates.iter() {
            if let Some(number) = self.find(word, hash) {
                visit(start as usize, word, number);
            }
        }
    }

    #[inline(always)]
    fn find(&self, word: Word, hash: u32) -> Option<usize> {
        let mut index = hash as usize;
        loop {
            let bucket = *self.bucket(index);
            let number = usize::from(bucket as u16).checked_sub(1)?;
            if bucket >> 16 == hash >> 16 && self.words[number] == word {
                return Some(number);
            }
            index += 1;
        }
    }
}

/// A dictionary ready for writing with. It has no file if it has no words.
#[derive(Clone)]
pub struct Trained {
    pub lexicon: Arc<Lexicon>,
    pub file: Option<Arc<DictionaryFile>>,
}

/// Counts the words in a sample of rows.
#[derive(Default)]
pub struct Trainer {
    pub rows: u64,
    sightings: HashMap<Word, u32, FixedState>,
}

impl Trainer {
    pub fn add(&mut self, row: &[u8]) {
        const MAX_COUNTED_WORDS: usize = 12 * MAX_WORDS;

        self.rows += 1;
        if self.sightings.len() < MAX_COUNTED_WORDS {
            let count = |_, word| *self.sightings.entry(word).or_default() += 1;
            for_each_word(row, row.len(), count);
        }
    }

    /// Writes the most common words to a file.
    pub fn finish(&self, folder: &Arc<Folder>) -> Result<Trained> {
        let common = self.sightings.iter().filter(|(_, sightings)| **sightings >= MIN_SIGHTINGS);
        let mut common: Vec<_> = common.map(|(&word, &sightings)| (sightings, word)).collect();
        common.sort_unstable();
        let words: Arc<[Word]> =
            common.iter().rev().take(MAX_WORDS).map(|&(_, word)| word).collect();
        let lexicon = Arc::new(Lexicon::new(words.clone()));
        if words.is_empty() {
            return Ok(Trained { lexicon, file: None });
        }
        let mut bytes = MAGIC.to_vec();
        bytes.extend(words.iter().flat_map(|word| word.0.to_le_bytes()));
        let draft = folder.draft()?;
        draft.write_at(0, &bytes)?;
        let stored = draft
            .finish(FileRef { id: FileId::new(xxh3_128(&bytes)), bytes: bytes.len() as u64 })?;
        Ok(Trained {
            lexicon,
            file: Some(Arc::new(DictionaryFile { stored, words: words.into() })),
        })
    }
}
