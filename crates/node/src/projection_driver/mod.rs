//! Drives a projection.
//!
//! The core's steps are a task on the thread that has the links, so a message and the step that it
//! causes need one wake-up between them. Whatever touches files is in [`workers`].

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::mpsc::SyncSender;
use std::time::Duration;

use daybook_cluster::{
    Address, Dispatch, Event, KeyFile, Lane, Membership, Network, Peer, Settings, frame,
};
use daybook_disk::Disk;
use daybook_format::protocol::{FromLog, ToLog};
use daybook_format::{ClusterVersion, LogId, ProjectionId, Time};
use daybook_projection::{
    Config, Effect, Host, Input, LackOfRoom, PeerInput, PeerMessage, Projection, ReadAt, State,
    TICK,
};
use daybook_proof::{Name, NoteKey};
use daybook_session::Engine;
use daybook_store::{Caching, Options, Store, StoreError};
use daybook_wire::Server;
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;
use tokio::sync::{Notify, mpsc};
use tokio::time::{MissedTickBehavior, interval, timeout};

use crate::archiver::{Archiver, Surroundings};
use crate::caching::{Cache, Lending};
use crate::client_threads::ClientThreads;
use crate::descriptors::{Descriptors, Slot};
use crate::driver::{Condition, Driver};
use crate::memory_plan::MemoryPlan;
use crate::report::{NodeState, ProjectionReport, Rebuild, RoleReport};
use crate::{NodeError, clock};

mod applier;
mod budget;
mod certificate;
mod comparison;
mod pace;
mod shedding;
mod stranded;
mod timekeeper;
mod witnesses;
mod workers;

use applier::Applier;
pub(crate) use budget::Work;
use certificate::ShownCertificate;
use comparison::Comparison;
use pace::Pace;
use shedding::Shedding;
use timekeeper::Timekeeper;
pub(crate) use workers::StoreHealth;

/// How long a stopping projection waits for its clients' transactions.
const DRAIN_LIMIT: Duration = Duration::from_secs(5);
/// Then for the sessions that it has ended, and for its records of reads. With the drain, these stay
/// within the time that the operator's command waits.
const ENDING_LIMIT: Duration = Duration::from_millis(500);
const RECORDS_LIMIT: Duration = Duration::from_secs(3);
/// A stream that stays open costs only a recovery.
const SEALING_LIMIT: Duration = Duration::from_millis(250);

pub(crate) struct ProjectionHandle {
    pub projection: Projection,
    pub engine: Engine,
    pub server: Server,
    pub certificate: Arc<ShownCertificate>,
    pub health: Arc<StoreHealth>,
    pub comparison: Comparison,
    pub pace: Arc<Pace>,
    pub shedding: Shedding,
    pub archiver: Archiver,
    pub cache: Option<Cache>,
    threads: Arc<ClientThreads>,
    stranded: stranded::StrandedWork,
}

struct Waker(Notify, Arc<Membership>);

impl Host for Waker {
    fn now(&self) -> Time {
        clock::time()
    }

    fn wake(&self) {
        self.0.notify_one();
    }

    fn cluster_version(&self) -> ClusterVersion {
        self.1.version()
    }

    fn step_aside(&self, work: &mut dyn FnMut()) {
        crate::folder::step_aside(work);
    }
}

