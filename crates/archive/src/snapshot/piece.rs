//! A snapshot's files as they are stored: encrypted, and named by the SHA-256 of what is stored.

use std::ops::Range;

use bytes::Bytes;
use daybook_format::Hash;
use ring::digest::{SHA256, digest};

use super::register::Series;
use crate::file::{self, File, Kind};
use crate::keys::{Cipher, Lock, TAG_BYTES};
use crate::{ArchiveError, Damage, Keyring, Objects, objects};

/// A store's files are cut at this size.
pub const PIECE_BYTES: u32 = 4 << 20;
/// Each is encrypted by itself and all but the last are full, so a reader can work out where one is.
const SECTION_BYTES: usize = 128 << 10;
/// Stands where a part has the hash of its header, so that no piece shares a part's cipher.
const PURPOSE: &[u8; 32] = b"daybook archive: snapshot piece.";

/// The lock, the length of the body, the series and the generation.
type Header = (Lock, usize, Series, u64);
/// More than comes before the body.
const START_BYTES: u64 = 128;

fn sha256(bytes: &[u8]) -> Hash {
    Hash(digest(&SHA256, bytes).as_ref().try_into().expect("it has 32 bytes"))
}

/// A piece, ready to be stored.
pub struct Sealed {
    pub hash: Hash,
    bytes: Bytes,
}

impl Sealed {
    /// The bytes state the attempt. Else another's copy, given by mistake, would pass for this one.
    pub fn new(
        plain: &[u8],
        keys: &Keyring,
        (series, generation): (Series, u64),
    ) -> Result<Self, ArchiveError> {
        let (lock, cipher) =
            keys.lock([&PURPOSE[..], plain].into_iter()).ok_or(ArchiveError::Keyless)?;
        let mut sections: Vec<_> = plain.chunks(SECTION_BYTES).map(<[u8]>::to_vec).collect();
        sections.iter_mut().enumerate().for_each(|(at, bytes)| cipher.encrypt(at, PURPOSE, bytes));
        let length: usize = sections.iter().map(Vec::len).sum();
        let bytes = file::encode(Kind::Piece, &(lock, length, series, generation), &sections);
        Ok(Self { hash: sha256(&bytes), bytes })
    }

    /// Returns once it has been read back.
    pub async fn store(&self, objects: &impl Objects, name: &str) -> Result<(), ArchiveError> {
        objects::store(objects, name, &self.bytes, |file| check(file, self.hash)).await.map(drop)
    }
}

/// The length of the file that [`Sealed::new`] makes of so many bytes.
pub fn stored_bytes(
    plain: usize,
    keys: &Keyring,
    (series, generation): (Series, u64),
) -> Option<u64> {
    let (lock, _) = keys.lock([&PURPOSE[..]].into_iter())?;
    let length = plain + plain.div_ceil(SECTION_BYTES) * TAG_BYTES;
    Some(file::encoded_bytes(&(lock, length, series, generation), length) as u64)
}

fn check(file: File, hash: Hash) -> Result<File, ArchiveError> {
    if sha256(&file.bytes) == hash { Ok(file) } else { Err(Damage::Altered.of(file.name)) }
}

/// The stored file, if it has this hash.
pub async fn fetch(objects: &impl Objects, name: &str, hash: Hash) -> Result<File, ArchiveError> {
    objects::read(objects, name, |file| check(file, hash)).await
}

/// Takes what [`fetch`] gave, whose hash shows that no section is missing.
pub fn open(file: &File, keys: &Keyring) -> Result<Bytes, ArchiveError> {
    let ((lock, length, ..), padded): (Header, _) = file.decode(Kind::Piece)?;
    let body = padded.get(..length).ok_or_else(|| Damage::Unreadable.of(&file.name))?;
    let no_key = || ArchiveError::NoKey { file: file.name.clone(), key: lock.key };
    let cipher = keys.unlock(&lock).ok_or_else(no_key)?;
    decrypt(&cipher, 0, body).ok_or_else(|| Damage::Altered.of(&file.name))
}

