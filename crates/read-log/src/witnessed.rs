//! Sends records to the witnesses, so that a strict reader need not wait for a commit.
//!
//! Batches still commit, as `linger` decides. A reader goes on at whichever comes first.

use std::collections::{BTreeMap, VecDeque};
use std::fmt::Debug;
use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use daybook_evidence::read_log::{KEY_BYTES, Name};
use daybook_format::witness::{Chunk, FromWitness, ToWitness};
use daybook_format::{ClusterVersion, KeyRange, LogId, Now, Time};
use daybook_lock::Mutex;
use daybook_projection::Projection;
use daybook_runtime::{Instant, first, timeout_at, yield_now};
use daybook_store::Reader;
use daybook_witness::{Agent, BarrierId, Census, Effect, Timing};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::{Notify, oneshot};

use crate::entries::{has_sixth_version, has_version};
use crate::linger::AtWitnesses;
use crate::{Batch, Queue, ReadLog, Ticket, WitnessFigures, wall_clock};

/// With fewer records than this at the witnesses and not yet safe, the next one leaves at once.
const FEW_RECORDS: u64 = 8;
/// So distant witnesses do not make records gather for long.
const LONGEST_GATHERING: Duration = Duration::from_millis(1);

/// The way to the log replicas. Their replies go to [`ReadLog::hear`].
pub trait Witnesses: Debug + Send + Sync {
    fn count(&self) -> u8;

    /// It never blocks, and the message may be lost.
    fn send(&self, to: LogId, message: ToWitness);
}

pub(crate) struct Witnessed {
    link: Arc<dyn Witnesses>,
    began: Instant,
    /// Whether the cluster's version has witnesses, and something is sending to them.
    is_on: AtomicBool,
    /// The ticket of the last record that a reader needs to outlive the disk.
    wanted: AtomicU64,
    pub has_work: Notify,
    /// Taken after the queue.
    pub state: Mutex<State>,
}

pub(crate) struct State {
    pub agent: Agent,
    /// One for each chunk that has not let its readers go, oldest first.
    marks: VecDeque<Mark>,
    /// The last record of the last batch that left the queue without being sent.
    skipped: Ticket,
    pub barriers: BTreeMap<BarrierId, oneshot::Sender<Vec<Vec<u8>>>>,
    pub figures: WitnessFigures,
}

/// Every record up to `last` is safe once the chunks before `end` are, and `skipped` has committed.
struct Mark {
    end: u64,
    last: Ticket,
    skipped: Ticket,
    sent: Instant,
}

/// How much of a batch has become chunks.
#[derive(Clone, Copy)]
pub(crate) struct Sent {
    bytes: usize,
    /// The number of the chunk after its last.
    end: u64,
}

impl Witnessed {
    pub fn new(link: Arc<dyn Witnesses>, projection: &str, process: u64) -> Self {
        let agent = Agent::new(projection.into(), process, link.count(), Timing::default());
        let (marks, skipped, barriers, figures) = Default::default();
        let state = Mutex::new(State { agent, marks, skipped, barriers, figures });
        let (is_on, wanted, has_work) = Default::default();
        Self { link, began: Instant::now(), is_on, wanted, has_work, state }
    }

    fn time(&self) -> Time {
        Time(self.began.elapsed().as_micros() as u64)
    }
}

impl ReadLog {
    /// Starts to make a record outlive this projection's disk.
    pub(crate) fn want_kept(&self, ticket: Ticket) {
        match self.witnessed.as_ref().filter(|it| it.is_on.load(SeqCst)) {
            None => self.hurry(ticket),
            Some(it) if it.wanted.fetch_max(ticket.0, SeqCst) < ticket.0 => {
                it.has_work.notify_one()
            }
            Some(_) => {}
        }
    }

    pub fn hear(&self, from: LogId, message: FromWitness) {
        let Some(witnessed) = &self.witnessed else { return };
        let mut state = witnessed.state.lock();
        state.agent.hear(witnessed.time(), from, message);
        self.let_readers_go(&mut state);
        witnessed.has_work.notify_one();
    }

    fn let_readers_go(&self, State { agent, marks, figures, .. }: &mut State) {
        let safe = agent.writer().safe();
        let is_safe = |it: &mut Mark| it.end <= safe && self.committed.covers(it.skipped);
        let count = |mark: &Mark| {
            figures.chunks += 1;
            figures.waited += mark.sent.elapsed();
        };
        if let Some(mark) = std::iter::from_fn(|| marks.pop_front_if(is_safe)).inspect(count).last()
        {
            self.kept.raise(mark.last);
        }
    }

    /// How the oldest batch in the queue stands, if it may wait with the witnesses.
    pub(crate) fn at_witnesses(&self, projection: &Projection) -> Option<AtWitnesses> {
        let (held_bytes, projections) = {
            let agent = &self.witnessed.as_ref()?.state.lock().agent;
            (agent.writer().stream().map(|_| agent.writer().held_bytes())?, agent.projections())
        };
        // On 0.6.0, a query with `AT LEAST` sees only the records that have committed.
        let latest = projection.view().latest();
        has_version(&latest, ClusterVersion::EIGHTH).ok()?.then_some(())?;
        let opening = self.queue.lock().batches.front().map(|it| self.opening_of(it))?;
        let (mut keys, mut pieces) =
            (latest.scan(&KeyRange::prefixed(&opening[..KEY_BYTES])).ok()?, 0);
        while keys.next().ok()?.is_some() {
            pieces += 1;
        }
        Some(AtWitnesses { kept: self.kept.last(), held_bytes, projections, pieces })
    }

