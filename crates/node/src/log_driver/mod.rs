//! Drives a log replica.
//!
//! The core only orders. The runtime's thread reads, writes and encrypts, and decodes for it
//! (`inbox`). Others compress what it sends (`sender`). Each of its disk lanes has threads of its
//! own, so a sync runs beside the sends and never behind a read.
//!
//! A thread that is woken on a busy machine waits for a core about as long as it then runs. So
//! while it has the time, the thread that has an input takes it through every stage itself.

mod excuse;
mod inbox;
mod jobs;
mod orderer;
mod sender;
mod witness;

use std::sync::Arc;
use std::time::Duration;

use daybook_archive::tail::Watch;
use daybook_cluster::{Event, KeyFile, Membership, Network, Peer, Roster};
use daybook_disk::Disk;
use daybook_format::protocol::{Answer, LONGEST_DRAIN, OWN_WAIT_LIMIT, Query};
use daybook_format::{LogId, Position, ProjectionId};
use daybook_log::{ClientId, Config, Drained, Input, Replica, Role, Status, Trouble};
use daybook_proof::{Name, NoteKey};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::driver::{Condition, Driver};
use crate::marker::{KeptMarker, MarkerPlace};
use crate::prover::{Prover, TreeGauges};
use crate::remote_log::RemoteLog;
use crate::report::{LogReport, NodeState, RoleReport};
use crate::trimming::{Trimming, WithFloor};
use crate::{NodeError, clock};
use inbox::{Arrival, Inbox};
pub(crate) use jobs::WriteTimes;
use orderer::Orderer;
pub(crate) use witness::RingFigures;
use witness::WitnessHandle;

const HAND_OVER_LIMIT: Duration = LONGEST_DRAIN.saturating_add(Duration::from_secs(1));

async fn ask(inbox: Arc<Inbox>, query: Query) -> Option<Answer> {
    let (reply, answer) = oneshot::channel();
    inbox.leave(Arrival::Query(query, reply));
    timeout(OWN_WAIT_LIMIT, answer).await.ok()?.ok()
}

