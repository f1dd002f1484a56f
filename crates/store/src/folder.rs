//! The store's files: their names, lifetimes, handles and faults.
//!
//! A finished file is named by the hash of its contents, and lives while anything holds its
//! [`StoredFile`]: the durable manifest, a view, an export, a merge or an import. Letting go does
//! no I/O. It only queues the file for [`Folder::sweep`].

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::{fmt, io};

use bytes::Bytes;
use daybook_disk::{Disk, File};
use daybook_format::{Position, Timestamp, probe};
use daybook_lock::Mutex;
use quick_cache::UnitWeighter;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::caching::{Base, Borrowed};
use crate::layout::Layout;
use crate::prompt_cache::PromptCache;
use crate::store::Shared;
use crate::table::PageCache;
use crate::{Chunk, Options, Result, StoreError, Wait};

const FINISHED: &str = ".run";
const UNFINISHED: &str = ".part";

/// A file's name: the XXH3-128 of its contents.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId([u8; 16]);

impl FileId {
    pub(crate) fn new(hash: u128) -> Self {
        Self(hash.to_be_bytes())
    }

    pub(crate) fn hash_with(self, seed: u64) -> u64 {
        xxh3_64_with_seed(&self.0, seed)
    }

    pub(crate) fn parse(name: &str) -> Option<Self> {
        let id = Self::new(u128::from_str_radix(name.strip_suffix(FINISHED)?, 16).ok()?);
        (id.to_string() == name).then_some(id)
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}{FINISHED}", u128::from_be_bytes(self.0))
    }
}

impl fmt::Debug for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileRef {
    pub id: FileId,
    pub bytes: u64,
}

/// A part of a file. Whoever refers to it holds its checksum, so a stale or misplaced part fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub start: u32,
    pub end: u32,
    pub checksum: u64,
}

impl Extent {
    pub fn len(self) -> usize {
        (self.end - self.start) as usize
    }
}

enum Litter {
    Finished(FileId),
    Unfinished(String),
}

pub struct Folder {
    pub disk: Arc<dyn Disk>,
    /// Whether it has had tables aside since it was opened.
    pub had_aside: AtomicBool,
    /// Locked while a file is removed, so that nobody starts to hold it meanwhile.
    held: Mutex<BTreeMap<FileId, Weak<StoredFile>>>,
    litter: Mutex<Vec<Litter>>,
    /// Swept files that may still have pages in `cache`. One pass over it serves them all.
    swept: Mutex<BTreeSet<FileId>>,
    handles: PromptCache<FileId, Arc<dyn File>>,
    pub cache: PageCache,
    /// The times of some entries, for finding a position by its time.
    pub times: PromptCache<Position, Timestamp>,
    damage: Mutex<BTreeMap<FileId, StoreError>>,
    /// Whether `damage` has any, for readers, who take no lock.
    has_damage: AtomicBool,
    fatal: OnceLock<StoreError>,
    next_draft: AtomicU64,
    pub reads: AtomicU64,
    /// Set as a caching store opens.
    pub borrowed: OnceLock<Borrowed>,
    /// These two let a read that meets a decayed file go on from its replacement.
    pub store: OnceLock<Weak<Shared>>,
    pub wait: OnceLock<Wait>,
}

pub fn io_error(file: impl fmt::Display, cause: io::Error) -> StoreError {
    let file = file.to_string();
    match cause.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
            probe::reached("store-disk-full");
            StoreError::DiskFull { file }
        }
        _ => StoreError::Io { file, cause: Arc::new(cause) },
    }
}

/// Removes a file, unless it is gone already.
pub fn remove(disk: &dyn Disk, name: &str) -> Result<()> {
    match disk.remove(name) {
        Err(cause) if cause.kind() != io::ErrorKind::NotFound => Err(io_error(name, cause)),
        _ => Ok(()),
    }
}

