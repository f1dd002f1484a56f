//! Why a benchmark could not run, or did not pass.

use std::io;
use std::path::PathBuf;

/// An `ErrorResponse` from the server.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message} (SQLSTATE {code})")]
pub struct ServerError {
    pub code: String,
    pub message: String,
}

/// What [`run`](crate::run) reports.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Usage(String),

    #[error("bad URL: {0}")]
    Url(String),

    #[error("cannot connect to {host}: {cause}")]
    Connect { host: String, cause: Box<Error> },

    #[error(transparent)]
    Io(#[from] io::Error),

    #[error(transparent)]
    Tls(#[from] rustls::Error),

    #[error(transparent)]
    Server(#[from] ServerError),

    #[error("unexpected reply: {0}")]
    Protocol(String),

    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: String },

    #[error(
        "the tables were last written by a run that left no usable record ({0}), so answers \
         cannot be checked; pass that run's --state-dir, or --reload to start again"
    )]
    NoModel(String),

    #[error(
        "this cluster holds other tables, and moving its horizon would discard their history; \
         use a cluster made for the purpose, or pass --fixed-horizon"
    )]
    OtherTables,

    #[error("another run has started on these tables; wait for it to end")]
    TablesInUse,

    #[error("{host} did not catch up within {seconds} s of the load ending")]
    NeverCaughtUp { host: String, seconds: u64 },

    #[error("another load machine failed: {0}")]
    Team(String),

    #[error("{count} WRONG ANSWERS; the first: {first}")]
    WrongAnswers { count: u64, first: String },

    #[error("{0} requests failed")]
    RequestsFailed(u64),

    #[error("no rate down to {0} a second met the limits")]
    NoNumber(u64),
}

pub(crate) type Result<T> = std::result::Result<T, Error>;

impl ServerError {
    /// Whether the host wants its client to go elsewhere.
    pub(crate) fn sends_away(&self) -> bool {
        matches!(self.code.as_str(), code::SHUTTING_DOWN | code::CANNOT_CONNECT_NOW)
    }
}

impl Error {
    /// The SQLSTATE, if the server refused a statement or a connection.
    pub(crate) fn code(&self) -> Option<&str> {
        match self {
            Self::Server(error) => Some(&error.code),
            Self::Connect { cause, .. } => cause.code(),
            _ => None,
        }
    }

    pub(crate) fn file(path: impl Into<PathBuf>, cause: impl ToString) -> Self {
        Self::File { path: path.into(), cause: cause.to_string() }
    }
}

/// The SQLSTATEs that the tool acts on.
pub(crate) mod code {
    pub const DUPLICATE_KEY: &str = "23505";
    pub const WRONG_PASSWORD: &str = "28P01";
    pub const CONFLICT: &str = "40001";
    pub const OUTCOME_UNKNOWN: &str = "40003";
    pub const NO_SUCH_TABLE: &str = "42P01";
    pub const NO_SUCH_SETTING: &str = "42704";
    pub const ALREADY_EXISTS: &str = "42710";
    pub const SHUTTING_DOWN: &str = "57P01";
    pub const CANNOT_CONNECT_NOW: &str = "57P03";
    pub const BEFORE_HORIZON: &str = "YD002";
    pub const WAITED_TOO_LONG: &str = "YD003";
}
