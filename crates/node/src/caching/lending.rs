//! What caching projections ask of their peers. Every projection answers, and no answer is trusted.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use bytes::Bytes;
use daybook_cluster::{Lane, Network, Peer};
use daybook_format::ProjectionId;
use daybook_lock::Mutex;
use daybook_projection::{PeerMessage, Projection, State, Wanted};

use super::tenant::namings;
use crate::process::{Priority, spawn_worker};

/// A few times what the archive takes.
const PATIENCE: Duration = Duration::from_millis(250);
/// A peer that was silent for that long is not asked for this long.
const SHUNNED_FOR: Duration = Duration::from_secs(2);
/// Questions beyond this many are refused at once.
const QUEUE: usize = 256;

type Question = (ProjectionId, u64, Wanted);

#[derive(Clone)]
pub(crate) struct Lending {
    network: Network,
    questions: SyncSender<Question>,
    asked: Arc<Mutex<Asked>>,
}

#[derive(Default)]
struct Asked {
    last: u64,
    waiting: BTreeMap<(ProjectionId, u64), SyncSender<Option<Bytes>>>,
    shunned_until: BTreeMap<ProjectionId, Instant>,
}

impl Lending {
    /// Pass the receiver to [`Lending::start`].
    pub fn new(network: &Network) -> (Self, Receiver<Question>) {
        let (questions, queue) = sync_channel(QUEUE);
        let asked = Mutex::new(Asked { last: rand::random::<u32>().into(), ..Asked::default() });
        (Self { network: network.clone(), questions, asked: Arc::new(asked) }, queue)
    }

    pub fn start(&self, projection: &Projection, queue: Receiver<Question>) {
        let (lending, projection) = (self.clone(), projection.clone());
        spawn_worker("lend", Priority::Normal, move || {
            for (from, ask, wanted) in queue {
                lending.answer(from, ask, find(&projection, wanted));
            }
        });
    }

    fn answer(&self, to: ProjectionId, ask: u64, bytes: Option<Bytes>) {
        self.network.send(Peer::Projection(to), Lane::Bulk, &PeerMessage::Lent { ask, bytes });
    }

    pub fn hear_question(&self, from: ProjectionId, ask: u64, wanted: Wanted) {
        if self.questions.try_send((from, ask, wanted)).is_err() {
            self.answer(from, ask, None);
        }
    }

    pub fn hear_answer(&self, from: ProjectionId, ask: u64, bytes: Option<Bytes>) {
        if let Some(waiter) = self.asked.lock().waiting.remove(&(from, ask)) {
            _ = waiter.try_send(bytes);
        }
    }

    /// The projections that are connected, and have not been silent lately.
    pub fn peers(&self) -> Vec<ProjectionId> {
        let (mut peers, now) = (self.network.connected_projections(), Instant::now());
        let asked = self.asked.lock();
        peers.retain(|peer| asked.shunned_until.get(peer).is_none_or(|&until| until <= now));
        peers
    }

    /// It blocks.
    pub fn ask(&self, peer: ProjectionId, wanted: Wanted) -> Option<Bytes> {
        let ((waiter, answer), mut asked) = (sync_channel(1), self.asked.lock());
        asked.last += 1;
        let ask = asked.last;
        asked.waiting.insert((peer, ask), waiter);
        drop(asked);
        self.network.send(Peer::Projection(peer), Lane::Main, &PeerMessage::Borrow { ask, wanted });
        answer.recv_timeout(PATIENCE).unwrap_or_else(|_| {
            let mut asked = self.asked.lock();
            asked.waiting.remove(&(peer, ask));
            asked.shunned_until.insert(peer, Instant::now() + SHUNNED_FOR);
            None
        })
    }
}

fn find(projection: &Projection, wanted: Wanted) -> Option<Bytes> {
    match wanted {
        Wanted::Bytes(chunk) => projection.store().lend(chunk),
        Wanted::Namings if projection.status().state == State::Serving => {
            postcard::to_stdvec(&namings(&projection.view().latest()).ok()?).ok().map(Into::into)
        }
        Wanted::Namings => None,
    }
}
