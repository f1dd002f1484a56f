//! Rows packed as bytes, for sorts, groups and hash tables.
//!
//! A packed row takes about a quarter of the memory of its values, costs nothing to free, and
//! can be read by many threads without their sharing a reference count.

use daybook_value::{Date, Numeric, Result, Text, Timestamp, Value, key};

use crate::limits::RowBytes;
use crate::tree::SortKey;
use crate::{Env, Slot};

/// One thread's records. Each is two lengths (of the key, and of its part that names a group),
/// the key, and then values.
#[derive(Default)]
pub(super) struct Records {
    /// The chunk being filled, and the full ones. Growing one buffer would copy it again and again.
    bytes: Vec<u8>,
    chunks: Vec<Vec<u8>>,
    /// The values that have no packed form. A record holds their index.
    others: Vec<Value>,
    pub entries: Vec<Entry>,
}

/// What is sorted in place of a record.
#[derive(Clone, Copy)]
pub(super) struct Entry {
    /// The key's first bytes, or its hash, so that most comparisons need not read the record.
    pub head: [u64; 2],
    /// The record's chunk, and where it starts there. Within one part, the order of arrival.
    pub at: (u32, u32),
    pub part: u32,
    /// Which thread's records it is in.
    pub owner: u32,
}

const CHUNK_BYTES: usize = 56 << 10;
const LENGTHS_BYTES: usize = 8;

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
    pub const OTHER: u8 = 11;
}

/// The first sixteen bytes of a key, as numbers that sort as it does.
#[inline]
pub(super) fn head_of(key: &[u8]) -> [u64; 2] {
    let mut bytes = [0; 16];
    match key.first_chunk() {
        Some(first) => bytes = *first,
        None => bytes[..key.len()].copy_from_slice(key),
    }
    let number = u128::from_be_bytes(bytes);
    [(number >> 64) as u64, number as u64]
}

/// Appends bytes that sort as `keys` say.
#[inline]
pub(super) fn put_sort_keys(
    out: &mut Vec<u8>,
    keys: &[SortKey],
    row: &[Value],
    env: &Env,
) -> Result<()> {
    let mut bytes = RowBytes::default();
    for SortKey { expr, descending, nulls_first } in keys {
        let value = expr.value(row, env)?;
        bytes.count(&value)?;
        if descending != nulls_first {
            out.push(u8::from(value.is_null() != *nulls_first));
        }
        let start = out.len();
        key::put(out, &value);
        if *descending {
            out[start..].iter_mut().for_each(|byte| *byte = !*byte);
        }
    }
    Ok(())
}

impl Records {
    /// Adds a record. The first `group` bytes of `key` name its group.
    #[inline]
    pub fn push<'v>(
        &mut self,
        head: [u64; 2],
        part: usize,
        key: &[u8],
        group: usize,
        values: impl IntoIterator<Item = &'v Value>,
    ) -> Result<()> {
        if self.bytes.len() >= CHUNK_BYTES {
            self.chunks.push(std::mem::replace(
                &mut self.bytes,
                Vec::with_capacity(CHUNK_BYTES + CHUNK_BYTES / 16),
            ));
        }
        let at = (self.chunks.len() as u32, self.bytes.len() as u32);
        if self.entries.len() == self.entries.capacity() {
            // Spare room counts against the memory limit, so the list does not double.
            self.entries.reserve_exact(self.entries.len() / 2 + 4);
        }
        self.entries.push(Entry { head, at, part: part as u32, owner: 0 });
        self.bytes.extend_from_slice(&((key.len() as u64) << 32 | group as u64).to_le_bytes());
        self.bytes.extend_from_slice(key);
        values.into_iter().for_each(|value| self.pack(value));
        Ok(daybook_memory::check()?)
    }

    #[inline]
    fn pack(&mut self, value: &Value) {
        let bytes = &mut self.bytes;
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
            other => {
                put(tag::OTHER, &self.others.len().to_le_bytes());
                self.others.push(other.clone());
            }
        }
    }

    #[inline]
    pub fn record(&self, entry: &Entry) -> Record<'_> {
        let chunk = self.chunks.get(entry.at.0 as usize).unwrap_or(&self.bytes);
        let (lengths, rest) = chunk[entry.at.1 as usize..]
            .split_first_chunk::<LENGTHS_BYTES>()
            .expect("a record starts with its lengths");
        let lengths = u64::from_le_bytes(*lengths);
        let (key, packed) = rest.split_at((lengths >> 32) as usize);
        Record { key, group: &key[..lengths as u32 as usize], packed, others: &self.others }
    }
}

/// A record, and a place in its values.
pub(super) struct Record<'r> {
    pub key: &'r [u8],
    pub group: &'r [u8],
    packed: &'r [u8],
    others: &'r [Value],
}

impl Record<'_> {
    #[inline]
    fn take<const N: usize>(&mut self) -> [u8; N] {
        let (taken, rest) =
            self.packed.split_first_chunk().expect("no more values are read than were packed");
        self.packed = rest;
        *taken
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
                let text;
                (text, self.packed) = self.packed.split_at(length.into());
                Value::Text(Text::new(str::from_utf8(text).expect("it was packed from text")))
            }
            _ => self.others[usize::from_le_bytes(self.take())].clone(),
        }
    }

    #[inline]
    pub fn unpack(&mut self, slots: &[Slot], row: &mut [Value]) {
        for slot in slots {
            // As when reading a table, changing a value in place is quicker than replacing it.
            match (self.packed, &mut row[slot.0]) {
                (&[tag::SMALL_INT, a, b, c, d, ref rest @ ..], Value::Int(number)) => {
                    (*number, self.packed) = (i32::from_le_bytes([a, b, c, d]).into(), rest)
                }
                (&[tag::DATE, a, b, c, d, ref rest @ ..], Value::Date(date)) => {
                    (date.0, self.packed) = (i32::from_le_bytes([a, b, c, d]), rest)
                }
                (_, place) => *place = self.next_value(),
            }
        }
    }
}

#[inline]
pub(super) fn values_in<'r>(
    slots: &'r [Slot],
    row: &'r [Value],
) -> impl Iterator<Item = &'r Value> {
    slots.iter().map(|slot| &row[slot.0])
}
