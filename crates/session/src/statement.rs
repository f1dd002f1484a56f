//! Statements that are ready to be given arguments, and calls that have them.

use std::borrow::Cow;
use std::sync::Arc;

use daybook_copy::CopyOptions;
use daybook_format::Position;
use daybook_lock::Mutex;
use daybook_value::{Context, Result, SqlError, SqlState, Type, Value, text};
use ring::digest::{Digest, SHA256, digest};

use crate::arguments::{Arguments, Origin};
use crate::copy::Invited;
use crate::job::Job;
use crate::parts::Parts;
use crate::plans::Source;
use crate::request::SettingsRead;
use crate::settings::Settings;
use crate::syntax::{Command, Operand};
use crate::witness::Asked;
use crate::{Column, Expected, Freshness};

/// Cloning shares it.
#[derive(Clone)]
pub struct Statement(pub(crate) Arc<Prepared>);

pub(crate) struct Prepared {
    pub action: Action,
    /// What a client is told. A later plan may want others. `Unknown` if no plan has given a type.
    pub parameters: Vec<Type>,
    /// An error if the statement did not fit the schema, though it may fit another position's. No
    /// client is given that later: the statement is prepared again.
    pub description: Result<Option<Arc<[Column]>>>,
    pub freshness: Freshness,
    /// The version of the catalog that gave `parameters`, if that may have been out of date.
    pub unconfirmed: Option<Position>,
    pub told: Mutex<Told>,
    /// The memory of its action, if that is a command.
    pub command_bytes: usize,
}

/// The descriptions of a statement, or of any of its portals, that the client has been sent.
#[derive(Clone, Default)]
pub(crate) struct Told {
    sent: Option<Expected>,
    pub parameters: Option<Arc<[Type]>>,
    /// Set if a pooler shares it: the turn that all this is about, and the catalog's version before.
    pub taken: Option<(u64, Position)>,
    /// The number of the client that gave it its name, which a pooler's other clients may use too.
    pub owner: Option<u64>,
    /// It has no name, and its client may go by an earlier description of its text.
    pub may_have_been_told: bool,
    /// Another is to come with a result.
    is_promised: bool,
    was_bound: bool,
}

/// ADBC has a query described, and then runs it inside a binary `COPY`, whose data has no types.
pub(crate) struct DescribedQuery {
    /// The text itself may be long.
    text: Digest,
    columns: Expected,
}

impl DescribedQuery {
    fn digest_of(sql: &str) -> Digest {
        digest(&SHA256, crate::syntax::split(sql).next().unwrap_or_default().trim().as_bytes())
    }

    /// What its client will take the rows of `sql` for, if that is the same query.
    pub fn expected_of(&self, sql: &str) -> Option<Expected> {
        (Self::digest_of(sql).as_ref() == self.text.as_ref()).then(|| self.columns.clone())
    }
}

impl Prepared {
    pub fn new(
        action: Action,
        parameters: Vec<Type>,
        description: Result<Option<Arc<[Column]>>>,
    ) -> Self {
        let (freshness, told) = (Freshness::Local, Mutex::default());
        Self {
            action,
            parameters,
            description,
            freshness,
            unconfirmed: None,
            told,
            command_bytes: 0,
        }
    }
}

pub(crate) enum Action {
    Command(Command),
    Planned(Arc<Source>),
    /// A `COPY ... FROM`, once all of its data has come.
    Load {
        copy: Arc<Invited>,
        data: Vec<u8>,
    },
}

impl Statement {
    pub(crate) fn new(
        action: Action,
        parameters: Vec<Type>,
        description: Result<Option<Arc<[Column]>>>,
    ) -> Self {
        Self(Arc::new(Prepared::new(action, parameters, description)))
    }

    pub(crate) fn of_command(
        (command, command_bytes): (Command, usize),
        parameters: Vec<Type>,
        columns: Option<Arc<[Column]>>,
    ) -> Self {
        let prepared = Prepared::new(Action::Command(command), parameters, Ok(columns));
        Self(Arc::new(Prepared { command_bytes, ..prepared }))
    }

    pub fn parameters(&self) -> &[Type] {
        &self.0.parameters
    }

    /// Whether the two are clones.
    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    pub(crate) fn is_query(&self) -> bool {
        matches!(&self.0.action, Action::Planned(source) if !source.is_write)
    }

    /// `Unknown` if it is left to the plan that runs.
    pub(crate) fn declared_type(&self, place: usize) -> Type {
        match &self.0.action {
            Action::Planned(source) => source.declared_type(place),
            _ => self.0.parameters[place],
        }
    }

