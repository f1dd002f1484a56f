//! The retention period, the horizon and legal holds.
//!
//! All three are ordinary keys. Moving the horizon reads the holds and the period, and placing a
//! hold reads the horizon, so the leader's check of reads settles every race between them.
//! An open destruction keeps the horizon as a hold does.

use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use daybook_catalog::{Catalog, Duty, spaces};
use daybook_format::protocol::OWN_WAIT_LIMIT;
use daybook_format::{DecodeError, Label, Position, Timestamp, key};
use daybook_projection::{ReadAt, ReadError, Transaction};
use daybook_query::{Binder, Expr};
use daybook_runtime::{Instant, block_at_most};
use daybook_store::{Reader, Snapshot};
use daybook_value::{Interval, Result, SqlError, SqlState, Type, Value, interrupt};
use sqlparser::ast;

use crate::errors::denied;
use crate::period::{cutoff, expiry, is_paused, period, set_period};
use crate::{
    Cause, Execution, FollowUp, Outcome, Writer, keys, limits, names, read_error, stranded,
};

/// How often a waiting thread looks for a cancel.
const CHECK_EVERY: Duration = Duration::from_millis(20);

/// The periodic step moves the horizon about a hundred times a period, within these bounds.
const PACE_MICROS: (i64, i64) = (1_000_000, 60_000_000);
const MAX_HOLD_NAME_BYTES: usize = 1024;

/// A bound `CALL`.
pub(crate) struct Procedure {
    kind: Kind,
    args: Vec<Expr>,
}

#[derive(Clone, Copy)]
enum Kind {
    SetRetention,
    AdvanceHorizon,
    PlaceHold,
    ReleaseHold,
}

impl Procedure {
    pub fn bind(call: &ast::Function, binder: &mut Binder<'_>) -> Result<Self> {
        let written = plain_arguments(call).ok_or_else(|| SqlError::unsupported("this CALL"))?;
        let (schema, name) = names::split(&call.name)?;
        let (kind, types): (_, &[Type]) = match (schema.as_deref(), name.as_str(), written.len()) {
            (Some("daybook"), "set_retention", 1) => (Kind::SetRetention, &[Type::Interval]),
            (Some("daybook"), "advance_horizon", 1) => (Kind::AdvanceHorizon, &[Type::Int8]),
            (Some("daybook"), "place_hold", 2) => (Kind::PlaceHold, &[Type::Text, Type::Int8]),
            (Some("daybook"), "release_hold", 1) => (Kind::ReleaseHold, &[Type::Text]),
            (_, _, count) => {
                let message =
                    format!("procedure {} with {count} arguments does not exist", call.name);
                return Err(SqlError::new(SqlState::UNDEFINED_FUNCTION, message));
            }
        };
        let args = written.into_iter().zip(types).map(|(arg, &ty)| binder.expr_as(arg, ty));
        Ok(Self { kind, args: args.collect::<Result<_>>()? })
    }

    pub fn execute(&self, catalog: &Catalog, run: &mut Execution<'_>) -> Result<Outcome> {
        let require = |duty: Duty| match catalog.has_duty(run.role, duty) {
            true => Ok(()),
            false => Err(denied(format!("permission denied for procedure {}", duty.name()))),
        };
        match self.kind {
            Kind::PlaceHold => require(Duty::PlaceHold)?,
            Kind::ReleaseHold => require(Duty::ReleaseHold)?,
            Kind::SetRetention | Kind::AdvanceHorizon => {
                run.require_superuser(catalog, "change retention or the horizon")?;
            }
        }
        let args = self.args.iter().map(|arg| arg.eval(&[], &run.env()));
        let mut outcome = Outcome::of("CALL");
        match (self.kind, &args.collect::<Result<Vec<_>>>()?[..]) {
            (Kind::SetRetention, [Value::Null]) => set_period(run.txn, None)?,
            (Kind::SetRetention, [Value::Interval(period)]) => {
                set_period(run.txn, Some(*period))?;
                outcome.notices = stranded::under(*period, catalog, run)?;
            }
            (Kind::AdvanceHorizon, [Value::Int(to)]) => {
                outcome.notices = stranded::at(&advance(run, *to)?, catalog, run)?;
                outcome.follow_up = Some(FollowUp { everywhere: true, ..FollowUp::default() });
            }
            (Kind::PlaceHold, [Value::Text(name), Value::Int(at)]) => place_hold(run, name, *at)?,
            (Kind::ReleaseHold, [Value::Text(name)]) => {
                if !keys::set(run.txn, hold_key(name), None)? {
                    let message = format!("hold \"{name}\" does not exist");
                    return Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message));
                }
            }
            _ => {
                return Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, "an argument is NULL"));
            }
        }
        Ok(outcome)
    }
}

