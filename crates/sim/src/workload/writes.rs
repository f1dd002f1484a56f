//! A client's transaction, run through a projection's production retry loop.

use std::cell::RefCell;
use std::time::Duration;

use daybook_format::{KeyRange, Label, Position, Step};
use daybook_projection::{CommitError, Finish, Projection, ReadError, Transaction, WriteError};
use daybook_store::{Reader, StoreError};
use rand::Rng;

use super::reads::excuse;
use super::{Outputs, Pairs, Program, Statement, Tables};
use crate::check::Checker;
use crate::profile::up_to;
use crate::world::{Pauser, World};

impl World {
    pub fn transact(&mut self, index: usize, program: Program) {
        let checker = self.checker.clone();
        let began = checker.borrow().commit();
        let slow = !self.profile.faults.is_empty() && self.rng.random_bool(0.05);
        let client = Client {
            number: checker.borrow_mut().transactions.begin(program.clone(), began),
            program,
            wait_limit: self.profile.wait_limit,
            thinking: slow.then(|| up_to(&mut self.rng, Duration::from_millis(500))),
        };
        self.spawn(index, |projection, pauser| async move {
            client.run(&projection, &pauser, &checker).await;
        });
    }
}

struct Client {
    number: usize,
    program: Program,
    wait_limit: Duration,
    /// The time between its statements and its commit.
    thinking: Option<Duration>,
}

impl Client {
    async fn run(&self, projection: &Projection, pauser: &Pauser, checker: &RefCell<Checker>) {
        let outcome = self.commit(projection, pauser).await;
        self.report(projection, &outcome, &mut checker.borrow_mut());
        if let (Ok((Finish::Committed(position), _)), [Statement::AdvanceHorizon(to)]) =
            (outcome, &self.program.0[..])
        {
            projection.await_everywhere(position).await;
            let everywhere = &mut checker.borrow_mut().horizon_everywhere;
            *everywhere = (*to).max(*everywhere);
        }
    }

    async fn commit(
        &self,
        projection: &Projection,
        pauser: &Pauser,
    ) -> Result<(Finish, Outputs), CommitError> {
        let (request_id, reason) = (self.number.to_string(), "because".repeat(self.number % 3));
        let label = Label {
            actor: ["ann", "bo"][self.number % 2],
            request_id: &request_id,
            reason: &reason,
        };
        let (mut attempts, mut thinking) = (projection.attempts(self.wait_limit), self.thinking);
        loop {
            let mut run = attempts.begin(Position::ORIGIN).await?;
            let outputs = self.program.run(&mut run).map_err(ReadError::from)?;
            if let Some(thinking) = thinking.take() {
                pauser.pause(thinking).await;
            }
            match attempts.finish(&run, label).await? {
                Finish::RunAgain => {}
                finish => return Ok((finish, outputs)),
            }
        }
    }

    fn report(
        &self,
        projection: &Projection,
        outcome: &Result<(Finish, Outputs), CommitError>,
        checker: &mut Checker,
    ) {
        if let Err(CommitError::NotWritten(error)) = outcome {
            excuse(projection, error, checker);
        }
        let Checker { transactions, model, .. } = checker;
        match outcome {
            Ok((Finish::Committed(at), shown)) => {
                transactions.told_committed(self.number, *at, shown)
            }
            Ok((Finish::Held(at), shown)) => transactions.told_held(self.number, *at, shown, model),
            Ok((Finish::RunAgain, _)) => unreachable!("the loop goes on"),
            Err(CommitError::Unknown) => transactions.unknown += 1,
            Err(CommitError::TooLarge(_)) => panic!("a small transaction was refused as too large"),
            Err(_) => {
                transactions.refused += 1;
                transactions.told_not_written(self.number);
            }
        }
    }
}

impl Tables for Transaction {
    fn get(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(Reader::get(self, key)?.map(|version| version.value.into()))
    }

    fn scan(&mut self, range: &KeyRange) -> Result<Pairs, StoreError> {
        let (mut cursor, mut rows) = (Reader::scan(self, range)?, Vec::new());
        while let Some(row) = cursor.next()? {
            rows.push((row.key.to_vec(), row.value.to_vec()));
        }
        Ok(rows)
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
