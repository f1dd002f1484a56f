//! One request's conversation with the server, from first message to verdict.
//!
//! A write whose answer is lost is *in doubt*. The next connection looks for its traces, and sends
//! it again only if there are none, as a client without request ids would. Primary keys stop
//! a dispensing or a new prescription from landing twice; a change that does is found after the round.
//! With a request id, a write is simply sent again, and must land once.

use std::io;

use postgres_protocol::message::backend::Message;

use super::record::{Ack, Class, Doubt, Outcome, Record, Sample, Seen};
use crate::error::{ServerError, code};
use crate::load::sql::{self, Dialect, Statement};
use crate::load::{
    Micros, Plan, Position, Question, Requests, Rows, SECOND, Style, Write, WriteKind, request_id,
};
use crate::pg::{Cell, Connection, affected_rows, first_cell, server_error};

/// The horizon trails the auditors by longer than this, so only a slower lookup can be overtaken.
const OVERTAKEN_AFTER: Micros = 2 * SECOND;

#[derive(Clone, Copy)]
pub enum Request {
    Write(Write, Style),
    Lookup(Question),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// A dispense falls due when this read is answered.
    ReadingFirst,
    /// Waiting for the reply to this round trip of the request.
    Trip(usize),
    Tracing,
    RollingBack,
}

pub struct Job {
    request: Request,
    class: Class,
    due: Micros,
    sent: Micros,
    stage: Stage,
    /// The latest position known before a write was first sent, or a lookup last sent.
    floor: Position,
    /// The position that a lookup asks for.
    at: Position,
    unanswered_sendings: u32,
    /// The client saw an error, so the request failed even if the write turns out to be saved.
    saw_error: bool,
    host: Option<u8>,
}

/// What has arrived for the job in progress. Kept with the connection so that its memory is reused.
#[derive(Default)]
pub struct Inbox {
    rows: Vec<Seen>,
    affected: u64,
    error: Option<ServerError>,
    in_transaction: bool,
}

/// What a lane lends to its jobs.
pub struct Context<'a> {
    pub dialect: Dialect,
    pub plan: &'a Plan,
    pub rows: &'a Rows,
    pub requests: Requests<'a>,
    pub record: Record,
    /// The highest position that this machine has seen acknowledged.
    pub latest: Position,
    /// The SQL of [`Statement::WRITES`].
    pub write_sql: [String; 7],
}

