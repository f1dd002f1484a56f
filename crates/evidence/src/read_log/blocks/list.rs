//! A block's batches: each one's key, entry and length, in about ten bytes.

use std::ops::RangeInclusive;

use daybook_format::codec::Decoder;
use daybook_format::{DecodeError, Position, Space};
use serde::{Deserialize, Serialize};

use super::{INVALID, name_in};
use crate::read_log::batch::time_of;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    pub key: Vec<u8>,
    pub entry: Position,
    /// Unpacked. A later piece of the batch starts here.
    pub records_bytes: usize,
}

#[derive(Debug, PartialEq, Eq)]
pub struct List {
    /// Covers every position that its records read.
    pub positions: RangeInclusive<u64>,
    /// In key order, and not empty.
    pub batches: Vec<Listed>,
}

#[derive(Serialize, Deserialize)]
struct Packed {
    positions: (u64, u64),
    processes: Vec<u64>,
    rows: Vec<Row>,
}

/// The time and the entry count from those of the row before.
#[derive(Serialize, Deserialize)]
struct Row {
    micros: u64,
    entries: i64,
    process: usize,
    number: u64,
    piece: Option<u64>,
    records_bytes: usize,
}

impl List {
    pub fn first_entry(&self) -> Position {
        self.batches.iter().map(|batch| batch.entry).min().unwrap_or_default()
    }

    pub fn encode(&self) -> Result<Vec<u8>, DecodeError> {
        let (mut processes, mut rows) = (Vec::new(), Vec::new());
        let (mut last_time, mut last_entry) = (time_of(&self.batches[0].key)?.0 as u64, 0);
        for &Listed { ref key, entry, records_bytes } in &self.batches {
            let mut key = Decoder(key);
            key.take(Space::PREFIX_BYTES)?;
            let mut next = || key.array().map(u64::from_be_bytes);
            let (time, drawn, number, piece) = (next()?, next()?, next()?, next().ok());
            key.is_empty().then_some(()).ok_or(INVALID)?;
            let process = processes.iter().position(|&it| it == drawn).unwrap_or_else(|| {
                processes.push(drawn);
                processes.len() - 1
            });
            let (micros, entries) = (time - last_time, entry.get().wrapping_sub(last_entry) as i64);
            rows.push(Row { micros, entries, process, number, piece, records_bytes });
            (last_time, last_entry) = (time, entry.get());
        }
        let positions = self.positions.clone().into_inner();
        Ok(super::encode(&Packed { positions, processes, rows }))
    }

    pub fn decode(key: &[u8], value: &[u8]) -> Result<Self, DecodeError> {
        let Packed { positions: (least, most), processes, rows } = super::decode(value)?;
        let (mut time, mut entry) = (name_in(key)?.1.0 as u64, 0_u64);
        let listed = |row: Row| {
            (time, entry) = (time.wrapping_add(row.micros), entry.wrapping_add_signed(row.entries));
            let numbers = [time, *processes.get(row.process).ok_or(INVALID)?, row.number];
            let mut key = Space::READ_LOG.prefix().to_vec();
            key.extend(numbers.into_iter().chain(row.piece).flat_map(u64::to_be_bytes));
            Ok(Listed { key, entry: Position::new(entry), records_bytes: row.records_bytes })
        };
        let batches = rows.into_iter().map(listed).collect::<Result<_, _>>()?;
        Ok(Self { positions: least..=most, batches })
    }
}
