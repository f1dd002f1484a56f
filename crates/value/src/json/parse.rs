//! Reading JSON. It is done here because numbers must keep every digit, trailing zeros included.

use std::str::FromStr;

use super::{Json, MAX_DEPTH, too_deep};
use crate::value::check_size;
use crate::{Result, SqlError, SqlState, Text};

impl FromStr for Json {
    type Err = SqlError;

    fn from_str(text: &str) -> Result<Self> {
        Parser { rest: text, bytes: 0, is_stored: false }.document()
    }
}

impl Json {
    /// Reads what has been saved, which no limit on input may keep from being read.
    pub(crate) fn parse_stored(text: &str) -> Result<Self> {
        Parser { rest: text, bytes: 0, is_stored: true }.document()
    }

    /// One member of an object, or one element of an array, as a `json` document spells it. Of members
    /// with the same key the last counts, and a negative index counts from the end.
    pub(crate) fn spelt_part<'a>(
        text: &'a str,
        key: Option<&str>,
        index: Option<i64>,
    ) -> Result<Option<&'a str>> {
        let mut parser = Parser { rest: text, bytes: 0, is_stored: true };
        Ok(match (parser.peek(), key, index) {
            (Some(b'{'), Some(key), _) => {
                let members = parser.list("}", |parser| {
                    let is_wanted = parser.string()? == key;
                    parser.expect(":")?;
                    Ok(Some(parser.spelling()?).filter(|_| is_wanted))
                })?;
                members.into_iter().flatten().next_back()
            }
            (Some(b'['), _, Some(index)) => {
                let items = parser.list("]", Parser::spelling)?;
                let place = if index < 0 { index + items.len() as i64 } else { index };
                usize::try_from(place).ok().and_then(|place| items.get(place).copied())
            }
            _ => None,
        })
    }
}

/// Functions that build `json` could put two levels around the deepest input.
const MAX_STORED_DEPTH: usize = MAX_DEPTH + 50;

struct Parser<'a> {
    rest: &'a str,
    /// Counts what short input can inflate: the tree's nodes, and numbers such as `1e100000`.
    bytes: usize,
    is_stored: bool,
}

