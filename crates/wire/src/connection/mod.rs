//! One client after its login: the message loop, flushing, and recovery from errors.

mod copy;
mod extended;
mod hangup;
mod moving;
mod output;
mod portals;
mod replies;
mod results;
mod sending;
mod simple;
mod straight;

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Poll, Waker};

use daybook_memory::{Footprint, prefetch_whole};
use daybook_runtime::timeout_unboxed;
use daybook_session::{Call, Interrupter, Reply, Session, Share, Then};
use daybook_value::{SqlError, SqlState};

use self::copy::Copying;
use self::hangup::{terminated, unless_terminated};
use self::portals::Portals;
use self::replies::{Replies, Rewind};
use crate::Fault;
use crate::attendance::Attendee;
use crate::frontend::{Fields, tag, violation};
use crate::input::{Input, MAX_MESSAGE_BYTES};
use crate::lookahead;
use crate::stream::{Stall, Stream};
use crate::warmth::warming;

/// Replies are sent unasked once this much is waiting, unless results are held back.
const SEND_BYTES: usize = 64 << 10;
/// The most input and output that a pipeline may keep in memory to hold its results back.
const HOLD_BYTES: usize = 8 << 20;
/// A longer one holds memory that others may need, so its client may not stall in the middle.
const LARGE_MESSAGE_BYTES: usize = 256 << 10;

/// Which of the two protocols a statement came by. They end differently after an error.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Flow {
    Simple,
    Extended,
}

enum Mode {
    Normal,
    /// After an error in the extended protocol.
    SkippingToSync,
    CopyingIn(Box<Copying>),
}

/// A client that mixes reads and writes seldom reads this many times in a row.
const HABITUAL_READS: u8 = 32;

/// What a client has lately done. A new one counts as writing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Habit {
    Writes,
    Reads,
}

pub struct Connection {
    stream: Stream,
    session: Session,
    pub interrupter: Interrupter,
    out: Replies,
    stall: Stall,
    /// For the message that is arriving, or that was the last to be waited for.
    message: Share,
    portals: Portals,
    mode: Mode,
    flow: Flow,
    /// The client may be waiting for what is in `out`.
    is_flush_due: bool,
    /// The last thing that the client asked has been answered with ReadyForQuery.
    is_ready: bool,
    /// Statements since the last that might have written.
    reads_in_a_row: u8,
    /// Requests in a row that have left the straight path halfway.
    vain_passes: u32,
    /// The server wakes this task when it begins to send clients away.
    attendee: Arc<Attendee>,
}

impl Connection {
    pub fn new(stream: Stream, session: Session, attendee: Arc<Attendee>) -> Self {
        Self {
            stream,
            interrupter: session.interrupter(),
            out: Replies::new(session.engine().clone()),
            session,
            stall: Stall::default(),
            message: Share::default(),
            portals: Portals::default(),
            mode: Mode::Normal,
            flow: Flow::Simple,
            is_flush_due: false,
            is_ready: true,
            reads_in_a_row: 0,
            vain_passes: 0,
            attendee,
        }
    }

    /// Call it on each task that is to run the connection.
    pub fn settle_in(&mut self, task: Waker) {
        self.interrupter.set_task(task);
        self.stream.join_runtime();
    }

    /// Adds what lies outside the connection's own value: that which every turn touches, and that
    /// which only the running of a request does.
    pub fn add_to(&self, of_turn: &mut Footprint, of_request: &mut Footprint) {
        of_turn.add(&*self.attendee);
        self.out.add_to(of_turn, of_request);
        self.session.add_to(of_turn, of_request);
        self.portals.add_to(of_request);
    }

    pub fn habit(&self) -> Habit {
        if self.reads_in_a_row >= HABITUAL_READS { Habit::Reads } else { Habit::Writes }
    }

    /// Returns true if it has only stopped for `may_stay`, and false at the connection's end.
    pub async fn run(
        &mut self,
        input: &mut Input,
        mut may_stay: impl FnMut(Habit) -> bool,
        of_request: &Footprint,
    ) -> bool {
        loop {
            if self.is_ready && !self.is_flush_due && !may_stay(self.habit()) {
                return true;
            }
            let Err(fault) = self.step(input, of_request).await else { continue };
            let (fault, recorded) = match self.ending_for(&fault) {
                Some(Fault::Fatal(error)) => {
                    let recorded = self.session.abort(error.clone()).await.code;
                    (Fault::Fatal(error), Some(recorded))
                }
                _ => (fault, None),
            };
            match fault {
                Fault::Statement(error) => Box::pin(self.recover(error, input)).await,
                Fault::Fatal(error) => {
                    if self.attendee.dismissal().is_some() {
                        self.session.give_up_advisory_locks();
                    }
                    Box::pin(self.end_with(error, recorded)).await;
                    return false;
                }
                Fault::Disconnected(_) => return false,
            }
        }
    }

