//! The thread that runs the standing comparison, within its budget, and the task that
//! has the log replicas' trees compared.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::time::Duration;

use daybook_cluster::{Lane, Network, Peer};
use daybook_disk::Disk;
use daybook_evidence::compare::{Comparer, Finding, Message, Surroundings};
use daybook_format::protocol::{Claim, OWN_WAIT_LIMIT};
use daybook_format::{Position, ProjectionId, Time};
use daybook_lock::Mutex;
use daybook_projection::{Failure, PeerMessage, Projection, State};

use super::budget::{Spent, Work};
use super::pace::Pace;
use crate::clock;
use crate::process::{Priority, spawn_worker};
use crate::remote_log::RemoteLog;

/// Holds the position at which the log contradicted this folder's rows. It outlives a restart.
const CONDEMNED: &str = "wrong-rows";
/// Each peer has one question out, so this is ample.
const QUEUE: usize = 256;
/// How often each projection has the trees compared, when nobody else asks for evidence.
const AUDIT_GAP: Duration = Duration::from_secs(10);
/// Between steps, unless new entries are ready to be compared.
const MIN_GAP: Duration = Duration::from_millis(20);
/// While its pass rests, it still looks for new entries this often.
const MAX_GAP: Duration = Duration::from_millis(250);

#[derive(Clone, Default)]
pub(crate) struct Progress {
    pub finding: Finding,
    pub items: u64,
    pub passes: u64,
}

#[derive(Clone)]
pub(crate) struct Comparison {
    messages: SyncSender<(ProjectionId, Message)>,
    progress: Arc<Mutex<Progress>>,
}

impl Comparison {
    /// Stops the projection at once if an earlier process found its rows wrong.
    pub fn start(
        projection: &Projection,
        disk: Arc<dyn Disk>,
        network: &Network,
        pace: Arc<Pace>,
    ) -> Self {
        let ((messages, queue), progress) =
            (sync_channel(QUEUE), Arc::<Mutex<Progress>>::default());
        let comparison = Self { messages, progress: progress.clone() };
        if let Ok(Some(note)) = disk.read(CONDEMNED) {
            let position =
                Position::new(String::from_utf8_lossy(&note).trim().parse().unwrap_or(0));
            progress.lock().finding = Finding::Wrong { position };
            projection.fail(Failure::WrongRows { position });
        }
        tokio::spawn(audit_trees(projection.clone()));
        // Its files are a peer's, so agreeing with that one would show nothing.
        if projection.store().is_caching() {
            return comparison;
        }
        let asker = projection.clone();
        let log = RemoteLog::new(move |query| {
            let asker = asker.clone();
            async move { asker.ask_log(query, OWN_WAIT_LIMIT).await.ok() }
        });
        let (projection, network) = (projection.clone(), network.clone());
        let worker = Worker { projection, disk, network, log, pace, progress };
        spawn_worker("compare", Priority::Background, move || worker.run(&queue));
        comparison
    }

    pub fn hear(&self, from: ProjectionId, message: &[u8]) {
        if let Ok(message) = postcard::from_bytes(message) {
            _ = self.messages.try_send((from, message));
        }
    }

    pub fn progress(&self) -> Progress {
        self.progress.lock().clone()
    }
}

struct Worker {
    projection: Projection,
    disk: Arc<dyn Disk>,
    network: Network,
    log: RemoteLog,
    pace: Arc<Pace>,
    progress: Arc<Mutex<Progress>>,
}

impl Worker {
    fn run(&self, queue: &Receiver<(ProjectionId, Message)>) {
        let (mut comparer, mut stepped_at) = (Comparer::new(rand::random()), clock::time());
        let mut charged = clock::thread_cpu();
        loop {
            let wait = self.next_step(&comparer, stepped_at).since(clock::time());
            let heard = match wait {
                Duration::ZERO => Err(RecvTimeoutError::Timeout),
                wait => queue.recv_timeout(wait),
            };
            let passes = comparer.passes;
            let work = match heard {
                Ok((from, message)) => {
                    let work = work_of(&message);
                    self.around(|around| comparer.hear(around, from, message));
                    work
                }
                Err(RecvTimeoutError::Timeout) => {
                    self.around(|around| comparer.step(around));
                    stepped_at = clock::time();
                    comparer.outbox.iter().find_map(|(_, message)| work_of(message))
                }
                Err(RecvTimeoutError::Disconnected) => return,
            };
            self.pace.note_uncompared(comparer.uncompared_for(clock::time()));
            let before = std::mem::replace(&mut charged, clock::thread_cpu());
            if let Some(work) = work {
                self.pace.charge(work, Spent { working: charged - before, ..Spent::default() });
            }
            if !comparer.has_news() {
                self.pace.settle(Work::CompareNew);
            }
            if comparer.passes > passes {
                self.pace.settle(Work::CompareOld);
            }
            for (to, message) in comparer.outbox.drain(..) {
                let bytes = postcard::to_stdvec(&message).expect("a message encodes");
                self.network.send(
                    Peer::Projection(to),
                    Lane::Bulk,
                    &PeerMessage::Compare(bytes.into()),
                );
            }
            self.publish(&comparer);
        }
    }

    fn next_step(&self, comparer: &Comparer, last: Time) -> Time {
        if comparer.is_on_trial() {
            last + MIN_GAP
        } else if comparer.has_news() {
            let gap = if comparer.is_held_up(clock::time()) { MIN_GAP } else { Duration::ZERO };
            self.pace.due(Work::CompareNew).max(last + gap)
        } else {
            self.pace.due(Work::CompareOld).clamp(last + MIN_GAP, last + MAX_GAP)
        }
    }

    fn around(&self, work: impl FnOnce(&Surroundings<'_>)) {
        let status = self.projection.status();
        let view = (status.state == State::Serving).then(|| self.projection.view());
        work(&Surroundings {
            now: clock::time(),
            view: view.as_ref(),
            durable: status.durable.map(|tip| tip.position).unwrap_or_default(),
            peers: &self.network.connected_full_projections(),
            log: &self.log,
            may_pass: self.pace.due(Work::CompareOld) <= clock::time(),
        });
    }

    fn publish(&self, comparer: &Comparer) {
        let (finding, before) =
            (comparer.finding(clock::time()), self.progress.lock().finding.clone());
        match (&before, &finding) {
            (Finding::Wrong { .. }, _) => return,
            (_, &Finding::Wrong { position }) => {
                self.projection.fail(Failure::WrongRows { position });
                if let Err(error) = self.disk.replace(CONDEMNED, format!("{position}\n").as_bytes())
                {
                    tracing::error!(%error, "cannot note in the data folder that its rows are wrong");
                }
            }
            (_, Finding::Disputed { position }) if before != finding => {
                tracing::error!(%position, "this projection's rows and a peer's differ");
            }
            _ => {}
        }
        *self.progress.lock() =
            Progress { finding, items: comparer.items, passes: comparer.passes };
    }
}

/// What the reading of a slice counts as, whether for this projection's question or for a peer's.
fn work_of(message: &Message) -> Option<Work> {
    let Message::Ask { slice, .. } = message else { return None };
    Some(if slice.is_recent { Work::CompareNew } else { Work::CompareOld })
}

/// Asks for a checkpoint now and then, so that a wrong tree is found before anyone needs it.
async fn audit_trees(projection: Projection) {
    loop {
        tokio::time::sleep(AUDIT_GAP.mul_f64(rand::random_range(0.5..1.5))).await;
        if let Some(applied) = projection.status().applied {
            _ = projection.prove(applied.position, Claim::Checkpoint, AUDIT_GAP).await;
        }
    }
}
