//! An auditor's read: the position that it gets, its refusals, and every byte of its answer.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use daybook_format::protocol::{Answer, Query};
use daybook_format::{KeyRange, Position, Timestamp, reads};
use daybook_projection::{EarlyRead, Freshness, Projection, ReadAt, ReadError};
use daybook_store::{Cursor, Reader, Snapshot, StoreError, VersionRef};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::program::{ROWS, note_of, row_key};
use super::{Outcome, Receipt};
use crate::check::{Checker, Row, before};
use crate::profile::{pick, up_to};
use crate::world::{EPOCH, Surroundings, World};

/// In a larger table, random reads keep to this many rows.
const WIDEST_READ: u32 = 200;

#[derive(Clone, Debug)]
pub enum Question {
    Row(u32),
    Scan(KeyRange),
    /// A scan in several parts, as a parallel query makes.
    SplitScan(KeyRange),
    History(KeyRange),
    /// From a random retained position.
    Diff(KeyRange),
}

/// When a query stands still, holding its snapshot, so that merges and cleanup pass it.
#[derive(Clone, Copy)]
pub enum Pace {
    Random,
    /// As `Random`, but the reader never rests, so all of the time taken is the cluster's.
    Prompt,
    /// Step 0 is before its cursor opens, and step `n` is after `n` rows.
    PauseAt {
        step: usize,
        pause: Duration,
    },
}

impl World {
    pub(super) fn random_read(&mut self, index: usize) -> Receipt {
        let commit = self.checker.borrow().commit();
        let reach = pick(&mut self.rng, &[8, self.profile.retained, commit.get()]);
        let position =
            Position::new(self.rng.random_range(before(commit, reach).get()..commit.get() + 3));
        let at = match self.rng.random_range(0..10) {
            0..3 => ReadAt::Fresh,
            3..5 => ReadAt::AtLeast(position),
            5..9 => ReadAt::AsOf(position),
            _ => {
                let ago = self.rng.random_range(-20_000..500_000);
                ReadAt::AsOfTime(Timestamp(EPOCH.0 + self.now.0 as i64 - ago))
            }
        };
        let first = self.rng.random_range(0..self.profile.keys);
        let rows = |count| KeyRange { start: row_key(first), end: row_key(first + count) };
        let range = match self.rng.random_range(0..4) {
            0 => KeyRange::single(&row_key(first)),
            1 => rows(5),
            _ if self.profile.keys > WIDEST_READ => rows(WIDEST_READ),
            2 => ROWS.range(),
            _ => KeyRange::all(),
        };
        let question = match self.rng.random_range(0..8) {
            0 => Question::Scan(range),
            1 => Question::SplitScan(range),
            2 => Question::History(range),
            3 => Question::Diff(range),
            _ => Question::Row(first),
        };
        self.read(index, at, question, Pace::Random)
    }

    pub fn read(&mut self, index: usize, at: ReadAt, question: Question, pace: Pace) -> Receipt {
        let auditor = Auditor {
            at,
            question,
            pace,
            wait_limit: self.profile.wait_limit,
            began: self.checker.borrow().commit(),
            horizon_in_force: self.checker.borrow().horizon_everywhere,
            checker: self.checker.clone(),
            rng: ChaCha8Rng::seed_from_u64(self.rng.random()),
        };
        let receipt = Receipt::default();
        let own = receipt.clone();
        self.spawn(index, |projection, around| auditor.run(projection, around, own));
        receipt
    }

    pub(super) fn read_entries(&mut self, index: usize) {
        let count = self.checker.borrow().commit().since(Position::ORIGIN);
        let after = Position::ORIGIN.plus(self.rng.random_range(0..=count));
        let last = after.plus(self.rng.random_range(1..40));
        self.read_log(index, after, last);
    }

    /// Fetches raw entries through a projection, as `daybook.log` does.
    pub fn read_log(&mut self, index: usize, after: Position, last: Position) -> Receipt {
        let (checker, limit) = (self.checker.clone(), self.profile.wait_limit);
        let receipt = Receipt::default();
        let own = receipt.clone();
        self.spawn(index, |projection, around| async move {
            let stopwatch = around.stopwatch();
            let answer = projection.ask_log(Query::Entries { after, last }, limit).await;
            stopwatch.expect_at_most(limit);
            let checker = &mut *checker.borrow_mut();
            let outcome = match answer {
                Ok(Answer::Entries(stretch)) => {
                    checker.log.expect_stretch(&stretch, || "a read of the log".to_owned());
                    let (from, to) = (stretch.before.position, stretch.after.position);
                    let asked = from == after && after < to && to <= last;
                    assert!(asked, "asked for entries {after}..{last}, and got {from}..{to}");
                    Outcome::Answered(None)
                }
                Ok(other) => panic!("asked for entries, and got {other:?}"),
                Err(refusal) => Outcome::refused(&projection, &refusal, checker),
            };
            own.settle(outcome, checker);
        });
        receipt
    }
}

