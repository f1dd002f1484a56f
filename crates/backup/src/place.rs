//! Where a backup's files are: a folder, or a prefix in an S3 bucket.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;
use std::time::SystemTime;

use bytes::Bytes;
use daybook_disk::RealDisk;
use object_store::local::LocalFileSystem;
use object_store::path::Path as Key;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutMode};
use tokio::runtime::Runtime;

use crate::file::{HEAD, part_after};
use crate::{BackupError, Damage, s3};

/// Above any file that a backup writes.
const MAX_FILE_BYTES: u64 = 256 << 20;

pub struct Place {
    name: String,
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
        Ok(Self { name, store, runtime: runtime()? })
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
        self.runtime.block_on(async {
            let found = match self.store.get(&Key::from(file)).await {
                Err(object_store::Error::NotFound { .. }) => return Ok(None),
                found => found.map_err(failed("read", self.path(file)))?,
            };
            if found.meta.size > MAX_FILE_BYTES {
                return Err(Damage::Unreadable.of(file));
            }
            found.bytes().await.map(Some).map_err(failed("read", self.path(file)))
        })
    }

    /// Writes a whole file durably, or nothing. Returns false if the name is taken.
    pub(crate) fn put_new(&self, file: &str, bytes: Bytes) -> Result<bool, BackupError> {
        let key = Key::from(file);
        let putting = self.store.put_opts(&key, bytes.into(), PutMode::Create.into());
        match self.runtime.block_on(putting) {
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            outcome => outcome.map(|_| true).map_err(failed("write", self.path(file))),
        }
    }

    pub(crate) fn replace(&self, file: &str, bytes: Bytes) -> Result<(), BackupError> {
        let outcome = self.runtime.block_on(self.store.put(&Key::from(file), bytes.into()));
        outcome.map(drop).map_err(failed("write", self.path(file)))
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
