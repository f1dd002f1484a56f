//! Every setting that Daybook knows, and the values that each one takes.

use std::time::Duration;

use daybook_catalog::{LoginMethod, ReadLogMode, ReadRate, SearchPath};
use daybook_format::Position;
use daybook_projection::Lock;
use daybook_value::setting::{boolean, invalid, is_utf8, letters};
use daybook_value::{Result, SqlError, SqlState, Text, TimeZone};

use super::{Settings, Spent};
use crate::request::succession;

pub const POSITION: &str = "daybook.position";
pub const REQUEST_ID: &str = "daybook.request_id";
pub const REASON: &str = "daybook.reason";
pub const PERSON: &str = "daybook.person";
pub const READ_ONLY: &str = "transaction_read_only";
pub const READ_ONLY_DEFAULT: &str = "default_transaction_read_only";

/// Drivers choose their SQL by the PostgreSQL version at its start.
pub const SERVER_VERSION: &str = concat!("15.0 (Daybook ", env!("CARGO_PKG_VERSION"), ")");

const MAX_REQUEST_ID_BYTES: usize = 256;

pub struct Known {
    pub name: &'static str,
    pub default: &'static str,
    /// Clients are told of every change, unasked.
    pub is_reported: bool,
    pub rule: Rule,
}

pub enum Rule {
    Fixed,
    /// Any text. The server itself does not use it.
    Free,
    /// These values are taken, and the setting keeps its default, which gives all that they ask.
    Met(&'static [&'static str]),
    /// Stores what the value means, and returns how SHOW spells it.
    Parsed(fn(&mut Settings, &str) -> Result<Text>),
}

impl Known {
    /// Checks a value and returns how SHOW spells it.
    pub fn apply(&self, settings: &mut Settings, value: &str) -> Result<Text> {
        let name = self.name;
        match self.rule {
            Rule::Fixed => Err(SqlError::new(
                SqlState::CANT_CHANGE_RUNTIME_PARAM,
                format!("parameter \"{name}\" cannot be changed"),
            )),
            Rule::Free => Ok(value.into()),
            Rule::Met(others) => {
                let is_spelling = |known: &&str| letters(known).eq(letters(value));
                match others.iter().chain([&self.default]).any(is_spelling) {
                    true => Ok(Text::new_static(self.default)),
                    false => Err(SqlError::unsupported(format!("{name} = '{value}'"))),
                }
            }
            Rule::Parsed(parse) => {
                parse(settings, value).map_err(|e| e.with_context(format!("parameter \"{name}\"")))
            }
        }
    }
}

const fn setting(name: &'static str, default: &'static str, rule: Rule) -> Known {
    Known { name, default, is_reported: false, rule }
}

const fn reported(name: &'static str, default: &'static str, rule: Rule) -> Known {
    Known { name, default, is_reported: true, rule }
}

const ISOLATION: Rule = Rule::Met(&["repeatable read", "read committed", "read uncommitted"]);
const TRUE: Rule = Rule::Met(&["true", "yes", "1"]);
const EITHER: Rule = Rule::Met(&["on", "off", "true", "false", "yes", "no", "1", "0"]);

