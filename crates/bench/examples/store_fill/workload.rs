//! The main job as log entries, with no SQL or network, and questions whose answers are known.

use daybook_bench::{Cell, Rows, Rx, Serial};
use daybook_format::{
    Batch, BatchBuilder, Body, Header, Kind, Label, Op, Position, Space, Term, Timestamp, Tip,
    Write, key, row,
};
use daybook_value::Value;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use rand_xoshiro::Xoshiro256PlusPlus;

pub const PRESCRIPTIONS: Space = Space(100);
const BY_PATIENT: Space = Space(101);
const DISPENSINGS: Space = Space(102);

const BATCH_ENTRIES: usize = 64;
const ENTRIES_PER_QUESTION: u64 = 200;
const MICROS_PER_ENTRY: i64 = 40;
const ZIPF_EXPONENT: f64 = 0.8;

/// What a prescription's row follows from.
#[derive(Clone, Copy, Default)]
struct State {
    fills: u32,
    change: u32,
}

/// A prescription drawn evenly from those that existed at a position.
#[derive(Clone, Copy)]
struct Question {
    rx: Rx,
    at: Position,
    state: State,
}

/// A lookup and its right answer.
pub struct Lookup {
    pub key: Vec<u8>,
    pub at: Position,
    pub value: Vec<u8>,
    /// What the index entries of this prescription's patient start with.
    pub patient: Vec<u8>,
}

pub struct Workload {
    rows: Rows,
    random: Xoshiro256PlusPlus,
    preload: usize,
    states: Vec<State>,
    questions: Vec<Question>,
    pub position: Position,
    pub versions: u64,
    /// The keys and values of the entry being made, and where each write's end.
    buffer: Vec<u8>,
    writes: Vec<(Op, usize, usize)>,
    entry: Vec<u8>,
}

