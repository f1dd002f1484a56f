//! Reading a few bytes of a snapshot's file, without the rest of their piece.

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::Mutex;

use super::piece::Sections;
use super::{Listing, Manifest, Named};
use crate::{ArchiveError, Keyring, Objects};

/// Any number of threads may read at once.
pub struct Excerpts<O> {
    objects: O,
    keys: Keyring,
    /// Its files are sorted by name.
    manifest: Manifest,
    /// By the piece's name.
    headers: Mutex<BTreeMap<String, Sections>>,
}

impl<O: Objects> Excerpts<O> {
    pub async fn open(objects: O, keys: Keyring, named: &Named) -> Result<Self, ArchiveError> {
        let mut manifest = Manifest::read(&objects, &keys, named).await?;
        manifest.files.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(Self { objects, keys, manifest, headers: Mutex::default() })
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    fn listing(&self, name: &str) -> Option<&Listing> {
        let files = &self.manifest.files;
        files.binary_search_by(|it| (*it.name).cmp(name)).ok().map(|at| &files[at])
    }

    pub fn has(&self, name: &str) -> bool {
        self.listing(name).is_some()
    }

    /// Unless `is_sure`, the cipher shows only that the bytes are some piece's, so the caller must
    /// check them. If it is, or that way fails, whole pieces are read, mended and checked by their hash.
    pub async fn read(
        &self,
        name: &str,
        (mut offset, length): (u64, u32),
        is_sure: bool,
    ) -> Result<Bytes, ArchiveError> {
        let end = offset.saturating_add(length.into());
        let file = self.listing(name).filter(|it| end <= it.bytes);
        let file =
            file.ok_or_else(|| ArchiveError::failed("read", name)("it has no such bytes"))?;
        let (size, mut bytes) = (u64::from(self.manifest.piece_bytes), Vec::new());
        while offset < end {
            let (within, length) = (offset % size, (end - offset).min(size - offset % size));
            let wanted = within as usize..(within + length) as usize;
            let quick = match is_sure {
                true => None,
                false => self.sections(file, offset, wanted.clone()).await?,
            };
            bytes.extend_from_slice(&match quick {
                Some(found) => found,
                None => {
                    let piece = self.manifest.read_piece(&self.objects, &self.keys, file, offset);
                    piece.await?.slice(wanted)
                }
            });
            offset += length;
        }
        Ok(bytes.into())
    }

    /// `None` if an answer was wrong.
    async fn sections(
        &self,
        file: &Listing,
        offset: u64,
        wanted: std::ops::Range<usize>,
    ) -> Result<Option<Bytes>, ArchiveError> {
        let name = self.manifest.piece_at(file, offset).name(self.manifest.series);
        let mut header = self.headers.lock().get(&name).copied();
        if header.is_none() {
            header = Sections::find(&self.objects, &name).await?;
        }
        let Some(header) = header else { return Ok(None) };
        let found = header.read(&self.objects, &self.keys, &name, wanted).await?;
        match found {
            Some(_) => self.headers.lock().insert(name, header),
            None => self.headers.lock().remove(&name),
        };
        Ok(found)
    }
}