impl Folder {
    /// Every file starts as litter. Sweeping spares those that are held by then.
    pub fn open(disk: Arc<dyn Disk>, options: &Options) -> Result<Arc<Self>> {
        let (mut litter, mut next_draft, mut had_aside) = (Vec::new(), 0, false);
        for name in disk.list().map_err(|cause| io_error("the folder", cause))? {
            had_aside |= crate::aside::is_table_aside(&name);
            let draft = name.strip_suffix(UNFINISHED).and_then(|stem| stem.parse::<u64>().ok());
            if let Some(number) = draft {
                next_draft = number.saturating_add(1).max(next_draft);
                litter.push(Litter::Unfinished(name));
            } else {
                litter.extend(FileId::parse(&name).map(Litter::Finished));
            }
        }
        let folder = Arc::new(Self {
            disk,
            had_aside: had_aside.into(),
            held: Mutex::default(),
            litter: Mutex::new(litter),
            swept: Mutex::default(),
            handles: PromptCache::new(options.max_open_files, options.max_open_files, UnitWeighter),
            cache: PageCache::new(options.cache_bytes - options.kept_index_bytes()),
            times: PromptCache::new(
                options.cache_bytes / 4096 + 1,
                options.cache_bytes / 4096 + 1,
                UnitWeighter,
            ),
            damage: Mutex::default(),
            has_damage: AtomicBool::new(false),
            fatal: OnceLock::new(),
            next_draft: AtomicU64::new(next_draft),
            reads: AtomicU64::new(0),
            borrowed: OnceLock::new(),
            store: OnceLock::new(),
            wait: OnceLock::new(),
        });
        // The last process may have died between renaming a manifest and syncing. Removing the
        // files of the manifest before it is safe only once that rename is durable.
        folder.sync()?;
        Ok(folder)
    }

    /// The finished files on the disk.
    pub fn present(&self) -> Result<BTreeSet<FileId>> {
        let names = self.disk.list().map_err(|cause| io_error("the folder", cause))?;
        Ok(names.iter().filter_map(|name| FileId::parse(name)).collect())
    }

    pub fn free_bytes(&self) -> Option<u64> {
        self.disk.free_bytes()
    }

    /// What the disk would have free without the store's files, finished or not. It opens each one.
    pub fn room_bytes(&self) -> Option<u64> {
        let (free, names) = (self.free_bytes()?, self.disk.list().ok()?);
        let own = names.iter().filter(|it| it.ends_with(FINISHED) || it.ends_with(UNFINISHED));
        let used: u64 = own.flat_map(|name| self.disk.open(name)?.size()).sum();
        // A file that grew or went meanwhile must not count twice.
        Some(used + free.min(self.free_bytes()?))
    }

    /// Keeps a file from being swept. It need not exist yet.
    pub fn hold(self: &Arc<Self>, file: FileRef) -> Arc<StoredFile> {
        let mut held = self.held.lock();
        held.get(&file.id).and_then(Weak::upgrade).unwrap_or_else(|| {
            let stored = Arc::new(StoredFile { folder: self.clone(), file, base: None });
            held.insert(file.id, Arc::downgrade(&stored));
            stored
        })
    }

    /// Unchecked bytes of a file that is held. It may not have arrived yet, so a failure is no damage.
    pub fn lend(&self, chunk: Chunk) -> Option<Bytes> {
        let _held = self.held.lock().get(&chunk.file)?.upgrade()?;
        let mut bytes = vec![0; chunk.length as usize];
        self.handle(chunk.file).and_then(|it| it.read_at(chunk.offset, &mut bytes)).ok()?;
        Some(bytes.into())
    }

    fn handle(&self, id: FileId) -> io::Result<Arc<dyn File>> {
        if let Some(handle) = self.handles.get(&id) {
            return Ok(handle);
        }
        self.disk.open(&id.to_string()).inspect(|handle| self.handles.insert(id, handle.clone()))
    }

    /// Removes one file that nothing needs. Returns whether there was one. One that cannot be
    /// removed goes behind all the others.
    pub fn sweep(&self) -> Result<bool> {
        self.check_writable()?;
        loop {
            let Some(litter) = self.litter.lock().pop() else {
                let swept = std::mem::take(&mut *self.swept.lock());
                self.cache.forget(&swept);
                return Ok(false);
            };
            let mut held = self.held.lock();
            let removed = match &litter {
                Litter::Unfinished(name) => remove(&*self.disk, name),
                Litter::Finished(id)
                    if held.get(id).is_some_and(|file| file.strong_count() > 0) =>
                {
                    continue;
                }
                Litter::Finished(id) => {
                    held.remove(id);
                    self.swept.lock().insert(*id);
                    self.remove_now(*id)
                }
            };
            return removed.map(|()| true).inspect_err(|_| self.litter.lock().insert(0, litter));
        }
    }

    /// Closes and removes a file, whoever holds it.
    pub fn remove_now(&self, id: FileId) -> Result<()> {
        self.forget(id);
        remove(&*self.disk, &id.to_string())
    }

