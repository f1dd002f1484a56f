//! Where an archive's files are: a folder, or a prefix in an S3 bucket.
//!
//! Everything here blocks, and must be called outside an async runtime.

mod deadline;
mod draft;
mod folder;
mod prefix;
mod s3;
mod site;
mod width;

use std::fmt;
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use daybook_disk::RealDisk;
use object_store::{GetOptions, PutMode};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::file::{HEAD, part_after};
use crate::{ArchiveError, Listed, Objects, blocking};
use folder::Folder;
use prefix::Prefix;
pub use site::Site;
use width::Width;

/// Above any file that an archive has.
const MAX_FILE_BYTES: u64 = 256 << 20;
/// Writers that displace each other try again, each after a random pause. That grows with what
/// a try takes, or on slow storage none would ever finish undisturbed.
const UPDATE_TRIES: u32 = 50;
const UPDATE_GAP: Duration = Duration::from_millis(400);
const LONGEST_UPDATE_GAP: Duration = Duration::from_secs(20);
/// A transfer that shows no progress gets the time that it takes at this rate.
const SLOWEST_BYTES_A_SECOND: usize = 100 << 10;

pub struct Place {
    name: String,
    storage: Storage,
    width: Width,
}

enum Storage {
    Folder(Folder),
    Prefix(Prefix),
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
    pub fn recognises(place: &Path) -> Result<bool, ArchiveError> {
        let path = place.to_owned();
        let look = move |progress: &deadline::Progress| {
            let files = std::fs::read_dir(path).into_iter().flatten().flatten();
            let files = files.inspect(|_| progress.allow(0));
            let mut names = files.filter_map(|file| file.file_name().into_string().ok());
            Ok(names.any(|name| name == HEAD || part_after(&name).is_some()))
        };
        let failed = ArchiveError::failed("read", place.display());
        Ok(url_of(place).is_some() || deadline::watch(place, look).map_err(failed)?)
    }

    /// `place` is a folder that exists, or `s3://BUCKET/PREFIX`. Calls fail once that name leads to
    /// another folder, or if the storage does not answer.
    pub fn open(place: &Path) -> Result<Self, ArchiveError> {
        let (name, storage) = match url_of(place) {
            Some(url) => (url.into(), Storage::Prefix(s3::open(url)?)),
            None => {
                let full = std::path::absolute(place).unwrap_or(place.into());
                (full.display().to_string(), Storage::Folder(Folder::open(full)?))
            }
        };
        Ok(Self { name, storage, width: Width::default() })
    }

    /// Lets the next call find another folder by this name. Call it between pieces of work that
    /// each begin by reading the place.
    pub fn begin_afresh(&self) {
        self.folder().into_iter().for_each(Folder::forget_identity);
    }

    /// For a reader that limits its own waits, and knows the hash of all that it reads. Each call
    /// takes whichever folder has the name then, and waits as long as that does.
    pub fn unguarded(mut self) -> Self {
        if let Storage::Folder(folder) = &mut self.storage {
            folder.is_guarded = false;
        }
        self
    }

    fn folder(&self) -> Option<&Folder> {
        if let Storage::Folder(folder) = &self.storage { Some(folder) } else { None }
    }

    /// As [`Place::open`], but a missing folder is created, for its owner only.
    pub fn create(place: &Path) -> Result<Self, ArchiveError> {
        if url_of(place).is_none() {
            let path = place.to_owned();
            deadline::watch(place, move |_| RealDisk::new(path).map(drop))
                .map_err(ArchiveError::failed("create", place.display()))?;
        }
        Self::open(place)
    }

    /// One name for each place, by which any process with the same mounts finds it.
    pub fn full_name(&self) -> Result<String, ArchiveError> {
        let Some(folder) = self.folder() else { return Ok(self.name.trim_end_matches('/').into()) };
        let folder = folder.real_path()?;
        folder.to_str().map(Into::into).ok_or_else(|| ArchiveError::BadPlace(self.name.clone()))
    }
}

fn listed(name: String, bytes: u64, modified: SystemTime) -> Listed {
    let modified = modified.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    Listed { name, bytes, stamp: xxh3_64_with_seed(&modified.as_nanos().to_le_bytes(), bytes) }
}