    /// The end of the connection that takes the place of a statement's error.
    fn ending_for(&self, fault: &Fault) -> Option<Fault> {
        let Fault::Statement(error) = fault else { return None };
        match error.code {
            SqlState::QUERY_CANCELED if self.interrupter.is_terminated() => Some(terminated()),
            // Nothing was written, and trying again here would only mean another wait.
            SqlState::WAIT_LIMIT => dismissal(&self.attendee),
            _ if daybook_session::is_doubtful(error) => Some(Fault::Fatal(error.clone())),
            _ => None,
        }
    }

    async fn step(&mut self, input: &mut Input, of_request: &Footprint) -> Result<(), Fault> {
        if self.should_send(input) {
            warming(None, pin!(self.send())).await?;
            self.out.shrink();
        }
        if self.is_ready && input.ahead().next().is_some() && self.serve_straight(input).await {
            return Ok(());
        }
        if lookahead::is_undecided(input) {
            Box::pin(lookahead::read_on(input, &mut self.stream, self.out.first_offset())).await;
            if lookahead::is_undecided(input) && self.may_commit_early(input) {
                // Either guess could be wrong: one loses a cursor's write, and one cuts a batch.
                return self.receive(input).await;
            }
        }
        if self.interrupter.is_terminated() {
            return Err(terminated());
        }
        match input.next_within(MAX_MESSAGE_BYTES)? {
            Some(frame) => {
                // Messages that have already arrived would otherwise keep the thread to the last.
                tokio::task::consume_budget().await;
                let is_first = self.is_ready;
                let handled = pin!(self.handle(frame.tag, input.fields(&frame), input));
                if is_first {
                    prefetch_whole(&*handled);
                }
                warming(Some(of_request), handled).await
            }
            None => {
                warming(Some(of_request), pin!(self.receive(input))).await?;
                if self.is_ready {
                    self.session.forget_cancel();
                }
                Ok(())
            }
        }
    }

    async fn execute_call(&mut self, call: Call, then: Then) -> Result<Reply, SqlError> {
        self.reads_in_a_row = self.reads_in_a_row.saturating_add(1);
        if call.may_write() {
            self.reads_in_a_row = 0;
            self.close_ended_portals();
            self.start_bound_queries().await?;
        }
        if let Some((name, count)) = call.as_move()
            && let Some(outcome) = Box::pin(self.move_portal(name, count)).await?
        {
            return Ok(Reply::Done(outcome));
        }
        let reply = pin!(self.session.execute(call, then));
        hangup::watch(&self.stream, &self.interrupter, reply).await
    }

    fn close_ended_portals(&mut self) {
        if let Some(first) = self.session.take_closed_portals() {
            self.portals.close_from(first);
        }
    }

    async fn receive(&mut self, input: &mut Input) -> Result<(), Fault> {
        let bytes = input.unfinished_bytes();
        self.session.make_room(&mut self.message, bytes).await.map_err(Fault::Fatal)?;
        let limit = self.session.idle_limit(matches!(self.mode, Mode::CopyingIn(_)));
        let stall_limit = self.session.stall_limit();
        let filled = input.fill(&mut self.stream, self.out.first_offset());
        let filled = self.session.wait_for_client(filled);
        let mut filled = pin!(async {
            let filled = async {
                match &self.mode {
                    Mode::CopyingIn(copying) => Box::pin(copying.copy.in_time(filled)).await,
                    _ if bytes > LARGE_MESSAGE_BYTES => {
                        let filled = Box::pin(timeout_unboxed(stall_limit, filled)).await;
                        let message = || format!("no more of a message came for {stall_limit:?}");
                        Ok(filled.unwrap_or_else(|_| Err(SqlError::limit(message()))))
                    }
                    _ => Ok(filled.await),
                }
            };
            let filled = unless_terminated(&self.interrupter, filled).await;
            Ok(filled.ok_or_else(terminated)??.map_err(Fault::Fatal)??)
        });
        let Some(limit) = limit else {
            return poll_fn(|task| match filled.as_mut().poll(task) {
                Poll::Pending if self.is_ready => {
                    dismissal(&self.attendee).map_or(Poll::Pending, |it| Poll::Ready(Err(it)))
                }
                polled => polled,
            })
            .await;
        };
        match timeout_unboxed(limit, filled).await {
            Ok(filled) => filled,
            Err(_) => Err(Fault::Fatal(SqlError::new(
                SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
                format!(
                    "the connection was idle in a transaction for {limit:?}; nothing was written"
                ),
            ))),
        }
    }