    /// Drops what is known about a file's present copy.
    pub fn forget(&self, id: FileId) {
        self.handles.remove(&id);
        let mut damage = self.damage.lock();
        damage.remove(&id);
        self.has_damage.store(!damage.is_empty(), Ordering::Relaxed);
    }

    /// Whether damage has been found in any file that is still here.
    #[inline]
    pub fn has_damage(&self) -> bool {
        self.has_damage.load(Ordering::Relaxed)
    }

    /// The damage found so far in the files of `layout`.
    pub fn damaged_files(&self, layout: &Layout) -> Vec<(FileId, StoreError)> {
        let (mut damage, files) = (self.damage.lock().clone(), LazyCell::new(|| layout.files()));
        damage.retain(|id, _| files.contains_key(id));
        damage.into_iter().collect()
    }

    /// The damage found so far in files that `in_use` accepts.
    pub fn damage(&self, in_use: impl Fn(FileId) -> bool) -> Option<StoreError> {
        self.damage.lock().iter().find(|(id, _)| in_use(**id)).map(|(_, error)| error.clone())
    }

    pub fn check_writable(&self) -> Result<()> {
        self.fatal.get().cloned().map_or(Ok(()), Err)
    }

    fn stop_writing(&self, file: &str, cause: io::Error) -> StoreError {
        probe::reached("store-sync-failed");
        let error = StoreError::Fatal { file: file.to_owned(), cause: Arc::new(cause) };
        self.fatal.get_or_init(|| error).clone()
    }

    /// Makes the names of finished files durable.
    pub fn sync(&self) -> Result<()> {
        self.check_writable()?;
        self.disk.sync().map_err(|cause| self.stop_writing("the folder", cause))
    }

    pub fn draft(self: &Arc<Self>) -> Result<Draft> {
        self.check_writable()?;
        let name = format!("{}{UNFINISHED}", self.next_draft.fetch_add(1, Ordering::Relaxed));
        let file = self.disk.create(&name).map_err(|cause| io_error(&name, cause))?;
        Ok(Draft { folder: self.clone(), name: Some(name), file })
    }

    pub fn read_small(&self, name: &str) -> Result<Option<Vec<u8>>> {
        self.disk.read(name).map_err(|cause| match daybook_disk::is_damage(&cause) {
            true => StoreError::damaged(name, cause),
            false => io_error(name, cause),
        })
    }

    pub fn remove_small(&self, name: &str) -> Result<()> {
        remove(&*self.disk, name)
    }

    /// Atomically and durably replaces a small file. Unless the error is fatal, a failure leaves
    /// the old contents.
    pub fn replace_small(self: &Arc<Self>, name: &str, bytes: &[u8]) -> Result<()> {
        let draft = self.draft()?;
        draft.write_at(0, bytes)?;
        draft.sync()?;
        draft.rename(name)?;
        self.sync()
    }
}

/// A file being written. Dropping it queues it for removal.
pub struct Draft {
    folder: Arc<Folder>,
    /// `None` once it has been renamed.
    name: Option<String>,
    file: Arc<dyn File>,
}

impl Draft {
    fn name(&self) -> &str {
        self.name.as_deref().unwrap_or_default()
    }

    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.file.write_at(offset, bytes).map_err(|cause| io_error(self.name(), cause))
    }

    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.file.read_at(offset, buffer).map_err(|cause| io_error(self.name(), cause))
    }

    fn sync(&self) -> Result<()> {
        self.file.sync().map_err(|cause| self.folder.stop_writing(self.name(), cause))
    }

    fn rename(mut self, to: &str) -> Result<()> {
        self.folder.check_writable()?;
        match self.folder.disk.rename(self.name(), to) {
            Ok(()) => self.name = None,
            Err(cause) if cause.kind() == io::ErrorKind::StorageFull => {
                return Err(io_error(to, cause));
            }
            // It may have happened or not, and the store must know what each name holds.
            Err(cause) => return Err(self.folder.stop_writing(to, cause)),
        }
        Ok(())
    }

    /// Syncs the contents and gives them their name, replacing any copy, which may be damaged.
    /// The name is durable after [`Folder::sync`].
    pub fn finish(self, file: FileRef) -> Result<Arc<StoredFile>> {
        if !probe::planted("manifest-before-files") {
            self.sync()?;
        }
        let stored = self.folder.hold(file);
        self.rename(&file.id.to_string())?;
        stored.folder.forget(file.id);
        Ok(stored)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        self.folder.litter.lock().extend(self.name.take().map(Litter::Unfinished));
    }
}