fn plain_arguments(call: &ast::Function) -> Option<Vec<&ast::Expr>> {
    let ast::FunctionArguments::List(list) = &call.args else { return None };
    let is_plain = list.duplicate_treatment.is_none()
        && list.clauses.is_empty()
        && call.within_group.is_empty()
        && (call.filter.is_none() && call.over.is_none() && call.null_treatment.is_none());
    let args = list.args.iter().map(|arg| match arg {
        ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(arg)) => Some(arg),
        _ => None,
    });
    args.collect::<Option<_>>().filter(|_| is_plain)
}

/// The latest state, which has `position`. Refuses one beyond the commit point.
fn committed(run: &Execution<'_>, position: i64) -> Result<(Position, Snapshot)> {
    let negative = |_| SqlError::invalid_parameter(format!("position {position} is negative"));
    let position = Position::new(u64::try_from(position).map_err(negative)?);
    let read = |left| async move {
        let read = run.writer.projection.read(ReadAt::AtLeast(position), left).await;
        read.map_err(|error| run.waits.refusal(error))
    };
    Ok((position, unless_interrupted(run.waits.wait(Cause::SelfTimed, pending(), read))?))
}

/// It needs no timer, which this thread may lack.
fn unless_interrupted<T>(wait: impl Future<Output = Result<T>>) -> Result<T> {
    let mut wait = pin!(wait);
    loop {
        match block_at_most(CHECK_EVERY, &mut wait) {
            Some(output) => return output,
            None => interrupt::check()?,
        }
    }
}

/// Gives the state at the new horizon.
fn advance(run: &mut Execution<'_>, to: i64) -> Result<Snapshot> {
    let (to, latest) = committed(run, to)?;
    let refusal = |message| SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message);
    let horizon = horizon(run.txn)?;
    if to > horizon {
        if (run.txn as &dyn Reader).open_destruction()?.is_some() {
            let message = format!("the horizon stays at {horizon} while a destruction is open");
            return Err(refusal(message)
                .with_hint("Run `daybook destroy finish`, or `daybook destroy cancel`."));
        }
        if let Some((at, name)) = earliest_hold(run.txn)?.filter(|(at, _)| *at < to) {
            let message =
                format!("hold \"{name}\" keeps position {at}, so the horizon cannot move to {to}");
            return Err(refusal(message).with_hint("Release the hold first."));
        }
        if let Some(period) = period(run.txn)? {
            let expiry = expiry(latest.stamp(to)?.time, period)?;
            let reaching = |left| clock_after(run.writer, expiry, left);
            if unless_interrupted(run.waits.wait(Cause::SelfTimed, pending(), reaching))?.is_none()
            {
                let message = format!("position {to} is still within the retention period");
                return Err(refusal(message).with_hint("See daybook.set_retention."));
            }
        }
    }
    set_horizon(run.txn, to.max(horizon))?;
    Ok(latest.snapshot_at(to.max(horizon).max(latest.horizon()))?)
}

fn place_hold(run: &mut Execution<'_>, name: &str, at: i64) -> Result<()> {
    limits::check(name.len(), MAX_HOLD_NAME_BYTES, "a hold's name", "bytes")?;
    let (requested, horizon) = (committed(run, at)?.0, horizon(run.txn)?);
    if requested < horizon {
        return Err(read_error(ReadError::BeforeHorizon { requested, horizon }));
    }
    let mut value = Vec::new();
    spaces::holds().encode_value(&[Value::text(name), Value::Int(at)], &mut value)?;
    if keys::set(run.txn, hold_key(name), Some(value))? {
        let message = format!("hold \"{name}\" already exists");
        return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, message));
    }
    Ok(())
}

/// See [`Writer::step_retention`].
pub(crate) async fn step(writer: &Writer, wall: Timestamp) -> Result<()> {
    let mut latest = writer.projection.view().latest();
    let Some(period) = period(&latest)? else { return Ok(()) };
    if is_paused(&latest)? {
        return Ok(());
    }
    let pace = ((expiry(wall, period)?.0 - wall.0) / 100).clamp(PACE_MICROS.0, PACE_MICROS.1);
    let recently = Timestamp(wall.0 - pace);
    // It waits until an entry is overdue by a whole step. Every projection runs this, and the
    // first to move the horizon spares the others.
    if expired(&latest, &latest, recently)?.is_none() {
        return Ok(());
    }
    let found = horizon(&latest)?;
    let agreed = agreed_time(writer, OWN_WAIT_LIMIT).await?;
    if latest.view().time() < recently {
        let Some(now) = clock_after(writer, recently, OWN_WAIT_LIMIT).await? else {
            return Ok(());
        };
        latest = now;
    }
    let label = Label { reason: "retention", ..Label::default() };
    let moving = writer.transact(latest.position(), label, OWN_WAIT_LIMIT, |txn| {
        // `latest` may have been from before a restore, if the projection was mending itself.
        let may_move = horizon(txn)? == found && !is_paused(txn.snapshot())?;
        // An entry that was dated in the future must not take history with it.
        match expired(txn, txn.snapshot(), txn.snapshot().view().time().min(agreed))? {
            Some(to) if may_move => set_horizon(txn, to),
            _ => Ok(()),
        }
    });
    moving.await.map(drop)
}

