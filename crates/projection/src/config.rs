//! What a projection is told, and what it asks of the process around it.

use std::time::Duration;

use daybook_format::{ClusterVersion, ProjectionId, Time};

/// How often the driver passes [`crate::Input::Tick`] and [`crate::PeerInput::Tick`].
pub const TICK: Duration = Duration::from_millis(10);

#[derive(Clone, Debug)]
pub struct Config {
    pub id: ProjectionId,
    /// How many log replicas there are.
    pub logs: u8,
    /// Every projection of the cluster. It may include this one.
    pub peers: Vec<ProjectionId>,
    /// Drawn at random each time that the process starts.
    pub process: u64,
    /// How long after asking for a commit point, and applying it, local reads may go on.
    /// The same on every projection.
    pub freshness: Duration,
    /// Shortens this projection's own answering, and not its waits for the others.
    pub own_freshness: Duration,
    pub feed_from: FeedFrom,
    /// Progress is reported to the source after this many bytes. Keep it well below the
    /// log's feed window.
    pub report_bytes: usize,
    /// A proposal with a body this long goes ahead of its turn, in parts.
    pub long_proposal_bytes: usize,
    /// The size of the first parts of that, and of a long entry.
    pub least_part_bytes: usize,
    /// How long copying a peer and replaying the log both run, before the slower is given up.
    pub copy_trial: Duration,
    /// The least backlog, in entries, at which copying a peer is weighed against replaying.
    pub rebuild_backlog: u64,
}

impl Config {
    /// The `freshness` of every real node.
    pub const FRESHNESS: Duration = Duration::from_secs(10);

    pub fn new(id: ProjectionId, logs: u8, peers: Vec<ProjectionId>, process: u64) -> Self {
        Self {
            id,
            logs,
            peers,
            process,
            freshness: Self::FRESHNESS,
            own_freshness: Duration::MAX,
            feed_from: FeedFrom::Followers,
            report_bytes: 256 << 10,
            long_proposal_bytes: 2 << 20,
            least_part_bytes: 2 << 10,
            copy_trial: Duration::from_millis(300),
            rebuild_backlog: 1_000_000,
        }
    }
}

/// Which log replicas a projection prefers as its source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FeedFrom {
    /// Spares the leader's network, at the price of one more hop.
    Followers,
    /// Off by default, since it gains nothing: the hop that it saves did not show, and the write
    /// median rose from 1.34 to 1.45 ms at 25,000 a second. Turn it on only to test that path, as
    /// the simulator does. See "Fed by followers, or by the leader" in `journal/write-path.md`.
    Leader,
}

/// The process around a projection. Clients call it from their own threads.
pub trait Host: Send + Sync {
    /// The monotonic clock. It is read for each request, because a process may have been
    /// paused since its last tick.
    fn now(&self) -> Time;

    /// A client has left work: call [`crate::Projection::flush`] soon. Must not block, and
    /// must not call the projection itself.
    fn wake(&self);

    /// The newest that the cluster is known to have reached. It decides what may be said to the log.
    fn cluster_version(&self) -> ClusterVersion {
        ClusterVersion::NEWEST
    }

    /// Runs work that may take long, without holding up the thread's other clients.
    fn step_aside(&self, work: &mut dyn FnMut()) {
        work();
    }
}

/// When a committed transaction's client is told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ack {
    /// Once this projection has applied the entry, so that its newest view has it.
    OnApply,
    /// As soon as the leader says so, which is a hop sooner and waits for no one follower.
    OnNotice,
    /// The same, and the proposal waits for no others to travel with. Many may be waiting for it.
    Urgently,
}