/// A finished file, which exists as long as this does.
pub struct StoredFile {
    pub folder: Arc<Folder>,
    pub file: FileRef,
    /// Set if it is a published file, which is not in the folder.
    pub base: Option<Arc<Base>>,
}

pub enum Handle {
    Own(Arc<dyn File>),
    Published(Arc<Base>),
}

impl StoredFile {
    /// Records and describes damage in this file. Of a published one, it has only had wrong bytes.
    #[cold]
    pub fn damaged(&self, problem: impl fmt::Display) -> StoreError {
        self.note_damage(problem, false)
    }

    /// The same, when the file has only lost the bytes that were written to it.
    #[cold]
    pub fn decayed(&self, problem: impl fmt::Display) -> StoreError {
        self.note_damage(problem, true)
    }

    fn note_damage(&self, problem: impl fmt::Display, is_decay: bool) -> StoreError {
        if self.base.is_some() && !probe::planted("cache-miss-is-damage") {
            return StoreError::Unfetched { file: self.file.id, problem: problem.to_string() };
        }
        probe::reached("store-damage-found");
        let (file, problem) = (self.file.id.to_string(), problem.to_string());
        let error = StoreError::Damaged { file, problem, is_decay };
        self.folder.handles.remove(&self.file.id);
        let mut damage = self.folder.damage.lock();
        if damage.get(&self.file.id).is_none_or(StoreError::is_decay) {
            damage.insert(self.file.id, error.clone());
        }
        self.folder.has_damage.store(true, Ordering::Relaxed);
        error
    }

    fn failed(&self, cause: io::Error) -> StoreError {
        match cause.kind() {
            io::ErrorKind::NotFound => self.decayed("it is missing"),
            io::ErrorKind::UnexpectedEof => self.decayed("it is too short"),
            _ if daybook_disk::is_damage(&cause) => self.decayed(cause),
            _ => io_error(self.file.id, cause),
        }
    }

    /// Reads bytes that the caller must check.
    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.read_through(&self.handle()?, offset, buffer)
    }

    pub fn handle(&self) -> Result<Handle> {
        match &self.base {
            Some(base) => Ok(Handle::Published(base.clone())),
            None => self.folder.handle(self.file.id).map(Handle::Own).map_err(|it| self.failed(it)),
        }
    }

    fn borrowed(&self) -> &Borrowed {
        self.folder.borrowed.get().expect("only a caching store has a base")
    }

    /// [`Self::read_at`], for a caller that has kept the handle.
    pub fn read_through(&self, handle: &Handle, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.folder.reads.fetch_add(1, Ordering::Relaxed);
        match handle {
            Handle::Own(file) => file.read_at(offset, buffer).map_err(|cause| self.failed(cause)),
            Handle::Published(base) => self.borrowed().read(base, self.file, offset, buffer),
        }
    }

    /// Whether the bytes that were read from `offset` pass `test`. If a published file's do not,
    /// they are fetched once more.
    #[inline]
    pub fn passes(
        &self,
        offset: u64,
        bytes: &mut [u8],
        test: impl Fn(&[u8]) -> bool,
    ) -> Result<bool> {
        match &self.base {
            _ if test(bytes) => Ok(true),
            None => Ok(false),
            Some(_) if probe::planted("cache-trusts-fetch") => Ok(true),
            Some(base) => {
                self.borrowed().read_again(base, self.file, offset, bytes).map(|()| test(bytes))
            }
        }
    }

    pub fn check(&self, extent: Extent, bytes: &mut [u8]) -> Result<()> {
        if self.passes(extent.start.into(), bytes, |it| xxh3_64(it) == extent.checksum)? {
            return Ok(());
        }
        Err(self
            .decayed(format_args!("wrong checksum for bytes {} to {}", extent.start, extent.end)))
    }

    pub fn read(&self, extent: Extent) -> Result<Vec<u8>> {
        let mut bytes = vec![0; extent.len()];
        self.read_at(extent.start.into(), &mut bytes)?;
        self.check(extent, &mut bytes)?;
        Ok(bytes)
    }
}

impl Drop for StoredFile {
    fn drop(&mut self) {
        if self.base.is_none() {
            self.folder.litter.lock().push(Litter::Finished(self.file.id));
        }
    }
}
