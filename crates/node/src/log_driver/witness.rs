//! Drives a log replica's witness. The thread that has a message steps it, and one other syncs.

mod ride;

use std::io;
use std::sync::{Arc, OnceLock, mpsc};
use std::thread::sleep;
use std::time::{Duration, Instant};

use daybook_cluster::{Dispatch, Lane, Network, Peer};
use daybook_disk::Disk;
use daybook_format::protocol::FromLog;
use daybook_format::witness::{FromWitness, Life, ToWitness};
use daybook_format::{ClusterId, LogId, Position, ProjectionId};
use daybook_lock::Mutex;
use daybook_witness::{Config, Job, Witness};

use self::ride::Ride;
use crate::clock;
use crate::marker::MarkerPlace;
use crate::process::{Priority, spawn_worker};

/// After a failure of the disk. Readers lose nothing meanwhile, unless this one is their majority.
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// How long an operator waits for the ring's files to open.
const OPENING_LIMIT: Duration = Duration::from_secs(2);

pub(super) struct WitnessHandle {
    shared: Arc<Shared>,
    /// If it is full, the thread has yet to look.
    wake: mpsc::SyncSender<()>,
    /// The commit point when this process first knew itself confirmed.
    pub confirmed_at: Arc<OnceLock<Position>>,
}

struct Shared {
    /// `None` until the first message, so that nothing is stored before the cluster's version allows.
    witness: Mutex<Option<Witness>>,
    network: Network,
    /// Those that the syncing thread keeps.
    figures: Mutex<RingFigures>,
    ride: Ride,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct RingFigures {
    pub is_sound: bool,
    pub is_failing: bool,
    pub held_bytes: usize,
    pub syncs: u64,
    pub syncing: Duration,
    pub riding: Duration,
}

impl WitnessHandle {
    pub fn start(
        (cluster, id): (ClusterId, LogId),
        disk: Arc<dyn Disk>,
        marker: &MarkerPlace,
        network: &Network,
    ) -> Self {
        let (witness, figures, ride) = Default::default();
        let shared = Arc::new(Shared { witness, network: network.clone(), figures, ride });
        let (wake, woken) = mpsc::sync_channel(1);
        let (own, memory, boot) = (shared.clone(), marker.disk.clone(), marker.boot);
        let confirmed_at = Arc::new(OnceLock::new());
        let since = confirmed_at.clone();
        spawn_worker("witness", Priority::Normal, move || {
            let open =
                || Witness::open(&Config::new(cluster, id, boot, rand::random()), &*disk, &*memory);
            for () in woken {
                let tidy = since.get().and_then(|&at| own.witness.lock().as_mut()?.end_doubt(at));
                tidy.into_iter().for_each(|tidy| tidy(&*disk));
                if let Err(error) = own.write_all(open) {
                    if !std::mem::replace(&mut own.figures.lock().is_failing, true) {
                        tracing::warn!(%error, "this replica cannot witness records of reads");
                    }
                    sleep(RETRY_PAUSE);
                }
            }
        });
        Self { shared, wake, confirmed_at }
    }

    pub fn figures(&self) -> RingFigures {
        let held_bytes =
            self.shared.witness.lock().as_ref().map_or(0, |it| it.keeper().held_bytes());
        let is_sound = self.is_sound();
        RingFigures { is_sound, held_bytes, ..*self.shared.figures.lock() }
    }

    /// Call as the log begins a write.
    pub fn note_log_write(&self) {
        if self.shared.network.is_loopback() {
            self.shared.ride.offer();
        }
    }

    pub fn hear(&self, from: ProjectionId, message: ToWitness) {
        let mut slot = self.shared.witness.lock();
        let needs_thread = slot.as_ref().is_none_or(Witness::has_dropped_end)
            || matches!(message, ToWitness::Append { .. });
        let reply = slot.as_mut().map(|it| it.hear(clock::time(), from, message)).transpose();
        if reply.is_err() {
            *slot = None;
        }
        drop(slot);
        self.shared.send(reply.ok().flatten().flatten().map(|reply| (from, reply)));
        if needs_thread {
            _ = self.wake.try_send(());
        }
    }

    /// Opens the witness if no projection has spoken to it yet. `None` if its disk is failing.
    pub async fn life(&self) -> Option<Life> {
        let began = Instant::now();
        _ = self.wake.try_send(());
        loop {
            let life = self.shared.witness.lock().as_ref().map(|it| it.keeper().life());
            if life.is_some() || began.elapsed() >= OPENING_LIMIT {
                return life;
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    pub fn has_lost_ring(&self) -> bool {
        self.shared.witness.lock().as_ref().is_some_and(|it| it.keeper().has_lost_ring())
    }

    pub fn has_dropped_end(&self) -> bool {
        self.shared.witness.lock().as_ref().is_some_and(Witness::has_dropped_end)
    }

    /// Whether it is known that no record of a read relies on what an earlier life may have lost.
    pub fn is_sound(&self) -> bool {
        let witness = self.shared.witness.lock();
        witness
            .as_ref()
            .zip(self.confirmed_at.get())
            .is_some_and(|(it, at)| it.keeper().is_sound(*at))
    }
}

impl Shared {
    fn write_all(&self, open: impl Fn() -> io::Result<Witness>) -> io::Result<()> {
        if self.witness.lock().is_none() {
            let witness = open()?;
            *self.witness.lock() = Some(witness);
            self.figures.lock().is_failing = false;
        }
        while let Some(job) = self.next_job() {
            let began = Instant::now();
            let (done, took) = (job.run(), began.elapsed());
            let failure = done.failure().map(|error| io::Error::other(error.to_string()));
            let mut slot = self.witness.lock();
            let Some(witness) = slot.as_mut() else { break };
            let replies = witness.finish(done).inspect_err(|_| *slot = None)?;
            drop(slot);
            self.send(replies);
            failure.map_or(Ok(()), Err)?;
            self.count_sync(took);
        }
        Ok(())
    }

    fn count_sync(&self, time: Duration) {
        let mut figures = self.figures.lock();
        figures.syncs += 1;
        figures.syncing += time;
        figures.is_failing = false;
    }

    fn next_job(&self) -> Option<Job> {
        let began = Instant::now();
        self.ride.wait();
        let job = self.witness.lock().as_mut()?.next_job()?;
        self.figures.lock().riding += began.elapsed();
        Some(job)
    }

    fn send(&self, replies: impl IntoIterator<Item = (ProjectionId, FromWitness)>) {
        let mut dispatch = Dispatch::new(&self.network);
        for (to, reply) in replies {
            dispatch.send(Peer::Projection(to), Lane::Main, &FromLog::Witness(reply));
        }
    }
}

impl super::LogHandle {
    /// Whether the log is known to have every record of a read that this replica has witnessed.
    pub fn owes_no_records(&self) -> bool {
        let handle = &self.inbox.witness;
        let is_empty = |it: &Witness| it.keeper().held_bytes() == 0;
        handle.is_sound() && handle.shared.witness.lock().as_ref().is_some_and(is_empty)
    }
}
