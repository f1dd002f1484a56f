//! Scripted replies, for what can be judged without the model and for writes left in doubt.

use super::*;
use crate::load::{Flow, Rx, Serial};

const FLOOR: u64 = 100;

enum Event {
    /// Rows affected, and the position reported.
    Done(u64, u64),
    Traced(Option<u64>),
    Refused(&'static str),
    Lost,
}
use Event::{Done, Lost, Refused, Traced};

/// Plays `events` to one job, which must end with the last.
fn play(request: Request, events: &[Event]) -> Record {
    play_in(&Plan::example(10, Flow::NONE), request, events)
}

fn play_in(plan: &Plan, request: Request, events: &[Event]) -> Record {
    let rows = Rows::new(1);
    let mut context = Context {
        dialect: Dialect::Daybook,
        plan,
        rows: &rows,
        requests: Requests::new(plan, 0),
        record: Record::default(),
        latest: Position(FLOOR),
        write_sql: Default::default(),
    };
    let mut job = Job::new(request, Class::Write, 0, Position(FLOOR));
    if plan.load.read_first {
        job = job.reading_first();
    }
    for (step, event) in events.iter().enumerate() {
        let (mut inbox, mut reported) = (Inbox::default(), Position(0));
        match *event {
            Done(affected, position) => (inbox.affected, reported) = (affected, Position(position)),
            Traced(found) => {
                assert!(job.stage == Stage::Tracing, "step {step} should look for traces");
                inbox.rows.extend(found.map(|at| Seen::new(Position(at), &[])));
            }
            Refused(code) => {
                inbox.error = Some(ServerError { code: code.into(), message: String::new() })
            }
            Lost => {}
        }
        let progress = match event {
            Lost => job.interrupt(&mut context, 1),
            _ => job.advance(&mut inbox, reported, &mut context, 1),
        };
        assert_eq!(progress == Progress::Done, step + 1 == events.len(), "step {step}");
    }
    context.record
}

fn write(kind: WriteKind) -> Request {
    Request::Write(Write { serial: Serial(1), rx: Rx(1), kind }, Style::Pipelined)
}

/// The acknowledged position, the sendings left in doubt, and the outcome.
fn summary(record: &Record) -> (Option<u64>, u32, Outcome) {
    let doubts = record.doubts.iter().map(|doubt| doubt.sendings).sum();
    (record.acks.first().map(|ack| ack.position.0), doubts, record.samples[0].outcome)
}

#[test]
fn a_stale_position_or_a_wrong_row_count_is_wrong_on_its_face() {
    let wrong = |request, event| play(request, &[event]).wrong.count;
    let dispense = write(WriteKind::Dispense);
    assert_eq!(wrong(dispense, Done(2, FLOOR + 1)), 0);
    assert_eq!(wrong(dispense, Done(2, FLOOR)), 1);
    assert_eq!(wrong(dispense, Done(1, FLOOR + 1)), 1);

    let history = Request::Lookup(Question::History(Rx(1)));
    assert_eq!((wrong(history, Done(1, FLOOR)), wrong(history, Done(1, FLOOR - 1))), (0, 1));
    let lookup = Request::Lookup(Question::Prescription(Rx(1)));
    assert_eq!((wrong(lookup, Done(1, FLOOR)), wrong(lookup, Done(1, FLOOR + 1))), (0, 1));
}

#[test]
fn a_write_with_a_request_id_is_sent_again_and_may_land_only_once() {
    let mut plan = Plan::example(10, Flow::NONE);
    plan.load.careful = true;
    let run = |kind, events: &[Event]| summary(&play_in(&plan, write(kind), events));
    assert_eq!(
        run(WriteKind::Bump, &[Lost, Lost, Done(2, 105)]),
        (Some(105), 0, Outcome::Answered)
    );
    let twice = [Lost, Refused(code::DUPLICATE_KEY)];
    assert_eq!(run(WriteKind::Dispense, &twice), (None, 1, Outcome::Failed));
}

#[test]
fn an_unanswered_write_is_sent_again_only_if_it_left_no_trace() {
    let run = |kind, events: &[Event]| summary(&play(write(kind), events));
    let (answered, failed) = (Outcome::Answered, Outcome::Failed);
    assert_eq!(run(WriteKind::Change, &[Lost, Lost, Traced(Some(105))]), (Some(105), 0, answered));
    assert_eq!(
        run(WriteKind::Change, &[Lost, Traced(None), Done(1, 107)]),
        (Some(107), 1, answered)
    );
    let late = [Lost, Traced(None), Refused(code::DUPLICATE_KEY), Traced(Some(106))];
    assert_eq!(run(WriteKind::Dispense, &late), (Some(106), 0, answered));
    let unknown = [Refused(code::OUTCOME_UNKNOWN), Traced(Some(105))];
    assert_eq!(run(WriteKind::Prescribe, &unknown), (Some(105), 0, failed));
    assert_eq!(run(WriteKind::Prescribe, &[Refused(code::DUPLICATE_KEY)]), (None, 0, failed));
    assert_eq!(run(WriteKind::Bump, &[Lost]), (None, 1, failed));
}

#[test]
fn a_first_read_is_timed_apart_kept_for_the_model_and_must_be_fresh() {
    let mut plan = Plan::example(10, Flow::NONE);
    plan.load.read_first = true;
    let run = |events: &[Event]| play_in(&plan, write(WriteKind::Dispense), events);
    let record = run(&[Lost, Done(3, FLOOR), Done(2, FLOOR + 1)]);
    let classes = Vec::from_iter(record.samples.iter().map(|it| it.class));
    assert_eq!(classes, [Class::FirstRead, Class::Write]);
    assert_eq!(
        (record.answers[0].question, record.answers[0].at.0),
        (Question::Patient(Rx(1)), FLOOR)
    );
    assert_eq!(
        (summary(&record), record.wrong.count),
        ((Some(FLOOR + 1), 0, Outcome::Answered), 0)
    );
    assert_eq!(run(&[Done(3, FLOOR - 1), Done(2, FLOOR + 1)]).wrong.count, 1);
}
