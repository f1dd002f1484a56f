//! Where an archive's files are: a folder, or a prefix in an S3 bucket.
//!
//! Everything here blocks, and must be called outside an async runtime.

mod draft;
mod s3;
mod site;
mod width;

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::{Duration, SystemTime};
use std::{fmt, fs, future};

use bytes::Bytes;
use daybook_disk::RealDisk;
use futures_util::future::{Either, select};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::local::LocalFileSystem;
use object_store::path::Path as Key;
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};
use tokio::runtime::Runtime;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::file::{HEAD, part_after};
use crate::objects::LARGE_BYTES;
use crate::{ArchiveError, Damage, Listed, Objects, blocking};
use draft::Draft;
pub use site::Site;
use width::Width;

/// Above any file that an archive has.
const MAX_FILE_BYTES: u64 = 256 << 20;
/// Writers that displace each other try again, each after a random pause.
const UPDATE_TRIES: usize = 50;
const UPDATE_GAP: Duration = Duration::from_millis(400);
/// How often a large file is looked for while its upload has no answer.
const LOOK_GAP: Duration = Duration::from_secs(2);

pub struct Place {
    name: String,
    /// `None` for a bucket.
    folder: Option<PathBuf>,
    store: Box<dyn ObjectStore>,
    runtime: Runtime,
    width: Width,
}

/// `s3:/bucket` is a slip, and must not become a local folder.
fn url_of(place: &Path) -> Option<&str> {
    let is_scheme = |word: &str| {
        word.starts_with(char::is_alphabetic) && word.chars().all(|c| c.is_ascii_alphanumeric())
    };
    let has_scheme = |text: &str| text.split_once(':').is_some_and(|(word, _)| is_scheme(word));
    place.to_str().filter(|text| text.contains("://") || has_scheme(text))
}

impl Place {
    /// Whether this is a URL, or a folder with any of an archive's files.
    pub fn recognises(place: &Path) -> bool {
        let files = std::fs::read_dir(place).into_iter().flatten().flatten();
        let mut names = files.filter_map(|file| file.file_name().into_string().ok());
        url_of(place).is_some() || names.any(|name| name == HEAD || part_after(&name).is_some())
    }

    /// `place` is a folder that exists, or `s3://BUCKET/PREFIX`.
    pub fn open(place: &Path) -> Result<Self, ArchiveError> {
        let full = std::path::absolute(place).ok().filter(|_| url_of(place).is_none());
        let name = full.as_deref().unwrap_or(place).display().to_string();
        let store = match url_of(place) {
            Some(url) => s3::open(url)?,
            None if !place.is_dir() => return Err(ArchiveError::Empty(name)),
            None => {
                let folder = LocalFileSystem::new_with_prefix(place);
                Box::new(folder.map_err(ArchiveError::failed("open", &name))?.with_fsync(true))
            }
        };
        Self::with(name, full, store)
    }

