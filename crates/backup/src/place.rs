//! Where a backup's files are: a folder, or a prefix in an S3 bucket.

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use daybook_disk::RealDisk;
use object_store::local::LocalFileSystem;
use object_store::path::Path as Key;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};
use tokio::runtime::Runtime;

use crate::draft::Draft;
use crate::file::{HEAD, part_after};
use crate::{BackupError, Damage, s3};

/// Above any file that a backup writes.
const MAX_FILE_BYTES: u64 = 256 << 20;
/// Writers that displace each other try again, each after a random pause.
const REPLACE_TRIES: usize = 50;
const REPLACE_GAP: Duration = Duration::from_millis(400);

pub struct Place {
    name: String,
    /// `None` for a bucket.
    folder: Option<PathBuf>,
    store: Box<dyn ObjectStore>,
    runtime: Runtime,
}

pub(crate) struct Listed {
    pub bytes: u64,
    pub modified: SystemTime,
}

pub(crate) fn runtime() -> Result<Runtime, BackupError> {
    let built = tokio::runtime::Builder::new_current_thread().enable_all().build();
    built.map_err(failed("start", "a runtime"))
}

pub(crate) fn failed<E: ToString>(
    action: &'static str,
    what: impl ToString,
) -> impl FnOnce(E) -> BackupError {
    move |cause| BackupError::Storage { action, what: what.to_string(), cause: cause.to_string() }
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
    /// Whether this is a URL, or a folder with any of a backup's files.
    pub fn recognises(place: &Path) -> bool {
        let files = std::fs::read_dir(place).into_iter().flatten().flatten();
        let mut names = files.filter_map(|file| file.file_name().into_string().ok());
        url_of(place).is_some() || names.any(|name| name == HEAD || part_after(&name).is_some())
    }

    /// `place` is a folder that exists, or `s3://BUCKET/PREFIX`.
    pub fn open(place: &Path) -> Result<Self, BackupError> {
        let full = std::path::absolute(place).ok().filter(|_| url_of(place).is_none());
        let name = full.as_deref().unwrap_or(place).display().to_string();
        let store = match url_of(place) {
            Some(url) => s3::open(url)?,
            None if !place.is_dir() => return Err(BackupError::NoBackup(name)),
            None => {
                let folder = LocalFileSystem::new_with_prefix(place);
                Box::new(folder.map_err(failed("open", &name))?.with_fsync(true))
            }
        };
        Ok(Self { name, folder: full, store, runtime: runtime()? })
    }

    /// As [`Place::open`], but a missing folder is created, for its owner only.
    pub fn create(place: &Path) -> Result<Self, BackupError> {
        if url_of(place).is_none() {
            RealDisk::new(place).map_err(failed("create", place.display()))?;
        }
        Self::open(place)
    }

    /// By name. A write that has not finished is not listed.
    pub(crate) fn list(&self) -> Result<BTreeMap<String, Listed>, BackupError> {
        let listing = self.runtime.block_on(self.store.list_with_delimiter(None));
        let files = listing.map_err(failed("list", self))?.objects.into_iter();
        let listed = |file: ObjectMeta| {
            let (bytes, modified) = (file.size, file.last_modified.into());
            Some((file.location.filename()?.into(), Listed { bytes, modified }))
        };
        Ok(files.filter_map(listed).collect())
    }

    pub(crate) fn get(&self, file: &str) -> Result<Option<Bytes>, BackupError> {
        Ok(self.get_tagged(file)?.map(|(bytes, _)| bytes))
    }

    fn get_tagged(&self, file: &str) -> Result<Option<(Bytes, UpdateVersion)>, BackupError> {
        self.runtime.block_on(async {
            let found = match self.store.get(&Key::from(file)).await {
                Err(object_store::Error::NotFound { .. }) => return Ok(None),
                found => found.map_err(failed("read", self.path(file)))?,
            };
            if found.meta.size > MAX_FILE_BYTES {
                return Err(Damage::Unreadable.of(file));
            }
            let tag = UpdateVersion { e_tag: found.meta.e_tag.clone(), version: None };
            let bytes = found.bytes().await.map_err(failed("read", self.path(file)))?;
            Ok(Some((bytes, tag)))
        })
    }

    /// Writes a whole file durably, or nothing. Returns false if the name is taken.
    pub(crate) fn put_new(&self, file: &str, bytes: Bytes) -> Result<bool, BackupError> {
        self.put(file, bytes, PutMode::Create)
    }

    /// Returns false if the mode's condition does not hold.
    fn put(&self, file: &str, bytes: Bytes, mode: PutMode) -> Result<bool, BackupError> {
        use object_store::Error::{AlreadyExists, Precondition};
        let key = Key::from(file);
        let putting = self.store.put_opts(&key, bytes.into(), mode.into());
        match self.runtime.block_on(putting) {
            Err(AlreadyExists { .. } | Precondition { .. }) => Ok(false),
            outcome => outcome.map(|_| true).map_err(failed("write", self.path(file))),
        }
    }

    pub(crate) fn replace(&self, file: &str, bytes: Bytes) -> Result<(), BackupError> {
        self.put(file, bytes, PutMode::Overwrite).map(drop)
    }

    /// Writes a file unless what it holds at that very moment `is_enough`.
    pub(crate) fn replace_unless(
        &self,
        file: &str,
        bytes: Bytes,
        is_enough: impl Fn(&[u8]) -> Result<bool, BackupError>,
    ) -> Result<(), BackupError> {
        for _ in 0..REPLACE_TRIES {
            let draft = self.folder.as_ref().map(|folder| Draft::make(folder, file, &bytes));
            let draft = draft.transpose().map_err(failed("write", self.path(file)))?;
            let mode = match self.get_tagged(file)? {
                Some((found, _)) if is_enough(&found)? => return Ok(()),
                Some((_, tag)) => PutMode::Update(tag),
                None => PutMode::Create,
            };
            let is_written = match draft {
                Some(draft) => draft.publish().map_err(failed("write", self.path(file)))?,
                None => self.put(file, bytes.clone(), mode)?,
            };
            if is_written {
                return Ok(());
            }
            std::thread::sleep(REPLACE_GAP.mul_f64(rand::random()));
        }
        Err(failed("write", self.path(file))("other writers came first at every try"))
    }

    fn path(&self, file: &str) -> String {
        format!("{}/{file}", self.name.trim_end_matches('/'))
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
        let is_enough = |found: &[u8]| {
            stall();
            Ok(found[0] >= to)
        };
        place.replace_unless(HEAD, vec![to].into(), is_enough).unwrap();
    }

    #[test]
    fn a_writer_that_stalls_after_its_test_neither_blocks_nor_undoes_another() {
        let folder = tempfile::tempdir().unwrap();
        let store = Box::new(InMemory::new());
        let bucket = Place { name: "s3".into(), folder: None, store, runtime: runtime().unwrap() };
        for place in [Place::open(folder.path()).unwrap(), bucket] {
            raise(&place, 1, || {});
            for (stalled, other, expected) in [(2, 3, 3), (5, 4, 5)] {
                let overtaker = Cell::new(Some(other));
                let stall = || overtaker.take().into_iter().for_each(|to| raise(&place, to, || {}));
                raise(&place, stalled, stall);
                assert_eq!(place.get(HEAD).unwrap().unwrap(), [expected][..], "in {place}");
            }
        }
        assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 1, "a draft is left");
    }
}
