//! Copying one store's durable state to another, in chunks that the receiver asks for.
//!
//! Files are named by their contents, so whatever the receiver has under a wanted name, from its
//! own past or from an earlier attempt, needs only to be checked.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use daybook_format::{Position, Tip, probe};
use daybook_lock::Mutex;
use serde::{Deserialize, Serialize};

use crate::folder::{Draft, FileId, Folder, StoredFile};
use crate::layout::{Layout, MANIFEST};
use crate::scrub::FileCheck;
use crate::store::Shared;
use crate::{Progress, Result, Store, StoreError};

/// Holds the manifest being imported, so that a restart keeps the files received for it.
pub(crate) const IMPORT: &str = "import";

/// A piece of a file to transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Chunk {
    pub file: FileId,
    pub offset: u64,
    pub length: u32,
}

fn bad_transfer(file: impl fmt::Display, problem: impl fmt::Display) -> StoreError {
    StoreError::BadTransfer { file: file.to_string(), problem: problem.to_string() }
}

/// A manifest and its files, which no merge or cleanup removes while this or a clone lives.
#[derive(Clone)]
pub struct Export {
    tip: Tip,
    manifest: Bytes,
    files: Arc<BTreeMap<FileId, Arc<StoredFile>>>,
}

impl fmt::Debug for Export {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Export").field(&self.tip).finish()
    }
}

impl Export {
    pub(crate) fn new(layout: &Layout) -> Self {
        Self {
            tip: layout.head.tip,
            manifest: layout.encode().into(),
            files: Arc::new(layout.files()),
        }
    }

    pub fn tip(&self) -> Tip {
        self.tip
    }

    pub fn manifest(&self) -> Bytes {
        self.manifest.clone()
    }

    pub fn total_bytes(&self) -> u64 {
        self.files.values().map(|stored| stored.file.bytes).sum()
    }

    /// With their sizes.
    pub fn files(&self) -> impl Iterator<Item = (FileId, u64)> {
        self.files.iter().map(|(&id, stored)| (id, stored.file.bytes))
    }

    /// A chunk's bytes as they are on the disk. The importer checks them.
    /// Fails once any of the files is known to be damaged.
    pub fn read(&self, chunk: Chunk) -> Result<Bytes> {
        let end = chunk.offset.saturating_add(chunk.length.into());
        let stored = self.files.get(&chunk.file).filter(|stored| end <= stored.file.bytes);
        let stored =
            stored.ok_or_else(|| bad_transfer(chunk.file, "the export has no such chunk"))?;
        // The copy could not finish, and the importer would find out only on reaching that file.
        if let Some(damage) = stored.folder.damage(|id| self.files.contains_key(&id)) {
            return Err(damage);
        }
        let mut bytes = vec![0; chunk.length as usize];
        stored.read_at(chunk.offset, &mut bytes)?;
        Ok(bytes.into())
    }
}

/// The layout of an import that a restart cut short, if there is one.
pub(crate) fn unfinished(folder: &Arc<Folder>, installed: Option<&[u8]>) -> Result<Option<Layout>> {
    let manifest = match folder.read_small(IMPORT) {
        Ok(Some(manifest)) => manifest,
        Ok(None) | Err(StoreError::Damaged { .. }) => return Ok(None),
        Err(error) => return Err(error),
    };
    if installed == Some(&manifest) {
        return folder.remove_small(IMPORT).map(|()| None);
    }
    // If it is damaged, its files are only fetched again.
    Ok(Layout::decode(&manifest, folder).ok())
}

pub(crate) fn end_import(store: &Shared) -> Result<()> {
    let mut importing = store.importing.lock();
    *importing = None;
    store.folder.remove_small(IMPORT)
}

enum State {
    /// A file of this name is here already.
    Present(FileCheck),
    Absent,
    /// With the offsets of the chunks still missing.
    Arriving(Draft, BTreeSet<u64>),
    Arrived(Draft, FileCheck),
    /// A step has taken it, and is reading or syncing it.
    Checking,
}

impl State {
    fn is_here(&self) -> bool {
        matches!(self, Self::Present(_) | Self::Arrived(..))
    }
}

