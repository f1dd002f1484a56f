//! From text to statements, and the session's names for them.

use std::sync::Arc;

use daybook_catalog::{Catalog, RoleId, SearchPath};
use daybook_query::{EarlierPoints, ReadPoint};
use daybook_value::{Result, SqlError, SqlState, Type};

use super::{Session, TransactionStatus};
use crate::engine::Shared;
use crate::errors::is_transient;
use crate::holdings::ASSURED_BYTES;
use crate::job::Pace;
use crate::plans::{LONG_SQL_BYTES, Plan, Planned, Source};
use crate::pool::Share;
use crate::statement::{Action, Prepared};
use crate::syntax::{self, Command, Operand, SettingUse};
use crate::transaction::{Question, Work};
use crate::witness::Refused;
use crate::{Call, Column, Expected, Statement};

/// In one script.
const MAX_STATEMENTS: usize = 100_000;

/// How new the schema must be that a statement is prepared with. Whatever it is, each execution
/// uses the schema of the position that it reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Freshness {
    /// This projection's, unless the statement does not fit that.
    Local,
    /// With every change that has been acknowledged: for a client that relies on the description.
    Current,
}

impl Session {
    /// `Unknown` in `declared`, or its end, leaves a parameter's type to be inferred.
    pub async fn prepare(
        &mut self,
        sql: &str,
        declared: &[Type],
        freshness: Freshness,
    ) -> Result<Statement> {
        let statement = self.statement_of(sql, declared, freshness).await;
        statement.inspect_err(|error| {
            self.note_unprepared(sql, error);
            self.at_fault = Some(Refused::text(sql));
        })
    }

    async fn statement_of(
        &mut self,
        sql: &str,
        declared: &[Type],
        freshness: Freshness,
    ) -> Result<Statement> {
        let mut statements = syntax::split(sql);
        let (sql, None) = (statements.next().unwrap_or(""), statements.next()) else {
            return Err(SqlError::syntax(
                "cannot insert multiple commands into a prepared statement",
            ));
        };
        if let Some((command, bytes)) = command_in(self.shared(), sql)? {
            let mut parameters = command_parameters(&command, declared);
            let columns = match &command {
                // They are found when it is described.
                Command::Execute { name, .. } if self.statement(name)?.0.description.is_err() => {
                    Some(Arc::default())
                }
                _ => self.columns_of(&command)?,
            };
            if let Command::Declare { sql, .. } = &command
                && sql.contains('$')
            {
                // The plan that runs gives them their types.
                let count = move |shared: &Shared, sql: &str| {
                    Ok(shared.sources.get(sql, &parameters)?.declared_types())
                };
                parameters = self.with_text(sql, count).await?;
            }
            return Ok(Statement::of_command((command, bytes), parameters, columns));
        }
        self.resume()?;
        self.has_queried = true;
        let types = declared.to_vec();
        let source =
            self.with_text(sql, move |shared, sql| shared.sources.get(sql, &types)).await?;
        Ok(Statement(Arc::new(self.prepare_source(source, freshness).await?)))
    }

