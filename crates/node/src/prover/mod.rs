//! A log replica's tree, on a thread of its own.
//!
//! It reads committed entries as any client does, so the core spends nothing on it but one query
//! for each megabyte, and it cannot sign an entry that has not committed. A question that needs an
//! archive is set aside meanwhile, since every archive's next part needs a checkpoint from here.

mod old_tiles;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use daybook_disk::Disk;
use daybook_format::Position;
use daybook_format::protocol::{Answer, FromLog, OWN_WAIT_LIMIT, Query};
use daybook_lock::Mutex;
use daybook_log::{ClientId, Effect, Status};
use daybook_proof::{Keeper, NoteKey, TreeError, TreeStatus};

use crate::process::{Priority, spawn_worker};
use crate::trimming::WithFloor;
use old_tiles::{Awaited, OldTiles};

/// Questions beyond this many are turned away, and put to another replica.
const QUEUE: usize = 256;
const GROW_GAP: Duration = Duration::from_millis(50);
/// Between looks at the questions that are set aside.
const WAITING_GAP: Duration = Duration::from_millis(2);
/// One tile each time covers six billion entries in about a day.
const SCRUB_GAP: Duration = Duration::from_secs(1);
const SAVE_GAP: Duration = Duration::from_secs(10);

/// Shared between the core's thread, the tree's and `/metrics`.
#[derive(Default)]
pub(crate) struct TreeGauges {
    /// How far the log is both committed and on this replica's disk.
    settled: AtomicU64,
    /// Where the log ends, or 0 unless the replica is confirmed.
    confirmed_end: AtomicU64,
    status: Mutex<TreeStatus>,
}

impl TreeGauges {
    pub fn status(&self) -> TreeStatus {
        *self.status.lock()
    }
}

struct Question {
    from: ClientId,
    ask: u64,
    query: Query,
    asked_at: Instant,
}

pub(crate) struct Prover {
    questions: SyncSender<Question>,
    pub gauges: Arc<TreeGauges>,
}

impl Prover {
    pub fn start(
        disk: Arc<dyn Disk>,
        (key, replicas): (NoteKey, usize),
        log: WithFloor,
        reply: impl Fn(Effect) + Send + 'static,
    ) -> Self {
        let ((questions, queue), gauges) = (sync_channel(QUEUE), Arc::new(TreeGauges::default()));
        let prover = Self { questions, gauges: gauges.clone() };
        spawn_worker("tree", Priority::Background, move || {
            let (keeper, log) = (Keeper::open(disk, key, replicas), OldTiles::new(log));
            Worker { keeper, log, gauges, waiting: Vec::new() }.run(&queue, reply);
        });
        prover
    }

    pub fn heard(&self, status: &Status) {
        self.gauges.settled.store(status.commit.min(status.durable).get(), Relaxed);
        let end = if status.confirmed { status.last.get() } else { 0 };
        self.gauges.confirmed_end.store(end, Relaxed);
    }

    /// Returns whether the tree will answer. If not, the core says that it cannot.
    pub fn take(&self, from: ClientId, ask: u64, query: &Query) -> bool {
        let question = || Question { from, ask, query: query.clone(), asked_at: Instant::now() };
        query.is_for_tree() && self.questions.try_send(question()).is_ok()
    }
}

struct Worker {
    keeper: Keeper,
    log: OldTiles<WithFloor>,
    gauges: Arc<TreeGauges>,
    /// At most [`QUEUE`].
    waiting: Vec<(Question, Awaited)>,
}

impl Worker {
    fn run(mut self, queue: &Receiver<Question>, reply: impl Fn(Effect)) {
        let [mut grow_at, mut scrub_at, mut save_at] = [Instant::now(); 3];
        loop {
            let most = if self.waiting.is_empty() { GROW_GAP } else { WAITING_GAP };
            match queue.recv_timeout(grow_at.saturating_duration_since(Instant::now()).min(most)) {
                Ok(question) => self.answer(question, &reply),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            let is_due = |(question, awaited): &mut (Question, _)| {
                self.log.has_come(awaited) || question.asked_at.elapsed() >= OWN_WAIT_LIMIT
            };
            for (question, _) in Vec::from_iter(self.waiting.extract_if(.., is_due)) {
                self.answer(question, &reply);
            }
            let (now, settled) = (Instant::now(), Position::new(self.gauges.settled.load(Relaxed)));
            if now >= grow_at {
                if let end @ 1.. = self.gauges.confirmed_end.load(Relaxed) {
                    told(self.keeper.check_end(Position::new(end)), &self.log);
                }
                let has_more = told(self.keeper.grow(&self.log, settled), &self.log) == Some(true);
                grow_at = if has_more { now } else { now + GROW_GAP };
            }
            if now >= scrub_at {
                told(self.keeper.scrub(&self.log), &self.log);
                scrub_at = now + SCRUB_GAP;
            }
            if now >= save_at && (Position::new(1)..=settled).contains(&self.keeper.status().size) {
                let saved = self.keeper.save(settled);
                _ = saved.inspect_err(|error| tracing::warn!(%error, "cannot save the tree"));
                save_at = now + SAVE_GAP;
            }
            *self.gauges.status.lock() = self.keeper.status();
            // A tree that is ahead of a full disk is never saved, and only trimming may end that.
            let is_stuck = now >= save_at + SAVE_GAP / 2 && self.keeper.status().size > settled;
            self.log.log.1.spare(if is_stuck {
                Position::UNCOMMITTED
            } else {
                self.keeper.spared()
            });
        }
    }

    /// One that waits too long is turned away. Whoever still wants it asks again.
    fn answer(&mut self, question: Question, reply: &impl Fn(Effect)) {
        self.log.awaited.take();
        let outcome = self.keeper.answer(&self.log, &question.query);
        let may_wait = self.waiting.len() < QUEUE && question.asked_at.elapsed() < OWN_WAIT_LIMIT;
        if let Some(awaited) = self.log.awaited.take().filter(|_| may_wait) {
            return self.waiting.push((question, awaited));
        }
        let answer = told(outcome, &self.log).unwrap_or(Answer::Unavailable);
        let message = FromLog::Answer { ask: question.ask, answer };
        reply(Effect::SendClient { to: question.from, message });
    }
}

/// A log that cannot answer yet is ordinary, and it reports its own damage.
fn told<T>(outcome: Result<T, TreeError>, tiles: &OldTiles<WithFloor>) -> Option<T> {
    use daybook_proof::EntriesError::Unreadable;
    match &outcome {
        Ok(_)
        | Err(
            TreeError::Behind { .. } | TreeError::Outside { .. } | TreeError::Log(Unreadable(_)),
        ) => {}
        Err(error) => {
            tracing::warn!(%error, "the tree met a problem");
            tiles.forget();
        }
    }
    outcome.ok()
}
