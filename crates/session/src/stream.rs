//! Rows on their way from a query's thread to its client, at the client's pace.

use std::collections::VecDeque;
use std::mem;
use std::ops::Deref;
use std::sync::{Arc, Weak};

use daybook_memory::Held;
use daybook_value::{Result, SqlError, Value};
use tokio::runtime::Handle;
use tokio::sync::{Mutex, mpsc};
use tokio::time::Instant;

use crate::errors;
use crate::job::Job;
use crate::outcome::check_kept_size;
use crate::{Layout, Outcome, Rows, Tag};

/// A result that fits in one batch is not streamed at all.
const BATCH_BYTES: usize = 256 << 10;

enum Batch {
    More(Parcel),
    Last(Rows),
}

/// Rows that have been sent. They go back to be freed by the query, whose account they are in.
type Returns = parking_lot::Mutex<Vec<Rows>>;

#[derive(Default)]
struct Parcel {
    rows: Rows,
    /// A client that does not read keeps these rows, and their encoding, after its query has ended.
    _held: Held,
    returns: Weak<Returns>,
}

impl Deref for Parcel {
    type Target = Rows;

    fn deref(&self) -> &Rows {
        &self.rows
    }
}

impl From<Rows> for Parcel {
    fn from(rows: Rows) -> Self {
        Self { rows, _held: Held::default(), returns: Weak::new() }
    }
}

impl Drop for Parcel {
    fn drop(&mut self) {
        if let Some(returns) = self.returns.upgrade() {
            returns.lock().push(mem::take(&mut self.rows));
        }
    }
}

/// The query's end of a stream. It blocks while the client is a batch behind.
pub(crate) struct RowSender {
    channel: mpsc::Sender<Result<Batch>>,
    rows: Rows,
    returns: Arc<Returns>,
    process_memory_bytes: usize,
    deadline: Instant,
}

/// The client's end, before it is known whether the result is long.
pub(crate) struct RowReceiver(mpsc::Receiver<Result<Batch>>);

pub(crate) fn channel(job: &Job) -> (RowSender, RowReceiver) {
    let ((channel, receiver), (rows, returns)) = (mpsc::channel(1), Default::default());
    let process_memory_bytes = job.shared().options.limits.process_memory_bytes;
    (
        RowSender { channel, rows, returns, process_memory_bytes, deadline: job.deadline() },
        RowReceiver(receiver),
    )
}

impl RowSender {
    pub fn push(&mut self, row: &[Value]) -> Result<()> {
        self.rows.push(row);
        if self.rows.memory_bytes() < BATCH_BYTES {
            return Ok(());
        }
        let mut held = Held::default();
        held.cover(2 * self.rows.memory_bytes(), self.process_memory_bytes)?;
        let (rows, returns) = (mem::take(&mut self.rows), Arc::downgrade(&self.returns));
        self.send(Ok(Batch::More(Parcel { rows, _held: held, returns })))?;
        let returned = mem::take(&mut *self.returns.lock());
        drop(returned);
        Ok(())
    }

    pub fn finish(mut self, result: Result<()>) {
        let last = result.map(|()| Batch::Last(mem::take(&mut self.rows)));
        // If this fails, the receiver is gone or will see the channel close.
        _ = self.send(last);
    }

    fn send(&self, batch: Result<Batch>) -> Result<()> {
        let sent = async { tokio::time::timeout_at(self.deadline, self.channel.send(batch)).await };
        match Handle::current().block_on(sent) {
            Ok(Ok(())) => Ok(()),
            Ok(Err(_)) => Err(errors::canceled()),
            Err(_) => Err(errors::timed_out()),
        }
    }
}

pub(crate) enum Start {
    Whole(Rows),
    Long(RowStream),
}

impl Start {
    /// For a query whose rows were encoded by [`crate::CopyEncoder::pack`].
    pub fn packed(self, layout: Layout) -> RowStream {
        let stream = match self {
            Self::Whole(rows) => Outcome::with_rows(Tag::counted("COPY", 0), layout, rows).into(),
            Self::Long(stream) => stream,
        };
        RowStream { is_packed: true, ..stream }
    }
}

impl RowReceiver {
    /// Waits for the first batch.
    pub async fn start(mut self, layout: &Layout, command: &'static str) -> Result<Start> {
        Ok(match self.receive().await? {
            Batch::Last(rows) => Start::Whole(rows),
            Batch::More(rows) => {
                let queue = Queue { receiver: self, early: VecDeque::new() };
                let rest = Some(Rest(Arc::new(Mutex::new(queue))));
                let (layout, tag) = (layout.clone(), Tag::counted(command, 0));
                Start::Long(RowStream {
                    layout,
                    tag,
                    rows,
                    next: 0,
                    rest,
                    shared: Vec::new(),
                    is_packed: false,
                })
            }
        })
    }

