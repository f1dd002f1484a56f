//! What one projection's writing statements share, and the work that follows a commit.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use daybook_catalog::{Catalog, CatalogCache, ClusterKey, Replay, RoleId};
use daybook_format::probe::planted;
use daybook_format::{Label, Position, Space, Timestamp};
use daybook_projection::{CommitError, Projection, ReadAt, Transaction};
use daybook_runtime::random;
use daybook_store::Snapshot;
use daybook_value::{Result, SqlError, interrupt};
use parking_lot::Mutex;

use crate::ddl::backfill::{self, Build};
use crate::identity::Reserves;
use crate::{commit_error, keys, read_error, retention, sweep};

/// One for each process.
pub struct Writer {
    pub(crate) projection: Projection,
    pub(crate) key: ClusterKey,
    pub(crate) reserves: Reserves,
    /// Counts the rows that it inserts in tables with no key, from a random start.
    pub(crate) hidden_keys: AtomicU64,
    /// For the transactions that this crate starts itself.
    pub(crate) catalogs: Arc<CatalogCache>,
    pub(crate) sweep: Mutex<sweep::Progress>,
    pub(crate) check_setting: SettingCheck,
    /// What a grant may call the database, besides `daybook`.
    pub(crate) database: String,
}

/// Refuses a name and value that a session could not start with.
pub type SettingCheck = fn(&str, &str) -> Result<()>;

/// What must happen between a transaction's commit and its acknowledgement.
#[derive(Clone, Debug, Default)]
pub struct FollowUp {
    /// The indexes that it left to be filled.
    pub(crate) builds: Vec<Build>,
    /// It took something away, so no projection may still answer without it.
    pub(crate) everywhere: bool,
    /// Only its entry tells which indexes it left.
    pub(crate) has_unlisted_builds: bool,
    /// A build stops once it may no longer alter its table.
    pub builder: Option<Builder>,
}

#[derive(Clone, Copy, Debug)]
pub struct Builder {
    pub login: RoleId,
    /// The login's own, or the one that it has taken.
    pub role: RoleId,
}

impl FollowUp {
    /// For a repeat of a request, whose first try may have stopped anywhere after its commit.
    /// `builds` is what [`FollowUp::builds`] gave then, if that was recorded.
    pub fn of_repeat(builds: Option<&[(u32, u32)]>) -> Self {
        let listed = builds.unwrap_or_default().iter();
        Self {
            builds: listed
                .map(|&(table, index)| Build::repeated(Space(table), Space(index)))
                .collect(),
            everywhere: !planted("sql-repeat-does-not-wait"),
            has_unlisted_builds: builds.is_none(),
            builder: None,
        }
    }

    /// Forgets the builds that the transaction did not leave in the catalog that it commits.
    pub fn settle(&mut self, catalog: &Catalog) {
        self.builds = self.builds.iter().filter_map(|build| build.left_in(catalog)).collect();
    }

    /// The table's id and the index's space, for each index to be filled.
    pub fn builds(&self) -> impl Iterator<Item = (u32, u32)> {
        self.builds.iter().map(|build| (build.table.0, build.index.0))
    }
}

/// Why a [`FollowUp`] was not completed.
#[derive(Debug)]
pub enum Stopped {
    /// What its statement added has been removed again.
    Undone(SqlError),
    /// What its statement added is still there. The error's hint says how to go on.
    Unfinished(SqlError),
    /// Its record does not list its builds, and its entry has expired.
    Unknown,
}

/// A statement whose transaction has committed.
pub(crate) struct AfterCommit<'a> {
    pub writer: &'a Writer,
    pub terms: Terms,
}

/// The terms of the transactions that follow a commit. Each has the whole wait limit, since their
/// number grows with the table.
#[derive(Clone)]
pub(crate) struct Terms {
    projection: Projection,
    /// Of the statement's latest entry.
    pub position: Position,
    pub builder: Option<Builder>,
    actor: String,
    reason: String,
    wait_limit: Duration,
}

impl AfterCommit<'_> {
    /// A state with the statement's entries. The projection's own view may lack them, since one
    /// that finds damage starts again from an older state.
    pub async fn latest(&self) -> Result<Snapshot> {
        let at = ReadAt::AtLeast(self.terms.position);
        self.writer.projection.read(at, self.terms.wait_limit).await.map_err(read_error)
    }
}

