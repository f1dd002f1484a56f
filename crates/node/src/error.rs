//! Why a node cannot start, or stops.

use std::io;
use std::path::PathBuf;

use daybook_cluster::{Address, ClusterError};
use daybook_format::ClusterVersion;
use daybook_log::LogError;
use daybook_store::StoreError;

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error(transparent)]
    Cluster(#[from] ClusterError),

    #[error("{0}")]
    Log(LogError),

    #[error("{0}")]
    Store(StoreError),

    #[error("the certificate cannot serve SQL clients: {0}")]
    Tls(daybook_wire::TlsError),

    #[error("a certificate in ssl_cert_file has expired, or is not valid yet")]
    CertificateDates,

    #[error("{0}")]
    Provider(daybook_identity::ProviderError),

    #[error("another process is using {0}; stop it first")]
    InUse(PathBuf),

    #[error("cannot use the data folder {path}: {cause}")]
    Folder { path: PathBuf, cause: io::Error },

    #[error("{path} holds the data of {found}, and this node is {wanted}; name another folder")]
    OtherData { path: PathBuf, found: String, wanted: String },

    #[error(
        "{path} holds data of cluster version {version}, and this build is of {}; install a \
         newer one",
        ClusterVersion::NEWEST
    )]
    NewerData { path: PathBuf, version: ClusterVersion },

    #[error("{0} already exists; a new cluster needs a folder of its own")]
    Occupied(PathBuf),

    #[error("another `daybook up`, `init` or `restore` is using {0}; end it first")]
    Held(PathBuf),

    #[error("{command} did not finish in {path}; run it again, or delete the folder")]
    Unfinished { path: PathBuf, command: String },

    #[error("cannot listen on {address}: {cause}")]
    Listen { address: Address, cause: io::Error },

    #[error("cannot start: {0}")]
    System(#[from] io::Error),
}