    pub(super) async fn prepare_source(
        &mut self,
        source: Arc<Source>,
        freshness: Freshness,
    ) -> Result<Prepared> {
        // A statement that names its position may have to work while the log is away.
        let names_position = source.at.is_some() || self.settings().as_of.is_some();
        let is_local = freshness == Freshness::Local || names_position || !source.is_shared;
        let older = self.snapshot_catalog().filter(|_| !source.is_write && !names_position);
        let mut planned = match &older {
            Some(catalog) => self.plan(&source, Arc::clone(catalog)).await,
            None => self.plan_today(&source, is_local).await,
        };
        if planned.is_err() && (is_local || older.is_some()) && !names_position {
            planned = self.plan_today(&source, false).await;
        }
        if names_position
            && let Some(past) =
                self.plan_at_fixed_position(&source, planned.is_ok(), freshness).await
        {
            planned = past;
        }
        let is_described = freshness == Freshness::Current;
        let has_rows = planned.as_ref().is_ok_and(|planned| planned.columns.is_some());
        let needs_columns = is_described && has_rows && self.would_join_request(&source);
        let repeated = match planned.is_err() || needs_columns && !names_position {
            true => self.repeated_request()?,
            false => None,
        };
        if repeated.is_none() && !self.may_read_past(&source) {
            let (asked, bytes) = (Arc::clone(&source), source.memory_bytes());
            let role = self.caller().lasting_role(self.settings());
            let path = self.settings().search_path.clone();
            let plan = move |own: &Arc<Catalog>, _: &Catalog| {
                asked.plan(own, &path.in_effect(role.id(), own, own))
            };
            planned = self.or_in_transaction(planned, plan, (bytes, source.is_write)).await;
        }
        // The first try's record will answer for this one, with the columns of its day.
        let step = repeated.as_ref().and_then(|(record, _)| self.likely_step(record, &source));
        let stored = step.and_then(|step| step.result.as_ref().ok());
        let mut columns = stored.map(|stored| Arc::from(stored.columns()));
        for position in repeated.iter().flat_map(|&(_, first)| [first.previous(), first]) {
            let past = Box::pin(self.plan_at(&source, Some(ReadPoint::AsOf(position))));
            if let Ok(past) = past.await {
                columns = columns.or_else(|| past.columns.clone().filter(|_| source.is_write));
                planned = planned.or(Ok(past));
                break;
            }
        }
        // Until the arguments come, it is not known which schema applies.
        let may_fit_later = |error: &SqlError| {
            names_position
                && (!source.is_write || source.is_insert_with_clause())
                && ![SqlState::WAIT_LIMIT, SqlState::QUERY_CANCELED].contains(&error.code)
        };
        match planned {
            Ok(planned) => {
                let description = Ok(columns.or_else(|| planned.columns.clone()));
                // A transaction's own catalog rests on its snapshot, as `older` does.
                let beneath = self.work.as_ref().and_then(Work::committed_catalog);
                let seen = beneath.map_or(planned.made_at, |it| it.version().min(planned.made_at));
                let may_be_old = is_local || older.is_some() || beneath.is_some();
                Ok(Prepared {
                    freshness,
                    unconfirmed: may_be_old.then_some(seen),
                    ..Prepared::new(
                        Action::Planned(source),
                        planned.parameters.clone(),
                        description,
                    )
                })
            }
            Err(error) if repeated.is_some() || may_fit_later(&error) => {
                // A plan's error here would tell a repeat that its write had not committed.
                let write = repeated.as_ref().and_then(|(it, _)| self.rowless_write(it, &source));
                let description = match (columns, write) {
                    (None, None) => Err(error),
                    (columns, _) => Ok(columns),
                };
                let (declared, step) = (source.declared_types(), step.or(write.flatten()));
                let recorded = step.map(|step| step.statement.argument_types.clone());
                let parameters =
                    recorded.filter(|it| it.len() == declared.len()).unwrap_or(declared);
                Ok(Prepared {
                    freshness,
                    ..Prepared::new(Action::Planned(source), parameters, description)
                })
            }
            Err(error) => Err(error),
        }
    }

    /// The statement as its client may be told of it, if that is not how it was prepared. It must
    /// then take the other's place.
    pub async fn refresh(&mut self, statement: &Statement) -> Result<Option<Statement>> {
        let Prepared { action, freshness, description, .. } = &*statement.0;
        match action {
            Action::Planned(source) if *freshness == Freshness::Local || description.is_err() => {
                self.prepare_again(statement, source, Freshness::Current).await.map(Some)
            }
            _ => Ok(None),
        }
    }

    /// The same before a Bind, for one that [`Statement::awaits_position`] and has it in its text or
    /// the settings. That may have committed since.
    pub async fn refit(&mut self, statement: &Statement) -> Result<Option<Statement>> {
        match &statement.0.action {
            Action::Planned(source) if source.points(&[], &self.context()).is_ok() => {
                self.prepare_again(statement, source, Freshness::Local).await.map(Some)
            }
            _ => Ok(None),
        }
    }

    async fn prepare_again(
        &mut self,
        statement: &Statement,
        source: &Arc<Source>,
        freshness: Freshness,
    ) -> Result<Statement> {
        let prepared = self.prepare_source(Arc::clone(source), freshness).await?;
        prepared.told.lock().clone_from(&statement.0.told.lock());
        Ok(Statement(Arc::new(prepared)))
    }

