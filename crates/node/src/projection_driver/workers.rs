//! A projection's threads that read and write files.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::sleep;
use std::time::{Duration, Instant};

use daybook_cluster::{Membership, Network, Roster};
use daybook_lock::Mutex;
use daybook_projection::{PeerInput, Projection, TICK};
use daybook_store::{Progress, Store, StoreError};
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::watch;

use crate::clock;
use crate::process::{Priority, spawn_worker};

/// Messages from other projections beyond this many are dropped, and sent again.
const PEER_QUEUE: usize = 256;
const AFTER_ERROR: Duration = Duration::from_millis(250);
/// A step moves about a megabyte.
const OVERDUE: Duration = Duration::from_secs(30);

/// With fewer writes waiting than this, a projection is not crowded.
const CROWD: usize = 24;

/// A process runs one projection.
static IS_CROWDED: AtomicBool = AtomicBool::new(false);

/// Call it on each tick.
pub(super) fn note_pending_writes(pending: usize) {
    IS_CROWDED.store(pending >= CROWD, Relaxed);
}

/// For projections that share a disk. While they are crowded, each syncs its read log on the same
/// beat of the machine's clock, so that one flush of the disk serves them all.
pub(super) fn wait_for_neighbours() {
    const BEAT_MICROS: u128 = 3000;
    if IS_CROWDED.load(Relaxed) {
        let now = Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default();
        sleep(Duration::from_micros((BEAT_MICROS - now.as_micros() % BEAT_MICROS) as u64));
    }
}

/// One kind of step that the store needs called again and again.
struct Chore {
    name: &'static str,
    priority: Priority,
    step: fn(&Store) -> Result<Progress, StoreError>,
    /// The rest after a step.
    after_work: fn(&Store, Spent) -> Duration,
    after_idle: Duration,
}

/// A step's time.
#[derive(Clone, Copy)]
struct Spent {
    working: Duration,
    /// For the disk, or for a core.
    waiting: Duration,
}

const CHORES: [Chore; 3] = [
    Chore {
        name: "flush",
        priority: Priority::Background,
        step: |store| store.flush_step(clock::time()),
        after_work: rest_after_flushing,
        after_idle: Duration::from_millis(20),
    },
    Chore {
        name: "merge",
        priority: Priority::Background,
        step: |store| store.merge_step(clock::time()),
        after_work: rest_after_merging,
        after_idle: Duration::from_millis(50),
    },
    // A megabyte a step makes about 10 MB a second.
    Chore {
        name: "scrub",
        priority: Priority::Background,
        step: Store::scrub_step,
        after_work: |_, _| Duration::from_millis(100),
        after_idle: Duration::from_secs(30),
    },
];

/// While clients crowd in, a flush is spread over its interval, unless the tail is filling. In one
/// burst it would take a core from them for a fifth of the time, and set their slowest waits.
fn rest_after_flushing(store: &Store, spent: Spent) -> Duration {
    const LEAST_SHARE: f64 = 1.0 / 3.0;
    const TAIL_FROM: f64 = 0.4;
    const TAIL_FULL: f64 = 0.8;
    let share = (store.tail_share() - TAIL_FROM) / (TAIL_FULL - TAIL_FROM);
    rest_while_crowded(spent.working, share.max(LEAST_SHARE))
}

/// The rest that leaves `worked` as this share of the time.
fn rest_while_crowded(worked: Duration, share: f64) -> Duration {
    let share = if IS_CROWDED.load(Relaxed) { share.min(1.0) } else { 1.0 };
    worked.mul_f64(1.0 / share - 1.0).min(AFTER_ERROR)
}

/// A merge is many seconds' work, which every projection meets at about the same time. While
/// clients crowd in, it takes only the share of a core that the pile of runs calls for. Time spent
/// waiting counts many times over: it shows that the disk or the cores are needed elsewhere.
fn rest_after_merging(store: &Store, spent: Spent) -> Duration {
    const WAITING_WEIGHT: u32 = 4;
    const LEAST_SHARE: f64 = 0.125;
    const PILE_FROM: f64 = 36.0;
    const PILE_FULL: f64 = 144.0;
    let share = (store.runs() as f64 - PILE_FROM) / (PILE_FULL - PILE_FROM);
    rest_while_crowded(spent.working + WAITING_WEIGHT * spent.waiting, share.max(LEAST_SHARE))
}

