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
/// The second miss in a row in one file fetches up to this many pieces. While many files are read
/// side by side there is no room for that.
const READ_AHEAD: usize = 8;

/// Cloning shares it. Its `objects` must block.
pub struct Mounted<O>(Arc<Shared<O>>);

struct Shared<O> {
    objects: O,
    keys: Keyring,
    manifest: Manifest,
    kept_pieces: AtomicUsize,
    /// The file of which a piece was last fetched.
    missed: AtomicUsize,
    /// By file and offset, the last used first.
    pieces: Mutex<VecDeque<((usize, u64), Bytes)>>,
    failure: Mutex<Option<ArchiveError>>,
}

impl<O: Objects> Mounted<O> {
    pub fn new(objects: O, keys: Keyring, manifest: Manifest) -> Self {
        let (kept_pieces, (missed, pieces, failure)) = (2.into(), Default::default());
        Self(Arc::new(Shared { objects, keys, manifest, kept_pieces, missed, pieces, failure }))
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
        let find = |start| pieces.iter().position(|it| it.0 == (file, start));
        if let Some(at) = find(start) {
            pieces.make_contiguous()[..=at].rotate_right(1);
            return Ok(pieces[0].1.clone());
        }
        let Self { manifest, keys, objects, .. } = self;
        let (listing, size) = (&manifest.files[file], manifest.piece_bytes);
        let starts = (start..listing.bytes).step_by(size as usize).filter(|&it| find(it).is_none());
        let most = if self.missed.swap(file, Ordering::Relaxed) == file { READ_AHEAD } else { 1 };
        let starts = Vec::from_iter(starts.take(objects.width().min(most)));
        let read = async |objects: &O, start: &u64| {
            let read = || blocking(manifest.read_piece(objects, keys, listing, *start));
            (1..READ_TRIES).fold(read(), |outcome, _| outcome.or_else(|_| read()))
        };
        let mut outcomes = blocking(objects.at_once(&starts, read)).into_iter();
        let bytes = outcomes.next().expect("the file has that piece")?;
        // Any other that has failed is asked for again when its turn comes.
        for (&start, outcome) in starts[1..].iter().zip(outcomes).rev() {
            outcome.into_iter().for_each(|bytes| pieces.push_front(((file, start), bytes)));
        }
        pieces.push_front(((file, start), bytes.clone()));
        pieces.truncate(self.kept_pieces.load(Ordering::Relaxed) + READ_AHEAD);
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