impl Context<'_> {
    /// Whether the server knows a write that is sent again. Ids are each role's own, and another
    /// pharmacy's connection may be the one that sends it.
    fn remembers_requests(&self) -> bool {
        self.dialect == Dialect::Daybook && self.plan.load.careful && !self.plan.load.logins
    }

    /// The statements of `write`'s transaction, other than `BEGIN` and `COMMIT`. Each counts one row.
    fn statements(&self, write: Write) -> impl Iterator<Item = Statement> + Clone + use<> {
        let label = self.plan.load.careful.then_some(Statement::Label);
        label.into_iter().chain(write.statements().iter().copied())
    }

    fn bind(&self, write: Write, statement: Statement, take: impl FnOnce(&[Cell<'_>])) {
        if statement != Statement::Label {
            return write.bind(statement, self.rows, take);
        }
        let (id, reason) = (request_id(self.plan.id, write.serial), self.rows.reason(write.serial));
        take(&[Cell::Text(&id), Cell::Text(&reason)]);
    }
}

#[derive(PartialEq, Eq)]
pub enum Progress {
    /// More messages are queued on the connection.
    Continues,
    Done,
}

impl Job {
    pub fn new(request: Request, class: Class, due: Micros, floor: Position) -> Self {
        let (stage, at) = (Stage::Trip(0), floor);
        Self {
            request,
            class,
            due,
            sent: due,
            stage,
            floor,
            at,
            unanswered_sendings: 0,
            saw_error: false,
            host: None,
        }
    }

    /// Has a dispense first read its patient's prescriptions.
    pub fn reading_first(self) -> Self {
        match self.request {
            Request::Write(Write { kind: WriteKind::Dispense, .. }, _) => {
                Self { stage: Stage::ReadingFirst, ..self }
            }
            _ => self,
        }
    }

    /// Queues the messages of the current stage.
    pub fn send(
        &mut self,
        connection: &mut Connection,
        inbox: &mut Inbox,
        context: &mut Context<'_>,
        now: Micros,
    ) {
        self.sent = now;
        self.host = self.host.or(connection.host.try_into().ok());
        if matches!(self.stage, Stage::ReadingFirst | Stage::Trip(0) | Stage::Tracing) {
            inbox.rows.clear();
            (inbox.affected, inbox.error) = (0, None);
        }
        match (self.stage, self.request) {
            (Stage::RollingBack, _) => connection.queue_simple("ROLLBACK"),
            (Stage::ReadingFirst, Request::Write(write, _)) => {
                let patient = Cell::Bigint(context.rows.patient_id(write.rx));
                connection.queue_call(Statement::Present.name(), &[patient]);
                connection.queue_sync();
            }
            (Stage::Trip(trip), Request::Write(write, style)) => {
                queue_write(write, style, trip, connection, context);
            }
            (Stage::Tracing, Request::Write(write, _)) => {
                let sql = write.trace_query(context.dialect, context.rows, Some(self.floor));
                connection.queue_parse("", &sql, []);
                connection.queue_call("", &[]);
                connection.queue_sync();
            }
            (_, Request::Lookup(question)) => {
                (self.floor, self.at) = (context.latest, context.requests.position(context.latest));
                question.bind(self.at, context.rows, |statement, cells| {
                    connection.queue_call(statement.name(), cells);
                });
                connection.queue_sync();
            }
        }
    }

    /// Takes in the messages received so far. Returns whether the reply is complete.
    ///
    /// A host that sends its client away counts as a lost connection.
    pub fn receive(&self, connection: &mut Connection, inbox: &mut Inbox) -> io::Result<bool> {
        let in_text = !matches!(self.stage, Stage::ReadingFirst | Stage::Tracing)
            && matches!(self.request, Request::Write(_, Style::Unprepared));
        while let Some(message) = connection.next_message()? {
            match message {
                Message::DataRow(row) if in_text => inbox.rows.push(text_position(row.buffer())),
                Message::DataRow(row) => inbox.rows.push(Seen::from_row(row.buffer())),
                Message::CommandComplete(tag) => inbox.affected += affected_rows(&tag),
                Message::ErrorResponse(body) => match server_error(&body) {
                    error if error.sends_away() => return Err(io::Error::other(error)),
                    error => inbox.error = Some(error),
                },
                Message::ReadyForQuery(ready) => {
                    inbox.in_transaction = ready.status() != b'I';
                    return Ok(true);
                }
                _ => {}
            }
        }
        Ok(false)
    }

    /// Acts on a complete reply, after which the server last reported position `reported`.
    pub fn advance(
        &mut self,
        inbox: &mut Inbox,
        reported: Position,
        context: &mut Context<'_>,
        now: Micros,
    ) -> Progress {
        if inbox.error.is_some() && inbox.in_transaction && self.stage != Stage::RollingBack {
            return self.go_to(Stage::RollingBack);
        }
        if let Some(error) = inbox.error.take() {
            return self.refused(error, context, now);
        }
        let traced = inbox.rows.first().map(|row| row.position);
        match (self.request, self.stage, traced) {
            (Request::Lookup(question), ..) => self.answered(question, inbox, reported, context),
            (Request::Write(write, _), Stage::ReadingFirst, _) => {
                self.answered(Question::Patient(write.rx), inbox, reported, context);
                self.finish(Outcome::Answered, context, now);
                (self.due, self.floor) = (now, context.latest);
                return self.go_to(Stage::Trip(0));
            }
            (Request::Write(..), Stage::Tracing, None) => return self.go_to(Stage::Trip(0)),
            (Request::Write(write, _), Stage::Tracing, Some(position)) => {
                self.unanswered_sendings -= 1;
                self.acknowledged(write, position, context);
            }
            (Request::Write(write, Style::RoundTrips), Stage::Trip(trip), _)
                if trip <= context.statements(write).count() =>
            {
                return self.go_to(Stage::Trip(trip + 1));
            }
            (Request::Write(write, _), ..) => {
                if inbox.affected != context.statements(write).count() as u64 {
                    context.record.wrong.add(format!("{write:?} touched {} rows", inbox.affected));
                }
                let position = match context.dialect {
                    Dialect::Daybook => reported,
                    Dialect::Postgres => inbox.rows.last().map_or(Position(0), |row| row.position),
                };
                if context.remembers_requests() {
                    self.unanswered_sendings = 0;
                }
                self.acknowledged(write, position, context);
            }
        }
        self.finish(if self.saw_error { Outcome::Failed } else { Outcome::Answered }, context, now)
    }

    /// Notes that no reply will come. The job continues on another connection, if it safely can.
    pub fn interrupt(&mut self, context: &mut Context<'_>, now: Micros) -> Progress {
        let Request::Write(write, _) = self.request else { return Progress::Continues };
        if self.stage == Stage::ReadingFirst {
            return Progress::Continues;
        }
        if context.remembers_requests() {
            self.unanswered_sendings = 1;
            return self.go_to(Stage::Trip(0));
        }
        self.unanswered_sendings += u32::from(self.stage != Stage::Tracing);
        if write.kind == WriteKind::Bump {
            return self.finish(Outcome::Failed, context, now);
        }
        self.go_to(Stage::Tracing)
    }

    /// Ends the job, leaving any doubt about it in the record.
    pub fn finish(&self, outcome: Outcome, context: &mut Context<'_>, now: Micros) -> Progress {
        if let (Request::Write(write, _), sendings @ 1..) = (self.request, self.unanswered_sendings)
        {
            context.record.doubts.push(Doubt { write, floor: self.floor, sendings });
        }
        let wait = now.saturating_sub(self.due);
        let (due, host, is_fresh) = (self.due, self.host, self.reads_present());
        let class = if self.stage == Stage::ReadingFirst { Class::FirstRead } else { self.class };
        context.record.samples.push(Sample { due, wait, class, is_fresh, outcome, host });
        Progress::Done
    }

    fn reads_present(&self) -> bool {
        self.stage == Stage::ReadingFirst
            || matches!(self.request, Request::Lookup(Question::History(_)))
    }

    fn go_to(&mut self, stage: Stage) -> Progress {
        self.stage = stage;
        Progress::Continues
    }

    fn refused(&mut self, error: ServerError, context: &mut Context<'_>, now: Micros) -> Progress {
        let unknown = error.code == code::OUTCOME_UNKNOWN && self.stage != Stage::Tracing;
        match error.code.as_str() {
            // An earlier sending landed after all.
            code::DUPLICATE_KEY
                if self.unanswered_sendings > 0
                    && !context.remembers_requests()
                    && now - self.due < 60 * SECOND =>
            {
                return self.go_to(Stage::Tracing);
            }
            code::BEFORE_HORIZON
                if now - self.sent > OVERTAKEN_AFTER && self.class == Class::Lookup =>
            {
                return Progress::Continues;
            }
            _ => context.record.note_error(error),
        }
        self.saw_error = true;
        if unknown {
            self.interrupt(context, now)
        } else {
            self.finish(Outcome::Failed, context, now)
        }
    }

    fn acknowledged(&self, write: Write, position: Position, context: &mut Context<'_>) {
        if position <= self.floor {
            let floor = self.floor;
            context.record.wrong.add(format!(
                "{write:?} was acknowledged at {position}, though {floor} was acknowledged before it began"
            ));
        }
        context.record.acks.push(Ack { write, position });
        context.latest = context.latest.max(position);
    }

    fn answered(
        &self,
        question: Question,
        inbox: &Inbox,
        reported: Position,
        context: &mut Context<'_>,
    ) {
        let (at, reported_rightly) = match (self.reads_present(), context.dialect) {
            (true, Dialect::Daybook) => (reported, reported >= self.floor),
            (true, Dialect::Postgres) => (Position(u64::MAX), true),
            (false, Dialect::Daybook) => (self.at, reported == self.at),
            (false, Dialect::Postgres) => (self.at, true),
        };
        if !reported_rightly {
            let (at, floor) = (self.at, self.floor);
            context.record.wrong.add(format!(
                "{question:?} (as of {at}, sent after {floor} was acknowledged) was read at {reported}"
            ));
        }
        context.record.note_answer(question, at, &inbox.rows);
    }
}

fn queue_write(
    write: Write,
    style: Style,
    trip: usize,
    connection: &mut Connection,
    context: &Context<'_>,
) {
    let bare = context.statements(write);
    if style == Style::Unprepared {
        let mut text = String::new();
        for statement in bare {
            let template = &context.write_sql[statement as usize];
            context.bind(write, statement, |cells| text += &sql::with_literals(template, cells));
            text.push(';');
        }
        return connection.queue_simple(&text);
    }
    let mut block = [Statement::Begin].into_iter().chain(bare.clone()).chain([Statement::Commit]);
    let queue = |statement: Statement| {
        context.bind(write, statement, |cells| connection.queue_call(statement.name(), cells));
    };
    match style {
        Style::Block => block.for_each(queue),
        Style::RoundTrips => block.nth(trip).into_iter().for_each(queue),
        Style::Pipelined | Style::Unprepared => bare.for_each(queue),
    }
    connection.queue_sync();
}

/// The row that `RETURNING _position` gives in a simple query.
fn text_position(row: &[u8]) -> Seen {
    let position = first_cell(row).and_then(|(cell, _)| str::from_utf8(cell).ok()?.parse().ok());
    Seen::new(Position(position.unwrap_or(0)), &[])
}

#[cfg(test)]
mod tests;
