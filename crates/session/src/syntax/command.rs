//! The statements that are about the session itself, and need no plan.

mod advisory;

use std::sync::Arc;

use daybook_copy::CopyOptions;
use daybook_value::{Result, SqlError, Type, quote_identifier};

use super::copy;
use super::lexer::Kind;
use super::words::Words;
use crate::advisory::AdvisoryCalls;
use crate::copy::CopyFrom;
use crate::copy_source::CopySource;
use crate::settings::Settings;
use crate::table_lock::{LockMode, TableLock};

#[derive(Debug)]
pub enum Command {
    Empty,
    Begin {
        tag: &'static str,
        is_read_only: Option<bool>,
    },
    Commit {
        chains: bool,
    },
    Rollback {
        chains: bool,
    },
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    /// No value stands for the default.
    Set {
        name: String,
        value: Option<String>,
        is_local: bool,
        tag: &'static str,
    },
    /// `SET TRANSACTION` if local, or else `SET SESSION CHARACTERISTICS`.
    SetMode {
        is_read_only: Option<bool>,
        is_local: bool,
    },
    /// `SET TRANSACTION SNAPSHOT`. A snapshot's name is its position.
    SetSnapshot(String),
    ResetAll,
    Show(String),
    ShowAll,
    /// A SELECT of nothing but calls of `set_config` and `current_setting`.
    Settings(Vec<SettingCall>),
    /// `set_config` for the row of `pg_settings` with a name that it lacks. pg_dump sends this.
    SetAbsent,
    Prepare {
        name: String,
        types: Vec<Type>,
        sql: String,
    },
    Execute {
        name: String,
        arguments: Vec<String>,
    },
    /// No name stands for all.
    Deallocate(Option<String>),
    DiscardAll,
    Declare {
        name: String,
        sql: String,
        with_hold: Hold,
    },
    Fetch {
        name: String,
        count: u64,
        is_move: bool,
    },
    /// No name stands for all.
    Close(Option<String>),
    /// Asks for the end of something that Daybook never has, so it is already done.
    Vacuous(&'static str),
    Lock(TableLock),
    Advisory(Box<AdvisoryCalls>),
    /// `CALL daybook.in_parts`, with the name and the statement.
    InParts([Operand; 2]),
    CopyFrom(Arc<CopyFrom>),
    CopyTo {
        source: CopySource,
        options: CopyOptions,
    },
}

#[derive(Debug)]
pub struct SettingCall {
    pub column: String,
    pub name: Operand,
    pub action: SettingUse,
}

#[derive(Debug)]
pub enum SettingUse {
    Get,
    Set { value: Operand, is_local: Operand },
}

/// Whether a cursor outlives its transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hold {
    No,
    Yes,
    /// Yes, and it is spelt exactly as psqlODBC spells it.
    AsPsqlodbc,
}

#[derive(Debug)]
pub enum Operand {
    /// NULL, or a constant's text.
    Constant(Option<String>),
    /// Counted from 0.
    Parameter(usize),
}