    /// Call when the client is sent a description of this statement, or of one of its portals.
    pub fn note_description(&self, columns: Option<&[Column]>) {
        let (mut told, columns) = (self.0.told.lock(), columns.unwrap_or_default());
        told.is_promised = false;
        match (&told.sent, &self.0.description) {
            (Some(sent), _) if sent.allows(columns) => {}
            (Some(_), _) => told.sent = Some(Expected::Unsure),
            (None, Ok(Some(own))) if std::ptr::eq(&**own, columns) => {
                told.sent = Some(Expected::Columns(Arc::clone(own)));
            }
            (None, _) => told.sent = Some(Expected::Columns(columns.into())),
        }
    }

    /// Call when a description is left to come with its result.
    pub fn promise_description(&self) {
        self.0.told.lock().is_promised = true;
    }

    /// Call with the unnamed statement that this one replaces. With no cache, asyncpg has a text
    /// described, and then parses it again to run it by that description.
    pub fn succeed(&self, before: &Self) {
        let told = before.0.told.lock().clone();
        if let (Action::Planned(new), Action::Planned(old)) = (&self.0.action, &before.0.action)
            && told.parameters.is_some()
            && !told.was_bound
            && new.sql == old.sql
            && new.declared_types() == old.declared_types()
        {
            *self.0.told.lock() = told;
        }
    }

    pub(crate) fn was_described(&self) -> bool {
        self.0.told.lock().sent.is_some()
    }

    pub(crate) fn is_shared(&self) -> bool {
        self.0.told.lock().taken.is_some()
    }

    pub fn may_have_been_told(&self) -> bool {
        self.0.told.lock().may_have_been_told
    }

    pub fn is_description_promised(&self) -> bool {
        self.0.told.lock().is_promised
    }

    /// Call when the client is sent its parameters' types.
    pub fn note_parameters(&self, types: &[Type]) {
        self.0.told.lock().parameters = Some(types.into());
    }

    /// Gives the parameters' types, if the client has been sent any.
    pub(crate) fn note_bound(&self) -> Option<Arc<[Type]>> {
        let mut told = self.0.told.lock();
        told.was_bound = true;
        told.parameters.clone()
    }

    /// Whether it was accepted with no plan, in the hope that it fits the position which it reads.
    pub fn awaits_position(&self) -> bool {
        self.0.description.is_err()
            && matches!(&self.0.action, Action::Planned(it) if !it.is_write || it.at.is_some())
    }

    /// Its text and description, if a driver may have prepared it to learn a table's types. An
    /// application that runs asyncpg's very text shares that statement.
    pub(crate) fn as_probe(&self) -> Option<(&Arc<Source>, Arc<[Column]>)> {
        let Action::Planned(source) = &self.0.action else { return None };
        if source.is_write || source.at.is_some() || !self.0.parameters.is_empty() {
            return None;
        }
        let told = self.0.told.lock();
        let is_probe = !told.was_bound || source.sql.ends_with("\" LIMIT 1");
        match &told.sent {
            Some(Expected::Columns(columns)) if is_probe => Some((source, Arc::clone(columns))),
            _ => None,
        }
    }

    pub(crate) fn as_described_query(&self) -> Option<DescribedQuery> {
        let Action::Planned(source) = &self.0.action else { return None };
        let told = self.0.told.lock();
        let columns = told.sent.as_ref().filter(|_| !told.was_bound && !source.is_write)?.clone();
        Some(DescribedQuery { text: DescribedQuery::digest_of(&source.sql), columns })
    }

    /// What a result without a description of its own must have. A client that was sent none may
    /// have had one on another connection of its pooler.
    pub fn expected(&self) -> Expected {
        self.0.told.lock().sent.clone().unwrap_or_else(|| match &self.0.action {
            // It has never had a description, and the position in its text leaves it only one.
            Action::Planned(source) if self.0.description.is_err() && has_fixed_past(source) => {
                Expected::Any
            }
            Action::Planned(_) => Expected::of(self.0.description.clone().ok().flatten()),
            _ => Expected::Any,
        })
    }

    /// What it takes besides [`Statement::memory_bytes`].
    pub(crate) fn own_bytes(&self) -> usize {
        size_of::<Prepared>() + size_of_val(self.parameters())
    }

    /// Of its text or data, which it may share with other sessions.
    pub(crate) fn memory_bytes(&self) -> usize {
        match &self.0.action {
            Action::Planned(source) => source.memory_bytes(),
            Action::Load { data, .. } => data.len(),
            Action::Command(_) => self.0.command_bytes,
        }
    }
}

/// Whether its text alone says which past it reads.
pub(crate) fn has_fixed_past(source: &Source) -> bool {
    source.names_past() && source.points(&[], &Context::default()).is_ok()
}

#[derive(Clone)]
pub struct Call {
    pub(crate) statement: Statement,
    pub(crate) arguments: Arc<Arguments>,
    pub(crate) expected: Expected,
    /// For a query that came by Bind, the settings of that moment.
    pub(crate) settings: Option<Arc<Settings>>,
    /// Set if an earlier job was part of the same statement. Its next adds to what that has read.
    pub(crate) settings_read: Option<SettingsRead>,
    /// Set for the query inside a `COPY ... TO`, whose threads may then encode its rows.
    pub(crate) copy: Option<Arc<CopyOptions>>,
    /// Set for a query that someone else may have written, which must act on nothing.
    pub(crate) only_looks: bool,
    /// Set for a write that does only the next of these.
    pub(crate) parts: Option<Arc<Parts>>,
}

