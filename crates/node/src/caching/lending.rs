//! Carries what caching projections ask of their peers, and the answers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use bytes::Bytes;
use daybook_cluster::{Lane, Network, Peer};
use daybook_format::ProjectionId;
use daybook_lock::Mutex;
use daybook_projection::{PeerMessage, Projection, Wanted};
use daybook_snapshots::Lender;
use daybook_value::patience::Patience;
use tokio::sync::oneshot;

use crate::process::{Priority, spawn_worker};

/// A peer that answers nothing for this long is passed over. It is a few times what the archive takes.
const SILENCE: Duration = Duration::from_millis(250);
/// It is then not asked for what others have too, until it is heard or this has passed.
const SHUNNED_FOR: Duration = Duration::from_secs(2);
/// For one answer. An advance always gets it, since a change of lender leaves a cache cold.
const LONGEST: Duration = Duration::from_secs(2);
/// Questions beyond this many are refused at once.
const QUEUE: usize = 16_384;
/// So that one read of the disk does not hold up all the others.
const THREADS: usize = 4;
const TICK_GAP: Duration = Duration::from_secs(1);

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
    waiting: BTreeMap<(ProjectionId, u64), oneshot::Sender<Option<Bytes>>>,
    shunned_until: BTreeMap<ProjectionId, Instant>,
    heard_at: BTreeMap<ProjectionId, Instant>,
}

impl Lending {
    /// Pass the receiver to [`Lending::start`].
    pub fn new(network: &Network) -> (Self, Receiver<Question>) {
        let (questions, queue) = sync_channel(QUEUE);
        let asked = Mutex::new(Asked { last: rand::random::<u32>().into(), ..Asked::default() });
        (Self { network: network.clone(), questions, asked: Arc::new(asked) }, queue)
    }

    pub fn start(&self, projection: &Projection, queue: Receiver<Question>) {
        let (shared, started) = (
            Arc::new((self.clone(), Lender::new(projection.clone()), Mutex::new(queue))),
            Instant::now(),
        );
        for shared in std::iter::repeat_n(shared, THREADS) {
            spawn_worker("lend", Priority::Normal, move || {
                let (lending, lender, queue) = &*shared;
                loop {
                    let question = queue.lock().recv_timeout(TICK_GAP);
                    if let Ok((from, ask, wanted)) = question {
                        lending.answer(from, ask, lender.answer(wanted, started.elapsed()));
                    }
                    lender.tick(started.elapsed());
                }
            });
        }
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
        let mut asked = self.asked.lock();
        asked.heard_at.insert(from, Instant::now());
        asked.shunned_until.remove(&from);
        if let Some(waiter) = asked.waiting.remove(&(from, ask)) {
            drop(asked);
            _ = waiter.send(bytes);
        }
    }

    pub fn peers(&self) -> Vec<ProjectionId> {
        self.network.connected_projections()
    }

    /// It blocks.
    pub fn ask(&self, peer: ProjectionId, wanted: Wanted, patience: &Patience) -> Option<Bytes> {
        let ((waiter, mut answer), mut asked) = (oneshot::channel(), self.asked.lock());
        let has_rivals = matches!(wanted, Wanted::Bytes(_) | Wanted::Namings);
        if has_rivals && asked.shunned_until.get(&peer).is_some_and(|&it| Instant::now() < it) {
            return None;
        }
        asked.last += 1;
        let ask = asked.last;
        asked.waiting.insert((peer, ask), waiter);
        drop(asked);
        self.network.send(Peer::Projection(peer), Lane::Main, &PeerMessage::Borrow { ask, wanted });
        let began = Instant::now();
        let is_silent = || {
            has_rivals
                && self.asked.lock().heard_at.get(&peer).is_none_or(|it| it.elapsed() >= SILENCE)
        };
        while began.elapsed() < LONGEST && !patience.has_ended() {
            match patience.wait(Some(SILENCE), &mut answer) {
                Some(answer) => return answer.ok().flatten(),
                None if began.elapsed() >= SILENCE && is_silent() => {
                    self.asked.lock().shunned_until.insert(peer, Instant::now() + SHUNNED_FOR);
                    break;
                }
                None => {}
            }
        }
        self.asked.lock().waiting.remove(&(peer, ask));
        None
    }
}
