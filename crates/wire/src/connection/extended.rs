//! The extended query protocol: named statements, and portals that bind them to arguments.

use std::mem;
use std::pin::pin;

use daybook_session::{
    Argument, Call, Expected, Freshness, Reply, RowStream, Statement, Tag, Then, is_stale,
};
use daybook_value::{Result, SqlError, Text, Type};

use super::portals::{Portal, State};
use super::results::Presentation;
use super::{Connection, Flow, hangup};
use crate::Fault;
use crate::backend::Signal;
use crate::frontend::{Fields, Format, Formats, Target, tag, violation};
use crate::input::Input;

/// How PgBouncer names the statements that it prepares for all of its clients.
pub(super) const POOLED: &str = "PGBOUNCER_";

/// Whether a client may run any of its statements of one text under this name.
fn stands_for_several(name: &str) -> bool {
    name.is_empty() || name.starts_with(POOLED)
}

/// Whether the client has already asked to end its request.
pub fn is_sync_next(input: &Input) -> bool {
    let mut ahead = input.ahead().map(|frame| frame.tag);
    match ahead.next() {
        Some(tag::FLUSH) => ahead.next() == Some(tag::SYNC),
        next => next == Some(tag::SYNC),
    }
}

/// The fields of the next message, if it has arrived and has this tag.
fn next_if(input: &Input, tag: u8) -> Option<Fields<'_>> {
    input.ahead().next().filter(|frame| frame.tag == tag).map(|frame| input.fields(&frame))
}

impl Connection {
    pub(super) async fn parse(&mut self, mut fields: Fields<'_>, input: &Input) -> Result<()> {
        let (name, sql) = (fields.text()?, fields.text()?);
        let declared = (0..fields.count()?)
            .map(|_| declared_type(fields.u32()?))
            .collect::<Result<Vec<_>>>()?;
        fields.end()?;
        let mut before = None;
        if name.is_empty() {
            before = self.session.replace_statement(name, None);
            self.out.note_replaced(name, before.clone());
        }
        self.session.check_new_statement(name, sql.len())?;
        let will_be_described = next_if(input, tag::DESCRIBE)
            .is_some_and(|mut next| next.target() == Ok(Target::Statement(name)));
        let freshness = if will_be_described { Freshness::Current } else { Freshness::Local };
        let statement = hangup::watch(
            &self.stream,
            &self.interrupter,
            pin!(self.session.prepare(sql, &declared, freshness)),
        )
        .await?;
        before.filter(|_| !will_be_described).inspect(|before| statement.succeed(before));
        match name {
            "" if !will_be_described => self.session.note_undescribed(&statement),
            _ if stands_for_several(name) => {}
            _ => self.session.note_owner(&statement)?,
        }
        self.replace_statement(name, Some(statement));
        self.out.signal(Signal::ParseComplete);
        Ok(())
    }

    pub(super) fn replace_statement(&mut self, name: &str, statement: Option<Statement>) {
        let before = self.session.replace_statement(name, statement);
        self.out.note_replaced(name, before);
    }

    pub(super) async fn bind(&mut self, mut fields: Fields<'_>) -> Result<()> {
        let name: Text = fields.text()?.into();
        let prepared = fields.text()?;
        let (mut statement, is_pooled) =
            (self.session.statement(prepared)?, prepared.starts_with(POOLED));
        self.session.check_owner(&statement)?;
        if is_pooled {
            let fresh = Box::pin(self.session.take_shared(&statement, Freshness::Local)).await;
            let fresh = fresh.inspect_err(|_| self.session.note_failure_of(&statement))?;
            self.renew_statement(prepared, &mut statement, fresh);
        }
        if statement.awaits_position() {
            let fresh = Box::pin(self.session.refit(&statement)).await;
            let fresh = fresh.inspect_err(|_| self.session.note_failure_of(&statement))?;
            self.renew_statement(prepared, &mut statement, fresh);
        }
        let bound = self.open_portal(name, (statement.clone(), prepared), fields).await;
        bound.inspect_err(|_| self.session.note_failure_of(&statement))
    }

    fn renew_statement(&mut self, name: &str, statement: &mut Statement, fresh: Option<Statement>) {
        if let Some(fresh) = fresh {
            self.replace_statement(name, Some(fresh.clone()));
            self.portals.follow(statement, &fresh);
            *statement = fresh;
        }
    }

