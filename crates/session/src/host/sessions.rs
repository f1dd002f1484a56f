//! `pg_stat_activity`, and the functions that stop what it shows. They know only this projection.

use daybook_catalog::Duty;
use daybook_queue::{Progress, Resource, Wait};
use daybook_value::{Result, SqlError, SqlState, Type, Value};

use super::{SessionFunction, SessionHost, SessionTable};
use crate::caller::Caller;
use crate::statement::Action;
use crate::{TransactionStatus, syntax};

/// As PostgreSQL's `track_activity_query_size`.
const MAX_QUERY_BYTES: usize = 1024;

/// Those that `*` gives, as it did in 0.4.0. A stored view must keep its meaning.
pub(super) const SHOWN_COLUMNS: usize = 14;

pub(super) const ACTIVITY: SessionTable = SessionTable {
    name: "pg_stat_activity",
    parameters: None,
    columns: &[
        ("datname", Type::Name),
        ("pid", Type::Int4),
        ("usename", Type::Name),
        ("application_name", Type::Text),
        ("client_addr", Type::Text),
        ("client_port", Type::Int4),
        ("backend_start", Type::TIMESTAMPTZ),
        ("xact_start", Type::TIMESTAMPTZ),
        ("query_start", Type::TIMESTAMPTZ),
        ("state_change", Type::TIMESTAMPTZ),
        ("state", Type::Text),
        ("query", Type::Text),
        ("backend_type", Type::Text),
        ("projection", Type::Text),
        ("wait_event_type", Type::Text),
        ("wait_event", Type::Text),
        ("rows_processed", Type::Int8),
        ("pass", Type::Int8),
        ("pass_percent", Type::Int8),
        ("memory_bytes", Type::Int8),
        ("spill_bytes", Type::Int8),
    ],
    rows: |host, _, _, emit| {
        let rows = host.job.activity.get_or_init(|| {
            let callers = host.job.shared().callers.all();
            let monitors = host.today.has_duty(host.job.role(), Duty::Monitor);
            callers
                .iter()
                .filter(|it| it.is_admitted() && (monitors || governs(host, it)))
                .map(|it| row(host, it).into())
                .collect()
        });
        for row in rows.iter() {
            if !emit(row)? {
                break;
            }
        }
        Ok(())
    },
};

pub(super) const CANCEL: SessionFunction = SessionFunction {
    schema: "pg_catalog",
    name: "pg_cancel_backend",
    parameters: &[Type::Int4],
    result: Type::Bool,
    may_block: true,
    call: |host, args| signal(host, &args[0], Caller::cancel),
};

pub(super) const TERMINATE: SessionFunction = SessionFunction {
    name: "pg_terminate_backend",
    call: |host, args| signal(host, &args[0], Caller::terminate),
    ..CANCEL
};

/// People who share a role by their tokens do not share their sessions.
fn governs(host: &SessionHost<'_>, other: &Caller) -> bool {
    let (role, own) = (host.job.role(), &*host.job.caller);
    let [mine, theirs] = [own, other].map(|it| it.person().map(|person| &person.name));
    role == other.role && (theirs.is_none() || theirs == mine)
        || other.key == own.key
        || host.today.is_superuser(role)
}

fn signal(host: &SessionHost<'_>, pid: &Value, send: fn(&Caller)) -> Result<Value> {
    if host.job.call.only_looks {
        let message = "a session cannot be stopped from here";
        return Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, message)
            .with_hint("Use a SQL client, such as `daybook sql`."));
    }
    let Some(pid) = pid.as_int() else { return Ok(Value::Null) };
    let Some(caller) = host.job.shared().callers.get(pid as u32) else { return Ok(false.into()) };
    if !governs(host, &caller) {
        let message = "only a superuser may stop the session of another role or person";
        return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
    }
    send(&caller);
    Ok(true.into())
}

fn row(host: &SessionHost<'_>, caller: &Caller) -> [Value; 21] {
    let is_for_superuser = host.today.is_superuser(host.job.role());
    let activity = caller.activity.lock().clone();
    let state = match activity.idle_in {
        None => "active",
        Some(TransactionStatus::Idle) => "idle",
        Some(TransactionStatus::Open) => "idle in transaction",
        Some(TransactionStatus::Failed) => "idle in transaction (aborted)",
    };
    let query = match activity.statement.as_ref().map(|(statement, _)| &statement.0.action) {
        Some(Action::Planned(source)) if governs(host, caller) => {
            syntax::without_secrets(&source.sql, usize::MAX)
        }
        Some(Action::Planned(source)) => source.without_constants(MAX_QUERY_BYTES).into(),
        _ => "".into(),
    };
    let application = activity.settings.as_ref().and_then(|it| it.get("application_name").ok());
    let ticket = activity.ticket.upgrade();
    let wait = ticket.as_ref().and_then(|ticket| ticket.wait()).map(wait_event);
    let progress =
        ticket.map(|it| it.progress()).filter(|it| is_for_superuser || !it.is_of_hidden_rows);
    let figure = |of: fn(Progress) -> Option<u64>| progress.and_then(of).map(|it| it as i64).into();
    let time = |time: Option<_>| time.map_or(Value::Null, Value::TimestampTz);
    [
        caller.engine.0.options.database().into(),
        caller.key.session.into(),
        Value::text(&caller.name),
        Value::text(application.map_or("", |(_, name)| name)),
        caller.peer.map(|_| Value::text(&caller.address)).unwrap_or_default(),
        caller.peer.map(|peer| i64::from(peer.port())).into(),
        time(Some(activity.connected)),
        time(activity.transaction_began),
        time(activity.statement.as_ref().map(|(_, began)| *began)),
        time(Some(activity.changed)),
        state.into(),
        Value::text(&query[..query.floor_char_boundary(MAX_QUERY_BYTES)]),
        "client backend".into(),
        Value::text(&caller.engine.0.options.name),
        wait.map(|(kind, _)| Value::text(kind)).unwrap_or_default(),
        wait.map(|(_, event)| Value::text(event)).unwrap_or_default(),
        figure(|it| Some(it.rows)),
        figure(|it| Some(it.passes)),
        figure(|it| it.percent_done),
        figure(|it| Some(it.memory_bytes)),
        figure(|it| Some(it.disk_bytes)),
    ]
}

fn wait_event(wait: Wait) -> (&'static str, &'static str) {
    match wait {
        Wait::Seat => ("Queue", "Seat"),
        Wait::Room(Resource::Memory) => ("Queue", "Memory"),
        Wait::Room(Resource::Disk) => ("Queue", "Disk"),
        Wait::Cores => ("Queue", "Cores"),
        Wait::Client => ("Client", "ClientWrite"),
    }
}