impl<'a> Parser<'a> {
    /// Passes over the next value, and gives its text.
    fn spelling(&mut self) -> Result<&'a str> {
        self.peek();
        let start = self.rest;
        self.value(1).map(|_| &start[..start.len() - self.rest.len()])
    }

    fn document(mut self) -> Result<Json> {
        let json = self.value(0)?;
        if self.peek().is_some() { Err(self.unexpected()) } else { Ok(json) }
    }

    fn unexpected(&self) -> SqlError {
        let detail = match self.rest.chars().take(20).collect::<String>() {
            start if start.is_empty() => "The input string ended unexpectedly.".to_owned(),
            start => format!("The input is invalid at \"{start}\"."),
        };
        SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json")
            .with_detail(detail)
    }

    fn peek(&mut self) -> Option<u8> {
        self.rest = self.rest.trim_start_matches([' ', '\t', '\n', '\r']);
        self.rest.bytes().next()
    }

    fn eat(&mut self, token: &str) -> bool {
        self.rest.strip_prefix(token).map(|rest| self.rest = rest).is_some()
    }

    /// Like `eat`, after any white space.
    fn eat_mark(&mut self, mark: &str) -> bool {
        self.peek();
        self.eat(mark)
    }

    fn expect(&mut self, mark: &str) -> Result<()> {
        if self.eat_mark(mark) { Ok(()) } else { Err(self.unexpected()) }
    }

    fn value(&mut self, depth: usize) -> Result<Json> {
        self.bytes += size_of::<Json>();
        check_size(if self.is_stored { 0 } else { self.bytes })?;
        let deepest = if self.is_stored { MAX_STORED_DEPTH } else { MAX_DEPTH };
        match self.peek() {
            Some(b'[' | b'{') if depth == deepest => Err(too_deep()),
            Some(b'[') => self.list("]", |parser| parser.value(depth + 1)).map(Json::Array),
            Some(b'{') => self.list("}", |parser| parser.member(depth + 1)).map(Json::object),
            Some(b'"') => self.string().map(Json::String),
            Some(b'-' | b'0'..=b'9') => self.number(),
            _ if self.eat("null") => Ok(Json::Null),
            _ if self.eat("true") => Ok(Json::Bool(true)),
            _ if self.eat("false") => Ok(Json::Bool(false)),
            _ => Err(self.unexpected()),
        }
    }

    fn member(&mut self, depth: usize) -> Result<(Text, Json)> {
        let key = self.string()?;
        self.expect(":")?;
        Ok((key, self.value(depth)?))
    }

    fn list<T>(&mut self, close: &str, item: impl Fn(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        self.rest = &self.rest[1..];
        let mut items = Vec::new();
        while !self.eat_mark(close) {
            if !items.is_empty() {
                self.expect(",")?;
            }
            items.push(item(self)?);
        }
        Ok(items)
    }

    fn digits(&mut self) -> Result<()> {
        let rest = self.rest.trim_start_matches(|c: char| c.is_ascii_digit());
        if rest.len() == self.rest.len() {
            return Err(self.unexpected());
        }
        self.rest = rest;
        Ok(())
    }

    fn number(&mut self) -> Result<Json> {
        let start = self.rest;
        self.eat("-");
        if !self.eat("0") {
            self.digits()?;
        }
        if self.eat(".") {
            self.digits()?;
        }
        if self.eat("e") || self.eat("E") {
            let _signed = self.eat("+") || self.eat("-");
            self.digits()?;
        }
        let number = Json::Number(start[..start.len() - self.rest.len()].parse()?);
        self.bytes += number.heap_bytes() - size_of::<Json>();
        Ok(number)
    }

    fn string(&mut self) -> Result<Text> {
        self.expect("\"")?;
        let mut text = String::new();
        loop {
            let end = self.rest.find(|c| c == '"' || c == '\\' || c < ' ');
            let (plain, rest) = self.rest.split_at(end.unwrap_or(self.rest.len()));
            self.rest = rest;
            if self.eat("\"") {
                return Ok(if text.is_empty() { plain.into() } else { (text + plain).into() });
            }
            text.push_str(plain);
            text.push(self.escape()?);
        }
    }

    fn escape(&mut self) -> Result<char> {
        const ESCAPES: [(&str, char); 8] = [
            ("\\\"", '"'),
            ("\\\\", '\\'),
            ("\\/", '/'),
            ("\\b", '\u{8}'),
            ("\\f", '\u{c}'),
            ("\\n", '\n'),
            ("\\r", '\r'),
            ("\\t", '\t'),
        ];
        if let Some((_, character)) = ESCAPES.iter().find(|(escape, _)| self.eat(escape)) {
            return Ok(*character);
        }
        let first = self.code_unit()?;
        if first == 0 {
            let message = "unsupported Unicode escape sequence";
            return Err(SqlError::new(SqlState::UNTRANSLATABLE_CHARACTER, message)
                .with_detail("\\u0000 cannot be converted to text."));
        }
        let second = if (0xd800..0xdc00).contains(&first) { self.code_unit()? } else { 0 };
        char::decode_utf16([first, second])
            .next()
            .and_then(|c| c.ok())
            .ok_or_else(|| self.unexpected())
    }

    fn code_unit(&mut self) -> Result<u16> {
        let mut bytes = [0; 2];
        let digits = self.rest.strip_prefix("\\u").and_then(|rest| rest.get(..4));
        hex::decode_to_slice(digits.unwrap_or(""), &mut bytes).map_err(|_| self.unexpected())?;
        self.rest = &self.rest[6..];
        Ok(u16::from_be_bytes(bytes))
    }
}
