//! A client's transaction, run through a projection's production retry loop.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use daybook_format::{KeyRange, Label, Position, Step};
use daybook_projection::{
    Ack, CommitError, Finish, Projection, ReadError, Transaction, WriteError,
};
use daybook_store::{Reader, Snapshot, StoreError, Version, Watch};
use rand::Rng;

use super::program::{ROWS, count_of};
use super::reads::all_rows;
use super::{Outcome, Outputs, Pairs, Program, Receipt, Statement, Tables};
use crate::check::{Checker, Row};
use crate::profile::up_to;
use crate::world::{Stopwatch, Surroundings, World};

/// How long some clients stand still in a chain: enough to be passed over.
const DAWDLING: Duration = Duration::from_millis(35);

/// How a client behaves around its statements.
#[derive(Clone, Copy, Default)]
pub struct Manner {
    /// It is shown the results of this many statements before it sends the rest, as after `BEGIN`.
    shown_early: usize,
    begins_fresh: bool,
    /// A position that it has seen elsewhere.
    token: Position,
    /// The time between its statements and its commit.
    thinking: Duration,
}

impl World {
    pub(super) fn random_transaction(&mut self, index: usize) {
        let program = Program::draw(&mut self.rng, self.profile.keys);
        let mut manner = Manner::default();
        if self.rng.random_bool(0.2) {
            manner.shown_early = self.rng.random_range(1..=program.0.len());
            manner.begins_fresh = self.rng.random_bool(0.3);
        }
        if self.rng.random_bool(0.1) {
            manner.token = self.checker.borrow().commit();
        }
        if self.rng.random_bool(0.05) {
            manner.thinking = up_to(&mut self.rng, Duration::from_millis(500));
        }
        self.transact_as(index, program, manner);
    }

    pub fn transact(&mut self, index: usize, program: Program) -> Receipt {
        self.transact_as(index, program, Manner::default())
    }

    fn transact_as(&mut self, index: usize, program: Program, manner: Manner) -> Receipt {
        let (checker, receipt) = (self.checker.clone(), Receipt::default());
        let began = checker.borrow().commit();
        let number = checker.borrow_mut().transactions.begin(program.clone(), began);
        let wait_limit = self.profile.wait_limit;
        let client =
            Client { number, program, manner, wait_limit, dawdled: Cell::default(), checker };
        let own = receipt.clone();
        self.spawn(index, |projection, around| client.run(projection, around, own));
        receipt
    }
}

struct Client {
    number: usize,
    program: Program,
    manner: Manner,
    wait_limit: Duration,
    dawdled: Cell<Duration>,
    checker: Rc<RefCell<Checker>>,
}

impl Client {
    async fn run(self, projection: Projection, around: Surroundings, receipt: Receipt) {
        let stopwatch = around.stopwatch();
        let result = self.commit(&projection, &around).await;
        stopwatch.expect_at_most(self.wait_limit + self.manner.thinking + self.dawdled.get());
        let outcome = self.check(&projection, result, &stopwatch);
        if let (Outcome::Acknowledged(position), [Statement::AdvanceHorizon(to)]) =
            (outcome, &self.program.0[..])
        {
            projection.await_everywhere(position).await;
            let everywhere = &mut self.checker.borrow_mut().horizon_everywhere;
            *everywhere = (*to).max(*everywhere);
        }
        receipt.settle(outcome, &mut self.checker.borrow_mut());
    }

    async fn commit(
        &self,
        projection: &Projection,
        around: &Surroundings,
    ) -> Result<(Finish, Outputs), CommitError> {
        let (request_id, reason) = (self.number.to_string(), "because".repeat(self.number % 3));
        let actor = ["ann", "bo"][self.number % 2];
        let label = Label { actor, request_id: &request_id, reason: &reason };
        let Manner { shown_early, begins_fresh, token, mut thinking } = self.manner;
        let (early, late) = self.program.0.split_at(shown_early);
        let (early, late) = (Program(early.to_vec()), Program(late.to_vec()));
        let mut attempts = projection.attempts(self.wait_limit);
        attempts.set_ack(if self.number.is_multiple_of(4) { Ack::OnApply } else { Ack::OnWord });
        attempts.set_chaining((shown_early == 0 && self.number % 8 != 1).then_some(ROWS));
        loop {
            let mut run = match attempts.begin_chained() {
                Some(run) => {
                    if self.number % 16 == 2 && self.dawdled.replace(DAWDLING).is_zero() {
                        around.pause(DAWDLING).await;
                    }
                    run
                }
                None if begins_fresh => attempts.begin_fresh(token).await?,
                None => attempts.begin(token).await?,
            };
            assert!(run.position() >= token, "a transaction ran before its token, {token}");
            let mut outputs = early.run(&mut run).map_err(ReadError::from)?;
            if shown_early > 0 {
                let Some(at) = attempts.confirm(&run).await? else { continue };
                let checker = self.checker.borrow();
                checker.transactions.shown(self.number, &early, at, &outputs, &checker.model);
            }
            outputs.extend(late.run(&mut run).map_err(ReadError::from)?);
            if !thinking.is_zero() {
                around.pause(std::mem::take(&mut thinking)).await;
            }
            match attempts.finish(&run, label).await? {
                Finish::RunAgain => {}
                finish => {
                    if let Finish::Committed(at) = finish {
                        let time = self.checker.borrow().model.stamp(at).0;
                        assert_eq!(attempts.commit_time(), Some(time), "the time of entry {at}");
                    }
                    return Ok((finish, outputs));
                }
            }
        }
    }

