//! What every file of an archive has: a name, a mark, a checksum, a version and parity.

use bytes::Bytes;
use daybook_format::Position;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::{ArchiveError, Damage, parity};

const MARK: &[u8] = b"daybook backup\n";
const SUMMED_FROM: usize = MARK.len() + 8;
const CONTENT_FROM: usize = SUMMED_FROM + 1;
/// Versions 1 and 2, of the releases up to 0.4.0, have no parity and no encryption.
const VERSION: u8 = 3;
/// That of the files which only a cut brings about. Earlier releases refuse them by it.
const CUT_VERSION: u8 = 4;

pub const HEAD: &str = "head";
/// Says how far the checking of old parts has got. An archive is whole without it.
pub const CHECKED: &str = "sampled";
pub const PART_PREFIX: &str = "part-";

/// The name of the part whose entries follow `after`.
pub fn part_name(after: Position) -> String {
    format!("{PART_PREFIX}{:020}", after.next().get())
}

/// The inverse of [`part_name`].
pub fn part_after(name: &str) -> Option<Position> {
    let first: u64 = name.strip_prefix(PART_PREFIX)?.parse().ok()?;
    Some(Position::new(first.checked_sub(1)?)).filter(|&after| part_name(after) == name)
}

/// Comes first in the content, so that no file passes for one of another kind.
#[derive(Clone, Copy)]
pub enum Kind {
    Head = 1,
    Part = 2,
    Checked = 3,
    Small = 4,
    Piece = 5,
    /// A part with leaves in place of some entries. Whatever reads a part reads this too.
    Hollow = 6,
    BasePiece = 7,
    Cut = 8,
}

impl Kind {
    /// It follows from the content, so that parity can restore it.
    fn version(kind: u8) -> u8 {
        if kind >= Self::Hollow as u8 { CUT_VERSION } else { VERSION }
    }

    /// What follows the kind in a file's content, if it is of this kind and has that kind's version.
    fn strip(self, version: u8, content: &[u8]) -> Option<&[u8]> {
        let (&kind, rest) = content.split_first()?;
        let is_meant =
            kind == self as u8 || (kind, self as u8) == (Self::Hollow as u8, Self::Part as u8);
        (is_meant && version == Self::version(kind)).then_some(rest)
    }
}

pub fn encode(kind: Kind, header: &impl Serialize, body: &[Vec<u8>]) -> Bytes {
    envelop(|bytes| {
        bytes.push(kind as u8);
        postcard::to_io(header, &mut *bytes).expect("a vector takes any value");
        body.iter().for_each(|piece| bytes.extend_from_slice(piece));
    })
}

/// The length of what [`encode`] gives.
pub fn encoded_bytes(header: &impl Serialize, body_bytes: usize) -> usize {
    let header = postcard::to_stdvec(header).expect("a vector takes any value");
    CONTENT_FROM + parity::protected_bytes(size_of::<Kind>() + header.len() + body_bytes)
}

fn envelop(fill: impl FnOnce(&mut Vec<u8>)) -> Bytes {
    let mut bytes = [MARK, &[0; 8], &[VERSION]].concat();
    fill(&mut bytes);
    bytes[SUMMED_FROM] = Kind::version(bytes[CONTENT_FROM]);
    parity::protect(&mut bytes, CONTENT_FROM);
    summed(bytes)
}

fn summed(mut bytes: Vec<u8>) -> Bytes {
    let sum = xxh3_64(&bytes[SUMMED_FROM..]).to_le_bytes();
    bytes[MARK.len()..SUMMED_FROM].copy_from_slice(&sum);
    bytes.into()
}

fn is_sound(bytes: &[u8]) -> bool {
    let summed = bytes.strip_prefix(MARK).and_then(<[u8]>::split_first_chunk);
    summed.is_some_and(|(sum, rest)| !rest.is_empty() && xxh3_64(rest).to_le_bytes() == *sum)
}