impl Objects for Place {
    async fn get(&self, name: &str) -> Result<Option<Bytes>, ArchiveError> {
        match &self.storage {
            Storage::Folder(folder) => folder.get(name, folder::WHOLE),
            Storage::Prefix(prefix) => Ok(prefix.get_tagged(name)?.map(|(bytes, _)| bytes)),
        }
    }

    async fn get_range(
        &self,
        name: &str,
        range: Range<u64>,
    ) -> Result<Option<Bytes>, ArchiveError> {
        match &self.storage {
            Storage::Folder(folder) => folder.get(name, range),
            Storage::Prefix(prefix) => {
                Ok(prefix.get_with(name, GetOptions::new().with_range(Some(range)))?.map(|it| it.0))
            }
        }
    }

    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, ArchiveError> {
        match &self.storage {
            Storage::Folder(folder) => folder.put(name, bytes, false),
            Storage::Prefix(prefix) => prefix.put(name, bytes, PutMode::Create),
        }
    }

    async fn overwrite(&self, name: &str, bytes: Bytes) -> Result<(), ArchiveError> {
        match &self.storage {
            Storage::Folder(folder) => folder.put(name, bytes, true).map(drop),
            Storage::Prefix(prefix) => prefix.put(name, bytes, PutMode::Overwrite).map(drop),
        }
    }

    async fn update(
        &self,
        name: &str,
        change: impl Fn(Option<Bytes>) -> Result<Option<Bytes>, ArchiveError>,
    ) -> Result<(), ArchiveError> {
        for tries in 1..=UPDATE_TRIES {
            let began = Instant::now();
            let is_done = match &self.storage {
                Storage::Folder(folder) => {
                    // A draft would displace another writer's for nothing.
                    if tries > 1 && change(self.get(name).await?)?.is_none() {
                        return Ok(());
                    }
                    let draft = folder.draft(name)?;
                    let changed = self.get(name).await.and_then(&change);
                    let finished = folder.finish(draft, changed.as_ref().ok().cloned().flatten());
                    changed.and(finished)?
                }
                Storage::Prefix(prefix) => {
                    let (found, tag) = prefix.get_tagged(name)?.unzip();
                    let Some(bytes) = change(found)? else { return Ok(()) };
                    prefix.put(name, bytes, tag.map_or(PutMode::Create, PutMode::Update))?
                }
            };
            if is_done {
                return Ok(());
            }
            std::thread::sleep(
                UPDATE_GAP
                    .max(began.elapsed() * 4 * tries)
                    .min(LONGEST_UPDATE_GAP)
                    .mul_f64(rand::random()),
            );
        }
        Err(ArchiveError::failed("write", format!("{name} in {self}"))(
            "other writers came first at every try",
        ))
    }

    async fn list(
        &self,
        prefix: &str,
        after: &str,
        limit: usize,
    ) -> Result<Vec<Listed>, ArchiveError> {
        match &self.storage {
            Storage::Folder(folder) => folder.list(prefix, after, limit),
            Storage::Prefix(bucket) => bucket.list(prefix, after, limit),
        }
    }

    async fn delete(&self, names: &[String]) -> Result<(), ArchiveError> {
        match &self.storage {
            Storage::Folder(folder) => folder.delete(names),
            Storage::Prefix(prefix) => prefix.delete(names),
        }
    }

    async fn delete_old_drafts(&self) -> Result<(), ArchiveError> {
        self.folder().map_or(Ok(()), Folder::delete_old_drafts)
    }

    async fn any_file(&self) -> Result<Option<String>, ArchiveError> {
        match &self.storage {
            Storage::Folder(folder) => folder.any_file(),
            Storage::Prefix(prefix) => prefix.any_file(),
        }
    }

    async fn ignores_condition(&self, name: &str) -> Result<bool, ArchiveError> {
        match &self.storage {
            Storage::Folder(_) => Ok(false),
            Storage::Prefix(prefix) => prefix.ignores_if_match(name),
        }
    }

    /// A folder's answers do not get better with time.
    async fn pause(&self, time: Duration) {
        if self.folder().is_none() {
            std::thread::sleep(time);
        }
    }