impl Terms {
    pub fn with_builder(self, builder: Option<Builder>) -> Self {
        Self { builder, ..self }
    }

    pub async fn transact<T>(
        &self,
        work: impl FnMut(&mut Transaction) -> Result<T>,
    ) -> Result<(T, Position)> {
        interrupt::check()?;
        // A request id names one entry, and the statement's own has had it.
        let label = Label { actor: &self.actor, request_id: "", reason: &self.reason };
        as_sql(self.projection.transact((self.position, label, self.wait_limit), work).await)
    }
}

fn as_sql<T>(done: Result<(Result<T>, Position), CommitError>) -> Result<(T, Position)> {
    let (result, position) = done.map_err(commit_error)?;
    Ok((result?, position))
}

impl Writer {
    pub fn new(projection: Projection, key: ClusterKey) -> Self {
        Self {
            projection,
            key,
            reserves: Reserves::default(),
            hidden_keys: AtomicU64::new(random::<u64>() >> 1),
            catalogs: Arc::default(),
            sweep: Mutex::default(),
            check_setting: |_, _| Err(SqlError::unsupported("ALTER ROLE ... SET")),
            database: String::new(),
        }
    }

    /// Allows `ALTER ROLE ... SET`, for the settings that pass the check.
    #[must_use]
    pub fn with_settings(self, check_setting: SettingCheck) -> Self {
        Self { check_setting, ..self }
    }

    #[must_use]
    pub fn with_database(self, name: &str) -> Self {
        Self { database: name.into(), ..self }
    }

    /// The part of [`Writer::follow_up`] that only waits, and so needs no thread. One wait
    /// serves all the statements of an entry.
    pub async fn await_everywhere(&self, works: &mut [Box<FollowUp>], position: Position) {
        let is_wanted = works.iter().any(|work| work.everywhere);
        works.iter_mut().for_each(|work| work.everywhere = false);
        if is_wanted {
            self.projection.await_everywhere(position).await;
        }
    }

    /// Finishes a statement whose transaction committed at `position`, and returns the position
    /// of its last entry. Building an index reads the whole table on the polling thread, until
    /// that thread's interrupt stops it.
    pub async fn follow_up(
        &self,
        work: FollowUp,
        position: Position,
        label: &Label<'_>,
        wait_limit: Duration,
    ) -> Result<Position, Stopped> {
        if work.everywhere {
            self.projection.await_everywhere(position).await;
        }
        let (projection, actor, reason) =
            (self.projection.clone(), label.actor.into(), label.reason.into());
        let terms =
            Terms { projection, position, builder: work.builder, actor, reason, wait_limit };
        let mut after = AfterCommit { writer: self, terms };
        let mut builds = work.builds;
        if work.has_unlisted_builds {
            let begun = after.latest().await.and_then(|it| backfill::begun_at(self, &it, position));
            builds = begun.map_err(backfill::interrupted)?.ok_or(Stopped::Unknown)?;
        }
        for build in builds {
            after.terms.position = build.finish(position, &after).await?;
        }
        Ok(after.terms.position)
    }

    /// Writes [`Catalog::mended`], in the transaction that upgrades an older release's log.
    pub fn mend_catalog(&self, txn: &mut Transaction, replay: &Replay) -> Result<()> {
        let old = self.catalogs.of(txn.snapshot())?;
        let mut mended = old.mended(txn.snapshot(), &self.catalogs, replay)?;
        keys::write_catalog(txn, &old, &mut mended).map(drop)
    }

    /// Moves the horizon if the retention period has passed over more history. Call it about once
    /// a second. `wall`, this machine's clock, can only hold expiry back: the log's clock decides
    /// what may expire.
    pub async fn step_retention(&self, wall: Timestamp) -> Result<()> {
        retention::step(self, wall).await
    }

    /// Runs `work` as a transaction of its own at `floor` or later, as often as it takes.
    pub(crate) async fn transact<T>(
        &self,
        floor: Position,
        label: Label<'_>,
        wait_limit: Duration,
        work: impl FnMut(&mut Transaction) -> Result<T>,
    ) -> Result<(T, Position)> {
        as_sql(self.projection.transact((floor, label, wait_limit), work).await)
    }
}