/// Receives a peer's state. A crash loses only the files that were incomplete.
/// [`Store::flush_step`] checks the files that have come, for as long as this lives.
pub struct Importer {
    store: Arc<Shared>,
    layout: Layout,
    total_bytes: u64,
    /// The files not yet known to be sound and synced.
    wanted: Mutex<BTreeMap<FileId, (Arc<StoredFile>, State)>>,
    follower: OnceLock<Store>,
}

impl fmt::Debug for Importer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Importer")
            .field("tip", &self.tip())
            .field("wanted", &self.wanted.lock().len())
            .finish()
    }
}

impl Importer {
    pub(crate) fn new(store: Arc<Shared>, manifest: &[u8]) -> Result<Self> {
        let layout = Layout::decode(manifest, &store.folder).map_err(|error| match error {
            StoreError::Damaged { problem, .. } => bad_transfer(MANIFEST, problem),
            other => other,
        })?;
        // Before writing, so that a disk filled by an earlier attempt can be swept.
        *store.importing.lock() = Some(layout.clone());
        store.ensure_manifest()?;
        store.folder.replace_small(IMPORT, manifest)?;
        let (files, present) = (layout.files(), store.folder.present()?);
        let total_bytes = files.values().map(|stored| stored.file.bytes).sum();
        let state = |id| match present.contains(&id) {
            true => State::Present(FileCheck::default()),
            false => State::Absent,
        };
        let wanted = files.into_iter().map(|(id, stored)| (id, (stored, state(id)))).collect();
        Ok(Self {
            store,
            layout,
            total_bytes,
            wanted: Mutex::new(wanted),
            follower: OnceLock::new(),
        })
    }

    /// Check this against the log before installing.
    pub fn tip(&self) -> Tip {
        self.layout.head.tip
    }

    pub fn horizon(&self) -> Position {
        self.layout.head.horizon
    }

    /// See [`crate::View::cut`].
    pub fn cut(&self) -> Position {
        self.layout.head.cut
    }

    pub fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// What is still to be fetched. It rises if a file turns out to be damaged.
    pub fn missing_bytes(&self) -> u64 {
        let missing = |(stored, state): &(Arc<StoredFile>, State)| match state {
            State::Absent => stored.file.bytes,
            State::Arriving(_, offsets) => {
                offsets.iter().map(|&offset| u64::from(self.chunk(stored, offset).length)).sum()
            }
            State::Present(_) | State::Arrived(..) | State::Checking => 0,
        };
        self.wanted.lock().values().map(missing).sum()
    }

    /// The room that a copy of `bytes` needs: an eighth more, for the entries that arrive meanwhile.
    pub fn room_for(bytes: u64) -> u64 {
        bytes.saturating_add(bytes / 8)
    }

    /// Fails with [`StoreError::DiskFull`] unless what is missing fits beside the store's own
    /// files.
    pub fn check_room(&self) -> Result<()> {
        match self.store.folder.free_bytes() {
            Some(free) if free < Self::room_for(self.missing_bytes()) => {
                Err(StoreError::DiskFull { file: IMPORT.into() })
            }
            _ => Ok(()),
        }
    }

    fn chunk(&self, stored: &StoredFile, offset: u64) -> Chunk {
        let length =
            stored.file.bytes.saturating_sub(offset).min(self.store.options.chunk_bytes as u64);
        Chunk { file: stored.file.id, offset, length: length as u32 }
    }

    fn missing_offsets(&self, stored: &StoredFile, state: &State) -> BTreeSet<u64> {
        match state {
            State::Absent => {
                (0..stored.file.bytes).step_by(self.store.options.chunk_bytes).collect()
            }
            State::Arriving(_, offsets) => offsets.clone(),
            State::Present(_) | State::Arrived(..) | State::Checking => BTreeSet::new(),
        }
    }

    /// The first `limit` chunks not yet accepted, those in flight included.
    pub fn missing(&self, limit: usize) -> Vec<Chunk> {
        let wanted = self.wanted.lock();
        let chunks = wanted.values().flat_map(|(stored, state)| {
            self.missing_offsets(stored, state).into_iter().map(|offset| self.chunk(stored, offset))
        });
        chunks.take(limit).collect()
    }