struct Auditor {
    at: ReadAt,
    question: Question,
    pace: Pace,
    wait_limit: Duration,
    /// The commit point when the read began.
    began: Position,
    horizon_in_force: Position,
    checker: Rc<RefCell<Checker>>,
    rng: ChaCha8Rng,
}

impl Auditor {
    async fn run(mut self, projection: Projection, around: Surroundings, receipt: Receipt) {
        let stopwatch = around.stopwatch();
        let mut found = Vec::new();
        let freshness = match self.read_early(&projection, &mut found) {
            Some(early) => projection.confirm(early, self.wait_limit).await,
            None => projection.read(self.at, self.wait_limit).await.map(Freshness::Outdated),
        };
        stopwatch.expect_at_most(self.wait_limit);
        let answer = match freshness {
            Ok(Freshness::Confirmed(at)) => Ok(self.examine_early(&found, at)),
            Ok(Freshness::Outdated(snapshot)) => {
                self.examine(&snapshot, &around).await.map_err(ReadError::from)
            }
            Err(refusal) => Err(refusal),
        };
        let checker = &mut *self.checker.borrow_mut();
        let outcome = answer.map(Outcome::Answered).unwrap_or_else(|refusal| {
            let is_right = self.is_right_refusal(&refusal, checker);
            assert!(is_right, "{:?}, begun at {}, was refused: {refusal}", self.at, self.began);
            Outcome::refused(&projection, &refusal, checker)
        });
        if outcome == Outcome::WaitLimit {
            stopwatch.expect_at_least(self.wait_limit, outcome.name());
        }
        receipt.settle(outcome, checker);
    }

    /// Most fresh reads that are short enough run before they are confirmed, as a session's do.
    fn read_early(&mut self, projection: &Projection, found: &mut Vec<Row>) -> Option<EarlyRead> {
        let is_early = self.at == ReadAt::Fresh && matches!(self.pace, Pace::Random | Pace::Prompt);
        let early = projection.early_read().filter(|_| is_early && self.rng.random_bool(0.8))?;
        let rows = match &self.question {
            Question::Row(row) => early.get(&row_key(*row)).map(|version| {
                Vec::from_iter(version.map(|it| self::row(it.with_key(&row_key(*row)))))
            }),
            Question::Scan(range) => early.scan(range).and_then(all_rows),
            Question::History(range) => early.history(range).and_then(all_rows),
            Question::SplitScan(_) | Question::Diff(_) => return None,
        };
        *found = rows.ok()?;
        Some(early)
    }

    fn examine_early(&self, found: &[Row], at: Position) -> Option<i64> {
        let (checker, began, question) = (self.checker.borrow(), self.began, &self.question);
        let is_fresh = began <= at && at <= checker.commit();
        assert!(is_fresh, "{:?}, begun at {began}, was answered at {at}", self.at);
        let model = &checker.model;
        let expected = match question {
            Question::Row(row) => Vec::from_iter(model.get(&row_key(*row), at).cloned()),
            Question::Scan(range) => model.scan(range, at),
            Question::History(range) => model.history(range, model.horizon(at), at),
            Question::SplitScan(_) | Question::Diff(_) => unreachable!("it is not read early"),
        };
        assert!(found == expected, "a wrong answer at {at}: {question:?} gave {found:?} early");
        found.first().filter(|_| matches!(question, Question::Row(_))).map(|it| note_of(&it.value))
    }

    fn is_right_refusal(&self, refusal: &ReadError, checker: &Checker) -> bool {
        let horizon = checker.model.horizon(checker.commit());
        match (refusal, self.at) {
            (ReadError::BeyondCommit { .. }, ReadAt::AsOf(asked) | ReadAt::AtLeast(asked)) => {
                asked > self.began
            }
            (ReadError::BeforeHorizon { .. }, ReadAt::AsOf(asked)) => asked < horizon,
            (ReadError::BeforeHorizon { .. }, ReadAt::AsOfTime(time)) => {
                checker.model.position_at(time) < horizon
            }
            (ReadError::FutureTime { .. }, ReadAt::AsOfTime(time)) => {
                checker.model.position_at(time) >= self.began
            }
            (ReadError::WaitLimit { .. } | ReadError::Failed(_) | ReadError::Store(_), _) => true,
            _ => false,
        }
    }