fn put_key(space: Space, parts: &[Cell<'_>], out: &mut Vec<u8>) {
    out.extend_from_slice(&space.prefix());
    for part in parts {
        let value = match *part {
            Cell::Text(text) => Value::Text(text.into()),
            Cell::Bigint(number) => Value::Int(number),
            other => unreachable!("no key has {other:?}"),
        };
        daybook_value::key::put(out, &value);
    }
}

/// As the catalog stores a row: the cells of key columns are left empty.
fn put_row(cells: &[Cell<'_>], key_columns: usize, out: &mut Vec<u8>) {
    (0..key_columns).for_each(|_| row::put_cell(out, None));
    for cell in &cells[key_columns..] {
        match *cell {
            Cell::Text(text) => row::put_cell(out, Some(text.as_bytes())),
            Cell::Bigint(number) | Cell::Timestamptz(number) => row::put_integer(out, number),
            Cell::Integer(number) => row::put_integer(out, number.into()),
            Cell::Hundredths(number) => row::put_integer(out, number.into()),
        }
    }
}

impl Workload {
    /// The first `preload` entries each write one new prescription.
    pub fn new(preload: usize) -> Self {
        let (states, questions, buffer, writes, entry) = Default::default();
        let (rows, random) = (Rows::new(1), Xoshiro256PlusPlus::seed_from_u64(1));
        let (preload, position) = (preload.max(1), Position::ORIGIN);
        Self {
            rows,
            random,
            preload,
            states,
            questions,
            position,
            versions: 0,
            buffer,
            writes,
            entry,
        }
    }

    /// The tip's hash is left zero: checking the chain is not the store's work.
    pub fn next_batch(&mut self) -> (Batch, Tip) {
        // Popularity is dealt again only when the prescriptions have doubled.
        let pool = self.preload << (self.states.len() / self.preload).max(1).ilog2();
        let ranks = Zipf::new(pool as f64, ZIPF_EXPONENT).expect("the pool is not empty");
        let mut batch = BatchBuilder::default();
        for _ in 0..BATCH_ENTRIES {
            let serial = Serial(self.position.next().get());
            let rx = Rx(((self.random.sample(ranks) as u64 * 4_294_967_291) % pool as u64) as u32);
            match self.random.random_range(0..100) {
                _ if self.states.len() < self.preload => self.prescribe(),
                0..65 => self.dispense(rx, serial),
                65..85 => self.prescribe(),
                _ => self.update(rx, |state| state.change = serial.0 as u32),
            }
            self.finish_entry(&mut batch);
        }
        (batch.finish(), Tip { position: self.position, ..Tip::ORIGIN })
    }

    pub fn move_horizon(&mut self, horizon: Position) -> (Batch, Tip) {
        let mut batch = BatchBuilder::default();
        self.buffer = [key::HORIZON, &key::horizon_value(horizon)].concat();
        self.writes.push((Op::Update, key::HORIZON.len(), self.buffer.len()));
        self.finish_entry(&mut batch);
        self.questions.retain(|question| question.at >= horizon);
        (batch.finish(), Tip { position: self.position, ..Tip::ORIGIN })
    }

    /// Up to `count` different lookups, at positions drawn evenly from the retained history.
    pub fn lookups(&mut self, count: usize) -> Vec<Lookup> {
        let total = self.questions.len();
        let chosen = rand::seq::index::sample(&mut self.random, total, count.min(total));
        let lookup = |Question { rx, at, state }| {
            let prescription = self.rows.prescription(rx, state.fills, Serial(state.change.into()));
            let (cells, (mut key, mut value, mut patient)) =
                (prescription.cells(), Default::default());
            put_key(PRESCRIPTIONS, &cells[..1], &mut key);
            put_row(&cells, 1, &mut value);
            put_key(BY_PATIENT, &cells[1..2], &mut patient);
            Lookup { key, at, value, patient }
        };
        chosen.iter().map(|index| self.questions[index]).map(lookup).collect()
    }

    /// The keys of dispensings that were never made, as an insert's duplicate check asks for.
    pub fn absent_keys(&mut self, count: usize) -> Vec<Vec<u8>> {
        let key = |number| {
            let rx = Rx(self.random.random_range(0..self.states.len() as u32));
            let mut key = Vec::new();
            put_key(
                DISPENSINGS,
                &self.rows.dispensing(rx, Serial((1 << 40) + number)).cells()[..2],
                &mut key,
            );
            key
        };
        (0..count as u64).map(key).collect()
    }

    fn prescribe(&mut self) {
        let rx = Rx(self.states.len() as u32);
        self.states.push(State::default());
        self.write_prescription(Op::Insert, rx);
        let parts = [Cell::Bigint(self.rows.patient_id(rx)), Cell::Text(&self.rows.rx_id(rx))];
        put_key(BY_PATIENT, &parts, &mut self.buffer);
        self.writes.push((Op::Insert, self.buffer.len(), self.buffer.len()));
    }

    fn update(&mut self, rx: Rx, change: impl FnOnce(&mut State)) {
        change(&mut self.states[rx.0 as usize]);
        self.write_prescription(Op::Update, rx);
    }

    fn dispense(&mut self, rx: Rx, serial: Serial) {
        self.update(rx, |state| state.fills += 1);
        let dispensing = self.rows.dispensing(rx, serial);
        put_key(DISPENSINGS, &dispensing.cells()[..2], &mut self.buffer);
        let key_end = self.buffer.len();
        put_row(&dispensing.cells(), 2, &mut self.buffer);
        self.writes.push((Op::Insert, key_end, self.buffer.len()));
    }

    fn write_prescription(&mut self, op: Op, rx: Rx) {
        let State { fills, change } = self.states[rx.0 as usize];
        let prescription = self.rows.prescription(rx, fills, Serial(change.into()));
        put_key(PRESCRIPTIONS, &prescription.cells()[..1], &mut self.buffer);
        let key_end = self.buffer.len();
        put_row(&prescription.cells(), 1, &mut self.buffer);
        self.writes.push((op, key_end, self.buffer.len()));
    }

    fn finish_entry(&mut self, batch: &mut BatchBuilder) {
        self.position = self.position.next();
        self.versions += self.writes.len() as u64;
        let (position, mut start) = (self.position, 0);
        let time = Timestamp(position.get() as i64 * MICROS_PER_ENTRY);
        let kind = Kind::Transaction { link: Position::new(1), sequence: position.get() };
        let writes = self.writes.drain(..).map(|(op, key_end, end)| {
            let key = &self.buffer[std::mem::replace(&mut start, end)..key_end];
            Write { op, key, value: &self.buffer[key_end..end] }
        });
        self.entry.clear();
        Header { position, term: Term(1), time, kind }.encode(&mut self.entry);
        Body::encode(Label { actor: "pharmacy", ..Label::default() }, writes, &mut self.entry);
        batch.push(&self.entry);
        self.buffer.clear();
        if position.get().is_multiple_of(ENTRIES_PER_QUESTION) {
            let rx = Rx(self.random.random_range(0..self.states.len() as u32));
            self.questions.push(Question { rx, at: position, state: self.states[rx.0 as usize] });
        }
    }
}
