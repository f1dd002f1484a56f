//! A log of random entries, and the answers that it implies, worked out the slow way.

use std::collections::BTreeMap;

use daybook_format::{
    Batch, BatchBuilder, Body, Header, KeyRange, Kind, Label, Op, Position, Space, Term, Timestamp,
    Tip, Write, key, row,
};
use daybook_store::Stamp;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// A key, a position, an operation and a value.
pub type Row = (Vec<u8>, Position, Op, Vec<u8>);

pub struct Entry {
    pub bytes: Vec<u8>,
    pub tip: Tip,
    pub stamp: Stamp,
    pub horizon: Position,
}

pub struct Model {
    pub random: ChaCha8Rng,
    /// Entry `p` is at index `p`, after one for the origin.
    pub entries: Vec<Entry>,
    versions: BTreeMap<Vec<u8>, Vec<Row>>,
    /// How many keys a space has.
    pub keys: u32,
    /// The share of random entries that move the horizon.
    pub horizon_moves: f64,
    /// The share of random writes that are deletes.
    pub deletes: f64,
}

pub fn key_of(space: u32, number: u32) -> Vec<u8> {
    // Short and long keys, keys that start with others, and keys that end in zeros.
    let name = match number % 3 {
        0 => format!("{number}"),
        1 => format!("{}\0", number - 1),
        _ => format!("a long prefix that many of the keys share/{number}"),
    };
    [&Space(space).prefix(), name.as_bytes()].concat()
}

