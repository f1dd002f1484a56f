//! A dump's `SET`s. Each holds from its own line on, in whatever order the statements are run.
//!
//! Those that open the dump start each transaction. Every statement and row carries what is in
//! force at its line, and a transaction sets locally whatever differs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::import::server::Piece;

const SEARCH_PATH: &str = "search_path";
pub const ROLE: &str = "role";
/// Those that decide who acts, or what a name or a value stands for.
const MEANINGFUL: [&str; 5] = [ROLE, SEARCH_PATH, "timezone", "datestyle", "intervalstyle"];
/// The settings that SQL also spells with no `TO`.
const PHRASES: [(&str, &str); 5] = [
    ("names ", "client_encoding"),
    ("role ", "role"),
    ("time zone ", "timezone"),
    ("schema ", SEARCH_PATH),
    ("authorization ", "session_authorization"),
];

#[derive(Clone)]
pub struct Setting {
    name: String,
    /// The statement that sets it for one transaction.
    local: String,
    /// Its value's parts, as SQL spells names. A search path's `pg_catalog` is left out.
    values: Vec<String>,
    line: u64,
}

/// Whether a statement may change a setting.
pub fn is_setting(statement: &str) -> bool {
    let starts = |word| after(statement, word).is_some();
    starts("set")
        || starts("reset")
        || (starts("select") && statement.to_ascii_lowercase().contains("set_config"))
}

/// Whether it is a `SET CONSTRAINTS` alone, which does nothing outside a transaction.
pub fn sets_constraints(statement: &str) -> bool {
    after(statement, "set ").and_then(|it| after(it, "constraints ")).is_some()
        && statement.matches(';').count() == 1
}

impl Setting {
    /// `None` unless it plainly gives one setting a value for the session.
    pub fn read(statement: &str, line: u64) -> Option<Self> {
        let statement = statement.trim().strip_suffix(';')?;
        let (name, local, values) = if let Some(rest) = after(statement, "select ") {
            let call = after(after(rest, "pg_catalog.").unwrap_or(rest), "set_config('")?;
            let (name, rest) = call.split_once('\'')?;
            let (value, end) = after(rest, ",")?.strip_prefix('\'')?.rsplit_once('\'')?;
            if value.replace("''", "").contains('\'') || after(after(end, ",")?, "false")? != ")" {
                return None;
            }
            let local = format!("SELECT pg_catalog.set_config('{name}', '{value}', true)");
            (name.to_owned(), local, schemas_in(&value.replace("''", "'")))
        } else {
            let reset = after(statement, "reset ").map(|name| format!("{name} TO DEFAULT"));
            let rest = reset.as_deref().or_else(|| after(statement, "set "))?;
            let rest = after(rest, "session ").unwrap_or(rest);
            let phrase =
                PHRASES.iter().find_map(|(words, name)| Some((*name, after(rest, words)?)));
            let (name, rest) = phrase.or_else(|| Some(rest.split_at(rest.find([' ', '='])?)))?;
            let value = after(rest, "=").or_else(|| after(rest, "to ")).or(phrase.map(|it| it.1))?;
            // Only the phrase takes `LOCAL` or an interval.
            let local = match phrase {
                Some(("timezone", _)) => format!("SET LOCAL TIME ZONE {value}"),
                _ => format!("SET LOCAL {name} TO {value}"),
            };
            (name.to_owned(), local, schemas_in(value))
        };
        let is_plain = name.chars().all(|c| c.is_ascii_alphanumeric() || "_.".contains(c));
        // A session cannot change its login. A dump does so only to say who owns what it makes.
        let (name, local) = match name.eq_ignore_ascii_case("session_authorization") {
            // It owns `public`, and stands for whoever loads the dump.
            true if values == ["pg_database_owner"] => {
                return Self::read("RESET ROLE;", line);
            }
            true => (ROLE.into(), local.replacen(&name, ROLE, 1)),
            false => (name.to_ascii_lowercase(), local),
        };
        is_plain.then_some(Self { name, local, values, line })
    }