    async fn open_portal(
        &mut self,
        name: Text,
        (statement, prepared): (Statement, &str),
        mut fields: Fields<'_>,
    ) -> Result<()> {
        let arguments = read_arguments(&mut fields, statement.parameters().len())?;
        let formats = fields.formats()?;
        fields.end()?;
        let is_binary = |column| formats.of(column) == Format::Binary;
        let doubt = match stands_for_several(prepared) {
            true => self.session.check_forms(&statement, &arguments, is_binary)?.map(Box::new),
            false => None,
        };
        check_result_formats(&formats, &statement.expected())?;
        let call = self.session.bind(statement.clone(), &arguments).await?;
        self.portals.insert(Portal {
            _arguments: self.session.claim_portal(&name, &call)?,
            number: self.session.open_portal(&name)?,
            name,
            statement,
            formats,
            told: None,
            is_pooled: prepared.starts_with(POOLED),
            doubt,
            is_description_due: false,
            state: State::Bound(call),
        })?;
        self.out.signal(Signal::BindComplete);
        Ok(())
    }

    pub(super) async fn describe(&mut self, mut fields: Fields<'_>, input: &Input) -> Result<()> {
        let name = match fields.target()? {
            Target::Portal(name) => name,
            Target::Statement(name) => {
                let statement = self.session.statement(name)?;
                let described = Box::pin(self.describe_statement(name)).await;
                return described.inspect_err(|_| self.session.note_failure_of(&statement));
            }
        };
        if let Some(columns) = self.session.cursor_columns(name) {
            self.out.description(Some(columns), &Formats::TEXT);
            return Ok(());
        }
        let portal = self.portals.get(name)?;
        if portal.is_pooled {
            let call = if let State::Bound(call) = &portal.state { Some(call) } else { None };
            let checked =
                Box::pin(self.session.check_shared_description(&portal.statement, call)).await;
            checked.inspect_err(|_| self.session.note_failure_of(&portal.statement))?;
            Box::pin(self.session.note_shared_description(&portal.statement, false)).await?;
        }
        let runs_next =
            next_if(input, tag::EXECUTE).is_some_and(|mut next| next.text() == Ok(name));
        let columns = match &portal.state {
            // The result itself says best what it is: the schema depends on the position read.
            State::Bound(_) if runs_next => {
                portal.is_description_due = true;
                return Ok(());
            }
            State::Bound(call) => Box::pin(self.session.describe(call)).await?,
            State::Suspended(rows) => Some(rows.layout().columns.clone()),
            State::Done { .. } => {
                self.out.signal(Signal::NoData);
                return Ok(());
            }
            State::Spoilt(spoilt) => return Err(self.session.take_up_error(spoilt)),
            State::Failed => return Err(portal.cannot_run()),
        };
        self.out.description(columns.as_deref(), &portal.formats);
        portal.statement.note_description(columns.as_deref());
        portal.told = Some(Expected::of(columns));
        Ok(())
    }

    async fn describe_statement(&mut self, name: &str) -> Result<()> {
        let mut statement = self.session.statement(name)?;
        self.session.check_owner(&statement)?;
        let is_pooled = name.starts_with(POOLED);
        if is_pooled {
            self.session.check_shared_description(&statement, None).await?;
            let fresh = self.session.take_shared(&statement, Freshness::Current).await?;
            self.renew_statement(name, &mut statement, fresh);
        }
        let fresh = self.session.refresh(&statement).await?;
        self.renew_statement(name, &mut statement, fresh);
        let columns = self.session.describe_statement(&statement).await?;
        let typed = self.session.with_parameters_typed(&statement).await?;
        if is_pooled {
            self.session.note_shared_description(&typed, true).await?;
        } else {
            self.session.note_own_description(&typed, name).await?;
        }
        if stands_for_several(name) {
            let columns = columns.as_deref().unwrap_or_default();
            self.session.note_forms(&statement, typed.parameters(), columns).await?;
            self.portals.clear_doubts(&statement);
        }
        self.out.parameter_description(typed.parameters());
        statement.note_parameters(typed.parameters());
        self.out.description(columns.as_deref(), &Formats::TEXT);
        statement.note_description(columns.as_deref());
        Ok(())
    }

