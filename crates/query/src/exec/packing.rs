//! Values as bytes that need no type to be read. They never outlive their process.

use std::sync::Arc;

use daybook_value::{Date, Interval, Json, Label, Numeric, Text, TimeOfDay, Timestamp, Value};

use crate::Slot;

mod tag {
    pub const NULL: u8 = 0;
    pub const FALSE: u8 = 1;
    pub const TRUE: u8 = 2;
    pub const SMALL_INT: u8 = 3;
    pub const INT: u8 = 4;
    pub const NUMERIC: u8 = 5;
    pub const DATE: u8 = 6;
    pub const TIMESTAMP: u8 = 7;
    pub const TIMESTAMPTZ: u8 = 8;
    pub const UUID: u8 = 9;
    pub const SHORT_TEXT: u8 = 10;
    pub const FLOAT4: u8 = 11;
    pub const FLOAT8: u8 = 12;
    pub const TIME: u8 = 13;
    pub const INTERVAL: u8 = 14;
    /// An index among values that are kept as they are. Those below take its place on a disk.
    pub const OTHER: u8 = 15;
    pub const LONG_TEXT: u8 = 16;
    pub const LONG_NUMERIC: u8 = 17;
    pub const PADDED: u8 = 18;
    pub const BYTES: u8 = 19;
    pub const JSON: u8 = 20;
    pub const JSONB: u8 = 21;
    pub const ARRAY: u8 = 22;
    pub const OBJECT: u8 = 23;
    pub const ENUM: u8 = 24;
    pub const FAILED: u8 = 25;
}

/// Appends a value if its packed form is short, and says whether it did.
#[inline]
pub(super) fn put_short(bytes: &mut Vec<u8>, value: &Value) -> bool {
    let mut put = |tag: u8, body: &[u8]| {
        bytes.push(tag);
        bytes.extend_from_slice(body);
    };
    match value {
        Value::Null => put(tag::NULL, &[]),
        Value::Bool(truth) => put(if *truth { tag::TRUE } else { tag::FALSE }, &[]),
        Value::Int(number) => match i32::try_from(*number) {
            Ok(small) => put(tag::SMALL_INT, &small.to_le_bytes()),
            Err(_) => put(tag::INT, &number.to_le_bytes()),
        },
        Value::Numeric(number) if let Some((coefficient, scale)) = number.as_small() => {
            put(tag::NUMERIC, &coefficient.to_le_bytes());
            bytes.extend_from_slice(&scale.to_le_bytes());
        }
        Value::Date(date) => put(tag::DATE, &date.0.to_le_bytes()),
        Value::Timestamp(time) => put(tag::TIMESTAMP, &time.0.to_le_bytes()),
        Value::TimestampTz(time) => put(tag::TIMESTAMPTZ, &time.0.to_le_bytes()),
        Value::Uuid(uuid) => put(tag::UUID, uuid),
        Value::Text(text) if let Ok(length) = u8::try_from(text.len()) => {
            put(tag::SHORT_TEXT, &[length]);
            bytes.extend_from_slice(text.as_bytes());
        }
        Value::Float4(number) => put(tag::FLOAT4, &number.to_le_bytes()),
        Value::Float8(number) => put(tag::FLOAT8, &number.to_le_bytes()),
        Value::Time(time) => put(tag::TIME, &time.0.to_le_bytes()),
        Value::Interval(Interval { months, days, micros }) => {
            put(tag::INTERVAL, &months.to_le_bytes());
            bytes.extend_from_slice(&days.to_le_bytes());
            bytes.extend_from_slice(&micros.to_le_bytes());
        }
        Value::Enum(label) => {
            put_long(bytes, tag::ENUM, label.text.as_bytes());
            bytes.extend_from_slice(&label.rank.to_le_bytes());
        }
        _ => return false,
    }
    true
}

/// Appends a value's index among those that [`Packed`] will be given beside the bytes.
pub(super) fn put_other(bytes: &mut Vec<u8>, index: usize) {
    put_count(bytes, tag::OTHER, index);
}

