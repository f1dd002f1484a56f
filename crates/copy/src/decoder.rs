//! The bytes of `COPY ... FROM` to rows.

use daybook_value::{Column, Context, Result, SqlError, SqlState, Type, Value, binary, text};

use super::BINARY_SIGNATURE;
use super::escapes::read_escape;
use super::options::{CopyOptions, Format, Header};

pub struct Decoder<'a> {
    rest: &'a [u8],
    /// Whether more data follows this decoder's.
    is_followed: bool,
    /// Whether lines end in a carriage return alone, once one has ended.
    ends_in_return: Option<bool>,
    options: &'a CopyOptions,
    columns: &'a [Column],
    context: &'a Context,
    never_null: Vec<bool>,
    null_if_quoted: Vec<bool>,
    /// The line, or the binary row, that is being read or was read last. Counted from 1.
    line: u64,
    /// The column whose value was refused.
    refused_column: Option<usize>,
    /// The current field, if it had to be unquoted or unescaped.
    unescaped: Vec<u8>,
}

/// One field of a text or CSV line.
struct Field<'a> {
    /// As written.
    raw: &'a [u8],
    /// Its value is in `Decoder::unescaped`, not in `raw`.
    is_escaped: bool,
    ends_line: bool,
}

impl<'a> Decoder<'a> {
    pub fn new(
        data: &'a [u8],
        options: &'a CopyOptions,
        columns: &'a [Column],
        context: &'a Context,
    ) -> Result<Self> {
        Ok(Self {
            rest: data,
            is_followed: false,
            ends_in_return: None,
            options,
            columns,
            context,
            never_null: options.force_not_null.among(columns)?,
            null_if_quoted: options.force_null.among(columns)?,
            line: 0,
            refused_column: None,
            unescaped: Vec::new(),
        })
    }

    /// Decoders for consecutive pieces of at least `piece_bytes`, cut between rows.
    pub fn in_pieces(
        mut data: &'a [u8],
        piece_bytes: usize,
        options: &'a CopyOptions,
        columns: &'a [Column],
        context: &'a Context,
    ) -> Result<Vec<Self>> {
        let mut decoders = Vec::new();
        while decoders.is_empty() || !data.is_empty() {
            let piece;
            (piece, data) =
                data.split_at(row_end(data, piece_bytes, options).unwrap_or(data.len()));
            decoders.push(Self {
                is_followed: !data.is_empty(),
                // Pieces are cut at line feeds.
                ends_in_return: (!decoders.is_empty()).then_some(false),
                ..Self::new(piece, options, columns, context)?
            });
        }
        Ok(decoders)
    }

    /// Where the decoder stands, for the context of an error.
    pub fn place(&self) -> String {
        let column = self.refused_column.map(|place| &self.columns[place].name);
        let column = column.map_or(String::new(), |name| format!(", column {name}"));
        format!("line {}{column}", self.line)
    }

    pub fn read_header(&mut self) -> Result<()> {
        if self.options.format == Format::Binary {
            return self.read_binary_header();
        }
        if self.options.header == Header::Absent || self.rest.is_empty() {
            return Ok(());
        }
        self.line += 1;
        let mut names = Vec::new();
        loop {
            let field = self.field()?;
            if self.options.header == Header::Match && names.len() <= self.columns.len() {
                names.push(String::from_utf8_lossy(self.content(&field)).into_owned());
            }
            if field.ends_line {
                break;
            }
        }
        let expected = self.columns.iter().map(|column| &column.name);
        if self.options.header == Header::Match && !names.iter().eq(expected.clone()) {
            let expected: Vec<_> = expected.collect();
            return Err(malformed(format!("the header line has {names:?}, not {expected:?}")));
        }
        Ok(())
    }

    pub fn next_row(&mut self) -> Result<Option<Vec<Value>>> {
        if self.rest.is_empty() {
            return Ok(None);
        }
        self.line += 1;
        if self.options.format == Format::Binary {
            return self.binary_row();
        }
        if let Some(after) = self.rest.strip_prefix(b"\\.")
            && matches!(after, [] | [b'\n' | b'\r', ..])
        {
            return self.end(after.trim_ascii());
        }
        let mut row = Vec::with_capacity(self.columns.len());
        loop {
            let field = self.field()?;
            if row.len() == self.columns.len() {
                return Err(malformed("extra data after last expected column"));
            }
            let value = self.value(&field, row.len());
            row.push(value.inspect_err(|_| self.refused_column = Some(row.len()))?);
            if field.ends_line {
                break;
            }
        }
        match self.columns.get(row.len()) {
            Some(column) => Err(malformed(format!("missing data for column \"{}\"", column.name))),
            None => Ok(Some(row)),
        }
    }

    /// PostgreSQL drops whatever follows the marker. Here, that would lose records in silence.
    fn end(&mut self, after_marker: &[u8]) -> Result<Option<Vec<Value>>> {
        self.rest = &[];
        match after_marker {
            [] if !self.is_followed => Ok(None),
            _ => Err(malformed("there is data after the end-of-data marker")),
        }
    }

    fn value(&self, field: &Field<'_>, place: usize) -> Result<Value> {
        let (null, content) = (self.options.null.as_bytes(), self.content(field));
        let is_null = match field.raw == null {
            true => !self.never_null[place],
            false => self.null_if_quoted[place] && content == null,
        };
        if is_null {
            return Ok(Value::Null);
        }
        text::parse(self.columns[place].ty, text::utf8(content)?, self.context)
    }

    fn content<'b>(&'b self, field: &Field<'b>) -> &'b [u8] {
        if field.is_escaped { &self.unescaped } else { field.raw }
    }

