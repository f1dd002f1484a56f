//! Driving each log replica's trimmer.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use daybook_archive::bucket::Bucket;
use daybook_archive::tail::{Access, Shelves, Trimmer};
use daybook_archive::{ArchiveError, Keyring, Listed, Objects, Settings};
use daybook_format::{Position, Tip};
use daybook_log::{ArchivedLog, Input, Job, Lane};
use rand::Rng;

use super::faults::Outage;
use super::places::{keys, note_key};
use crate::faults::FaultKind;
use crate::profile::up_to;
use crate::trees::OwnLog;
use crate::world::{CLUSTER, Node, Work, World};

/// One process's.
pub struct TrimNode {
    pub shelves: Arc<Shelves<Links>>,
    trimmer: Trimmer<Links>,
    /// The floor when it was last looked at.
    pub(super) floor: Option<Position>,
}

pub struct Links(Vec<Link>);

/// A replica's or a cache's way to a bucket, which is only to read.
pub struct Link(Bucket, Arc<AtomicU8>);

impl Links {
    pub fn to(&self, url: &str) -> &Link {
        &self.0[url.parse::<usize>().expect("it is a number")]
    }
}

impl Access for Links {
    type Objects = Link;

    fn open(&self, url: &str) -> Result<Link, ArchiveError> {
        let Link(bucket, outage) = self.to(url);
        Ok(Link(bucket.link(false, true), outage.clone()))
    }

    fn check_apart(&self, _: &[&str]) -> Result<(), ArchiveError> {
        Ok(())
    }

    fn keys(&self, _: &Settings) -> Option<Keyring> {
        Some(keys())
    }
}

impl Link {
    pub fn is_out(&self) -> bool {
        self.outage::<()>().is_some()
    }

    pub fn faults_so_far(&self) -> u64 {
        self.0.contents.lock().faults_so_far
    }

    pub fn faultless(&self) -> Bucket {
        self.0.link(false, false)
    }

    fn outage<T: Default>(&self) -> Option<Result<T, ArchiveError>> {
        match self.1.load(Relaxed) {
            0 => None,
            kind if kind == Outage::SeemsEmpty as u8 => Some(Ok(T::default())),
            _ => Some(Err(ArchiveError::failed("reach", self)("no reply"))),
        }
    }
}

fn forbidden() -> ! {
    panic!("a log replica or a cache does more to an archive than read it")
}

impl Objects for Link {
    async fn get(&self, name: &str) -> Result<Option<Bytes>, ArchiveError> {
        let Some(outcome) = self.outage() else { return self.0.get(name).await };
        outcome
    }

    async fn list(
        &self,
        prefix: &str,
        after: &str,
        limit: usize,
    ) -> Result<Vec<Listed>, ArchiveError> {
        let Some(outcome) = self.outage() else { return self.0.list(prefix, after, limit).await };
        outcome
    }

    async fn create(&self, _: &str, _: Bytes) -> Result<bool, ArchiveError> {
        forbidden()
    }

    async fn overwrite(&self, _: &str, _: Bytes) -> Result<(), ArchiveError> {
        forbidden()
    }

    async fn update(
        &self,
        _: &str,
        _: impl Fn(Option<Bytes>) -> Result<Option<Bytes>, ArchiveError>,
    ) -> Result<(), ArchiveError> {
        forbidden()
    }

    async fn delete(&self, _: &[String]) -> Result<(), ArchiveError> {
        forbidden()
    }

    async fn any_file(&self) -> Result<Option<String>, ArchiveError> {
        forbidden()
    }

    async fn pause(&self, _: Duration) {}
}

impl fmt::Display for Link {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl World {
    pub fn links(&self) -> Links {
        let sites = self.archives().sites.iter();
        Links(sites.map(|it| Link(it.bucket.link(false, true), it.outage.clone())).collect())
    }

    /// For a replica that is starting.
    pub fn open_archives(&mut self, index: usize) -> Option<Arc<dyn ArchivedLog>> {
        let links = self.archives.is_some().then(|| self.links())?;
        let shelves = Arc::new(Shelves::new(links, CLUSTER, Some(note_key().public_key()), index));
        let log = &mut self.logs[index];
        let trimmer = Trimmer::new(shelves.clone(), Arc::new(log.machine.disk.clone()));
        log.trim = Some(TrimNode { shelves: shelves.clone(), trimmer, floor: None });
        Some(shelves)
    }

    /// How much longer than a disk's work this job takes.
    pub fn archive_time(&mut self, job: &Job) -> Duration {
        if job.lane() != Lane::Archive || self.profile.faults.is_empty() {
            return Duration::ZERO;
        }
        let latency = self.archives().how.latency;
        let time = up_to(&mut self.rng, latency);
        self.delays_end = self.delays_end.max(self.now + time);
        time
    }

    pub(super) fn tick_trimmer(&mut self, index: usize) {
        self.check_floor(index);
        let (node, log) = (Node::Log(index), &self.logs[index]);
        let Some(replica) = &log.replica else { return };
        let trimmer = &log.trim.as_ref().expect("it runs").trimmer;
        let (floor, own) = (replica.floor(), OwnLog(replica, &log.trim));
        let mut order = None;
        if self.rng.random_ratio(1, 4) {
            _ = trimmer.search(&own, floor.as_deref(), replica.commit().position);
        }
        if self.rng.random_ratio(1, 8) {
            let floor = floor.map_or(Tip::ORIGIN, |it| it.tip());
            order = trimmer.next(&own, floor, log.tree.spared()).ok().flatten();
        }
        let searched = trimmer.watch().searched;
        let Some(trim) = order else { return };
        self.check_order(index, trim.surplus, searched);
        if self.rng.random_ratio(1, 8) {
            self.strike(FaultKind::CrashAtIo, node);
        }
        let late = if self.rng.random_ratio(1, 8) { self.profile.outage } else { Duration::ZERO };
        let late = up_to(&mut self.rng, late);
        self.schedule_own(node, late, Work::Log(Input::Trim(trim)));
    }
}
