//! Rows on their way from a query's thread to its client, at the client's pace.

mod digest;
mod producer;
mod progress;

use std::future::pending;
use std::mem;
use std::ops::Deref;
use std::sync::{Arc, Weak};
use std::time::Duration;

use daybook_format::Position;
use daybook_format::probe::planted;
use daybook_queue::{Run, Ticket};
use daybook_runtime::Instant;
use daybook_value::interrupt::Interrupt;
use daybook_value::{Result, SqlError, Value};
use parking_lot::Mutex;
use tokio::sync::mpsc;

pub use self::digest::{Digest, Lookahead, Prefix};
use self::producer::Producer;
pub use self::producer::Source;
use crate::caller::{Caller, until_stopped};
use crate::holdings::Claim;
use crate::job::Job;
use crate::permit::{Needs, PROMPT_ANSWER, Permit, UNCHECKED_BYTES};
use crate::pins::Pin;
use crate::plans::ReadPlan;
use crate::threads::Lane;
use crate::witness::may_quote_value;
use crate::{Call, Layout, Notice, Outcome, Rows, Tag, TrueAt};

struct Batch {
    parcel: Result<Parcel>,
    /// The result up to its end, if the query keeps a digest.
    seen: Option<Prefix>,
    is_last: bool,
}

/// Rows that have been sent. They go back to be freed by the query, whose account they are in.
type Returns = Mutex<Vec<Rows>>;

/// As much of a result as its client may have read.
pub type Seen = Arc<Mutex<Prefix>>;

struct Parcel {
    rows: Rows,
    claim: Option<Claim>,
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
        Self { rows, claim: None, returns: Weak::new() }
    }
}

impl Drop for Parcel {
    fn drop(&mut self) {
        if let Some(returns) = self.returns.upgrade() {
            returns.lock().push(mem::take(&mut self.rows));
        }
    }
}

pub(crate) enum Start {
    Whole(Rows),
    Long(Box<RowStream>, Seen),
}

/// Runs a query on a thread of its own, and waits for its first batch.
pub(crate) async fn start(
    job: &Job,
    source: Source,
    layout: &Layout,
    (plan, permit): (&ReadPlan, &Permit),
) -> Result<Start> {
    let began = Instant::now();
    let lane = if source.holds_up_writers { Lane::Holders } else { Lane::Queries };
    let thread = job.caller.thread_in_time(lane).await?;
    let ((channel, receiver), is_packed) = (mpsc::channel(1), source.is_packed);
    // It has a flag of its own, since it may outlast its statement.
    let (caller, mut interrupt) = (&job.caller, Interrupt::new(Some(job.number), Arc::default()));
    if planted("sql-cancel-breaks-other-cursor") {
        interrupt = caller.interrupt(Some(job.number), Duration::ZERO);
    }
    let ticket = Ticket::new(&job.shared().queue, caller.role.0, source.is_repeatable);
    if !source.holds_up_writers {
        interrupt.set_ticket(Arc::clone(&ticket));
    }
    interrupt.start_clock(job.settings.statement_timeout, job.shared().options.limits.time);
    let mut rest = Rest {
        call: job.call.clone(),
        receiver,
        seen: Seen::default(),
        caller: Arc::clone(caller),
        interrupt: Arc::clone(&interrupt),
        ticket: Arc::downgrade(&ticket),
        pin: Arc::downgrade(&source.pin),
        is_idle: false,
        _arguments: None,
    };
    let run = Run::first(&ticket);
    Producer::new(Arc::clone(caller), channel, interrupt, ticket).start(source, run, thread);
    let mut first = rest.receive().await;
    if first.as_ref().is_ok_and(|it| may_show_rows(&it.parcel)) && began.elapsed() > PROMPT_ANSWER {
        first = Box::pin(permit.check()).await.and(first);
    }
    if first.is_err() {
        // The query must have its record, and let go of its transaction, before the error leaves.
        rest.interrupt.cancel();
        while rest.receiver.recv().await.is_some_and(|batch| !batch.is_last) {}
    }
    let (mut rows, is_last) = rest.open(first?)?;
    if is_last && !is_packed {
        return Ok(Start::Whole(mem::take(&mut rows.rows)));
    }
    let (layout, tag, seen) =
        (layout.clone(), Tag::counted(plan.command(), 0), Arc::clone(&rest.seen));
    let read_bytes = Some(job.call.arguments.read_bytes()).filter(|&it| it > 0 && !is_last);
    rest._arguments = read_bytes.map(|bytes| Claim::new(&job.caller, bytes)).transpose()?;
    let rest = (!is_last).then(|| Box::new(rest));
    let rows = RowStream {
        layout,
        tag,
        rows,
        rest,
        is_packed,
        permit: Some(permit.clone()),
        ..Outcome::default().into()
    };
    Ok(Start::Long(Box::new(rows), seen))
}