    fn field(&mut self) -> Result<Field<'a>> {
        let (data, delimiter) = (self.rest, self.options.delimiter);
        let is_csv = self.options.format == Format::Csv;
        let special = if is_csv { self.options.quote } else { b'\\' };
        let is_stop = |&byte: &u8| [delimiter, special, b'\n', b'\r'].contains(&byte);
        let (mut end, mut is_escaped) = (0, false);
        self.unescaped.clear();
        loop {
            let plain = end;
            end += data[end..].iter().position(is_stop).unwrap_or(data.len() - end);
            let is_special = data.get(end) == Some(&special);
            is_escaped |= is_special;
            if is_escaped {
                self.unescaped.extend_from_slice(&data[plain..end]);
            }
            if !is_special {
                break;
            }
            let after = &data[end + 1..];
            end += 1 + if is_csv { self.unquote(after)? } else { self.unescape(after)? };
        }
        let (separator, ends_line) = match data[end..] {
            [] => (0, true),
            [b'\r', b'\n', ..] => (2, true),
            [b'\r' | b'\n', ..] => (1, true),
            _ => (1, false),
        };
        let is_return = data[end..end + separator] == *b"\r";
        if ends_line && separator > 0 && *self.ends_in_return.get_or_insert(is_return) != is_return
        {
            return Err(malformed("a line ends in another way than the first").with_hint(
                "Within a value, write \\r or \\n, or in CSV, put the value in quotes.",
            ));
        }
        self.rest = &data[end + separator..];
        Ok(Field { raw: &data[..end], is_escaped, ends_line })
    }

    /// Reads what follows an opening quote. Returns its length, with the closing quote.
    fn unquote(&mut self, data: &[u8]) -> Result<usize> {
        let CopyOptions { quote, escape, .. } = *self.options;
        let mut at = 0;
        loop {
            let plain = memchr::memchr2(quote, escape, &data[at..])
                .ok_or_else(|| malformed("unterminated CSV quoted field"))?;
            self.unescaped.extend_from_slice(&data[at..at + plain]);
            at += plain + 1;
            match data[at - 1..] {
                [first, second, ..] if first == escape && (second == quote || second == escape) => {
                    self.unescaped.push(second);
                    at += 1;
                }
                [first, ..] if first != quote => self.unescaped.push(first),
                _ => break,
            }
        }
        self.line += memchr::memchr_iter(b'\n', &data[..at]).count() as u64;
        Ok(at)
    }

    /// Reads what follows a backslash, and returns its length.
    fn unescape(&mut self, data: &[u8]) -> Result<usize> {
        let (byte, length) = read_escape(data)?;
        self.unescaped.push(byte);
        Ok(length)
    }

    fn read_binary_header(&mut self) -> Result<()> {
        let unknown = || malformed("COPY file signature not recognized");
        self.rest = self.rest.strip_prefix(BINARY_SIGNATURE).ok_or_else(unknown)?;
        // The upper half of the flags marks changes of format that a reader must understand.
        if take_i32(&mut self.rest)? >> 16 != 0 {
            return Err(malformed("unrecognized critical flags in COPY file header"));
        }
        let extension = take_i32(&mut self.rest)?;
        take(&mut self.rest, extension as usize).map(drop)
    }

    fn binary_row(&mut self) -> Result<Option<Vec<Value>>> {
        let count = take(&mut self.rest, 2)?;
        let (count, expected) = (i16::from_be_bytes([count[0], count[1]]), self.columns.len());
        if count == -1 {
            return self.end(self.rest);
        }
        if count as usize != expected {
            return Err(malformed(format!("row field count is {count}, expected {expected}")));
        }
        let field = |(place, column): (usize, &Column)| {
            take_binary_field(&mut self.rest, column.ty)
                .inspect_err(|_| self.refused_column = Some(place))
        };
        self.columns.iter().enumerate().map(field).collect::<Result<_>>().map(Some)
    }
}

/// A place past `least` where a row ends, if one can be found without reading the rows before it.
/// `data` starts with a row, and `least` is not zero.
fn row_end(data: &[u8], least: usize, options: &CopyOptions) -> Option<usize> {
    let mut breaks = memchr::memchr_iter(b'\n', data.get(least..)?).map(|at| least + at);
    let (mut counted, mut quotes) = (0, 0);
    let is_outside_quotes = |&at: &usize| {
        quotes += memchr::memchr_iter(options.quote, &data[counted..at]).count();
        counted = at;
        quotes % 2 == 0
    };
    let found = match options.format {
        Format::Text => breaks.find(|&at| data[at - 1] != b'\\'),
        Format::Csv if options.escape == options.quote => breaks.find(is_outside_quotes),
        Format::Csv | Format::Binary => None,
    };
    found.map(|at| at + 1)
}

/// Reads what [`binary::write_field`] wrote.
pub fn take_binary_field(data: &mut &[u8], ty: Type) -> Result<Value> {
    match take_i32(data)? {
        -1 => Ok(Value::Null),
        length => binary::parse(ty, take(data, length as usize)?),
    }
}

fn take<'a>(data: &mut &'a [u8], length: usize) -> Result<&'a [u8]> {
    data.split_off(..length).ok_or_else(|| malformed("unexpected EOF in COPY data"))
}

fn take_i32(data: &mut &[u8]) -> Result<i32> {
    take(data, 4).map(|bytes| i32::from_be_bytes([bytes[0], bytes[1], bytes[2], bytes[3]]))
}

pub(super) fn malformed(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::BAD_COPY_FILE_FORMAT, message)
}
