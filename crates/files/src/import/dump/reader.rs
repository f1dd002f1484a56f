//! Cuts a plain dump into statements and rows.

use std::fs::File;
use std::io::{BufRead, BufReader, Seek};
use std::sync::Arc;

use super::settings::{Setting, Settings, is_setting, sets_constraints};
use crate::END_MARK;
use crate::import::error::{DumpProblem, ImportError};

const OPENING: &[u8] = b"--\n-- PostgreSQL database dump\n";
const WINDOWS_OPENING: &[u8] = b"--\r\n-- PostgreSQL database dump\r\n";
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
const CLOSING: &[u8] = b"-- PostgreSQL database dump complete\n";
/// Statements whose quotations are not values.
const PROSE: [&str; 3] = ["COMMENT ON ", "CREATE FUNCTION ", "CREATE PROCEDURE "];
/// Twice the most that a row can store, since a `bytea` is written in hex.
const MAX_ITEM_BYTES: u64 = 33 << 20;
const CONTROL_WORDS: [&str; 10] = [
    "ABORT",
    "BEGIN",
    "COMMIT",
    "DISCARD",
    "END",
    "PREPARE",
    "RELEASE",
    "ROLLBACK",
    "SAVEPOINT",
    "START",
];

#[derive(Clone, PartialEq, Eq)]
pub enum Kind {
    /// It goes into the first transaction.
    Schema,
    /// It changes the session from its line on.
    Setting,
    Insert,
    /// A row for this `COPY`.
    Row(Arc<str>),
    Other,
}

#[derive(Clone)]
pub struct Item {
    pub kind: Kind,
    /// Where it starts.
    pub line: u64,
    /// With its line break.
    pub text: String,
    /// Those in force once its line has been read.
    pub settings: Settings,
}

pub struct Reader {
    file: BufReader<File>,
    line: u64,
    pub offset: u64,
    copy: Option<Arc<str>>,
    settings: Settings,
    has_closed: bool,
    /// Each line has gained a carriage return, as when pg_dump writes on Windows.
    has_returns: bool,
}

impl Reader {
    pub fn new(file: &File) -> Result<Self, ImportError> {
        let mut file = BufReader::with_capacity(1 << 20, file.try_clone()?);
        file.rewind()?;
        let mark =
            if file.fill_buf()?.starts_with(BYTE_ORDER_MARK) { BYTE_ORDER_MARK.len() } else { 0 };
        file.consume(mark);
        let has_returns = file.fill_buf()?.starts_with(WINDOWS_OPENING);
        if !has_returns && !file.fill_buf()?.starts_with(OPENING) {
            return Err(DumpProblem::NotPlain.into());
        }
        Ok(Self {
            file,
            line: 0,
            offset: mark as u64,
            copy: None,
            settings: Settings::default(),
            has_closed: false,
            has_returns,
        })
    }

    pub fn next(&mut self) -> Result<Option<Item>, ImportError> {
        loop {
            let mut text = String::new();
            if !self.read_line(&mut text)? {
                return if self.has_closed { Ok(None) } else { Err(DumpProblem::CutShort.into()) };
            }
            let line = self.line;
            if let Some(copy) = &self.copy {
                if text.strip_suffix('\n') != Some(END_MARK) {
                    return Ok(Some(Item {
                        kind: Kind::Row(Arc::clone(copy)),
                        line,
                        text,
                        settings: self.settings.clone(),
                    }));
                }
                self.copy = None;
            } else if text.starts_with("--") || text.trim().is_empty() {
                self.has_closed |= text.as_bytes() == CLOSING;
            } else if let Some(command) = text.strip_prefix('\\') {
                // These two only stop psql from obeying others.
                if !command.starts_with("restrict ") && !command.starts_with("unrestrict ") {
                    return Err(DumpProblem::Command(line).into());
                }
            } else {
                self.has_closed = false;
                self.read_statement(&mut text)?;
                if ["BEGIN;\n", "COMMIT;\n"].contains(&text.as_str()) {
                    // From `pg_restore --single-transaction`. The import has its own.
                    continue;
                }
                if may_control_import(&text) {
                    return Err(DumpProblem::Control(line).into());
                }
                let starts = |words| text.starts_with(words);
                let kind = match () {
                    () if starts("COPY ") && text.ends_with(" FROM stdin;\n") => {
                        self.copy = Some(text.trim_end_matches([';', '\n']).into());
                        continue;
                    }
                    () if sets_constraints(&text) => continue,
                    () if is_setting(&text) => {
                        self.settings
                            .apply(Setting::read(&text, line).ok_or(DumpProblem::Setting(line))?);
                        Kind::Setting
                    }
                    () if starts("INSERT ") => Kind::Insert,
                    () => Kind::Other,
                };
                return Ok(Some(Item { kind, line, text, settings: self.settings.clone() }));
            }
        }
    }

