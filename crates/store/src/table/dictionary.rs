//! Dictionaries: the common words of a run's rows, stored once and named by number.
//!
//! Records are made of names, codes and stock phrases. Looking words up costs a fraction of general
//! compression, and one row can be read without its neighbours.

use std::hint::select_unpredictable;
use std::sync::{Arc, OnceLock};

use xxhash_rust::xxh3::xxh3_128;

use daybook_memory::prefetch;

use super::get_or_read;
use super::words::Word;
use crate::Result;
use crate::folder::{FileId, FileRef, Folder, StoredFile};

const MAGIC: [u8; 8] = *b"daydict\x01";
pub const MAX_WORDS: usize = 32 << 10;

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

    pub fn write(words: Arc<[Word]>, folder: &Arc<Folder>) -> Result<Arc<Self>> {
        let mut bytes = MAGIC.to_vec();
        bytes.extend(words.iter().flat_map(|word| word.0.to_le_bytes()));
        let draft = folder.draft()?;
        draft.write_at(0, &bytes)?;
        let file = FileRef { id: FileId::new(xxh3_128(&bytes)), bytes: bytes.len() as u64 };
        Ok(Arc::new(Self { stored: draft.finish(file)?, words: words.into() }))
    }

    #[inline]
    pub fn words(&self) -> Result<&[Word]> {
        Ok(get_or_read(&self.words, || self.read())?)
    }

    #[cold]
    fn read(&self) -> Result<Arc<[Word]>> {
        let mut bytes = vec![0; self.stored.file.bytes as usize];
        self.stored.read_at(0, &mut bytes)?;
        let is_named = |bytes: &[u8]| FileId::new(xxh3_128(bytes)) == self.stored.file.id;
        let sound = self.stored.passes(0, &mut bytes, is_named)?;
        let words = bytes.strip_prefix(&MAGIC).filter(|_| sound);
        let words = words.ok_or_else(|| self.stored.decayed("wrong checksum"))?;
        Ok(words.as_chunks().0.iter().map(|&word| Word(u128::from_le_bytes(word))).collect())
    }
}

/// Finds words' numbers: what a writer needs of a dictionary.
pub struct Lexicon {
    /// Never empty, so that an unused place leads to some word.
    words: Arc<[Word]>,
    /// Two places each, and a power of two of them. A place has 16 bits of a word's hash above its
    /// number. A word that finds both taken by commoner ones, as about 2% do, goes unused.
    buckets: Box<[[u32; 2]]>,
}

impl Lexicon {
    pub fn new(words: Arc<[Word]>) -> Arc<Self> {
        let words = if words.is_empty() { [Word::NONE].into() } else { words };
        let mut buckets = vec![[0; 2]; (2 * words.len()).next_power_of_two()];
        let mask = buckets.len() - 1;
        for (number, word) in words.iter().enumerate().take(MAX_WORDS).rev() {
            let bucket = &mut buckets[word.mix() as usize & mask];
            *bucket = [word.mix() & 0xffff_0000 | number as u32, bucket[0]];
        }
        Arc::new(Self { words, buckets: buckets.into() })
    }

    pub fn len(&self) -> usize {
        self.words.len()
    }

    #[inline(always)]
    fn bucket(&self, hash: u32) -> &[u32; 2] {
        &self.buckets[hash as usize & (self.buckets.len() - 1)]
    }

    /// The first of three steps to a word's number. Each starts loading what the next will read.
    #[inline(always)]
    pub fn hash(&self, word: Word) -> u32 {
        let hash = word.mix();
        prefetch(self.bucket(hash));
        hash
    }

    /// The only number that a word with this hash may have.
    #[inline(always)]
    pub fn guess(&self, hash: u32) -> u16 {
        let [first, second] = *self.bucket(hash);
        let number = select_unpredictable(first >> 16 == hash >> 16, first, second) as u16;
        prefetch(self.words.as_ptr().wrapping_add(number.into()));
        number
    }

    #[inline(always)]
    pub fn is(&self, number: u16, word: Word) -> bool {
        self.words[usize::from(number)] == word
    }
}

/// A dictionary ready for writing with. It has no file if it has no words.
#[derive(Clone)]
pub struct Trained {
    pub lexicon: Arc<Lexicon>,
    pub file: Option<Arc<DictionaryFile>>,
}

impl Trained {
    pub fn load(file: Option<Arc<DictionaryFile>>) -> Result<Self> {
        let words = file.as_ref().map_or(Ok(&[][..]), |file| file.words())?;
        Ok(Self { lexicon: Lexicon::new(words.into()), file })
    }

    pub fn id(&self) -> Option<FileId> {
        self.file.as_ref().map(|file| file.stored.file.id)
    }
}
