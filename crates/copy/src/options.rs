//! The options of COPY, checked against each other.

use std::collections::BTreeMap;

use daybook_value::setting::{boolean, is_utf8};
use daybook_value::{Column, Result, SqlError, SqlState};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    In,
    Out,
}

#[derive(Clone, Debug)]
pub enum OptionValue {
    Text(String),
    Columns(Vec<String>),
    AllColumns,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Text,
    Csv,
    Binary,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Header {
    Absent,
    Present,
    /// Present, and must name the columns in order.
    Match,
}

#[derive(Clone, Debug)]
pub struct CopyOptions {
    pub format: Format,
    pub header: Header,
    pub delimiter: u8,
    pub quote: u8,
    pub escape: u8,
    pub null: String,
    pub force_quote: Chosen,
    pub force_not_null: Chosen,
    pub force_null: Chosen,
}

/// The columns that an option applies to.
#[derive(Clone, Debug)]
pub enum Chosen {
    Named(Vec<String>),
    All,
}

impl CopyOptions {
    /// Whether the output of `COPY ... TO` depends on this name of a column.
    pub fn uses_name(&self, name: &str) -> bool {
        let is_forced = |names: &[String]| names.iter().any(|it| it == name);
        self.header != Header::Absent
            || matches!(&self.force_quote, Chosen::Named(names) if is_forced(names))
    }
}

impl Chosen {
    /// For each column, whether it is chosen.
    pub fn among(&self, columns: &[Column]) -> Result<Vec<bool>> {
        let Self::Named(names) = self else { return Ok(vec![true; columns.len()]) };
        match names.iter().find(|&name| columns.iter().all(|column| column.name != *name)) {
            Some(name) => Err(SqlError::new(
                SqlState::INVALID_COLUMN_REFERENCE,
                format!("column \"{name}\" is not one of those copied"),
            )),
            None => Ok(columns.iter().map(|column| names.contains(&column.name)).collect()),
        }
    }
}

/// The options not yet taken. Any that are left over do not apply, and are refused.
struct Listed(BTreeMap<String, OptionValue>);

impl Listed {
    fn text(&mut self, name: &str) -> Result<Option<String>> {
        match self.0.remove(name) {
            Some(OptionValue::Text(text)) => Ok(Some(text)),
            Some(_) => Err(SqlError::syntax(format!("COPY option {name} takes one value"))),
            None => Ok(None),
        }
    }

    fn byte(&mut self, name: &str) -> Result<Option<u8>> {
        match self.text(name)?.as_deref().map(str::as_bytes) {
            Some(&[byte]) if !matches!(byte, b'\n' | b'\r') => Ok(Some(byte)),
            Some(_) => Err(SqlError::invalid_parameter(format!(
                "COPY {name} must be a single one-byte character, and not a line break"
            ))),
            None => Ok(None),
        }
    }

    fn columns(&mut self, name: &str) -> Result<Chosen> {
        match self.0.remove(name) {
            Some(OptionValue::Columns(names)) => Ok(Chosen::Named(names)),
            Some(OptionValue::AllColumns) => Ok(Chosen::All),
            Some(_) => Err(SqlError::syntax(format!("COPY option {name} takes a list of columns"))),
            None => Ok(Chosen::Named(Vec::new())),
        }
    }
}

impl CopyOptions {
    pub fn new(given: Vec<(String, OptionValue)>, direction: Direction) -> Result<Self> {
        let count = given.len();
        let mut listed = Listed(given.into_iter().collect());
        if listed.0.len() < count {
            return Err(SqlError::syntax("conflicting or redundant options"));
        }
        let mut options = Self::defaults(match listed.text("format")?.as_deref() {
            None | Some("text") => Format::Text,
            Some("csv") => Format::Csv,
            Some("binary") => Format::Binary,
            Some(other) => {
                let message = format!("COPY format \"{other}\" not recognized");
                return Err(SqlError::invalid_parameter(message));
            }
        });
        if let Some(encoding) = listed.text("encoding")?.filter(|name| !is_utf8(name)) {
            return Err(SqlError::unsupported(format!("the encoding {encoding}")));
        }
        // FREEZE asks that rows need no later vacuum, and none ever does.
        listed.text("freeze")?;
        if options.format != Format::Binary {
            options.take_line_options(&mut listed, direction)?;
        }
        if let Some(name) = listed.0.keys().next() {
            let what = format!("the COPY option {name}, in this format and direction,");
            return Err(SqlError::unsupported(what));
        }
        options.check()?;
        Ok(options)
    }

    fn defaults(format: Format) -> Self {
        let (delimiter, null) = if format == Format::Csv { (b',', "") } else { (b'\t', "\\N") };
        let none = || Chosen::Named(Vec::new());
        Self {
            format,
            header: Header::Absent,
            delimiter,
            quote: b'"',
            escape: b'"',
            null: null.into(),
            force_quote: none(),
            force_not_null: none(),
            force_null: none(),
        }
    }

    fn take_line_options(&mut self, listed: &mut Listed, direction: Direction) -> Result<()> {
        self.delimiter = listed.byte("delimiter")?.unwrap_or(self.delimiter);
        if let Some(null) = listed.text("null")? {
            self.null = null;
        }
        self.header = match listed.text("header")? {
            Some(header) if header == "match" && direction == Direction::In => Header::Match,
            Some(header) if boolean(&header)? => Header::Present,
            _ => Header::Absent,
        };
        if self.format == Format::Csv {
            self.quote = listed.byte("quote")?.unwrap_or(self.quote);
            self.escape = listed.byte("escape")?.unwrap_or(self.quote);
            if direction == Direction::In {
                self.force_not_null = listed.columns("force_not_null")?;
                self.force_null = listed.columns("force_null")?;
            } else {
                self.force_quote = listed.columns("force_quote")?;
            }
        }
        Ok(())
    }

    fn check(&self) -> Result<()> {
        let (is_csv, null) = (self.format == Format::Csv, self.null.as_bytes());
        let problem =
            if !is_csv && matches!(self.delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9') {
                "the delimiter would be read as part of an escape"
            } else if is_csv && self.delimiter == self.quote {
                "the delimiter and the quote must differ"
            } else if null.iter().any(|&byte| [self.delimiter, b'\n', b'\r'].contains(&byte)) {
                "the NULL string cannot hold the delimiter or a line break"
            } else if is_csv && null.contains(&self.quote) {
                "the NULL string cannot hold the quote"
            } else {
                return Ok(());
            };
        Err(SqlError::invalid_parameter(format!("invalid COPY options: {problem}")))
    }
}
