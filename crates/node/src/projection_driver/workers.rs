//! A projection's threads that read and write files.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::sleep;
use std::time::{Duration, Instant};

use daybook_cluster::{Membership, Network, Peer, Roster};
use daybook_lock::Mutex;
use daybook_projection::{PeerInput, Projection, Repairs, TICK};
use daybook_store::{Progress, Store, StoreError};
use daybook_value::patience::{CHECK_GAP, Patience};
use tokio::sync::watch;

use super::budget::{Spent, Work, rest_after};
use super::pace::{Pace, is_crowded};
use crate::clock;
use crate::process::{Priority, spawn_worker};

/// Messages from other projections beyond this many are dropped, and sent again.
const PEER_QUEUE: usize = 256;
const AFTER_ERROR: Duration = Duration::from_millis(250);
/// A step moves about a megabyte.
const OVERDUE: Duration = Duration::from_secs(30);

/// One kind of step that the store needs called again and again.
struct Chore {
    name: &'static str,
    step: fn(&Store) -> Result<Progress, StoreError>,
    /// What it is to the budget, if it can wait.
    work: Option<Work>,
    after_idle: Duration,
}

const CHORES: [Chore; 3] = [
    Chore {
        name: "flush",
        step: |store| store.flush_step(clock::time()),
        work: None,
        after_idle: Duration::from_millis(20),
    },
    Chore {
        name: "merge",
        step: |store| store.merge_step(clock::time()),
        work: Some(Work::Merge),
        after_idle: Duration::from_millis(50),
    },
    Chore {
        name: "scrub",
        step: Store::scrub_step,
        work: Some(Work::Scrub),
        after_idle: Duration::from_secs(30),
    },
];

/// While clients crowd in, a flush is spread over its interval, unless the tail is filling. In one
/// burst it would take a core from them for a fifth of the time, and set their slowest waits.
/// A flush may start with the tail half full, so it hurries only well past that. A wait for a
/// core or the disk counts as rest, or a busy machine would stretch a flush past its interval.
fn rest_after_flushing(store: &Store, spent: Spent) -> Duration {
    const LEAST_SHARE: f64 = 1.0 / 4.0;
    const TAIL_FROM: f64 = 0.7;
    const TAIL_FULL: f64 = 0.9;
    let share = (store.tail_share() - TAIL_FROM) / (TAIL_FULL - TAIL_FROM);
    let share = if is_crowded() { share.max(LEAST_SHARE) } else { 1.0 };
    rest_after(spent.working, share).saturating_sub(spent.waiting).min(AFTER_ERROR)
}

/// The errors that the store's chores have met.
#[derive(Default)]
pub(crate) struct StoreHealth {
    /// By chore, until it next succeeds.
    problems: Mutex<BTreeMap<&'static str, String>>,
    /// When each chore's present step began.
    stepping: Mutex<BTreeMap<&'static str, Instant>>,
    repairs: Mutex<Repairs>,
    pub damages: AtomicU64,
}

impl StoreHealth {
    pub fn problem(&self) -> Option<String> {
        let problem = describe(*self.repairs.lock());
        problem.or_else(|| self.problems.lock().values().next().cloned()).or_else(|| {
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
            // The file in hand has been counted.
            let is_new = matches!(error, StoreError::Damaged { file, .. }
                if self.repairs.lock().file.is_none_or(|it| it.to_string() != *file));
            self.damages.fetch_add(is_new.into(), Relaxed);
        }
    }

    fn note_repairs(&self, now: Repairs) {
        let before = std::mem::replace(&mut *self.repairs.lock(), now);
        if let Some(file) = before.file.filter(|_| now.repaired_files > before.repaired_files) {
            tracing::info!(%file, "repaired a damaged file");
        }
        if let Some(file) = now.file.filter(|_| now.file != before.file) {
            tracing::error!(%file, "a store file is damaged");
            let is_counted = self.problems.lock().values().any(|it| it.contains(&file.to_string()));
            self.damages.fetch_add((!is_counted).into(), Relaxed);
        }
    }
}

fn describe(repairs: Repairs) -> Option<String> {
    let how = match repairs.donor {
        Some(donor) => format!("it is being repaired from {}", Peer::Projection(donor)),
        None => "the projection is looking for a peer to repair it from".into(),
    };
    Some(format!("store file {} is damaged, and {how}; check the disk", repairs.file?))
}

/// A client's read waits within its limit. The node's own work fails at once, and tries again.
fn wait_for_repair(is_over: &dyn Fn() -> bool) -> bool {
    let patience = Patience::begin();
    let must_wait = || patience.is_for_client() && !is_over();
    if must_wait() {
        crate::folder::step_aside(&mut || {
            while must_wait() && !patience.has_ended() {
                sleep(CHECK_GAP);
            }
        });
    }
    patience.has_ended() && must_wait()
}

/// Returns the way to the thread that talks to other projections.
pub(super) fn start(
    projection: &Projection,
    network: &Network,
    membership: &Membership,
    health: &Arc<StoreHealth>,
    pace: &Arc<Pace>,
) -> SyncSender<PeerInput> {
    let (peers, inputs) = sync_channel(PEER_QUEUE);
    projection.store().wait_for_repairs(wait_for_repair);
    for chore in &CHORES {
        let (store, health, peers) = (projection.store().clone(), health.clone(), peers.clone());
        let pace = pace.clone();
        let repeat = move || chore.repeat(&store, &pace, &health, &peers);
        spawn_worker(chore.name, Priority::Background, repeat);
    }
    let (projection, network, health) = (projection.clone(), network.clone(), health.clone());
    let rosters = membership.watch_roster();
    spawn_worker("peers", Priority::Normal, move || {
        talk_to_peers(&projection, &network, &health, rosters, &inputs)
    });
    peers
}

impl Chore {
    fn repeat(
        &self,
        store: &Store,
        pace: &Pace,
        health: &StoreHealth,
        peers: &SyncSender<PeerInput>,
    ) {
        loop {
            let (started, cpu_before) = (Instant::now(), clock::thread_cpu());
            health.stepping.lock().insert(self.name, started);
            let outcome = (self.step)(store);
            health.stepping.lock().remove(self.name);
            let working = clock::thread_cpu().saturating_sub(cpu_before);
            let spent = Spent { working, waiting: started.elapsed().saturating_sub(working) };
            health.note(self.name, outcome.as_ref().err());
            sleep(match outcome {
                Ok(Progress::Worked) => match self.work {
                    Some(work) => pace.charge(work, spent),
                    None => rest_after_flushing(store, spent),
                },
                Ok(Progress::Idle) => {
                    self.work.into_iter().for_each(|work| pace.settle(work));
                    self.after_idle
                }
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
    health: &StoreHealth,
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
        health.note_repairs(projection.repairs());
    }
}
