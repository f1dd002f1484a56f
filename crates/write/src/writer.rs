//! What one projection's writing statements share, and the work that follows a commit.

use std::sync::atomic::AtomicBool;
use std::time::Duration;

use daybook_catalog::{CatalogCache, ClusterKey};
use daybook_format::{Label, Position, Timestamp};
use daybook_projection::{Finish, Projection, Transaction};
use daybook_value::{Result, SqlError};

use crate::ddl::backfill::Build;
use crate::identity::Reserves;
use crate::{commit_error, read_error, retention, sweep};

/// One for each process.
pub struct Writer {
    pub(crate) projection: Projection,
    pub(crate) key: ClusterKey,
    pub(crate) reserves: Reserves,
    /// For the transactions that this crate starts itself.
    pub(crate) catalogs: CatalogCache,
    pub(crate) check_setting: SettingCheck,
}

/// Refuses a name and value that a session could not start with.
pub type SettingCheck = fn(&str, &str) -> Result<()>;

/// What must happen between a transaction's commit and its acknowledgement.
#[derive(Clone, Debug, Default)]
pub struct FollowUp {
    pub(crate) builds: Vec<Build>,
    /// It took something away, so no projection may still answer without it.
    pub(crate) everywhere: bool,
}

impl Writer {
    pub fn new(projection: Projection, key: ClusterKey) -> Self {
        Self {
            projection,
            key,
            reserves: Reserves::default(),
            catalogs: CatalogCache::default(),
            check_setting: |_, _| Err(SqlError::unsupported("ALTER ROLE ... SET")),
        }
    }

    /// Allows `ALTER ROLE ... SET`, for the settings that pass the check.
    #[must_use]
    pub fn with_settings(self, check_setting: SettingCheck) -> Self {
        Self { check_setting, ..self }
    }

    /// Finishes a statement whose transaction committed at `position`, and returns the position
    /// of its last entry. Building an index reads the whole table on the polling thread.
    pub async fn follow_up(
        &self,
        work: FollowUp,
        mut position: Position,
        label: &Label<'_>,
        wait_limit: Duration,
        cancel: &AtomicBool,
    ) -> Result<Position> {
        if work.everywhere {
            self.projection.await_everywhere(position).await;
        }
        // A request id names one entry, and the statement's own has had it.
        let label = Label { request_id: "", ..*label };
        for build in work.builds {
            position = build.finish(self, position, label, wait_limit, cancel).await?;
        }
        Ok(position)
    }

    /// Moves the horizon if the retention period has passed over more history, and works at
    /// what dropped tables have left. Call it about once
    /// a second. `wall`, this machine's clock, only decides when to look: the log's clock decides
    /// what expires.
    pub async fn step_retention(&self, wall: Timestamp) -> Result<()> {
        retention::step(self, wall).await?;
        sweep::step(self, retention::STEP_WAIT_LIMIT).await
    }

    /// Runs `work` as a transaction of its own at `floor` or later, as often as it takes.
    pub(crate) async fn transact<T>(
        &self,
        floor: Position,
        label: Label<'_>,
        wait_limit: Duration,
        mut work: impl FnMut(&mut Transaction) -> Result<T>,
    ) -> Result<(T, Position)> {
        let mut attempts = self.projection.attempts(wait_limit);
        loop {
            let mut txn = attempts.begin(floor).await.map_err(read_error)?;
            let result = work(&mut txn);
            if result.is_err() {
                txn.discard_writes();
            }
            match attempts.finish(&txn, label).await.map_err(commit_error)? {
                Finish::Committed(position) | Finish::Held(position) => {
                    return Ok((result?, position));
                }
                Finish::RunAgain => {}
            }
        }
    }
}
