//! A folder as an archive's storage.
//!
//! Its name may come to lead elsewhere at any moment, by a link or a mount. So each call opens the
//! folder once, does all its work through that handle, and fails unless the name led there both
//! before and after. No handle is kept between calls, since that would keep a mount busy.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::io::Errno;

use super::deadline::{self, Progress};
use super::draft::{self, Draft, was_there};
use super::{MAX_FILE_BYTES, listed};
use crate::file::{self, HEAD};
use crate::objects::within;
use crate::snapshot::is_of_snapshot;
use crate::{ArchiveError, Damage, Listed};

const SECTOR_BYTES: u64 = 4096;
pub const WHOLE: Range<u64> = 0..u64::MAX;

#[derive(Clone)]
pub struct Folder {
    path: PathBuf,
    /// The device and inode that the first call found.
    identity: Arc<Mutex<Option<(u64, u64)>>>,
    /// See [`crate::Place::unguarded`].
    pub is_guarded: bool,
}

fn identify(path: &Path) -> io::Result<(u64, u64)> {
    fs::metadata(path).map(|it| (it.dev(), it.ino()))
}

fn is_new(outcome: io::Result<()>) -> io::Result<bool> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
        outcome => outcome.map(|()| true),
    }
}

impl Folder {
    pub fn open(path: PathBuf) -> Result<Self, ArchiveError> {
        let folder = Self { path, identity: Arc::default(), is_guarded: true };
        folder.call("open", "", |_, _| Ok(())).map(|()| folder)
    }

    pub fn forget_identity(&self) {
        *self.identity.lock() = None;
    }

    /// `work` gets a path that leads to the open handle.
    fn call<T: Send + 'static>(
        &self,
        action: &'static str,
        file: &str,
        work: impl FnOnce(&Path, &Progress) -> io::Result<T> + Send + 'static,
    ) -> Result<T, ArchiveError> {
        let (folder, what) = (self.clone(), self.path.join(file));
        let work = move |progress: &Progress| folder.through_handle(|root| work(root, progress));
        let outcome = match self.is_guarded {
            true => deadline::watch(&what, work),
            false => work(&Progress::default()),
        };
        let done = outcome.map_err(|error| match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => {
                ArchiveError::Full(what.display().to_string())
            }
            _ => ArchiveError::failed(action, what.display())(error),
        })?;
        done.ok_or_else(|| ArchiveError::Empty(self.path.display().to_string()))
    }

    /// `None` if there is no such folder.
    fn through_handle<T>(
        &self,
        work: impl FnOnce(&Path) -> io::Result<T>,
    ) -> io::Result<Option<T>> {
        use ErrorKind::{NotADirectory, NotFound};
        let handle = match File::open(self.path.join("")) {
            Err(error) if matches!(error.kind(), NotFound | NotADirectory) => return Ok(None),
            handle => handle?,
        };
        let root = PathBuf::from(format!("/proc/self/fd/{}", handle.as_raw_fd()));
        let opened = identify(&root)
            .map_err(|error| io::Error::other(format!("{}: {error}", root.display())))?;
        let moved = || io::Error::other("the folder has just been moved, replaced or unmounted");
        if self.is_guarded && *self.identity.lock().get_or_insert(opened) != opened {
            return Err(moved());
        }
        let done = work(&root)?;
        identify(&self.path).is_ok_and(|it| it == opened).then_some(Some(done)).ok_or_else(moved)
    }

    pub fn real_path(&self) -> Result<PathBuf, ArchiveError> {
        let path = self.path.clone();
        self.call("find", "", move |_, _| path.canonicalize())
    }

    pub fn get(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, ArchiveError> {
        let own_name = name.to_owned();
        let found = self.call("read", name, move |root, progress| {
            let path = root.join(&own_name);
            if is_of_snapshot(&own_name) {
                return read_or_mend(&path, range, progress);
            }
            // A bad file is written again, or passed over, like any that has decayed.
            match read(&path, range, progress, is_bad_file) {
                Err(error) if is_bad_file(&error) => Ok(Some(Ok(Bytes::new()))),
                outcome => outcome,
            }
        });
        found?.transpose().map_err(|damage| damage.of(name))
    }

    /// Returns false if the name is taken, unless it `replaces` that file.
    pub fn put(&self, name: &str, bytes: Bytes, replaces: bool) -> Result<bool, ArchiveError> {
        let own_name = name.to_owned();
        self.call("write", name, move |root, progress| {
            // A part under a lost mount would pass for an archive that has lost its head, and be
            // mended into a whole one.
            if own_name != HEAD && !root.join(HEAD).try_exists()? {
                return Err(io::Error::other("the folder has no head"));
            }
            progress.allow(bytes.len());
            let target = root.join(&own_name);
            let parent = target.parent().expect("it lies in the root");
            if !parent.try_exists()? {
                is_new(fs::create_dir(parent))?;
                File::open(root)?.sync_all()?;
            }
            // Listings pass over a name that ends in `#` and a number.
            let unfinished = root.join(format!("{own_name}#{}", rand::random::<u64>()));
            let mut file = File::create_new(&unfinished)?;
            let written = file.write_all(&bytes);
            // The sync may never return.
            drop(bytes);
            let written = written.and_then(|()| file.sync_all());
            drop(file);
            let named = written.and_then(|()| match replaces {
                true => fs::rename(&unfinished, &target).map(|()| true),
                false => is_new(fs::hard_link(&unfinished, &target)),
            });
            _ = fs::remove_file(&unfinished);
            File::open(parent)?.sync_all()?;
            named
        })
    }

    pub fn draft(&self, name: &str) -> Result<Draft, ArchiveError> {
        let own_name = name.to_owned();
        self.call("write", name, move |root, _| Draft::make(root, own_name))
    }

    /// See [`Draft::finish`].
    pub fn finish(&self, draft: Draft, bytes: Option<Bytes>) -> Result<bool, ArchiveError> {
        self.call("write", &draft.target.clone(), move |root, _| {
            draft.finish(root, bytes.as_deref())
        })
    }

    pub fn delete_old_drafts(&self) -> Result<(), ArchiveError> {
        self.call("tidy", "", |root, progress| draft::delete_old(root, || progress.allow(0)))
    }

    pub fn list(
        &self,
        prefix: &str,
        after: &str,
        limit: usize,
    ) -> Result<Vec<Listed>, ArchiveError> {
        let (own_prefix, after) = (prefix.to_owned(), after.to_owned());
        self.call("list", prefix, move |root, progress| {
            list(root, (&own_prefix, &after), limit, progress)
        })
    }

    pub fn any_file(&self) -> Result<Option<String>, ArchiveError> {
        self.call("list", "", |root, progress| {
            let names = list(root, ("", ""), usize::MAX, progress)?.into_iter().map(|it| it.name);
            Ok(names.inspect(|_| progress.allow(0)).find(|name| !root.join(name).is_dir()))
        })
    }

    pub fn delete(&self, names: &[String]) -> Result<(), ArchiveError> {
        let Some(first) = names.first() else { return Ok(()) };
        let names = names.to_vec();
        self.call("delete", first, move |root, progress| {
            names.iter().try_for_each(|name| {
                progress.allow(0);
                was_there(fs::remove_file(root.join(name))).map(drop)
            })
        })
    }
}

