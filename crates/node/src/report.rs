//! What a node says about itself at `/health`, and `status --json` prints for each node.

use std::collections::BTreeMap;

use daybook_cluster::{Member, Peer};
use daybook_evidence::compare::Finding;
use daybook_proof::TreeStatus;
pub use daybook_snapshots::CacheReport;
use serde::{Deserialize, Serialize};

pub use crate::archiver::state::{ArchiveReport, ArchiveState};
pub use crate::trimming::TrimReport;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub name: Peer,
    pub state: NodeState,
    /// Why it has failed or seems down, or what is wrong although it runs.
    pub problem: Option<String>,
    #[serde(flatten)]
    pub role: RoleReport,
    /// `None` if it is down.
    #[serde(flatten)]
    pub process: Option<Process>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    Serving,
    Recovering,
    /// Its data is in order, but new connections fail: it has lost the log, or its certificate has expired.
    Unavailable,
    Down,
    Failed,
}

impl NodeState {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Serving => "serving",
            Self::Recovering => "recovering",
            Self::Unavailable => "unavailable",
            Self::Down => "down",
            Self::Failed => "failed",
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Process {
    pub pid: u32,
    pub http: String,
    pub cluster: String,
    pub version: String,
    /// The newest cluster version of its build. Zero from a build that does not say.
    #[serde(default)]
    pub build_version: u8,
    /// Of the roster that it goes by.
    pub generation: u64,
    /// The start of that roster's signature, which tells two of one generation apart.
    #[serde(default)]
    pub roster: String,
    /// Whether a peer has a rival of that roster, with other revocations.
    #[serde(default)]
    pub has_rival_roster: bool,
    /// It is shutting down, or leaving the cluster.
    #[serde(default)]
    pub is_stopping: bool,
    /// Seconds since 1970, as is `clock`.
    pub certificate_expires: u64,
    /// The same for the certificate of `[clients]`, if the node shows one.
    #[serde(default)]
    pub clients_certificate_expires: Option<u64>,
    /// The files that `[clients]` names cannot be used, so it shows an earlier certificate.
    #[serde(default)]
    pub has_unused_clients_certificate: bool,
    pub clock: u64,
    pub disk_free_bytes: u64,
    pub disk_total_bytes: u64,
    /// Files in its data folder that it could neither replace nor remove, and does without.
    #[serde(default)]
    pub stuck_files: Vec<String>,
    /// The members that it has no connection to.
    pub unreachable: Vec<Peer>,
    /// Those of them that answer, each with what is in the way.
    pub refusals: BTreeMap<Peer, String>,
}

impl Process {
    pub fn has_expired_certificate(&self) -> bool {
        self.certificate_expires < self.clock
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "role", rename_all = "lowercase")]
pub enum RoleReport {
    Log(LogReport),
    Projection(ProjectionReport),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LogReport {
    pub leader: bool,
    pub commit_position: Option<u64>,
    /// `None` also while it mends damage that it found as it started.
    pub last_position: Option<u64>,
    pub term: Option<u64>,
    /// Whether it counts toward a majority. If not, it counts only when all replicas agree.
    pub confirmed: bool,
    /// Whether it will still be confirmed after its process restarts.
    pub keeps_marker: bool,
    /// What a commit would spend on the network if it led. `None` if it hears no quorum.
    pub quorum_round_trip_us: Option<u64>,
    /// Whether that is clearly longer than another replica's, and than its own has been.
    pub slow: bool,
    /// Whether a write has taken seconds, just now or lately.
    #[serde(default)]
    pub slow_disk: bool,
    /// Whether records of reads may still rely on what it held before it lost its disk or rebooted.
    #[serde(default)]
    pub doubted_witness: bool,
    /// Whether it is known to have lost the files with those records.
    #[serde(default)]
    pub lost_records: bool,
    /// Whether its disk is known to have been empty or old, and has not been confirmed since.
    #[serde(default)]
    pub old_disk: bool,
    /// Whether it has dropped an unreadable last write, and has not caught up since.
    #[serde(default)]
    pub dropped_write: bool,
    /// From the leader: what is wrong with the time that entries get.
    pub clock_problem: Option<String>,
    /// From the leader: whether that stops writes.
    #[serde(default)]
    pub clocks_disagree: bool,
    /// From the leader: the replicas whose clocks are too far from a majority's to help date entries.
    #[serde(default)]
    pub wrong_clocks: Vec<Peer>,
    /// From the leader: the replicas that count, answer, can write and are near the commit point.
    #[serde(default)]
    pub sound: Vec<Peer>,
    /// From the leader: whether a planned handover is waiting for large entries.
    #[serde(default)]
    pub draining: bool,
    /// From a leader that has refused its last handover: the projections that still lacked a large entry.
    #[serde(default)]
    pub undrained: Option<Vec<Peer>>,
    /// How many replicas' disks it found empty or newly installed, if that prevents an election.
    #[serde(default)]
    pub blank_disks: usize,
    pub tree: Option<TreeStatus>,
    #[serde(default)]
    pub trim: TrimReport,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProjectionReport {
    pub sql: String,
    pub applied_position: Option<u64>,
    pub applied_hash: Option<String>,
    pub durable_position: Option<u64>,
    pub durable_hash: Option<String>,
    pub horizon: Option<u64>,
    /// The newest that it has applied, as of a moment ago.
    pub cluster_version: Option<u8>,
    /// How far recovery has got.
    pub replayed_position: Option<u64>,
    /// The age of the newest commit point that it has applied.
    pub staleness_ms: Option<u64>,
    /// Entries a second, when it has a backlog.
    pub apply_rate: Option<u64>,
    pub source: Option<Peer>,
    pub rebuild: Option<Rebuild>,
    /// Whether it sends its clients elsewhere, because it cannot answer in time and others can.
    pub sheds_clients: bool,
    /// Whether its folder keeps the files of an earlier store, which it could not compare with the log.
    #[serde(default)]
    pub has_store_aside: bool,
    /// Unfinished work in parts that goes by hidden keys, beside a primary key. Each is given by the
    /// position of its last part, since its name is a user's text and a report needs no login.
    #[serde(default)]
    pub stranded_work: Vec<u64>,
    /// Of its rows with its peers'.
    pub comparison: Option<Finding>,
    #[serde(default)]
    pub archives: Vec<ArchiveReport>,
    /// Whether it cannot say which archives there are, because it has just started or it caches.
    #[serde(default)]
    pub archives_unread: bool,
    #[serde(default)]
    pub cache: Option<CacheReport>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rebuild {
    pub donor: Peer,
    pub copied_bytes: u64,
    pub total_bytes: u64,
    pub seconds_left: Option<u64>,
}

impl Report {
    pub fn down(member: &Member, reason: String) -> Self {
        let role = match member.name {
            Peer::Log(_) => RoleReport::Log(LogReport::default()),
            _ => RoleReport::Projection(ProjectionReport {
                sql: member.address.to_string(),
                ..ProjectionReport::default()
            }),
        };
        Self {
            name: member.name,
            state: NodeState::Down,
            problem: Some(reason),
            role,
            process: None,
        }
    }

    pub fn log(&self) -> Option<&LogReport> {
        match &self.role {
            RoleReport::Log(log) => Some(log),
            RoleReport::Projection(_) => None,
        }
    }

    pub fn projection(&self) -> Option<&ProjectionReport> {
        match &self.role {
            RoleReport::Projection(projection) => Some(projection),
            RoleReport::Log(_) => None,
        }
    }

    pub fn is_serving(&self) -> bool {
        self.state == NodeState::Serving
    }
}
