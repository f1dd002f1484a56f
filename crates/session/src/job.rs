//! Running one call: in place if it is short, or else on a thread of its own.

use std::borrow::Cow;
use std::sync::Arc;

use daybook_catalog::Catalog;
use daybook_format::Position;
use daybook_pgcatalog::Names;
use daybook_projection::Transaction;
use daybook_query::{Env, Sink};
use daybook_store::{Reader, Snapshot};
use daybook_value::{Cast, Coercion, Context, Result, SqlError, SqlState, Timestamp, Value};
use daybook_write::{Drawn, Execution};
use tokio::time::Instant;

use crate::caller::Caller;
use crate::engine::Shared;
use crate::host::{HostNames, SessionHost};
use crate::past_insert::Past;
use crate::plans::{Explain, Planned, ReadPlan, Source};
use crate::settings::Settings;
use crate::{Call, CopyEncoder, Layout};

/// A call, with all else that its result may depend on besides the data.
#[derive(Clone)]
pub struct Job {
    pub caller: Arc<Caller>,
    pub call: Call,
    pub settings: Arc<Settings>,
    pub now: Timestamp,
    /// No other job of the session has it.
    pub number: u64,
    /// What `pg_stat_activity` had when the statement first read it. It may run again.
    pub activity: std::sync::OnceLock<Arc<[Vec<Value>]>>,
}

/// Where a job is running.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pace {
    /// On a thread that serves other sessions. Long work is declined, before it has any effect.
    Brief,
    Patient,
}

/// The data that a query sees.
pub struct Sight<'a> {
    pub reader: &'a dyn Reader,
    pub snapshot: &'a Snapshot,
    /// Privileges are today's, whatever position is read.
    pub today: &'a Catalog,
    /// Whether the reading transaction has changed the schema.
    pub has_own_schema: bool,
    /// If set, a patient query gives rows of one value, which holds any number of encoded rows.
    pub packer: Option<&'a CopyEncoder>,
    /// The query is going on after a stop and has its record, or will get one if it is confirmed.
    pub is_recorded_apart: bool,
}

impl Job {
    pub fn shared(&self) -> &Shared {
        &self.caller.engine.0
    }

    pub fn context(&self) -> Context {
        Context { zone: self.settings.zone.clone(), now: self.now, names: None }
    }

    /// [`Job::context`], with the names in the catalog if the statement asks about it.
    fn context_with(&self, catalog: Option<&Arc<Catalog>>) -> Context {
        let names = catalog.and_then(|catalog| {
            let (shared, role) = (self.shared(), self.caller.role);
            let today = match catalog.version() {
                Position::UNCOMMITTED => Arc::clone(catalog),
                _ => shared.catalogs.of(&shared.projection.view().latest()).ok()?,
            };
            Some(Arc::new(Names { catalog: Arc::clone(catalog), today, role }) as _)
        });
        Context { names, ..self.context() }
    }

    /// `None` if planning is too long for this pace.
    pub fn plan(
        &self,
        source: &Source,
        catalog: &Arc<Catalog>,
        pace: Pace,
    ) -> Result<Option<Arc<Planned>>> {
        let planned = match pace {
            Pace::Brief => source.plan_briefly(catalog)?,
            Pace::Patient => Some(source.plan(catalog)?),
        };
        planned.iter().try_for_each(|planned| self.check_columns(planned)).map(|()| planned)
    }

