//! Rows to binary COPY data, cut into parts of one transaction each.

use std::collections::HashMap;
use std::mem;

use bytes::Bytes;
use daybook_value::{Value, binary, key};
use serde_json::json;
use sha2::{Digest, Sha256};
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use super::Stage;
use super::cells::Reading;
use super::error::{ImportError, LineProblem, ValueProblem};
use super::rows::{Row, Source};

/// A part ends with the row that takes it past this.
pub const PART_BYTES: usize = 24 << 20;
/// Past this many keys, finding a repeat is left to the server.
const MAX_REMEMBERED_KEYS: usize = 7_000_000;
/// The receipt of a part with no rows, after which a load takes no more.
pub const END: &str = "end end last";
const COPY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
const COPY_TRAILER: &[u8] = b"\xff\xff";

/// Where a part ends depends only on its own rows. So a correction further down the file leaves
/// the parts before it as they were.
#[derive(Clone)]
pub struct Part {
    pub data: Bytes,
    /// Each row's line. Invariant: not empty.
    pub lines: Vec<u64>,
    pub stamp: Stamp,
    /// About how far into the file it ends.
    pub offset: u64,
}

/// What a part's receipt says of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// A digest of the columns' names and the data. Releases before 0.4.0 stored nothing else.
    pub values: String,
    /// A digest of the fields and how they are read, which outlasts a change of the table.
    fields: String,
    /// The file ended with it.
    pub is_last: bool,
}

impl Stamp {
    pub fn read(text: &str) -> Self {
        let mut words = text.split(' ');
        let mut word = || words.next().unwrap_or_default().to_owned();
        Self { values: word(), fields: word(), is_last: word() == "last" }
    }

    pub fn text(&self, is_last: bool) -> String {
        format!("{} {}{}", self.values, self.fields, if is_last { " last" } else { "" })
    }

    pub fn has_rows_of(&self, other: &Self) -> bool {
        self.values == other.values || self.fields == other.fields
    }
}

impl Part {
    pub fn first_line(&self) -> u64 {
        self.lines[0]
    }

    pub fn last_line(&self) -> u64 {
        self.lines[self.lines.len() - 1]
    }
}

/// What the second pass found. Every value of the file fits its column.
#[derive(Default)]
pub struct Checked {
    pub rows: u64,
    /// Each part's.
    pub stamps: Vec<Stamp>,
    /// A digest of the whole file.
    pub bytes: String,
    /// Of the first row as written, which names a file of several parts through later corrections.
    pub opening: String,
    /// Kept, since it is often the only one.
    pub first: Option<Part>,
}

pub struct Converter {
    pub source: Source,
    pub readings: Vec<Reading>,
    /// The places in `readings` of a new table's key.
    pub key: Vec<usize>,
}

impl Converter {
    pub fn check(&self) -> Result<Checked, ImportError> {
        let (mut checked, mut opening) = (Checked::default(), None);
        let (mut keys, mut bytes) = (HashMap::new(), Vec::new());
        let inspect = |row: &Row<'_>, values: &[Value]| {
            opening.get_or_insert_with(|| digest(row.record.fields().map(|f| f.text.as_bytes())));
            bytes.clear();
            for &index in &self.key {
                if values[index].is_null() {
                    return Err(row.refusal(self.readings[index].place, ValueProblem::EmptyKey));
                }
                key::put(&mut bytes, &values[index]);
            }
            if self.key.is_empty() || keys.len() >= MAX_REMEMBERED_KEYS {
                return Ok(());
            }
            let earlier = keys.insert(xxh3_128(&bytes).to_le_bytes(), row.record.line);
            earlier.map_or(Ok(()), |line| Err(LineProblem::SameKey(line).at(row.record.line)))
        };
        self.convert(Some(Stage::Checking), inspect, |part| {
            checked.rows += part.lines.len() as u64;
            checked.stamps.push(part.stamp.clone());
            checked.first.get_or_insert(part);
            Ok::<_, ImportError>(())
        })?;
        Ok(Checked {
            opening: opening.unwrap_or_default(),
            bytes: self.source.digest()?,
            ..checked
        })
    }

    /// Makes one pass, showing each row to `inspect` and giving each part to `take`.
    pub fn convert<E: From<ImportError>>(
        &self,
        stage: Option<Stage>,
        mut inspect: impl FnMut(&Row<'_>, &[Value]) -> Result<(), ImportError>,
        mut take: impl FnMut(Part) -> Result<(), E>,
    ) -> Result<(), E> {
        let options = &self.source.options;
        let (mut data, mut lines, mut reached) = (COPY_HEADER.to_vec(), Vec::new(), 0);
        let (mut values, mut scratch) = (Vec::new(), String::new());
        let manner = self.manner();
        let mut fields = manner.clone();
        self.source.for_each::<E>(stage, |row, offset| {
            values.clear();
            for reading in &self.readings {
                let text = row.text(reading.place);
                fields.update(&text.map_or(u64::MAX, |text| text.len() as u64).to_le_bytes());
                fields.update(text.unwrap_or_default().as_bytes());
                let value = text.map(|text| reading.read(text, options, &mut scratch));
                let value = value.transpose().map_err(|why| row.refusal(reading.place, why))?;
                values.push(value.unwrap_or_default());
            }
            inspect(row, &values)?;
            self.encode(&values, &mut data);
            lines.push(row.record.line);
            reached = offset;
            if data.len() >= PART_BYTES || lines.len() >= options.part_rows.get() as usize {
                let full = mem::replace(&mut data, COPY_HEADER.to_vec());
                let fields = mem::replace(&mut fields, manner.clone());
                take(self.seal(full, &fields, mem::take(&mut lines), offset))?;
            }
            Ok(())
        })?;
        if lines.is_empty() { Ok(()) } else { take(self.seal(data, &fields, lines, reached)) }
    }

    /// A hash of all but the table that decides what becomes of a field.
    fn manner(&self) -> Xxh3 {
        let Source { options, layout, .. } = &self.source;
        let zone = options.time_zone.as_ref().and_then(|zone| zone.iana_name());
        let column = |it: &Reading| {
            json!([it.place, it.decimal.map(|d| d as u8), it.order.map(|o| o as u8)])
        };
        let columns: Vec<_> = self.readings.iter().map(column).collect();
        let manner = json!([layout.names, options.rename, options.years_from, zone, columns]);
        let mut hash = Xxh3::new();
        hash.update(manner.to_string().as_bytes());
        hash
    }

    fn encode(&self, values: &[Value], out: &mut Vec<u8>) {
        out.extend((values.len() as i16).to_be_bytes());
        for (value, reading) in values.iter().zip(&self.readings) {
            binary::write_field(out, reading.column.ty, value);
        }
    }

    fn seal(&self, mut data: Vec<u8>, fields: &Xxh3, lines: Vec<u64>, offset: u64) -> Part {
        data.extend(COPY_TRAILER);
        let names = self.readings.iter().map(|reading| reading.column.name.as_bytes());
        let values = digest(names.chain([data.as_slice()]));
        let stamp = Stamp { values, fields: format!("{:x}", fields.digest128()), is_last: false };
        Part { stamp, data: data.into(), lines, offset }
    }
}

/// 128 bits in hex.
pub fn digest<'a>(pieces: impl IntoIterator<Item = &'a [u8]>) -> String {
    let mut hash = Sha256::new();
    for piece in pieces {
        hash.update((piece.len() as u64).to_le_bytes());
        hash.update(piece);
    }
    format!("{:x}", hash.finalize())[..32].into()
}
