//! A prefix in a bucket as an archive's storage.

use std::error::Error;
use std::future;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{Either, select};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path as Key;
use object_store::prefix::PrefixStore;
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};
use tokio::runtime::Runtime;

use super::{MAX_FILE_BYTES, listed};
use crate::objects::LARGE_BYTES;
use crate::{ArchiveError, Damage, Listed};

/// How often a large file is looked for while its upload has no answer.
const LOOK_GAP: Duration = Duration::from_secs(2);

/// The cause of a write's failure, if the bucket is full or over its quota.
#[derive(Debug, thiserror::Error)]
#[error("the bucket has no room")]
pub struct NoRoom;

fn is_for_lack_of_room(error: &(dyn Error + 'static)) -> bool {
    error.is::<NoRoom>() || error.source().is_some_and(is_for_lack_of_room)
}

pub struct Prefix {
    name: String,
    store: Box<dyn ObjectStore>,
    /// Of the whole bucket, in which the place's keys start with `root`.
    pages: Box<dyn PaginatedListStore>,
    root: String,
    runtime: Runtime,
}

impl Prefix {
    pub fn new(
        name: String,
        (bucket, pages): (impl ObjectStore, impl PaginatedListStore),
        prefix: Key,
    ) -> Result<Self, ArchiveError> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let runtime = runtime.map_err(ArchiveError::failed("start", "a runtime"))?;
        let root = if prefix.as_ref().is_empty() { String::new() } else { format!("{prefix}/") };
        let store = Box::new(PrefixStore::new(bucket, prefix));
        Ok(Self { name, store, pages: Box::new(pages), root, runtime })
    }

    /// It asks for no other keys, since one that `object_store` cannot parse fails its whole page.
    pub fn list(
        &self,
        prefix: &str,
        after: &str,
        limit: usize,
    ) -> Result<Vec<Listed>, ArchiveError> {
        let [start, offset] = [prefix, after].map(|it| format!("{}{it}", self.root));
        let mut options = PaginatedListOptions { offset: Some(offset), ..Default::default() };
        let describe = |file: ObjectMeta| {
            let name = file.location.as_ref().strip_prefix(&self.root)?;
            Some(listed(name.into(), file.size, file.last_modified.into()))
        };
        let mut files = Vec::new();
        loop {
            let asking = self.pages.list_paginated(Some(&start), options.clone());
            let page = self.runtime.block_on(asking).map_err(self.failed("list", prefix))?;
            files.extend(page.result.objects.into_iter().filter_map(describe));
            options.page_token = page.page_token.filter(|it| !it.is_empty());
            if options.page_token.is_none() || files.len() >= limit {
                files.truncate(limit);
                return Ok(files);
            }
        }
    }

    /// Offers a file's own bytes in its place, on a condition that does not hold.
    pub fn ignores_if_match(&self, file: &str) -> Result<bool, ArchiveError> {
        let Some((bytes, _)) = self.get_tagged(file)? else { return Ok(false) };
        let other = UpdateVersion { e_tag: Some(format!("\"{:032}\"", 0)), version: None };
        self.put(file, bytes, PutMode::Update(other))
    }

    pub fn delete(&self, names: &[String]) -> Result<(), ArchiveError> {
        let keys: Vec<_> = names.iter().map(|name| Ok(Key::from(&**name))).collect();
        let deleted = self.store.delete_stream(stream::iter(keys).boxed()).map(|it| match it {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            outcome => outcome.map(drop),
        });
        self.runtime
            .block_on(deleted.try_collect())
            .map_err(ArchiveError::failed("delete in", &self.name))
    }

    pub fn any_file(&self) -> Result<Option<String>, ArchiveError> {
        let listing = self.runtime.block_on(self.store.list_with_delimiter(None));
        let files = listing.map_err(self.failed("list", ""))?.objects;
        // A console marks a new folder with a key that has no name of its own.
        Ok(files
            .into_iter()
            .map(|file| String::from(file.location))
            .filter(|it| !it.is_empty())
            .min())
    }

    pub fn get_tagged(&self, file: &str) -> Result<Option<(Bytes, UpdateVersion)>, ArchiveError> {
        self.get_with(file, GetOptions::default())
    }

    pub fn get_with(
        &self,
        file: &str,
        options: GetOptions,
    ) -> Result<Option<(Bytes, UpdateVersion)>, ArchiveError> {
        self.runtime.block_on(async {
            let found = match self.store.get_opts(&Key::from(file), options).await {
                Err(object_store::Error::NotFound { .. }) => return Ok(None),
                Err(error) if error.to_string().ends_with(": InvalidObjectState") => {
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
    pub fn put(&self, file: &str, bytes: Bytes, mode: PutMode) -> Result<bool, ArchiveError> {
        use object_store::Error::{AlreadyExists, Precondition};
        let key = Key::from(file);
        // If a try is stored and its reply lost, no later try may get one: see `LARGE_BYTES`.
        let is_watched = mode == PutMode::Create && bytes.len() >= LARGE_BYTES;
        let taken = pin!(async {
            if is_watched { self.appearance(&key).await } else { future::pending().await }
        });
        let upload = pin!(self.store.put_opts(&key, bytes.into(), mode.into()));
        let Either::Left((outcome, _)) = self.runtime.block_on(select(upload, taken)) else {
            return Ok(false);
        };
        match outcome {
            Err(AlreadyExists { .. } | Precondition { .. }) => Ok(false),
            Err(error) if is_for_lack_of_room(&error) => Err(ArchiveError::Full(self.path(file))),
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
