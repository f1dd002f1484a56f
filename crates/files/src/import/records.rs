//! A file's bytes to records.
//!
//! Unlike a general CSV reader, this one keeps whether each field was quoted, which tells NULL
//! from empty text, and refuses a stray quote where one would guess. Spaces around a field, outside
//! its quotes, are padding, unless the file is in one of COPY's formats.

use std::fs::File;
use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use daybook_copy::{read_escape, text_escape};
use encoding_rs::{Decoder, DecoderResult};

use super::error::{ImportError, LineProblem};
use super::options::{Format, Options, Quotes};
use crate::{END_MARK, NULL_MARK};

const MAX_RECORD_BYTES: usize = 33 << 20;
const MAX_FIELDS: usize = 20_000;
const READ_BYTES: usize = 256 << 10;

#[derive(Clone, Debug, Default)]
pub struct Record {
    /// Where it starts, from 1.
    pub line: u64,
    text: String,
    fields: Vec<(Range<usize>, bool)>,
    /// How many separators have a space after them.
    spaced: usize,
    /// In COPY's formats, the places of the fields that were written with quotes or escapes.
    marked: Vec<usize>,
    has_foreign_escape: bool,
    /// Its line ends with a carriage return, alone or before a line feed.
    pub ends_in_return: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Field<'a> {
    pub text: &'a str,
    /// In COPY's formats, also one that would be NULL in a plain file, and is not there.
    pub is_quoted: bool,
}

impl Record {
    pub fn width(&self) -> usize {
        self.fields.len()
    }