/// What was written, if the parity can tell.
fn mend(bytes: &[u8]) -> Option<Bytes> {
    let protected = bytes.get(CONTENT_FROM..)?;
    let again = |content: &[u8]| envelop(|bytes| bytes.extend_from_slice(content));
    // One bad sector can take all the shards' checksums, and leave the content whole.
    let as_it_is = || parity::content(protected).map(again);
    parity::recover(protected)
        .map(|content| again(&content))
        .or_else(|| as_it_is().filter(|it| it[..CONTENT_FROM] == bytes[..CONTENT_FROM]))
}

/// The header at the start of a file that has not been checked, and where its body begins.
pub fn peek<H: DeserializeOwned>(start: &[u8], kind: Kind) -> Option<(H, usize)> {
    let content = kind.strip(*start.get(SUMMED_FROM)?, &start[CONTENT_FROM..])?;
    postcard::take_from_bytes(content).ok().map(|(header, body)| (header, start.len() - body.len()))
}

/// The same header, of a file in the format of the releases up to 0.4.0.
pub fn peek_plain<H: DeserializeOwned>(start: &[u8]) -> Option<H> {
    let (_, content) = start.get(SUMMED_FROM..)?.split_first().filter(|it| *it.0 < VERSION)?;
    postcard::from_bytes(content).ok()
}

/// A file that has passed its checksum.
#[derive(Clone, Debug)]
pub struct File {
    pub name: String,
    /// As they were written.
    pub bytes: Bytes,
    /// Whether the bytes that were read were others, and the parity gave these.
    pub is_decayed: bool,
}

impl File {
    pub fn check(name: &str, read: Bytes) -> Result<Self, ArchiveError> {
        let is_decayed = !is_sound(&read);
        let bytes = if is_decayed { mend(&read) } else { Some(read) };
        let bytes = bytes.ok_or_else(|| Damage::Unreadable.of(name))?;
        match bytes[SUMMED_FROM] {
            1..=CUT_VERSION => Ok(Self { name: name.into(), bytes, is_decayed }),
            version => Err(ArchiveError::UnknownVersion { file: name.into(), version }),
        }
    }

    /// Whether it has the format of the releases up to 0.4.0.
    pub fn is_plain(&self) -> bool {
        self.bytes[SUMMED_FROM] < VERSION
    }

    pub fn is_hollow(&self) -> bool {
        !self.is_plain() && self.bytes.get(CONTENT_FROM) == Some(&(Kind::Hollow as u8))
    }

    /// The header, and what follows it.
    pub fn decode<H: DeserializeOwned>(&self, kind: Kind) -> Result<(H, Bytes), ArchiveError> {
        let rest = &self.bytes[CONTENT_FROM..];
        let content = match self.is_plain() {
            true => Some(rest),
            false => parity::content(rest).and_then(|it| kind.strip(self.bytes[SUMMED_FROM], it)),
        };
        let decoded = content.and_then(|it| postcard::take_from_bytes(it).ok());
        let (header, body) = decoded.ok_or_else(|| Damage::Unreadable.of(&self.name))?;
        Ok((header, self.bytes.slice_ref(body)))
    }
}

#[cfg(test)]
mod tests {
    use daybook_fuzz::with_seeds;
    use rand::Rng;

    use super::*;

    #[test]
    fn any_four_bytes_or_any_sector_of_a_large_file_may_decay() {
        with_seeds(200, |random| {
            let is_large = random.random_bool(0.2);
            let length = if is_large { random.random_range(200_000..300_000) } else { 300 };
            let body: Vec<u8> = (0..length).map(|_| random.random()).collect();
            let sound = encode(Kind::Part, &7u8, &[body]);
            let mut bytes = sound.to_vec();
            if is_large {
                let last = bytes.len() - 4096;
                let start = [0, last, random.random_range(0..last)][random.random_range(0..3)];
                bytes[start..][..4096].fill(0xAA);
            } else {
                (0..4).for_each(|bit| bytes[random.random_range(0..sound.len())] ^= 1 << bit);
            }
            let file = File::check("file", bytes.into()).unwrap();
            assert!(file.is_decayed && file.bytes == sound);
        });
    }
}
