//! Frames: consecutive entries with the tips on both sides, under one checksum.
//!
//! The checksum is seeded with the file's salt and the frame's offset, so bytes left from a
//! recycled file's earlier life, or written to the wrong place, never pass for a frame.

use std::borrow::Cow;

use daybook_format::codec::{DecodeError, Decoder};
use daybook_format::packable::decompress;
use daybook_format::protocol::Stretch;
use daybook_format::{Batch, Hash, MAX_BODY_BYTES, Position, Term, Tip};
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

/// The payload is as its file has always had it: plain if open, and compressed if sealed.
pub const FIRST_VERSION: u8 = 1;
/// In an open segment, the payload is compressed.
pub const PACKED_VERSION: u8 = 2;

pub const HEADER_BYTES: usize = 125;

/// More than any frame holds, so that a bad length cannot cause a huge allocation.
const MAX_PLAIN_BYTES: usize = 4 * MAX_BODY_BYTES;

/// The salt and the checksum, which the checksum does not cover.
const UNCHECKED_BYTES: usize = 16;

/// What the writer knew. All zero in a sealed segment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stamp {
    /// Everything in the file below this offset was synced before this frame was written.
    pub synced_bytes: u64,
    pub term: Term,
    pub commit: Position,
}

#[derive(Clone, Copy, Debug)]
pub struct Frame<'a> {
    pub offset: u64,
    pub version: u8,
    pub stamp: Stamp,
    pub entries: Slice<'a>,
}

/// A batch's bytes, borrowed, between two tips.
#[derive(Clone, Copy, Debug)]
pub struct Slice<'a> {
    pub before: Tip,
    pub bytes: &'a [u8],
    pub after: Tip,
}

impl<'a> Slice<'a> {
    pub fn of(stretch: &'a Stretch) -> Self {
        Self { before: stretch.before, bytes: stretch.entries.bytes(), after: stretch.after }
    }

    pub fn to_stretch(self) -> Stretch {
        let entries = Batch::new(bytes::Bytes::copy_from_slice(self.bytes));
        Stretch { before: self.before, entries, after: self.after }
    }

    /// Splits after `position`, or at the nearer end if that lies outside.
    /// Only a split in the middle computes hashes.
    pub fn split(self, position: Position) -> Result<(Self, Self), DecodeError> {
        let (mut middle, mut rest) = (self.before, Decoder(self.bytes));
        if position >= self.after.position {
            (middle, rest) = (self.after, Decoder(&[]));
        }
        while middle.position < position.min(self.after.position) {
            middle = middle.extend(rest.bytes()?);
        }
        let (left, right) = self.bytes.split_at(self.bytes.len() - rest.0.len());
        Ok((
            Self { before: self.before, bytes: left, after: middle },
            Self { before: middle, bytes: right, after: self.after },
        ))
    }
}

/// Appends the frame that belongs at `offset` in a file with this salt.
pub fn encode(out: &mut Vec<u8>, salt: u64, offset: u64, stamp: Stamp, entries: Slice<'_>) {
    encode_header(FIRST_VERSION, out, salt, offset, stamp, entries);
    out.extend_from_slice(entries.bytes);
}

/// Segments are filled, read and sealed by their bytes on disk. This bounds the memory and time
/// that those bytes stand for.
const MOST_SHRINKAGE: usize = 8;

/// The batch compressed, if an open segment takes it so.
pub fn packed_payload(Stretch { entries, .. }: &Stretch) -> Option<&bytes::Bytes> {
    entries.packed().filter(|packed| entries.len_bytes() <= packed.len() * MOST_SHRINKAGE)
}

/// Appends the header of an open segment's frame, and returns the payload that must follow it.
/// That is the batch, compressed if that is worth it.
#[must_use]
pub fn begin_open<'a>(
    out: &mut Vec<u8>,
    salt: u64,
    offset: u64,
    stamp: Stamp,
    stretch: &'a Stretch,
) -> &'a [u8] {
    let plain = Slice::of(stretch);
    let (version, bytes) =
        packed_payload(stretch).map_or((FIRST_VERSION, plain.bytes), |it| (PACKED_VERSION, it));
    encode_header(version, out, salt, offset, stamp, Slice { bytes, ..plain });
    bytes
}

fn encode_header(
    version: u8,
    out: &mut Vec<u8>,
    salt: u64,
    offset: u64,
    stamp: Stamp,
    entries: Slice<'_>,
) {
    let start = out.len();
    let length = u32::try_from(entries.bytes.len()).expect("a frame holds less than 4 GiB");
    out.extend_from_slice(&salt.to_le_bytes());
    out.extend_from_slice(&[0; 8]);
    out.extend_from_slice(&length.to_le_bytes());
    out.push(version);
    for word in [stamp.synced_bytes, stamp.term.0, stamp.commit.get()] {
        out.extend_from_slice(&word.to_le_bytes());
    }
    for tip in [entries.before, entries.after] {
        out.extend_from_slice(&tip.position.get().to_le_bytes());
        out.extend_from_slice(&tip.hash.0);
    }
    let mut hasher = Xxh3::with_seed(salt ^ offset);
    hasher.update(&out[start + UNCHECKED_BYTES..]);
    hasher.update(entries.bytes);
    let checksum = hasher.digest();
    out[start + 8..start + UNCHECKED_BYTES].copy_from_slice(&checksum.to_le_bytes());
}

