//! A replica's account of itself, for operators and metrics.

use std::fmt;
use std::time::Duration;

use daybook_format::{Incarnation, LogId, Position, Term};
use serde::{Deserialize, Serialize};

use crate::ClientId;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub role: Role,
    pub term: Term,
    pub leader: Option<LogId>,
    pub incarnation: Option<Incarnation>,
    /// Whether it counts toward a majority and serves projections. If not, it is recovering.
    pub confirmed: bool,
    /// Its disk is blank, or is known to have lost entries that it has not yet got back.
    pub has_forgotten: bool,
    /// As [`crate::Account::has_dropped_end`], for the log alone.
    pub has_dropped_end: bool,
    pub commit: Position,
    pub durable: Position,
    pub last: Position,
    /// It leaves the entries up to here to the archives.
    pub floor: Position,
    pub sealed_segments: usize,
    pub open_segments: usize,
    pub feeds: usize,
    /// From the leader: the replicas that count, answer, can write and are near the commit point.
    pub sound: Vec<LogId>,
    /// From the leader: the replicas whose clocks are too far from a majority's to help date entries.
    pub wrong_clocks: Vec<LogId>,
    /// From the leader.
    pub drained: Drained,
    /// Whether a write has taken seconds, just now or lately.
    pub is_disk_slow: bool,
    pub measured: Measurements,
    /// What is wrong, each with the next move in its `Display`.
    pub troubles: Vec<Trouble>,
    pub counters: Counters,
}

impl Status {
    /// How many disks are blank, if that is why there is no leader. Otherwise zero.
    pub fn blank_disks(&self) -> usize {
        let count = |trouble: &Trouble| match trouble {
            Trouble::MajorityBlank { blank } => blank.len(),
            _ => 0,
        };
        self.troubles.iter().map(count).sum()
    }
}

/// How a planned handover's wait for large entries stands.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Drained {
    #[default]
    Idle,
    Waiting,
    /// The last one that was asked for took too long, and will not happen. These projections lacked
    /// a large entry. If there are none, a log replica did.
    Refused(Vec<ClientId>),
}

/// What it has measured of the other replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Measurements {
    /// What a commit would spend on the network if it led. `None` if it hears no quorum.
    pub quorum_round_trip: Option<Duration>,
    /// Whether that is clearly longer than another replica's, and than its own has been.
    pub is_slow: bool,
    /// How long its leader may be silent. `None` unless it follows one.
    pub election_timeout: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// It found damage as it started, and takes no part until a peer has supplied the entries.
    Mending,
    Follower,
    Candidate,
    Leader,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trouble {
    DiskFull,
    /// A write has been under way for seconds.
    DiskHung,
    /// Entries after this position cannot be read here.
    Damaged {
        after: Position,
    },
    /// There is no leader, and the replicas that answer are not a quorum.
    NoQuorum {
        confirmed: Vec<LogId>,
        unconfirmed: Vec<LogId>,
        silent: Vec<LogId>,
    },
    /// Most disks are empty, or new from their bundles, so acknowledged entries may be gone.
    MajorityBlank {
        blank: Vec<LogId>,
    },
    /// It leads, and no majority of the replicas' clocks agrees on the time.
    ClocksDisagree,
    /// It leads, and the last entry is dated this far in the future.
    DatedAhead {
        seconds: i64,
    },
    /// It takes no part, since this file is too damaged to open and may hold what no other disk has.
    Unopenable {
        file: String,
    },
}

impl fmt::Display for Trouble {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let list = |ids: &[LogId]| ids.iter().map(LogId::to_string).collect::<Vec<_>>().join(", ");
        match self {
            Self::DiskFull => write!(f, "the disk is full; free some space and writing resumes"),
            Self::DiskHung => {
                write!(f, "the disk has taken seconds over one write, and is not done")
            }
            Self::Damaged { after } => write!(
                f,
                "entries after position {after} are damaged and are being fetched from a peer; \
                 if this lasts, start the other replicas, check the disk and restart this one. \
                 Only entries that no disk can give need a backup"
            ),
            Self::NoQuorum { unconfirmed, silent, .. } if unconfirmed.is_empty() => {
                write!(f, "no majority answers; start or reconnect {}", list(silent))
            }
            Self::NoQuorum { unconfirmed, silent, .. } => write!(
                f,
                "{} cannot vouch for what was on disk, so electing a leader needs a majority \
                 without them, or every replica; start or reconnect {}, or see whether `daybook \
                 status` offers `daybook excuse`. If a disk is really lost, start its replica with \
                 an empty folder, but never do that for one that is only out of reach",
                list(unconfirmed),
                list(silent)
            ),
            Self::MajorityBlank { blank } => write!(
                f,
                "{} have empty or newly installed disks, so acknowledged writes may be lost and \
                 no leader will be elected; bring a disk back, or restore from a backup",
                list(blank)
            ),
            Self::Unopenable { file } => write!(
                f,
                "{file} is too damaged to open; start the other replicas, and it is set aside once a \
                 majority has the whole log without it. If none can, repair the file system. If the \
                 file is really lost, start this replica with an empty folder, but never do that for a \
                 fault that may pass"
            ),
            Self::ClocksDisagree => write!(
                f,
                "writes are refused, since no majority of the log replicas' clocks is known to agree"
            ),
            Self::DatedAhead { seconds } => write!(
                f,
                "the last entry is dated {seconds} s in the future, and new entries get its time \
                 until then"
            ),
        }
    }
}

/// Totals since this process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub elections_started: u64,
    /// Those of them that followed a leader's silence, and its slowness.
    pub elections_for_silence: u64,
    pub elections_for_slowness: u64,
    pub proposals_accepted: u64,
    pub rows_rebased: u64,
    pub refused_conflict: u64,
    pub refused_too_old: u64,
    pub refused_busy: u64,
    pub refused_malformed: u64,
    pub syncs: u64,
    pub segments_sealed: u64,
    pub segments_repaired: u64,
    pub scrub_passes: u64,
    /// What entries have waited, added together, while it led: for their batch to leave, and then
    /// for it to commit.
    pub in_draft: Duration,
    pub replicating: Duration,
}