/// Appends all of any value.
pub(super) fn put_whole(bytes: &mut Vec<u8>, value: &Value) {
    if put_short(bytes, value) {
        return;
    }
    match value {
        Value::Text(text) => put_long(bytes, tag::LONG_TEXT, text.as_bytes()),
        Value::Numeric(number) => put_long(bytes, tag::LONG_NUMERIC, number.to_string().as_bytes()),
        Value::Padded(text) => put_long(bytes, tag::PADDED, text.as_bytes()),
        Value::Failed(error) => {
            let body = postcard::to_stdvec(&**error).expect("an error holds only text and numbers");
            put_long(bytes, tag::FAILED, &body);
        }
        Value::Bytes(body) => put_bytes(bytes, body),
        Value::Json(text) => put_long(bytes, tag::JSON, text.as_bytes()),
        Value::Jsonb(json) => {
            bytes.push(tag::JSONB);
            put_json(bytes, json);
        }
        Value::Array(items) => {
            put_count(bytes, tag::ARRAY, items.len());
            items.iter().for_each(|item| put_whole(bytes, item));
        }
        Value::Null
        | Value::Bool(_)
        | Value::Int(_)
        | Value::Float4(_)
        | Value::Float8(_)
        | Value::Date(_)
        | Value::Time(_)
        | Value::Timestamp(_)
        | Value::TimestampTz(_)
        | Value::Interval(_)
        | Value::Enum(_)
        | Value::Uuid(_) => unreachable!("these are always short"),
    }
}

fn put_json(bytes: &mut Vec<u8>, json: &Json) {
    match json {
        Json::Null => put_whole(bytes, &Value::Null),
        Json::Bool(truth) => put_whole(bytes, &Value::Bool(*truth)),
        Json::String(text) => put_whole(bytes, &Value::Text(text.clone())),
        Json::Number(number) => put_whole(bytes, &Value::Numeric(number.clone())),
        Json::Array(items) => {
            put_count(bytes, tag::ARRAY, items.len());
            items.iter().for_each(|item| put_json(bytes, item));
        }
        Json::Object(members) => {
            put_count(bytes, tag::OBJECT, members.len());
            for (name, member) in members {
                put_whole(bytes, &Value::Text(name.clone()));
                put_json(bytes, member);
            }
        }
    }
}

fn put_count(bytes: &mut Vec<u8>, tag: u8, count: usize) {
    bytes.push(tag);
    bytes.extend_from_slice(&count.to_le_bytes());
}

fn put_long(bytes: &mut Vec<u8>, tag: u8, body: &[u8]) {
    put_count(bytes, tag, body.len());
    bytes.extend_from_slice(body);
}

/// Appends bytes for [`Packed::next_bytes`].
pub(super) fn put_bytes(bytes: &mut Vec<u8>, body: &[u8]) {
    put_long(bytes, tag::BYTES, body);
}

/// A place among packed values.
#[derive(Clone, Copy)]
pub(super) struct Packed<'r> {
    pub bytes: &'r [u8],
    pub others: &'r [Value],
}

impl<'r> Packed<'r> {
    /// Values that were packed whole.
    pub fn whole(bytes: &'r [u8]) -> Self {
        Self { bytes, others: &[] }
    }