    fn check_position(&self, snapshot: &Snapshot) {
        let (checker, position, at) = (self.checker.borrow(), snapshot.position(), self.at);
        let tip = snapshot.view().tip();
        checker.log.expect(tip, || "a reader's view".to_owned());
        let right = match at {
            ReadAt::Fresh => position >= self.began,
            ReadAt::AtLeast(token) => position >= token,
            ReadAt::AsOf(asked) => position == asked,
            ReadAt::AsOfTime(time) => {
                position == checker.model.position_at(time) && position < checker.commit()
            }
        };
        assert!(right, "{at:?}, begun at {}, was answered at {position}", self.began);
        assert_eq!(snapshot.horizon(), checker.model.horizon(tip.position), "a wrong horizon");
        let horizon = self.horizon_in_force.max(snapshot.horizon());
        assert!(position >= horizon, "position {position} was answered below horizon {horizon}");
    }

    async fn examine(
        &mut self,
        snapshot: &Snapshot,
        around: &Surroundings,
    ) -> Result<Option<i64>, StoreError> {
        self.check_position(snapshot);
        self.dawdle(around, 0).await;
        let (at, horizon) = (snapshot.position(), snapshot.horizon());
        let from = Position::new(self.rng.random_range(horizon.get()..=at.get()));
        let (cursors, expected) = {
            let model = &self.checker.borrow().model;
            match &self.question {
                Question::Row(row) => return self.look_up(snapshot, &row_key(*row)),
                Question::Scan(range) => (vec![snapshot.scan(range)], model.scan(range, at)),
                Question::SplitScan(range) => {
                    let parts = snapshot.split(range, 4)?;
                    (parts.iter().map(|part| snapshot.scan(part)).collect(), model.scan(range, at))
                }
                Question::History(range) => {
                    (vec![snapshot.history(range)], model.history(range, horizon, at))
                }
                Question::Diff(range) => {
                    (vec![snapshot.diff(range, from, at)], model.diff(range, from, at))
                }
            }
        };
        let mut rows = Vec::new();
        for cursor in cursors {
            let mut cursor = cursor?;
            while let Some(found) = cursor.next()?.map(row) {
                rows.push(found);
                self.dawdle(around, rows.len()).await;
            }
        }
        let question = &self.question;
        assert!(
            rows == expected,
            "a wrong answer at {at}: {question:?} gave {rows:?}, not {expected:?}"
        );
        Ok(None)
    }

    fn look_up(&self, snapshot: &Snapshot, key: &[u8]) -> Result<Option<i64>, StoreError> {
        let (model, at) = (&self.checker.borrow().model, snapshot.position());
        let found = snapshot.get(key)?;
        let found =
            found.map(|v| row(VersionRef { key, position: v.position, op: v.op, value: &v.value }));
        assert_eq!(found.as_ref(), model.get(key, at), "a wrong row at {at}");
        let Some(Row { position, value, .. }) = found else { return Ok(None) };
        let stamp = snapshot.stamp(position)?;
        let expected = model.stamp(position);
        assert_eq!(&(stamp.time, stamp.actor, stamp.reason), expected, "a wrong stamp");
        Ok(Some(note_of(&value)))
    }

    async fn dawdle(&mut self, around: &Surroundings, steps_done: usize) {
        let chance = if steps_done == 0 { 0.1 } else { 0.01 };
        match self.pace {
            Pace::PauseAt { step, pause } if step == steps_done => around.pause(pause).await,
            Pace::Random if self.rng.random_bool(chance) => {
                around.pause(up_to(&mut self.rng, Duration::from_millis(600))).await;
            }
            _ => {}
        }
    }
}

fn row(version: VersionRef<'_>) -> Row {
    let VersionRef { key, position, op, value } = version;
    Row { key: key.to_vec(), position, op, value: value.to_vec() }
}

pub(super) fn all_rows(mut cursor: Box<dyn Cursor>) -> Result<Vec<Row>, StoreError> {
    std::iter::from_fn(|| cursor.next().map(|found| found.map(row)).transpose()).collect()
}

/// Compares everything that a snapshot retains with the model.
pub fn check_whole_state(snapshot: &Snapshot, checker: &Checker) -> Result<(), StoreError> {
    let (range, at, model) = (KeyRange::all(), snapshot.position(), &checker.model);
    checker.log.expect(snapshot.view().tip(), || "a store's position".to_owned());
    let kept = |mut rows: Vec<Row>| {
        rows.retain(|row| !reads::has_left(&row.key, row.position, model.reads_floor(at)));
        rows
    };
    let rows = kept(all_rows(snapshot.scan(&range)?)?);
    assert!(rows == kept(model.scan(&range, at)), "wrong rows at {at}");
    let expected = kept(model.history(&range, model.horizon(at), at));
    assert!(all_rows(snapshot.history(&range)?)? == expected, "a wrong history at {at}");
    Ok(())
}
