//! Transactions are strictly serializable, commit at most once, and end as their client is told.
//!
//! Each entry must hold exactly what its program writes when run alone on the state before it.

use std::collections::BTreeMap;
use std::ops::Range;

use daybook_format::{Entry, KeyRange, Op, Position};
use daybook_store::StoreError;

use super::{Model, Row};
use crate::workload::{FAILED, Outputs, Pairs, Program, Tables};

struct Record {
    program: Program,
    /// The commit point when the client began.
    began: Position,
    committed: Option<(Position, Outputs)>,
    told_not_written: bool,
}

#[derive(Default)]
pub struct Transactions {
    records: Vec<Record>,
    /// Counts the moments at which clients were shown locked rows, or asked to commit.
    moments: u64,
    /// For each row, the spans of moments for which a transaction that committed had it locked.
    locked: BTreeMap<u32, Vec<(Range<u64>, usize)>>,
}

impl Transactions {
    /// Returns the transaction's number, which its entry must carry as its request id.
    pub fn begin(&mut self, program: Program, began: Position) -> usize {
        self.records.push(Record { program, began, committed: None, told_not_written: false });
        self.records.len() - 1
    }

    pub(super) fn committed(&mut self, entry: &Entry<'_>, model: &Model) {
        let position = entry.header.position;
        // It only proves that some locks held.
        if entry.body.writes().next().is_none() {
            return;
        }
        let number: usize = entry.body.label.request_id.parse().expect("a transaction's number");
        let record = &mut self.records[number];
        if let Some((first, _)) = record.committed {
            panic!("transaction {number} committed twice, at {first} and {position}");
        }
        assert!(!record.told_not_written, "transaction {number} was refused, then committed");
        let (outputs, expected) = run_alone(&record.program, model, position.previous());
        assert!(!outputs.contains(&FAILED), "transaction {number} failed, and yet committed");
        let writes = entry.body.writes().map(|w| (w.key.to_vec(), w.op, w.value.to_vec()));
        let writes: Vec<_> = writes.collect();
        assert!(
            writes == expected,
            "entry {position} is not serializable: {:?} wrote {writes:?}, not {expected:?}",
            record.program
        );
        record.committed = Some((position, outputs));
    }

    pub fn moment(&mut self) -> u64 {
        self.moments += 1;
        self.moments
    }

    /// The client had `row` locked for `span`, and was then told that it had committed.
    pub fn held(&mut self, number: usize, row: u32, span: Range<u64>) {
        let spans = self.locked.entry(row).or_default();
        let meets = |other: &Range<u64>| other.start < span.end && span.start < other.end;
        if let Some((_, other)) = spans.iter().find(|(it, other)| *other != number && meets(it)) {
            panic!(
                "transactions {other} and {number} both committed, with row {row} locked at once"
            );
        }
        spans.push((span, number));
    }

    pub fn told_committed(&self, number: usize, position: Position, outputs: &Outputs) {
        let Some((truly, expected)) = &self.records[number].committed else {
            panic!("transaction {number} was acknowledged at {position}, but has not committed")
        };
        assert_eq!(*truly, position, "transaction {number} was acknowledged at the wrong position");
        assert_eq!(expected, outputs, "transaction {number} at {position} was given wrong results");
    }

    pub fn told_held(&self, number: usize, at: Position, outputs: &Outputs, model: &Model) {
        let writes = self.shown(number, &self.records[number].program, at, outputs, model);
        assert!(writes.is_empty(), "transaction {number} should have written at {at}");
    }

    /// The client was told that `part` of its transaction gives `outputs` at position `at`.
    pub fn shown(
        &self,
        number: usize,
        part: &Program,
        at: Position,
        outputs: &Outputs,
        model: &Model,
    ) -> Writes {
        let began = self.records[number].began;
        assert!(at >= began, "transaction {number} began after {began}, but was answered at {at}");
        let (expected, writes) = run_alone(part, model, at);
        assert_eq!(&expected, outputs, "transaction {number} was given wrong results at {at}");
        writes
    }

    pub fn told_not_written(&mut self, number: usize) {
        let record = &mut self.records[number];
        assert!(record.committed.is_none(), "transaction {number} committed, then was refused");
        record.told_not_written = true;
    }
}

type Writes = Vec<(Vec<u8>, Op, Vec<u8>)>;

fn run_alone(program: &Program, model: &Model, at: Position) -> (Outputs, Writes) {
    let mut alone = Alone { model, at, changed: BTreeMap::new() };
    let outputs = program.run(&mut alone).expect("the model does not fail");
    let writes = alone.changed.into_iter().filter_map(|(key, new)| {
        let (op, value) = match (model.get(&key, at), new) {
            (None, Some(new)) => (Op::Insert, new),
            (Some(_), Some(new)) => (Op::Update, new),
            (Some(old), None) => (Op::Delete, old.value.clone()),
            (None, None) => return None,
        };
        Some((key, op, value))
    });
    (outputs, writes.collect())
}

struct Alone<'a> {
    model: &'a Model,
    at: Position,
    changed: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
}

impl Tables for Alone<'_> {
    fn get(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        let stored = || self.model.get(key, self.at).map(|row| row.value.clone());
        Ok(self.changed.get(key).cloned().unwrap_or_else(stored))
    }

    fn scan(&mut self, range: &KeyRange) -> Result<Pairs, StoreError> {
        let stored = self.model.scan(range, self.at).into_iter();
        let mut rows: BTreeMap<_, _> = stored.map(|row| (row.key, Some(row.value))).collect();
        rows.extend(self.changed.clone().into_iter().filter(|(key, _)| range.contains(key)));
        Ok(rows.into_iter().filter_map(|(key, value)| Some((key, value?))).collect())
    }

    fn history(&mut self, range: &KeyRange) -> Result<Vec<Row>, StoreError> {
        Ok(self.model.history(range, self.model.horizon(self.at), self.at))
    }

    fn write(
        &mut self,
        key: &[u8],
        _: Option<&[u8]>,
        new: Option<Vec<u8>>,
    ) -> Result<(), StoreError> {
        self.changed.insert(key.to_vec(), new);
        Ok(())
    }

    fn undoing(&mut self, program: &Program) -> Result<Outputs, StoreError> {
        let before = self.changed.clone();
        let outputs = program.run(self);
        self.changed = before;
        outputs
    }
}
