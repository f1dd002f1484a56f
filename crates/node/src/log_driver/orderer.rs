//! Stepping the core, and handing out what it asks for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use daybook_cluster::{Dispatch, Network};
use daybook_format::protocol::{Answer, FromLog, ToLog};
use daybook_format::{Position, ProjectionId};
use daybook_lock::Mutex;
use daybook_log::{ClientId, Effect, Input, LogError, Replica, Role, Status, TICK};
use tokio::sync::oneshot;

use super::inbox::{Arrival, Inbox};
use super::jobs::Jobs;
use super::sender::{Letter, Sender};
use crate::clock;
use crate::process::{Priority, spawn_worker};
use crate::prover::Prover;
use crate::trimming::Trimming;

/// Projections are clients under their own numbers, which are all below this.
const OPERATOR: ClientId = ClientId(1 << 32);
/// Once its steps take this much of a tick, they are left to the core's own thread.
const BUSY: Duration = Duration::from_millis(2);
/// So is a step whose inputs are this long together.
const BRIEF_BYTES: usize = 512 << 10;

pub(super) struct Orderer {
    pub replica: Replica,
    network: Network,
    sender: Sender,
    /// Whoever steps takes it, and lets go of the core before it writes.
    dispatch: Dispatch,
    prover: Prover,
    trimming: Arc<Trimming>,
    jobs: Jobs,
    queries: BTreeMap<u64, oneshot::Sender<Answer>>,
    commit_asks: BTreeMap<u64, oneshot::Sender<Position>>,
    last_ask: u64,
    failure: Option<oneshot::Sender<LogError>>,
    told: Option<Status>,
    /// The time spent in steps since the last tick.
    busy: Duration,
    arrivals: Vec<Arrival>,
    inputs: Vec<Input>,
    effects: Vec<Effect>,
    /// Until then, a large entry may still be on its way through this replica.
    large_until: Instant,
    /// Whether a message has gone, or a tick has passed, since the last busy notice. Hearing a peer's
    /// busy notice is no reason to send one: the replicas would echo each other without a pause.
    owes_busy_notice: bool,
}

impl Orderer {
    /// Starts the core's thread and those of its jobs. The result completes if the core fails.
    pub fn start(
        replica: Replica,
        prover: Prover,
        trimming: Arc<Trimming>,
        network: &Network,
        inbox: &Arc<Inbox>,
    ) -> oneshot::Receiver<LogError> {
        let (failure, failed) = oneshot::channel();
        let orderer = Self {
            replica,
            network: network.clone(),
            sender: Sender::start(network),
            dispatch: Dispatch::new(network),
            prover,
            trimming,
            jobs: Jobs::start(inbox),
            queries: BTreeMap::new(),
            commit_asks: BTreeMap::new(),
            last_ask: 0,
            failure: Some(failure),
            told: None,
            busy: Duration::ZERO,
            arrivals: Vec::new(),
            inputs: Vec::new(),
            effects: Vec::new(),
            large_until: Instant::now(),
            owes_busy_notice: false,
        };
        assert!(inbox.orderer.set(Mutex::new(orderer)).is_ok(), "an inbox has one core");
        let inbox = inbox.clone();
        spawn_worker("order", Priority::Normal, move || run(&inbox));
        failed
    }

    /// Steps, unless something long is waiting or under way. Returns whether it did.
    pub fn step_if_brief(&mut self, inbox: &Inbox) -> bool {
        self.collect(inbox);
        let is_brief = self.inputs.iter().map(Input::work_bytes).sum::<usize>() < BRIEF_BYTES
            && self.large_until <= Instant::now();
        if is_brief {
            self.step(inbox);
        }
        is_brief
    }

    pub fn take_dispatch(&mut self) -> Dispatch {
        std::mem::replace(&mut self.dispatch, Dispatch::new(&self.network))
    }

    fn collect(&mut self, inbox: &Inbox) {
        let mut arrivals = std::mem::take(&mut self.arrivals);
        inbox.take(&mut arrivals);
        arrivals.drain(..).for_each(|arrival| self.admit(arrival));
        self.arrivals = arrivals;
    }

    fn admit(&mut self, arrival: Arrival) {
        match arrival {
            Arrival::Input(Input::Client { from, message: ToLog::Query { ask, query } })
                if self.prover.take(from, ask, &query) => {}
            Arrival::Input(input) => self.inputs.push(input),
            Arrival::Query(query, reply) => {
                self.last_ask += 1;
                self.queries.retain(|_, reply| !reply.is_closed());
                self.queries.insert(self.last_ask, reply);
                let message = ToLog::Query { ask: self.last_ask, query };
                self.admit(Arrival::Input(Input::Client { from: OPERATOR, message }));
            }
            Arrival::AskCommit(reply) => {
                self.last_ask += 1;
                self.commit_asks.retain(|_, reply| !reply.is_closed());
                self.commit_asks.insert(self.last_ask, reply);
                let message = ToLog::AskCommit { ask: self.last_ask };
                self.inputs.push(Input::Client { from: OPERATOR, message });
            }
            Arrival::Effect(effect) => self.perform(effect),
        }
    }

