//! Bloom filters that answer from one cache line, chosen by the key's hash alone.
//!
//! So a filter can be paged without searching anything to find the page.

use std::sync::Arc;

use daybook_format::KeyHash;
use daybook_memory::prefetch;

/// A filter also has each key's **stem**: this many of its first bytes. So a scan of the keys that
/// share a stem, such as one value's entries in an index, can pass most runs by.
pub const STEM_BYTES: usize = 8;

pub const LINE_BYTES: usize = 64;
pub const LINES_PER_PAGE: usize = 64;

/// The bit that a key sets in each word of its line.
#[derive(Clone, Copy)]
pub struct Probe([u64; 8]);

impl Probe {
    #[inline]
    pub fn new(hash: KeyHash) -> Self {
        let mixed = hash.get().wrapping_mul(0x9e37_79b9_7f4a_7c15);
        Self(std::array::from_fn(|word| 1 << ((mixed >> (58 - 6 * word)) & 63)))
    }
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub struct Line([u64; 8]);

impl Line {
    #[inline]
    pub fn may_have(&self, probe: &Probe) -> bool {
        self.0.iter().zip(probe.0).fold(0, |missing, (word, bit)| missing | !word & bit) == 0
    }
}

/// Which of a filter's `lines` answers for a key.
#[inline]
pub fn line_of(hash: KeyHash, lines: usize) -> usize {
    (((hash.get() >> 32) * lines as u64) >> 32) as usize
}

/// A table's whole filter.
#[derive(Clone)]
pub struct Filter {
    pub lines: Arc<[Line]>,
    /// False in format 1.
    pub has_stems: bool,
}

impl Filter {
    pub fn build(hashes: &[KeyHash], bits_per_key: usize) -> Self {
        const AHEAD: usize = 16;
        let count = (hashes.len() * bits_per_key).div_ceil(8 * LINE_BYTES);
        let mut shared: Arc<[Line]> = std::iter::repeat_n(Line::default(), count).collect();
        let lines = Arc::get_mut(&mut shared).expect("it is not shared yet");
        for (index, &hash) in hashes.iter().enumerate() {
            hashes.get(index + AHEAD).inspect(|&&later| prefetch(&lines[line_of(later, count)]));
            let line = &mut lines[line_of(hash, count)];
            line.0.iter_mut().zip(Probe::new(hash).0).for_each(|(word, bit)| *word |= bit);
        }
        Self { lines: shared, has_stems: true }
    }

    #[inline]
    pub fn line(&self, hash: KeyHash) -> &Line {
        &self.lines[line_of(hash, self.lines.len())]
    }
}

pub fn encode(lines: &[Line], out: &mut Vec<u8>) {
    for line in lines {
        out.extend_from_slice(line.0.map(u64::to_le_bytes).as_flattened());
    }
}

pub fn decode(bytes: &[u8]) -> Arc<[Line]> {
    let words = bytes.as_chunks().0;
    words.as_chunks().0.iter().map(|line: &[_; 8]| Line(line.map(u64::from_le_bytes))).collect()
}
