//! The thread that runs the standing comparison, within its share of one core, and the task that
//! has the log replicas' trees compared.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use daybook_cluster::{Lane, Network, Peer};
use daybook_disk::Disk;
use daybook_evidence::compare::{Comparer, Finding, Message, Surroundings};
use daybook_format::protocol::{Claim, OWN_WAIT_LIMIT};
use daybook_format::{Position, ProjectionId};
use daybook_lock::Mutex;
use daybook_projection::{Failure, PeerMessage, Projection, State};

use crate::clock;
use crate::process::{Priority, spawn_worker};
use crate::remote_log::RemoteLog;

/// Holds the position at which the log contradicted this folder's rows. It outlives a restart.
const CONDEMNED: &str = "wrong-rows";
/// Each peer has one question out, so this is ample.
const QUEUE: usize = 256;
/// How often each projection has the trees compared, when nobody else asks for evidence.
const AUDIT_GAP: Duration = Duration::from_secs(10);
const MIN_GAP: Duration = Duration::from_millis(20);
/// Its share is this many times larger while new entries wait. One share cannot keep up with a peak.
const SHARES_FOR_NEWS: u32 = 4;
/// How much of its share it may save up, and how far peers' questions may put off its own.
const MAX_CREDIT: Duration = Duration::from_secs(5);
const MAX_DEBT: Duration = Duration::from_secs(2);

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
        percent: u8,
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
        let worker = Worker { projection, disk, network, log, percent, progress };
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
    percent: u8,
    progress: Arc<Mutex<Progress>>,
}

impl Worker {
    fn run(&self, queue: &Receiver<(ProjectionId, Message)>) {
        let (mut comparer, mut step_at) = (Comparer::new(rand::random()), Instant::now());
        // When the processor time used so far, for peers too, will have been earned.
        let (mut paid_at, mut used) = (Instant::now(), clock::thread_cpu());
        loop {
            let wait = step_at.checked_duration_since(Instant::now());
            match wait.map_or(Err(RecvTimeoutError::Timeout), |wait| queue.recv_timeout(wait)) {
                Ok((from, message)) => self.around(|around| comparer.hear(around, from, message)),
                Err(RecvTimeoutError::Timeout) => {
                    self.around(|around| comparer.step(around));
                    let (now, before) =
                        (Instant::now(), std::mem::replace(&mut used, clock::thread_cpu()));
                    let shares = if comparer.has_news() { SHARES_FOR_NEWS } else { 1 };
                    let cost = (used - before) * 100 / (shares * u32::from(self.percent));
                    let earliest = now.checked_sub(MAX_CREDIT).unwrap_or(now);
                    paid_at = (paid_at.max(earliest) + cost).min(now + MAX_DEBT);
                    let soonest = now + MIN_GAP;
                    step_at = if comparer.is_on_trial() { soonest } else { paid_at.max(soonest) };
                }
                Err(RecvTimeoutError::Disconnected) => return,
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

    fn around(&self, work: impl FnOnce(&Surroundings<'_>)) {
        let status = self.projection.status();
        let view = (status.state == State::Serving).then(|| self.projection.view());
        work(&Surroundings {
            now: clock::time(),
            view: view.as_ref(),
            durable: status.durable.map(|tip| tip.position).unwrap_or_default(),
            peers: &self.network.connected_full_projections(),
            log: &self.log,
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

/// Asks for a checkpoint now and then, so that a wrong tree is found before anyone needs it.
async fn audit_trees(projection: Projection) {
    loop {
        tokio::time::sleep(AUDIT_GAP.mul_f64(rand::random_range(0.5..1.5))).await;
        if let Some(applied) = projection.status().applied {
            _ = projection.prove(applied.position, Claim::Checkpoint, AUDIT_GAP).await;
        }
    }
}
