//! What the commands need of the world.

use std::sync::Arc;

use daybook_archive::{ArchiveError, Keyring, Log, Objects, Settings};
use daybook_disk::Disk;
use daybook_format::{LogId, ProjectionId, Timestamp};

use crate::{DestroyError, State};

/// Every one that has not been removed, whether or not it runs.
#[derive(Clone, Debug, Default)]
pub struct Members {
    pub logs: Vec<LogId>,
    pub full: Vec<ProjectionId>,
    pub caches: Vec<ProjectionId>,
    /// Whether a replica still reads old entries from the archive of the cluster that was restored.
    pub rest_on_parent: bool,
}

/// Is told what is being done. What follows a colon says how far that has got.
pub type Progress = dyn Fn(&str) + Sync;

/// A running cluster and its archives, as the operator's machine reaches them. An error in words
/// says why a member gave no answer.
pub trait Cluster {
    /// They must block.
    type Objects: Objects + Sync;

    /// The operator's.
    fn clock(&self) -> Timestamp;

    fn progress(&self) -> &Progress;

    async fn members(&self) -> Result<Members, DestroyError>;

    /// See [`State::fresh`].
    async fn state(&self, of: ProjectionId) -> Result<State, String>;

    fn log(&self) -> &impl Log;

    fn open(&self, url: &str) -> Result<Self::Objects, ArchiveError>;

    /// Those of the archives, with the one to write with first.
    fn keys(&self, settings: &Settings) -> Result<Keyring, DestroyError>;

    /// An empty folder with room for a store.
    fn scratch(&self) -> Result<Arc<dyn Disk>, DestroyError>;
}

/// The answer of the first projection that gives one.
pub(crate) async fn from_any<T>(
    projections: &[ProjectionId],
    ask: impl AsyncFn(ProjectionId) -> Result<T, String>,
) -> Result<T, DestroyError> {
    let mut reasons = Vec::new();
    for &id in projections {
        match ask(id).await {
            Ok(answer) => return Ok(answer),
            Err(reason) => reasons.push(format!("{id}: {reason}")),
        }
    }
    Err(DestroyError::Unanswered(format!("no projection answers ({})", reasons.join("; "))))
}

pub(crate) async fn look(cluster: &impl Cluster) -> Result<(Members, State), DestroyError> {
    let members = cluster.members().await?;
    let state = from_any(&members.full, async |id| cluster.state(id).await).await?;
    Ok((members, state))
}