impl ProjectionHandle {
    pub fn start(
        id: ProjectionId,
        membership: &Arc<Membership>,
        disk: Arc<dyn Disk>,
        memory: Option<(Arc<dyn Disk>, u32)>,
        most_threads: usize,
        network: &Network,
        events: mpsc::Receiver<Event>,
    ) -> Result<(Self, Driver), NodeError> {
        let (settings, roster) = (&membership.first_config().settings, membership.roster());
        let cluster_key = membership.home().secret(membership.me(), KeyFile::Cluster)?;
        let health = Arc::new(StoreHealth::default());
        let (lending, questions) = Lending::new(network);
        let cache = Cache::new(membership, &lending)?;
        let caching = cache.as_ref().map(Cache::for_store);
        let store =
            open_store(disk.clone(), settings, caching, &health).map_err(NodeError::Store)?;
        let logs = roster.logs().count() as u8;
        let config = Config {
            own_freshness: Duration::from_millis(settings.stale_after_ms),
            ..Config::new(id, logs, roster.projections().collect(), rand::random())
        };
        let waker = Arc::new(Waker(Notify::new(), membership.clone()));
        let projection = Projection::new(config, store, waker.clone());
        // It cannot tell how long ago that was.
        if roster.retired_projections() > 0 {
            projection.note_revoked_peer();
        }

        let pace = Arc::new(Pace::new(projection.store().clone(), settings.compare_percent));
        let comparison = Comparison::start(&projection, disk.clone(), network, pace.clone());

        let signing = membership.home().secret(membership.me(), KeyFile::Signing)?.expose();
        let receipt_key =
            Some(NoteKey::new(Name::of_projection(membership.cluster(), id), signing));
        let options = daybook_session::Options {
            receipt_key,
            name: membership.me().to_string(),
            projections: roster.projections().map(|id| Peer::Projection(id).to_string()).collect(),
            disk: Some(disk.clone()),
            memory_id: memory.as_ref().map_or_else(rand::random, |(_, id)| *id),
            memory: memory.map(|(folder, _)| folder),
            witnesses: Some(Arc::new(witnesses::Link { network: network.clone(), logs })),
            before_sync: if network.is_loopback() { pace::wait_for_neighbours } else { || {} },
            // A boot that cannot be named must not pass for the last one.
            boot: crate::marker::boot().map_or_else(|_| rand::random(), |boot| boot as u64) | 1,
            ..session_options(settings)
        };
        let engine = Engine::new(projection.clone(), cluster_key.expose(), options);
        let (certificate, server) = ShownCertificate::start(membership, &engine)?;
        tokio::spawn(engine.clone().housekeep());
        tokio::spawn(account_for_removed(engine.clone(), projection.clone(), membership.clone()));

        let shedding = Shedding::start(&projection, &server, disk, membership, network);
        let peers = workers::start(&projection, network, membership, &health, &pace);
        lending.start(&projection, questions);
        let driver = ProjectionDriver {
            projection: projection.clone(),
            engine: engine.clone(),
            network: network.clone(),
            applier: Applier::start(&projection, &engine, network, waker.clone()),
            peers,
            comparison: comparison.clone(),
            pace: pace.clone(),
            shedding: shedding.clone(),
            lending,
        };
        // A cache only reads the archives.
        let archiver = match &cache {
            Some(cache) => {
                cache.start(&projection, membership.cluster(), network);
                Archiver::default()
            }
            None => Archiver::start(Surroundings::new(&projection, membership, network))?,
        };
        let stranded = stranded::StrandedWork::default();
        if cache.is_none() {
            tokio::spawn(stranded.clone().follow(engine.clone()));
        }
        let threads = ClientThreads::start(most_threads)?;
        Ok((
            Self {
                projection,
                engine,
                server,
                certificate,
                health,
                comparison,
                pace,
                shedding,
                archiver,
                cache,
                threads,
                stranded,
            },
            tokio::spawn(driver.run(events, waker)),
        ))
    }

    pub fn serve_sql(&self, socket: TcpStream, slot: Slot) {
        self.threads.serve(self.server.clone(), socket, slot);
    }

