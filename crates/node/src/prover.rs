//! A log replica's tree, on a thread of its own.
//!
//! It reads committed entries as any client does, so the core spends nothing on it but one query
//! for each megabyte, and it cannot sign an entry that has not committed.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use daybook_disk::Disk;
use daybook_format::Position;
use daybook_format::protocol::{Answer, FromLog, Query};
use daybook_lock::Mutex;
use daybook_log::{ClientId, Effect, Status};
use daybook_proof::{Keeper, NoteKey, TreeError, TreeStatus};

use crate::process::{Priority, spawn_worker};
use crate::trimming::WithFloor;

/// Questions beyond this many are turned away, and put to another replica.
const QUEUE: usize = 256;
const GROW_GAP: Duration = Duration::from_millis(50);
/// One tile each time covers six billion entries in about a day.
const SCRUB_GAP: Duration = Duration::from_secs(1);
const SAVE_GAP: Duration = Duration::from_secs(10);

/// Shared between the core's thread, the tree's and `/metrics`.
#[derive(Default)]
pub(crate) struct TreeGauges {
    /// How far the log is both committed and on this replica's disk.
    settled: AtomicU64,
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
            Worker { keeper: Keeper::open(disk, key, replicas), log, gauges }.run(&queue, reply);
        });
        prover
    }

    pub fn heard(&self, status: &Status) {
        self.gauges.settled.store(status.commit.min(status.durable).get(), Relaxed);
    }

    /// Returns whether the tree will answer. If not, the core says that it cannot.
    pub fn take(&self, from: ClientId, ask: u64, query: &Query) -> bool {
        !matches!(query, Query::Entries { .. })
            && self.questions.try_send(Question { from, ask, query: query.clone() }).is_ok()
    }
}

struct Worker {
    keeper: Keeper,
    log: WithFloor,
    gauges: Arc<TreeGauges>,
}

impl Worker {
    fn run(mut self, queue: &Receiver<Question>, reply: impl Fn(Effect)) {
        let [mut grow_at, mut scrub_at, mut save_at] = [Instant::now(); 3];
        loop {
            match queue.recv_timeout(grow_at.saturating_duration_since(Instant::now())) {
                Ok(Question { from, ask, query }) => {
                    let answer = told(self.keeper.answer(&self.log, &query));
                    let answer = answer.unwrap_or(Answer::Unavailable);
                    reply(Effect::SendClient {
                        to: from,
                        message: FromLog::Answer { ask, answer },
                    });
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            let (now, settled) = (Instant::now(), Position::new(self.gauges.settled.load(Relaxed)));
            if now >= grow_at {
                let has_more = told(self.keeper.grow(&self.log, settled)) == Some(true);
                grow_at = if has_more { now } else { now + GROW_GAP };
            }
            if now >= scrub_at {
                told(self.keeper.scrub(&self.log));
                scrub_at = now + SCRUB_GAP;
            }
            if now >= save_at && (Position::new(1)..=settled).contains(&self.keeper.status().size) {
                let saved = self.keeper.save(settled);
                _ = saved.inspect_err(|error| tracing::warn!(%error, "cannot save the tree"));
                save_at = now + SAVE_GAP;
            }
            *self.gauges.status.lock() = self.keeper.status();
            self.log.1.spare(self.keeper.spared());
        }
    }
}

/// A log that cannot answer yet is ordinary, and it reports its own damage.
fn told<T>(outcome: Result<T, TreeError>) -> Option<T> {
    use daybook_proof::EntriesError::Unreadable;
    match &outcome {
        Ok(_)
        | Err(
            TreeError::Behind { .. } | TreeError::Outside { .. } | TreeError::Log(Unreadable(_)),
        ) => {}
        Err(error) => tracing::warn!(%error, "the tree met a problem"),
    }
    outcome.ok()
}
