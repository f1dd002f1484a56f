//! Comparing and sorting keys a word at a time.

use std::cmp::Ordering;

use daybook_format::KeyRange;

use crate::table::STEM_BYTES;

/// The first `N` bytes, padded with zeros.
#[inline]
fn padded<const N: usize>(key: &[u8]) -> [u8; N] {
    key.first_chunk().copied().unwrap_or_else(|| {
        let mut bytes = [0; N];
        bytes[..key.len()].copy_from_slice(key);
        bytes
    })
}

/// A number that sorts as the key does, except that different keys may tie.
#[inline]
pub fn lead(key: &[u8]) -> u128 {
    u128::from_be_bytes(padded(key))
}

/// As [`lead`], from fewer bytes.
#[inline]
pub fn short_lead(key: &[u8]) -> u64 {
    u64::from_be_bytes(padded(key))
}

/// The stem of every key in `range`, if they must all have the same.
pub fn only_stem(range: &KeyRange) -> Option<&[u8]> {
    let stem = range.start.get(..STEM_BYTES)?;
    (range.end.starts_with(stem) || range.end <= KeyRange::prefixed(stem).end).then_some(stem)
}

/// Equal for keys with one stem, and seldom for others.
#[inline]
pub fn stem_tag(key: &[u8]) -> u16 {
    (u64::from_be_bytes(padded::<STEM_BYTES>(key)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as u16
}

#[inline]
pub fn common_prefix(a: &[u8], b: &[u8]) -> usize {
    let mut length = 0;
    for (x, y) in a.as_chunks().0.iter().zip(b.as_chunks().0) {
        let difference = u64::from_le_bytes(*x) ^ u64::from_le_bytes(*y);
        if difference != 0 {
            return length + difference.trailing_zeros() as usize / 8;
        }
        length += 8;
    }
    length + a[length..].iter().zip(&b[length..]).take_while(|(x, y)| x == y).count()
}

#[inline]
pub fn common_suffix(a: &[u8], b: &[u8]) -> usize {
    let mut length = 0;
    for (x, y) in a.as_rchunks().1.iter().rev().zip(b.as_rchunks().1.iter().rev()) {
        let difference = u64::from_le_bytes(*x) ^ u64::from_le_bytes(*y);
        if difference != 0 {
            return length + difference.leading_zeros() as usize / 8;
        }
        length += 8;
    }
    let (a, b) = (&a[..a.len() - length], &b[..b.len() - length]);
    length + a.iter().rev().zip(b.iter().rev()).take_while(|(x, y)| x == y).count()
}

/// Key bytes in a [`SortItem`]. One more byte says how many there were.
const SORT_BYTES: usize = 19;

/// Some bytes of a key, then its id, so that sorting seldom follows a pointer.
#[derive(Clone, Copy)]
pub struct SortItem([u64; 3]);

impl SortItem {
    #[inline]
    pub fn new(rest: &[u8], id: u32) -> Self {
        let (lead, later) = (lead(rest), rest.get(16..).unwrap_or_default());
        let byte = |index| u64::from(later.get(index).copied().unwrap_or(0));
        let length = rest.len().min(SORT_BYTES + 1) as u64;
        let last = byte(0) << 56 | byte(1) << 48 | byte(2) << 40 | length << 32 | u64::from(id);
        Self([(lead >> 64) as u64, lead as u64, last])
    }

    /// Without a branch, which would be a toss-up.
    #[inline(always)]
    fn precedes(&self, other: &Self) -> bool {
        let borrow = |borrow, word: usize| self.0[word].borrowing_sub(other.0[word], borrow).1;
        borrow(borrow(borrow(false, 2), 1), 0)
    }

    pub fn id(self) -> u32 {
        self.0[2] as u32
    }

    /// The same key under a later number.
    pub fn renumbered(self, added: u32) -> Self {
        Self([self.0[0], self.0[1], self.0[2] + u64::from(added)])
    }

    /// The [`lead`] of the bytes that it was made from.
    #[inline]
    pub fn lead(self) -> u128 {
        u128::from(self.0[0]) << 64 | u128::from(self.0[1])
    }

    /// Whether only later bytes can tell these two keys apart.
    fn ties_with(&self, other: &Self) -> bool {
        let goes_on = usize::from((self.0[2] >> 32) as u8) > SORT_BYTES;
        goes_on && self.0[..2] == other.0[..2] && self.0[2] >> 32 == other.0[2] >> 32
    }
}

/// Sorts ids by their keys, and then by themselves. Each item is of its id's whole key.
pub fn sort_ids<'k>(items: &mut [SortItem], key: impl Fn(u32) -> &'k [u8]) -> Vec<u32> {
    let mut unsorted = vec![(0..items.len(), 0)];
    while let Some((range, depth)) = unsorted.pop() {
        let mut start = range.start;
        let items = &mut items[range];
        items.sort_unstable_by(|a, b| {
            if a.precedes(b) {
                Ordering::Less
            } else if b.precedes(a) {
                Ordering::Greater
            } else {
                Ordering::Equal
            }
        });
        for tied in items.chunk_by_mut(SortItem::ties_with) {
            if tied.len() > 1 {
                let depth = depth + SORT_BYTES;
                for item in tied.iter_mut() {
                    *item = SortItem::new(&key(item.id())[depth..], item.id());
                }
                unsorted.push((start..start + tied.len(), depth));
            }
            start += tied.len();
        }
    }
    items.iter().map(|item| item.id()).collect()
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn sorts_keys_that_share_long_prefixes_and_end_in_zeros() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut key = || -> Vec<u8> {
            (0..random.random_range(0..70)).map(|_| u8::from(random.random_bool(0.03))).collect()
        };
        let keys: Vec<_> = (0..5000).map(|_| key()).collect();
        let mut expected: Vec<u32> = (0..5000).collect();
        expected.sort_by_key(|&id| &keys[id as usize]);
        let mut items: Vec<_> =
            keys.iter().zip(0..).map(|(key, id)| SortItem::new(key, id)).collect();
        assert_eq!(sort_ids(&mut items, |id| &keys[id as usize]), expected);
    }
}