impl Command {
    /// `None` for a statement that is the planner's.
    pub fn parse(sql: &str) -> Result<Option<Self>> {
        let mut words = Words::new(sql);
        let Some(verb) = words.advance() else { return Ok(Some(Self::Empty)) };
        let mut lower = [0; 10];
        let Some(lower) = lower.get_mut(..verb.text.len()) else { return Ok(None) };
        lower.copy_from_slice(verb.text.as_bytes());
        lower.make_ascii_lowercase();
        let words = &mut words;
        let command = match &*lower {
            b"with" => return Ok(AdvisoryCalls::after_with(words).map(Self::Advisory)),
            b"select" if let Some(calls) = AdvisoryCalls::after_select(words) => {
                return Ok(Some(Self::Advisory(calls)));
            }
            b"select" => {
                let is_setting = words.is_at("set_config");
                return Ok(match setting_calls(words) {
                    Ok(calls) => Some(Self::Settings(calls)),
                    Err(()) => {
                        (is_setting && sets_absent(sql) == Ok(true)).then_some(Self::SetAbsent)
                    }
                });
            }
            b"begin" => {
                words.eat_any(&["work", "transaction"]);
                Self::Begin { tag: "BEGIN", is_read_only: transaction_modes(words)? }
            }
            b"start" => {
                words.expect("transaction")?;
                Self::Begin { tag: "START TRANSACTION", is_read_only: transaction_modes(words)? }
            }
            b"commit" | b"end" => Self::Commit { chains: ending(words)? },
            b"rollback" | b"abort" => rollback(words)?,
            b"savepoint" => Self::Savepoint(words.name()?),
            b"release" => Self::Release(savepoint_name(words)?),
            b"set" if words.eat("constraints") => return Ok(None),
            b"set" => set(words)?,
            b"reset" if words.eat("all") => Self::ResetAll,
            b"reset" => {
                Self::Set { name: setting_name(words)?, value: None, is_local: false, tag: "RESET" }
            }
            b"show" if words.eat("all") => Self::ShowAll,
            b"show" => Self::Show(setting_name(words)?),
            b"prepare" => prepare(words)?,
            b"execute" => {
                let name = words.name()?;
                let arguments =
                    words.bracketed(|words| Ok(words.text_until(&[",", ")"])?.into()))?;
                Self::Execute { name, arguments }
            }
            b"deallocate" => {
                words.eat("prepare");
                Self::Deallocate(name_or_all(words)?)
            }
            b"discard" => discard(words)?,
            b"declare" => declare(words, sql)?,
            b"fetch" => fetch(words, false)?,
            b"move" => fetch(words, true)?,
            b"close" => Self::Close(name_or_all(words)?),
            b"vacuum" => upkeep(words, "VACUUM")?,
            b"analyze" => upkeep(words, "ANALYZE")?,
            b"unlisten" if words.eat("*") => Self::Vacuous("UNLISTEN"),
            b"listen" | b"unlisten" | b"notify" => {
                return Err(SqlError::unsupported("LISTEN or NOTIFY")
                    .with_hint("Read daybook.changes(position) to follow what is written."));
            }
            b"lock" => lock(words)?,
            b"call" if words.dotted_name().is_ok_and(|name| name == ["daybook", "in_parts"]) => {
                in_parts(words)?
            }
            b"do" => return Err(super::refusal("DO")),
            b"copy" => copy::parse(words)?,
            _ => return Ok(None),
        };
        words.end()?;
        Ok(Some(command))
    }

    /// Its tag, if it is about a savepoint.
    pub fn savepoint_verb(&self) -> Option<&'static str> {
        match self {
            Self::Savepoint(_) => Some("SAVEPOINT"),
            Self::Release(_) => Some("RELEASE"),
            Self::RollbackTo(_) => Some("ROLLBACK"),
            _ => None,
        }
    }

    /// Whether it may run in a transaction that has failed.
    pub fn ends_failure(&self) -> bool {
        matches!(
            self,
            Self::Empty | Self::Commit { .. } | Self::Rollback { .. } | Self::RollbackTo(_)
        )
    }
}

/// Whether the modes ask for read-only. Every isolation level is met by being serializable.
fn transaction_modes(words: &mut Words<'_>) -> Result<Option<bool>> {
    let mut is_read_only = None;
    while words.peek().is_some() {
        if words.eat("read only") {
            is_read_only = Some(true);
        } else if words.eat("read write") {
            is_read_only = Some(false);
        } else if !words.eat_any(&[
            "isolation level serializable",
            "isolation level repeatable read",
            "isolation level read committed",
            "isolation level read uncommitted",
            "deferrable",
            "not deferrable",
        ]) {
            return Err(words.unexpected());
        }
        words.eat(",");
    }
    Ok(is_read_only)
}