    #[inline]
    pub fn next_bytes(&mut self) -> &'r [u8] {
        assert_eq!(self.take(), [tag::BYTES]);
        let length = self.count();
        self.slice(length)
    }

    /// A number that was packed as a `Value::Int`.
    #[inline]
    pub fn next_number(&mut self) -> usize {
        self.next_value().as_int().expect("a number was packed") as usize
    }

    #[inline]
    fn take<const N: usize>(&mut self) -> [u8; N] {
        let (taken, rest) =
            self.bytes.split_first_chunk().expect("no more values are read than were packed");
        self.bytes = rest;
        *taken
    }

    #[inline]
    fn slice(&mut self, length: usize) -> &'r [u8] {
        let taken;
        (taken, self.bytes) = self.bytes.split_at(length);
        taken
    }

    #[inline]
    fn text(&mut self, length: usize) -> &'r str {
        str::from_utf8(self.slice(length)).expect("it was packed from text")
    }

    fn count(&mut self) -> usize {
        usize::from_le_bytes(self.take())
    }

    #[inline]
    pub fn next_value(&mut self) -> Value {
        match self.take::<1>()[0] {
            tag::NULL => Value::Null,
            tag::FALSE => Value::Bool(false),
            tag::TRUE => Value::Bool(true),
            tag::SMALL_INT => Value::Int(i32::from_le_bytes(self.take()).into()),
            tag::INT => Value::Int(i64::from_le_bytes(self.take())),
            tag::NUMERIC => Value::Numeric(Numeric::new(
                i64::from_le_bytes(self.take()),
                u16::from_le_bytes(self.take()),
            )),
            tag::DATE => Value::Date(Date(i32::from_le_bytes(self.take()))),
            tag::TIMESTAMP => Value::Timestamp(Timestamp(i64::from_le_bytes(self.take()))),
            tag::TIMESTAMPTZ => Value::TimestampTz(Timestamp(i64::from_le_bytes(self.take()))),
            tag::UUID => Value::Uuid(self.take()),
            tag::SHORT_TEXT => {
                let [length] = self.take();
                Value::Text(Text::new(self.text(length.into())))
            }
            tag::FLOAT4 => Value::Float4(f32::from_le_bytes(self.take())),
            tag::FLOAT8 => Value::Float8(f64::from_le_bytes(self.take())),
            tag::TIME => Value::Time(TimeOfDay(i64::from_le_bytes(self.take()))),
            tag::INTERVAL => Value::Interval(Interval {
                months: i32::from_le_bytes(self.take()),
                days: i32::from_le_bytes(self.take()),
                micros: i64::from_le_bytes(self.take()),
            }),
            tag::OTHER => self.others[self.count()].clone(),
            long => self.long_value(long),
        }
    }

    #[inline(never)]
    fn long_value(&mut self, tag: u8) -> Value {
        if tag == tag::JSONB {
            return Value::Jsonb(Arc::new(self.json()));
        }
        let count = self.count();
        match tag {
            tag::LONG_TEXT => Value::text(self.text(count)),
            tag::LONG_NUMERIC => {
                Value::Numeric(self.text(count).parse().expect("a number's own text is valid"))
            }
            tag::PADDED => Value::Padded(self.text(count).into()),
            tag::ENUM => {
                let text = self.text(count).to_owned();
                Value::Enum(Arc::new(Label { text, rank: i64::from_le_bytes(self.take()) }))
            }
            tag::FAILED => {
                let error = postcard::from_bytes(self.slice(count));
                Value::Failed(Arc::new(error.expect("it was packed from an error")))
            }
            tag::BYTES => Value::bytes(self.slice(count)),
            tag::JSON => Value::Json(self.text(count).into()),
            tag::ARRAY => Value::Array((0..count).map(|_| self.next_value()).collect()),
            _ => unreachable!("no value is packed with the tag {tag}"),
        }
    }

    fn json(&mut self) -> Json {
        if let tag @ (tag::ARRAY | tag::OBJECT) = self.bytes[0] {
            self.slice(1);
            let items = 0..self.count();
            if tag == tag::ARRAY {
                return Json::Array(items.map(|_| self.json()).collect());
            }
            let member = |_| match self.next_value() {
                Value::Text(name) => (name, self.json()),
                _ => unreachable!("a member starts with its name"),
            };
            return Json::Object(items.map(member).collect());
        }
        match self.next_value() {
            Value::Null => Json::Null,
            Value::Bool(truth) => Json::Bool(truth),
            Value::Text(text) => Json::String(text),
            Value::Numeric(number) => Json::Number(number),
            _ => unreachable!("a document holds no other kind of value"),
        }
    }

    #[inline]
    pub fn unpack(&mut self, slots: &[Slot], row: &mut [Value]) {
        for slot in slots {
            // As when reading a table, changing a value in place is quicker than replacing it.
            match (self.bytes, &mut row[slot.0]) {
                (&[tag::SMALL_INT, a, b, c, d, ref rest @ ..], Value::Int(number)) => {
                    (*number, self.bytes) = (i32::from_le_bytes([a, b, c, d]).into(), rest)
                }
                (&[tag::DATE, a, b, c, d, ref rest @ ..], Value::Date(date)) => {
                    (date.0, self.bytes) = (i32::from_le_bytes([a, b, c, d]), rest)
                }
                (_, place) => *place = self.next_value(),
            }
        }
    }

    /// Appends the next `count` values in a form that needs no `others`.
    #[inline]
    pub fn copy_whole(&mut self, count: usize, out: &mut Vec<u8>) {
        // Values that stay as they are go in one copy.
        let mut same = 0;
        for _ in 0..count {
            same += 1 + match self.bytes[same] {
                tag::NULL | tag::FALSE | tag::TRUE => 0,
                tag::SMALL_INT | tag::DATE | tag::FLOAT4 => 4,
                tag::INT | tag::TIMESTAMP | tag::TIMESTAMPTZ | tag::FLOAT8 | tag::TIME => 8,
                tag::NUMERIC => 10,
                tag::UUID | tag::INTERVAL => 16,
                tag::SHORT_TEXT => 1 + usize::from(self.bytes[same + 1]),
                tag::LONG_TEXT..=tag::JSON => {
                    size_of::<usize>() + Self::whole(&self.bytes[same + 1..]).count()
                }
                _ => {
                    out.extend_from_slice(self.slice(std::mem::take(&mut same)));
                    put_whole(out, &self.next_value());
                    continue;
                }
            };
        }
        out.extend_from_slice(self.slice(same));
    }
}
