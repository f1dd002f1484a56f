//! Messages between nodes.
//!
//! Each pair of nodes keeps one connection for each [`Lane`]. Within a connection, messages
//! arrive in order. One that is sent with no connection, or into a full queue, is dropped: the
//! cores above expect that, and are told when a connection comes or goes.
//!
//! There are only tasks here, no threads. Any thread may send.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use daybook_format::protocol::LONGEST_WORK;
use daybook_format::{ClusterVersion, ProjectionId};
use daybook_lock::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use crate::handshake::{self, Connection, HandshakeError};
use crate::{Member, Membership, Peer};

mod channel;
mod dispatch;
mod outbox;

use channel::Kind;
pub use dispatch::Dispatch;
use outbox::Outbox;

/// When this many events wait for the driver, sockets are no longer read.
const EVENT_QUEUE: usize = 256;
const FIRST_RETRY: Duration = Duration::from_millis(10);
const LAST_RETRY: Duration = Duration::from_millis(150);
/// A refusal needs an operator, so asking again soon is pointless.
const REFUSED_RETRY: Duration = Duration::from_millis(500);

/// Work on fewer bytes than this is too brief to announce.
const LARGE_BYTES: usize = 4 << 20;
/// The slowest that a node is taken to copy, certify and hash an entry, in bytes a second.
const SLOWEST_WORK: f64 = (8 << 20) as f64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lane {
    /// Everything that someone is waiting for.
    Main,
    /// Old entries and files, which must not hold up a heartbeat.
    Bulk,
    /// One request for a receipt's signature, on a connection of its own that no network keeps.
    Cosign,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Event {
    /// `from` is proven by its certificate. [`crate::frame::decode`] reads the message.
    Message { from: Peer, message: Bytes },
    /// The peer is at work on a large entry, and its next sign of life may take up to this long.
    Busy(Peer, Duration),
    /// More has come of a message of this many bytes, which is taking a while.
    Arriving { from: Peer, lane: Lane, bytes: usize },
    /// The main lane has opened.
    Connected(Peer),
    /// The main lane has closed or fallen silent, or nothing listens at the peer's address.
    /// It follows the connection's last message.
    Disconnected(Peer),
}

impl Event {
    /// The size of its message.
    pub fn bytes(&self) -> usize {
        if let Self::Message { message, .. } = self { message.len() } else { 0 }
    }
}

/// Totals since the process started.
#[derive(Debug, Default)]
pub struct Traffic {
    pub sent_bytes: AtomicU64,
    pub received_bytes: AtomicU64,
    pub writes: AtomicU64,
    pub dropped_messages: AtomicU64,
    pub connections: AtomicU64,
}

#[derive(Clone)]
pub struct Network(Arc<Shared>);

struct Shared {
    membership: Arc<Membership>,
    events: mpsc::Sender<Event>,
    open: Mutex<BTreeMap<(Peer, Lane), Arc<Outbox>>>,
    /// What was agreed with each peer when it last connected.
    versions: Mutex<BTreeMap<Peer, ClusterVersion>>,
    /// Why each peer that answers was not connected to.
    refusals: Mutex<BTreeMap<Peer, String>>,
    traffic: Traffic,
    is_loopback: bool,
    /// When the last work that any node announced should be over.
    busy_until: Mutex<Option<Instant>>,
    /// The same for this node's own. Until then each connection renews the notice.
    working_until: Mutex<Option<Instant>>,
}

impl Shared {
    fn note_work(&self, limit: Duration) {
        let mut until = self.busy_until.lock();
        *until = (*until).max(Some(Instant::now() + limit));
    }
}

impl Shared {
    fn announce_silence(&self, limit: Duration) {
        self.open.lock().values().for_each(|outbox| _ = outbox.push(Kind::Busy, &limit));
    }
}

impl Network {
    /// Starts dialling, on the current runtime. The caller listens, and calls [`Self::serve`].
    pub fn start(membership: Arc<Membership>) -> (Self, mpsc::Receiver<Event>) {
        let (events, receiver) = mpsc::channel(EVENT_QUEUE);
        let (open, versions, refusals, traffic, busy_until, working_until) = Default::default();
        let is_loopback = membership.roster().node.iter().all(|it| it.address.is_loopback());
        let shared = Shared {
            membership,
            events,
            open,
            versions,
            refusals,
            traffic,
            is_loopback,
            busy_until,
            working_until,
        };
        let network = Self(Arc::new(shared));
        tokio::spawn(network.clone().follow_roster());
        (network, receiver)
    }

    /// Queues a message for its connection's task. All that are queued when the caller next yields
    /// leave in one write. A [`Dispatch`] is quicker for one that somebody waits for.
    pub fn send(&self, to: Peer, lane: Lane, message: &impl Serialize) {
        self.with_outbox(to, lane, |outbox| outbox.push(Kind::Message, message));
    }

    /// Counts a dropped message unless there is a connection, and `push` finds room.
    fn with_outbox(&self, to: Peer, lane: Lane, push: impl FnOnce(Arc<Outbox>) -> bool) {
        let outbox = self.0.open.lock().get(&(to, lane)).cloned();
        if !outbox.is_some_and(push) {
            self.0.traffic.dropped_messages.fetch_add(1, Relaxed);
        }
    }

    /// Whether the whole cluster is on this machine, where compressing costs more than sending.
    pub fn is_loopback(&self) -> bool {
        self.0.is_loopback
    }

    /// Call it before working on `bytes` at one go. If they are many, it tells every peer not to
    /// take the coming silence for a failure, and returns true once that has had time to leave.
    pub async fn announce_work(&self, bytes: usize) -> bool {
        let Some(limit) = Self::time_for_work(bytes) else { return false };
        self.announce_silence(limit);
        tokio::time::sleep(Duration::from_millis(1)).await;
        true
    }

    /// How long work on `bytes` may take, if they are enough to announce.
    pub fn time_for_work(bytes: usize) -> Option<Duration> {
        (bytes >= LARGE_BYTES).then(|| Duration::from_secs_f64(bytes as f64 / SLOWEST_WORK))
    }

    /// Tells every peer that this node's next message may take up to `limit`.
    pub fn announce_silence(&self, limit: Duration) {
        self.0.note_work(limit);
        let mut until = self.0.working_until.lock();
        *until = (*until).max(Some(Instant::now() + limit));
        drop(until);
        self.0.announce_silence(limit);
    }

    /// Zero while this node or a peer may still be doing work that it announced.
    pub fn time_since_large_entry(&self) -> Duration {
        self.0.busy_until.lock().map_or(Duration::MAX, |until| until.elapsed())
    }

    /// Carries messages over a connection until it fails, or a newer one replaces it.
    pub async fn serve(&self, connection: Connection) {
        let (peer, lane) = (connection.peer, connection.lane);
        let outbox = Arc::new(Outbox::default());
        self.0.versions.lock().insert(peer, connection.version);
        let older = self.0.open.lock().insert((peer, lane), outbox.clone());
        self.0.traffic.connections.fetch_add(1, Relaxed);
        self.0.refusals.lock().remove(&peer);
        if let Some(older) = older {
            older.closed.notify_one();
            self.announce(lane, Event::Disconnected(peer)).await;
        }
        tracing::debug!(%peer, ?lane, "connected");
        self.announce(lane, Event::Connected(peer)).await;

        let reason = channel::run(&self.0, connection, &outbox).await;
        let is_this = |_: &_, open: &mut _| Arc::ptr_eq(open, &outbox);
        if self.0.open.lock().extract_if(.., is_this).count() > 0 {
            if lane == Lane::Main {
                tracing::info!(%peer, %reason, "lost a connection");
            }
            self.announce(lane, Event::Disconnected(peer)).await;
        }
    }

    /// The peers whose main lane is open, and has not fallen silent.
    pub fn connected(&self) -> Vec<Peer> {
        let open = self.0.open.lock();
        let live = open
            .iter()
            .filter(|((_, lane), it)| *lane == Lane::Main && !it.is_silent.load(Relaxed));
        live.map(|((peer, _), _)| *peer).collect()
    }

    pub fn connected_projections(&self) -> Vec<ProjectionId> {
        let id = |peer| if let Peer::Projection(id) = peer { Some(id) } else { None };
        self.connected().into_iter().filter_map(id).collect()
    }

    /// Those of them that do not cache, and so have a store of their own making.
    pub fn connected_full_projections(&self) -> Vec<ProjectionId> {
        let roster = self.0.membership.roster();
        self.connected_projections().into_iter().filter(|&id| !roster.caches(id)).collect()
    }

    /// Whether that peer's build supported this version when it last connected.
    pub fn supports(&self, peer: Peer, version: ClusterVersion) -> bool {
        self.0.versions.lock().get(&peer).is_some_and(|agreed| *agreed >= version)
    }

    /// The newest version that every member supports, if all of them are connected.
    pub fn common_version(&self) -> Option<ClusterVersion> {
        let (connected, membership) = (self.connected(), &self.0.membership);
        let (versions, roster) = (self.0.versions.lock(), membership.roster());
        let mut others = roster.node.iter().map(|it| it.name).filter(|it| *it != membership.me());
        others.try_fold(ClusterVersion::NEWEST, |common, peer| {
            connected.contains(&peer).then(|| common.min(versions[&peer]))
        })
    }

    /// Peers that answer but cannot be connected to, each with the reason.
    pub fn refusals(&self) -> BTreeMap<Peer, String> {
        self.0.refusals.lock().clone()
    }

    pub fn traffic(&self) -> &Traffic {
        &self.0.traffic
    }

    async fn announce(&self, lane: Lane, event: Event) {
        if lane == Lane::Main {
            // The driver is gone only while the process stops.
            _ = self.0.events.send(event).await;
        }
    }

    /// Keeps dialling exactly the roster's lesser members.
    async fn follow_roster(self) {
        let mut rosters = self.0.membership.watch_roster();
        let mut dialled = BTreeSet::new();
        loop {
            let roster = rosters.borrow_and_update().clone();
            for &Member { name, .. } in &roster.node {
                if name < self.0.membership.me() && dialled.insert(name) {
                    tokio::spawn(self.clone().dial(name, Lane::Main));
                    tokio::spawn(self.clone().dial(name, Lane::Bulk));
                }
            }
            if rosters.changed().await.is_err() {
                return;
            }
        }
    }

    /// Ends when `peer` leaves the roster. A name that has left never returns.
    async fn dial(self, peer: Peer, lane: Lane) {
        let mut retry = FIRST_RETRY;
        while self.0.membership.roster().member(peer).is_some() {
            match handshake::dial(&self.0.membership, peer, lane).await {
                Ok(connection) => {
                    self.serve(connection).await;
                    retry = FIRST_RETRY;
                }
                Err(HandshakeError::Unreachable(error)) => {
                    if error.kind() == std::io::ErrorKind::ConnectionRefused {
                        self.announce(lane, Event::Disconnected(peer)).await;
                    }
                    self.0.refusals.lock().remove(&peer);
                    // Slowly, since a peer that is restarting is back in a few tenths of a second.
                    retry = LAST_RETRY.min(retry + retry / 8);
                }
                Err(refusal) => {
                    let reason = refusal.to_string();
                    if self.0.refusals.lock().insert(peer, reason.clone()) != Some(reason) {
                        tracing::warn!(%peer, reason = %refusal, "cannot connect");
                    }
                    retry = REFUSED_RETRY;
                }
            }
            tokio::time::sleep(retry).await;
        }
        self.0.refusals.lock().remove(&peer);
    }
}