pub(crate) struct LogHandle {
    inbox: Arc<Inbox>,
    marker: Option<KeptMarker>,
    pub tree: Arc<TreeGauges>,
    pub trimming: Arc<Trimming>,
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
        let mut config = Config { salt_key: rand::random(), ..config };
        let trimming = Trimming::new(id, membership, disk.clone())?;
        config.archives = Some(trimming.shelves.clone());
        if network.is_loopback() {
            // One machine and one disk pay for every node's part in each batch.
            config.timing.batch_gap *= 4;
        }
        let witness =
            WitnessHandle::start((membership.cluster(), id), disk.clone(), &marker, network);
        let replica = Replica::open(config, disk.clone(), marker.disk, clock::now());
        let (replica, inbox) = (replica.map_err(NodeError::Log)?, Arc::new(Inbox::new(witness)));
        let prover = start_prover(membership, disk, &inbox, &trimming)?;
        let tree = prover.gauges.clone();
        let failed = Orderer::start(replica, prover, trimming.clone(), network, &inbox);
        let orders = inbox.clone();
        trimming
            .start(|| own_log(&inbox), move |trim| orders.leave(Arrival::Input(Input::Trim(trim))));
        tokio::spawn(inbox.clone().receive(events));
        tokio::spawn(follow_preference(membership.watch_roster(), inbox.clone()));
        let driver =
            async { Err(NodeError::Log(failed.await.expect("the core is never dropped"))) };
        Ok((
            Self { inbox, marker: marker.folder.and_then(KeptMarker::find), tree, trimming },
            tokio::spawn(driver),
        ))
    }

    /// Waits for the step in progress.
    fn inspect<T>(&self, look: impl FnOnce(&Replica) -> T) -> T {
        let orderer = self.inbox.orderer.get().expect("it has started");
        match orderer.try_lock() {
            Some(orderer) => look(&orderer.replica),
            None => tokio::task::block_in_place(|| look(&orderer.lock().replica)),
        }
    }

    pub fn status(&self) -> Status {
        self.inspect(Replica::status)
    }

    pub fn keeps_marker(&self) -> bool {
        self.marker.as_ref().is_some_and(KeptMarker::is_in_place)
    }

    pub fn write_times(&self) -> WriteTimes {
        *self.inbox.write_times.lock()
    }

    pub fn ring_figures(&self) -> RingFigures {
        self.inbox.witness.figures()
    }

    pub fn condition(&self) -> Condition {
        let status = self.status();
        let serving = status.confirmed && status.role != Role::Mending;
        // `status` works out the rest from all the replicas' reports.
        let own = |trouble: &&Trouble| {
            matches!(
                trouble,
                Trouble::DiskFull
                    | Trouble::DiskHung
                    | Trouble::Damaged { .. }
                    | Trouble::Unopenable { .. }
            )
        };
        let of_time =
            |it: &&Trouble| matches!(it, Trouble::ClocksDisagree | Trouble::DatedAhead { .. });
        let projection =
            |it: &ClientId| it.0.try_into().map(|id| Peer::Projection(ProjectionId(id)));
        Condition {
            state: if serving { NodeState::Serving } else { NodeState::Recovering },
            problem: status.troubles.iter().find(own).map(Trouble::to_string),
            role: RoleReport::Log(LogReport {
                leader: status.role == Role::Leader,
                commit_position: Some(status.commit.get()),
                last_position: (status.role != Role::Mending).then_some(status.last.get()),
                term: Some(status.term.0),
                confirmed: status.confirmed,
                keeps_marker: self.keeps_marker(),
                quorum_round_trip_us: status
                    .measured
                    .quorum_round_trip
                    .map(|it| it.as_micros() as u64),
                slow: status.measured.is_slow,
                doubted_witness: !self.inbox.witness.is_sound(),
                lost_records: self.inbox.witness.has_lost_ring(),
                old_disk: status.has_forgotten,
                dropped_write: status.has_dropped_end || self.inbox.witness.has_dropped_end(),
                slow_disk: status.is_disk_slow,
                clock_problem: status.troubles.iter().find(of_time).map(Trouble::to_string),
                clocks_disagree: status.troubles.contains(&Trouble::ClocksDisagree),
                wrong_clocks: status.wrong_clocks.iter().copied().map(Peer::Log).collect(),
                sound: status.sound.iter().copied().map(Peer::Log).collect(),
                draining: status.drained == Drained::Waiting,
                undrained: match &status.drained {
                    Drained::Refused(clients) => {
                        Some(clients.iter().flat_map(projection).collect())
                    }
                    _ => None,
                },
                blank_disks: status.blank_disks(),
                tree: Some(self.tree.status()),
                trim: self.trimming.report(),
            }),
        }
    }

    pub async fn query(&self, query: Query) -> Option<Answer> {
        ask(self.inbox.clone(), query).await
    }

    /// At least every position that was acknowledged before this call. `None` unless it leads.
    pub async fn fresh_commit(&self) -> Option<Position> {
        let (reply, commit) = oneshot::channel();
        self.inbox.leave(Arrival::AskCommit(reply));
        timeout(OWN_WAIT_LIMIT, commit).await.ok()?.ok()
    }

    /// Shows that it reads these archives, and finds this position in them.
    pub async fn prove_archives(&self, places: Vec<String>, least: Position) -> Result<(), String> {
        self.trimming.clone().prove_shared(own_log(&self.inbox), places, least).await
    }

    pub fn archives(&self) -> Watch {
        self.trimming.found()
    }

    pub fn hand_over_to(&self, heir: LogId) {
        self.inbox.leave(Arrival::Input(Input::HandOverTo(heir)));
    }

    pub fn hand_over_now(&self, heir: LogId) {
        self.inbox.leave(Arrival::Input(Input::HandOverNow(heir)));
    }

    /// Passes the leadership on, if this replica has it and another can take it.
    pub async fn hand_over(&self) {
        self.inbox.leave(Arrival::Input(Input::HandOver));
        let deadline = Instant::now() + HAND_OVER_LIMIT;
        while !self.inspect(Replica::can_stop) && Instant::now() < deadline {
            sleep(Duration::from_millis(1)).await;
        }
        // The last messages are written when their connections' tasks next run.
        sleep(Duration::from_millis(1)).await;
    }
}

async fn follow_preference(mut rosters: watch::Receiver<Arc<Roster>>, inbox: Arc<Inbox>) {
    rosters.mark_changed();
    while rosters.changed().await.is_ok() {
        let ranks = crate::sites::ranks(&rosters.borrow_and_update());
        let orderer = inbox.orderer.get().expect("it has started");
        tokio::task::block_in_place(|| orderer.lock().replica.prefer(ranks));
    }
}

fn own_log(inbox: &Arc<Inbox>) -> RemoteLog {
    let inbox = inbox.clone();
    RemoteLog::new(move |query| ask(inbox.clone(), query))
}

fn start_prover(
    membership: &Membership,
    disk: Arc<dyn Disk>,
    inbox: &Arc<Inbox>,
    trimming: &Arc<Trimming>,
) -> Result<Prover, NodeError> {
    let secret = membership.home().secret(membership.me(), KeyFile::Checkpoint)?;
    let key = NoteKey::new(Name::of_log(membership.cluster()), secret.expose());
    let (log, replies) = (WithFloor(own_log(inbox), trimming.clone()), inbox.clone());
    let replicas = membership.roster().logs().count();
    Ok(Prover::start(disk, (key, replicas), log, move |effect| {
        replies.leave(Arrival::Effect(effect))
    }))
}
