//! Why a command has stopped.

use daybook_archive::ArchiveError;
use daybook_evidence::ReplayError;
use daybook_store::StoreError;
use daybook_value::SqlError;

use crate::Refusal;

#[derive(Debug, thiserror::Error)]
pub enum DestroyError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// It may pass by itself.
    #[error("{0}")]
    Unanswered(String),
    #[error("cannot use {url}: {cause}")]
    Archive { url: String, cause: ArchiveError },
    #[error("cannot replay the archive: {0}")]
    Replay(#[from] ReplayError),
    #[error("the replay's scratch store failed: {0}")]
    Scratch(#[from] StoreError),
    #[error("cannot read the replayed catalog: {0}")]
    Catalog(#[from] SqlError),
    /// It needs the operator.
    #[error("{0}")]
    Stopped(String),
}

impl DestroyError {
    pub(crate) fn at(url: &str) -> impl Fn(ArchiveError) -> Self {
        move |cause| Self::Archive { url: url.into(), cause }
    }
}