    fn check(
        &self,
        projection: &Projection,
        result: Result<(Finish, Outputs), CommitError>,
        stopwatch: &Stopwatch,
    ) -> Outcome {
        let checker = &mut *self.checker.borrow_mut();
        let outcome = match result {
            Ok((Finish::Committed(at), shown)) => {
                checker.transactions.told_committed(self.number, at, &shown);
                return Outcome::Acknowledged(at);
            }
            Ok((Finish::Held(at), shown)) => {
                checker.transactions.told_held(self.number, at, &shown, &checker.model);
                Outcome::Unchanged
            }
            Ok((Finish::RunAgain, _)) => unreachable!("the loop goes on"),
            Err(CommitError::Unknown) => {
                // A lost leader or link is only a pause. Skipping entries is the one other cause.
                if !stopwatch.saw_rebuild() {
                    stopwatch.expect_at_least(self.wait_limit, Outcome::Unknown.name());
                }
                return Outcome::Unknown;
            }
            Err(CommitError::TooLarge(_)) => panic!("a small transaction was refused as too large"),
            Err(CommitError::Conflict { .. } | CommitError::Outrun { .. }) => Outcome::Conflict,
            Err(CommitError::NotWritten(error)) => Outcome::refused(projection, &error, checker),
        };
        match outcome {
            Outcome::Conflict | Outcome::WaitLimit => {
                stopwatch.expect_at_least(self.wait_limit, outcome.name());
            }
            Outcome::Unchanged | Outcome::Unable => {}
            _ => panic!("a transaction at the newest position was {}", outcome.name()),
        }
        checker.transactions.told_not_written(self.number);
        outcome
    }
}

/// For a scan that uses nothing of its rows but their counts.
struct CountWatch;

impl Watch for CountWatch {
    fn notices(&self, _: &[u8], rows: [Option<&Version>; 2], _: &Snapshot) -> bool {
        let [old, new] = rows.map(|row| row.map(|row| count_of(&row.value)));
        old != new
    }
}

impl Tables for Transaction {
    fn get(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(Reader::get(self, key)?.map(|version| version.value.into()))
    }

    fn scan(&mut self, range: &KeyRange) -> Result<Pairs, StoreError> {
        let rows = all_rows(Reader::scan(self, range)?)?;
        Ok(rows.into_iter().map(|row| (row.key, row.value)).collect())
    }

    fn scan_counts(&mut self, range: &KeyRange) -> Result<Pairs, StoreError> {
        let rows = all_rows(self.scan_watched(range, &|| Arc::new(CountWatch))?)?;
        Ok(rows.into_iter().map(|row| (row.key, row.value)).collect())
    }

    fn history(&mut self, range: &KeyRange) -> Result<Vec<Row>, StoreError> {
        all_rows(Reader::history(self, range)?)
    }

    fn write(
        &mut self,
        key: &[u8],
        old: Option<&[u8]>,
        new: Option<Vec<u8>>,
    ) -> Result<(), StoreError> {
        let written = match (old, new) {
            (None, Some(new)) => self.insert(key.to_vec(), new).map_err(WriteError::from),
            (Some(_), Some(new)) => self.update(key.to_vec(), new).map_err(WriteError::from),
            (old, None) => self.delete(key.to_vec(), old.unwrap_or_default().to_vec()),
        };
        written.map_err(|error| match error {
            WriteError::Store(error) => error,
            WriteError::TooLarge(error) => panic!("{error}"),
        })
    }

    fn undoing(&mut self, program: &Program) -> Result<Outputs, StoreError> {
        let savepoint = self.savepoint();
        let outputs = program.run(self);
        self.roll_back_to(&savepoint);
        outputs
    }

    fn peek(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(Transaction::peek(self, key)?.map(|version| version.value.into()))
    }

    fn rebase(&mut self, key: &[u8], new: Vec<u8>, steps: Vec<Step>) -> Result<(), StoreError> {
        self.update_rebasable(key.to_vec(), new, steps).expect("a row is small");
        Ok(())
    }
}