    pub(super) async fn execute(
        &mut self,
        mut fields: Fields<'_>,
        input: &Input,
    ) -> Result<(), Fault> {
        let name = fields.text()?;
        let limit = u64::try_from(fields.i32()?).ok().filter(|&limit| limit > 0);
        let (presentation, expected) = self.presentation(name).await?;
        let is_cursors_write = next_if(input, tag::FLUSH).is_some()
            && self.may_be_cursors_write(name, limit.is_some());
        let portal = self.portals.get(name)?;
        match &portal.state {
            State::Bound(call) if !self.session.names_query(call) => {}
            // A refusal here leaves the portal as it is, for after `ROLLBACK TO`.
            _ => self.session.resume()?,
        }
        match mem::replace(&mut portal.state, State::Failed) {
            State::Bound(call) => {
                let returned_rows = call.returns_rows();
                let then = if is_sync_next(input) { Then::Sync } else { Then::More };
                let commits_early = is_cursors_write && then == Then::More;
                let then = if commits_early { Then::Sync } else { then };
                let had_label = commits_early && self.session.has_label();
                let reply = self.execute_call(call.expecting(expected), then).await;
                let reply = reply.inspect_err(|error| self.refuse_at_bind(name, error))?;
                if commits_early {
                    self.session.note_early_commit(had_label);
                }
                if returned_rows && limit.is_some() {
                    return Box::pin(self.open_cursor(name, reply, presentation, limit, input))
                        .await;
                }
                self.deliver(reply, presentation, input).await?;
                self.finish_portal(name, returned_rows);
            }
            State::Suspended(rows) => {
                expected.check(&rows.layout().columns)?;
                Box::pin(self.fetch(name, rows, &presentation.formats, limit)).await?;
            }
            State::Spoilt(spoilt) => return Err(self.session.take_up_error(&spoilt).into()),
            state @ State::Done { returned_rows: true } => {
                portal.state = state;
                self.out.command_complete(&Tag::counted("SELECT", 0));
            }
            state => {
                portal.state = state;
                return Err(portal.cannot_run().into());
            }
        }
        Ok(())
    }

    /// PostgreSQL finds a statement stale at Bind, and only then does postgres.js prepare it again.
    /// Here it takes the position, which Execute chooses. So an unsent BindComplete is taken back.
    fn refuse_at_bind(&mut self, portal: &str, error: &SqlError) {
        if is_stale(error) && self.portals.is_newest(portal) {
            self.out.take_back_signal(Signal::BindComplete);
        }
    }

    /// A driver's cursor asks for rows in this way, and may drop an error that comes after them.
    fn may_be_cursors_write(&mut self, name: &str, has_limit: bool) -> bool {
        (has_limit || !name.is_empty())
            && self.portals.count() == 1
            && self.portals.find(name).is_some_and(|portal| {
                matches!(&portal.state, State::Bound(call) if self.session.is_lone_write(call))
            })
    }

    /// Whether the next message is an Execute that must commit first if Flush follows it.
    pub(super) fn may_commit_early(&mut self, input: &Input) -> bool {
        let Some(mut fields) = next_if(input, tag::EXECUTE) else { return false };
        let (Ok(name), Ok(limit)) = (fields.text(), fields.i32()) else { return false };
        self.close_ended_portals();
        self.may_be_cursors_write(name, limit > 0)
    }

    /// How a portal's next rows are to be shown, and the columns that its client will take them for.
    async fn presentation(&mut self, name: &str) -> Result<(Presentation, Expected)> {
        let portal = self.portals.get(name)?;
        let (statement, is_described) =
            (portal.statement.clone(), mem::take(&mut portal.is_description_due));
        let (formats, told) = (portal.formats.clone(), portal.told.clone());
        if let Some(doubt) = portal.doubt.take().filter(|_| !is_described && told.is_none()) {
            return Err(*doubt);
        }
        let pooled = match &portal.state {
            State::Bound(call) if portal.is_pooled || statement.may_have_been_told() => {
                Some(call.clone())
            }
            _ => None,
        };
        let expected = match told {
            _ if is_described => {
                statement.promise_description();
                Expected::Any
            }
            Some(told) => told,
            None => {
                // The client will go by a description that is still held back with its result.
                if self.out.has_held() && statement.is_description_promised() {
                    Box::pin(self.session.release()).await?;
                    self.place_released();
                }
                match pooled {
                    Some(call) => {
                        Box::pin(self.session.expected_of_shared(&statement, &call)).await?
                    }
                    None => statement.expected(),
                }
            }
        };
        let statement = is_described.then_some(statement);
        Ok((Presentation { flow: Flow::Extended, formats, is_described, statement }, expected))
    }

    fn finish_portal(&mut self, name: &str, returned_rows: bool) {
        if let Some(portal) = self.portals.find(name) {
            portal.state = State::Done { returned_rows };
        }
    }