    async fn receive(&mut self) -> Result<Batch> {
        // A sender leaves without a last word only at its deadline, or by a panic.
        self.0.recv().await.unwrap_or_else(|| Err(errors::timed_out()))
    }
}

struct Queue {
    receiver: RowReceiver,
    /// Batches taken before the client asked for them.
    early: VecDeque<Result<Batch>>,
}

/// The batches still to come. A transaction keeps a handle too, since its query must end before
/// its next statement can begin.
#[derive(Clone)]
pub(crate) struct Rest(Arc<Mutex<Queue>>);

impl Rest {
    /// Lets the query run to its end, keeping the rows if the client may still ask for them.
    pub async fn hurry(self) {
        let is_wanted = Arc::strong_count(&self.0) > 1;
        let Queue { receiver, early } = &mut *self.0.lock().await;
        let mut kept_bytes = 0;
        while let Some(batch) = receiver.0.recv().await {
            if let (true, Ok(Batch::More(rows))) = (is_wanted, &batch) {
                kept_bytes += rows.memory_bytes();
            }
            if let Err(too_large) = check_kept_size(kept_bytes) {
                early.push_back(Err::<Batch, SqlError>(too_large));
                return receiver.0.close();
            }
            early.extend(is_wanted.then_some(batch));
        }
    }

    async fn next(&self) -> Result<Batch> {
        let mut queue = self.0.lock().await;
        match queue.early.pop_front() {
            Some(batch) => batch,
            None => queue.receiver.receive().await,
        }
    }
}

/// A result read a row at a time. Dropping it stops the query.
pub struct RowStream {
    layout: Layout,
    tag: Tag,
    rows: Parcel,
    next: usize,
    /// `None` once `rows` is the last batch.
    rest: Option<Rest>,
    /// Batches whose values the last [`RowStream::collect`] shares. They go back once its outcome
    /// is likely to be gone, so that the query is the one to free them.
    shared: Vec<Parcel>,
    /// Each of its rows is one value, which holds several rows of a COPY.
    pub(crate) is_packed: bool,
}

impl RowStream {
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// The tag for a client that has just been given the last `rows` rows.
    pub fn tag(&self, rows: u64) -> Tag {
        Tag { command: self.tag.command.clone(), count: self.tag.count.map(|_| rows) }
    }

    /// After an error, call [`crate::Session::abort`].
    pub async fn next(&mut self) -> Result<Option<&[Value]>> {
        self.next_row(false).await
    }

    async fn next_row(&mut self, will_share: bool) -> Result<Option<&[Value]>> {
        while self.next == self.rows.len() {
            let Some(rest) = &self.rest else { return Ok(None) };
            let rows = match rest.next().await? {
                Batch::More(rows) => rows,
                Batch::Last(rows) => {
                    self.rest = None;
                    rows.into()
                }
            };
            let spent = mem::replace(&mut self.rows, rows);
            self.shared.extend(will_share.then_some(spent));
            self.next = 0;
        }
        self.next += 1;
        Ok(Some(self.rows.row(self.next - 1)))
    }

    /// Reads up to `limit` more rows into memory.
    pub async fn collect(&mut self, limit: u64) -> Result<Outcome> {
        self.shared.clear();
        let mut rows = Rows::default();
        while (rows.len() as u64) < limit
            && let Some(row) = self.next_row(true).await?
        {
            rows.keep(row)?;
        }
        Ok(Outcome::with_rows(self.tag(rows.len() as u64), self.layout.clone(), rows))
    }

    pub(crate) fn rest(&self) -> Option<Rest> {
        self.rest.clone()
    }
}

/// An outcome without a table gives no columns and no rows.
impl From<Outcome> for RowStream {
    fn from(outcome: Outcome) -> Self {
        let (layout, rows) = match outcome.table.map(Arc::unwrap_or_clone) {
            Some(table) => (table.layout, table.rows),
            None => (Layout { columns: [].into(), context: Default::default() }, Rows::default()),
        };
        let tag = outcome.tag.unwrap_or(Tag::counted("SELECT", 0));
        Self {
            layout,
            tag,
            rows: rows.into(),
            next: 0,
            rest: None,
            shared: Vec::new(),
            is_packed: false,
        }
    }
}
