//! Reading the messages that clients send.

use daybook_session::CancelKey;
use daybook_value::{Result, SqlError, SqlState, text};

/// The first byte of each message after the login.
pub mod tag {
    pub const BIND: u8 = b'B';
    pub const CLOSE: u8 = b'C';
    pub const COPY_DATA: u8 = b'd';
    pub const COPY_DONE: u8 = b'c';
    pub const COPY_FAIL: u8 = b'f';
    pub const DESCRIBE: u8 = b'D';
    pub const EXECUTE: u8 = b'E';
    pub const FLUSH: u8 = b'H';
    pub const FUNCTION_CALL: u8 = b'F';
    pub const PARSE: u8 = b'P';
    pub const QUERY: u8 = b'Q';
    pub const SYNC: u8 = b'S';
    pub const TERMINATE: u8 = b'X';
}

pub fn violation(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::PROTOCOL_VIOLATION, message)
}

/// The rest of one message's body.
#[derive(Clone, Copy)]
pub struct Fields<'a>(&'a [u8]);

impl<'a> Fields<'a> {
    pub fn new(body: &'a [u8]) -> Self {
        Self(body)
    }

    pub fn take(&mut self, bytes: usize) -> Result<&'a [u8]> {
        self.0.split_off(..bytes).ok_or_else(too_short)
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let (array, rest) = self.0.split_first_chunk().ok_or_else(too_short)?;
        self.0 = rest;
        Ok(*array)
    }

    pub fn count(&mut self) -> Result<usize> {
        Ok(u16::from_be_bytes(self.array()?).into())
    }

    pub fn u32(&mut self) -> Result<u32> {
        self.array().map(u32::from_be_bytes)
    }

    pub fn i32(&mut self) -> Result<i32> {
        self.array().map(i32::from_be_bytes)
    }

    /// Text that ends in a zero byte.
    pub fn text(&mut self) -> Result<&'a str> {
        // Most portals have no name. A literal `""` has an address that is not mapped, and `memcmp`
        // is slow on such a one: see `journal/serving.md`.
        if let [0, rest @ ..] = self.0 {
            self.0 = rest;
            return Ok(&"\0"[..0]);
        }
        let end = memchr::memchr(0, self.0).ok_or_else(too_short)?;
        text::utf8(&self.take(end + 1)?[..end])
    }

    /// Bytes after their length, or NULL.
    pub fn sized(&mut self) -> Result<Option<&'a [u8]>> {
        match self.i32()? {
            -1 => Ok(None),
            length => self.take(length as usize).map(Some),
        }
    }

    /// What Describe or Close is about.
    pub fn target(&mut self) -> Result<Target<'a>> {
        match self.array()? {
            [b'S'] => self.text().map(Target::Statement),
            [b'P'] => self.text().map(Target::Portal),
            _ => Err(violation("a message names neither a statement nor a portal")),
        }
    }

    pub fn formats(&mut self) -> Result<Formats> {
        let count = self.count()?;
        let mut format = || match self.count()? {
            0 => Ok(Format::Text),
            1 => Ok(Format::Binary),
            code => Err(SqlError::invalid_parameter(format!("unsupported format code: {code}"))),
        };
        if count == 0 {
            return Ok(Formats::TEXT);
        }
        // Drivers list one format for each value, and nearly always the same one.
        let (first, mut each) = (format()?, Vec::new());
        for place in 1..count {
            let next = format()?;
            if next != first || !each.is_empty() {
                each.resize(place, first);
                each.push(next);
            }
        }
        Ok(Formats { first, listed: count, each })
    }

    pub fn rest(self) -> &'a [u8] {
        self.0
    }

    pub fn end(self) -> Result<()> {
        if self.0.is_empty() { Ok(()) } else { Err(violation("a message has bytes left over")) }
    }
}