/// The errors that the store's chores have met.
#[derive(Default)]
pub(crate) struct StoreHealth {
    /// By chore, until it next succeeds.
    problems: Mutex<BTreeMap<&'static str, String>>,
    /// When each chore's present step began.
    stepping: Mutex<BTreeMap<&'static str, Instant>>,
    pub damages: AtomicU64,
}

impl StoreHealth {
    pub fn problem(&self) -> Option<String> {
        let problem = self.problems.lock().values().next().cloned();
        problem.or_else(|| {
            let (&chore, &began) = self.stepping.lock().iter().min_by_key(|it| *it.1)?;
            let seconds = Some(began.elapsed()).filter(|&it| it >= OVERDUE)?.as_secs();
            Some(format!(
                "its disk may hang, since one step of a {chore} has taken {seconds} s so far"
            ))
        })
    }

    pub(super) fn note(&self, chore: &'static str, error: Option<&StoreError>) {
        let mut problems = self.problems.lock();
        let Some(error) = error else { return drop(problems.remove(chore)) };
        if problems.insert(chore, error.to_string()).is_none() {
            tracing::error!(chore, %error, "the store met a problem");
            self.damages.fetch_add(matches!(error, StoreError::Damaged { .. }).into(), Relaxed);
        }
    }
}

/// Returns the way to the thread that talks to other projections.
pub(super) fn start(
    projection: &Projection,
    network: &Network,
    membership: &Membership,
    health: &Arc<StoreHealth>,
) -> SyncSender<PeerInput> {
    let (peers, inputs) = sync_channel(PEER_QUEUE);
    for chore in &CHORES {
        let (store, health, peers) = (projection.store().clone(), health.clone(), peers.clone());
        spawn_worker(chore.name, chore.priority, move || chore.repeat(&store, &health, &peers));
    }
    let (projection, network, rosters) =
        (projection.clone(), network.clone(), membership.watch_roster());
    spawn_worker("peers", Priority::Normal, move || {
        talk_to_peers(&projection, &network, rosters, &inputs)
    });
    peers
}

impl Chore {
    fn repeat(&self, store: &Store, health: &StoreHealth, peers: &SyncSender<PeerInput>) {
        loop {
            let (started, cpu_before) = (Instant::now(), clock::thread_cpu());
            health.stepping.lock().insert(self.name, started);
            let outcome = (self.step)(store);
            health.stepping.lock().remove(self.name);
            let working = clock::thread_cpu().saturating_sub(cpu_before);
            let spent = Spent { working, waiting: started.elapsed().saturating_sub(working) };
            health.note(self.name, outcome.as_ref().err());
            sleep(match outcome {
                Ok(Progress::Worked) => (self.after_work)(store, spent),
                Ok(Progress::Idle) => self.after_idle,
                Err(error) => {
                    _ = peers.send(PeerInput::StoreFailed(error));
                    AFTER_ERROR
                }
            });
        }
    }
}

fn talk_to_peers(
    projection: &Projection,
    network: &Network,
    mut rosters: watch::Receiver<Arc<Roster>>,
    inputs: &Receiver<PeerInput>,
) {
    let mut effects = Vec::new();
    let mut next_tick = Instant::now();
    let mut retired = 0;
    rosters.mark_changed();
    loop {
        let wait = next_tick.checked_duration_since(Instant::now());
        let input = wait.and_then(|wait| inputs.recv_timeout(wait).ok()).unwrap_or_else(|| {
            next_tick = Instant::now() + TICK;
            PeerInput::Tick
        });
        // Before the input, which may come from a peer's successor.
        if rosters.has_changed().unwrap_or(false) {
            let roster = rosters.borrow_and_update().clone();
            if std::mem::replace(&mut retired, roster.retired_projections()) != retired {
                projection.note_revoked_peer();
            }
            projection.step_peers(PeerInput::Members(roster.projections().collect()), &mut effects);
        }
        projection.step_peers(input, &mut effects);
        super::send(network, &mut effects);
    }
}
