//! A client's transaction, run through a projection's production retry loop.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use daybook_format::{Label, Position};
use daybook_projection::{
    Ack, Attempts, CommitError, Finish, Projection, ReadError, Script, Transaction,
};
use daybook_store::Reader;
use rand::Rng;

use super::program::ROWS;
use super::{FAILED, Outcome, Outputs, Program, Receipt, Statement};
use crate::check::Checker;
use crate::profile::up_to;
use crate::world::{Stopwatch, Surroundings, World};

/// How long some clients stand still in a group: enough for its time to run out.
const DAWDLING: Duration = Duration::from_millis(55);

/// How a client behaves around its statements.
#[derive(Clone, Copy, Default)]
pub struct Manner {
    /// It is shown the results of this many statements before it sends the rest, as after `BEGIN`.
    pub shown_early: usize,
    pub begins_fresh: bool,
    /// A position that it has seen elsewhere.
    pub token: Position,
    /// The time between its statements and its commit.
    pub thinking: Duration,
}

impl World {
    pub(super) fn random_transaction(&mut self, index: usize) {
        let program = Program::draw(&mut self.rng, self.profile.keys);
        let mut manner = Manner::default();
        if self.rng.random_bool(if program.locked_rows().next().is_some() { 0.8 } else { 0.2 }) {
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

    pub fn transact_as(&mut self, index: usize, program: Program, manner: Manner) -> Receipt {
        let (checker, receipt) = (self.checker.clone(), Receipt::default());
        let began = checker.borrow().commit();
        let number = checker.borrow_mut().transactions.begin(program.clone(), began);
        let wait_limit = self.profile.wait_limit;
        let own = receipt.clone();
        self.spawn(index, move |projection, around| {
            let (attempts, session) = (projection.attempts(wait_limit), Session::default());
            Client { number, program, manner, wait_limit, checker, around, attempts, session }
                .run(projection, own)
        });
        receipt
    }
}

struct Client {
    number: usize,
    program: Program,
    manner: Manner,
    wait_limit: Duration,
    checker: Rc<RefCell<Checker>>,
    around: Surroundings,
    attempts: Attempts,
    session: Session,
}

#[derive(Default)]
struct Session {
    /// The statements so far.
    sent: Program,
    run: Option<Transaction>,
    outputs: Outputs,
    /// How many of the outputs the client has been shown.
    seen: usize,
    has_shown: bool,
    has_dawdled: bool,
    /// How long the client itself has stood still, which is no wait of its request's.
    paused: Duration,
    /// The rows that it was shown locked, and from which moment to which it relied on that.
    locks: (Vec<u32>, Range<u64>),
}

enum Stop {
    /// A statement's error is final.
    Failed,
    Refused(CommitError),
}

impl<E: Into<ReadError>> From<E> for Stop {
    fn from(error: E) -> Self {
        Self::Refused(error.into().into())
    }
}

impl Script for Client {
    type Error = Stop;

    fn error(error: CommitError) -> Stop {
        Stop::Refused(error)
    }

    fn parts(&mut self) -> (&mut Attempts, Option<&Transaction>) {
        (&mut self.attempts, self.session.run.as_ref())
    }

    async fn replay(&mut self, mut run: Transaction) -> Result<(), Stop> {
        let (token, session) = (self.manner.token, &mut self.session);
        assert!(run.position() >= token, "a transaction ran before its token, {token}");
        let outputs = session.sent.run(&mut run)?;
        if !outputs.starts_with(&session.outputs[..session.seen]) {
            return Err(Stop::Refused(CommitError::Changed));
        }
        (session.run, session.outputs) = (Some(run), outputs);
        Ok(())
    }

    async fn replay_briefly(&mut self, run: Transaction) -> Result<bool, Stop> {
        if self.number % 16 == 2 && !self.session.has_dawdled {
            self.session.has_dawdled = true;
            self.pause(DAWDLING).await;
        }
        self.replay(run).await?;
        let has_failed = self.has_failed();
        Ok(self.session.run.take_if(|_| has_failed).is_none())
    }

    fn has_failed(&self) -> bool {
        self.session.outputs.contains(&FAILED)
    }

    async fn fail(&mut self) -> Result<(), Stop> {
        self.show();
        Err(Stop::Failed)
    }

    async fn finish(&mut self) -> Result<Finish, Stop> {
        let (request_id, reason) = (self.number.to_string(), "because".repeat(self.number % 3));
        let actor = ["ann", "bo"][self.number % 2];
        let label = Label { actor, request_id: &request_id, reason: &reason };
        let run = self.session.run.as_ref().expect("it has run");
        self.attempts.finish(run, label).await.map_err(Stop::Refused)
    }
}

impl Client {
    async fn run(mut self, projection: Projection, receipt: Receipt) {
        let stopwatch = self.around.stopwatch();
        let result = self.converse().await;
        self.attempts.unlock();
        stopwatch.expect_at_most(self.wait_limit + self.session.paused);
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

    /// Sends the statements one at a time, and then commits.
    async fn converse(&mut self) -> Result<Position, Stop> {
        let Manner { shown_early, begins_fresh, token, thinking } = self.manner;
        let ack = if self.number.is_multiple_of(4) { Ack::OnApply } else { Ack::OnNotice };
        self.attempts.set_ack(ack);
        self.attempts.set_speculation((shown_early == 0 && self.number % 8 != 1).then_some(ROWS));
        let run = match begins_fresh {
            true => self.attempts.begin_fresh(token).await?,
            false => self.attempts.begin(token).await?,
        };
        self.replay(run).await?;
        for statement in self.program.0.clone() {
            let (session, step) = (&mut self.session, Program(vec![statement]));
            let run = session.run.as_mut().expect("it has run");
            session.outputs.extend(step.run(run)?);
            session.sent.0.extend(step.0);
            let is_shown = session.sent.0.len() == shown_early;
            if is_shown || run.has_locks() || self.has_failed() {
                self.confirm().await?;
            }
            if is_shown {
                self.show();
                self.session.locks.0 = self.session.sent.locked_rows().collect();
                self.session.locks.1.start = self.checker.borrow_mut().transactions.moment();
            }
        }
        if !thinking.is_zero() {
            self.pause(thinking).await;
        }
        self.session.locks.1.end = self.checker.borrow_mut().transactions.moment();
        self.commit().await
    }

    async fn pause(&mut self, duration: Duration) {
        let stopwatch = self.around.stopwatch();
        self.around.pause(duration).await;
        self.session.paused += stopwatch.ticked();
    }

    /// The results so far reach the client.
    fn show(&mut self) {
        let Session { sent, run, outputs, seen, .. } = &mut self.session;
        let (at, checker) = (run.as_ref().expect("it has run").position(), self.checker.borrow());
        checker.transactions.shown(self.number, sent, at, outputs, &checker.model);
        *seen = outputs.len();
        self.session.has_shown = true;
        self.attempts.rely_on_locks();
    }

    fn check(
        &self,
        projection: &Projection,
        result: Result<Position, Stop>,
        stopwatch: &Stopwatch,
    ) -> Outcome {
        let checker = &mut *self.checker.borrow_mut();
        let Session { run, outputs, locks: (rows, span), .. } = &self.session;
        let refusal = match result {
            Ok(at) => {
                rows.iter()
                    .for_each(|&row| checker.transactions.held(self.number, row, span.clone()));
                if run.as_ref().is_some_and(Transaction::has_writes) {
                    checker.transactions.told_committed(self.number, at, outputs);
                    let time = checker.model.stamp(at).0;
                    assert_eq!(self.attempts.commit_time(), Some(time), "the time of entry {at}");
                    return Outcome::Acknowledged(at);
                }
                checker.transactions.told_held(self.number, at, outputs, &checker.model);
                Err(Outcome::Unchanged)
            }
            Err(Stop::Failed) => Err(Outcome::Failed),
            Err(Stop::Refused(error)) => Ok(error),
        };
        let outcome = match refusal {
            Ok(CommitError::Unknown) => {
                // A lost leader or link is only a pause. Skipping entries is the one other cause.
                if !stopwatch.saw_rebuild() {
                    stopwatch.expect_at_least(self.wait_limit, Outcome::Unknown.name());
                }
                return Outcome::Unknown;
            }
            Ok(CommitError::TooLarge(_) | CommitError::TooManyLocks) => {
                panic!("a small transaction was refused as too large")
            }
            Ok(CommitError::Conflict { .. } | CommitError::Outrun { .. }) => Outcome::Conflict,
            Ok(CommitError::NotWritten(error)) => Outcome::refused(projection, &error, checker),
            Ok(CommitError::Changed) => Outcome::Changed,
            Ok(CommitError::Lapsed) => Outcome::Lapsed,
            Ok(CommitError::Deadlock) => Outcome::Deadlock,
            Ok(CommitError::Locked) => Outcome::Locked,
            Err(outcome) => outcome,
        };
        match outcome {
            Outcome::Conflict | Outcome::WaitLimit => {
                stopwatch.expect_at_least(self.wait_limit, outcome.name());
            }
            Outcome::Changed | Outcome::Lapsed | Outcome::Deadlock if !self.session.has_shown => {
                panic!("a transaction that had shown nothing was {}", outcome.name())
            }
            Outcome::Changed => {}
            Outcome::Lapsed | Outcome::Deadlock | Outcome::Locked => {
                assert!(run.as_ref().is_some_and(Transaction::has_locks), "it asked for no lock");
            }
            Outcome::Unchanged | Outcome::Unable | Outcome::Unfetched | Outcome::Failed => {}
            _ => panic!("a transaction at the newest position was {}", outcome.name()),
        }
        checker.transactions.told_not_written(self.number);
        outcome
    }
}
