//! Chooses the dictionary for a run.

use std::collections::HashMap;
use std::sync::Arc;

use foldhash::fast::FixedState;

use super::dictionary::{DictionaryFile, Lexicon, MAX_WORDS, Trained};
use super::value::Encoder;
use super::words::{MAX_SEARCHED_BYTES, Splitter, Word};
use crate::Result;
use crate::folder::Folder;

/// The most rows worth sampling.
pub const FULL_SAMPLE_ROWS: u64 = 96 << 10;

/// A word is common if a sample has it this often.
const MIN_SIGHTINGS: u32 = 3;
const MAX_COUNTED_WORDS: usize = 12 * MAX_WORDS;

/// One row in this many is not counted, and tests the result instead.
const TEST_EVERY: u64 = 31;

/// Counts the words in a sample of rows.
#[derive(Default)]
pub struct Trainer {
    pub rows: u64,
    sightings: HashMap<Word, u32, FixedState>,
    tests: Vec<Box<[u8]>>,
    splitter: Splitter,
}

impl Trainer {
    pub fn add(&mut self, row: &[u8]) {
        if self.rows.is_multiple_of(TEST_EVERY) {
            self.tests.push(row[..row.len().min(MAX_SEARCHED_BYTES)].into());
        } else if self.sightings.len() < MAX_COUNTED_WORDS {
            let count = |_, word| *self.sightings.entry(word).or_default() += 1;
            self.splitter.load(row).for_each_word(count);
        }
        self.rows += 1;
    }

    /// Keeps `current`, unless the most common words shrink its result to under `percent`.
    /// Then it writes their file.
    pub fn finish(
        &self,
        current: Trained,
        percent: usize,
        folder: &Arc<Folder>,
    ) -> Result<Trained> {
        // A few rows say little about a dictionary that many more have shaped.
        if self.rows < current.lexicon.len() as u64 {
            return Ok(current);
        }
        let common = self.sightings.iter().filter(|(_, sightings)| **sightings >= MIN_SIGHTINGS);
        let mut common: Vec<_> = common.map(|(&word, &sightings)| (sightings, word)).collect();
        common.sort_unstable();
        let words: Arc<[Word]> =
            common.iter().rev().take(MAX_WORDS).map(|&(_, word)| word).collect();
        let lexicon = Lexicon::new(words.clone());
        let (new, old) = (self.test(&lexicon), self.test(&current.lexicon));
        if words.is_empty() || new * 100 >= old * percent {
            return Ok(current);
        }
        Ok(Trained { lexicon, file: Some(DictionaryFile::write(words, folder)?) })
    }

    /// The size of the test rows, coded.
    fn test(&self, lexicon: &Arc<Lexicon>) -> usize {
        let mut encoder = Encoder::new(lexicon.clone());
        self.tests.iter().map(|row| encoder.encode(row).len()).sum()
    }
}
