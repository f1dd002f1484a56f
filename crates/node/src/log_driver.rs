//! Drives a log replica.
//!
//! The core runs on the thread that reads and writes the sockets. Each of its disk lanes has
//! threads of its own, so a sync runs beside the sends and never behind a read.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, mpsc as blocking};
use std::time::Duration;

use daybook_cluster::{Event, KeyFile, Lane, Membership, Network, Peer, frame};
use daybook_disk::Disk;
use daybook_format::protocol::{Answer, FromLog, Query, ToLog};
use daybook_format::{LogId, ProjectionId};
use daybook_lock::Mutex;
use daybook_log::{
    ClientId, Config, Effect, Input, Job, Lane as DiskLane, Replica, Role, Status, TICK, Trouble,
};
use daybook_proof::{Name, NoteKey};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use crate::marker::MarkerPlace;
use crate::node::{Condition, Driver};
use crate::pacer::Pacer;
use crate::process::{Priority, spawn_worker};
use crate::prover::{Prover, TreeGauges};
use crate::remote_log::RemoteLog;
use crate::report::{LogReport, NodeState, RoleReport};
use crate::{NodeError, clock};

/// Projections are clients under their own numbers, which are all below this.
const OPERATOR: ClientId = ClientId(1 << 32);
const EVENTS_PER_STEP: usize = 256;
const READ_THREADS: usize = 4;
const HAND_OVER_LIMIT: Duration = Duration::from_secs(1);
const QUERY_LIMIT: Duration = Duration::from_secs(5);

/// From this process to the core. Each job and each operator's connection has at most one out.
enum Local {
    Input(Input),
    Query(Query, oneshot::Sender<Answer>),
    /// One of the tree's answers.
    Effect(Effect),
}

async fn ask(local: mpsc::UnboundedSender<Local>, query: Query) -> Option<Answer> {
    let (reply, answer) = oneshot::channel();
    local.send(Local::Query(query, reply)).ok()?;
    timeout(QUERY_LIMIT, answer).await.ok()?.ok()
}

pub(crate) struct LogHandle {
    /// Locked by the driver's own thread only, so never contended.
    replica: Arc<Mutex<Replica>>,
    local: mpsc::UnboundedSender<Local>,
    keeps_marker: bool,
    pub tree: Arc<TreeGauges>,
}

impl LogHandle {
    pub fn start(
        id: LogId,
        membership: &Membership,
        disk: Arc<dyn Disk>,
        marker: MarkerPlace,
        network: &Network,
        events: mpsc::Receiver<Event>,
    ) -> Result<(Self, Driver), NodeError> {
        let replicas = membership.roster().logs().count();
        let config = Config::new(membership.cluster(), id, replicas, marker.boot, rand::random());
        let config = Config { salt_key: rand::random(), ..config };
        let replica = Replica::open(config, disk.clone(), marker.disk, clock::now());
        let replica = Arc::new(Mutex::new(replica.map_err(NodeError::Log)?));
        let (local, locals) = mpsc::unbounded_channel();
        let prover = start_prover(membership, disk, &local)?;
        let tree = prover.gauges.clone();
        let driver = LogDriver {
            prover,
            replica: replica.clone(),
            network: network.clone(),
            writes: workers("write", 1, Priority::Normal, &local),
            reads: workers("read", READ_THREADS, Priority::Normal, &local),
            chores: workers("seal", 1, Priority::Background, &local),
            queries: BTreeMap::new(),
            last_ask: 0,
            large_until: Instant::now(),
            owes_excuse: false,
        };
        let handle = Self { replica, local, keeps_marker: marker.lasting, tree };
        Ok((handle, tokio::spawn(driver.run(events, locals))))
    }

    pub fn status(&self) -> Status {
        self.replica.lock().status()
    }

    pub fn condition(&self) -> Condition {
        let status = self.status();
        let serving = status.confirmed && status.role != Role::Mending;
        // `status` works out the rest from all the replicas' reports.
        let own =
            |trouble: &&Trouble| matches!(trouble, Trouble::DiskFull | Trouble::Damaged { .. });
        Condition {
            state: if serving { NodeState::Serving } else { NodeState::Recovering },
            problem: status.troubles.iter().find(own).map(Trouble::to_string),
            role: RoleReport::Log(LogReport {
                leader: status.role == Role::Leader,
                commit_position: Some(status.commit.get()),
                last_position: Some(status.last.get()),
                term: Some(status.term.0),
                confirmed: status.confirmed,
                keeps_marker: self.keeps_marker,
                tree: Some(self.tree.status()),
            }),
        }
    }

    pub async fn query(&self, query: Query) -> Option<Answer> {
        ask(self.local.clone(), query).await
    }

    pub fn hand_over_to(&self, heir: LogId) {
        _ = self.local.send(Local::Input(Input::HandOverTo(heir)));
    }

