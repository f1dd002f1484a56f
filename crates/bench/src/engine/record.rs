//! The compact record of a round: fixed-size items, appended on the hot path and judged later.

use std::collections::BTreeMap;
use std::mem::MaybeUninit;

use bytes::BytesMut;
use serde::{Deserialize, Serialize};

use crate::error::ServerError;
use crate::load::{Micros, Position, Question, Write};
use crate::pg::{Cell, first_integer};

/// One request in this many has its send delay noted.
pub const DELAY_SAMPLING: u64 = 8;
/// A lane's lists grow as usual beyond this many requests.
const MOST_EXPECTED: u64 = 1 << 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Class {
    Write,
    BusyWrite,
    Lookup,
    /// What a pharmacy reads before it dispenses.
    FirstRead,
}

impl Class {
    pub fn is_write(self) -> bool {
        matches!(self, Self::Write | Self::BusyWrite)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Answered,
    Failed,
    /// Still waiting for a connection when its time was up. Its wait is a lower bound.
    Unsent,
}

/// One request's timing.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sample {
    pub due: Micros,
    pub wait: Micros,
    pub class: Class,
    /// A lookup of a history is of the present, so it waits for the leader and for all that has committed.
    pub is_fresh: bool,
    pub outcome: Outcome,
    /// The first host that it was sent to, if any.
    pub host: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    pub write: Write,
    pub position: Position,
}

/// A write with sendings that were never answered. Each of them may have committed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Doubt {
    pub write: Write,
    /// The write landed after this, if at all.
    pub floor: Position,
    pub sendings: u32,
}

/// One row of an answer: its `_position`, and a hash of the bytes of all its other columns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    pub position: Position,
    pub digest: u64,
}

impl Seen {
    /// A row that does not start with a position gets position 0, which matches no version.
    pub fn from_row(row: &[u8]) -> Self {
        let (position, cells) = first_integer(row).unwrap_or((0, row));
        Self::new(Position(position), cells)
    }

    /// What a row with these values looks like.
    pub fn of_cells(position: Position, cells: &[Cell<'_>]) -> Self {
        let mut bytes = BytesMut::with_capacity(320);
        cells.iter().for_each(|cell| cell.put_with_length(&mut bytes));
        Self::new(position, &bytes)
    }

    pub fn new(position: Position, cells: &[u8]) -> Self {
        Self { position, digest: xxhash_rust::xxh3::xxh3_64(cells) }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Answer {
    pub question: Question,
    /// The position asked for; for a history, the one that the server said it read at.
    pub at: Position,
    /// How many items of [`Record::rows`] are this answer's.
    pub rows: u32,
}

/// Wrong answers: how many, and the first few in words.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Wrong {
    pub count: u64,
    pub examples: Vec<String>,
}

impl Wrong {
    const EXAMPLES: usize = 10;

    pub fn add(&mut self, description: String) {
        self.merge(Self { count: 1, examples: vec![description] });
    }

    pub fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.examples.extend(other.examples);
        self.examples.truncate(Self::EXAMPLES);
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ErrorCount {
    pub count: u64,
    pub example: String,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Record {
    pub samples: Vec<Sample>,
    pub acks: Vec<Ack>,
    pub doubts: Vec<Doubt>,
    pub answers: Vec<Answer>,
    /// Invariant: the rows of `answers`, in the same order.
    pub rows: Vec<Seen>,
    /// What was wrong on its face, with no need of the model.
    pub wrong: Wrong,
    /// By SQLSTATE.
    pub errors: BTreeMap<String, ErrorCount>,
    pub connections_lost: u64,
    /// For some requests, how long after it could have been sent the tool sent it.
    pub send_delays: Vec<Micros>,
    pub user_cpu_micros: u64,
    pub system_cpu_micros: u64,
    pub next_rx: u32,
    pub next_serial: u64,
}

/// An empty list whose memory is already in place.
fn room<T>(items: usize) -> Vec<T> {
    let mut list = Vec::with_capacity(items);
    list.spare_capacity_mut().fill_with(MaybeUninit::zeroed);
    std::hint::black_box(list)
}

impl Record {
    /// Makes room beforehand for about this many requests. Every lane's lists would otherwise
    /// double at the same moment, and the pause would be charged to the server.
    pub fn expecting(writes: u64, lookups: u64) -> Self {
        let [writes, lookups] =
            [writes, lookups].map(|count| (count + count / 16).min(MOST_EXPECTED) as usize);
        Self {
            samples: room(writes + lookups),
            acks: room(writes),
            answers: room(lookups),
            rows: room(2 * lookups),
            send_delays: room((writes + lookups) / DELAY_SAMPLING as usize),
            ..Self::default()
        }
    }

    pub fn note_error(&mut self, error: ServerError) {
        self.count_errors(error.code, ErrorCount { count: 1, example: error.message });
    }

    pub fn note_answer(&mut self, question: Question, at: Position, rows: &[Seen]) {
        self.answers.push(Answer { question, at, rows: rows.len() as u32 });
        self.rows.extend_from_slice(rows);
    }

    pub fn merge(&mut self, other: Self) {
        self.samples.extend(other.samples);
        self.acks.extend(other.acks);
        self.doubts.extend(other.doubts);
        self.answers.extend(other.answers);
        self.rows.extend(other.rows);
        self.wrong.merge(other.wrong);
        other.errors.into_iter().for_each(|(code, errors)| self.count_errors(code, errors));
        self.connections_lost += other.connections_lost;
        self.send_delays.extend(other.send_delays);
        self.user_cpu_micros += other.user_cpu_micros;
        self.system_cpu_micros += other.system_cpu_micros;
        self.next_rx = self.next_rx.max(other.next_rx);
        self.next_serial = self.next_serial.max(other.next_serial);
    }

    fn count_errors(&mut self, code: String, errors: ErrorCount) {
        self.errors.entry(code).and_modify(|known| known.count += errors.count).or_insert(errors);
    }
}
