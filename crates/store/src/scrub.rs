//! Reads every file in turn, to find damage before a query does.

use std::sync::Arc;

use xxhash_rust::xxh3::Xxh3Default;

use crate::audit::Audit;
use crate::folder::{FileId, FileRef, StoredFile};
use crate::store::Shared;
use crate::{Progress, Result};

/// Compares a file's contents with its name, a chunk at a time.
#[derive(Default)]
pub struct FileCheck {
    hasher: Box<Xxh3Default>,
    offset: u64,
}

impl FileCheck {
    /// Reads one more chunk. After the last, says whether the file is sound.
    pub fn step(
        &mut self,
        file: FileRef,
        chunk_bytes: usize,
        read_at: impl FnOnce(u64, &mut [u8]) -> Result<()>,
    ) -> Result<Option<bool>> {
        let mut chunk = vec![0; (file.bytes - self.offset).min(chunk_bytes as u64) as usize];
        read_at(self.offset, &mut chunk)?;
        self.hasher.update(&chunk);
        self.offset += chunk.len() as u64;
        Ok((self.offset == file.bytes).then(|| FileId::new(self.hasher.digest128()) == file.id))
    }

    /// As [`Self::step`], for a finished file. Returns whether it is done; damage is an error.
    pub fn step_stored(&mut self, stored: &StoredFile, chunk_bytes: usize) -> Result<bool> {
        match self.step(stored.file, chunk_bytes, |offset, chunk| stored.read_at(offset, chunk))? {
            Some(false) => Err(stored.decayed("its contents do not match its name")),
            verdict => Ok(verdict.is_some()),
        }
    }
}

/// Each pass audits the hints that are new, then goes through the files in the order of their names.
#[derive(Default)]
pub struct Scrubber {
    audit: Audit,
    is_in_pass: bool,
    last: Option<FileId>,
    /// Weak, so that a slow scrub keeps no replaced file on the disk.
    current: Option<(std::sync::Weak<StoredFile>, FileCheck)>,
}

impl Scrubber {
    pub fn step(&mut self, store: &Shared) -> Result<Progress> {
        if !std::mem::replace(&mut self.is_in_pass, true) {
            self.audit.begin(&store.layout());
        }
        if self.audit.step(store)? == Progress::Worked {
            return Ok(Progress::Worked);
        }
        let current = self.current.take().and_then(|(file, check)| Some((file.upgrade()?, check)));
        let next = || {
            let stored = store.layout().files().into_values().find(|stored| {
                Some(stored.file.id) > self.last && !self.audit.has_failed(stored.file.id)
            });
            stored.map(|stored| (stored, FileCheck::default()))
        };
        let Some((stored, mut check)) = current.or_else(next) else {
            (self.last, self.is_in_pass) = (None, false);
            return Ok(Progress::Idle);
        };
        self.last = Some(stored.file.id);
        if !check.step_stored(&stored, store.options.chunk_bytes)? {
            self.current = Some((Arc::downgrade(&stored), check));
        }
        Ok(Progress::Worked)
    }
}