/// Where the period and the holds let the horizon be at `now`, if that is further on.
fn expired(reader: &dyn Reader, latest: &Snapshot, now: Timestamp) -> Result<Option<Position>> {
    let Some(period) = period(reader)? else { return Ok(None) };
    let Some(cutoff) = cutoff(now, period) else { return Ok(None) };
    let horizon = horizon(reader)?;
    if horizon >= latest.position() || latest.stamp(horizon.next())?.time > cutoff {
        return Ok(None);
    }
    if reader.open_destruction()?.is_some() {
        return Ok(None);
    }
    let by_clock = latest.view().position_at(cutoff)?.min(latest.position());
    let to = earliest_hold(reader)?.map_or(by_clock, |(held, _)| held.min(by_clock));
    // A new cluster's genesis is dated zero, which says nothing of its age.
    Ok((to > horizon && latest.stamp(to)?.time > Timestamp(0)).then_some(to))
}

/// The present, by a majority of the log's clocks. Its last entry may be dated later.
async fn agreed_time(writer: &Writer, limit: Duration) -> Result<Timestamp> {
    let disagree = || {
        let message = "no history expires while the log replicas' clocks disagree";
        SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
    };
    writer.projection.agreed_time(limit).await.map_err(read_error)?.ok_or_else(disagree)
}

/// The latest state once the log's clock has passed `time`, or `None` if that is in the future.
/// An idle log is asked for an entry to prove it.
async fn clock_after(
    writer: &Writer,
    time: Timestamp,
    limit: Duration,
) -> Result<Option<Snapshot>> {
    let started = Instant::now();
    if agreed_time(writer, limit).await? < time {
        return Ok(None);
    }
    let left = limit.saturating_sub(started.elapsed());
    match writer.projection.read(ReadAt::AsOfTime(time), left).await {
        Ok(snapshot) => Ok(Some(snapshot.view().latest())),
        Err(ReadError::FutureTime { .. }) => Ok(None),
        Err(error) => Err(read_error(error)),
    }
}

/// The horizon that the log had set by the reader's position.
pub fn horizon(reader: &dyn Reader) -> Result<Position> {
    let Some(found) = reader.get(key::HORIZON)? else { return Ok(Position::ORIGIN) };
    Ok(key::horizon_from(&found.value).ok_or(DecodeError::Invalid("horizon"))?)
}

fn set_horizon(txn: &mut Transaction, to: Position) -> Result<()> {
    keys::set(txn, key::HORIZON.to_vec(), Some(key::horizon_value(to).to_vec())).map(drop)
}

fn hold_key(name: &str) -> Vec<u8> {
    let mut key = Vec::new();
    daybook_catalog::encode_key(spaces::HOLDS, [&Value::text(name)], &mut key);
    key
}

/// What a destruction must ask too.
impl Writer {
    /// The earliest position that a hold keeps, and the name of that hold.
    pub fn earliest_hold(reader: &dyn Reader) -> Result<Option<(Position, String)>> {
        earliest_hold(reader)
    }

    /// When `period` has passed over `time`.
    pub fn expiry(time: Timestamp, period: Interval) -> Result<Timestamp> {
        expiry(time, period)
    }
}

fn earliest_hold(reader: &dyn Reader) -> Result<Option<(Position, String)>> {
    let mut held = Vec::new();
    let mut holds = reader.scan(&spaces::HOLDS.range())?;
    while let Some(hold) = holds.next()? {
        held.push(decode_hold(hold.key, hold.value)?);
    }
    Ok(held.into_iter().min())
}

/// The position that a stored hold keeps, and its name.
pub fn decode_hold(key: &[u8], value: &[u8]) -> Result<(Position, String)> {
    let mut row = Vec::new();
    spaces::holds().decode(key, value, None, &mut row)?;
    let [Value::Text(name), Value::Int(at @ 0..)] = &row[..] else {
        return Err(DecodeError::Invalid("hold").into());
    };
    Ok((Position::new(at.unsigned_abs()), name.to_string()))
}