    /// The columns of a statement that has been refreshed.
    pub async fn describe_statement(
        &mut self,
        statement: &Statement,
    ) -> Result<Option<Arc<[Column]>>> {
        match &statement.0.action {
            Action::Command(Command::Execute { name, .. }) => match &self.statement(name)?.0.action
            {
                Action::Planned(source) => {
                    self.prepare_source(Arc::clone(source), Freshness::Current).await?.description
                }
                Action::Command(command) => self.columns_of(command),
                Action::Load { .. } => Ok(None),
            },
            Action::Command(command) => self.columns_of(command),
            _ => statement.0.description.clone(),
        }
    }

    /// The plan at the position that a statement reads, if that is known without its arguments.
    async fn plan_at_fixed_position(
        &mut self,
        source: &Arc<Source>,
        fits_today: bool,
        freshness: Freshness,
    ) -> Option<Result<Arc<Planned>>> {
        let point = match source.points(&[], &self.context()) {
            Ok(Some((latest, earlier))) if !earlier.is_empty() => {
                let action = Action::Planned(Arc::clone(source));
                let call = Call::new(Statement::new(action, Vec::new(), Ok(None)), Vec::new());
                return Some(
                    Box::pin(self.plan_with_earlier(call, source, (latest, earlier))).await,
                );
            }
            Ok(Some((point, _))) => Some(point),
            Ok(None) => self.settings().as_of.map(ReadPoint::AsOf),
            Err(_) => None,
        };
        match point {
            Some(ReadPoint::AsOf(_) | ReadPoint::AsOfTime(_)) if source.is_insert_with_clause() => {
                Some(self.plan_from_past(source, point).await)
            }
            Some(point) => Some(self.plan_at(source, Some(point)).await),
            // A short wait for a table that this projection has not heard of yet.
            // Unless it is to be described, it can do without the answer.
            None if !fits_today => Some(self.plan_today(source, false).await)
                .filter(|planned| planned.is_ok() || freshness == Freshness::Current),
            None => None,
        }
    }

    async fn plan_with_earlier(
        &mut self,
        call: Call,
        source: &Arc<Source>,
        (latest, earlier): (ReadPoint, EarlierPoints),
    ) -> Result<Arc<Planned>> {
        let job = self.job(call.expecting(Expected::Any));
        job.plan_with_earlier(source, &self.snapshot(Some(latest)).await?, earlier).await
    }

    async fn plan_from_past(
        &self,
        source: &Arc<Source>,
        point: Option<ReadPoint>,
    ) -> Result<Arc<Planned>> {
        let past = self.shared().catalogs.of(&self.snapshot(point).await?)?;
        let (source, today) = (Arc::clone(source), self.catalog(false).await?);
        let path = self.path(&past, &today);
        self.caller().on_thread(move || source.plan_from_past(&today, (&path, None), &past)).await?
    }

    async fn plan_today(&self, source: &Arc<Source>, is_local: bool) -> Result<Arc<Planned>> {
        self.plan(source, self.catalog(is_local).await?).await
    }

    pub(super) async fn plan_at(
        &self,
        source: &Arc<Source>,
        point: Option<ReadPoint>,
    ) -> Result<Arc<Planned>> {
        match point {
            Some(_) => {
                let past = self.definitions_at(point).await?;
                self.plan_under(source, self.path(&past, &*self.shared().local_catalog()?), past)
                    .await
            }
            None => self.plan_today(source, false).await,
        }
    }

    pub(super) async fn plan(
        &self,
        source: &Arc<Source>,
        catalog: Arc<Catalog>,
    ) -> Result<Arc<Planned>> {
        self.plan_under(source, self.path(&catalog, &catalog), catalog).await
    }

    pub(super) async fn definitions_at(&self, point: Option<ReadPoint>) -> Result<Arc<Catalog>> {
        let (snapshot, path) = (self.snapshot(point).await?, &self.settings().search_path);
        self.shared().catalogs.definitions_under(&snapshot, path, self.role())
    }

    pub(super) fn path(&self, catalog: &Catalog, today: &Catalog) -> SearchPath {
        self.settings().search_path.in_effect(self.role(), catalog, today)
    }

    pub(super) async fn plan_under(
        &self,
        source: &Arc<Source>,
        path: SearchPath,
        catalog: Arc<Catalog>,
    ) -> Result<Arc<Planned>> {
        if let Some(planned) = source.plan_briefly(&catalog, &path, None)? {
            return Ok(planned);
        }
        let source = Arc::clone(source);
        self.caller().on_thread(move || source.plan(&catalog, &path)).await?
    }