    /// Starts on a result that the client takes in parts, and so cannot wait in a gap.
    async fn open_cursor(
        &mut self,
        name: &str,
        reply: Reply,
        presentation: Presentation,
        limit: Option<u64>,
        input: &Input,
    ) -> Result<(), Fault> {
        let reply = match reply {
            Reply::Held => {
                let number = self.portals.find(name).map(|portal| portal.number);
                Reply::Done(self.session.release_to(number).await?)
            }
            reply => reply,
        };
        let rows = match reply {
            Reply::Streaming(rows) => rows,
            Reply::Done(outcome) if outcome.table.is_some() => Box::new(RowStream::from(outcome)),
            reply => {
                self.deliver(reply, presentation, input).await?;
                self.finish_portal(name, false);
                return Ok(());
            }
        };
        self.place_released();
        presentation.describe(Some(&rows.layout().columns), &mut self.out);
        self.fetch(name, rows, &presentation.formats, limit).await
    }

    async fn fetch(
        &mut self,
        name: &str,
        mut rows: Box<RowStream>,
        formats: &Formats,
        limit: Option<u64>,
    ) -> Result<(), Fault> {
        self.session.take_up(&rows);
        if let Some(portal) = self.portals.find(name) {
            self.session.confirm_part(portal.number, limit.unwrap_or(u64::MAX))?;
        }
        let has_ended = self.stream_rows(&mut rows, formats, limit).await?;
        // A statement that stands alone has committed by now, which has ended its portal.
        self.close_ended_portals();
        if has_ended {
            self.finish_portal(name, true);
        } else if let Some(portal) = self.portals.find(name) {
            self.session.set_aside(&mut rows)?;
            (portal.state, portal.told) = (State::Suspended(rows), Some(Expected::Any));
        }
        Ok(())
    }

    /// A query sees its transaction as it was at Bind, so it starts before the next write does.
    pub(super) async fn start_bound_queries(&mut self) -> Result<()> {
        while let Some((name, call)) = self.portals.bound_query(&self.session) {
            self.start_bound(&name, call).await?;
        }
        Ok(())
    }

    pub(super) async fn start_bound(&mut self, name: &str, call: Call) -> Result<()> {
        self.session.resume()?;
        let portal = self.portals.get(name)?;
        portal.state = State::Failed;
        let started = Box::pin(self.session.start_bound(call, portal.number));
        let started = hangup::watch(&self.stream, &self.interrupter, pin!(started)).await?;
        self.place_released();
        self.portals.get(name)?.state = match started {
            Ok(mut rows) => {
                self.session.set_aside(&mut rows)?;
                State::Suspended(Box::new(rows))
            }
            Err(spoilt) => State::Spoilt(spoilt),
        };
        Ok(())
    }

    pub(super) fn close(&mut self, mut fields: Fields<'_>) -> Result<()> {
        match fields.target()? {
            Target::Statement(name) => self.replace_statement(name, None),
            Target::Portal(name) => {
                self.portals.close(name);
                self.session.close_cursor(name);
            }
        }
        self.out.signal(Signal::CloseComplete);
        Ok(())
    }
}

fn declared_type(oid: u32) -> Result<Type> {
    match Type::from_oid(oid) {
        None if oid == 0 => Ok(Type::Unknown),
        ty => ty.ok_or_else(|| SqlError::unsupported(format!("a parameter of type OID {oid}"))),
    }
}

pub(super) fn check_result_formats(formats: &Formats, expected: &Expected) -> Result<()> {
    match expected {
        Expected::Columns(columns) if !columns.is_empty() => {
            formats.check_count(columns.len(), "columns")
        }
        _ => Ok(()),
    }
}

pub(super) fn read_arguments<'a>(
    fields: &mut Fields<'a>,
    needed: usize,
) -> Result<Vec<Argument<'a>>> {
    let (formats, count) = (fields.formats()?, fields.count()?);
    if count != needed {
        return Err(violation(format!("bind message has {count} parameters, not {needed}")));
    }
    formats.check_count(count, "parameters")?;
    let mut arguments = Vec::with_capacity(count);
    for place in 0..count {
        arguments.push(match (fields.sized()?, formats.of(place)) {
            (None, _) => Argument::Null,
            (Some(bytes), Format::Binary) => Argument::Binary(bytes),
            (Some(bytes), Format::Text) => Argument::Text(bytes),
        });
    }
    Ok(arguments)
}
