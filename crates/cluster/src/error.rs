//! What can be wrong with a cluster's folder.

use std::io;
use std::path::{Path, PathBuf};

use crate::Peer;

#[derive(Debug, thiserror::Error)]
pub enum ClusterError {
    #[error(
        "{} is missing, or is not the certificate of keys/operator/ca.key; copy the cluster's ca.crt there from any client or node",
        .0.display()
    )]
    OtherAuthority(std::path::PathBuf),

    #[error("cannot {action} {path}: {cause}")]
    File { action: &'static str, path: PathBuf, cause: io::Error },

    #[error("{path} is not valid: {reason}")]
    Invalid { path: PathBuf, reason: String },

    #[error("{path} can be read by other users; run `chmod 600 {path}`")]
    Exposed { path: PathBuf },

    #[error("{0}")]
    Layout(String),

    #[error("{0} is not a member of this cluster; `daybook member list` shows who is")]
    NotMember(Peer),

    #[error("this key of {0} has been revoked; use the bundle that `daybook member` made for it")]
    Revoked(Peer),

    #[error("the certificate was not issued to {0} of this cluster")]
    WrongName(Peer),

    #[error("the list of members is not signed by this cluster's operator")]
    Unsigned,

    #[error(
        "it has another list of members, of generation {0}, which this one does not follow from"
    )]
    OtherRoster(u64),

    #[error("cannot make a certificate: {0}")]
    Certificate(#[from] rcgen::Error),
}

impl ClusterError {
    /// For `map_err`: names the file and what was being done to it.
    pub fn file(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::File { action, path: path.into(), cause }
    }

    pub(crate) fn invalid(path: &Path, reason: impl ToString) -> Self {
        Self::Invalid { path: path.into(), reason: reason.to_string() }
    }
}
