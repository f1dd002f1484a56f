//! A dump's `SET`s. Each holds from its own line on, in whatever order the statements are run.
//!
//! Those that open the dump are given to each connection. Every statement and row carries what is in
//! force at its line, and a transaction sets locally whatever differs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::import::server::Piece;

const SEARCH_PATH: &str = "search_path";
/// The settings that SQL also spells with no `TO`.
const PHRASES: [(&str, &str); 4] = [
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
    /// For the search path, its schemas other than `pg_catalog`, as SQL spells them.
    schemas: Vec<String>,
    line: u64,
}

/// Whether a statement may change a setting.
pub fn is_setting(statement: &str) -> bool {
    let starts = |word| after(statement, word).is_some();
    starts("set")
        || starts("reset")
        || (starts("select") && statement.to_ascii_lowercase().contains("set_config"))
}

impl Setting {
    /// `None` unless it plainly gives one setting a value for the session.
    pub fn read(statement: &str, line: u64) -> Option<Self> {
        let statement = statement.trim().strip_suffix(';')?;
        let (name, local, schemas) = if let Some(rest) = after(statement, "select ") {
            let call = after(after(rest, "pg_catalog.").unwrap_or(rest), "set_config('")?;
            let (name, value) = call.strip_suffix("', false)")?.split_once("', '")?;
            if value.replace("''", "").contains('\'') {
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
            (name.to_owned(), format!("SET LOCAL {name} TO {value}"), schemas_in(value))
        };
        let is_plain = name.chars().all(|c| c.is_ascii_alphanumeric() || "_.".contains(c));
        is_plain.then(|| Self { name: name.to_ascii_lowercase(), local, schemas, line })
    }

    pub fn piece(&self) -> Piece {
        Piece { sql: self.local.clone(), data: None, line: Some(self.line) }
    }
}

/// Those in force at some line.
#[derive(Clone, Default)]
pub struct Settings(Arc<BTreeMap<String, Setting>>);

impl Settings {
    pub fn apply(&mut self, setting: Setting) {
        Arc::make_mut(&mut self.0).insert(setting.name.clone(), setting);
    }

    /// What takes a transaction from these to others.
    pub fn changes_to(&self, other: &Self) -> Vec<Piece> {
        if Arc::ptr_eq(&self.0, &other.0) {
            return Vec::new();
        }
        let change = |name: &String| {
            let reset =
                Piece { sql: format!("SET LOCAL {name} TO DEFAULT"), data: None, line: None };
            other.0.get(name).map_or(reset, Setting::piece)
        };
        let names = BTreeSet::from_iter(self.0.keys().chain(other.0.keys()));
        names.into_iter().filter(|name| !self.agree_on(name, other)).map(change).collect()
    }

    fn agree_on(&self, name: &str, other: &Self) -> bool {
        self.0.get(name).map(|it| &it.local) == other.0.get(name).map(|it| &it.local)
    }

    pub fn has_path_of(&self, other: &Self) -> bool {
        self.agree_on(SEARCH_PATH, other)
    }

    /// Where a bare name is, if the search path leaves no choice.
    pub fn only_schema(&self) -> Option<&str> {
        let [schema] = &self.0.get(SEARCH_PATH)?.schemas[..] else { return None };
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