    fn with(
        name: String,
        folder: Option<PathBuf>,
        store: Box<dyn ObjectStore>,
    ) -> Result<Self, ArchiveError> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let runtime = runtime.map_err(ArchiveError::failed("start", "a runtime"))?;
        Ok(Self { name, folder, store, runtime, width: Width::default() })
    }

    /// As [`Place::open`], but a missing folder is created, for its owner only.
    pub fn create(place: &Path) -> Result<Self, ArchiveError> {
        if url_of(place).is_none() {
            RealDisk::new(place).map_err(ArchiveError::failed("create", place.display()))?;
        }
        Self::open(place)
    }

    /// One name for each place, by which any process with the same mounts finds it.
    pub fn full_name(&self) -> Result<String, ArchiveError> {
        let Some(folder) = &self.folder else { return Ok(self.name.trim_end_matches('/').into()) };
        let folder = folder.canonicalize().map_err(self.failed("find", ""))?;
        folder.to_str().map(Into::into).ok_or_else(|| ArchiveError::BadPlace(self.name.clone()))
    }

    fn get_tagged(&self, file: &str) -> Result<Option<(Bytes, UpdateVersion)>, ArchiveError> {
        self.get_with(file, GetOptions::default())
    }

    fn get_with(
        &self,
        file: &str,
        options: GetOptions,
    ) -> Result<Option<(Bytes, UpdateVersion)>, ArchiveError> {
        self.runtime.block_on(async {
            let found = match self.store.get_opts(&Key::from(file), options).await {
                Err(object_store::Error::NotFound { .. }) => return Ok(None),
                Err(error) if error.to_string().contains(">InvalidObjectState<") => {
                    return Err(ArchiveError::Cold(self.path(file)));
                }
                found => found.map_err(self.failed("read", file))?,
            };
            if found.meta.size > MAX_FILE_BYTES {
                return Err(Damage::Unreadable.of(file));
            }
            let tag = UpdateVersion { e_tag: found.meta.e_tag.clone(), version: None };
            Ok(Some((found.bytes().await.map_err(self.failed("read", file))?, tag)))
        })
    }

    /// Returns false if the mode's condition does not hold.
    fn put(&self, file: &str, bytes: Bytes, mode: PutMode) -> Result<bool, ArchiveError> {
        use object_store::Error::{AlreadyExists, Precondition};
        // The folder may have been unmounted since its head was read. A part left in its stead would
        // pass for an archive that has lost its head, and be mended into a whole one.
        if let Some(folder) = self.folder.as_ref().filter(|_| file != HEAD) {
            fs::metadata(folder.join(HEAD)).map_err(self.failed("find", HEAD))?;
        }
        let key = Key::from(file);
        // If a try is stored and its reply lost, no later try may get one: see `LARGE_BYTES`.
        let is_watched =
            self.folder.is_none() && mode == PutMode::Create && bytes.len() >= LARGE_BYTES;
        let taken = pin!(async {
            if is_watched { self.appearance(&key).await } else { future::pending().await }
        });
        let upload = pin!(self.store.put_opts(&key, bytes.into(), mode.into()));
        let Either::Left((outcome, _)) = self.runtime.block_on(select(upload, taken)) else {
            return Ok(false);
        };
        match outcome {
            Err(AlreadyExists { .. } | Precondition { .. }) => Ok(false),
            outcome => outcome.map(|_| true).map_err(self.failed("write", file)),
        }
    }

    /// Ends once a file has this name, which may be never.
    async fn appearance(&self, key: &Key) {
        loop {
            tokio::time::sleep(LOOK_GAP).await;
            if self.store.get(key).await.is_ok() {
                return;
            }
        }
    }

    fn path(&self, file: &str) -> String {
        format!("{}/{file}", self.name.trim_end_matches('/'))
    }

    fn failed<E: ToString>(
        &self,
        action: &'static str,
        file: &str,
    ) -> impl FnOnce(E) -> ArchiveError + use<E> {
        ArchiveError::failed(action, self.path(file))
    }
}

fn listed(name: String, bytes: u64, modified: SystemTime) -> Listed {
    let modified = modified.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    Listed { name, bytes, stamp: xxh3_64_with_seed(&modified.as_nanos().to_le_bytes(), bytes) }
}

/// `object_store` would go through the subfolders, and give the names in no order.
fn list_folder(root: &Path, prefix: &str, after: &str, limit: usize) -> io::Result<Vec<Listed>> {
    let subfolder = &prefix[..prefix.rfind('/').map_or(0, |slash| slash + 1)];
    let files = match fs::read_dir(root.join(subfolder)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        files => files?,
    };
    let mut names = Vec::new();
    for file in files {
        let name = format!("{subfolder}{}", file?.file_name().display());
        if name.starts_with(prefix) && *name > *after && !name.contains('#') {
            names.push(name);
        }
    }
    names.sort();
    let describe = |name: String| match fs::metadata(root.join(&name)) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        file => Some(file.and_then(|file| Ok(listed(name, file.len(), file.modified()?)))),
    };
    names.into_iter().filter_map(describe).take(limit).collect()
}

impl Objects for Place {
    async fn get(&self, name: &str) -> Result<Option<Bytes>, ArchiveError> {
        Ok(self.get_tagged(name)?.map(|(bytes, _)| bytes))
    }

    async fn get_range(
        &self,
        name: &str,
        range: Range<u64>,
    ) -> Result<Option<Bytes>, ArchiveError> {
        Ok(self.get_with(name, GetOptions::new().with_range(Some(range)))?.map(|it| it.0))
    }

    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, ArchiveError> {
        self.put(name, bytes, PutMode::Create)
    }

    async fn overwrite(&self, name: &str, bytes: Bytes) -> Result<(), ArchiveError> {
        self.put(name, bytes, PutMode::Overwrite).map(drop)
    }