    /// Passes the leadership on, if this replica has it and another can take it.
    pub async fn hand_over(&self) {
        _ = self.local.send(Local::Input(Input::HandOver));
        let deadline = Instant::now() + HAND_OVER_LIMIT;
        while !self.replica.lock().can_stop() && Instant::now() < deadline {
            sleep(Duration::from_millis(1)).await;
        }
        // The last messages are written when their connections' tasks next run.
        sleep(Duration::from_millis(1)).await;
    }
}

fn start_prover(
    membership: &Membership,
    disk: Arc<dyn Disk>,
    local: &mpsc::UnboundedSender<Local>,
) -> Result<Prover, NodeError> {
    let secret = membership.home().secret(membership.me(), KeyFile::Checkpoint)?;
    let key = NoteKey::new(Name::of_log(membership.cluster()), secret.expose());
    let (asks, replies) = (local.clone(), local.clone());
    let log = RemoteLog::new(move |query| ask(asks.clone(), query));
    let replicas = membership.roster().logs().count();
    Ok(Prover::start(disk, (key, replicas), log, move |effect| {
        _ = replies.send(Local::Effect(effect))
    }))
}

/// Starts threads that run jobs and return the results to the core.
fn workers(
    name: &str,
    threads: usize,
    priority: Priority,
    results: &mpsc::UnboundedSender<Local>,
) -> blocking::Sender<Job> {
    let (jobs, queue) = blocking::channel::<Job>();
    let queue = Arc::new(Mutex::new(queue));
    for _ in 0..threads {
        let (queue, results) = (queue.clone(), results.clone());
        spawn_worker(name, priority, move || {
            for job in std::iter::from_fn(|| queue.lock().recv().ok()) {
                _ = results.send(Local::Input(Input::Done(job.run_and_rest(|| clock::now().wall))));
            }
        });
    }
    jobs
}

struct LogDriver {
    replica: Arc<Mutex<Replica>>,
    network: Network,
    prover: Prover,
    writes: blocking::Sender<Job>,
    reads: blocking::Sender<Job>,
    chores: blocking::Sender<Job>,
    queries: BTreeMap<u64, oneshot::Sender<Answer>>,
    last_ask: u64,
    /// Until then, a large entry may still be on its way through this replica.
    large_until: Instant,
    /// Whether a message has gone, or a tick has passed, since the last excuse. Hearing a peer's
    /// excuse is no reason to send one: the replicas would echo each other without a pause.
    owes_excuse: bool,
}

