//! The extended query protocol: named statements, and portals that bind them to arguments.

use std::mem;

use daybook_session::{Call, Claim, Freshness, Reply, RowStream, Statement, Tag, Then};
use daybook_value::{Context, Result, SqlError, SqlState, Text, Type, Value, binary, text};

use super::results::Presentation;
use super::{Connection, Flow};
use crate::Fault;
use crate::backend::Signal;
use crate::frontend::{Fields, Format, Formats, Target, tag, violation};
use crate::input::Input;

const MAX_PORTALS: usize = 1000;

struct Portal {
    name: Text,
    /// From [`daybook_session::Session::open_portal`].
    number: u64,
    presentation: Presentation,
    state: State,
    _arguments: Option<Claim>,
}

enum State {
    Bound(Call),
    Suspended(Box<RowStream>),
    Done { returned_rows: bool },
}

/// The open portals. They end with the transaction or savepoint that they were bound in.
#[derive(Default)]
pub struct Portals(Vec<Portal>);

impl Portals {
    pub fn close_from(&mut self, first: u64) {
        self.0.retain(|portal| portal.number < first);
    }

    pub fn close(&mut self, name: &str) {
        self.0.retain(|portal| portal.name != name);
    }

    /// Takes a query that has been bound and not started.
    fn take_bound_query(&mut self) -> Option<(Text, Call)> {
        self.0.iter_mut().find_map(|portal| {
            let State::Bound(call) = &portal.state else { return None };
            let call = call.is_query().then(|| call.clone())?;
            portal.state = State::Done { returned_rows: true };
            Some((portal.name.clone(), call))
        })
    }

    fn get(&mut self, name: &str) -> Result<&mut Portal> {
        self.0.iter_mut().find(|portal| portal.name == name).ok_or_else(|| {
            SqlError::new(
                SqlState::INVALID_CURSOR_NAME,
                format!("portal \"{name}\" does not exist"),
            )
        })
    }

