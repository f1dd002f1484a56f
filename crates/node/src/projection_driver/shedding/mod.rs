//! Sending clients elsewhere while this projection cannot serve them in time and its peers can.
//!
//! Until some request is late, or its rows are stale, it sends no message and does not touch the disk.

mod isolation;
mod judge;

use std::sync::Arc;
use std::time::{Duration, Instant};

use daybook_cluster::{Lane, Membership, Network, Peer};
use daybook_disk::Disk;
use daybook_format::protocol::OWN_WAIT_LIMIT;
use daybook_format::{ProjectionId, Time};
use daybook_lock::Mutex;
use daybook_projection::{PeerMessage, Projection, State, Strain};
use daybook_wire::Server;
use tokio::time::sleep;

use crate::clock;
use isolation::Isolation;
use judge::{Judge, LATE};

const REVIEW_GAP: Duration = LATE.checked_div(4).unwrap();
/// Written and synced to time the disk. Its name is removed at once.
const PROBE_FILE: &str = "probe";

#[derive(Clone)]
pub(crate) struct Shedding(Arc<Shared>);

struct Shared {
    projection: Projection,
    network: Network,
    judge: Mutex<Judge>,
    disk: Mutex<DiskTimes>,
}

#[derive(Default)]
struct DiskTimes {
    probing_since: Option<Instant>,
    last: Duration,
}

/// Whether waits to catch up are getting anywhere.
#[derive(Default)]
struct Headway {
    made_at: Time,
    /// When it asked for the newest commit point that it has applied.
    complete_at: Time,
}

impl Headway {
    fn has_stopped(&mut self, now: Time, staleness: Option<Duration>) -> bool {
        let Some(staleness) = staleness else { return false };
        if now.since(self.complete_at) > staleness + REVIEW_GAP {
            let complete_at = Time(now.0.saturating_sub(staleness.as_micros() as u64));
            *self = Self { made_at: now, complete_at };
        }
        now.since(self.made_at) > LATE * 2
    }
}

impl Shedding {
    pub fn start(
        projection: &Projection,
        server: &Server,
        disk: Arc<dyn Disk>,
        membership: &Arc<Membership>,
        network: &Network,
    ) -> Self {
        let shedding = Self(Arc::new(Shared {
            projection: projection.clone(),
            network: network.clone(),
            judge: Mutex::new(Judge::new(projection.config().id)),
            disk: Mutex::default(),
        }));
        tokio::spawn(shedding.clone().watch(server.clone(), disk, membership.clone()));
        shedding
    }

    /// What would delay any request here: how stale its rows are, or how long its disk takes.
    pub fn strain(&self) -> Strain {
        let status = self.0.projection.status();
        // A large entry strains every projection, and the last to finish it is not sick.
        let since_gain = status.since_large_entry.unwrap_or(Duration::MAX);
        let since_news = self.0.network.time_since_large_entry();
        let staleness = status.staleness.unwrap_or_default().min(since_gain).min(since_news);
        let is_shedding = self.0.judge.lock().is_shedding();
        let disk = self.0.disk.lock();
        let probing = disk.probing_since.map(|since| since.elapsed()).unwrap_or_default();
        let syncing = disk.last.max(probing);
        let syncing = if syncing < OWN_WAIT_LIMIT { syncing.min(since_gain) } else { syncing };
        Strain { delay: staleness.max(syncing), is_shedding }
    }

    /// A projection that is not serving could take nobody's clients, so it says nothing.
    pub fn answer(&self, to: ProjectionId) {
        if self.0.projection.status().state == State::Serving {
            self.send(to, &PeerMessage::Strain(self.strain()));
        }
    }

    pub fn hear(&self, from: ProjectionId, strain: Strain) {
        self.0.judge.lock().hear(clock::time(), from, strain);
    }

    fn send(&self, to: ProjectionId, message: &PeerMessage) {
        self.0.network.send(Peer::Projection(to), Lane::Main, message);
    }

    async fn watch(self, server: Server, disk: Arc<dyn Disk>, membership: Arc<Membership>) {
        let (own, mut ended_late) = (self.0.projection.config().id, 0);
        let (mut headway, mut isolation) = (Headway::default(), Isolation::default());
        let mut was_dismissing = false;
        loop {
            sleep(REVIEW_GAP).await;
            let before = ended_late;
            ended_late = server.waits().longer_than(LATE.as_millis() as u64);
            let late = (ended_late - before) as u32 + server.waiting_longer_than(LATE) as u32;
            let (was_shedding, roster) = (self.0.judge.lock().is_shedding(), membership.roster());
            if late > 0 || was_shedding {
                self.probe(&disk);
            } else {
                self.0.disk.lock().last = Duration::ZERO;
            }
            let (delay, members) = (self.strain().delay, roster.projections().count());
            if late > 0 || was_shedding || Isolation::needs_reports(delay) {
                let peers = roster.projections().filter(|&id| id != own);
                peers.for_each(|peer| self.send(peer, &PeerMessage::AskStrain));
            }
            let is_cut_off = self.0.projection.status().is_cut_off;
            let mut judge = self.0.judge.lock();
            judge.review(clock::time(), delay, late, members);
            let is_isolated = isolation.review(clock::time(), delay, judge.reports(), members);
            let is_shedding = judge.is_shedding();
            drop(judge);
            let is_dismissing = is_shedding || (is_cut_off && is_isolated);
            if is_dismissing != std::mem::replace(&mut was_dismissing, is_dismissing) {
                match is_dismissing {
                    true => self.log_cause(delay),
                    false => tracing::info!("taking clients again"),
                }
                server.shed(is_dismissing);
            }
            // The server turns these refusals into dismissals, which cost open transactions their work.
            if headway.has_stopped(clock::time(), self.0.projection.status().staleness)
                && is_shedding
            {
                self.0.projection.end_waits_to_catch_up();
            }
        }
    }

    /// A delay beyond the staleness is the disk's. A stale projection that is not behind has not
    /// heard from the log.
    fn log_cause(&self, delay: Duration) {
        let (status, store) = (self.0.projection.status(), self.0.projection.store());
        tracing::warn!(
            ?delay,
            staleness = ?status.staleness.unwrap_or_default(),
            entries_behind = status.commit.since(status.replayed),
            is_store_full = store.is_full(),
            "too slow, so sending clients elsewhere"
        );
    }

    /// Starts a probe of the disk, unless one is under way.
    fn probe(&self, disk: &Arc<dyn Disk>) {
        let (shared, disk, began) = (self.0.clone(), disk.clone(), Instant::now());
        if *self.0.disk.lock().probing_since.get_or_insert(began) != began {
            return;
        }
        tokio::task::spawn_blocking(move || {
            // A full or failing disk is the store's to report. Only the time matters here.
            _ = disk.create(PROBE_FILE).and_then(|file| {
                disk.remove(PROBE_FILE)?;
                file.write_at(0, &[0])?;
                file.sync()
            });
            *shared.disk.lock() = DiskTimes { probing_since: None, last: began.elapsed() };
        });
    }
}