    /// Reads on until a line ends in a semicolon that is outside all quotes.
    fn read_statement(&mut self, text: &mut String) -> Result<(), ImportError> {
        let (mut opener, mut scanned) = (None, 0);
        loop {
            opener = quote_left_open(&text[scanned..], opener);
            if opener.is_none() && text.ends_with(";\n") {
                return Ok(());
            }
            // Some converters leave a value's own CR LF as it is. A row of a `COPY` escapes both.
            if self.has_returns && opener.is_some() && !PROSE.iter().any(|it| text.starts_with(it))
            {
                return Err(DumpProblem::LineEnd(self.line).into());
            }
            scanned = text.len();
            if !self.read_line(text)? {
                return Err(DumpProblem::CutShort.into());
            }
        }
    }

    fn read_line(&mut self, text: &mut String) -> Result<bool, ImportError> {
        let (mut bytes, room) = (Vec::new(), MAX_ITEM_BYTES.saturating_sub(text.len() as u64));
        let count = std::io::Read::take(&mut self.file, room).read_until(b'\n', &mut bytes)?;
        (self.line, self.offset) = (self.line + 1, self.offset + count as u64);
        if count as u64 == room {
            return Err(DumpProblem::TooLong(self.line, MAX_ITEM_BYTES >> 20).into());
        }
        if self.has_returns && bytes.ends_with(b"\r\n") {
            bytes.remove(count - 2);
        }
        text.push_str(str::from_utf8(&bytes).map_err(|_| DumpProblem::Encoding(self.line))?);
        Ok(count > 0)
    }
}

/// Only one statement runs at a time, so its first word tells whether it can end a transaction.
fn may_control_import(statement: &str) -> bool {
    let statement = statement.trim_start();
    let word = statement.split(|c: char| !c.is_ascii_alphabetic()).next().unwrap_or_default();
    let word = word.to_ascii_uppercase();
    word.is_empty()
        || CONTROL_WORDS.contains(&word.as_str())
        || is_setting(statement) && statement.to_ascii_lowercase().contains("daybook.")
}

impl Item {
    /// Its table's name, as pg_dump spells it.
    fn written_name(&self) -> Option<&str> {
        let statement: &str = if let Kind::Row(copy) = &self.kind { copy } else { &self.text };
        let verbs = ["COPY ", "INSERT INTO ", "CREATE TABLE ", "ALTER TABLE ONLY "];
        let rest = verbs.iter().find_map(|verb| statement.strip_prefix(verb))?;
        let mut is_quoted = false;
        let is_end = |c: char| {
            is_quoted ^= c == '"';
            !is_quoted && (c.is_whitespace() || c == '(')
        };
        rest.split(is_end).next()
    }

