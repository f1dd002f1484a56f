//! Reed-Solomon parity, so that a file survives some decay with no other copy.
//!
//! The content is padded with zeros and cut into equal shards. Shards of parity follow, and then a
//! checksum of each shard. So the layout follows from the length alone, and no byte is vital.

use xxhash_rust::xxh3::xxh3_64;

const CONTENT_SHARDS: usize = 128;
/// This many shards may be damaged, at a cost of 3%.
const PARITY_SHARDS: usize = 4;
const SHARDS: usize = CONTENT_SHARDS + PARITY_SHARDS;
const SUM_BYTES: usize = 4;

fn sum(shard: &[u8]) -> [u8; SUM_BYTES] {
    (xxh3_64(shard) as u32).to_le_bytes()
}

fn shard_for(content_bytes: usize) -> usize {
    content_bytes.div_ceil(CONTENT_SHARDS).next_multiple_of(2)
}

/// What [`protect`] makes of so many bytes.
pub fn protected_bytes(content_bytes: usize) -> usize {
    (shard_for(content_bytes) + SUM_BYTES) * SHARDS
}

/// Appends the padding, the parity and the checksums of `bytes[start..]`, which is not empty.
pub fn protect(bytes: &mut Vec<u8>, start: usize) {
    let size = shard_for(bytes.len() - start);
    bytes.resize(start + size * CONTENT_SHARDS, 0);
    let shards = bytes[start..].chunks(size);
    let parity = reed_solomon_simd::encode(CONTENT_SHARDS, PARITY_SHARDS, shards);
    bytes.extend(parity.expect("the shards have one even size").concat());
    let sums: Vec<_> = bytes[start..].chunks(size).flat_map(sum).collect();
    bytes.extend(sums);
}

fn shard_bytes(protected: &[u8]) -> Option<usize> {
    let shards = protected.len().checked_sub(SHARDS * SUM_BYTES)?;
    (shards > 0 && shards.is_multiple_of(2 * SHARDS)).then_some(shards / SHARDS)
}

/// The padded content as it stands, unchecked.
pub fn content(protected: &[u8]) -> Option<&[u8]> {
    Some(&protected[..shard_bytes(protected)? * CONTENT_SHARDS])
}

/// The padded content as it was written, unless too many shards fail their checksums.
pub fn recover(protected: &[u8]) -> Option<Vec<u8>> {
    let size = shard_bytes(protected)?;
    let (shards, sums) = protected.split_at(size * SHARDS);
    let sound = |first, count| {
        let all = shards.chunks(size).zip(sums.chunks(SUM_BYTES)).skip(first).take(count);
        all.enumerate().filter(|(_, (it, due))| sum(it) == **due).map(|(at, (it, _))| (at, it))
    };
    let (content, parity) = (sound(0, CONTENT_SHARDS), sound(CONTENT_SHARDS, PARITY_SHARDS));
    let found = reed_solomon_simd::decode(CONTENT_SHARDS, PARITY_SHARDS, content, parity).ok()?;
    let mut content = shards[..size * CONTENT_SHARDS].to_vec();
    found.iter().for_each(|(at, shard)| content[at * size..][..size].copy_from_slice(shard));
    Some(content)
}