impl LogDriver {
    async fn run(
        mut self,
        mut events: mpsc::Receiver<Event>,
        mut locals: mpsc::UnboundedReceiver<Local>,
    ) -> Result<Infallible, NodeError> {
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut arrived, mut inputs, mut effects) = (Vec::new(), Vec::new(), Vec::new());
        let mut told = None;
        let mut pacer = Pacer::for_appends();
        let mut held = Vec::new();
        loop {
            tokio::select! {
                biased;
                _ = ticks.tick() => {
                    self.owes_excuse = true;
                    self.tell_changes(&mut told);
                }
                Some(local) = locals.recv() => inputs.extend(self.local_input(local)),
                _ = events.recv_many(&mut arrived, EVENTS_PER_STEP) => {}
                () = pacer.due(), if !held.is_empty() => {}
            }
            arrived.extend(std::iter::from_fn(|| events.try_recv().ok()).take(EVENTS_PER_STEP));
            inputs.extend(
                std::iter::from_fn(|| locals.try_recv().ok()).filter_map(|l| self.local_input(l)),
            );
            self.announce_work(arrived.iter().map(Event::bytes).max().unwrap_or(0)).await;
            inputs.extend(arrived.drain(..).filter_map(remote_input));
            inputs.retain(|input| match input {
                Input::Client { from, message: ToLog::Query { ask, query } } => {
                    !self.prover.take(*from, *ask, query)
                }
                _ => true,
            });
            held.extend(inputs.extract_if(.., |input| proposals(input).is_some()));
            if pacer.is_due() {
                pacer.sent(held.iter().filter_map(proposals).sum());
                inputs.append(&mut held);
            }

            self.step(&mut inputs, &mut effects).await?;
        }
    }

    /// Steps the core and performs the effects, announcing any work on a large entry first.
    /// It may leave an input for the next step.
    async fn step(
        &mut self,
        inputs: &mut Vec<Input>,
        effects: &mut Vec<Effect>,
    ) -> Result<(), NodeError> {
        let largest = inputs.iter().map(Input::work_bytes).max().unwrap_or(0);
        let mut was_busy = self.announce_work(largest).await;
        inputs.extend(was_busy.then_some(Input::WasBusy));
        let stepped = self.replica.lock().step(clock::now(), inputs.drain(..), effects);
        stepped.map_err(NodeError::Log)?;
        for effect in effects.drain(..) {
            was_busy |= self.announce_work(effect.work_bytes()).await;
            self.perform(effect);
        }
        inputs.extend(was_busy.then_some(Input::WasBusy));
        // Each message ends the last excuse, and writing, freeing and feeding the entry all take
        // time that nothing here announces.
        if std::mem::take(&mut self.owes_excuse)
            && let Some(left) = self.large_until.checked_duration_since(Instant::now())
        {
            self.network.announce_silence(left);
        }
        Ok(())
    }

    async fn announce_work(&mut self, bytes: usize) -> bool {
        if let Some(limit) = Network::time_for_work(bytes) {
            self.large_until = self.large_until.max(Instant::now() + limit);
            self.owes_excuse = true;
        }
        self.network.announce_work(bytes).await
    }

    fn local_input(&mut self, local: Local) -> Option<Input> {
        match local {
            Local::Input(input) => Some(input),
            Local::Query(query, reply) => {
                self.last_ask += 1;
                self.queries.retain(|_, reply| !reply.is_closed());
                self.queries.insert(self.last_ask, reply);
                let message = ToLog::Query { ask: self.last_ask, query };
                Some(Input::Client { from: OPERATOR, message })
            }
            Local::Effect(effect) => {
                self.perform(effect);
                None
            }
        }
    }

    fn perform(&mut self, effect: Effect) {
        self.owes_excuse |= !matches!(effect, Effect::Run(_));
        match effect {
            Effect::SendPeer { to, message } => {
                let lane = if message.is_bulk() { Lane::Bulk } else { Lane::Main };
                self.network.send(Peer::Log(to), lane, &message);
            }
            Effect::SendClient { to: OPERATOR, message } => {
                if let FromLog::Answer { ask, answer } = message
                    && let Some(reply) = self.queries.remove(&ask)
                {
                    _ = reply.send(answer);
                }
            }
            Effect::SendClient { to, message } => {
                let to = ProjectionId(to.0.try_into().expect("only projections are other clients"));
                let bulk = matches!(message, FromLog::Answer { .. });
                let lane = if bulk { Lane::Bulk } else { Lane::Main };
                self.network.send(Peer::Projection(to), lane, &message);
            }
            Effect::Run(job) => {
                let workers = match job.lane() {
                    DiskLane::Write => &self.writes,
                    DiskLane::Read => &self.reads,
                    DiskLane::Background => &self.chores,
                };
                workers.send(job).expect("workers run until the process ends");
            }
        }
    }

    /// Logs a change of standing, once.
    fn tell_changes(&self, told: &mut Option<Status>) {
        let now = self.replica.lock().status();
        self.prover.heard(&now);
        let standing = |s: &Status| (s.role == Role::Leader, s.term, s.leader, s.confirmed);
        if told.as_ref().map(standing) != Some(standing(&now)) {
            let leader = now.leader.map_or("none".into(), |leader| leader.to_string());
            let (term, confirmed, commit) = (now.term.0, now.confirmed, now.commit.get());
            tracing::info!(term, %leader, confirmed, commit, "standing");
        }
        let is_new =
            |trouble: &&Trouble| told.as_ref().is_none_or(|t| !t.troubles.contains(trouble));
        now.troubles.iter().filter(is_new).for_each(|trouble| tracing::warn!("{trouble}"));
        *told = Some(now);
    }
}

/// How many proposals an input has, if it is one of those that must keep their order on a link.
fn proposals(input: &Input) -> Option<usize> {
    let Input::Client { message, .. } = input else { return None };
    match message {
        ToLog::Propose { proposals, .. } => Some(proposals.count()),
        ToLog::OpenLink(_) | ToLog::AskTurn { .. } | ToLog::EndTurn { .. } => Some(0),
        _ => None,
    }
}

/// The sender's certificate decides what its bytes can mean, so a projection cannot vote.
fn remote_input(event: Event) -> Option<Input> {
    let (from, input) = match event {
        Event::Message { from: sender @ Peer::Log(from), message } => {
            (sender, frame::decode(&message).map(|message| Input::Peer { from, message }))
        }
        Event::Message { from: sender @ Peer::Projection(id), message } => {
            let from = ClientId(id.0.into());
            (sender, frame::decode(&message).map(|message| Input::Client { from, message }))
        }
        Event::Busy(Peer::Log(peer), limit) => return Some(Input::PeerBusy(peer, limit)),
        Event::Disconnected(Peer::Log(peer)) => return Some(Input::PeerDisconnected(peer)),
        _ => return None,
    };
    input.inspect_err(|error| tracing::warn!(%from, %error, "dropped a bad message")).ok()
}
