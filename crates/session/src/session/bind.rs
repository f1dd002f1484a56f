//! From a statement and the arguments of a Bind message to a call.

use std::sync::Arc;

use daybook_query::ReadPoint;
use daybook_value::{Context, Result, SqlError, SqlState, Type, Value, binary, text};

use super::pooled::{Described, goes_by_marks};
use super::{Freshness, Session, Then};
use crate::Spoilt;
use crate::arguments::{Argument, Arguments, Origin, about_parameter, read_briefly};
use crate::description::stale;
use crate::errors::is_transient;
use crate::settings::Settings;
use crate::statement::Action;
use crate::syntax::Command;
use crate::transaction::Work;
use crate::{Call, RowStream, Statement};

impl Session {
    /// There must be one argument for each of [`Statement::parameters`].
    pub async fn bind(&mut self, statement: Statement, arguments: &[Argument<'_>]) -> Result<Call> {
        let told = statement.note_bound();
        if told.is_none() && self.needs_plan_to_read(&statement, arguments) {
            return Box::pin(self.bind_by_plan(statement, arguments)).await;
        }
        let types = told.as_deref().unwrap_or(statement.parameters());
        self.bind_as(&statement, arguments, &[types]).await
    }

    /// The same, if it takes no plan and no thread.
    pub(super) fn bind_in_place(
        &mut self,
        statement: &Statement,
        arguments: &[Argument<'_>],
    ) -> Option<Result<Call>> {
        let told = statement.note_bound();
        if told.is_none() && self.needs_plan_to_read(statement, arguments) {
            return None;
        }
        let types = told.as_deref().unwrap_or(statement.parameters());
        self.bind_briefly(statement, arguments, &[types])
    }

    /// Whether Parse may not have found the type of a binary argument that has no declared one.
    fn needs_plan_to_read(&self, statement: &Statement, arguments: &[Argument<'_>]) -> bool {
        let names_position = matches!(&statement.0.action,
            Action::Planned(source) if source.at.is_some() || self.settings().as_of.is_some());
        (0..arguments.len()).any(|place| {
            is_undeclared_binary(statement, arguments, place)
                && (names_position
                    || was_told_elsewhere(statement)
                    || statement.parameters()[place] == Type::Unknown)
        })
    }

    /// Binds by the plan of the position that the other arguments name.
    async fn bind_by_plan(
        &mut self,
        statement: Statement,
        arguments: &[Argument<'_>],
    ) -> Result<Call> {
        let query = self.with_parameters_typed(&statement).await?;
        let is_unread = |place| is_undeclared_binary(&query, arguments, place);
        let (prepared, mut planned) = (query.parameters(), None);
        if let Action::Planned(source) = &query.0.action {
            let known = |place| if is_unread(place) { Argument::Null } else { arguments[place] };
            let known = Vec::from_iter((0..arguments.len()).map(known));
            let probe = self.bind_as(&query, &known, &[prepared]).await?;
            let lacks_type =
                (0..arguments.len()).any(|it| is_unread(it) && prepared[it] == Type::Unknown);
            let is_past = matches!(
                self.read_point(&probe),
                Ok(Some(ReadPoint::AsOf(_) | ReadPoint::AsOfTime(_)))
            );
            if is_past || lacks_type {
                planned = match self.plan_of(&probe, Arc::clone(source)).await {
                    // Its run gets the same error, unless it is a repeat and needs no plan.
                    Err(error) if !lacks_type && is_lasting(&error) => None,
                    planned => Some(planned?),
                };
            }
        }
        let wanted = planned.as_ref().map_or(prepared, |planned| &planned.parameters);
        let mut possible = vec![wanted, prepared];
        let told = match &query.0.action {
            Action::Planned(source) if was_told_elsewhere(&statement) && goes_by_marks(source) => {
                match self.shapes_told(source, Described::Parameters).await? {
                    None if self.guest.was_told_types() => {
                        return Err(stale(
                            "The types that a binary argument may have had are not known.",
                        ));
                    }
                    shapes => shapes.unwrap_or_default(),
                }
            }
            _ => Arc::default(),
        };
        possible.extend(told.iter().map(|shape| &shape.parameters[..]));
        self.bind_as(&statement, arguments, &possible).await
    }

    async fn bind_as(
        &mut self,
        statement: &Statement,
        arguments: &[Argument<'_>],
        binary_types: &[&[Type]],
    ) -> Result<Call> {
        if let Some(bound) = self.bind_briefly(statement, arguments, binary_types) {
            return bound;
        }
        let context = self.context();
        let decoded =
            Box::pin(self.decode_on_thread(statement, arguments, binary_types, &context)).await?;
        Ok(self.call_with(statement, context, decoded))
    }

    /// `None` if reading the arguments would hold up the other sessions of this thread.
    fn bind_briefly(
        &mut self,
        statement: &Statement,
        arguments: &[Argument<'_>],
        binary_types: &[&[Type]],
    ) -> Option<Result<Call>> {
        let context = self.context();
        let bytes = arguments.iter().map(|argument| argument.bytes().len()).sum();
        let read = || decode(statement, arguments, binary_types, &context);
        let decoded = read_briefly(&self.shared().options.limits, bytes, read)?;
        Some(decoded.map(|decoded| self.call_with(statement, context, decoded)))
    }

    fn call_with(
        &self,
        statement: &Statement,
        context: Context,
        (types, values): (Vec<Type>, Vec<Value>),
    ) -> Call {
        let given = Arguments::new(Origin::Bind(context), types, values);
        let mut call = Call::with(statement.clone(), given);
        call.settings = self.names_query(&call).then(|| Arc::clone(&self.scopes.current));
        call
    }

    /// The statement itself, or for `DECLARE` its query, which alone gives them types.
    pub async fn with_parameters_typed(&mut self, statement: &Statement) -> Result<Statement> {
        let types = statement.parameters();
        match &statement.0.action {
            Action::Command(Command::Declare { sql, .. }) if types.contains(&Type::Unknown) => {
                Box::pin(self.prepare(sql, types, Freshness::Current)).await
            }
            _ => Ok(statement.clone()),
        }
    }

    async fn decode_on_thread(
        &self,
        statement: &Statement,
        arguments: &[Argument<'_>],
        binary_types: &[&[Type]],
        context: &Context,
    ) -> Result<(Vec<Type>, Vec<Value>)> {
        let types = Vec::from_iter(binary_types.iter().map(|it| it.to_vec()));
        let (statement, context) = (statement.clone(), context.clone());
        let copies: Vec<_> =
            arguments.iter().map(|it| (it.with(&[]), it.bytes().to_vec())).collect();
        let work = move || {
            let arguments: Vec<_> = copies.iter().map(|(form, bytes)| form.with(bytes)).collect();
            decode(
                &statement,
                &arguments,
                &Vec::from_iter(types.iter().map(Vec::as_slice)),
                &context,
            )
        };
        self.caller().on_thread(work).await?
    }

    /// Whether a call is a query, or `EXECUTE` of one.
    pub fn names_query(&self, call: &Call) -> bool {
        match call.action() {
            Action::Command(Command::Execute { name, .. }) => {
                self.statements.get(name.as_str()).is_some_and(Statement::is_query)
            }
            _ => call.is_query(),
        }
    }

    /// A query answers under the settings of its Bind, however much later it starts.
    pub(super) fn settings_of(&self, call: &Call) -> Arc<Settings> {
        let current = &self.scopes.current;
        match &call.settings {
            Some(bound) if !Arc::ptr_eq(bound, current) => Arc::new(bound.continued_under(current)),
            _ => Arc::clone(current),
        }
    }

    /// Starts a bound query before its client has asked for rows. The inner error is the query's
    /// own, to be given when they are asked for, and the transaction goes on until then.
    pub async fn start_bound(
        &mut self,
        call: Call,
        portal: u64,
    ) -> Result<Result<RowStream, Box<Spoilt>>> {
        self.release().await?;
        let error = match self.start_cursor(call, Then::More, Some(portal)).await {
            Ok(rows) => return Ok(Ok(rows)),
            Err(error) => error,
        };
        // Under a request id, the error is the request's outcome.
        if is_transient(&error) || !self.settings().request_id.is_empty() {
            return Err(error);
        }
        let permit = self.error_permit.take().or_else(|| self.work.as_ref()?.permit_of_error());
        self.work.iter_mut().for_each(Work::pass_over_failure);
        let (refused, context) = (self.at_fault.take(), self.context());
        let person = &self.settings().person;
        let error =
            Box::pin(self.caller().witness_refusal(error, refused, (context, person))).await;
        Ok(Err(Box::new(Spoilt { error, permit })))
    }
}

fn was_told_elsewhere(statement: &Statement) -> bool {
    statement.is_shared() || statement.may_have_been_told()
}

fn is_undeclared_binary(statement: &Statement, arguments: &[Argument<'_>], place: usize) -> bool {
    matches!(arguments[place], Argument::Binary(_))
        && statement.declared_type(place) == Type::Unknown
}

/// Whether planning for a past position would fail in this way again.
fn is_lasting(error: &SqlError) -> bool {
    !is_transient(error) || error.code == SqlState::BEFORE_HORIZON
}

/// Reads bytes that their client may have encoded for any of these types, of which the plan wants
/// the first. None is preferred if that would change the value.
fn read_binary(mut types: impl Iterator<Item = Type>, bytes: &[u8]) -> Result<(Type, Value)> {
    let read = |ty| binary::parse(ty, bytes).map(|value| (ty, value));
    let wanted = types.next().expect("a parameter has a type");
    let mut found = read(wanted);
    for ty in types.filter(|&ty| ty != wanted) {
        let other = read(ty);
        let Ok((first, value)) = &found else {
            found = other.or(found);
            continue;
        };
        let may_differ = match other {
            Ok((_, other)) => other != *value && !(first.is_string() && ty.is_string()),
            // It has the version byte of a `JSONB`, which any other type would take for data.
            Err(error) => error.code == SqlState::INVALID_TEXT_REPRESENTATION && ty == Type::Jsonb,
        };
        if may_differ {
            return Err(stale(format!("A binary argument may be {first} or {ty}.")).with_hint(
                "Prepare the statement again. Or declare that type, cast it, or send it as text.",
            ));
        }
    }
    found
}

fn decode(
    statement: &Statement,
    arguments: &[Argument<'_>],
    binary_types: &[&[Type]],
    context: &Context,
) -> Result<(Vec<Type>, Vec<Value>)> {
    let count = arguments.len();
    let (mut types, mut values) = (Vec::with_capacity(count), Vec::with_capacity(count));
    for (place, &argument) in arguments.iter().enumerate() {
        let declared = statement.declared_type(place);
        let read = match argument {
            Argument::Null => Ok((declared, Value::Null)),
            Argument::Text(bytes) => {
                text::utf8(bytes).and_then(|it| Ok((declared, text::parse(declared, it, context)?)))
            }
            Argument::Binary(bytes) => read_binary(binary_types.iter().map(|it| it[place]), bytes),
        };
        daybook_memory::check()?;
        let (ty, value) = read.map_err(|error| about_parameter(error, place))?;
        values.push(value);
        types.push(ty);
    }
    Ok((types, values))
}