    async fn handle(&mut self, tag: u8, fields: Fields<'_>, input: &Input) -> Result<(), Fault> {
        match (&self.mode, tag) {
            (_, tag::TERMINATE) => {
                return Err(Fault::Disconnected(std::io::ErrorKind::ConnectionAborted.into()));
            }
            // The rest of a COPY that has already failed.
            (Mode::Normal, tag::COPY_DATA | tag::COPY_DONE | tag::COPY_FAIL) => return Ok(()),
            (Mode::Normal, tag::FLUSH) => {
                self.is_flush_due = true;
                return Ok(());
            }
            (Mode::Normal, _) => {}
            (Mode::SkippingToSync, tag::SYNC) => self.mode = Mode::Normal,
            (Mode::SkippingToSync, _) => return Ok(()),
            (Mode::CopyingIn(_), _) => return Box::pin(self.copy_in(tag, fields, input)).await,
        }
        self.is_ready = false;
        self.session.note_statement_told();
        self.attendee.begin_wait();
        self.close_ended_portals();
        // An error at Sync is followed by ReadyForQuery at once, as after a simple query.
        self.flow = match tag {
            tag::QUERY | tag::SYNC | tag::FUNCTION_CALL => Flow::Simple,
            _ => Flow::Extended,
        };
        match tag {
            tag::BIND => self.bind(fields).await?,
            tag::EXECUTE => self.execute(fields, input).await?,
            tag::SYNC => self.sync().await?,
            tag::QUERY => Box::pin(self.query(fields, input)).await?,
            tag::PARSE => Box::pin(self.parse(fields, input)).await?,
            tag::DESCRIBE => self.describe(fields, input).await?,
            tag::CLOSE => self.close(fields)?,
            tag::FUNCTION_CALL => Err(SqlError::unsupported("the function call message"))?,
            _ => return Err(Fault::Fatal(violation(format!("invalid message type {tag}")))),
        }
        Ok(())
    }

    /// Ends the implicit transaction, if there is one, and invites the next request.
    async fn sync(&mut self) -> Result<(), Fault> {
        hangup::watch(&self.stream, &self.interrupter, pin!(self.session.sync())).await?;
        self.place_released();
        self.ready();
        Ok(())
    }

    fn ready(&mut self) {
        self.report_parameters();
        self.close_ended_portals();
        self.session.rest();
        self.out.ready(self.session.status());
        (self.is_ready, self.is_flush_due) = (true, true);
    }

    fn report_parameters(&mut self) {
        self.session.report_parameters(|name, value| self.out.report(name, value));
    }

    /// Reports an error. If it belongs to an earlier statement, whose result was held back, the
    /// conversation goes back to that statement.
    async fn recover(&mut self, error: SqlError, input: &mut Input) {
        let (error, permits) = self.session.abort_for_output(error).await;
        self.place_released();
        if let Some(Rewind { flow, resume, replaced }) = self.out.rewind() {
            input.rewind(resume);
            for (name, before) in replaced.into_iter().rev() {
                self.session.replace_statement(&name, before);
            }
            self.session.forget_reports();
            self.flow = flow;
            self.portals.close_from(0);
        }
        self.report_parameters();
        self.out.guarded_error(&error, permits);
        self.is_flush_due = true;
        self.mode = Mode::Normal;
        match self.flow {
            Flow::Simple => self.ready(),
            Flow::Extended => self.mode = Mode::SkippingToSync,
        }
    }

    fn place_released(&mut self) {
        if let Some(position) = self.out.confirm(self.session.take_released()) {
            self.session.note_reported(position);
        }
        if let Some(change) = self.session.take_own_change() {
            self.out.excuse(|permit| change.has_ended(permit));
        }
    }
}

/// The end of this session, if the server is sending its clients away.
fn dismissal(attendee: &Attendee) -> Option<Fault> {
    let why = attendee.dismissal()?;
    Some(Fault::Fatal(SqlError::new(SqlState::ADMIN_SHUTDOWN, why)))
}