    /// Today's catalog, with the transaction's own changes.
    pub(super) async fn catalog(&self, is_local: bool) -> Result<Arc<Catalog>> {
        match self.work.as_ref().and_then(|work| work.own_catalog()) {
            Some(catalog) => Ok(Arc::clone(catalog)),
            None if is_local => self.shared().local_catalog(),
            None => self.shared().catalogs.of(&self.snapshot(None).await?),
        }
    }

    pub(super) fn snapshot_catalog(&self) -> Option<Arc<Catalog>> {
        self.work.as_ref()?.snapshot_catalog().cloned()
    }

    fn may_read_past(&self, source: &Source) -> bool {
        self.settings().as_of.is_some() || source.names_past()
    }

    /// Takes today's answer to a question about the schema. An error inside a transaction is one
    /// of its results, so there the transaction answers instead.
    pub(super) async fn or_in_transaction<T: Send + 'static>(
        &mut self,
        today: Result<T>,
        question: impl Question<T>,
        (bytes, is_write): (usize, bool),
    ) -> Result<T> {
        // A write that will be refused is no reason to leave the snapshot.
        let is_write = is_write && self.check_writable(self.settings().as_of.is_some()).is_ok();
        match (&today, &mut self.work) {
            (Err(error), Some(work))
                if !is_transient(error) && self.state.status() == TransactionStatus::Open =>
            {
                Box::pin(work.ask_schema(question, (bytes, is_write))).await
            }
            _ => today,
        }
    }

    /// Does work whose cost grows with the length of `sql`, where it delays no other session.
    pub(super) async fn with_text<T: Send + 'static>(
        &self,
        sql: &str,
        work: impl FnOnce(&Shared, &str) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        if sql.len() <= LONG_SQL_BYTES {
            return work(self.shared(), sql);
        }
        let (engine, sql) = (self.caller().engine.clone(), sql.to_owned());
        self.caller().on_thread(move || work(&engine.0, &sql)).await?
    }

    /// Reads a whole script before any of it runs. Names in it are looked up only as it runs.
    pub async fn parse_script(&mut self, script: &str) -> Result<Vec<Call>> {
        let (role, path) = (self.role(), self.settings().search_path.clone());
        let login = self.caller().role;
        let parsed = self.with_text(script, move |shared, script| {
            if syntax::split(script).nth(MAX_STATEMENTS).is_some() {
                let message = format!("a script may have at most {MAX_STATEMENTS} statements");
                return Err(SqlError::limit(message));
            }
            let (mut calls, mut share, mut bytes) = (Vec::new(), Share::default(), 0);
            for sql in syntax::split(script) {
                let call = calls.push_mut(unprepared(shared, sql, (role, &path))?);
                bytes += size_of::<Call>() + call.statement.own_bytes() + call.memory_bytes();
                let counted = bytes.saturating_sub(ASSURED_BYTES).next_multiple_of(ASSURED_BYTES);
                shared.holdings.statements.cover(&mut share, login, counted)?;
            }
            Ok((calls, share))
        });
        let parsed = parsed.await.inspect_err(|_| self.at_fault = Some(Refused::text(script)));
        let (calls, share) = parsed?;
        self.statements.script = share;
        self.is_in_script = calls.len() > 1;
        Ok(calls)
    }

    /// The columns that a call would give now.
    pub async fn describe(&mut self, call: &Call) -> Result<Option<Arc<[Column]>>> {
        match call.action() {
            Action::Planned(source) if call.returns_rows() => {
                Ok(self.plan_of(call, Arc::clone(source)).await?.columns.clone())
            }
            _ => self.describe_statement(&call.statement).await,
        }
    }

    /// The plan that a call would run by now.
    pub(super) async fn plan_of(
        &mut self,
        call: &Call,
        source: Arc<Source>,
    ) -> Result<Arc<Planned>> {
        let (point, earlier) = (self.read_point(call)?, self.earlier_points(call)?);
        if let Some(latest) = point.filter(|_| !earlier.is_empty()) {
            let planned = self.plan_with_earlier(call.clone(), &source, (latest, earlier));
            return Box::pin(planned).await;
        }
        let (job, is_past) = (
            self.job(call.clone().expecting(Expected::Any)),
            matches!(point, Some(ReadPoint::AsOf(_) | ReadPoint::AsOfTime(_))),
        );
        let catalog = match (point, self.snapshot_catalog().filter(|_| !source.is_write)) {
            (Some(_), _) => self.definitions_at(point).await?,
            (None, Some(older)) => older,
            (None, None) => self.catalog(false).await?,
        };
        let planned = if is_past && source.is_insert_with_clause() {
            let today = self.catalog(false).await?;
            self.caller().on_thread(move || job.plan_from_past(&source, &today, &catalog)).await??
        } else {
            let today =
                if point.is_some() { self.shared().local_catalog()? } else { Arc::clone(&catalog) };
            let planned = job
                .plan_anywhere_under(&source, (&catalog, &today), job.path(&catalog, &today))
                .await
                .map(Some);
            let plan = move |catalog: &Arc<Catalog>, _: &Catalog| {
                job.plan(&source, catalog, Pace::Patient)
            };
            match is_past {
                true => planned?,
                false => {
                    self.or_in_transaction(planned, plan, (call.memory_bytes(), call.is_write()))
                        .await?
                }
            }
        };
        Ok(planned.expect("a patient job always plans"))
    }
}