/// Reads what follows COMMIT or ROLLBACK, and tells whether a new transaction begins.
fn ending(words: &mut Words<'_>) -> Result<bool> {
    if words.eat("prepared") {
        return Err(SqlError::unsupported("two-phase commit"));
    }
    words.eat_any(&["work", "transaction"]);
    Ok(!words.eat("and no chain") && words.eat("and chain"))
}

fn rollback(words: &mut Words<'_>) -> Result<Command> {
    let chains = ending(words)?;
    if !chains && words.eat("to") {
        return savepoint_name(words).map(Command::RollbackTo);
    }
    Ok(Command::Rollback { chains })
}

fn lock(words: &mut Words<'_>) -> Result<Command> {
    words.eat("table");
    let tables = words.separated(",", |words| {
        words.eat("only");
        words.dotted_name()
    })?;
    let exclusive =
        ["in share row exclusive mode", "in exclusive mode", "in access exclusive mode"];
    let mode = match () {
        () if words.eat("in access share mode") => LockMode::Nothing,
        () if words.eat("in share mode") => LockMode::Share,
        () if !words.is_at("in") || words.eat_any(&exclusive) => LockMode::Exclusive,
        () => {
            return Err(SqlError::unsupported("this lock mode")
                .with_hint("Use ACCESS SHARE, SHARE or EXCLUSIVE."));
        }
    };
    Ok(Command::Lock(TableLock { tables, mode, may_wait: !words.eat("nowait") }))
}

fn in_parts(words: &mut Words<'_>) -> Result<Command> {
    let operands = words.bracketed(operand).ok().and_then(|all| all.try_into().ok());
    operands.map(Command::InParts).ok_or_else(|| {
        SqlError::syntax("daybook.in_parts takes two strings or parameters")
            .with_hint("Write CALL daybook.in_parts('a name', $$UPDATE ...$$).")
    })
}

fn savepoint_name(words: &mut Words<'_>) -> Result<String> {
    let has_keyword = words.eat("savepoint");
    if has_keyword && words.peek().is_none() { Ok("savepoint".into()) } else { words.name() }
}

fn name_or_all(words: &mut Words<'_>) -> Result<Option<String>> {
    if words.eat("all") { Ok(None) } else { words.name().map(Some) }
}

fn setting_name(words: &mut Words<'_>) -> Result<String> {
    const PHRASES: [(&str, &str); 3] = [
        ("time zone", "timezone"),
        ("transaction isolation level", "transaction_isolation"),
        ("session authorization", "session_authorization"),
    ];
    match PHRASES.iter().find(|(phrase, _)| words.eat(phrase)) {
        Some((_, name)) => Ok((*name).into()),
        None => Ok(words.dotted_name()?.join(".")),
    }
}

fn set(words: &mut Words<'_>) -> Result<Command> {
    if words.eat("session characteristics as transaction") {
        return Ok(Command::SetMode { is_read_only: transaction_modes(words)?, is_local: false });
    }
    let is_local = words.eat("local");
    if !is_local && !words.clone().eat("session authorization") {
        words.eat("session");
    }
    if words.eat("transaction snapshot") {
        return words.scalar().map(Command::SetSnapshot);
    }
    if words.eat("transaction") {
        return Ok(Command::SetMode { is_read_only: transaction_modes(words)?, is_local: true });
    }
    let is_zone = words.clone().eat("time zone");
    let mut name = setting_name(words)?;
    if !words.eat_any(&["=", "to"]) {
        match name.as_str() {
            "names" => name = "client_encoding".into(),
            "schema" => name = "search_path".into(),
            "role" | "session_authorization" => {}
            _ if is_zone => {}
            _ => return Err(words.unexpected()),
        }
    }
    if words.peek().is_some_and(|next| next.kind == Kind::Parameter) {
        return Err(words.unexpected().with_hint("Use SELECT set_config(name, $1, false)."));
    }
    let value = match words.eat("default") || (is_zone && words.eat("local")) {
        true => None,
        false if is_zone && words.eat("interval") => Some(hours_east(words)?),
        false if name == "search_path" => {
            Some(words.separated(",", |it| Ok(quote_identifier(&it.scalar()?)))?.join(", "))
        }
        false => Some(words.separated(",", Words::scalar)?.join(", ")),
    };
    Ok(Command::Set { name, value, is_local, tag: "SET" })
}

