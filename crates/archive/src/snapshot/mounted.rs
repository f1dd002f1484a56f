//! A snapshot as a folder that can only be read, so that a store can be opened on it in place.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{fmt, io};

use bytes::Bytes;
use daybook_disk::{Disk, File};
use parking_lot::Mutex;

use super::Manifest;
use crate::{ArchiveError, Keyring, Objects, blocking};

/// A reader may have got far, and cannot go on after an error.
const READ_TRIES: usize = 3;

/// Cloning shares it. Its `objects` must block.
pub struct Mounted<O>(Arc<Shared<O>>);

struct Shared<O> {
    objects: O,
    keys: Keyring,
    manifest: Manifest,
    kept_pieces: AtomicUsize,
    /// By file and offset, the last used first.
    pieces: Mutex<VecDeque<((usize, u64), Bytes)>>,
    failure: Mutex<Option<ArchiveError>>,
}

impl<O: Objects> Mounted<O> {
    pub fn new(objects: O, keys: Keyring, manifest: Manifest) -> Self {
        let (kept_pieces, pieces, failure) = (2.into(), Mutex::default(), Mutex::default());
        Self(Arc::new(Shared { objects, keys, manifest, kept_pieces, pieces, failure }))
    }

    /// How many of the pieces read last stay in memory.
    pub fn keep(&self, pieces: usize) {
        self.0.kept_pieces.store(pieces, Ordering::Relaxed);
    }

    /// Why a read has failed. Ask before believing what its reader made of that.
    pub fn take_failure(&self) -> Option<ArchiveError> {
        self.0.failure.lock().take()
    }
}

impl<O: Objects> Shared<O> {
    fn piece(&self, file: usize, start: u64) -> Result<Bytes, ArchiveError> {
        let mut pieces = self.pieces.lock();
        let kept =
            pieces.iter().position(|it| it.0 == (file, start)).and_then(|at| pieces.remove(at));
        let listing = &self.manifest.files[file];
        let read = || blocking(self.manifest.read_piece(&self.objects, &self.keys, listing, start));
        let bytes = match kept {
            Some((_, bytes)) => bytes,
            None => (1..READ_TRIES).fold(read(), |outcome, _| outcome.or_else(|_| read()))?,
        };
        pieces.push_front(((file, start), bytes.clone()));
        pieces.truncate(self.kept_pieces.load(Ordering::Relaxed));
        Ok(bytes)
    }
}

impl<O> Clone for Mounted<O> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<O> fmt::Debug for Mounted<O> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Mounted").field(&self.0.manifest.tip).finish()
    }
}

fn read_only<T>() -> io::Result<T> {
    Err(io::ErrorKind::ReadOnlyFilesystem.into())
}

impl<O: Objects + Send + Sync + 'static> Disk for Mounted<O> {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let number = self.0.manifest.files.iter().position(|it| it.name == name);
        Ok(Arc::new(Opened(self.clone(), number.ok_or(io::ErrorKind::NotFound)?)))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let mut names: Vec<_> = self.0.manifest.files.iter().map(|it| it.name.clone()).collect();
        names.sort();
        Ok(names)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn create(&self, _: &str) -> io::Result<Arc<dyn File>> {
        read_only()
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        read_only()
    }

    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        read_only()
    }
}

struct Opened<O>(Mounted<O>, usize);

impl<O> fmt::Debug for Opened<O> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0.0.manifest.files[self.1].name)
    }
}

impl<O: Objects + Send + Sync> File for Opened<O> {
    fn read_at(&self, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        let shared = &*self.0.0;
        if offset.saturating_add(buffer.len() as u64) > self.size()? {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        while !buffer.is_empty() {
            let within = offset % u64::from(shared.manifest.piece_bytes);
            let piece = shared.piece(self.1, offset - within).map_err(|error| {
                let text = error.to_string();
                *shared.failure.lock() = Some(error);
                io::Error::other(text)
            })?;
            offset += io::Write::write(&mut buffer, &piece[within as usize..])? as u64;
        }
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.0.0.manifest.files[self.1].bytes)
    }

    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        read_only()
    }

    fn resize(&self, _: u64) -> io::Result<()> {
        read_only()
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