    pub fn condition(&self, address: &Address) -> Condition {
        let status = self.projection.status();
        let obstacle = || status.lack_of_room.map(Self::describe).or_else(|| self.health.problem());
        let (state, problem) = match &status.state {
            State::Serving if status.is_cut_off => (NodeState::Unavailable, obstacle()),
            State::Serving if self.engine.is_upgraded() => {
                (NodeState::Serving, self.health.problem())
            }
            State::Serving | State::Recovering => (NodeState::Recovering, obstacle()),
            State::Failed(failure) => (NodeState::Failed, Some(failure.to_string())),
        };
        let role = RoleReport::Projection(ProjectionReport {
            sql: address.to_string(),
            applied_position: status.applied.map(|tip| tip.position.get()),
            applied_hash: status.applied.map(|tip| tip.hash.to_string()),
            durable_position: status.durable.map(|tip| tip.position.get()),
            durable_hash: status.durable.map(|tip| tip.hash.to_string()),
            horizon: Some(status.horizon.get()),
            cluster_version: self.engine.last_seen_version().map(|it| it.0),
            replayed_position: Some(status.replayed.get()),
            staleness_ms: status.staleness.map(|age| age.as_millis() as u64),
            apply_rate: Some(status.apply_rate),
            source: Some(Peer::Log(status.source)),
            comparison: self.cache.is_none().then(|| self.comparison.progress().finding),
            cache: self.cache.as_ref().map(|it| it.report(self.projection.store())),
            archives_unread: !self.archiver.has_read_settings(),
            archives: self.archiver.reports(),
            sheds_clients: self.shedding.strain().is_shedding,
            stranded_work: self.stranded.names(),
            has_store_aside: self.projection.store().has_files_aside(),
            rebuild: status.rebuild.map(|copy| Rebuild {
                donor: Peer::Projection(copy.donor),
                copied_bytes: copy.copied_bytes,
                total_bytes: copy.total_bytes,
                seconds_left: copy.time_left.map(|left| left.as_secs()),
            }),
        });
        Condition { state, problem, role }
    }

    fn describe(lack: LackOfRoom) -> String {
        format!(
            "its disk is too small: a copy of a peer's store needs {} MiB, and there is room for \
             {} MiB; enlarge the disk or free space on it, and it goes on by itself",
            lack.needed_bytes.div_ceil(1 << 20),
            lack.room_bytes >> 20
        )
    }

    /// Refuses new clients, lets the present ones finish their transactions, and ends the rest.
    async fn end_sessions(&self) {
        if timeout(DRAIN_LIMIT, self.server.drain()).await.is_err() {
            tracing::warn!("some clients were still busy");
            self.engine.terminate_all();
            _ = timeout(ENDING_LIMIT, self.server.drain()).await;
        }
    }

    /// Ends its sessions, and saves the records of their reads.
    pub async fn drain(&self) {
        self.end_sessions().await;
        let read_log = self.engine.read_log();
        let saved = async { tokio::join!(read_log.close(), read_log.flush()) };
        if timeout(RECORDS_LIMIT, saved).await.is_err() {
            let bytes = read_log.waiting_bytes();
            tracing::warn!(bytes, "the log is away, so records of reads wait in the data folder");
        }
        _ = timeout(SEALING_LIMIT, read_log.close_streams()).await;
    }

    /// Returns whether the log now has the record of every strict read that had been answered.
    pub async fn commit_witnessed(&self) -> bool {
        let committed = async {
            let fresh = self.projection.read(ReadAt::Fresh, RECORDS_LIMIT).await.ok()?;
            self.engine.read_log().commit_witnessed(&self.projection, &fresh).await.ok()
        };
        matches!(timeout(RECORDS_LIMIT, committed).await, Ok(Some(_)))
    }

    /// Ends its sessions for good. Returns whether the log now has every record of their reads.
    pub async fn leave(&self) -> bool {
        self.end_sessions().await;
        let given_up = self.engine.read_log().give_up_custody(&self.projection);
        timeout(RECORDS_LIMIT, given_up).await.is_ok()
    }
}

/// A removed projection never starts again, so the others must say if it took records with it.
async fn account_for_removed(engine: Engine, projection: Projection, membership: Arc<Membership>) {
    let (mut rosters, mut settled) = (membership.watch_roster(), BTreeSet::new());
    rosters.mark_changed();
    while rosters.changed().await.is_ok() {
        let roster = membership.roster();
        if roster.member(membership.me()).is_none() {
            return engine.read_log().end_custody();
        }
        for name in roster.retired.iter().map(|member| member.name) {
            if !name.is_log() && roster.member(name).is_none() && settled.insert(name) {
                engine.read_log().wait_for_custody().await;
                engine.read_log().account_for(&projection, &name.to_string()).await;
            }
        }
    }
}