fn may_show_rows<T>(batch: &Result<T>) -> bool {
    batch.as_ref().err().is_none_or(may_quote_value)
}

/// The batches still to come.
struct Rest {
    call: Call,
    receiver: mpsc::Receiver<Batch>,
    seen: Seen,
    caller: Arc<Caller>,
    /// The query's. Only a cancel that comes while its client wants rows is passed on to it.
    interrupt: Arc<Interrupt>,
    ticket: Weak<Ticket>,
    pin: Weak<Pin>,
    /// No statement has waited for a batch since the client paused.
    is_idle: bool,
    /// What the query has read its arguments as.
    _arguments: Option<Claim>,
}

impl Rest {
    /// The next batch, and whether it is the last.
    async fn next(&mut self) -> Result<(Parcel, bool)> {
        if mem::take(&mut self.is_idle) {
            let limit = self.caller.engine.0.options.limits.time;
            self.interrupt.start_clock(self.caller.statement_timeout(), limit);
        }
        self.caller.check_canceled()?;
        self.interrupt.check()?;
        let batch = self.receive().await?;
        self.open(batch)
    }

    async fn receive(&mut self) -> Result<Batch> {
        self.caller.activity.lock().ticket.clone_from(&self.ticket);
        // Its connection then watches for the client's going, also while the query has no thread.
        let _long_work = Arc::clone(&self.caller.long_work);
        let batch = self.caller.in_time(&self.interrupt, self.receiver.recv()).await?;
        // A producer leaves without a last word only once it has been stopped, or by a panic.
        let failed = || SqlError::internal("the query failed");
        batch.ok_or_else(|| self.interrupt.check().err().unwrap_or_else(failed))
    }

    fn open(&self, Batch { parcel, seen, is_last }: Batch) -> Result<(Parcel, bool)> {
        if let Some(seen) = seen {
            *self.seen.lock() = seen;
        }
        Ok((parcel?, is_last))
    }

    /// The query keeps old files from being deleted, so it may idle only as long as a transaction.
    fn stop_clock(&mut self) {
        let limit = self.caller.engine.0.options.max_idle_in_transaction;
        self.interrupt.start_clock(Duration::ZERO, limit);
        self.is_idle = true;
    }
}