    pub fn check_columns(&self, planned: &Planned) -> Result<()> {
        let described = self.call.statement.columns().unwrap_or_default();
        let actual = planned.columns.as_deref().unwrap_or_default();
        let same_types =
            || described.iter().map(|c| c.ty.base()).eq(actual.iter().map(|c| c.ty.base()));
        if self.call.accepts_any_columns || std::ptr::eq(described, actual) || same_types() {
            return Ok(());
        }
        Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, "cached plan must not change result type")
            .with_hint("The table has other columns at the position read. Prepare the statement again, or name its columns."))
    }

    pub fn layout(&self, planned: &Planned) -> Layout {
        let context = self.context_with(planned.catalog.as_ref());
        Layout { columns: planned.columns.clone().unwrap_or_default(), context }
    }

    /// The call's arguments, in the types that this plan wants.
    pub fn arguments(&self, planned: &Planned, context: &Context) -> Result<Cow<'_, [Value]>> {
        let (given, values) = (self.call.statement.parameters(), &self.call.arguments[..]);
        if given == planned.parameters {
            return Ok(values.into());
        }
        if given.len() < planned.parameters.len() {
            let message = format!("there is no parameter ${}", given.len() + 1);
            return Err(SqlError::new(SqlState::UNDEFINED_PARAMETER, message));
        }
        let convert = |((&from, &to), value): ((_, _), &Value)| match from == to {
            true => Ok(value.clone()),
            false => Cast::resolve(from, to, Coercion::Assignment)?.apply(value.clone(), context),
        };
        given.iter().zip(&planned.parameters).zip(values).map(convert).collect()
    }

    /// Gives `work` what the executor needs to know of the session.
    pub fn within<T>(
        &self,
        snapshot: &Snapshot,
        today: &Catalog,
        work: impl FnOnce(&daybook_query::Context<'_>) -> Result<T>,
    ) -> Result<T> {
        self.within_catalog(snapshot, today, None, work)
    }

    /// [`Job::within`], for a plan that kept its catalog.
    fn within_catalog<T>(
        &self,
        snapshot: &Snapshot,
        today: &Catalog,
        kept: Option<&Arc<Catalog>>,
        work: impl FnOnce(&daybook_query::Context<'_>) -> Result<T>,
    ) -> Result<T> {
        let catalog = kept.map_or(today, Arc::as_ref);
        let timeout = self.settings.statement_timeout;
        let deadline = (!timeout.is_zero()).then(|| std::time::Instant::now() + timeout);
        work(&daybook_query::Context {
            settings: &self.context_with(kept),
            limits: self.shared().options.limits,
            cancel: &self.caller.is_canceled,
            deadline,
            host: &SessionHost { job: self, snapshot, today, catalog, deadline, draws: 0.into() },
        })
    }

    /// Runs a query into `sink`. Returns false if it is too long for this pace.
    pub fn read(
        &self,
        (source, planned, plan): (&Source, &Planned, &ReadPlan),
        sight: &Sight<'_>,
        pace: Pace,
        sink: &mut Sink<'_>,
    ) -> Result<bool> {
        let is_long = || !plan.query.is_direct() || plan.explain.is_some();
        if pace == Pace::Brief && (is_long() || self.caller.must_wait_to_read(sight.today)) {
            return Ok(false);
        }
        check_role(&self.caller, sight.today)?;
        plan.bound.check(sight.today, self.caller.role)?;
        if plan.explain.is_some() {
            plan.bound.check_explain(sight.today, self.caller.role)?;
        }
        self.within_catalog(sight.snapshot, sight.today, planned.catalog.as_ref(), |context| {
            let arguments = &self.arguments(planned, context.settings)?;
            let env = Env::new(sight.reader, arguments, context);
            let record = |may_block| match sight.is_recorded_apart {
                true => Ok(()),
                false => {
                    let asked = self.call.asking(source).with_sight(sight);
                    self.witness_read(asked, (sight.reader.position(), sight.today), may_block)
                }
            };
            if pace == Pace::Brief {
                // One that turns out to be long is recorded when it runs again.
                let account = context.limits.brief_account();
                let result = account.charge(|| plan.query.try_direct(&env, sink)).transpose();
                let Some(result) = result.filter(|_| !account.is_past_turnover()) else {
                    return Ok(false);
                };
                return record(false).and(result).map(|_| true);
            }
            record(true)?;
            context.limits.account().charge(|| match plan.explain {
                None if let Some(packer) = sight.packer => {
                    let sink = &mut |bytes: &[u8]| sink(&[Value::bytes(bytes)]);
                    plan.query
                        .execute_packed(&env, &|row, out| packer.pack(row, out), sink)
                        .map(|()| true)
                }
                None => plan.query.execute(&env, sink).map(|_| true),
                Some(explain) => {
                    let lines = plan.query.explain(&env, explain == Explain::Analyze)?;
                    lines.into_iter().try_for_each(|line| sink(&[line.into()])).map(|()| true)
                }
            })
        })
    }

    /// Gives `work` what a writing statement needs. It checks privileges itself.
    pub fn write<T>(
        &self,
        target: Target<'_>,
        params: &[Value],
        work: impl FnOnce(&mut Execution<'_>) -> Result<T>,
    ) -> Result<T> {
        check_role(&self.caller, target.catalog)?;
        let Some(past) = target.past else { return self.write_with(target, params, None, work) };
        self.within_catalog(&past.snapshot, target.catalog, Some(&past.catalog), |context| {
            self.write_with(target, params, Some(&Env::new(&past.snapshot, params, context)), work)
        })
    }

    fn write_with<T>(
        &self,
        Target { txn, catalog, drawn, is_alone, .. }: Target<'_>,
        params: &[Value],
        past: Option<&Env<'_>>,
        work: impl FnOnce(&mut Execution<'_>) -> Result<T>,
    ) -> Result<T> {
        self.within(&txn.snapshot().clone(), catalog, |context| {
            let mut run = Execution {
                writer: &self.shared().writer,
                txn,
                role: self.caller.role,
                params,
                context,
                extensions: &HostNames,
                drawn,
                alone: is_alone,
                waits: &self.caller.waits,
                past,
            };
            context.limits.account().charge(|| work(&mut run))
        })
    }

    /// When a statement that starts now must have ended, even if its client is slow to read.
    pub fn deadline(&self) -> Instant {
        let (timeout, limit) = (self.settings.statement_timeout, self.shared().options.limits.time);
        Instant::now() + if timeout.is_zero() { limit } else { timeout.min(limit) }
    }
}

/// What a writing statement works on.
pub struct Target<'a> {
    pub txn: &'a mut Transaction,
    pub catalog: &'a Catalog,
    pub drawn: &'a Drawn,
    pub is_alone: bool,
    pub past: Option<&'a Past>,
}

/// A session outlives nothing that its login rested on.
fn check_role(caller: &Caller, today: &Catalog) -> Result<()> {
    if today.role(caller.role).is_some_and(|role| role.login) {
        return Ok(());
    }
    let message = format!("role \"{}\" has been dropped, or may no longer log in", caller.name);
    Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
}