    /// Takes a chunk, in any order. A repeated or unwanted one is ignored.
    /// After an error the chunk is still missing.
    pub fn accept(&self, chunk: Chunk, bytes: &[u8]) -> Result<()> {
        let mut wanted = self.wanted.lock();
        let Some((stored, state)) = wanted.get_mut(&chunk.file) else { return Ok(()) };
        let mut offsets = self.missing_offsets(stored, state);
        if !offsets.remove(&chunk.offset) || chunk != self.chunk(stored, chunk.offset) {
            return Ok(());
        }
        if bytes.len() != chunk.length as usize {
            return Err(bad_transfer(chunk.file, "a chunk has the wrong length"));
        }
        let draft = match std::mem::replace(state, State::Absent) {
            State::Arriving(draft, _) => draft,
            _ => self.store.folder.draft()?,
        };
        draft.write_at(chunk.offset, bytes)?;
        *state = match offsets.is_empty() {
            true => State::Arrived(draft, FileCheck::default()),
            false => State::Arriving(draft, offsets),
        };
        Ok(())
    }

    /// Checks a chunk of a file that is here, and syncs the file after its last. Call it until
    /// `Idle` after starting and after accepting. A file that fails is missing again.
    pub fn step(&self) -> Result<Progress> {
        let take = |(stored, state): &mut (Arc<StoredFile>, State)| {
            state.is_here().then(|| (stored.clone(), std::mem::replace(state, State::Checking)))
        };
        let taken = self.wanted.lock().values_mut().find_map(take);
        let Some((stored, state)) = taken else { return Ok(Progress::Idle) };
        let (id, chunk_bytes) = (stored.file.id, self.store.options.chunk_bytes);
        let (next, result) = match Self::check(&stored, state, chunk_bytes) {
            Ok(next) => (next, Ok(Progress::Worked)),
            Err(error) => (Some(State::Absent), Err(error)),
        };
        let mut wanted = self.wanted.lock();
        match next {
            Some(next) => wanted.insert(id, (stored, next)),
            None => wanted.remove(&id),
        };
        result
    }

    /// How many files are here, and wait for [`Importer::step`].
    pub fn unchecked_files(&self) -> usize {
        self.wanted.lock().values().filter(|(_, state)| state.is_here()).count()
    }

    /// A file's next state; `None` once it is sound and synced.
    fn check(stored: &StoredFile, state: State, chunk_bytes: usize) -> Result<Option<State>> {
        Ok(match state {
            State::Present(mut check) => match check.step_stored(stored, chunk_bytes) {
                Ok(false) => Some(State::Present(check)),
                Ok(true) => {
                    probe::reached("store-import-reused-file");
                    // It has just been read whole, so any damage seen earlier has passed.
                    stored.folder.forget(stored.file.id);
                    None
                }
                Err(_) => Some(State::Absent),
            },
            State::Arrived(draft, mut check) => {
                match check
                    .step(stored.file, chunk_bytes, |offset, chunk| draft.read_at(offset, chunk))?
                {
                    None => Some(State::Arrived(draft, check)),
                    Some(true) => draft.finish(stored.file).map(|_| None)?,
                    Some(false) => return Err(bad_transfer(stored.file.id, "wrong checksum")),
                }
            }
            waiting => Some(waiting),
        })
    }

    pub fn is_complete(&self) -> bool {
        self.wanted.lock().is_empty()
    }

    /// A store for the entries after [`Importer::tip`]. It lacks everything before them, so it
    /// must not be read, and a crash loses it. The main store's steps flush and merge it.
    pub fn follower(&self) -> Store {
        let empty = || Layout { runs: Vec::new(), gaps: Arc::default(), ..self.layout.clone() };
        self.follower.get_or_init(|| Store::follower(&self.store, empty())).clone()
    }

    pub(crate) fn started_follower(&self) -> Option<&Store> {
        self.follower.get()
    }

    /// Durably replaces the store's whole state, even by an earlier one, with the peer's runs and
    /// then the follower's. It takes over the follower's tail too, so nothing may be applied meanwhile,
    /// or to the follower afterwards. Open views stay valid.
    /// Drop the importer afterwards: it keeps these files on the disk.
    pub fn install(&self) -> Result<()> {
        if let Some(file) = self.wanted.lock().keys().next() {
            return Err(bad_transfer(file, "it has not arrived yet"));
        }
        self.store.replace(self.layout.clone(), self.follower.get().map(|it| &*it.0))?;
        probe::reached("store-import-installed");
        // The state has changed, so this must not report failure. A restart removes the file too.
        let _ = end_import(&self.store);
        Ok(())
    }
}