/// A call of one statement that has no parameters of its own.
pub(super) fn unprepared(shared: &Shared, sql: &str, asker: (RoleId, &SearchPath)) -> Result<Call> {
    if let Some(command) = command_in(shared, sql)? {
        let command = Statement::of_command(command, Vec::new(), None);
        return Ok(Call::new(command, Vec::new()));
    }
    let (source, types, arguments) = match syntax::lift(sql)
        .and_then(|lifted| Some((shareable(shared, &lifted, asker)?, lifted)))
    {
        Some((source, lifted)) => (source, lifted.types, lifted.arguments),
        None => (shared.sources.get(sql, &[])?, Vec::new(), Vec::new()),
    };
    Ok(Call::new(Statement::new(Action::Planned(source), types, Ok(None)), arguments))
}

/// The command that this is, if any, and the memory that it takes.
fn command_in(shared: &Shared, sql: &str) -> Result<Option<(Command, usize)>> {
    if sql.len() > daybook_query::limits::MAX_STATEMENT_BYTES {
        // The parser words the refusal.
        daybook_query::tokenize(sql)?;
    }
    let account = shared.options.limits.account();
    let command = account.charge(|| Command::parse(sql))?;
    Ok(command.map(|command| (command, account.bytes().max(sql.len()))))
}

/// A long query gains little from a shared plan, so it keeps its literals.
fn shareable(
    shared: &Shared,
    lifted: &syntax::Lifted,
    (role, path): (RoleId, &SearchPath),
) -> Option<Arc<Source>> {
    let source = shared.sources.get(&lifted.sql, &lifted.types).ok();
    let source = source.filter(|source| source.binds_like_literals)?;
    let today = shared.local_catalog().ok()?;
    match &source.plan_briefly(&today, &path.in_effect(role, &today, &today), None).ok()??.plan {
        Plan::Read(plan) if !plan.query.is_direct() => None,
        _ => Some(source),
    }
}

fn command_parameters(command: &Command, declared: &[Type]) -> Vec<Type> {
    let mut types = declared.to_vec();
    let mut infer = |operand: &Operand, ty| {
        if let Operand::Parameter(place) = *operand {
            types.resize(types.len().max(place + 1), Type::Unknown);
            types[place] = if types[place] == Type::Unknown { ty } else { types[place] };
        }
    };
    if let Command::InParts(operands) = command {
        operands.iter().for_each(|operand| infer(operand, Type::Text));
    }
    let settings = match command {
        Command::Settings(calls) => &calls[..],
        Command::Advisory(select) => {
            for call in &select.calls {
                call.key.iter().for_each(|part| infer(part, call.key_type()));
            }
            select.timeout.as_slice()
        }
        _ => &[],
    };
    for call in settings {
        infer(&call.name, Type::Text);
        if let SettingUse::Set { value, is_local } = &call.action {
            infer(value, Type::Text);
            infer(is_local, Type::Bool);
        }
    }
    types
}
