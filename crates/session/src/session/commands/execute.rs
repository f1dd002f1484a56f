//! The arguments of `EXECUTE`.
//!
//! One that depends on the database or the clock is part of its statement, and each run computes it.
//! Any other is computed here. So is one that is needed before the statement can start, by a query
//! of its own if it reads the database.

use std::sync::Arc;

use daybook_catalog::{Catalog, SearchPath};
use daybook_query::{Binder, Env, Expr, ast};
use daybook_value::{Dependence, Result, SqlError, Type, Value};

use crate::arguments::{Arguments, Expression, Origin, assign};
use crate::budget::Budget;
use crate::host::{HostNames, HostReads, HostView, asks_only_session};
use crate::job::{Job, Pace};
use crate::plans::{Executed, LONG_SQL_BYTES};
use crate::request::Fingerprint;
use crate::statement::Action;
use crate::syntax::{Command, Outline};
use crate::{Call, Session, Statement, Then};

/// One argument.
struct Computed {
    ty: Type,
    expr: Expr,
    /// `None` if it may depend on the database.
    value: Option<Value>,
}

impl Session {
    /// The call that `EXECUTE name (arguments)` stands for.
    pub(super) async fn bind_expressions(
        &mut self,
        outer: &Call,
        name: &str,
        texts: &[String],
    ) -> Result<Call> {
        let statement = self.statement(name)?;
        // Parse can name any statement, so two could execute each other without end.
        if matches!(statement.0.action, Action::Command(Command::Execute { .. })) {
            return Err(SqlError::unsupported("EXECUTE of a statement that is itself an EXECUTE"));
        }
        if texts.len() != statement.parameters().len() {
            let message = format!("wrong number of parameters for prepared statement \"{name}\"");
            return Err(SqlError::syntax(message));
        }
        let settings = outer.settings.clone().filter(|_| statement.is_query());
        let blank = Call::new(statement.clone(), vec![Value::Null; texts.len()]);
        let job = self.job(Call { settings: settings.clone(), ..blank });
        let is_short = texts.iter().map(String::len).sum::<usize>() <= LONG_SQL_BYTES;
        let computed = match is_short.then(|| compute_all(&job, texts, Pace::Brief)).flatten() {
            Some(computed) => computed?,
            None => {
                let (job, texts) = (job.clone(), texts.to_vec());
                let work =
                    self.caller().on_thread(move || compute_all(&job, &texts, Pace::Patient));
                work.await?.expect("a patient job always runs")?
            }
        };
        let call_with = |arguments| Call {
            settings: settings.clone(),
            expected: outer.expected.clone(),
            ..Call::with(statement.clone(), arguments).continuing(&job)
        };
        let call = call_with(left_to_runs(&job, &computed, texts));
        if !call.arguments.need_computing() || self.may_compute_later(&call, &computed)? {
            return Ok(call);
        }
        let (mut types, mut values, mut clocked) = (Vec::new(), Vec::new(), Vec::new());
        for (place, argument) in computed.into_iter().enumerate() {
            clocked.extend(argument.reads_clock().then(|| (place, Value::text(&texts[place]))));
            let (ty, value) = match argument.value {
                Some(value) => (argument.ty, value),
                None => Box::pin(self.query_argument(&job, place, &texts[place])).await?,
            };
            types.push(ty);
            values.push(value);
        }
        let arguments = Arguments::new(Origin::Execute(job.context()), types, values);
        Ok(call_with(arguments.with_spellings(clocked)))
    }

    fn may_compute_later(&mut self, call: &Call, arguments: &[Computed]) -> Result<bool> {
        let Action::Planned(source) = call.action() else { return Ok(false) };
        // It has rows, which only a query's own result goes on checking privileges for.
        let is_receipt =
            |term: &Expr| matches!(term, Expr::Host { name, .. } if &**name == "receipt");
        let lacks_position = source.points(call.arguments.given().1, &self.context()).is_err();
        if lacks_position || arguments.iter().any(|it| it.expr.terms().any(is_receipt)) {
            return Ok(false);
        }
        // A record that 0.5.0 stored knows a request by such arguments' values, and not by their text.
        let Some((record, _)) = self.repeated_request()? else {
            return Ok(true);
        };
        let job = &self.job(call.clone());
        let (as_given, shape) = (Fingerprint::of(job), Fingerprint::shape_of(job));
        Ok(record.steps.iter().any(|step| step.statement.fits(job, as_given))
            || !source.is_write && record.steps.iter().all(|step| step.shape != shape))
    }

