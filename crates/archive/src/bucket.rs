//! A bucket in memory, whose replies may be lost, late, repeated or wrong. For tests and the simulator.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{ArchiveError, Listed, Objects};

/// Lets the world run something else, or crash this.
pub async fn give_way() {
    let mut has_waited = false;
    let poll = |_: &mut Context<'_>| {
        if std::mem::replace(&mut has_waited, true) { Poll::Ready(()) } else { Poll::Pending }
    };
    std::future::poll_fn(poll).await;
}

#[derive(Clone)]
enum Change {
    Create(String, Bytes),
    Overwrite(String, Bytes),
    /// Only if the file is still of this version.
    Swap(String, Option<u64>, Bytes),
    Delete(String),
}

pub struct Contents {
    pub files: BTreeMap<String, (Bytes, u64)>,
    /// Rises at each change.
    pub version: u64,
    /// Everything that each name has held.
    pub written: BTreeMap<String, Vec<Bytes>>,
    /// Requests that are still on their way.
    late: Vec<Change>,
    pub random: ChaCha8Rng,
    /// The share of requests that go wrong.
    pub faults: f64,
    pub faults_so_far: u64,
    pub is_locked: bool,
    /// Over a faulty link, every read of these fails.
    pub unreadable: BTreeSet<String>,
    pub listed_names: usize,
    pub requests: usize,
    /// See [`Objects::width`].
    pub width: usize,
    /// See [`Objects::page_names`].
    pub page_names: usize,
}

impl Contents {
    fn apply(&mut self, change: Change) -> bool {
        let version_of = |name| self.files.get(name).map(|it| it.1);
        let (name, bytes) = match &change {
            Change::Create(name, _) if version_of(name).is_some() => return false,
            Change::Swap(name, version, _) if version_of(name) != *version => return false,
            Change::Create(name, it) | Change::Overwrite(name, it) | Change::Swap(name, _, it) => {
                (name, it)
            }
            Change::Delete(name) => {
                self.version += 1;
                return self.files.remove(name).is_some();
            }
        };
        self.version += 1;
        self.files.insert(name.clone(), (bytes.clone(), self.version));
        self.written.entry(name.clone()).or_default().push(bytes.clone());
        true
    }

    pub fn is_quiet(&self) -> bool {
        self.late.is_empty()
    }

    pub fn deliver_one_late(&mut self) {
        if !self.late.is_empty() {
            let change = self.late.swap_remove(self.random.random_range(0..self.late.len()));
            self.apply(change);
        }
    }

    /// Which of `kinds` of fault strikes, if any.
    fn fault(&mut self, kinds: u32) -> Option<u32> {
        let strikes = self.random.random_bool(self.faults);
        self.faults_so_far += u64::from(strikes);
        strikes.then(|| self.random.random_range(0..kinds))
    }
}

/// One process's way to the bucket.
pub struct Bucket {
    pub contents: Arc<Mutex<Contents>>,
    /// Whether its requests give way, and whether they go wrong.
    waits: bool,
    is_faulty: bool,
    /// The wrong answers that it has had in a row about each name. A third would be believed.
    lies: Mutex<BTreeMap<String, u32>>,
}

fn lost<T>() -> Result<T, ArchiveError> {
    Err(ArchiveError::failed("reach", "the bucket")("no reply"))
}

impl Bucket {
    pub fn new(seed: u64) -> Self {
        let contents = Contents {
            files: BTreeMap::new(),
            version: 0,
            written: BTreeMap::new(),
            late: Vec::new(),
            random: ChaCha8Rng::seed_from_u64(seed),
            faults: 0.0,
            faults_so_far: 0,
            is_locked: false,
            unreadable: BTreeSet::new(),
            listed_names: 0,
            requests: 0,
            width: 1,
            page_names: 50,
        };
        let contents = Arc::new(Mutex::new(contents));
        Self { contents, waits: false, is_faulty: false, lies: Mutex::default() }
    }

    pub fn link(&self, waits: bool, is_faulty: bool) -> Self {
        Self { contents: self.contents.clone(), waits, is_faulty, lies: Mutex::default() }
    }

    /// Does `work` between two chances for anything else to happen. It is told of a fault.
    async fn request<T>(
        &self,
        kinds: u32,
        work: impl FnOnce(&mut Contents, Option<u32>) -> T,
    ) -> T {
        if self.waits {
            give_way().await;
        }
        let outcome = {
            let contents = &mut *self.contents.lock();
            contents.requests += 1;
            let fault = if self.is_faulty { contents.fault(kinds) } else { None };
            work(contents, fault)
        };
        if self.waits {
            give_way().await;
        }
        outcome
    }

