//! A file's bytes to records.
//!
//! Unlike a general CSV reader, this one keeps whether each field was quoted, which tells NULL
//! from empty text, and refuses a stray quote where one would guess. Spaces around a field, outside
//! its quotes, are padding.

use std::fs::File;
use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use encoding_rs::{Decoder, DecoderResult};

use super::error::{ImportError, LineProblem};
use super::options::{Options, Quotes};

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
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Field<'a> {
    pub text: &'a str,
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
        let Syntax { separator, has_quotes } = syntax;
        let bytes = input.as_bytes();
        let is_padding = |byte: u8| byte == b' ' || (byte == b'\t' && separator != b'\t');
        let past_padding =
            |at: usize| at + bytes[at..].iter().take_while(|&&b| is_padding(b)).count();
        let (mut at, mut breaks) = (0, 1);
        self.text.clear();
        self.fields.clear();
        self.spaced = 0;
        loop {
            at = past_padding(at);
            let (start, is_quoted) = (self.text.len(), has_quotes && bytes.get(at) == Some(&b'"'));
            if is_quoted {
                let Some(length) = self.unquote(&input[at + 1..]) else {
                    return if is_all { Err(LineProblem::UnclosedQuote) } else { Ok(None) };
                };
                breaks += line_breaks(&bytes[at..at + length]);
                at = past_padding(at + 1 + length);
            } else {
                let length = memchr::memchr3(separator, b'\n', b'\r', &bytes[at..]);
                let end = length.map_or(bytes.len(), |length| at + length);
                self.text.push_str(input[at..end].trim_end_matches([' ', '\t']));
                at = end;
            }
            self.fields.push((start..self.text.len(), is_quoted));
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
            syntax: Syntax { separator, has_quotes: options.quotes != Some(Quotes::None) },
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