pub static KNOWN: &[Known] = &[
    setting(REQUEST_ID, "", Rule::Parsed(request_id)),
    setting(REASON, "", Rule::Parsed(reason)),
    setting(PERSON, "", Rule::Parsed(person)),
    setting("daybook.min_position", "", Rule::Parsed(|s, value| position(&mut s.floor, value))),
    setting("daybook.as_of_position", "", Rule::Parsed(|s, value| position(&mut s.as_of, value))),
    setting("daybook.wait_limit", "5s", Rule::Parsed(wait_limit)),
    setting("daybook.lock_lease", "30s", Rule::Parsed(lock_lease)),
    setting("daybook.partial_dump", "off", Rule::Parsed(partial_dump)),
    setting(ReadLogMode::SETTING, "strict", Rule::Fixed),
    setting(ReadRate::SETTING, "0", Rule::Fixed),
    setting(LoginMethod::SETTING, "scram", Rule::Fixed),
    // The session answers for this one itself.
    setting(POSITION, "", Rule::Fixed),
    reported("application_name", "", Rule::Free),
    setting("bytea_output", "hex", Rule::Met(&[])),
    setting("check_function_bodies", "on", EITHER),
    reported("client_encoding", "UTF8", Rule::Parsed(client_encoding)),
    setting("client_min_messages", "notice", Rule::Parsed(client_min_messages)),
    reported("DateStyle", "ISO, MDY", Rule::Met(&["ISO", "MDY", "MDY, ISO", "ISO, US"])),
    setting("default_table_access_method", "heap", Rule::Met(&[])),
    setting("default_tablespace", "", Rule::Met(&[])),
    setting("default_transaction_isolation", "serializable", ISOLATION),
    reported(READ_ONLY_DEFAULT, "off", Rule::Parsed(read_only_default)),
    setting("escape_string_warning", "off", EITHER),
    setting("extra_float_digits", "1", Rule::Met(&["2", "3"])),
    setting(
        "idle_in_transaction_session_timeout",
        "0",
        Rule::Parsed(|s, value| duration(&mut s.idle_timeout, value)),
    ),
    reported("in_hot_standby", "off", Rule::Fixed),
    reported("integer_datetimes", "on", Rule::Fixed),
    reported("IntervalStyle", "postgres", Rule::Parsed(interval_style)),
    reported("is_superuser", "off", Rule::Fixed),
    setting("jit", "off", EITHER),
    setting("lc_collate", "C", Rule::Fixed),
    setting("lc_ctype", "C", Rule::Fixed),
    setting("lock_timeout", "0", Rule::Parsed(|s, v| duration(&mut s.lock_timeout, v))),
    setting("max_connections", "", Rule::Fixed),
    setting("max_identifier_length", "63", Rule::Fixed),
    setting("max_index_keys", "32", Rule::Fixed),
    setting("password_encryption", "scram-sha-256", Rule::Met(&[])),
    setting("quote_all_identifiers", "off", Rule::Parsed(quote_all_identifiers)),
    // It takes effect through `Settings::take`.
    setting(super::ROLE, "none", Rule::Free),
    setting("row_security", "on", Rule::Parsed(row_security)),
    reported("search_path", "\"$user\", public", Rule::Parsed(search_path)),
    reported("server_encoding", "UTF8", Rule::Fixed),
    reported("server_version", SERVER_VERSION, Rule::Fixed),
    setting("server_version_num", "150000", Rule::Fixed),
    reported("session_authorization", "", Rule::Fixed),
    reported("standard_conforming_strings", "on", TRUE),
    setting("statement_timeout", "0", Rule::Parsed(|s, v| duration(&mut s.statement_timeout, v))),
    setting("synchronize_seqscans", "on", Rule::Parsed(synchronize_seqscans)),
    setting("synchronous_commit", "on", Rule::Met(&["off", "local", "remote_write", "true"])),
    reported("TimeZone", "UTC", Rule::Parsed(time_zone)),
    setting("transaction_isolation", "serializable", ISOLATION),
    setting("transaction_timeout", "0", Rule::Met(&[])),
    setting("xmloption", "content", Rule::Met(&[])),
    setting(READ_ONLY, "", Rule::Parsed(read_only)),
];

/// What matters of a value's spelling.
fn on_or_off(is_on: bool) -> Text {
    Text::new_static(if is_on { "on" } else { "off" })
}

fn request_id(settings: &mut Settings, value: &str) -> Result<Text> {
    if succession::split(value).0.len() > MAX_REQUEST_ID_BYTES {
        let message = format!("a request id may have at most {MAX_REQUEST_ID_BYTES} bytes");
        return Err(SqlError::limit(message));
    }
    (settings.request_id, settings.spent_id) = (value.into(), Spent::No);
    Ok(settings.request_id.clone())
}

fn reason(settings: &mut Settings, value: &str) -> Result<Text> {
    (settings.reason, settings.spent_reason) = (value.into(), Spent::No);
    Ok(settings.reason.clone())
}

fn person(settings: &mut Settings, value: &str) -> Result<Text> {
    const MAX_BYTES: usize = 256;
    if value.len() > MAX_BYTES {
        return Err(SqlError::limit(format!("a person's name may have at most {MAX_BYTES} bytes")));
    }
    if settings.is_person_proved && settings.person != value {
        let message = format!("{PERSON} comes from this session's token, and cannot be changed");
        return Err(SqlError::new(SqlState::CANT_CHANGE_RUNTIME_PARAM, message));
    }
    (settings.person, settings.spent_person) = (value.into(), Spent::No);
    Ok(settings.person.clone())
}

/// An empty value turns the setting off.
fn position(field: &mut Option<Position>, value: &str) -> Result<Text> {
    *field = match value.parse::<i64>() {
        Ok(position @ 0..) => Some(Position::new(position as u64)),
        _ if value.is_empty() => None,
        _ => return Err(invalid(value, "a position, or '' for none")),
    };
    Ok(value.into())
}

