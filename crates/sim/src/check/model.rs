//! Every version of every key, kept in the plainest way.

use std::collections::BTreeMap;

use daybook_format::{Entry, KeyRange, Op, Position, Timestamp, key, reads};

use super::count_to;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub key: Vec<u8>,
    pub position: Position,
    pub op: Op,
    pub value: Vec<u8>,
}

#[derive(Default)]
pub struct Model {
    /// Oldest first.
    versions: BTreeMap<Vec<u8>, Vec<Row>>,
    /// The time, actor and reason of each entry, from position 1.
    stamps: Vec<(Timestamp, String, String)>,
}

impl Model {
    pub fn apply(&mut self, entry: &Entry<'_>) {
        let (position, time, label) = (entry.header.position, entry.header.time, entry.body.label);
        assert_eq!(count_to(position), self.stamps.len() + 1, "an entry misnames its position");
        assert!(self.stamps.last().is_none_or(|last| last.0 <= time), "time fell at {position}");
        self.stamps.push((time, label.actor.to_owned(), label.reason.to_owned()));
        for write in entry.body.writes() {
            let row = Row {
                key: write.key.to_vec(),
                position,
                op: write.op,
                value: write.value.to_vec(),
            };
            self.versions.entry(write.key.to_vec()).or_default().push(row);
        }
    }

    pub fn stamp(&self, position: Position) -> &(Timestamp, String, String) {
        &self.stamps[count_to(position) - 1]
    }

    fn keys(&self, range: &KeyRange) -> impl Iterator<Item = &[Row]> {
        self.versions.range(range.start.clone()..range.end.clone()).map(|(_, rows)| &rows[..])
    }

    pub fn get(&self, key: &[u8], at: Position) -> Option<&Row> {
        live(self.versions.get(key)?, at)
    }

    pub fn scan(&self, range: &KeyRange, at: Position) -> Vec<Row> {
        self.keys(range).filter_map(|rows| live(rows, at)).cloned().collect()
    }

    pub fn history(&self, range: &KeyRange, horizon: Position, at: Position) -> Vec<Row> {
        let retained = self.keys(range).flat_map(|rows| {
            let later = rows.iter().filter(|row| horizon < row.position && row.position <= at);
            live(rows, horizon).into_iter().chain(later)
        });
        retained.cloned().collect()
    }

    pub fn diff(&self, range: &KeyRange, from: Position, to: Position) -> Vec<Row> {
        let changed = self.keys(range).filter_map(|rows| {
            let (op, row) = match (live(rows, from), live(rows, to)) {
                (None, Some(new)) => (Op::Insert, new),
                (Some(old), Some(new)) if old.value != new.value => (Op::Update, new),
                (Some(old), None) => (Op::Delete, old),
                _ => return None,
            };
            Some(Row { op, position: newest(rows, to)?.position, ..row.clone() })
        });
        changed.collect()
    }

    /// The last position whose time is not after `time`.
    pub fn position_at(&self, time: Timestamp) -> Position {
        Position::ORIGIN.plus(self.stamps.partition_point(|stamp| stamp.0 <= time) as u64)
    }

    pub fn reads_floor(&self, at: Position) -> Position {
        self.get(reads::FLOOR, at).and_then(|row| key::horizon_from(&row.value)).unwrap_or_default()
    }

    pub fn horizon(&self, at: Position) -> Position {
        self.get(key::HORIZON, at).and_then(|row| key::horizon_from(&row.value)).unwrap_or_default()
    }
}

fn newest(rows: &[Row], at: Position) -> Option<&Row> {
    rows[..rows.partition_point(|row| row.position <= at)].last()
}

fn live(rows: &[Row], at: Position) -> Option<&Row> {
    newest(rows, at).filter(|row| row.op != Op::Delete)
}