    /// The table that it fills, makes or alters, with the schema that its search path gives that.
    pub fn subject(&self) -> Option<String> {
        let name = self.written_name()?;
        match self.settings.only_schema().filter(|_| self.has_bare_name()) {
            Some(schema) => crate::table_name(&format!("{schema}.{name}")).ok(),
            None => crate::table_name(name).ok(),
        }
    }

    pub fn has_bare_name(&self) -> bool {
        self.written_name().is_some_and(|name| crate::parts_of(name).count() == 1)
    }

    /// Whether the two may be in one part.
    pub fn is_like(&self, other: &Self) -> bool {
        self.kind == other.kind && self.settings.changes_to(&other.settings).is_empty()
    }

    /// An `INSERT` has several if the dump was made with `--rows-per-insert`.
    pub fn rows(&self) -> u64 {
        let (mut rows, mut depth, mut quote) = (1, 0_i64, None);
        for byte in self.text.bytes().take_while(|_| self.kind == Kind::Insert) {
            match (quote, byte) {
                (Some(mark), _) => quote = quote.filter(|_| byte != mark),
                (None, b'\'' | b'"') => quote = Some(byte),
                (None, b'(') => depth += 1,
                (None, b')') => depth -= 1,
                (None, b',') if depth == 0 => rows += 1,
                (None, _) => {}
            }
        }
        rows
    }

    /// Whether it passes over the rows that its table has.
    pub fn may_meet_itself(&self) -> bool {
        self.kind == Kind::Insert && self.text.ends_with(" ON CONFLICT DO NOTHING;\n")
    }

    /// The table that it has rows for.
    pub fn table(&self) -> Option<String> {
        match &self.kind {
            Kind::Row(_) | Kind::Insert => self.subject(),
            Kind::Schema | Kind::Setting | Kind::Other => None,
        }
    }
}

/// What opened the quotation that is open at the end of `line`, given that for its start.
fn quote_left_open(mut line: &str, mut opener: Option<String>) -> Option<String> {
    let is_in_word = |c: char| c.is_ascii_alphanumeric() || c == '_' || !c.is_ascii();
    loop {
        if let Some(mark) = opener.take() {
            let Some(rest) = after_quotation(line, &mark) else { return Some(mark) };
            line = rest;
        }
        line = &line[line.find(|c| is_in_word(c) || "'\"$".contains(c))?..];
        let length = match line.as_bytes() {
            [b'\'' | b'"', ..] => 1,
            [b'E' | b'e', b'\'', ..] => 2,
            [b'$', ..]
                if let Some(rest) = line[1..].trim_start_matches(is_in_word).strip_prefix('$') =>
            {
                line.len() - rest.len()
            }
            _ => {
                line = line.trim_start_matches(|c| is_in_word(c) || c == '$');
                continue;
            }
        };
        (opener, line) = (Some(line[..length].to_owned()), &line[length..]);
    }
}

/// Where a backslash is no escape, a doubled quote may as well close and open again.
fn after_quotation<'a>(line: &'a str, opener: &str) -> Option<&'a str> {
    if !opener.eq_ignore_ascii_case("E'") {
        return Some(line.split_once(opener)?.1);
    }
    let mut rest = line.chars();
    loop {
        match rest.next()? {
            '\'' if !rest.as_str().starts_with('\'') => return Some(rest.as_str()),
            '\'' | '\\' => _ = rest.next(),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::quote_left_open;

    #[test]
    fn quotations_run_on_over_lines() {
        for (line, before, after) in [
            ("a 'it''s' \"b'\" $1;", None, None),
            ("a 'it''s;", None, Some("'")),
            (r"E'a''b\'c\\' date'\' a$b$ $q1$'$q1$;", None, None),
            (r"e'it\'s;", None, Some("e'")),
            ("AS $_$ 'x $$;", None, Some("$_$")),
            ("$$ $_$ \"", Some("$_$"), Some("\"")),
        ] {
            assert_eq!(quote_left_open(line, before.map(Into::into)).as_deref(), after, "{line}");
        }
    }
}