    fn opening_of(&self, batch: &Batch) -> Vec<u8> {
        let name = Name { projection: &self.name, process: self.process, sequence: batch.number };
        batch.packer.opening(name)
    }

    /// Call as a batch leaves the queue. One that no strict reader has needed costs witnesses nothing.
    pub(crate) fn finish_sending(&self, batch: &mut Batch) {
        match (&self.witnessed, batch.sent) {
            (Some(witnessed), Some(_)) => self.send_rest(witnessed, batch),
            (Some(witnessed), None) => witnessed.state.lock().skipped = batch.last,
            (None, _) => {}
        }
    }

    /// This batch has committed, and so have all before it.
    pub(crate) fn release_witnesses(&self, batch: &Batch) {
        let Some(witnessed) = &self.witnessed else { return };
        let mut state = witnessed.state.lock();
        if let Some(Sent { end, .. }) = batch.sent {
            state.figures.chunks_committed_first += end.saturating_sub(state.agent.writer().safe());
            state.agent.commit(end);
        }
        self.let_readers_go(&mut state);
        witnessed.has_work.notify_one();
    }

    fn send_rest(&self, witnessed: &Witnessed, batch: &mut Batch) {
        let from = batch.sent.map_or(0, |sent| sent.bytes);
        if from == batch.packer.bytes() {
            return;
        }
        // A copy that another may commit can never be changed.
        self.void_provisional(batch);
        let opens_batch = batch.sent.is_none();
        let mut bytes = if opens_batch { self.opening_of(batch) } else { Vec::new() };
        bytes.extend_from_slice(&batch.packer.records()[from..]);
        let State { agent, marks, skipped, .. } = &mut *witnessed.state.lock();
        agent.push(witnessed.time(), Chunk { opens_batch, bytes: bytes.into() });
        let end = agent.writer().end();
        marks.push_back(Mark { end, last: batch.last, skipped: *skipped, sent: Instant::now() });
        batch.sent = Some(Sent { bytes: batch.packer.bytes(), end });
        witnessed.has_work.notify_one();
    }

    /// Sends records, and recovers those of dead projections, for ever.
    pub(crate) async fn keep_witnessed(&self, projection: &Projection) {
        let Some(witnessed) = &self.witnessed else { return };
        let (mut tasks, mut effects) = (FuturesUnordered::new(), Vec::new());
        loop {
            let next = self.step(witnessed, projection, &mut effects);
            for effect in effects.drain(..) {
                match effect {
                    Effect::Send(to, message) => witnessed.link.send(to, message),
                    Effect::Run(task) => tasks.push(self.run(witnessed, projection, task)),
                    Effect::Gathered(id, batches) => {
                        let barrier = witnessed.state.lock().barriers.remove(&id);
                        _ = barrier.map(|barrier| barrier.send(batches));
                    }
                }
            }
            let next = witnessed.began + Duration::from_micros(next.0);
            let has_work = async { _ = timeout_at(next, witnessed.has_work.notified()).await };
            let has_ended = async {
                if tasks.next().await.is_none() {
                    pending().await
                }
            };
            first(has_ended, has_work).await;
            // The readers that are ready to run go first, so that one chunk has all of their records.
            yield_now().await;
        }
    }

    /// Returns when to step again.
    fn step(
        &self,
        witnessed: &Witnessed,
        projection: &Projection,
        effects: &mut Vec<Effect>,
    ) -> Time {
        let now = Now { time: witnessed.time(), wall: wall_clock() };
        if now.time >= witnessed.state.lock().agent.next_beat() {
            witnessed.observe(projection);
        }
        let wanted = Ticket(witnessed.wanted.load(SeqCst));
        let gathering = witnessed.state.lock().gathering_left(self.kept.last(), wanted);
        if !self.kept.covers(wanted) && gathering.is_none() {
            let Queue { batches, .. } = &mut *self.queue.lock();
            let needed = batches.iter_mut().take_while(|batch| batch.first <= wanted);
            needed.for_each(|batch| self.send_rest(witnessed, batch));
        }
        let agent = &mut witnessed.state.lock().agent;
        agent.flush(now, effects);
        let next =
            gathering.map(|left| now.time + left).into_iter().fold(agent.next_flush(), Time::min);
        match agent.patience_ends() {
            Some(end) if end > now.time => return end.min(next),
            Some(_) => self.hurry(wanted),
            None => {}
        }
        next
    }
}

impl State {
    /// How much longer the records that have not been sent may wait for others to join them.
    fn gathering_left(&self, kept: Ticket, wanted: Ticket) -> Option<Duration> {
        let Mark { last, sent, .. } = self.marks.back()?;
        let (out, unsent) = (last.0.saturating_sub(kept.0), wanted.0.saturating_sub(last.0));
        may_gather(out, unsent)
            .then(|| LONGEST_GATHERING.checked_sub(sent.elapsed()))?
            .filter(|it| it.as_micros() > 0)
    }
}

/// A chunk takes up to ten messages, however few records it has. So while many records are out, the
/// next wait until they are half as many.
fn may_gather(out: u64, unsent: u64) -> bool {
    out >= FEW_RECORDS && (1..=out / 2).contains(&unsent)
}

impl Witnessed {
    /// Tells the agent of the streams that this projection has applied, once there can be any.
    pub fn observe(&self, projection: &Projection) {
        let latest = projection.view().latest();
        if (self.is_on.load(SeqCst) || has_sixth_version(&latest).unwrap_or(false))
            && let Ok(census) = Census::read(&latest)
        {
            self.state.lock().agent.observe(census);
            self.is_on.store(true, SeqCst);
        }
    }
}
