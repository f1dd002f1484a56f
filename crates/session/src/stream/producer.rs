//! The query's end of a stream.
//!
//! A query waits for its client for about as long as it has itself run. Then it reads ahead, stops
//! and gives up its thread. When the client comes back for more, it runs again on the same snapshot
//! and skips what has been sent, since one statement at one position always gives the same rows.
//! If it does not, it fails. A report that the queue recalls stops and runs again in the same way.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use daybook_query::Sink;
use daybook_queue::{Run, Ticket};
use daybook_runtime::{Instant, block_on, first, spawn, spawn_yielding, timeout};
use daybook_value::interrupt::Interrupt;
use daybook_value::{Result, Value};
use tokio::sync::mpsc;

use super::progress::Progress;
use super::{Batch, Digest, Parcel, Returns};
use crate::caller::{Caller, until_stopped};
use crate::holdings::Claim;
use crate::pins::Pin;
use crate::threads::{Lane, Permit};
use crate::{Rows, errors};

/// A result that fits in one batch is not streamed at all.
const BATCH_BYTES: usize = 256 << 10;
const LEAST_PATIENCE: Duration = Duration::from_millis(100);
/// A query that stops first reads ahead as much as its client has taken, up to this.
const MAX_AHEAD_BYTES: usize = 16 << 20;

/// Runs the query from its first row. It is told whether it has run before.
pub type Query = dyn Fn(bool, &mut Sink<'_>) -> Result<()> + Send;

pub struct Source {
    pub query: Box<Query>,
    /// Of the view that the query reads.
    pub pin: Arc<Pin>,
    /// Whether it would give the same rows again. If not, it keeps its thread.
    pub is_repeatable: bool,
    /// Each row is one value, which holds any number of encoded rows.
    pub is_packed: bool,
    pub digest: Option<Digest>,
    /// Its transaction has locks, so it must not wait for reports.
    pub holds_up_writers: bool,
}

pub(super) struct Producer {
    caller: Arc<Caller>,
    channel: mpsc::Sender<Batch>,
    interrupt: Arc<Interrupt>,
    ticket: Arc<Ticket>,
    /// What is in batches already, or in `rows`.
    batched: Progress,
    /// The memory that those batches took.
    batched_bytes: usize,
    /// The next batch so far.
    rows: Rows,
    has_run: bool,
}

/// One run of the query.
struct Pass<'a> {
    producer: &'a mut Producer,
    digest: &'a mut Option<Digest>,
    is_packed: bool,
    is_repeatable: bool,
    returns: Arc<Returns>,
    /// When it began, moved on by the time spent waiting for the client.
    began: Instant,
    /// Batches that the client was not there for.
    ahead: Vec<Batch>,
    ahead_bytes: usize,
    has_stopped: bool,
}

impl Producer {
    pub fn new(
        caller: Arc<Caller>,
        channel: mpsc::Sender<Batch>,
        interrupt: Arc<Interrupt>,
        ticket: Arc<Ticket>,
    ) -> Self {
        let (batched, rows) = Default::default();
        Self { caller, channel, interrupt, ticket, batched, batched_bytes: 0, rows, has_run: false }
    }

    pub fn start(self, source: Source, run: Run, permit: Permit) {
        spawn_yielding(move || self.run(source, run, permit));
    }

    /// The clock of an idle client does not limit the query's work, so this does.
    fn begin_stretch(&self) {
        self.interrupt.begin_stretch(self.caller.engine.0.options.limits.time);
    }

    fn run(mut self, mut source: Source, run: Run, permit: Permit) {
        self.begin_stretch();
        self.batched.restart();
        let is_resumed = mem::replace(&mut self.has_run, true);
        let interrupt = Arc::clone(&self.interrupt);
        let mut pass = Pass {
            producer: &mut self,
            digest: &mut source.digest,
            is_packed: source.is_packed,
            is_repeatable: source.is_repeatable,
            returns: Arc::default(),
            began: Instant::now(),
            ahead: Vec::new(),
            ahead_bytes: 0,
            has_stopped: false,
        };
        let query = || (source.query)(is_resumed, &mut |row| pass.push(row));
        let result = permit.spend(|| interrupt.watch(query));
        interrupt.end_stretch();
        let Pass { mut ahead, has_stopped, .. } = pass;
        if run.end() || has_stopped {
            spawn(self.deliver(ahead, Some(source)));
            return;
        }
        let result = result.and_then(|()| self.batched.end());
        let seen = source.digest.as_mut().and_then(|digest| digest.end(&result).ok());
        // First, so that whoever gets the last batch finds that the query has let go.
        drop(source);
        let rows = mem::take(&mut self.rows);
        let last = Batch { parcel: result.map(|()| rows.into()), seen, is_last: true };
        ahead.extend(match ahead.is_empty() {
            true => self.channel.try_send(last).err().map(|full| full.into_inner()),
            false => Some(last),
        });
        if !ahead.is_empty() {
            spawn(self.deliver(ahead, None));
        }
    }

