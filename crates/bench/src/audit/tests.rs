//! The checker must pass right answers and catch each way of being wrong.

use super::doubts::admit;
use super::model::Version;
use super::*;
use crate::engine::{Ack, Doubt, HorizonMove, Record, Seen};
use crate::error::Error;
use crate::load::WriteKind::{Bump, Change, Dispense, Prescribe};
use crate::load::sql::Dialect;
use crate::load::{Marks, Position, Question, Rows, Rx, Serial, Write, WriteKind};

const RX: Rx = Rx(5);

fn ack(kind: WriteKind, rx: Rx, position: u64) -> Ack {
    Ack { write: Write { serial: Serial(position), rx, kind }, position: Position(position) }
}

/// `RX` is written at 10, filled at 20, changed at 30 and filled at 40. Its patient gets a second
/// prescription at 25.
struct Case {
    rows: Rows,
    model: Model,
    sibling: Rx,
    certain_through: Option<Position>,
    moves: Vec<HorizonMove>,
    highest_horizon: Position,
}

impl Case {
    fn new() -> Self {
        let rows = Rows::new(3);
        let sibling = rows.same_patient(RX).into_iter().find(|rx| *rx != RX).unwrap();
        let mut model = Model::default();
        assert_eq!(model.add(&mut [ack(Dispense, RX, 20), ack(Prescribe, RX, 10)]).count, 0);
        let mut later = [ack(Dispense, RX, 40), ack(Prescribe, sibling, 25), ack(Change, RX, 30)];
        assert_eq!(model.add(&mut later).count, 0);
        Self {
            rows,
            model,
            sibling,
            certain_through: None,
            moves: Vec::new(),
            highest_horizon: Position(0),
        }
    }

