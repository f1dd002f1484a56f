//! From a hash to the groups that may have it, in 18 bits for each hash and group.
//!
//! There are as many buckets as marks. A mark is ten more bits of the hash, and the group. So about
//! one search in a thousand names a group in vain.

use serde::{Deserialize, Serialize};

use super::filter::Groups;

const GROUP_BITS: u32 = Groups::BITS.ilog2();

#[derive(Serialize, Deserialize)]
pub struct Fingerprints<'a> {
    /// For each bucket, a one for each of its marks and then a zero, from each byte's lowest bit.
    buckets: &'a [u8],
    /// Two bytes each, low byte first.
    marks: &'a [u8],
}

fn bucket(hash: u64, count: usize) -> usize {
    (((hash >> 32) * count as u64) >> 32) as usize
}

fn mark(hash: u64, group: u32) -> u16 {
    (hash as u16) << GROUP_BITS | group as u16
}

impl<'a> Fingerprints<'a> {
    /// Takes hashes with their groups.
    pub fn build(mut hashes: Vec<(u64, u32)>, out: &'a mut Vec<u8>) -> Self {
        hashes.sort_unstable();
        hashes.dedup();
        let (count, bucket_bytes) = (hashes.len(), (2 * hashes.len()).div_ceil(8));
        *out = vec![0; bucket_bytes];
        for (earlier, &(hash, group)) in hashes.iter().enumerate() {
            let bit = bucket(hash, count) + earlier;
            out[bit / 8] |= 1 << (bit % 8);
            out.extend(mark(hash, group).to_le_bytes());
        }
        let (buckets, marks) = out.split_at(bucket_bytes);
        Self { buckets, marks }
    }

    pub fn groups(&self, hash: u64) -> Groups {
        let marks = self.marks.as_chunks().0;
        let (wanted, mut bit, mut ended) = (bucket(hash, marks.len()), 0, 0);
        for word in self.buckets.as_chunks().0 {
            let zeros = u64::from_le_bytes(*word).count_zeros() as usize;
            if ended + zeros >= wanted {
                break;
            }
            (bit, ended) = (bit + 64, ended + zeros);
        }
        let mut groups = 0;
        while let Some(byte) = self.buckets.get(bit / 8).filter(|_| ended <= wanted) {
            if byte >> (bit % 8) & 1 == 0 {
                ended += 1;
            } else if let Some(&found) = marks.get(bit - ended).filter(|_| ended == wanted) {
                let found = u16::from_le_bytes(found);
                let group = u32::from(found) % Groups::BITS;
                groups |= Groups::from(found == mark(hash, group)) << group;
            }
            bit += 1;
        }
        groups
    }
}

#[cfg(test)]
mod tests {
    use daybook_format::KeyHash;

    use super::*;

    #[test]
    fn every_group_of_a_hash_is_found_and_few_others_are() {
        let hash = |number: u32| KeyHash::of(&number.to_le_bytes()).get();
        for count in [0, 1, 2, 31, 32, 33, 1000, 20_000] {
            let mut pairs = Vec::from_iter((0..count).map(|it| (hash(it / 2), it % 64)));
            pairs.extend([(0, 0), (u64::MAX, 63)].iter().take(count as usize));
            let out = &mut Vec::new();
            let built = Fingerprints::build(pairs.clone(), out);
            assert!(pairs.iter().all(|&(hash, group)| built.groups(hash) >> group & 1 == 1));
            let vain = (count..count + 20_000).filter(|&it| built.groups(hash(it)) != 0).count();
            assert!(vain < 50, "{vain} of 20,000 among {count}");
            assert!(out.len() <= (18 * pairs.len()).div_ceil(8));
        }
    }
}