    async fn query_argument(
        &mut self,
        job: &Job,
        place: usize,
        text: &str,
    ) -> Result<(Type, Value)> {
        let sql = format!("SELECT {text}");
        let of = if job.call.is_write() { Executed::Write } else { Executed::Other };
        let source =
            self.with_text(&sql, move |shared, sql| shared.sources.argument(sql, of)).await?;
        let query = Statement::new(Action::Planned(source), Vec::new(), Ok(None));
        let settings = job.call.settings.as_ref().map(Arc::clone);
        let call = Call { settings, ..Call::new(query, Vec::new()) };
        let outcome = self.start_rows(call, Then::More).await?.collect(u64::MAX).await?;
        let Some(table) = outcome.table.filter(|table| table.rows.len() == 1) else {
            return Err(SqlError::unsupported("a set as an argument of EXECUTE"));
        };
        let (from, value) = (table.layout.columns[0].ty.base(), &table.rows.row(0)[0]);
        let to = given_type(job, place, from);
        // The query has made text of a quoted literal.
        let from = if from == Type::Text { Type::Unknown } else { from };
        Ok((to, assign(value, (from, to), &table.layout.context)?))
    }
}

impl Computed {
    fn reads_clock(&self) -> bool {
        self.expr.dependence() == Dependence::Clock
    }
}

fn left_to_runs(job: &Job, computed: &[Computed], texts: &[String]) -> Arguments {
    let (mut types, mut values) = (Vec::new(), Vec::new());
    let (mut expressions, mut spellings) = (Vec::new(), Vec::new());
    for (place, argument) in computed.iter().enumerate() {
        let fixed = argument.value.clone().filter(|_| !argument.reads_clock());
        let Computed { ty, ref expr, .. } = *argument;
        if fixed.is_none() {
            let mut spelling = String::new();
            let add = |part: &[u8]| spelling.extend(part.iter().copied().map(char::from));
            Outline::of(&texts[place]).fill(&[], &[], add);
            spellings.push((place, spelling.into()));
            expressions.push(Expression { place, expr: expr.clone(), ty });
        }
        types.push(if fixed.is_some() { ty } else { given_type(job, place, ty) });
        values.push(fixed.unwrap_or(Value::Null));
    }
    Arguments::new(Origin::Execute(job.context()), types, values)
        .with_spellings(spellings)
        .with_expressions(expressions)
}

/// The type in which a value is handed on. An OID is spelt at once, while its names are at hand.
fn given_type(job: &Job, place: usize, own: Type) -> Type {
    let (statement, item) = (&job.call.statement, |ty: Type| ty.element().unwrap_or(ty));
    match (statement.declared_type(place), statement.parameters()[place]) {
        (Type::Unknown, prepared) if item(own).is_oid() && item(prepared).is_string() => prepared,
        (Type::Unknown, _) => own,
        (declared, _) => declared,
    }
}

/// `None` if the arguments may take too long for this pace.
fn compute_all(job: &Job, texts: &[String], pace: Pace) -> Option<Result<Vec<Computed>>> {
    let budget = &Budget::new(job, pace);
    let each = |(place, text): (usize, &String)| compute(job, budget, place, text);
    budget.attempt(|| texts.iter().enumerate().map(each).collect())
}

fn compute(job: &Job, budget: &Budget<'_>, place: usize, text: &str) -> Result<Computed> {
    let (nothing, names) = (&Catalog::default(), HostNames(SearchPath::default()));
    let mut binder = Binder::new(nothing, &names, Vec::new());
    let tree = daybook_query::parse_expr(text)?;
    let (ty, expr) = match job.call.statement.declared_type(place) {
        Type::Unknown if is_untyped(&tree) => (Type::Unknown, binder.expr(&tree)?.expr),
        Type::Unknown => binder.expr(&tree).map(|typed| (typed.ty.base(), typed.expr))?,
        declared => (declared, binder.expr_as(&tree, declared)?),
    };
    let bound = binder.finish()?;
    if expr.has_subquery() || !bound.parameters.is_empty() {
        return Err(SqlError::unsupported("a subquery or parameter as an argument of EXECUTE"));
    }
    if bound.uses_names || bound.uses_type_names || !expr.terms().all(asks_only_session) {
        return Ok(Computed { ty, expr, value: None });
    }
    if expr.may_be_slow() || expr.is_volatile() {
        budget.may_block()?;
    }
    let (unread, reads) =
        (&job.shared().projection.view().latest(), HostReads::new(&Arc::default()));
    let view = HostView::new(unread, Some(&reads), None);
    let value =
        job.within_budget(budget, (view, nothing), (nothing, &job.context()), |context| {
            expr.eval(&[], &Env::new(unread, &[], context))
        })?;
    assert!(!reads.has_used_snapshot(), "an argument that reads the database takes a query");
    Ok(Computed { ty, expr, value: Some(value) })
}

/// Whether it is a quoted literal or NULL, whose type comes from its use.
fn is_untyped(expr: &ast::Expr) -> bool {
    match expr {
        ast::Expr::Nested(inner) => is_untyped(inner),
        ast::Expr::Value(literal) => {
            !matches!(literal.value, ast::Value::Number(..) | ast::Value::Boolean(_))
        }
        _ => false,
    }
}
