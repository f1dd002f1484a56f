//! Bloom filters that answer from one cache line, chosen by the key's hash alone.
//!
//! So a filter can be paged without searching anything to find the page.

use daybook_format::KeyHash;

pub const LINE_BYTES: usize = 64;
pub const LINES_PER_PAGE: usize = 64;

/// A key sets one bit in each word of its line.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub struct Line([u64; 8]);

impl Line {
    #[inline]
    fn bits(hash: KeyHash) -> [u64; 8] {
        let mixed = hash.get().wrapping_mul(0x9e37_79b9_7f4a_7c15);
        std::array::from_fn(|word| 1 << ((mixed >> (58 - 6 * word)) & 63))
    }

    #[inline]
    pub fn may_have(&self, hash: KeyHash) -> bool {
        self.0.iter().zip(Self::bits(hash)).all(|(word, bit)| word & bit != 0)
    }
}

/// Which of a filter's `lines` answers for a key.
#[inline]
pub fn line_of(hash: KeyHash, lines: usize) -> usize {
    (((hash.get() >> 32) * lines as u64) >> 32) as usize
}

pub fn build(hashes: &[KeyHash], bits_per_key: usize) -> Box<[Line]> {
    let count = (hashes.len() * bits_per_key).div_ceil(8 * LINE_BYTES);
    let mut lines: Box<[Line]> = vec![Line::default(); count].into();
    for &hash in hashes {
        let line = &mut lines[line_of(hash, count)];
        line.0.iter_mut().zip(Line::bits(hash)).for_each(|(word, bit)| *word |= bit);
    }
    lines
}

pub fn encode(lines: &[Line], out: &mut Vec<u8>) {
    for line in lines {
        out.extend_from_slice(line.0.map(u64::to_le_bytes).as_flattened());
    }
}

pub fn decode(bytes: &[u8]) -> impl Iterator<Item = Line> {
    let words = bytes.as_chunks().0;
    words.as_chunks().0.iter().map(|line: &[_; 8]| Line(line.map(u64::from_le_bytes)))
}