    /// A folder reads all of its names for each page, so its pages are long.
    fn page_names(&self) -> usize {
        if self.folder().is_some() { 20_000 } else { crate::objects::S3_PAGE_NAMES }
    }

    fn width(&self) -> usize {
        if self.folder().is_some() { 1 } else { self.width.get() }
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
    use std::fs;

    use object_store::list::{PaginatedListOptions, PaginatedListResult, PaginatedListStore};
    use object_store::memory::InMemory;

    use super::*;

    struct Unlisted;

    #[async_trait::async_trait]
    impl PaginatedListStore for Unlisted {
        async fn list_paginated(
            &self,
            _: Option<&str>,
            _: PaginatedListOptions,
        ) -> object_store::Result<PaginatedListResult> {
            unreachable!("an update lists nothing")
        }
    }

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
        place.begin_afresh();
        assert!(blocking(place.create("second", "part".into())).is_err());
        assert!(blocking(place.overwrite("first", "part".into())).is_err());
        assert_eq!(fs::read_dir(&mount).unwrap().count(), 0);
    }

    #[test]
    fn only_its_own_drafts_are_deleted_and_only_once_they_are_old() {
        let folder = tempfile::tempdir().unwrap();
        let (number, series, hash) = (format!("{:020}", 7), "ab".repeat(8), "cd".repeat(32));
        let own = [
            "next-head".into(),
            "sampled".into(),
            format!("part-{number}"),
            format!("recent/{number}-{number}-{:032x}", 9),
            format!("recent/0-trial-{}", daybook_format::ClusterId([1; 16])),
            format!("store/{series}-{number}-{hash}"),
            format!("snapshots/{number}-{series}-{number}-{hash}"),
        ];
        let make = |name: String, hours: u64| {
            let path = folder.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            let then = SystemTime::now() - Duration::from_secs(hours * 3600);
            fs::File::create(&path).unwrap().set_modified(then).unwrap();
            path
        };
        let dead = own.clone().map(|it| make(it + "#123", 2));
        let others = ["notes#1", "part-7#1", "recent/notes#1", "store/notes#1", "snapshots/7#1"];
        let mut kept = Vec::from(others.map(|it| make(it.into(), 2)));
        for (end, hours) in [("", 2), ("#456", 0), ("#evidence", 2)] {
            kept.extend(own.clone().map(|it| make(it + end, hours)));
        }
        blocking(Place::open(folder.path()).unwrap().delete_old_drafts()).unwrap();
        assert_eq!(dead.iter().find(|it| it.exists()), None);
        assert_eq!(kept.iter().find(|it| !it.exists()), None);
    }

    #[test]
    fn one_piece_of_work_sees_one_folder_wherever_its_link_comes_to_lead() {
        let root = tempfile::tempdir().unwrap();
        let [link, old, new] = ["link", "old", "new"].map(|it| root.path().join(it));
        let point_at = |target| {
            _ = fs::remove_file(&link);
            std::os::unix::fs::symlink(target, &link).unwrap();
        };
        for folder in [&old, &new] {
            raise(&Place::create(folder).unwrap(), 1, || {});
        }
        point_at(&old);
        let place = Place::open(&link).unwrap();
        let change = |_| {
            point_at(&new);
            Ok(Some(vec![2].into()))
        };
        assert!(blocking(place.update(HEAD, change)).is_err());
        assert!(blocking(place.create("part", "part".into())).is_err());
        assert!(blocking(place.get(HEAD)).is_err());
        place.begin_afresh();
        assert_eq!(blocking(place.get(HEAD)).unwrap().unwrap(), [1][..]);
        assert!(blocking(place.create("part", "part".into())).unwrap());
        assert_eq!([&old, &new].map(|it| it.join("part").exists()), [false, true]);
    }

    #[test]
    fn a_writer_that_stalls_after_its_test_neither_blocks_nor_undoes_another() {
        let folder = tempfile::tempdir().unwrap();
        let store = (InMemory::new(), Unlisted);
        let storage = Storage::Prefix(Prefix::new("s3".into(), store, "prefix".into()).unwrap());
        let bucket = Place { name: "s3".into(), storage, width: Width::default() };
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