    async fn update(
        &self,
        name: &str,
        change: impl Fn(Option<Bytes>) -> Result<Option<Bytes>, ArchiveError>,
    ) -> Result<(), ArchiveError> {
        for _ in 0..UPDATE_TRIES {
            let draft = self.folder.as_ref().map(|folder| Draft::make(folder, name));
            let draft = draft.transpose().map_err(self.failed("write", name))?;
            let (found, tag) = self.get_tagged(name)?.unzip();
            let Some(bytes) = change(found)? else { return Ok(()) };
            let is_written = match draft {
                Some(draft) => draft.publish(&bytes).map_err(self.failed("write", name))?,
                None => self.put(name, bytes, tag.map_or(PutMode::Create, PutMode::Update))?,
            };
            if is_written {
                return Ok(());
            }
            std::thread::sleep(UPDATE_GAP.mul_f64(rand::random()));
        }
        Err(self.failed("write", name)("other writers came first at every try"))
    }

    async fn list(
        &self,
        prefix: &str,
        after: &str,
        limit: usize,
    ) -> Result<Vec<Listed>, ArchiveError> {
        if let Some(folder) = &self.folder {
            return list_folder(folder, prefix, after, limit).map_err(self.failed("list", prefix));
        }
        let describe =
            |file: ObjectMeta| listed(file.location.into(), file.size, file.last_modified.into());
        let files = self.store.list_with_offset(None, &Key::from(after)).map_ok(describe);
        let files = files.try_take_while(|file| future::ready(Ok(file.name.starts_with(prefix))));
        self.runtime.block_on(files.take(limit).try_collect()).map_err(self.failed("list", prefix))
    }

    async fn delete(&self, names: &[String]) -> Result<(), ArchiveError> {
        let keys: Vec<_> = names.iter().map(|name| Ok(Key::from(&**name))).collect();
        let deleted = self.store.delete_stream(stream::iter(keys).boxed()).map(|it| match it {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            outcome => outcome.map(drop),
        });
        self.runtime
            .block_on(deleted.try_collect())
            .map_err(ArchiveError::failed("delete in", self))
    }

    async fn any_file(&self) -> Result<Option<String>, ArchiveError> {
        let listing = self.runtime.block_on(self.store.list_with_delimiter(None));
        let files = listing.map_err(self.failed("list", ""))?.objects;
        Ok(files.into_iter().map(|file| file.location.into()).min())
    }

    /// A folder's answers do not get better with time.
    async fn pause(&self, time: Duration) {
        if self.folder.is_none() {
            std::thread::sleep(time);
        }
    }

    fn width(&self) -> usize {
        if self.folder.is_some() { 1 } else { self.width.get() }
    }

    async fn at_once<T: Sync, R: Send>(
        &self,
        items: &[T],
        work: impl AsyncFn(&Self, &T) -> R + Sync,
    ) -> Vec<R> {
        self.width.map(items, |item| blocking(work(self, item)))
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.name)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use object_store::memory::InMemory;

    use super::*;

    fn raise(place: &Place, to: u8, stall: impl Fn()) {
        let change = |found: Option<Bytes>| {
            stall();
            Ok(found.is_none_or(|it| it[0] < to).then(|| vec![to].into()))
        };
        blocking(place.update(HEAD, change)).unwrap();
    }

    #[test]
    fn nothing_is_written_to_the_folder_that_a_lost_mount_leaves() {
        let folder = tempfile::tempdir().unwrap();
        let mount = folder.path().join("mount");
        let place = Place::create(&mount).unwrap();
        raise(&place, 1, || {});
        assert!(blocking(place.create("first", "part".into())).unwrap());
        fs::rename(&mount, folder.path().join("away")).unwrap();
        fs::create_dir(&mount).unwrap();
        assert!(blocking(place.create("second", "part".into())).is_err());
        assert!(blocking(place.overwrite("first", "part".into())).is_err());
        assert_eq!(fs::read_dir(&mount).unwrap().count(), 0);
    }

    #[test]
    fn a_writer_that_stalls_after_its_test_neither_blocks_nor_undoes_another() {
        let folder = tempfile::tempdir().unwrap();
        let store = Box::new(InMemory::new());
        let bucket = Place::with("s3".into(), None, store).unwrap();
        for place in [Place::open(folder.path()).unwrap(), bucket] {
            raise(&place, 1, || {});
            for (stalled, other, expected) in [(2, 3, 3), (5, 4, 5)] {
                let overtaker = Cell::new(Some(other));
                let stall = || overtaker.take().into_iter().for_each(|to| raise(&place, to, || {}));
                raise(&place, stalled, stall);
                assert_eq!(
                    blocking(place.get(HEAD)).unwrap().unwrap(),
                    [expected][..],
                    "in {place}"
                );
            }
        }
        assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 1, "a draft is left");
    }
}