    /// Whether it can change what a statement stores. A column's default may read a dotted name.
    fn has_meaning(&self) -> bool {
        (MEANINGFUL.contains(&self.name.as_str()) || self.name.contains('.'))
            && self.values.iter().any(|it| !it.eq_ignore_ascii_case("default"))
    }

    fn piece(&self) -> Piece {
        Piece { sql: self.local.clone(), data: None, line: Some(self.line) }
    }
}

/// Those in force at some line.
#[derive(Clone, Default)]
pub struct Settings {
    all: Arc<BTreeMap<String, Setting>>,
    meaning: Arc<str>,
}

impl Settings {
    pub fn apply(&mut self, setting: Setting) {
        Arc::make_mut(&mut self.all).insert(setting.name.clone(), setting);
        let meant = self.all.values().filter(|it| it.has_meaning());
        let lines = meant.map(|it| format!("SET {} TO {};", it.name, it.values.join(",")));
        self.meaning = String::from_iter(lines).into();
    }

    /// Those that can change what a statement stores, for its digest. Empty for pg_dump's usual ones.
    pub fn meaning(&self) -> &str {
        &self.meaning
    }

    pub fn has_dotted(&self) -> bool {
        self.all.values().any(|it| it.has_meaning() && it.name.contains('.'))
    }

    /// What follows `BEGIN`, since a default comes too late once that has been sent.
    pub fn access_mode(&self) -> &'static str {
        let Some(setting) = self.all.get("default_transaction_read_only") else { return "" };
        let value = setting.values.concat().replace('"', "").to_ascii_lowercase();
        let is_off = ["off", "false", "no", "0"].iter().any(|it| it.starts_with(&value));
        if is_off { " READ WRITE" } else { " READ ONLY" }
    }

    /// Gives one of them to a transaction.
    pub fn local(&self, name: &str) -> Piece {
        let reset =
            || Piece { sql: format!("SET LOCAL {name} TO DEFAULT"), data: None, line: None };
        self.all.get(name).map_or_else(reset, Setting::piece)
    }

    /// What takes a transaction from these to others.
    pub fn changes_to(&self, other: &Self) -> Vec<Piece> {
        if Arc::ptr_eq(&self.all, &other.all) {
            return Vec::new();
        }
        let change = |name: &String| other.local(name);
        let names = BTreeSet::from_iter(self.all.keys().chain(other.all.keys()));
        names.into_iter().filter(|name| !self.agree_on(name, other)).map(change).collect()
    }

    pub fn agree_on(&self, name: &str, other: &Self) -> bool {
        self.all.get(name).map(|it| &it.local) == other.all.get(name).map(|it| &it.local)
    }

    pub fn has_path_of(&self, other: &Self) -> bool {
        let [own, others] = [self, other].map(|it| it.all.get(SEARCH_PATH).map(|it| &it.values));
        own == others
    }

    /// Where a bare name is, if the search path leaves no choice.
    pub fn only_schema(&self) -> Option<&str> {
        let [schema] = &self.all.get(SEARCH_PATH)?.values[..] else { return None };
        let is_open = ["\"$user\"", "default"].iter().any(|it| it.eq_ignore_ascii_case(schema));
        (!is_open).then_some(schema)
    }
}

/// What follows some words, in any letter case.
fn after<'a>(text: &'a str, words: &str) -> Option<&'a str> {
    let (start, rest) = text.trim_start().split_at_checked(words.len())?;
    start.eq_ignore_ascii_case(words).then(|| rest.trim_start())
}

fn schemas_in(list: &str) -> Vec<String> {
    let mut quote = None;
    let is_comma = |c: char| {
        quote = quote.map_or("'\"".contains(c).then_some(c), |it| (it != c).then_some(it));
        quote.is_none() && c == ','
    };
    let spelt = |name: &str| match name.strip_prefix('\'').and_then(|it| it.strip_suffix('\'')) {
        Some(text) => daybook_value::quote_identifier(&text.replace("''", "'")).to_string(),
        None => name.to_owned(),
    };
    let names = list.split(is_comma).map(str::trim).map(spelt);
    names.filter(|it| !["", "pg_catalog"].contains(&it.trim_matches('"'))).collect()
}