/// Every intact frame in `bytes`, which were read from `offset`. Damage is skipped.
pub fn find_all(bytes: &[u8], salt: u64, offset: u64) -> impl Iterator<Item = Frame<'_>> {
    let finder = memchr::memmem::Finder::new(&salt.to_le_bytes()).into_owned();
    let mut at = 0;
    std::iter::from_fn(move || {
        loop {
            at += finder.find(bytes.get(at..)?)?;
            if let Ok(frame) = Frame::decode(&bytes[at..], salt, offset + at as u64) {
                at += HEADER_BYTES + frame.entries.bytes.len();
                return Some(frame);
            }
            at += 1;
        }
    })
}

/// Whether `rest`, which follows a file's last good frame, has what is left of another after `last`.
/// Either the salt or that hash shows it, so damage to one of them does not hide it.
pub fn has_remains(rest: &[u8], salt: u64, last: Tip) -> bool {
    let header = &rest[..rest.len().min(HEADER_BYTES)];
    memchr::memmem::find(rest, &salt.to_le_bytes()).is_some()
        || last != Tip::ORIGIN && memchr::memmem::find(header, &last.hash.0).is_some()
}

impl<'a> Frame<'a> {
    pub fn end(&self) -> u64 {
        self.offset + (HEADER_BYTES + self.entries.bytes.len()) as u64
    }

    /// The batch's bytes, or `None` if they do not decompress.
    pub fn plain(&self, is_sealed: bool) -> Option<Cow<'a, [u8]>> {
        if is_sealed || self.version == PACKED_VERSION {
            return decompress(self.entries.bytes, MAX_PLAIN_BYTES).map(Cow::Owned);
        }
        Some(Cow::Borrowed(self.entries.bytes))
    }

    fn decode(bytes: &'a [u8], salt: u64, offset: u64) -> Result<Self, DecodeError> {
        let word = |input: &mut Decoder<'_>| input.array().map(u64::from_le_bytes);
        let tip = |input: &mut Decoder<'_>| {
            Ok(Tip { position: Position::new(word(input)?), hash: Hash(input.array()?) })
        };
        let input = &mut Decoder(bytes);
        let (_salt, checksum) = (word(input)?, word(input)?);
        let length = u32::from_le_bytes(input.array()?) as usize;
        let version = input.byte()?;
        let stamp = Stamp {
            synced_bytes: word(input)?,
            term: Term(word(input)?),
            commit: Position::new(word(input)?),
        };
        let entries = Slice { before: tip(input)?, after: tip(input)?, bytes: input.take(length)? };
        let checked = &bytes[UNCHECKED_BYTES..HEADER_BYTES + length];
        if xxh3_64_with_seed(checked, salt ^ offset) != checksum {
            return Err(DecodeError::Invalid("checksum"));
        }
        Ok(Self { offset, version, stamp, entries })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn appended_bytes(entries: Vec<u8>) -> usize {
        let entries = Batch::new(entries.into());
        let (stretch, mut out) =
            (Stretch { before: Tip::ORIGIN, entries, after: Tip::ORIGIN }, Vec::new());
        begin_open(&mut out, 0, 0, Stamp::default(), &stretch).len()
    }

    /// It is summed in two pieces and checked in one, and XXH3 has a method for each range of lengths.
    #[test]
    fn a_frame_of_any_length_passes_its_checksum() {
        let all = Vec::from_iter((0..5000u32).map(|n| (n * n / 8) as u8));
        for (length, salt) in (0..all.len()).flat_map(|it| [(it, 9), (it, !0 - it as u64)]) {
            let entries = Slice { before: Tip::ORIGIN, bytes: &all[..length], after: Tip::ORIGIN };
            let mut out = Vec::new();
            encode(&mut out, salt, 9, Stamp::default(), entries);
            assert_eq!(Frame::decode(&out, salt, 9).unwrap().entries.bytes, entries.bytes);
        }
    }

    #[test]
    fn an_open_segment_takes_a_batch_compressed_unless_it_would_all_but_vanish() {
        let digits: String = (0..20_000u32).map(|n| n.wrapping_pow(3).to_string()).collect();
        assert!(appended_bytes(digits.clone().into()) < digits.len() * 2 / 3);
        assert_eq!(appended_bytes(vec![0; 100_000]), 100_000);
    }
}