    fn judge<T>(&self, with: impl FnOnce(Judge<'_>) -> T) -> T {
        let at_most = &|_| self.highest_horizon;
        let horizon = Horizon { confirmed: Position(0), moves: &self.moves, at_most };
        with(Judge {
            model: &self.model,
            rows: &self.rows,
            horizon,
            certain_through: self.certain_through,
        })
    }

    fn row(&self, rx: Rx, position: u64, fills: u32, change: u64) -> Seen {
        let (position, change) = (Position(position), Serial(change));
        let version = Version { rx, position, fills, change, dispensing: Serial::ORIGINAL };
        self.judge(|judge| judge.expected(&version))
    }

    fn history(&self) -> [Seen; 4] {
        [(10, 0, 0), (20, 1, 0), (30, 1, 30), (40, 2, 30)]
            .map(|(at, fills, change)| self.row(RX, at, fills, change))
    }

    fn passes(&self, question: Question, at: u64, rows: &[Seen]) -> bool {
        let mut record = Record::default();
        record.note_answer(Question::Prescription(RX), Position(10), &[self.row(RX, 10, 0, 0)]);
        record.note_answer(question, Position(at), rows);
        self.judge(|judge| judge.check(&record)).count == 0
    }
}

#[test]
fn a_lookup_has_one_right_answer() {
    let case = Case::new();
    let [_, filled, changed, refilled] = case.history();
    let passes = |at, rows: &[Seen]| case.passes(Question::Prescription(RX), at, rows);
    assert!(
        passes(9, &[])
            && passes(29, &[filled])
            && passes(30, &[changed])
            && passes(99, &[refilled])
    );

    assert!(!passes(30, &[filled]), "stale");
    assert!(!passes(39, &[refilled]), "from the future");
    assert!(!passes(30, &[]), "missing");
    assert!(!passes(9, &[case.row(RX, 10, 0, 0)]), "not yet written");
    assert!(!passes(30, &[changed, changed]), "doubled");
    assert!(!passes(40, &[case.row(RX, 40, 1, 30)]), "a lost increment");
    assert!(!passes(40, &[case.row(RX, 40, 2, 0)]), "a lost change");
    assert!(!passes(40, &[case.row(RX, 39, 2, 30)]), "the wrong position");
    assert!(!passes(40, &[case.row(Rx(6), 40, 2, 30)]), "another row");
}

#[test]
fn any_doctored_byte_of_a_row_is_caught() {
    let case = Case::new();
    let mut row = bytes::BytesMut::new();
    Position(20).cell().put_with_length(&mut row);
    let prescription = case.rows.prescription(RX, 1, Serial::ORIGINAL);
    prescription.cells().iter().for_each(|cell| cell.put_with_length(&mut row));
    let passes = |row: &[u8]| case.passes(Question::Prescription(RX), 20, &[Seen::from_row(row)]);
    assert!(passes(&row));
    for index in 0..row.len() {
        let mut doctored = row.clone();
        doctored[index] ^= 1;
        assert!(!passes(&doctored), "byte {index}");
    }
}

#[test]
fn only_dispensings_of_any_round_are_expected_each_at_its_position_in_key_order() {
    let Case { rows, mut model, .. } = Case::new();
    assert_eq!(model.add(&mut [ack(Bump, RX, 50), ack(Change, RX, 60)]).count, 0);
    let mut sent = [20, 40].map(|at| (rows.dispensing(RX, Serial(at)), Position(at)));
    sent.sort_by_key(|(dispensing, _)| dispensing.id);
    let as_answered = sent.map(|(dispensing, position)| {
        let mut row = bytes::BytesMut::new();
        position.cell().put_with_length(&mut row);
        dispensing.cells().iter().for_each(|cell| cell.put_with_length(&mut row));
        Seen::from_row(&row)
    });
    assert_eq!(dispensings::expected(Dialect::Daybook, &rows, model.versions(RX)), as_answered);
}

#[test]
fn a_patient_has_every_row_in_key_order() {
    let case = Case::new();
    let mut both = [case.row(RX, 20, 1, 0), case.row(case.sibling, 25, 0, 0)];
    let passes = |at, rows: &[Seen]| case.passes(Question::Patient(RX), at, rows);
    assert!(passes(24, &both[..1]));
    assert!(!passes(25, &both[..1]) && !passes(25, &both[1..]));
    if case.rows.rx_id(case.sibling) < case.rows.rx_id(RX) {
        both.reverse();
    }
    assert!(passes(25, &both) && !passes(24, &both));
    assert!(!passes(25, &[both[1], both[0]]));
}

#[test]
fn a_history_is_complete_from_the_horizon_to_the_position_read() {
    let mut case = Case::new();
    let all = case.history();
    let passes = |case: &Case, at, rows: &[Seen]| case.passes(Question::History(RX), at, rows);
    assert!(passes(&case, 50, &all) && passes(&case, 39, &all[..3]) && passes(&case, 9, &[]));
    for doctored in
        [&all[1..], &all[..3], &[all[0], all[2], all[3]], &[all[0], all[2], all[1], all[3]], &[]]
    {
        assert!(!passes(&case, 50, doctored));
    }
    assert!(!passes(&case, 39, &all), "shows the future");

    case.highest_horizon = Position(25);
    case.moves.push(HorizonMove { horizon: Position(25), visible_from: Position(60) });
    assert!(passes(&case, 50, &all) && passes(&case, 50, &all[1..]), "the move may have landed");
    assert!(passes(&case, 60, &all[1..]));
    assert!(!passes(&case, 60, &all), "shows expired history");
    assert!(!passes(&case, 60, &all[2..]), "lost the row current at the horizon");
}

#[test]
fn postgres_may_lag_only_within_the_round() {
    let case = Case { certain_through: Some(Position(20)), ..Case::new() };
    let [written, filled, changed, refilled] = case.history();
    let passes = |rows: &[Seen]| case.passes(Question::Prescription(RX), 35, rows);
    assert!(passes(&[filled]) && passes(&[changed]));
    assert!(!passes(&[written]) && !passes(&[refilled]) && !passes(&[]));
    assert!(!passes(&[case.row(RX, 30, 0, 30)]));
}

#[test]
fn impossible_acknowledgements_are_caught() {
    let mut model = Case::new().model;
    for impossible in [ack(Prescribe, RX, 50), ack(Dispense, Rx(77), 51), ack(Change, RX, 35)] {
        assert_eq!(model.add(&mut [impossible]).count, 1, "{impossible:?}");
    }
    let mut acks = [ack(Change, RX, 60), ack(Change, RX, 61), ack(Dispense, Rx(1), 60)];
    assert_eq!(shared_positions(&mut acks).count, 1);
}

#[test]
fn a_doubtful_write_is_admitted_no_more_often_than_it_was_sent() {
    let doubt = |kind, serial| Doubt {
        write: ack(kind, RX, serial).write,
        floor: Position(10),
        sendings: 1,
    };
    let mut acks = vec![ack(Change, RX, 11), ack(Dispense, RX, 12)];
    let traced: Vec<(Doubt, &[u64])> = vec![
        (doubt(Bump, 1), &[9, 11, 12, 13, 14, 15, 16]),
        // Landed a second time, at 14. The dispensing at 13 merely inherited its directions.
        (doubt(Change, 11), &[11, 12, 13, 14, 15]),
        (doubt(Dispense, 2), &[13]),
        (doubt(Dispense, 3), &[]),
    ];
    admit(traced, &mut acks);
    let admitted: Vec<_> = acks[2..].iter().map(|ack| (ack.write.kind, ack.position.0)).collect();
    assert_eq!(admitted, [(Dispense, 13), (Change, 14), (Bump, 15)]);
}

#[test]
fn the_ledger_restores_any_round_and_refuses_a_broken_chain() {
    let folder = tempfile::tempdir().unwrap();
    let mut ledger = Ledger::new(folder.path().into()).unwrap();
    let marks = Marks::after_preload(1, 6, Position(10));
    let first = ledger.end_round(marks, &[ack(Prescribe, RX, 10)]).unwrap();
    let second = ledger.end_round(Marks { rounds: 1, ..marks }, &[ack(Dispense, RX, 20)]).unwrap();

    assert_eq!(ledger.restore(second).unwrap().rounds, 1);
    let both = [ack(Prescribe, RX, 10), ack(Dispense, RX, 20)];
    assert_eq!(ledger.writes(|rx| rx == RX).unwrap(), both);
    assert_eq!(ledger.writes(|rx| rx != RX).unwrap(), []);
    assert_eq!(ledger.restore(first).unwrap().rounds, 0);
    assert_eq!(ledger.writes(|_| true).unwrap(), both[..1]);
    assert!(matches!(ledger.restore(second ^ 1), Err(Error::NoModel(_))));

    let mut bytes = std::fs::read(ledger.path(first)).unwrap();
    bytes[25] ^= 1;
    std::fs::write(ledger.path(first), bytes).unwrap();
    assert!(matches!(ledger.restore(second), Err(Error::NoModel(why)) if why.contains("damaged")));
}