/// Reads `'-05:30' [HOUR TO MINUTE]`, and gives the hours, which is a zone's spelling too.
fn hours_east(words: &mut Words<'_>) -> Result<String> {
    let text = words.scalar()?;
    words.eat("hour to minute");
    let hours = text.split_once(':').and_then(|(hours, minutes)| {
        let minutes = f64::from(minutes.parse::<u8>().ok().filter(|minutes| *minutes < 60)?);
        let hours = hours.parse::<i8>().ok().and(hours.parse::<f64>().ok())?;
        Some(hours + (minutes / 60.0).copysign(hours))
    });
    let refusal = || SqlError::unsupported("an interval other than '+HH:MM' as a time zone");
    hours.map(|hours| hours.to_string()).ok_or_else(refusal)
}

fn setting_calls(words: &mut Words<'_>) -> Result<Vec<SettingCall>, ()> {
    let is_call = |name| words.is_at(name);
    if !["set_config", "current_setting", "pg_catalog"].into_iter().any(is_call) {
        return Err(());
    }
    let calls = words.separated(",", setting_call).map_err(drop)?;
    if calls.len() > daybook_query::limits::MAX_OUTPUT_COLUMNS {
        // The binder words the refusal.
        return Err(());
    }
    words.end().map(|()| calls).map_err(drop)
}

fn sets_absent(sql: &str) -> Result<bool> {
    let words = &mut Words::new(sql);
    words.expect("select set_config ( name ,")?;
    operand(words)?;
    words.expect(", false ) from pg_settings where name =")?;
    let Operand::Constant(Some(name)) = operand(words)? else { return Ok(false) };
    words.end().map(|()| Settings::names().all(|it| it != name))
}

fn setting_call(words: &mut Words<'_>) -> Result<SettingCall> {
    words.eat("pg_catalog .");
    let function = words.name()?;
    let mut operands = words.bracketed(operand)?.into_iter();
    let mut next = || operands.next();
    let (name, action) = match (function.as_str(), next(), next(), next(), next()) {
        ("current_setting", Some(name), None, ..) => (name, SettingUse::Get),
        ("set_config", Some(name), Some(value), Some(is_local), None) => {
            (name, SettingUse::Set { value, is_local })
        }
        _ => return Err(words.unexpected()),
    };
    let column = if words.eat("as") { words.name()? } else { function };
    Ok(SettingCall { column, name, action })
}

fn operand(words: &mut Words<'_>) -> Result<Operand> {
    operand_of(words, &[": : text", ": : varchar", ": : boolean", ": : bool"], false)
}

/// One that may have these casts. JDBC's simple mode puts each argument in brackets.
fn operand_of(words: &mut Words<'_>, casts: &[&str], is_number: bool) -> Result<Operand> {
    let brackets = std::iter::from_fn(|| words.eat("(").then_some(())).count();
    let sign = if is_number && words.eat("-") { "-" } else { "" };
    let token = words.peek().ok_or_else(|| words.unexpected())?;
    let operand = match token.kind {
        Kind::Number if is_number => Operand::Constant(Some(format!("{sign}{}", token.text))),
        _ if !sign.is_empty() => return Err(words.unexpected()),
        Kind::Parameter => match token.text[1..].parse::<u16>() {
            Ok(number @ 1..) => Operand::Parameter(usize::from(number) - 1),
            _ => return Err(words.unexpected()),
        },
        _ if token.is("null") => Operand::Constant(None),
        _ if token.is("true") || token.is("false") => Operand::Constant(token.name()),
        _ => Operand::Constant(Some(token.string()?.ok_or_else(|| words.unexpected())?.into())),
    };
    words.advance();
    words.eat_any(casts);
    for _ in 0..brackets {
        words.expect(")")?;
        words.eat_any(casts);
    }
    Ok(operand)
}