    fn insert(&mut self, portal: Portal) -> Result<()> {
        match self.0.iter().position(|open| open.name == portal.name) {
            Some(place) if portal.name.is_empty() => self.0[place] = portal,
            Some(_) => {
                let message = format!("portal \"{}\" already exists", portal.name);
                return Err(SqlError::new(SqlState::DUPLICATE_CURSOR, message));
            }
            None if self.0.len() < MAX_PORTALS => self.0.push(portal),
            None => {
                return Err(SqlError::limit(format!("at most {MAX_PORTALS} portals may be open")));
            }
        }
        Ok(())
    }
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
        if name.is_empty() {
            self.replace_statement(name, None);
        }
        self.session.check_new_statement(name)?;
        let will_be_described = next_if(input, tag::DESCRIBE)
            .is_some_and(|mut next| next.target() == Ok(Target::Statement(name)));
        let freshness = if will_be_described { Freshness::Current } else { Freshness::Local };
        let statement = self.session.prepare(sql, &declared, freshness).await?;
        self.replace_statement(name, Some(statement));
        self.out.signal(Signal::ParseComplete);
        Ok(())
    }

    pub(super) fn replace_statement(&mut self, name: &str, statement: Option<Statement>) {
        let before = self.session.replace_statement(name, statement);
        self.held.note_replaced(name, before);
    }

    pub(super) fn bind(&mut self, mut fields: Fields<'_>) -> Result<()> {
        let name: Text = fields.text()?.into();
        let statement = self.session.statement(fields.text()?)?;
        let arguments =
            read_arguments(&mut fields, statement.parameters(), &self.session.context())?;
        let formats = fields.formats()?;
        fields.end()?;
        if let Some(columns) = statement.columns() {
            formats.check_count(columns.len(), "columns")?;
        }
        let call = Call::new(statement, arguments);
        self.portals.insert(Portal {
            _arguments: self.session.claim_arguments(&call)?,
            number: self.session.open_portal(&name)?,
            name,
            presentation: Presentation { flow: Flow::Extended, formats, is_described: false },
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
                let columns = statement.description()?;
                self.out.parameter_description(statement.parameters());
                self.out.description(columns, &Formats::TEXT);
                return Ok(());
            }
        };
        if let Some(columns) = self.session.cursor_columns(name) {
            self.out.description(Some(columns), &Formats::TEXT);
            return Ok(());
        }
        let portal = self.portals.get(name)?;
        let runs_next =
            next_if(input, tag::EXECUTE).is_some_and(|mut next| next.text() == Ok(name));
        let formats = &portal.presentation.formats;
        match &mut portal.state {
            // The result itself says best what it is: the schema depends on the position read.
            State::Bound(call) if runs_next => {
                call.accept_any_columns();
                portal.presentation.is_described = true;
            }
            State::Bound(call) => {
                let columns = Box::pin(self.session.describe(call)).await?;
                self.out.description(columns.as_deref(), formats);
            }
            State::Suspended(rows) => self.out.description(Some(&rows.layout().columns), formats),
            State::Done { .. } => self.out.signal(Signal::NoData),
        }
        Ok(())
    }

    pub(super) async fn execute(
        &mut self,
        mut fields: Fields<'_>,
        input: &Input,
    ) -> Result<(), Fault> {
        let name = fields.text()?;
        let limit = u64::try_from(fields.i32()?).ok().filter(|&limit| limit > 0);
        let portal = self.portals.get(name)?;
        let presentation = portal.presentation.clone();
        let returned_rows = match &portal.state {
            State::Bound(call) => call.returns_rows(),
            State::Suspended(_) => true,
            State::Done { returned_rows } => *returned_rows,
        };
        match mem::replace(&mut portal.state, State::Done { returned_rows }) {
            State::Bound(call) => {
                let then = if is_sync_next(input) { Then::Sync } else { Then::More };
                let reply = self.execute_call(call, then).await?;
                if returned_rows && limit.is_some() {
                    return Box::pin(self.open_cursor(name, reply, presentation, limit, input))
                        .await;
                }
                self.deliver(reply, presentation, input).await
            }
            State::Suspended(rows) => {
                self.session.resume()?;
                Box::pin(self.fetch(name, rows, &presentation.formats, limit)).await
            }
            State::Done { returned_rows: true } => {
                self.out.command_complete(&Tag::counted("SELECT", 0));
                Ok(())
            }
            State::Done { returned_rows: false } => {
                let code = SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE;
                Err(SqlError::new(code, format!("portal \"{name}\" cannot be run again")).into())
            }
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
            Reply::Held => Reply::Done(self.session.release_last().await?),
            reply => reply,
        };
        let rows = match reply {
            Reply::Streaming(rows) => rows,
            Reply::Done(outcome) if outcome.table.is_some() => Box::new(RowStream::from(outcome)),
            reply => return self.deliver(reply, presentation, input).await,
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
        let has_ended = self.stream_rows(&mut rows, formats, limit).await?;
        // A statement that stands alone has committed by now, which has ended its portal.
        self.close_ended_portals();
        if !has_ended && let Ok(portal) = self.portals.get(name) {
            self.session.set_aside(&mut rows)?;
            portal.state = State::Suspended(rows);
        }
        Ok(())
    }

    /// A query sees its transaction as it was at Bind, so it starts before the next write does.
    pub(super) async fn start_bound_queries(&mut self) -> Result<()> {
        while let Some((name, call)) = self.portals.take_bound_query() {
            let mut rows = Box::pin(self.session.start_rows(call, Then::More)).await?;
            self.place_released();
            self.session.set_aside(&mut rows)?;
            self.portals.get(&name)?.state = State::Suspended(Box::new(rows));
        }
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

fn read_arguments(
    fields: &mut Fields<'_>,
    types: &[Type],
    context: &Context,
) -> Result<Vec<Value>> {
    let (formats, count) = (fields.formats()?, fields.count()?);
    if count != types.len() {
        let needed = types.len();
        return Err(violation(format!("bind message has {count} parameters, not {needed}")));
    }
    formats.check_count(count, "parameters")?;
    let mut arguments = Vec::with_capacity(count);
    for (place, &ty) in types.iter().enumerate() {
        let argument = match (fields.sized()?, formats.of(place)) {
            (None, _) => Ok(Value::Null),
            (Some(bytes), Format::Binary) => binary::parse(ty, bytes),
            (Some(bytes), Format::Text) => {
                text::utf8(bytes).and_then(|text| text::parse(ty, text, context))
            }
        };
        arguments.push(argument.map_err(|e| e.with_context(format!("parameter ${}", place + 1)))?);
    }
    Ok(arguments)
}
