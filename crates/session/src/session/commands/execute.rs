//! The arguments of `EXECUTE`, which are computed once, before their statement runs.
//!
//! One that may depend on the database is a query of the transaction, whose later runs must give
//! the same value. Any other is computed here, from the session alone.

use std::sync::Arc;

use daybook_catalog::{Catalog, SearchPath};
use daybook_query::{Binder, Env, ast};
use daybook_value::{Dependence, Result, SqlError, Type, Value};

use crate::arguments::{Arguments, Origin, assign};
use crate::budget::Budget;
use crate::host::{HostNames, HostReads, HostView, asks_only_session};
use crate::job::{Job, Pace};
use crate::plans::{Executed, LONG_SQL_BYTES};
use crate::statement::Action;
use crate::syntax::Command;
use crate::{Call, Session, Statement, Then};

/// One argument.
struct Computed {
    ty: Type,
    /// `None` if it takes a query.
    value: Option<Value>,
    reads_clock: bool,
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
        let (mut types, mut values, mut clocked) = (Vec::new(), Vec::new(), Vec::new());
        for (place, Computed { ty, value, reads_clock }) in computed.into_iter().enumerate() {
            let (ty, value) = match value {
                Some(value) => (ty, value),
                None => Box::pin(self.query_argument(&job, place, &texts[place])).await?,
            };
            types.push(ty);
            values.push(value);
            clocked.extend(reads_clock.then(|| (place, Value::text(&texts[place]))));
        }
        let arguments = Arguments::new(Origin::Execute(job.context()), types, values);
        let call = Call::with(statement, arguments.with_clock_texts(clocked)).continuing(&job);
        Ok(Call { settings, expected: outer.expected.clone(), ..call })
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
        let (statement, item) = (&job.call.statement, |ty: Type| ty.element().unwrap_or(ty));
        let (from, to) = match (statement.declared_type(place), statement.parameters()[place]) {
            // Only the query's context has the name of an OID.
            (Type::Unknown, prepared) if item(from).is_oid() && item(prepared).is_string() => {
                (from, prepared)
            }
            (Type::Unknown, _) => (from, from),
            // The query has made text of a quoted literal.
            (declared, _) if from == Type::Text => (Type::Unknown, declared),
            (declared, _) => (from, declared),
        };
        Ok((to, assign(value, (from, to), &table.layout.context)?))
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
    let reads_clock = expr.dependence() == Dependence::Clock;
    if bound.uses_names || bound.uses_type_names || !expr.terms().all(asks_only_session) {
        return Ok(Computed { ty, value: None, reads_clock });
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
    Ok(Computed { ty, value: Some(value), reads_clock })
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
