//! Histories, and well-formed folders made from them, true or not.

use std::sync::Arc;

use daybook_disk::SimDisk;
use daybook_evidence::{LogCopy, LogFolder};
use daybook_format::{
    Batch, BatchBuilder, Body, ClusterId, Hash, Header, Kind, Label, Op, Position, Term, Time,
    Timestamp, Tip, Write, key,
};
use daybook_log::{Genesis, LogBuilder, Sizes};
use daybook_proof::{Checkpoint, Frontier, Tree};
use daybook_store::{Options, Progress, Store};

pub const fn at(position: u64) -> Position {
    Position::new(position)
}

/// One entry, in a form that is easy to edit.
#[derive(Clone)]
pub struct Deed {
    pub position: u64,
    pub time: i64,
    pub actor: &'static str,
    pub writes: Vec<(Op, Vec<u8>, Vec<u8>)>,
}

impl Deed {
    fn bytes(&self) -> Vec<u8> {
        let (position, time) = (at(self.position), Timestamp(self.time));
        let mut bytes = Vec::new();
        Header { position, term: Term(1), time, kind: Kind::Mark }.encode(&mut bytes);
        let writes = self.writes.iter().map(|(op, key, value)| Write { op: *op, key, value });
        Body::encode(Label { actor: self.actor, ..Label::default() }, writes, &mut bytes);
        bytes
    }
}

pub fn row_key(row: u64) -> Vec<u8> {
    [&[0, 0, 1, 0][..], &row.to_be_bytes()].concat()
}

/// Indexed by position, less one.
#[derive(Clone)]
pub struct History(pub Vec<Deed>);

impl History {
    /// Entry `p` writes row `p % rows`. Rows that are multiples of ten end up deleted.
    pub fn new(length: u64, rows: u64, value_bytes: usize) -> Self {
        let deed = |position: u64| {
            let row = position % rows;
            let op = match position {
                _ if position <= rows => Op::Insert,
                _ if position + rows > length && row.is_multiple_of(10) => Op::Delete,
                _ => Op::Update,
            };
            let value = format!("{position:value_bytes$}").into_bytes();
            Deed {
                position,
                time: position as i64 * 10,
                actor: "nurse",
                writes: vec![(op, row_key(row), value)],
            }
        };
        Self((1..=length).map(deed).collect())
    }

    pub fn with_horizon(mut self, horizon: u64) -> Self {
        let writes =
            vec![(Op::Insert, key::HORIZON.into(), key::horizon_value(at(horizon)).into())];
        let last = &self.0[self.0.len() - 1];
        self.0.push(Deed { position: last.position + 1, writes, ..*last });
        self
    }

    pub fn edited(&self, edit: impl FnOnce(&mut Vec<Deed>)) -> Self {
        let mut edited = self.clone();
        edit(&mut edited.0);
        edited
    }

    /// Numbers the entries again, and mends their times, as a careful forger would.
    pub fn renumbered(mut self) -> Self {
        for (position, deed) in (1..).zip(&mut self.0) {
            (deed.position, deed.time) = (position, position as i64 * 10);
        }
        self
    }

    pub fn batch(&self, entries: std::ops::Range<usize>) -> Batch {
        let mut batch = BatchBuilder::default();
        self.0[entries].iter().for_each(|deed| batch.push(&deed.bytes()));
        batch.finish()
    }

    pub fn tips(&self) -> Vec<Tip> {
        let mut tips = vec![Tip::ORIGIN];
        self.0.iter().for_each(|deed| tips.push(tips[tips.len() - 1].extend(&deed.bytes())));
        tips
    }

    pub fn checkpoint(&self, size: u64) -> Checkpoint {
        let mut tree = Frontier::default();
        for deed in &self.0[..size as usize] {
            tree.push(Hash::leaf(&deed.bytes()), |_, _| {});
        }
        Checkpoint { origin: "test".into(), size: at(size), root: tree.root() }
    }

    /// A log replica's folder with its tree, and one more entry at the end.
    pub fn log_disk(&self) -> Arc<SimDisk> {
        let disk = Arc::new(SimDisk::new(1));
        let mut builder = LogBuilder::new(disk.clone(), Sizes::tiny()).unwrap();
        builder.append(&self.batch(0..self.0.len())).unwrap();
        let genesis = Genesis { cluster: ClusterId([1; 16]), replicas: 1, body: Body::EMPTY };
        builder.finish(genesis).unwrap();

        let (log, mut tree) = (open(&disk), Tree::open(disk.clone()));
        while tree.size() < log.last() {
            tree.grow(&log, log.last()).unwrap();
        }
        tree.save().unwrap();
        disk
    }

    pub fn log(&self) -> LogFolder {
        open(&self.log_disk())
    }

    /// A store with these rows and `truth`'s chain hashes, flushed after every `flush_every`.
    pub fn store(
        &self,
        truth: &Self,
        flush_every: usize,
        options: Options,
    ) -> (Store, Arc<SimDisk>) {
        let (disk, tips) = (Arc::new(SimDisk::new(2)), truth.tips());
        let store = Store::open(disk.clone(), options).unwrap();
        for first in (0..self.0.len()).step_by(flush_every) {
            let end = (first + flush_every).min(self.0.len());
            store.apply(&self.batch(first..end), tips[end]).unwrap();
            store.flush().unwrap();
        }
        (store, disk)
    }
}

pub fn open(disk: &Arc<SimDisk>) -> LogFolder {
    LogFolder::open(disk.clone()).unwrap().unwrap()
}

/// Merges and cleans up all that can be.
pub fn settle(store: &Store) {
    for hour in 1..4 {
        while store.merge_step(Time(hour * 3_600_000_000)).unwrap() == Progress::Worked {}
    }
}

/// Ways to change stored rows, for a history of 600 entries on 100 rows with its horizon at 250.
/// Each comes with the first position at which what is retained differs.
pub fn row_forgeries(truth: &History) -> Vec<(History, u64)> {
    vec![
        (truth.edited(|deeds| deeds[411].writes[0].2[0] = b'!'), 412),
        (truth.edited(|deeds| deeds[411].writes[0].0 = Op::Delete), 412),
        (truth.edited(|deeds| deeds[411].writes.clear()), 412),
        (truth.edited(|deeds| deeds[411].writes.push((Op::Insert, row_key(777), vec![1]))), 412),
        (truth.edited(|deeds| deeds[411].actor = "doctor"), 412),
        (truth.edited(|deeds| deeds[41].time += 1), 42),
        // At the horizon: a row that is altered, one that is invented, and a lost update.
        (truth.edited(|deeds| deeds[232].writes[0].2[0] = b'!'), 233),
        (truth.edited(|deeds| deeds[19].writes.push((Op::Insert, row_key(777), vec![1]))), 20),
        (truth.edited(|deeds| deeds[232].writes.clear()), 133),
        // A row that is hidden by a false delete.
        (truth.edited(|deeds| deeds[240].writes.push((Op::Delete, row_key(99), vec![1]))), 199),
    ]
}