    /// Past the last field, an empty one.
    pub fn field(&self, place: usize) -> Field<'_> {
        self.fields.get(place).map_or(Field::default(), |(span, is_quoted)| Field {
            text: &self.text[span.clone()],
            is_quoted: *is_quoted,
        })
    }

    pub fn fields(&self) -> impl Iterator<Item = Field<'_>> {
        (0..self.width()).map(|place| self.field(place))
    }

    /// In COPY's formats, whether a field was written with quotes or escapes.
    pub fn is_marked(&self, place: usize) -> bool {
        self.marked.binary_search(&place).is_ok()
    }

    /// Whether it has an escape that COPY reads, and never writes.
    pub fn has_foreign_escape(&self) -> bool {
        self.has_foreign_escape
    }

    /// The fields that have any text.
    pub fn filled(&self) -> impl Iterator<Item = &str> {
        self.fields().map(|field| field.text).filter(|text| !text.is_empty())
    }

    /// Whether it has separators only as a sentence does, each with a space after it.
    pub fn is_prose(&self) -> bool {
        self.spaced > 0 && self.spaced + 1 == self.width() && !self.fields().any(|it| it.is_quoted)
    }

    /// The fields that have a quotation mark, and are not quoted.
    pub fn stray_quotes(&self) -> impl Iterator<Item = &str> {
        let fields = self.fields().take(if self.text.contains('"') { usize::MAX } else { 0 });
        fields.filter(|field| !field.is_quoted && field.text.contains('"')).map(|field| field.text)
    }

    /// Whether a field that is not quoted ends as a quoted one does, and not as `say "hi"` does.
    pub fn has_closing_quote(&self) -> bool {
        let closes = |text: &str| {
            let Some(rest) = text.strip_suffix('"') else { return false };
            !rest.split_once('"').is_some_and(|(before, words)| {
                before.ends_with(' ')
                    && words.starts_with(char::is_alphanumeric)
                    && !words.contains('"')
            })
        };
        self.fields().any(|field| !field.is_quoted && closes(field.text))
    }

    /// Its width without the empty fields at its end.
    pub fn extent(&self) -> usize {
        self.fields.iter().rposition(|(span, _)| !span.is_empty()).map_or(0, |last| last + 1)
    }

    /// Reads the record that `input` starts with, and gives its length and its line breaks.
    /// `None` if more input is needed to tell.
    fn split(&mut self, input: &str, syntax: Syntax, is_all: bool) -> Split {
        let Syntax { separator, has_quotes, format, is_empty_text } = syntax;
        let bytes = input.as_bytes();
        let is_padding = |byte: u8| {
            format == Format::Plain && (byte == b' ' || (byte == b'\t' && separator != b'\t'))
        };
        let past_padding =
            |at: usize| at + bytes[at..].iter().take_while(|&&b| is_padding(b)).count();
        let (mut at, mut breaks) = (0, 1);
        self.text.clear();
        self.fields.clear();
        self.marked.clear();
        (self.spaced, self.has_foreign_escape) = (0, false);
        loop {
            at = past_padding(at);
            let (start, is_quoted) = (self.text.len(), has_quotes && bytes.get(at) == Some(&b'"'));
            let mut is_marked = is_quoted;
            if is_quoted {
                let Some(length) = self.unquote(&input[at + 1..]) else {
                    return if is_all { Err(LineProblem::UnclosedQuote) } else { Ok(None) };
                };
                breaks += line_breaks(&bytes[at..at + length]);
                at = past_padding(at + 1 + length);
            } else if format == Format::CopyText {
                let Some(length) = self.unescape(&input[at..], separator, is_all)? else {
                    return Ok(None);
                };
                is_marked = length != self.text.len() - start;
                breaks += line_breaks(&bytes[at..at + length]);
                at += length;
            } else {
                let length = memchr::memchr3(separator, b'\n', b'\r', &bytes[at..]);
                let end = length.map_or(bytes.len(), |length| at + length);
                let padding = bytes[at..end].iter().rev().take_while(|&&b| is_padding(b)).count();
                self.text.push_str(&input[at..end - padding]);
                at = end;
            }
            let is_literal = match &self.text[start..] {
                "" => is_empty_text,
                text => format == Format::CopyCsv && text == NULL_MARK,
            };
            if is_marked && format != Format::Plain {
                self.marked.push(self.width());
            }
            self.fields.push((start..self.text.len(), is_marked || is_literal));
            self.ends_in_return = bytes.get(at) == Some(&b'\r');
            match bytes[at..] {
                _ if self.width() > MAX_FIELDS => return Err(LineProblem::TooWide(MAX_FIELDS)),
                [byte, ..] if byte == separator => {
                    at += 1;
                    self.spaced += usize::from(bytes.get(at) == Some(&b' '));
                }
                [] | [b'\r'] if !is_all => return Ok(None),
                [] => return Ok(Some((at, breaks))),
                [b'\r', b'\n', ..] => return Ok(Some((at + 2, breaks))),
                [b'\r' | b'\n', ..] => return Ok(Some((at + 1, breaks))),
                _ => return Err(LineProblem::AfterQuote),
            }
        }
    }

    /// Takes a field of COPY's text format, and gives its length. `None` if more input is needed.
    fn unescape(
        &mut self,
        input: &str,
        separator: u8,
        is_all: bool,
    ) -> Result<Option<usize>, LineProblem> {
        let (bytes, mut end) = (input.as_bytes(), 0);
        while let Some(&byte) = bytes.get(end).filter(|it| ![separator, b'\n', b'\r'].contains(it))
        {
            end = bytes.len().min(end + if byte == b'\\' { 2 } else { 1 });
        }
        if end == bytes.len() && !is_all {
            return Ok(None);
        }
        let written = &input[..end];
        let is_line = self.fields.is_empty() && bytes.get(end) != Some(&separator);
        if !written.contains('\\') || written == NULL_MARK || (is_line && written == END_MARK) {
            self.text.push_str(written);
            return Ok(Some(end));
        }
        let (mut rest, mut value) = (written.as_bytes(), Vec::new());
        while let Some(at) = memchr::memchr(b'\\', rest) {
            let (byte, length) = read_escape(&rest[at + 1..])
                .map_err(|error| LineProblem::BadEscape(error.message.clone()))?;
            self.has_foreign_escape |= text_escape(byte, separator) != Some(rest[at + 1]);
            value.extend(rest[..at].iter().chain([&byte]));
            rest = &rest[at + 1 + length..];
        }
        value.extend(rest);
        let text = daybook_value::text::utf8(&value);
        self.text.push_str(text.map_err(|error| LineProblem::BadEscape(error.message.clone()))?);
        Ok(Some(end))
    }

    /// Takes what follows an opening quote, and gives its length with the closing quote.
    fn unquote(&mut self, input: &str) -> Option<usize> {
        let mut at = 0;
        loop {
            let quote = at + input[at..].find('"')?;
            self.text.push_str(&input[at..quote]);
            if !input[quote + 1..].starts_with('"') {
                return Some(quote + 1);
            }
            self.text.push('"');
            at = quote + 2;
        }
    }
}

#[derive(Clone, Copy)]
struct Syntax {
    separator: u8,
    has_quotes: bool,
    format: Format,
    /// An empty field is not NULL, since COPY was given another spelling for that.
    is_empty_text: bool,
}

impl Syntax {
    fn new(options: &Options, separator: u8) -> Self {
        let format = options.format.unwrap_or(Format::Plain);
        let has_null_word = match format {
            Format::Plain => false,
            Format::CopyText => true,
            Format::CopyCsv => !options.nulls.is_empty(),
        };
        Self {
            separator,
            has_quotes: format != Format::CopyText && options.quotes != Some(Quotes::None),
            format,
            is_empty_text: has_null_word && !options.nulls.iter().any(String::is_empty),
        }
    }
}

type Split = Result<Option<(usize, u64)>, LineProblem>;