fn too_short() -> SqlError {
    violation("a message ends too early")
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Target<'a> {
    Statement(&'a str),
    Portal(&'a str),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Text = 0,
    Binary = 1,
}

/// The formats of a statement's parameters, or of its result's columns.
#[derive(Clone, Debug)]
pub struct Formats {
    first: Format,
    listed: usize,
    /// Empty if all are the same as `first`.
    each: Vec<Format>,
}

impl Formats {
    pub const TEXT: Self = Self { first: Format::Text, listed: 0, each: Vec::new() };

    pub fn of(&self, place: usize) -> Format {
        self.each.get(place).copied().unwrap_or(self.first)
    }

    pub fn check_count(&self, values: usize, what: &str) -> Result<()> {
        if self.listed <= 1 || self.listed == values {
            return Ok(());
        }
        Err(violation(format!("bind message has {} formats for {values} {what}", self.listed)))
    }
}

/// A message that opens a connection. These have no tag.
pub enum Opening {
    AskTls,
    AskGss,
    Cancel(CancelKey),
    Startup(Startup),
}

pub struct Startup {
    pub role: String,
    /// Empty if it names none.
    pub database: String,
    pub settings: Vec<(String, String)>,
    /// Requests for protocol extensions, of which none is known.
    pub unknown_options: Vec<String>,
    /// The client asked for a minor version above 3.0.
    pub is_newer: bool,
}

impl Opening {
    pub fn decode(body: &[u8]) -> Result<Self> {
        let mut fields = Fields::new(body);
        match (fields.count()?, fields.count()?) {
            (1234, 5678) => {
                Ok(Self::Cancel(CancelKey { session: fields.u32()?, secret: fields.u32()? }))
            }
            (1234, 5679) => Ok(Self::AskTls),
            (1234, 5680) => Ok(Self::AskGss),
            (3, minor) => Startup::decode(fields, minor > 0).map(Self::Startup),
            (major, minor) => Err(SqlError::unsupported(format!("protocol {major}.{minor}"))),
        }
    }
}

impl Startup {
    fn decode(mut fields: Fields<'_>, is_newer: bool) -> Result<Self> {
        let (mut role, mut settings, mut unknown_options) = (None, Vec::new(), Vec::new());
        let mut database = String::new();
        loop {
            let name = fields.text()?;
            if name.is_empty() {
                break;
            }
            match (name, fields.text()?) {
                ("user", value) => role = Some(value.to_owned()),
                ("database", value) => database = value.to_owned(),
                ("replication", "false" | "off" | "no" | "0") => {}
                ("replication", _) => return Err(SqlError::unsupported("streaming replication")),
                // Settings that are named directly win, so these go first.
                ("options", value) => drop(settings.splice(..0, command_line_settings(value)?)),
                _ if name.starts_with("_pq_.") => unknown_options.push(name.to_owned()),
                (_, value) => settings.push((name.to_owned(), value.to_owned())),
            }
        }
        let role = role.filter(|role| !role.is_empty()).ok_or_else(|| {
            let code = SqlState::INVALID_AUTHORIZATION_SPECIFICATION;
            SqlError::new(code, "the startup message names no user")
        })?;
        Ok(Self { role, database, settings, unknown_options, is_newer })
    }
}

/// Reads `-c name=value` and `--name=value`, in which a backslash protects the next character.
fn command_line_settings(options: &str) -> Result<Vec<(String, String)>> {
    let mut words = vec![String::new()];
    let mut characters = options.chars();
    while let Some(character) = characters.next() {
        let word = words.last_mut().expect("there is always a word");
        match character {
            '\\' => word.extend(characters.next()),
            _ if character.is_whitespace() => words.push(String::new()),
            _ => word.push(character),
        }
    }
    let mut words = words.iter().map(String::as_str).filter(|word| !word.is_empty());
    let mut settings = Vec::new();
    while let Some(word) = words.next() {
        let setting = match word {
            "-c" => words.next(),
            _ => word.strip_prefix("--").or(word.strip_prefix("-c")),
        };
        let (name, value) = setting
            .and_then(|setting| setting.split_once('='))
            .ok_or_else(|| SqlError::syntax(format!("invalid connection option \"{word}\"")))?;
        settings.push((name.replace('-', "_"), value.to_owned()));
    }
    Ok(settings)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connection_options_come_in_three_spellings() {
        let settings = command_line_settings(r"-c a=1  -cb=x\ y --wait-limit=2s").unwrap();
        let settings: Vec<_> = settings.iter().map(|(name, value)| (&**name, &**value)).collect();
        assert_eq!(settings, [("a", "1"), ("b", "x y"), ("wait_limit", "2s")]);
        assert!(command_line_settings("-c").is_err());
        assert!(command_line_settings("-x a=1").is_err());
    }

    #[test]
    fn mixed_formats_keep_their_places() {
        let formats = Fields::new(&[0, 4, 0, 1, 0, 1, 0, 0, 0, 1]).formats().unwrap();
        let read: Vec<_> = (0..4).map(|place| formats.of(place)).collect();
        assert_eq!(read, [Format::Binary, Format::Binary, Format::Text, Format::Binary]);
        assert!(formats.check_count(3, "columns").is_err());
    }
}
