//! Cell dictionaries: the common cells of a run's rows, stored once and named by number.
//!
//! Records repeat whole column values far more than they repeat other strings. Looking cells up
//! costs a fraction of general compression, and one row can be read without its neighbours.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use daybook_format::DecodeError;
use daybook_format::codec::{Decoder, put_bytes};
use foldhash::fast::FixedState;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::folder::{FileId, FileRef, Folder, StoredFile};
use crate::{FORMAT_VERSION, Result};

const MAGIC: [u8; 8] = [b'd', b'a', b'y', b'd', b'i', b'c', b't', FORMAT_VERSION];
const MAX_WORDS: usize = 32 << 10;
const MAX_BYTES: usize = 1 << 20;

/// Lengths, with the length prefix, of the cells worth looking up.
const WORD_BYTES: std::ops::RangeInclusive<usize> = 5..=1024;

/// A cell is common if a sample has it this often.
const MIN_SIGHTINGS: u32 = 3;

/// The most rows worth sampling.
pub const FULL_SAMPLE_ROWS: u64 = 128 << 10;

/// The first cell of `row` with its length prefix. Bytes that are no cell count as one.
#[inline]
pub fn first_cell(row: &[u8]) -> &[u8] {
    let mut input = Decoder(row);
    let length = input.varint().map_or(u64::MAX, |length| length.saturating_sub(1));
    &row[..row.len() - input.0.len() + length.min(input.0.len() as u64) as usize]
}

/// Words by number, the most common first.
#[derive(Default)]
pub struct Dictionary {
    bytes: Vec<u8>,
    /// Each word's start and end in `bytes`.
    words: Vec<(u32, u32)>,
}

impl Dictionary {
    pub const EMPTY: &Self = &Self { bytes: Vec::new(), words: Vec::new() };

    fn decode(bytes: Vec<u8>) -> Result<Self, DecodeError> {
        let mut input =
            Decoder(bytes.strip_prefix(&MAGIC).ok_or(DecodeError::Invalid("dictionary"))?);
        let mut words = Vec::new();
        while !input.is_empty() {
            let length = input.bytes()?.len() as u32;
            let end = (bytes.len() - input.0.len()) as u32;
            words.push((end - length, end));
        }
        Ok(Self { bytes, words })
    }

    #[inline]
    pub fn word(&self, number: usize) -> Option<&[u8]> {
        let &(start, end) = self.words.get(number)?;
        Some(&self.bytes[start as usize..end as usize])
    }
}

/// A dictionary's file, read when it is first needed.
pub struct DictionaryFile {
    pub stored: Arc<StoredFile>,
    loaded: OnceLock<Dictionary>,
}

impl DictionaryFile {
    pub fn new(stored: Arc<StoredFile>) -> Arc<Self> {
        Arc::new(Self { stored, loaded: OnceLock::new() })
    }

    #[inline]
    pub fn load(&self) -> Result<&Dictionary> {
        match self.loaded.get() {
            Some(dictionary) => Ok(dictionary),
            None => self.read().map(|dictionary| self.loaded.get_or_init(|| dictionary)),
        }
    }

    #[cold]
    fn read(&self) -> Result<Dictionary> {
        let mut bytes = vec![0; self.stored.file.bytes as usize];
        self.stored.read_at(0, &mut bytes)?;
        if FileId::new(xxh3_128(&bytes)) != self.stored.file.id {
            return Err(self.stored.damaged("wrong checksum"));
        }
        Dictionary::decode(bytes).map_err(|cause| self.stored.damaged(cause))
    }
}

/// A dictionary with the means to find a cell in it: what a writer needs.
#[derive(Default)]
pub struct Lexicon {
    pub file: Option<Arc<DictionaryFile>>,
    /// Open addressing, at most a quarter full, with a length that is a power of two. A used bucket
    /// has 16 bits of a word's hash above its number plus one.
    buckets: Vec<u32>,
}

impl Lexicon {
    fn new(stored: Arc<StoredFile>, dictionary: Dictionary) -> Self {
        let mut buckets = vec![0; (4 * dictionary.words.len()).next_power_of_two()];
        let mask = buckets.len() - 1;
        for (word, number) in (0..).map_while(|number| dictionary.word(number)).zip(1..) {
            let hash = xxh3_64(word);
            let mut index = hash as usize & mask;
            while buckets[index] != 0 {
                index = (index + 1) & mask;
            }
            buckets[index] = ((hash >> 48) as u32) << 16 | number;
        }
        Self { file: Some(Arc::new(DictionaryFile { stored, loaded: dictionary.into() })), buckets }
    }

    #[inline]
    pub fn find(&self, cell: &[u8]) -> Option<usize> {
        if !WORD_BYTES.contains(&cell.len()) {
            return None;
        }
        let dictionary = self.file.as_ref()?.loaded.get()?;
        let (hash, mask) = (xxh3_64(cell), self.buckets.len() - 1);
        let mut index = hash as usize;
        loop {
            let bucket = self.buckets[index & mask];
            let number = usize::from(bucket as u16).checked_sub(1)?;
            if u64::from(bucket >> 16) == hash >> 48 && dictionary.word(number) == Some(cell) {
                return Some(number);
            }
            index = index.wrapping_add(1);
        }
    }
}

/// Counts the cells in a sample of rows.
#[derive(Default)]
pub struct Trainer {
    pub rows: u64,
    /// By hash, and never iterated. A collision only makes a rare cell look common.
    sightings: HashMap<u64, u32, FixedState>,
    common: Vec<Vec<u8>>,
    common_bytes: usize,
}

impl Trainer {
    pub fn add(&mut self, mut row: &[u8]) {
        self.rows += 1;
        while !row.is_empty() && self.sightings.len() < 16 * MAX_WORDS {
            let cell = first_cell(row);
            row = &row[cell.len()..];
            if WORD_BYTES.contains(&cell.len()) {
                let sightings = self.sightings.entry(xxh3_64(cell)).or_default();
                *sightings += 1;
                if *sightings == MIN_SIGHTINGS && self.common_bytes < 8 * MAX_BYTES {
                    self.common_bytes += cell.len();
                    self.common.push(cell.to_vec());
                }
            }
        }
    }

    /// Writes the most common cells to a file, unless there are none.
    pub fn finish(&mut self, folder: &Arc<Folder>) -> Result<Lexicon> {
        if self.common.is_empty() {
            return Ok(Lexicon::default());
        }
        self.common.sort_by_cached_key(|cell| std::cmp::Reverse(self.sightings[&xxh3_64(cell)]));
        let mut bytes = MAGIC.to_vec();
        for cell in self.common.iter().take(MAX_WORDS) {
            if bytes.len() < MAX_BYTES {
                put_bytes(&mut bytes, cell);
            }
        }
        let draft = folder.draft()?;
        draft.write_at(0, &bytes)?;
        let file = FileRef { id: FileId::new(xxh3_128(&bytes)), bytes: bytes.len() as u64 };
        let dictionary = Dictionary::decode(bytes).expect("it was just encoded");
        Ok(Lexicon::new(draft.finish(file)?, dictionary))
    }
}