/// The log is the truth, so a store that cannot be read is set aside and filled again.
fn open_store(
    disk: Arc<dyn Disk>,
    settings: &Settings,
    caching: Option<Caching>,
    health: &StoreHealth,
) -> Result<Store, StoreError> {
    let usual = Options::default();
    let whole = usual.tail_bytes + usual.filter_bytes + usual.cache_bytes;
    let store_mib = MemoryPlan::of_process(settings).store_mib;
    let share = |bytes: usize| (bytes >> 20) * (store_mib << 20) / (whole >> 20);
    let tail_bytes = share(usual.tail_bytes).min(Options::MAX_PIECE_BYTES);
    let options = Options {
        max_open_files: Descriptors::of_process().store_files,
        tail_bytes,
        borrowed_tail_bytes: tail_bytes,
        filter_bytes: share(usual.filter_bytes),
        cache_bytes: share(usual.cache_bytes + usual.tail_bytes) - tail_bytes,
        // Every projection gets the same entries. With one interval, all would flush and merge at once.
        flush_interval: usual.flush_interval.mul_f64(rand::random_range(0.8..1.0)),
        ..usual
    };
    match Store::open_as(disk.clone(), options.clone(), caching.clone()) {
        Err(damage @ StoreError::Damaged { .. }) => {
            health.note("open", Some(&damage));
            health.note("open", None);
            Store::set_aside(&*disk)?;
            Store::open_as(disk, options, caching)
        }
        opened => opened,
    }
}

fn session_options(settings: &Settings) -> daybook_session::Options {
    let max_connections = settings.max_connections.min(Descriptors::of_process().sessions);
    if max_connections < settings.max_connections {
        tracing::warn!(max_connections, "the limit on open files allows only this many sessions");
    }
    let plan = MemoryPlan::of_process(settings);
    if plan != MemoryPlan::wanted(settings) {
        let MemoryPlan { store_mib, query_mib, sessions_mib } = plan;
        tracing::warn!(
            store_mib,
            query_mib,
            sessions_mib,
            "the container's limit allows only this much memory"
        );
    }
    let mut options = daybook_session::Options { max_connections, ..plan.session_options() };
    options.database_name = settings.database_name.as_ref().map(ToString::to_string);
    options.scratch.bytes = settings.query_disk_mib << 20;
    options.scratch.files = Descriptors::of_process().spill_files;
    options.read_window_bytes = settings.read_window_mib << 20;
    options.limits.time = Duration::from_secs(settings.query_limit_seconds);
    options
}

struct ProjectionDriver {
    projection: Projection,
    engine: Engine,
    network: Network,
    applier: Applier,
    peers: SyncSender<PeerInput>,
    comparison: Comparison,
    pace: Arc<Pace>,
    shedding: Shedding,
    lending: Lending,
}

impl ProjectionDriver {
    async fn run(
        self,
        mut events: mpsc::Receiver<Event>,
        waker: Arc<Waker>,
    ) -> Result<Infallible, NodeError> {
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut effects = Vec::new();
        let mut told = (State::Recovering, None);
        let projection = self.projection.clone();
        let timekeeper = Timekeeper::start(move || projection.end_overdue_waits());
        loop {
            tokio::select! {
                Some(event) = events.recv() => {
                    self.network.announce_work(event.bytes()).await;
                    if let Some(event) = self.applier.offer_packed(event).await
                        && let Some(input) = self.hear(event)
                    {
                        self.step(input, &mut effects).await;
                    }
                }
                () = waker.0.notified() => {
                    // Clients that are ready to run go first, so that one write carries them all.
                    tokio::task::yield_now().await;
                    self.projection.flush(&mut effects);
                }
                _ = ticks.tick() => {
                    timekeeper.note_tick();
                    if self.applier.offer_tick() {
                        self.projection.keep_time(&mut effects);
                    } else {
                        self.projection.step(Input::Tick, &mut effects);
                    }
                    self.review(&mut told);
                }
            }
            send(&self.network, &mut effects);
        }
    }