fn decrypt(cipher: &Cipher, first: usize, sections: &[u8]) -> Option<Bytes> {
    let sections = (first..).zip(sections.chunks(SECTION_BYTES + TAG_BYTES));
    let mut opened = sections.map(|(at, section)| cipher.decrypt(at, PURPOSE, section));
    let mut plain = opened.next().unwrap_or(Some(Vec::new()))?;
    opened.try_for_each(|more| more.map(|it| plain.extend(it)))?;
    Some(plain.into())
}

/// Where a stored piece's sections are, and what opens them. It is unchecked until one has opened.
#[derive(Clone, Copy)]
pub struct Sections {
    lock: Lock,
    start: usize,
    length: usize,
}

impl Sections {
    /// `None` if the answer was wrong.
    pub async fn find(objects: &impl Objects, name: &str) -> Result<Option<Self>, ArchiveError> {
        let bytes = objects.get_range(name, 0..START_BYTES).await?;
        let found = bytes.and_then(|it| file::peek::<Header>(&it, Kind::Piece));
        Ok(found.map(|((lock, length, ..), start)| Self { lock, start, length }))
    }

    /// Some of the plain bytes. `None` likewise.
    pub async fn read(
        &self,
        objects: &impl Objects,
        keys: &Keyring,
        name: &str,
        wanted: Range<usize>,
    ) -> Result<Option<Bytes>, ArchiveError> {
        let (first, within) = (wanted.start / SECTION_BYTES, wanted.start % SECTION_BYTES);
        let at =
            |section| (self.start + self.length.min(section * (SECTION_BYTES + TAG_BYTES))) as u64;
        let stored = at(first)..at(wanted.end.div_ceil(SECTION_BYTES));
        let Some(cipher) = keys.unlock(&self.lock).filter(|_| !stored.is_empty()) else {
            return Ok(None);
        };
        let plain =
            objects.get_range(name, stored).await?.and_then(|it| decrypt(&cipher, first, &it));
        let end = within + wanted.len();
        Ok(plain.filter(|it| end <= it.len()).map(|it| it.slice(within..end)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Place, blocking};

    #[test]
    fn any_bytes_of_a_stored_piece_can_be_read_alone() {
        let (folder, keys) = (tempfile::tempdir().unwrap(), Keyring::generate());
        let plain = Vec::from_iter((0..2 * SECTION_BYTES + 77).map(|at| (at % 251) as u8));
        let sealed = Sealed::new(&plain, &keys, (Series([1; 8]), u64::MAX)).unwrap();
        std::fs::write(folder.path().join("piece"), &sealed.bytes).unwrap();
        let place = Place::open(folder.path()).unwrap();
        let sections = blocking(Sections::find(&place, "piece")).unwrap().unwrap();
        let read = |wanted| blocking(sections.read(&place, &keys, "piece", wanted)).unwrap();
        let ends = [0, 1, SECTION_BYTES - 1, SECTION_BYTES, SECTION_BYTES + 1, plain.len()];
        for (number, &start) in ends.iter().enumerate() {
            for &end in &ends[number + 1..] {
                assert!(read(start..end).unwrap() == plain[start..end], "{start} to {end}");
            }
        }
        assert_eq!(read(5..plain.len() + 1), None);
    }
}

#[test]
fn the_stored_size_is_known_without_the_bytes() {
    let (keys, attempt) = (Keyring::generate(), (Series([7; 8]), 300));
    for plain in (1..300).chain([SECTION_BYTES, SECTION_BYTES + 1, PIECE_BYTES as usize]) {
        let sealed = Sealed::new(&vec![1; plain], &Keyring::generate(), attempt).unwrap();
        assert_eq!(stored_bytes(plain, &keys, attempt), Some(sealed.bytes.len() as u64));
    }
}