fn prepare(words: &mut Words<'_>) -> Result<Command> {
    if words.eat("transaction") {
        return Err(SqlError::unsupported("two-phase commit"));
    }
    let name = words.name()?;
    let types = words.bracketed(|words| Ok(Type::parse(words.text_until(&[",", ")"])?)?.base()))?;
    if types.len() > usize::from(u16::MAX) {
        return Err(SqlError::limit(format!("a statement may have {} parameters", u16::MAX)));
    }
    words.expect("as")?;
    Ok(Command::Prepare { name, types, sql: query_text(words)? })
}

/// The rest of the statement, which must be a query or a change of rows.
fn query_text(words: &mut Words<'_>) -> Result<String> {
    let refusal = words.unexpected();
    let sql = words.text_until(&[])?;
    if super::is_shareable(sql) { Ok(sql.into()) } else { Err(refusal) }
}

fn discard(words: &mut Words<'_>) -> Result<Command> {
    match words.name()?.as_str() {
        "all" => Ok(Command::DiscardAll),
        "plans" => Ok(Command::Vacuous("DISCARD PLANS")),
        "sequences" => Ok(Command::Vacuous("DISCARD SEQUENCES")),
        "temp" | "temporary" => Ok(Command::Vacuous("DISCARD TEMP")),
        other => Err(SqlError::syntax(format!("syntax error at or near \"{other}\""))),
    }
}

fn declare(words: &mut Words<'_>, sql: &str) -> Result<Command> {
    let name = words.name()?;
    while words.eat_any(&["no scroll", "insensitive", "asensitive"]) {}
    if words.eat_any(&["binary", "scroll"]) {
        return Err(SqlError::unsupported("a cursor that is BINARY or SCROLL"));
    }
    words.expect("cursor")?;
    let odbc_spelling = format!("declare \"{name}\" cursor with hold for ");
    let with_hold = match !words.eat("without hold") && words.eat("with hold") {
        true if sql.trim_start().starts_with(&odbc_spelling) => Hold::AsPsqlodbc,
        true => Hold::Yes,
        false => Hold::No,
    };
    words.expect("for")?;
    Ok(Command::Declare { name, sql: query_text(words)?, with_hold })
}

fn fetch(words: &mut Words<'_>, is_move: bool) -> Result<Command> {
    if words.eat_any(&["backward", "prior", "first", "last", "absolute", "relative", "-", "0"]) {
        return Err(SqlError::unsupported("moving a cursor other than forward"));
    }
    words.eat_any(&["forward", "next"]);
    let count = match words.peek() {
        Some(all) if all.is("all") => Some(u64::MAX),
        next => next.and_then(|number| number.text.parse().ok()),
    };
    if count == Some(0) && !is_move {
        return Err(SqlError::unsupported("fetching a cursor's current row again"));
    }
    count.inspect(|_| _ = words.advance());
    words.eat_any(&["from", "in"]);
    Ok(Command::Fetch { name: words.name()?, count: count.unwrap_or(1), is_move })
}

/// `VACUUM` or `ANALYZE`. No row is ever dead, and the planner keeps no statistics to go stale.
fn upkeep(words: &mut Words<'_>, tag: &'static str) -> Result<Command> {
    words.eat("analyze");
    while let Some(token) = words.advance() {
        if ["(", "full", "freeze", "verbose"]
            .iter()
            .any(|option| token.text.eq_ignore_ascii_case(option))
        {
            return Err(SqlError::unsupported(format_args!("{tag} with options or columns")));
        }
    }
    Ok(Command::Vacuous(tag))
}
