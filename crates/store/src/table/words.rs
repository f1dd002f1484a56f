//! Cuts a row's cells into words.

use daybook_format::codec::Decoder;

use crate::memory::spaces_in;

const MIN_WORD_BYTES: usize = 4;
const MAX_WORD_BYTES: usize = 15;

/// The rest of a longer row is left to general compression.
pub const MAX_SEARCHED_BYTES: usize = 4096;
const WINDOW_BYTES: usize = 64;

/// Bytes padded with zeros, then their count: so a word is hashed, compared and copied in one piece.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Word(pub u128);

impl Word {
    /// Equal to no word of any row.
    pub const NONE: Self = Self(0);

    #[inline(always)]
    fn starting(window: &[u8; 16], length: usize) -> Self {
        static MASKS: [u128; 16] = {
            let (mut masks, mut length) = ([0; 16], 0);
            while length < 16 {
                masks[length] = (1 << (8 * length)) - 1;
                length += 1;
            }
            masks
        };
        Self(
            u128::from_le_bytes(*window) & MASKS[length] | (length as u128) << (8 * MAX_WORD_BYTES),
        )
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

    #[inline(always)]
    pub fn mix(self) -> u32 {
        let low = u128::from(self.0 as u64 ^ 0x9e37_79b9_7f4a_7c15);
        let product = low * u128::from((self.0 >> 64) as u64 ^ 0xbf58_476d_1ce4_e5b9);
        ((product as u64 ^ (product >> 64) as u64) >> 16) as u32
    }
}

/// Room for a copy of a row, so that a whole window can be read from anywhere in it.
pub struct Splitter(Box<[u8; MAX_SEARCHED_BYTES + WINDOW_BYTES]>);

impl Default for Splitter {
    fn default() -> Self {
        Self(Box::new([0; MAX_SEARCHED_BYTES + WINDOW_BYTES]))
    }
}

impl Splitter {
    #[inline(always)]
    pub fn load(&mut self, row: &[u8]) -> PaddedRow<'_> {
        let length = row.len().min(MAX_SEARCHED_BYTES);
        self.0[..length].copy_from_slice(&row[..length]);
        PaddedRow { bytes: &self.0, length }
    }
}

/// The searched part of a row, followed by rubbish.
#[derive(Clone, Copy)]
pub struct PaddedRow<'a> {
    bytes: &'a [u8; MAX_SEARCHED_BYTES + WINDOW_BYTES],
    length: usize,
}

impl<'a> PaddedRow<'a> {
    #[inline(always)]
    pub fn window<const N: usize>(self, start: usize) -> &'a [u8; N] {
        self.bytes[start..].first_chunk().expect("a row is padded")
    }

    /// Where the contents of the cell at `start` begin and end. Bytes that are no cell count as one.
    #[inline(always)]
    fn cell_at(self, start: usize) -> (usize, usize) {
        let mut input = Decoder(&self.bytes[start..self.length]);
        let length = input.varint().map_or(u64::MAX, |length| length.saturating_sub(1));
        let contents = self.length - input.0.len();
        (contents, contents + length.min(input.0.len() as u64) as usize)
    }

    /// Visits each word with its offset. A word runs through the first space that leaves it long
    /// enough, or to the end of its cell.
    #[inline(always)]
    pub fn for_each_word(self, mut visit: impl FnMut(usize, Word)) {
        let mut cell_end = 0;
        while cell_end < self.length {
            let mut start;
            (start, cell_end) = self.cell_at(cell_end);
            while start + MIN_WORD_BYTES <= cell_end {
                // Each word starts where the last ended, so keep that step to a shift and a count.
                let mut spaces = spaces_in(self.window(start));
                let last = (cell_end - MIN_WORD_BYTES).min(start + WINDOW_BYTES - MAX_WORD_BYTES);
                while start <= last {
                    let ends =
                        spaces >> (MIN_WORD_BYTES - 1) | 1 << (MAX_WORD_BYTES - MIN_WORD_BYTES);
                    let length = MIN_WORD_BYTES + ends.trailing_zeros() as usize;
                    visit(start, Word::starting(self.window(start), length.min(cell_end - start)));
                    (start, spaces) = (start + length, spaces >> length);
                }
            }
        }
    }
}