impl Call {
    /// For a caller that reads each result by its own description. `values` must have the types of
    /// [`Statement::parameters`].
    pub fn new(statement: Statement, values: Vec<Value>) -> Self {
        let types = statement.parameters().to_vec();
        Self::with(statement, Arguments::new(Origin::Literals, types, values))
    }

    pub(crate) fn with(statement: Statement, arguments: impl Into<Arc<Arguments>>) -> Self {
        let arguments = arguments.into();
        let (expected, settings, settings_read) = (Expected::Any, None, None);
        Self {
            statement,
            arguments,
            expected,
            settings,
            settings_read,
            copy: None,
            only_looks: false,
            parts: None,
        }
    }

    /// For a call that does more of the statement for which `job` was made.
    pub(crate) fn continuing(self, job: &Job) -> Self {
        Self { settings_read: Some(job.settings_read.clone()), ..self }
    }

    /// The call is refused, before it has any effect, if its result would have other columns.
    pub fn expecting(self, expected: Expected) -> Self {
        Self { expected, ..self }
    }

    pub fn returns_rows(&self) -> bool {
        matches!(self.action(), Action::Command(Command::Fetch { is_move: false, .. }))
            || !matches!(self.statement.0.description, Ok(None))
    }

    pub(crate) fn action(&self) -> &Action {
        &self.statement.0.action
    }

    /// The text of one of its command's operands, unless that is NULL.
    pub(crate) fn text_of<'a>(
        &'a self,
        operand: &'a Operand,
        context: &Context,
    ) -> Result<Option<Cow<'a, str>>> {
        let (types, values) = self.arguments.given();
        match *operand {
            Operand::Constant(ref constant) => Ok(constant.as_deref().map(Cow::from)),
            Operand::Parameter(place) => match values.get(place) {
                Some(Value::Null) => Ok(None),
                Some(value) if types[place] == Type::Text => Ok(value.as_str().map(Cow::from)),
                // Only these have a cast to text that differs from their output.
                Some(Value::Bool(value)) => Ok(Some(value.to_string().into())),
                Some(value) if matches!(types[place], Type::Bpchar(_)) => {
                    Ok(value.as_str().map(|it| it.trim_end_matches(' ').into()))
                }
                Some(value) => Ok(Some(text::to_string(types[place], value, context).into())),
                None => Err(SqlError::new(
                    SqlState::UNDEFINED_PARAMETER,
                    format!("there is no parameter ${}", place + 1),
                )),
            },
        }
    }

    pub(crate) fn asking<'a>(&'a self, source: &'a Source) -> Asked<'a> {
        let (types, arguments) = self.arguments.typed();
        Asked {
            sql: &source.sql,
            types,
            arguments,
            is_of_own_schema: false,
            follows_write: false,
            is_in_utc: false,
            meaning: "",
        }
    }

    /// Whether it reads, and is no command.
    pub fn is_query(&self) -> bool {
        self.statement.is_query()
    }

    /// Whether it can change what a later query of its transaction sees.
    pub fn may_write(&self) -> bool {
        use Command::{CopyFrom, Execute, InParts};
        self.is_write()
            || matches!(self.action(), Action::Command(CopyFrom(_) | Execute { .. } | InParts(_)))
    }

    /// The cursor's name and the count, if it is a `MOVE`.
    pub fn as_move(&self) -> Option<(&str, u64)> {
        match self.action() {
            Action::Command(Command::Fetch { name, count, is_move: true }) => Some((name, *count)),
            _ => None,
        }
    }

    pub(crate) fn locks_rows(&self) -> bool {
        matches!(self.action(), Action::Planned(source) if source.locks_rows)
    }

    pub(crate) fn is_insert_with_clause(&self) -> bool {
        matches!(self.action(), Action::Planned(source) if source.is_insert_with_clause())
    }

    pub(crate) fn changes_savepoints(&self) -> bool {
        matches!(self.action(), Action::Command(it) if it.savepoint_verb().is_some())
    }

    pub(crate) fn takes_locks(&self) -> bool {
        self.locks_rows() || matches!(self.action(), Action::Command(Command::Lock(_)))
    }

    pub(crate) fn is_write(&self) -> bool {
        match self.action() {
            Action::Planned(source) => source.is_write,
            Action::Load { .. } => true,
            Action::Command(_) => false,
        }
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.arguments.heap_bytes()
            + match self.action() {
                Action::Planned(source) if source.is_shared => source.sql.len(),
                _ => self.statement.memory_bytes(),
            }
    }
}