/// An error stays one unless the parity makes up for it. It may pass, and a verdict of damage would
/// cost the snapshot.
fn read_or_mend(
    path: &Path,
    range: Range<u64>,
    progress: &Progress,
) -> io::Result<Option<Result<Bytes, Damage>>> {
    let error = match read(path, range.clone(), progress, |_| false) {
        Err(error) if is_bad_file(&error) => error,
        outcome => return outcome,
    };
    let Some(Ok(holed)) = read(path, WHOLE, progress, is_bad_file)? else { return Err(error) };
    let mended = file::File::check("", holed.clone()).or(Err(error))?.bytes;
    // Whoever reads the whole applies the parity too, and so learns of the decay.
    Ok(Some(Ok(if range == WHOLE { holed } else { within(&mended, range) })))
}

/// A sector whose error `is_decay` reads as zeros, which the file's parity may make up for.
fn read(
    path: &Path,
    range: Range<u64>,
    progress: &Progress,
    is_decay: impl Fn(&io::Error) -> bool,
) -> io::Result<Option<Result<Bytes, Damage>>> {
    let mut file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    let found = file.metadata()?;
    if found.is_dir() {
        return Ok(None);
    }
    if found.len() > MAX_FILE_BYTES {
        return Ok(Some(Err(Damage::Unreadable)));
    }
    let length = range.end.min(found.len()).saturating_sub(range.start);
    progress.allow(length as usize);
    let mut bytes = Vec::with_capacity(length as usize);
    // More than parity covers. A failing disk may take seconds over each.
    let mut spare_sectors = 4 + length / SECTOR_BYTES / 32;
    loop {
        let done = bytes.len() as u64;
        file.seek(SeekFrom::Start(range.start + done))?;
        match (&file).take(length - done).read_to_end(&mut bytes) {
            Err(error) if is_decay(&error) && spare_sectors > 0 => spare_sectors -= 1,
            outcome => return outcome.map(|_| Some(Ok(bytes.into()))),
        }
        let next = (range.start + bytes.len() as u64 + 1).next_multiple_of(SECTOR_BYTES);
        bytes.resize((next - range.start).min(length) as usize, 0);
    }
}

/// A bad sector, a failed checksum, or a spoiled inode.
fn is_bad_file(error: &io::Error) -> bool {
    matches!(
        Errno::from_io_error(error),
        Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN | Errno::NXIO)
    )
}

fn list(
    root: &Path,
    (prefix, after): (&str, &str),
    limit: usize,
    progress: &Progress,
) -> io::Result<Vec<Listed>> {
    let subfolder = &prefix[..prefix.rfind('/').map_or(0, |slash| slash + 1)];
    let files = match fs::read_dir(root.join(subfolder)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        files => files?,
    };
    let mut names = Vec::new();
    for file in files {
        progress.allow(0);
        let name = format!("{subfolder}{}", file?.file_name().display());
        if name.starts_with(prefix) && *name > *after && !name.contains('#') {
            names.push(name);
        }
    }
    names.sort();
    let describe = |name: String| match fs::metadata(root.join(&name)) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        // It reads as an empty file too.
        Err(error) if is_bad_file(&error) && !is_of_snapshot(&name) => {
            Some(Ok(listed(name, 0, UNIX_EPOCH)))
        }
        file => Some(file.and_then(|file| Ok(listed(name, file.len(), file.modified()?)))),
    };
    names.into_iter().inspect(|_| progress.allow(0)).filter_map(describe).take(limit).collect()
}
