//! Reading and raising the [`ClusterVersion`], which the log holds as one key.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use daybook_catalog::Replay;
use daybook_format::protocol::{Answer, OWN_WAIT_LIMIT, Query, Stretch};
use daybook_format::{ClusterVersion, Entry, Label, Position, key};
use daybook_projection::{ReadAt, State};
use daybook_runtime::{Instant, sleep};
use daybook_store::Reader;
use daybook_value::{Result, SqlError};
use daybook_write::{commit_error, read_error, write_error};

use crate::Engine;
use crate::engine::Shared;

const UPGRADE_GAP: Duration = Duration::from_millis(20);
/// Between the log lines that say how far the upgrade has read.
const PROGRESS_GAP: Duration = Duration::from_secs(10);
/// The most that one part of the log may take to arrive.
const LONGEST_ANSWER: Duration = Duration::from_secs(3600);

/// The version in force at a reader's position.
pub(crate) fn version_at(reader: &dyn Reader) -> Result<ClusterVersion> {
    let Some(found) = reader.get(key::VERSION)? else { return Ok(ClusterVersion::FIRST) };
    ClusterVersion::decode(&found.value).map_err(|error| SqlError::internal(error.to_string()))
}

impl Shared {
    pub fn is_upgraded(&self) -> bool {
        self.has_version(ClusterVersion::OLDEST)
    }

    /// It never waits for the disk.
    pub(crate) fn has_seen_upgrade(&self) -> bool {
        self.seen_version.load(Relaxed) >= ClusterVersion::OLDEST.0
    }

    /// Whether this projection has applied the entry that switches a version on.
    pub fn has_version(&self, least: ClusterVersion) -> bool {
        self.seen_version.load(Relaxed) >= least.0
            || self.read_version().is_ok_and(|version| version >= least)
    }

    pub(crate) fn read_version(&self) -> Result<ClusterVersion> {
        let version = version_at(&self.projection.view().latest())?;
        self.seen_version.fetch_max(version.0, Relaxed);
        Ok(version)
    }
}

impl Engine {
    /// Whether the log has shut out the releases that this one cannot run with. Until it has, this
    /// projection takes no client and writes nothing else.
    pub fn is_upgraded(&self) -> bool {
        self.0.is_upgraded()
    }

    /// Brings an older release's log to [`ClusterVersion::OLDEST`]. That needs only a quorum of log
    /// replicas, since a member whose build lacks that version can no longer connect.
    pub(crate) async fn upgrade(&self) {
        while !self.is_upgraded() {
            if self.0.projection.status().state == State::Serving
                && let Err(error) = self.raise_cluster_version(ClusterVersion::OLDEST).await
            {
                tracing::debug!(%error, "the cluster version was not raised");
            }
            sleep(UPGRADE_GAP).await;
        }
    }

    /// As far as this projection has applied.
    pub fn cluster_version(&self) -> Result<ClusterVersion> {
        self.0.read_version()
    }

    /// The newest that [`Self::cluster_version`] has found, if this build can run in it. It never
    /// waits for the disk.
    pub fn last_seen_version(&self) -> Option<ClusterVersion> {
        let version = ClusterVersion(self.0.seen_version.load(Relaxed));
        (version >= ClusterVersion::OLDEST).then_some(version)
    }

    /// Reads as much of the log as mending the catalog needs. It ends early if another projection
    /// has done the mending.
    async fn replay_expired_views(&self) -> Result<Replay> {
        let (projection, mut replay) = (&self.0.projection, Replay::default());
        if self.cluster_version()? >= ClusterVersion::CORRECTED {
            return Ok(replay);
        }
        let latest = projection.read(ReadAt::Fresh, OWN_WAIT_LIMIT).await.map_err(read_error)?;
        let last = self.0.catalogs.of(&latest)?.replay_needed(&latest)?;
        drop(latest);
        let (mut reached, mut limit, mut next_line) = (None, OWN_WAIT_LIMIT, Instant::now());
        while replay.through() < last && self.cluster_version()? < ClusterVersion::CORRECTED {
            let after = replay.through();
            if Instant::now() >= next_line {
                tracing::info!(%after, %last, "upgrading: reading the log for the authors of views");
                next_line = Instant::now() + PROGRESS_GAP;
            }
            let Ok(Answer::Entries(Stretch { before, entries, after: end })) =
                projection.ask_log(Query::Entries { after, last }, limit).await
            else {
                // A large entry on a slow link would otherwise start again for ever.
                limit = LONGEST_ANSWER.min(limit * 2);
                sleep(UPGRADE_GAP).await;
                continue;
            };
            let follows =
                before.position == after && reached.replace(end).is_none_or(|it| it == before);
            if !follows || entries.chain(before) != Ok(end) {
                return Err(SqlError::internal(format!("the entries after {after} do not chain")));
            }
            for bytes in entries.entries() {
                replay.apply(&Entry::decode(bytes?)?)?;
            }
        }
        Ok(replay)
    }

    /// Tries once to commit the entry that switches a version on.
    pub async fn raise_cluster_version(&self, version: ClusterVersion) -> Result<()> {
        let replay = self.replay_expired_views().await?;
        let mut attempts = self.0.projection.attempts(OWN_WAIT_LIMIT);
        let mut txn = attempts.begin(Position::ORIGIN).await.map_err(read_error)?;
        if version_at(&txn)? >= version {
            return Ok(());
        }
        if version_at(&txn)? < ClusterVersion::CORRECTED {
            self.0.writer.mend_catalog(&mut txn, &replay)?;
            daybook_read_log::claim_earlier_folders(&mut txn, &self.0.options.projections)?;
        }
        // Old records of reads are judged by when these versions began. A log may have skipped one.
        let (old, risen_at) = (version_at(&txn)?, txn.get(key::VERSION)?.map(|it| it.position));
        for (began, since) in [
            (ClusterVersion::SIXTH, key::SIXTH_SINCE),
            (ClusterVersion::SEVENTH, key::SEVENTH_SINCE),
        ] {
            if let Some(position) = risen_at.filter(|_| old >= began)
                && txn.get(since)?.is_none()
            {
                txn.put(since.to_vec(), key::horizon_value(position).to_vec())
                    .map_err(write_error)?;
            }
        }
        txn.put(key::VERSION.to_vec(), vec![version.0]).map_err(write_error)?;
        // So that no transaction or plan of the old version is used past this entry.
        let schema = txn.get(key::SCHEMA)?.map(|found| found.value).unwrap_or_default();
        txn.put(key::SCHEMA.to_vec(), schema).map_err(write_error)?;
        let label = Label { reason: "cluster version", ..Label::default() };
        attempts.finish(&txn, label).await.map(drop).map_err(commit_error)
    }
}