fn wait_limit(settings: &mut Settings, value: &str) -> Result<Text> {
    duration(&mut settings.wait_limit, value)
}

/// At zero, a lock lasts for as long as its connection.
fn lock_lease(settings: &mut Settings, value: &str) -> Result<Text> {
    let text = duration(&mut settings.lock_lease, value)?;
    if settings.lock_lease.is_zero() {
        settings.lock_lease = Lock::ENDLESS;
    }
    Ok(text)
}

/// A number without a unit is in milliseconds.
fn duration(field: &mut Duration, value: &str) -> Result<Text> {
    const UNITS: [(&str, u64); 5] =
        [("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000), ("ms", 1)];
    let (number, unit) = value.split_at(value.find(char::is_alphabetic).unwrap_or(value.len()));
    let unit = if unit.is_empty() { "ms" } else { unit.trim() };
    let millis = (UNITS.iter().find(|(name, _)| *name == unit))
        .and_then(|(_, scale)| Some(number.trim().parse::<f64>().ok()? * *scale as f64))
        .filter(|millis| (0.0..=f64::from(i32::MAX)).contains(millis))
        .ok_or_else(|| invalid(value, "a time of at most 24 days, such as 500ms or 5s"))?
        .round() as u64;
    *field = Duration::from_millis(millis);
    Ok(match UNITS.iter().find(|(_, scale)| millis > 0 && millis.is_multiple_of(*scale)) {
        Some((unit, scale)) => format!("{}{unit}", millis / scale).into(),
        None => "0".into(),
    })
}

/// `SQL_ASCII` asks for no conversion, which is what every client gets.
fn client_encoding(_: &mut Settings, value: &str) -> Result<Text> {
    match value {
        _ if is_utf8(value) => Ok("UTF8".into()),
        _ if value.eq_ignore_ascii_case("sql_ascii") => Ok("SQL_ASCII".into()),
        _ => Err(SqlError::unsupported(format!("the encoding {value}")).with_hint("Use UTF8.")),
    }
}

fn client_min_messages(settings: &mut Settings, value: &str) -> Result<Text> {
    let level = value.to_ascii_lowercase();
    (settings.shows_notes, settings.shows_warnings) = match level.trim_end_matches(char::is_numeric)
    {
        "debug" | "log" | "info" | "notice" => (true, true),
        "warning" => (false, true),
        "error" => (false, false),
        _ => return Err(invalid(value, "notice, warning or error")),
    };
    Ok(level.into())
}

fn interval_style(settings: &mut Settings, value: &str) -> Result<Text> {
    let style = value.to_ascii_lowercase();
    if !["postgres", "iso_8601"].contains(&&*style) {
        return Err(SqlError::unsupported(format!("IntervalStyle = '{value}'"))
            .with_hint("Use postgres or iso_8601."));
    }
    settings.has_iso_intervals = style == "iso_8601";
    Ok(style.into())
}

fn partial_dump(settings: &mut Settings, value: &str) -> Result<Text> {
    settings.allows_partial_dump = boolean(value)?;
    Ok(on_or_off(settings.allows_partial_dump))
}

fn row_security(settings: &mut Settings, value: &str) -> Result<Text> {
    settings.allows_policies = boolean(value)?;
    Ok(on_or_off(settings.allows_policies))
}

/// A scan always starts at its beginning.
fn synchronize_seqscans(settings: &mut Settings, value: &str) -> Result<Text> {
    settings.is_dumping = !boolean(value)?;
    Ok(on_or_off(!settings.is_dumping))
}

/// pg_dump quotes most names itself, and the rest mean the same either way.
fn quote_all_identifiers(settings: &mut Settings, value: &str) -> Result<Text> {
    match boolean(value)? && !settings.is_dumping {
        true => Err(SqlError::unsupported("quoting every name")),
        false => Ok(on_or_off(false)),
    }
}

fn read_only_default(settings: &mut Settings, value: &str) -> Result<Text> {
    settings.is_read_only_by_default = boolean(value)?;
    Ok(on_or_off(settings.is_read_only_by_default))
}

fn read_only(settings: &mut Settings, value: &str) -> Result<Text> {
    settings.read_only = (!value.is_empty()).then(|| boolean(value)).transpose()?;
    Ok(on_or_off(settings.is_read_only()))
}

fn search_path(settings: &mut Settings, value: &str) -> Result<Text> {
    settings.search_path = SearchPath::parse(value)?;
    Ok(value.into())
}

fn time_zone(settings: &mut Settings, value: &str) -> Result<Text> {
    settings.zone = TimeZone::parse(value)?;
    Ok(settings.zone.name().into())
}