fn line_breaks(bytes: &[u8]) -> u64 {
    let ends_line = |&at: &usize| !bytes[at..].starts_with(b"\r\n");
    memchr::memchr2_iter(b'\n', b'\r', bytes).filter(ends_line).count() as u64
}

pub enum Passed {
    Record,
    /// One that starts no well-formed record.
    Line {
        quotes: usize,
    },
    End,
}

/// One pass over a file.
pub struct Records<'a> {
    file: &'a File,
    /// How much of the file has been decoded.
    pub offset: u64,
    decoder: Decoder,
    syntax: Syntax,
    text: String,
    /// Invariant: `text[at..]` starts at the beginning of `line`.
    at: usize,
    line: u64,
    is_all: bool,
    /// Why nothing can follow `text`. It is raised once the records before it have been read.
    damage: Option<LineProblem>,
}

impl<'a> Records<'a> {
    /// A byte order mark overrides the encoding.
    pub fn new(file: &'a File, options: &Options, separator: u8) -> Self {
        let (decoder, text) = (options.encoding.new_decoder(), String::new());
        Self {
            file,
            offset: 0,
            decoder,
            syntax: Syntax::new(options, separator),
            text,
            at: 0,
            line: 1,
            is_all: false,
            damage: None,
        }
    }

    /// The line at which the next record starts.
    pub fn line(&self) -> u64 {
        self.line
    }

    /// False at the end of the file.
    pub fn next(&mut self, record: &mut Record) -> Result<bool, ImportError> {
        while !(self.is_all && self.at == self.text.len()) {
            let split = record.split(&self.text[self.at..], self.syntax, self.is_all);
            if let Some((length, breaks)) = split.map_err(|problem| problem.at(self.line))? {
                record.line = self.line;
                (self.at, self.line) = (self.at + length, self.line + breaks);
                return Ok(true);
            }
            self.read_more()?;
        }
        Ok(false)
    }

    /// Passes over the next record, or over one line if no well-formed record starts there.
    pub fn skip_record(&mut self, record: &mut Record) -> Result<Passed, ImportError> {
        match self.next(record) {
            Err(ImportError::Line {
                problem:
                    LineProblem::UnclosedQuote
                    | LineProblem::AfterQuote
                    | LineProblem::BadEscape(_)
                    | LineProblem::TooLong(_)
                    | LineProblem::TooWide(_),
                ..
            }) => Ok(self
                .skip_line()?
                .map_or(Passed::End, |line| Passed::Line { quotes: line.matches('"').count() })),
            read => Ok(if read? { Passed::Record } else { Passed::End }),
        }
    }

    /// Passes over one line, whatever quotes it has, and gives it.
    pub fn skip_line(&mut self) -> Result<Option<&str>, ImportError> {
        loop {
            let rest = &self.text[self.at..];
            let end = rest.find(['\n', '\r']);
            if self.is_all || end.is_some_and(|end| &rest[end..] != "\r") {
                let (start, end) = (self.at, end.unwrap_or(rest.len()));
                let ending = if rest[end..].starts_with("\r\n") { 2 } else { 1 };
                (self.at, self.line) = (start + rest.len().min(end + ending), self.line + 1);
                return Ok((self.at > start).then(|| &self.text[start..start + end]));
            }
            self.read_more()?;
        }
    }

    fn read_more(&mut self) -> Result<(), ImportError> {
        self.text.drain(..std::mem::take(&mut self.at));
        if let Some(damage) = self.damage.take() {
            return Err(damage.at(self.line + line_breaks(self.text.as_bytes())));
        }
        let old = self.text.len();
        if old > MAX_RECORD_BYTES {
            return Err(LineProblem::TooLong(MAX_RECORD_BYTES >> 20).at(self.line));
        }
        // A long record is split again after each read, so reads grow with it.
        let mut bytes = vec![0; old.min(MAX_RECORD_BYTES - old).max(READ_BYTES)];
        let count = loop {
            match self.file.read_at(&mut bytes, self.offset) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                read => break read?,
            }
        };
        self.offset += count as u64;
        let room = self.decoder.max_utf8_buffer_length_without_replacement(count);
        self.text.reserve(room.expect("a read is small"));
        let (outcome, _) = self.decoder.decode_to_string_without_replacement(
            &bytes[..count],
            &mut self.text,
            count == 0,
        );
        if outcome != DecoderResult::InputEmpty {
            self.damage = Some(LineProblem::Encoding(self.decoder.encoding().name()));
        }
        if let Some(nul) = self.text[old..].find('\0') {
            self.text.truncate(old + nul);
            self.damage = Some(LineProblem::Nul);
        }
        self.is_all = count == 0 && self.damage.is_none();
        Ok(())
    }
}
