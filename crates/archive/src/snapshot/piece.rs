//! A snapshot's files as they are stored: encrypted, and named by the SHA-256 of what is stored.

use bytes::Bytes;
use daybook_format::Hash;
use ring::digest::{SHA256, digest};

use super::register::Series;
use crate::file::{self, File, Kind};
use crate::keys::{Lock, TAG_BYTES};
use crate::{ArchiveError, Damage, Keyring, Objects, objects};

/// A store's files are cut at this size.
pub const PIECE_BYTES: u32 = 4 << 20;
/// Each is encrypted by itself and all but the last are full, so a reader can work out where one is.
const SECTION_BYTES: usize = 128 << 10;
/// Stands where a part has the hash of its header, so that no piece shares a part's cipher.
const PURPOSE: &[u8; 32] = b"daybook archive: snapshot piece.";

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

fn check(file: File, hash: Hash) -> Result<File, ArchiveError> {
    if sha256(&file.bytes) == hash { Ok(file) } else { Err(Damage::Altered.of(file.name)) }
}

/// The stored file, if it has this hash.
pub async fn fetch(objects: &impl Objects, name: &str, hash: Hash) -> Result<File, ArchiveError> {
    objects::read(objects, name, |file| check(file, hash)).await
}

/// Takes what [`fetch`] gave, whose hash shows that no section is missing.
pub fn open(file: &File, keys: &Keyring) -> Result<Bytes, ArchiveError> {
    let ((lock, length, ..), padded): ((Lock, usize, Series, u64), _) = file.decode(Kind::Piece)?;
    let body = padded.get(..length).ok_or_else(|| Damage::Unreadable.of(&file.name))?;
    let no_key = || ArchiveError::NoKey { file: file.name.clone(), key: lock.key };
    let (cipher, mut plain) = (keys.unlock(&lock).ok_or_else(no_key)?, Vec::new());
    for (at, section) in body.chunks(SECTION_BYTES + TAG_BYTES).enumerate() {
        let opened = cipher.decrypt(at, PURPOSE, section);
        plain.extend(opened.ok_or_else(|| Damage::Altered.of(&file.name))?);
    }
    Ok(plain.into())
}