    async fn step(&self, input: Input, effects: &mut Vec<Effect>) {
        if let Some(input) = self.applier.offer(input).await {
            self.projection.step(input, effects);
        }
    }

    /// Passes on a message from another projection, and returns what is for the core.
    fn hear(&self, event: Event) -> Option<Input> {
        match event {
            Event::Message { from: Peer::Log(from), message } => {
                from_log(&self.engine, from, &message)
            }
            Event::Message { from: sender @ Peer::Projection(from), message } => {
                match decode(sender, &message)? {
                    PeerMessage::Compare(message) => self.comparison.hear(from, &message),
                    PeerMessage::AskStrain => self.shedding.answer(from),
                    PeerMessage::Strain(strain) => self.shedding.hear(from, strain),
                    PeerMessage::Borrow { ask, wanted } => {
                        self.lending.hear_question(from, ask, wanted)
                    }
                    PeerMessage::Lent { ask, bytes } => self.lending.hear_answer(from, ask, bytes),
                    message => _ = self.peers.try_send(PeerInput::FromPeer(from, message)),
                }
                None
            }
            Event::Busy(Peer::Log(log), limit) => Some(Input::LogBusy(log, limit)),
            Event::Arriving { from: Peer::Log(log), lane, bytes } => {
                Input::arriving(log, lane == Lane::Bulk, bytes)
            }
            Event::Connected(Peer::Log(log)) => Some(Input::LogConnected(log)),
            Event::Disconnected(Peer::Log(log)) => Some(Input::LogDisconnected(log)),
            _ => None,
        }
    }

    fn review(&self, (told, source): &mut (State, Option<LogId>)) {
        let status = self.projection.status();
        self.pace.note_pending_writes(status.pending_writes);
        if source.replace(status.source) != Some(status.source) {
            tracing::info!(source = %status.source, "following");
        }
        if status.state != *told {
            let position = status.replayed.get();
            match &status.state {
                State::Recovering => tracing::warn!(position, "recovering"),
                State::Serving => tracing::info!(position, "serving"),
                State::Failed(failure) => tracing::error!(position, %failure, "failed"),
            }
            *told = status.state;
        }
    }
}

/// Passes on a witness's message, and returns what is for the core.
fn from_log(engine: &Engine, from: LogId, message: &[u8]) -> Option<Input> {
    match decode(Peer::Log(from), message)? {
        FromLog::Witness(message) => {
            engine.read_log().hear(from, message);
            None
        }
        message => Some(Input::FromLog(from, message)),
    }
}

fn decode<T: DeserializeOwned>(from: Peer, message: &[u8]) -> Option<T> {
    let warn = |error: &_| tracing::warn!(%from, %error, "dropped a bad message");
    frame::decode(message).inspect_err(warn).ok()
}

pub(crate) fn send(network: &Network, effects: &mut Vec<Effect>) {
    let mut dispatch = Dispatch::new(network);
    for mut effect in effects.drain(..) {
        if let Effect::ToLog(_, ToLog::Propose { proposals, .. }) = &mut effect {
            if network.is_loopback() {
                proposals.leave_plain();
            }
            if let Some(limit) = Network::time_for_work(proposals.len_bytes()) {
                network.announce_silence(limit);
            }
        }
        match effect {
            Effect::ToLog(to, message)
                if message.needs().is_some_and(|it| !network.supports(Peer::Log(to), it)) => {}
            Effect::ToLog(to, ToLog::SendAhead { link, mut part }) => {
                if network.is_loopback() {
                    part.bytes.leave_plain();
                }
                network.send(Peer::Log(to), Lane::Bulk, &ToLog::SendAhead { link, part })
            }
            Effect::ToLog(to, message) => dispatch.send(Peer::Log(to), Lane::Main, &message),
            Effect::ToPeer(to, message) => {
                let lane = if message.piece().is_some() { Lane::Bulk } else { Lane::Main };
                network.send(Peer::Projection(to), lane, &message);
            }
        }
    }
}
