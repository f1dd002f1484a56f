//! Functions that ask about the session or the server.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use daybook_pgcatalog::Server;
use daybook_query::Expr;
use daybook_runtime::{Instant, block_for};
use daybook_value::{Result, SqlError, Type, Value};

use super::{SessionFunction, SessionHost, SessionTable, dump, loads, receipt, requests, sessions};
use crate::job::Job;
use crate::plans::Executed;
use crate::settings::{POSITION, SERVER_VERSION, Settings};
use crate::statement::Action;

/// How often a sleeping statement looks for a cancel request.
const SLEEP_STEP: Duration = Duration::from_millis(10);

const fn function(
    name: &'static str,
    parameters: &'static [Type],
    result: Type,
    call: fn(&SessionHost<'_>, &[Value]) -> Result<Value>,
) -> SessionFunction {
    SessionFunction { schema: "pg_catalog", name, parameters, result, may_block: false, call }
}

pub(super) static FUNCTIONS: &[SessionFunction] = &[
    function("current_user", &[], Type::Name, role),
    function("current_role", &[], Type::Name, role),
    function("session_user", &[], Type::Name, |host, _| Ok(Value::text(&host.job.caller.name))),
    function("user", &[], Type::Name, role),
    function("current_database", &[], Type::Name, |host, _| Ok(host.database().into())),
    function("current_catalog", &[], Type::Name, |host, _| Ok(host.database().into())),
    function("current_schema", &[], Type::Name, |host, _| Ok(host.path().iter().next().into())),
    function("current_setting", &[Type::Text], Type::Text, current_setting),
    function("current_setting", &[Type::Text, Type::Bool], Type::Text, current_setting),
    // Only a definition of an older release can call it. It must refuse even if its value is not read.
    SessionFunction {
        may_block: true,
        ..function("set_config", &[Type::Text, Type::Text, Type::Bool], Type::Text, set_config)
    },
    function("version", &[], Type::Text, |_, _| Ok(format!("PostgreSQL {SERVER_VERSION}").into())),
    function("pg_backend_pid", &[], Type::Int4, |host, _| Ok(host.job.caller.key.session.into())),
    // By itself it is a command. Earlier releases took it anywhere, with nothing to free.
    function("pg_advisory_unlock_all", &[], Type::Void, |host, _| {
        match host.job.caller.has_advisory_locks.load(Relaxed) {
            true => Err(SqlError::unsupported("freeing advisory locks within a larger statement")),
            false => Ok("".into()),
        }
    }),
    function("pg_is_in_recovery", &[], Type::Bool, |_, _| Ok(false.into())),
    SessionFunction { may_block: true, ..function("pg_sleep", &[Type::Float8], Type::Void, sleep) },
    SessionFunction {
        schema: "daybook",
        ..function("table_id", &[Type::Text], Type::Int8, table_id)
    },
    SessionFunction {
        schema: "daybook",
        ..function("cluster_version", &[], Type::Int4, |host, _| {
            Ok(Value::Int(crate::version::version_at(host.view.snapshot())?.0.into()))
        })
    },
    SessionFunction {
        schema: "daybook",
        ..function("is_read_whole", &[Type::Text, Type::Text], Type::Bool, is_read_whole)
    },
    function(daybook_write::RANDOM_UUID, &[], Type::Uuid, random_uuid),
    function("pg_sequence_last_value", &[Type::RegClass], Type::Int8, |host, args| {
        let Some(oid) = args[0].as_int() else { return Ok(Value::Null) };
        let identity = host.listing().sequence(oid)?.and_then(|it| it.identity);
        Ok(dump::last_reserved(host, identity)?.into())
    }),
    function("pg_export_snapshot", &[], Type::Text, |host, _| {
        current_setting(host, &[POSITION.into()])
    }),
    sessions::CANCEL,
    sessions::TERMINATE,
    receipt::RECEIPT,
    requests::SUCCEEDED,
    requests::ROWS,
    loads::IS_EMPTY,
    loads::TABLE_NAME,
    loads::RECEIPT,
    loads::NAME_IS_TAKEN,
    loads::IS_KNOWN,
    loads::IS_UNFINISHED,
];

pub(super) const SETTINGS: SessionTable = SessionTable {
    name: "pg_settings",
    parameters: None,
    columns: &[("name", Type::Text), ("setting", Type::Text)],
    rows: |host, _, _, emit| {
        for name in Settings::names() {
            if !emit(&[name.into(), current_setting(host, &[name.into()])?])? {
                break;
            }
        }
        Ok(())
    },
};

/// Only those that must be quoted to be names.
pub(super) const KEYWORDS: SessionTable = SessionTable {
    name: "pg_get_keywords",
    parameters: Some(&[]),
    columns: &[("word", Type::Text)],
    rows: |_, _, _, emit| {
        for word in daybook_value::KEYWORDS.split(' ') {
            if !emit(&[word.into()])? {
                break;
            }
        }
        Ok(())
    },
};

/// Whether one term of an expression has its value whatever the database holds.
pub fn asks_only_session(term: &Expr) -> bool {
    let Expr::Host { name, args, .. } = term else { return *term != Expr::Horizon };
    match &**name {
        "current_setting" => {
            let setting = args[0].as_const().and_then(Value::as_str);
            setting.is_some_and(|it| !it.eq_ignore_ascii_case(POSITION))
        }
        "current_user" | "current_role" | "user" | "session_user" | "current_database"
        | "current_catalog" | "version" | "pg_backend_pid" | "pg_sleep" => true,
        other => other == daybook_write::RANDOM_UUID,
    }
}

fn role(host: &SessionHost<'_>, _: &[Value]) -> Result<Value> {
    Ok(Value::text(host.job.settings.role_name().unwrap_or(&host.job.caller.name)))
}

/// A number that no other table of the cluster has had, or will. NULL if there is no such table.
fn table_id(host: &SessionHost<'_>, args: &[Value]) -> Result<Value> {
    let committed = host.job.shared().catalogs.definitions(host.view.snapshot())?;
    let is_own = host.catalog.version() == daybook_format::Position::UNCOMMITTED;
    let catalog = if is_own { host.catalog } else { &committed };
    let table = host.table_called(catalog, args[0].as_str().unwrap_or_default())?;
    Ok(table.map_or(Value::Null, |table| Value::Int(table.id.0.into())))
}

/// Takes a schema and a name. NULL for anything but a view that can be read.
fn is_read_whole(host: &SessionHost<'_>, args: &[Value]) -> Result<Value> {
    let named = args[0].as_str().zip(args[1].as_str());
    let view = named.and_then(|(schema, name)| host.catalog.relation_in(schema, name)?.as_view());
    let found = view.map(|view| daybook_query::is_read_whole(view, host.catalog, host.names()));
    Ok(found.and_then(Result::ok).into())
}

fn current_setting(host: &SessionHost<'_>, args: &[Value]) -> Result<Value> {
    let Some(name) = args[0].as_str() else { return Ok(Value::Null) };
    host.job.settings_read.note(name);
    match host.job.settings.get(name) {
        // Within a query, that is the position which the query itself reads.
        Ok((POSITION, _)) => {
            Ok(daybook_store::Reader::position(host.view.snapshot()).to_string().into())
        }
        Ok((_, value)) => Ok(value.into()),
        Err(_) if args.get(1).is_some_and(Value::is_true) => Ok(Value::Null),
        Err(error) => Err(error),
    }
}

/// A statement may run more than once, so it cannot change the session as it goes.
fn set_config(_: &SessionHost<'_>, _: &[Value]) -> Result<Value> {
    Err(SqlError::unsupported("set_config in a definition"))
}

/// Unpredictable, but the same if the statement runs again: the client may have seen it.
fn random_uuid(host: &SessionHost<'_>, _: &[Value]) -> Result<Value> {
    let Job { caller, call, number, .. } = host.job;
    let is_for_write =
        matches!(call.action(), Action::Planned(it) if it.argument_of == Some(Executed::Write));
    if !call.is_write() && !is_for_write {
        return Err(SqlError::unsupported("gen_random_uuid() in a query")
            .with_detail("A query gives the same answer each time that it reads one position.")
            .with_hint("Use it in a default, an INSERT or an UPDATE, with RETURNING."));
    }
    let draw = host.budget.draws.fetch_add(1, Relaxed);
    let input = [&caller.seed[..], &number.to_be_bytes(), &draw.to_be_bytes()].concat();
    let hash = ring::digest::digest(&ring::digest::SHA256, &input);
    let mut bytes = *hash.as_ref().first_chunk::<16>().expect("SHA-256 gives 32 bytes");
    // Version 4, variant 1 (RFC 9562).
    (bytes[6], bytes[8]) = (bytes[6] & 0x0f | 0x40, bytes[8] & 0x3f | 0x80);
    Ok(Value::Uuid(bytes))
}

fn sleep(host: &SessionHost<'_>, args: &[Value]) -> Result<Value> {
    let Value::Float8(seconds) = args[0] else { return Ok(Value::Null) };
    let (started, limit) = (Instant::now(), host.job.shared().options.limits.time);
    if seconds > limit.as_secs_f64() {
        return Err(SqlError::limit(format!("a statement may run for at most {limit:?}")));
    }
    let wanted = Duration::try_from_secs_f64(seconds).unwrap_or_default();
    while let Some(left) = wanted.checked_sub(started.elapsed()) {
        daybook_value::interrupt::check()?;
        block_for(left.min(SLEEP_STEP));
    }
    Ok("".into())
}
