//! Rows packed as bytes, for sorts, groups and hash tables.
//!
//! A packed row takes about a quarter of the memory of its values, costs nothing to free, and
//! can be read by many threads without their sharing a reference count.

use std::borrow::Cow;
use std::cmp::Ordering;

use daybook_value::{Result, Value, key};

use super::packing::{Packed, put_bytes, put_other, put_short};
use crate::expr::Doubt;
use crate::limits::RowBytes;
use crate::tree::SortKey;
use crate::{Env, Slot};

/// One thread's records. Each is two lengths (of the key, and of its part that names a group),
/// the key, and then values.
#[derive(Clone, Default)]
pub(super) struct Records {
    /// The chunk being filled, and the full ones. Growing one buffer would copy it again and again.
    bytes: Vec<u8>,
    chunks: Vec<Vec<u8>>,
    /// The values whose packed form would be long. A record holds their index.
    others: Vec<Value>,
    /// The size of `chunks` and `others`.
    settled_bytes: usize,
    pub entries: Vec<Entry>,
}

/// What is sorted in place of a record.
#[derive(Clone, Copy)]
pub(super) struct Entry {
    /// The key's first bytes, or its hash, so that most comparisons need not read the record.
    pub head: Head,
    /// The record's chunk, and where it starts there. Within one part, the order of arrival.
    pub at: (u32, u32),
    pub part: u32,
    /// Which thread's records it is in.
    pub owner: u32,
}

const CHUNK_BYTES: usize = 56 << 10;
const LENGTHS_BYTES: usize = 8;

pub(super) type Head = [u64; 2];

/// The first sixteen bytes of a key, as numbers that sort as it does.
#[inline]
pub(super) fn head_of(key: &[u8]) -> Head {
    let mut bytes = [0; 16];
    match key.first_chunk() {
        Some(first) => bytes = *first,
        None => bytes[..key.len()].copy_from_slice(key),
    }
    let number = u128::from_be_bytes(bytes);
    [(number >> 64) as u64, number as u64]
}

/// Appends bytes that sort as the value does, or the other way. A failed one comes first either way.
#[inline]
pub(super) fn put_key(out: &mut Vec<u8>, value: &Value, descending: bool) {
    if value.as_failure().is_some() {
        return out.extend([0, 0]);
    }
    let start = out.len();
    key::put(out, value);
    if descending {
        out[start..].iter_mut().for_each(|byte| *byte = !*byte);
    }
    // Only empty text and a descending NULL start with a zero, and they have no other byte.
    if out[start] == 0 {
        out.push(1);
    }
}

/// Appends bytes that sort as `keys` say, and gives the first failure among them.
#[inline]
pub(super) fn put_sort_keys(
    out: &mut Vec<u8>,
    keys: &[SortKey],
    row: &[Value],
    env: &Env,
) -> Result<Doubt> {
    let (mut bytes, mut doubt) = (RowBytes::default(), None);
    for SortKey { expr, descending, nulls_first } in keys {
        let value = match expr.value(row, env) {
            Ok(value) => value,
            Err(error) => {
                Cow::Owned(Value::Failed(doubt.get_or_insert(expr.defer(error)?).clone()))
            }
        };
        bytes.count(&value)?;
        if descending != nulls_first {
            out.push(u8::from(value.is_null() != *nulls_first && value.as_failure().is_none()));
        }
        put_key(out, &value, *descending);
    }
    Ok(doubt)
}

impl Records {
    /// Adds a record. The first `group` bytes of `key` name its group.
    #[inline]
    pub fn push<'v>(
        &mut self,
        head: Head,
        part: usize,
        key: &[u8],
        group: usize,
        values: impl IntoIterator<Item = &'v Value>,
    ) -> Result<()> {
        if self.bytes.len() >= CHUNK_BYTES {
            self.settled_bytes += self.bytes.capacity();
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

    /// Adds a record whose values are strings of bytes. Its key must be the only one of its kind.
    pub fn push_bytes(&mut self, key: &[u8], group: usize, values: &[&[u8]]) -> Result<()> {
        self.push(head_of(key), 0, key, group, [])?;
        values.iter().for_each(|value| self.add_bytes(value));
        Ok(())
    }

    /// Gives the last record one more value.
    pub fn add_bytes(&mut self, value: &[u8]) {
        put_bytes(&mut self.bytes, value);
    }

    /// Makes each entry's head that of its key, in place of a hash.
    pub fn restore_heads(&mut self) {
        for index in 0..self.entries.len() {
            self.entries[index].head = head_of(self.record(&self.entries[index]).key);
        }
    }

    #[inline]
    fn pack(&mut self, value: &Value) {
        if !put_short(&mut self.bytes, value) {
            put_other(&mut self.bytes, self.others.len());
            self.settled_bytes += size_of::<Value>() + value.heap_bytes();
            self.others.push(value.clone());
        }
    }

    /// About what it holds. A value that others share counts in full.
    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.settled_bytes + self.bytes.len() + size_of_val(self.entries.as_slice())
    }

    /// The same without the long values, which a copy would share.
    pub fn packed_bytes(&self) -> usize {
        let lists = size_of_val(self.entries.as_slice()) + size_of_val(self.others.as_slice());
        self.chunks.iter().map(Vec::len).sum::<usize>() + self.bytes.len() + lists
    }

    pub fn sort(&self, entries: &mut [Entry]) {
        entries.sort_unstable_by(|a, b| compare(a, b, |entry| self.record(entry).key));
    }

    /// Reads a little of each record, so that the cache misses overlap.
    #[inline]
    pub fn touch(&self, entries: &[Entry]) {
        std::hint::black_box(entries.iter().fold(0, |sum, it| sum ^ self.record(it).key.len()));
    }

    #[inline]
    pub fn record(&self, entry: &Entry) -> Record<'_> {
        let chunk = self.chunks.get(entry.at.0 as usize).unwrap_or(&self.bytes);
        let (lengths, rest) = chunk[entry.at.1 as usize..]
            .split_first_chunk::<LENGTHS_BYTES>()
            .expect("a record starts with its lengths");
        let lengths = u64::from_le_bytes(*lengths);
        let (key, packed) = rest.split_at((lengths >> 32) as usize);
        let values = Packed { bytes: packed, others: &self.others };
        Record { key, group: &key[..lengths as u32 as usize], values }
    }
}

/// A record, and a place in its values.
#[derive(Clone, Copy)]
pub(super) struct Record<'r> {
    pub key: &'r [u8],
    pub group: &'r [u8],
    pub values: Packed<'r>,
}

/// By head, key, and then order of arrival.
#[inline]
pub(super) fn compare<'r>(a: &Entry, b: &Entry, key: impl Fn(&Entry) -> &'r [u8]) -> Ordering {
    a.head.cmp(&b.head).then_with(|| key(a).cmp(key(b))).then((a.part, a.at).cmp(&(b.part, b.at)))
}

#[inline]
pub(super) fn values_in<'r>(
    slots: &'r [Slot],
    row: &'r [Value],
) -> impl Iterator<Item = &'r Value> {
    slots.iter().map(|slot| &row[slot.0])
}