    /// Steps the core and performs the effects, announcing any work on a large entry first.
    fn step(&mut self, inbox: &Inbox) {
        let started = Instant::now();
        let decoding = inbox.decoding_bytes.load(Relaxed);
        let largest = self.inputs.iter().map(Input::work_bytes).fold(decoding, usize::max);
        let mut was_busy = self.announce_work(largest);
        self.inputs.extend(was_busy.then_some(Input::WasBusy));
        let mut effects = std::mem::take(&mut self.effects);
        if let Err(error) = self.replica.step(clock::now(), self.inputs.drain(..), &mut effects) {
            self.failure.take().map(|failure| failure.send(error));
            return;
        }
        for effect in effects.drain(..) {
            was_busy |= self.announce_work(effect.work_bytes());
            self.perform(effect);
        }
        self.effects = effects;
        self.inputs.extend(was_busy.then_some(Input::WasBusy));
        // Each message ends the last busy notice, and writing, freeing and feeding the entry all take
        // time that nothing here announces.
        if std::mem::take(&mut self.owes_busy_notice)
            && let Some(left) = self.large_until.checked_duration_since(Instant::now())
        {
            self.network.announce_silence(left);
        }
        self.busy += started.elapsed();
    }

    fn announce_work(&mut self, bytes: usize) -> bool {
        let Some(limit) = Network::time_for_work(bytes) else { return false };
        self.large_until = self.large_until.max(Instant::now() + limit);
        self.owes_busy_notice = true;
        self.network.announce_silence(limit);
        true
    }

    fn perform(&mut self, effect: Effect) {
        self.owes_busy_notice |= !matches!(effect, Effect::Run(_));
        match effect {
            Effect::SendPeer { to, message } => {
                self.sender.send(Letter::Peer(to, message), &mut self.dispatch)
            }
            Effect::SendClient { to: OPERATOR, message } => match message {
                FromLog::Answer { ask, answer } => {
                    if let Some(reply) = self.queries.remove(&ask) {
                        _ = reply.send(answer);
                    }
                }
                FromLog::Commit { ask, commit, .. } => {
                    if let Some(reply) = self.commit_asks.remove(&ask) {
                        _ = reply.send(commit.position);
                    }
                }
                FromLog::NotLeader(_) => self.commit_asks.clear(),
                _ => {}
            },
            Effect::SendClient { to, message } => {
                let to = ProjectionId(to.0.try_into().expect("only projections are other clients"));
                self.sender.send(Letter::Projection(to, message), &mut self.dispatch);
            }
            Effect::Run(job) => self.jobs.hand_out(job),
        }
    }

    /// Logs a change of role, once.
    fn tell_changes(&mut self) {
        let (now, told) = (self.replica.status(), self.told.as_ref());
        self.trimming.heard(self.replica.floor(), now.commit);
        self.prover.heard(&now);
        let role = |s: &Status| (s.role == Role::Leader, s.term, s.leader, s.confirmed);
        if told.map(role) != Some(role(&now)) {
            let leader = now.leader.map_or("none".into(), |leader| leader.to_string());
            let (term, confirmed, commit) = (now.term.0, now.confirmed, now.commit.get());
            tracing::info!(term, %leader, confirmed, commit, "standing");
        }
        let (is, was) = (&now.counters, told.map_or(&now.counters, |told| &told.counters));
        if is.elections_for_silence > was.elections_for_silence {
            tracing::warn!("stood for election, since the leader was silent");
        } else if is.elections_for_slowness > was.elections_for_slowness {
            tracing::warn!("stood for election, since a quorum found the leader slow");
        }
        for trouble in &now.troubles {
            if told.is_none_or(|told| !told.troubles.contains(trouble)) {
                tracing::warn!("{trouble}");
            }
        }
        self.told = Some(now);
    }
}

/// The core's own thread: it steps when it is woken, and on each tick.
fn run(inbox: &Inbox) {
    inbox.thread.get_or_init(thread::current);
    let orderer = inbox.orderer.get().expect("it is set first");
    let mut tick = Instant::now();
    loop {
        let mut orderer = orderer.lock();
        if Instant::now() >= tick {
            tick = Instant::now() + TICK;
            inbox.has_time.store(std::mem::take(&mut orderer.busy) < BUSY, Relaxed);
            orderer.owes_busy_notice = true;
            orderer.tell_changes();
            if let Some(status) = orderer.told.as_ref().filter(|status| status.confirmed) {
                inbox.witness.confirmed_at.get_or_init(|| status.commit);
            }
        }
        orderer.collect(inbox);
        orderer.step(inbox);
        let mut dispatch = orderer.take_dispatch();
        drop(orderer);
        // A commit sends a verdict to each projection, and the next step should not wait behind them.
        dispatch.leave_projections();
        drop(dispatch);
        thread::park_timeout(tick.saturating_duration_since(Instant::now()));
    }
}