    /// Its transaction may take locks while it waits.
    async fn thread(&self, holds_up_writers: bool) -> Permit {
        let as_holder = async {
            if !holds_up_writers {
                self.ticket.excused().await;
            }
            None
        };
        let as_query = async { Some(self.caller.thread(Lane::Queries).await) };
        match first(as_holder, as_query).await {
            Some(permit) => permit,
            None => self.caller.thread(Lane::Holders).await,
        }
    }

    /// Hands over what was read ahead, and starts again once the client has taken it all.
    async fn deliver(self, ahead: Vec<Batch>, source: Option<Source>) {
        let taken = async {
            for batch in ahead {
                self.channel.send(batch).await.ok()?;
            }
            let source = source?;
            self.channel.reserve().await.ok()?;
            let resumed = async {
                match self.caller.next_run(&self.ticket, &self.interrupt).await {
                    Ok(run) => {
                        let permit = self.thread(source.holds_up_writers).await;
                        Some((source, run, permit))
                    }
                    Err(error) => {
                        drop(source);
                        let last = Batch { parcel: Err(error), seen: None, is_last: true };
                        _ = self.channel.try_send(last);
                        None
                    }
                }
            };
            let closed = async {
                self.channel.closed().await;
                None
            };
            first(closed, resumed).await
        };
        if let Ok(Some((source, run, permit))) = until_stopped(&self.interrupt, taken).await {
            self.start(source, run, permit);
        }
    }
}

impl Pass<'_> {
    fn push(&mut self, row: &[Value]) -> Result<()> {
        // A step may have passed over the error that was to stop it.
        if self.has_stopped || self.producer.ticket.is_recalled() {
            return Err(errors::canceled());
        }
        let Producer { batched, rows, .. } = &mut *self.producer;
        match row {
            [Value::Bytes(bytes)] if self.is_packed => match batched.pass_bytes(bytes)? {
                [] => return Ok(()),
                new if new.len() < bytes.len() => rows.push(&[Value::bytes(new)]),
                _ => rows.push(row),
            },
            _ if batched.pass_row(row)? => rows.push(row),
            _ => return Ok(()),
        }
        self.digest.iter_mut().for_each(|digest| digest.push(row));
        if rows.memory_bytes() < BATCH_BYTES { Ok(()) } else { self.end_batch() }
    }

    fn end_batch(&mut self) -> Result<()> {
        let (rows, returns) = (mem::take(&mut self.producer.rows), Arc::downgrade(&self.returns));
        let bytes = rows.memory_bytes();
        // Its encoding takes about as much again.
        let (claim, is_over_budget) = match Claim::new(&self.producer.caller, 2 * bytes) {
            Err(refusal) if self.ahead.is_empty() => return Err(refusal),
            Err(_) => (None, true),
            Ok(claim) => (Some(claim), false),
        };
        let seen = self.digest.as_ref().map(Digest::so_far);
        let batch = Batch { parcel: Ok(Parcel { rows, claim, returns }), seen, is_last: false };
        if let Some(unsent) = self.send(batch)? {
            // Two batches are sent before the client has asked for any.
            let taken =
                (self.producer.batched_bytes - self.ahead_bytes).saturating_sub(2 * BATCH_BYTES);
            self.ahead.push(unsent);
            self.ahead_bytes += bytes;
            self.has_stopped = is_over_budget || self.ahead_bytes >= taken.min(MAX_AHEAD_BYTES);
        }
        self.producer.batched_bytes += bytes;
        drop(mem::take(&mut *self.returns.lock()));
        if self.has_stopped { Err(errors::canceled()) } else { Ok(()) }
    }

    /// Gives the batch back if the client is away.
    fn send(&mut self, batch: Batch) -> Result<Option<Batch>> {
        let (Producer { channel, interrupt, ticket, .. }, now) = (&*self.producer, Instant::now());
        if !self.ahead.is_empty() {
            return if channel.is_closed() { Err(errors::canceled()) } else { Ok(Some(batch)) };
        }
        let patience = match self.is_repeatable {
            true => LEAST_PATIENCE.max(now - self.began),
            false => Duration::MAX,
        };
        let given_up = async {
            _ = timeout(patience, ticket.recalled()).await;
            None
        };
        let room = first(async { Some(channel.reserve().await) }, given_up);
        interrupt.detach();
        interrupt.end_stretch();
        let room = ticket.absent(|| block_on(until_stopped(interrupt, room)))?;
        self.producer.begin_stretch();
        self.began += now.elapsed();
        match room {
            Some(room) => room.map_err(|_| errors::canceled())?.send(batch),
            None => return Ok(Some(batch)),
        }
        Ok(None)
    }
}