impl Drop for Rest {
    fn drop(&mut self) {
        self.pin.upgrade().iter().for_each(|pin| pin.give_up());
        if !planted("sql-cancel-breaks-other-cursor") {
            self.interrupt.cancel();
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
    rest: Option<Box<Rest>>,
    /// Batches whose values the last [`RowStream::collect`] shares. They go back after its outcome
    /// has gone, so that the query is the one to free them.
    shared: Vec<Parcel>,
    /// Each of its rows is one value, which holds several rows of a COPY.
    pub(crate) is_packed: bool,
    pub(crate) at: Option<TrueAt>,
    /// They go to the client ahead of the first rows.
    pub notices: Vec<Notice>,
    /// Checked for each later batch, and when the client comes back. `None` if no query gave the rows.
    permit: Option<Permit>,
    /// For a result that came whole, how much has been taken since that was last checked.
    unchecked_bytes: Option<usize>,
    has_paused: bool,
}

impl RowStream {
    /// The query, for as long as it may still fail.
    pub(crate) fn running_call(&self) -> Option<Call> {
        self.rest.as_ref().map(|rest| rest.call.clone())
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// Its rows may leave only with this: see [`crate::Session::clear_output`].
    pub fn permit(&self) -> Option<&Permit> {
        self.permit.as_ref()
    }

    pub(crate) fn needs(&self) -> Option<&Needs> {
        Some(&self.permit.as_ref()?.needs)
    }

    /// The tag for a client that has just been given the last `rows` rows.
    pub fn tag(&self, rows: u64) -> Tag {
        Tag { command: self.tag.command.clone(), count: self.tag.count.map(|_| rows) }
    }

    /// After an error, call [`crate::Session::abort`].
    pub async fn next(&mut self) -> Result<Option<&[Value]>> {
        self.next_row(false).await
    }

    /// Whether the next row is yet to come from the query.
    pub fn is_between_batches(&self) -> bool {
        self.next == self.rows.len() && self.rest.is_some()
    }

    /// Waits for that row. Then call [`crate::Session::confirm_rows`].
    pub async fn next_batch(&mut self) -> Result<()> {
        self.fill(false).await
    }

    /// Completes when the query's time is up, with the error that its next batch would be.
    pub async fn overdue(&mut self) -> SqlError {
        if let Some(rest) = self.rest.as_mut().filter(|rest| !rest.is_idle)
            && let Err(error) = until_stopped(&rest.interrupt, pending::<()>()).await
        {
            return error;
        }
        pending().await
    }

    async fn next_row(&mut self, will_share: bool) -> Result<Option<&[Value]>> {
        let is_due = self.next < self.rows.len() && self.unchecked_bytes > Some(UNCHECKED_BYTES);
        if mem::take(&mut self.has_paused) || is_due {
            self.unchecked_bytes = self.unchecked_bytes.and(Some(0));
            self.check_permit().await?;
        }
        if self.is_between_batches() {
            self.fill(will_share).await?;
        }
        if self.next == self.rows.len() {
            return Ok(None);
        }
        self.next += 1;
        let row = self.rows.row(self.next - 1);
        if let Some(bytes) = &mut self.unchecked_bytes {
            *bytes += size_of_val(row) + row.iter().map(Value::heap_bytes).sum::<usize>();
        }
        Ok(Some(row))
    }

    async fn fill(&mut self, will_share: bool) -> Result<()> {
        while self.next == self.rows.len()
            && let Some(rest) = &mut self.rest
        {
            let batch = rest.next().await;
            if may_show_rows(&batch) {
                self.check_permit().await?;
            }
            let (rows, is_last) = batch?;
            self.rest.take_if(|_| is_last);
            let mut spent = mem::replace(&mut self.rows, rows);
            // What is collected has a limit of its own.
            spent.claim = None;
            self.shared.extend(will_share.then_some(spent));
            self.next = 0;
        }
        Ok(())
    }

    async fn check_permit(&mut self) -> Result<()> {
        let Some(permit) = self.permit.as_ref().filter(|_| !planted("sql-cursor-outlives-revoke"))
        else {
            return Ok(());
        };
        Box::pin(permit.check()).await
    }

    /// Call when the transaction that it was opened in has committed.
    pub(crate) fn note_commit(&mut self, position: Position) {
        self.permit.iter_mut().for_each(|permit| permit.note_commit(position));
    }

    /// Call when its session has locks, so that writers do not wait for other reports through it.
    pub(crate) fn leave_queue(&self) {
        self.rest.iter().filter_map(|rest| rest.ticket.upgrade()).for_each(|it| it.excuse());
    }

    /// Call when its client has stopped reading, or comes back for more.
    pub(crate) fn pause(&mut self) {
        self.has_paused = true;
        self.permit = self.permit.take().map(Permit::for_later_rows);
        self.rest.iter_mut().for_each(|rest| rest.stop_clock());
    }

    /// Call once the outcome of the last [`RowStream::collect`] is likely to be gone.
    pub(crate) fn return_collected(&mut self) {
        self.shared.clear();
    }

    /// Reads up to `limit` more rows into memory.
    pub async fn collect(&mut self, limit: u64) -> Result<Outcome> {
        let mut rows = Rows::default();
        while (rows.len() as u64) < limit
            && let Some(row) = self.next_row(true).await?
        {
            rows.keep(row)?;
        }
        let tag = self.tag(rows.len() as u64);
        Ok(Outcome {
            at: self.at,
            notices: mem::take(&mut self.notices),
            permit: self.permit.clone(),
            ..Outcome::with_rows(tag, self.layout.clone(), rows)
        })
    }

    /// Counts its rows among what the session holds, now that the client has left it open.
    pub(crate) fn set_aside(&mut self, caller: &Arc<Caller>) -> Result<()> {
        self.pause();
        if self.rows.claim.is_none() {
            self.rows.claim = Some(Claim::new(caller, self.rows.memory_bytes())?);
        }
        Ok(())
    }
}

/// An outcome without a table gives no columns and no rows.
impl From<Outcome> for RowStream {
    fn from(outcome: Outcome) -> Self {
        let unchecked_bytes = outcome.permit.as_ref().map(|_| 0);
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
            at: outcome.at,
            notices: outcome.notices,
            permit: outcome.permit,
            unchecked_bytes,
            has_paused: false,
        }
    }
}