    async fn write(&self, change: Change) -> Result<bool, ArchiveError> {
        self.request(5, |contents, fault| match fault {
            None => Ok(contents.apply(change)),
            Some(0) => lost(),
            Some(1) => {
                contents.apply(change);
                lost()
            }
            Some(2) => {
                contents.late.push(change);
                lost()
            }
            Some(3) => {
                contents.late.push(change.clone());
                Ok(contents.apply(change))
            }
            // The client has sent it twice, and has the second reply.
            Some(_) => {
                contents.apply(change.clone());
                Ok(contents.apply(change))
            }
        })
        .await
    }

    async fn get_versioned(&self, name: &str) -> Result<Option<(Bytes, u64)>, ArchiveError> {
        self.request(6, |contents, fault| {
            if self.is_faulty && contents.unreadable.contains(name) {
                return lost();
            }
            let mut lies = self.lies.lock();
            let (count, found) =
                (lies.entry(name.into()).or_default(), contents.files.get(name).cloned());
            let fault = fault.filter(|_| *count < 2);
            *count = if fault.is_some() { *count + 1 } else { 0 };
            let random = &mut contents.random;
            Ok(match fault {
                None => found,
                Some(0) => return lost(),
                Some(1) => None,
                Some(2) => found.map(|(bytes, version)| (bytes.slice(..bytes.len() / 2), version)),
                Some(3) => found.map(|(bytes, version)| {
                    let mut bytes = bytes.to_vec();
                    let at = random.random_range(0..bytes.len());
                    bytes[at] ^= 1;
                    (bytes.into(), version)
                }),
                Some(4) => contents.files.values().choose(random).cloned(),
                Some(_) => contents
                    .written
                    .get(name)
                    .and_then(|all| Some((all.choose(random)?.clone(), 0))),
            })
        })
        .await
    }
}

impl Objects for Bucket {
    async fn get(&self, name: &str) -> Result<Option<Bytes>, ArchiveError> {
        Ok(self.get_versioned(name).await?.map(|it| it.0))
    }

    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, ArchiveError> {
        // It may also be acknowledged, and never stored.
        if self.is_faulty && self.contents.lock().fault(5) == Some(0) {
            return Ok(true);
        }
        self.write(Change::Create(name.into(), bytes)).await
    }

    async fn overwrite(&self, name: &str, bytes: Bytes) -> Result<(), ArchiveError> {
        self.write(Change::Overwrite(name.into(), bytes)).await.map(drop)
    }

    async fn update(
        &self,
        name: &str,
        change: impl Fn(Option<Bytes>) -> Result<Option<Bytes>, ArchiveError>,
    ) -> Result<(), ArchiveError> {
        loop {
            let (found, version) = self.get_versioned(name).await?.unzip();
            let Some(bytes) = change(found)? else { return Ok(()) };
            if self.write(Change::Swap(name.into(), version, bytes)).await? {
                return Ok(());
            }
        }
    }

    async fn list(
        &self,
        prefix: &str,
        after: &str,
        limit: usize,
    ) -> Result<Vec<Listed>, ArchiveError> {
        let listing = self.request(2, |contents, fault| {
            let files =
                contents.files.iter().filter(|it| it.0.starts_with(prefix) && **it.0 > *after);
            let files = files.filter(|_| fault.is_none() || contents.random.random());
            let listed: Vec<_> = files
                .map(|(name, it)| Listed {
                    name: name.clone(),
                    bytes: it.0.len() as u64,
                    stamp: it.1,
                })
                .take(limit)
                .collect();
            contents.listed_names += listed.len();
            if fault == Some(0) { lost() } else { Ok(listed) }
        });
        let listed = listing.await?;
        // Each page after the first takes time too.
        for _ in 1..listed.len().div_ceil(self.page_names()) {
            if self.waits {
                give_way().await;
            }
        }
        Ok(listed)
    }

    async fn delete(&self, names: &[String]) -> Result<(), ArchiveError> {
        for name in names {
            if self.contents.lock().is_locked {
                return Err(ArchiveError::failed("delete", name)("it is locked"));
            }
            self.write(Change::Delete(name.clone())).await?;
        }
        Ok(())
    }

    async fn any_file(&self) -> Result<Option<String>, ArchiveError> {
        Ok(self.contents.lock().files.keys().next().cloned())
    }

    async fn pause(&self, _: Duration) {}

    fn page_names(&self) -> usize {
        self.contents.lock().page_names
    }

    fn width(&self) -> usize {
        self.contents.lock().width
    }
}

impl fmt::Display for Bucket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the bucket")
    }
}