impl Model {
    pub fn new(seed: u64) -> Self {
        let (bytes, tip, stamp, horizon) = Default::default();
        Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            entries: vec![Entry { bytes, tip, stamp, horizon }],
            versions: BTreeMap::new(),
            keys: [3, 20, 150][seed as usize % 3],
            horizon_moves: 0.02,
            deletes: 0.25,
        }
    }

    pub fn entry(&self, position: Position) -> &Entry {
        &self.entries[position.get() as usize]
    }

    pub fn last(&self) -> &Entry {
        &self.entries[self.entries.len() - 1]
    }

    pub fn any_key(&mut self) -> Vec<u8> {
        let limit = self.random.random_range(1..=self.keys);
        key_of(self.random.random_range(1..=2), self.random.random_range(0..limit))
    }

    pub fn any_range(&mut self) -> KeyRange {
        let (a, b) = (self.any_key(), self.any_key());
        match self.random.random_range(0..7) {
            0 => KeyRange { start: Vec::new(), end: vec![u8::MAX; 20] },
            1 => Space(1).range(),
            2 => KeyRange::single(&a),
            3 => KeyRange::prefixed(&a[..5]),
            4 => KeyRange::prefixed(&a[..self.random.random_range(5..=a.len())]),
            _ => KeyRange { start: a, end: b },
        }
    }

    pub fn any_position(&mut self, first: Position, last: Position) -> Position {
        Position::new(self.random.random_range(first.get()..=last.get()))
    }

    fn any_value(&mut self) -> Vec<u8> {
        const PHRASES: [&str; 4] = ["", "warfarin 5 mg", "take one tablet twice a day", "take one"];
        let mut value = Vec::new();
        match self.random.random_range(0..20) {
            0 => {}
            1 => value.resize_with(self.random.random_range(0..400), || self.random.random()),
            2 => value.resize(self.random.random_range(0..700), b'x'),
            _ => (0..3).for_each(|_| {
                row::put_cell(
                    &mut value,
                    PHRASES.choose(&mut self.random).map(|text| text.as_bytes()),
                );
                row::put_integer(&mut value, self.random.random_range(0..2));
            }),
        }
        value
    }

    pub fn append_random(&mut self, entries: usize) {
        for _ in 0..entries {
            if self.random.random_bool(self.horizon_moves) {
                let horizon = self.any_position(self.last().horizon, self.last().tip.position);
                self.move_horizon(horizon);
                continue;
            }
            let mut writes = BTreeMap::new();
            for _ in 0..self.random.random_range(0..5) {
                let live = [Op::Insert, Op::Update, Op::Update][self.random.random_range(0..3)];
                let op = if self.random.random_bool(self.deletes) { Op::Delete } else { live };
                writes.insert(self.any_key(), (op, self.any_value()));
            }
            self.append(writes);
        }
    }

    pub fn move_horizon(&mut self, horizon: Position) {
        self.append(
            [(key::HORIZON.to_vec(), (Op::Update, key::horizon_value(horizon).to_vec()))].into(),
        );
    }

    pub fn append(&mut self, writes: BTreeMap<Vec<u8>, (Op, Vec<u8>)>) {
        let position = self.last().tip.position.next();
        let time = Timestamp(self.last().stamp.time.0 + self.random.random_range(0..3));
        let actor = ["", "pharmacy-1", "pharmacy-1", "auditor"][self.random.random_range(0..4)];
        let reason =
            if self.random.random_bool(0.1) { format!("case {position}") } else { String::new() };
        let mut bytes = Vec::new();
        Header { position, term: Term(1), time, kind: Kind::Mark }.encode(&mut bytes);
        let body = writes.iter().map(|(key, (op, value))| Write { op: *op, key, value });
        Body::encode(Label { actor, request_id: "", reason: &reason }, body, &mut bytes);
        let moved = writes.get(key::HORIZON).and_then(|(_, value)| key::horizon_from(value));
        let (tip, horizon) = (self.last().tip.extend(&bytes), moved.unwrap_or(self.last().horizon));
        self.entries.push(Entry {
            bytes,
            tip,
            horizon,
            stamp: Stamp { time, actor: actor.into(), reason },
        });
        for (key, (op, value)) in writes {
            self.versions.entry(key.clone()).or_default().push((key, position, op, value));
        }
    }

    /// Up to `count` entries after `after`, and their tip.
    pub fn batch(&self, after: Position, count: usize) -> (Batch, Tip) {
        let mut batch = BatchBuilder::default();
        let mut tip = self.entry(after).tip;
        for entry in self.entries.iter().skip(after.next().get() as usize).take(count) {
            batch.push(&entry.bytes);
            tip = entry.tip;
        }
        (batch.finish(), tip)
    }

    /// Every version in a range, by key.
    fn keys_in(&self, range: &KeyRange) -> impl Iterator<Item = &Vec<Row>> {
        self.versions.iter().filter(|(key, _)| range.contains(key)).map(|(_, rows)| rows)
    }

    pub fn scan(&self, range: &KeyRange, at: Position) -> Vec<Row> {
        self.keys_in(range).filter_map(|rows| live(rows, at)).cloned().collect()
    }

    pub fn writes(&self, range: &KeyRange, after: Position, at: Position) -> Vec<Row> {
        self.keys_in(range).flatten().filter(|row| after < row.1 && row.1 <= at).cloned().collect()
    }

    pub fn history(&self, range: &KeyRange, horizon: Position, at: Position) -> Vec<Row> {
        let mut rows = [self.scan(range, horizon), self.writes(range, horizon, at)].concat();
        rows.sort();
        rows
    }

    pub fn diff(&self, range: &KeyRange, from: Position, to: Position) -> Vec<Row> {
        let change = |rows: &Vec<Row>| {
            let (op, row) = match (live(rows, from), live(rows, to)) {
                (None, Some(new)) => (Op::Insert, new),
                (Some(old), None) => (Op::Delete, old),
                (Some(old), Some(new)) if old.3 != new.3 => (Op::Update, new),
                _ => return None,
            };
            Some((row.0.clone(), rows.iter().rfind(|row| row.1 <= to)?.1, op, row.3.clone()))
        };
        self.keys_in(range).filter_map(change).collect()
    }
}

fn live(rows: &[Row], at: Position) -> Option<&Row> {
    rows.iter().rfind(|row| row.1 <= at).filter(|row| row.2 != Op::Delete)
}
