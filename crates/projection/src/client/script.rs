//! The transaction loop: a script is run again and again, until its results are final.
//!
//! The first run is on whatever snapshot the projection has, which may be stale. If the
//! transaction reaches its commit before any result is wanted, the leader's check is the only one
//! needed. A speculative run is stale too. Every other run is on a *fresh* snapshot, one that holds
//! all that was acknowledged before the transaction began, and only then may a result or an error
//! leave early. A run that changes a result which has left ends the transaction.

use std::time::Duration;

use daybook_format::probe::planted;
use daybook_format::{Label, Position};
use daybook_store::{Reader, View};

use super::attempts::{Attempts, Finish};
use super::mending::mend;
use crate::{CommitError, Projection, Transaction};

/// A transaction's statements so far, with their results. The provided methods are the loop.
#[allow(async_fn_in_trait, reason = "no caller is generic, so each future's traits are known")]
pub trait Script {
    type Error;

    fn error(error: CommitError) -> Self::Error;

    /// Its attempts, and the run that has performed its statements, unless that was spoilt.
    fn parts(&mut self) -> (&mut Attempts, Option<&Transaction>);

    /// Performs every statement in `run`, up to the first error that the client has not seen.
    /// Refuses with [`CommitError::Changed`] if a result that the client has seen differs.
    async fn replay(&mut self, run: Transaction) -> Result<(), Self::Error>;

    /// The same for a speculative run, which must not wait for anything. Returns false, and keeps
    /// nothing of the run, if any statement fails or is slow.
    async fn replay_briefly(&mut self, run: Transaction) -> Result<bool, Self::Error>;

    /// Moves the run to the view's tip by [`Transaction::splice`], and corrects its results. Returns
    /// false if it must be made again. Only a script that has begun a sweep is asked.
    async fn mend(&mut self, _: View) -> Result<bool, Self::Error> {
        Ok(false)
    }

    /// Whether the run stopped at an error that the client has not seen.
    fn has_failed(&self) -> bool;

    /// Whether a fresh run must be made again before anything of it is shown.
    async fn is_outdated(&mut self) -> Result<bool, Self::Error> {
        Ok(false)
    }

    /// Gives the run's error, which is true at a fresh position. `Ok` if the run has gone stale since.
    async fn fail(&mut self) -> Result<(), Self::Error>;

    /// Passes the run to [`Attempts::finish`].
    async fn finish(&mut self) -> Result<Finish, Self::Error>;

    /// A script that can be interrupted wraps this and [`Script::lock`], which only wait.
    async fn begin_fresh(&mut self) -> Result<Transaction, Self::Error> {
        self.parts().0.begin_fresh(Position::ORIGIN).await.map_err(|it| Self::error(it.into()))
    }

    async fn lock(&mut self) -> Result<bool, Self::Error> {
        let (attempts, run) = self.parts();
        attempts.lock(run.expect("a run has asked for the locks")).await.map_err(Self::error)
    }

    /// Performs every statement on a fresh snapshot, with the locks that they ask for.
    async fn run_again(&mut self) -> Result<(), Self::Error> {
        let was_stale = !self.parts().0.is_fresh;
        let fresh = self.begin_fresh().await?;
        let is_same =
            |run: &Transaction| run.position() == fresh.position() && !run.has_speculated();
        if !(was_stale && self.parts().1.is_some_and(is_same)) {
            self.replay(fresh).await?;
        }
        self.take_locks().await
    }

    /// Takes the locks that a fresh run has asked for, and runs again if their rows have changed.
    async fn take_locks(&mut self) -> Result<(), Self::Error> {
        while let (attempts, Some(run)) = self.parts()
            && attempts.must_lock(run)
            && !self.lock().await?
        {
            let run = match self.parts().0.queueing.permit.take() {
                Some(permit) => Transaction::speculative(permit),
                None => self.begin_fresh().await?,
            };
            self.replay(run).await?;
        }
        Ok(())
    }

    /// After a fresh run: runs again until there is no error, or one that is final.
    async fn settle(&mut self) -> Result<(), Self::Error> {
        loop {
            if !self.is_outdated().await? {
                if !self.has_failed() {
                    return Ok(());
                }
                self.fail().await?;
            }
            self.run_again().await?;
        }
    }

    /// Makes every result so far final, so that it may leave before the commit.
    async fn confirm(&mut self) -> Result<(), Self::Error> {
        match self.parts().0.is_fresh || planted("stale-result-shown") {
            true => self.take_locks().await?,
            false => self.run_again().await?,
        }
        self.settle().await
    }

    /// Commits a script that has not failed. Returns where it landed, or where its reads hold.
    async fn commit(&mut self) -> Result<Position, Self::Error> {
        loop {
            if self.parts().1.is_some()
                && let Finish::Committed(at) | Finish::Held(at) = self.finish().await?
            {
                return Ok(at);
            }
            // Few come this far, and the others should not pay for the size of this future.
            Box::pin(recover(self)).await?;
        }
    }
}

/// Makes the run that follows a lost one.
async fn recover<S: Script + ?Sized>(script: &mut S) -> Result<(), S::Error> {
    if let Some(loss) = script.parts().0.mending.as_mut().and_then(|it| it.wanted.take())
        && mend(script, loss).await?
    {
        return Ok(());
    }
    if let Some(run) = script.parts().0.begin_speculating() {
        if script.replay_briefly(run).await? {
            return Ok(());
        }
        script.parts().0.stop_speculating(false);
    }
    script.run_again().await?;
    script.settle().await
}

impl Projection {
    /// Runs `work` as a transaction of its own at `floor` or later, as often as it takes.
    pub async fn transact<T, E>(
        &self,
        (floor, label, wait_limit): (Position, Label<'_>, Duration),
        work: impl FnMut(&mut Transaction) -> Result<T, E>,
    ) -> Result<(Result<T, E>, Position), CommitError> {
        let mut attempts = self.attempts(wait_limit);
        let run = attempts.begin(floor).await?;
        let mut script = Function { attempts, label, work, done: None };
        script.replay(run).await?;
        let position = script.commit().await?;
        Ok((script.done.expect("it has run").1, position))
    }
}

/// A script of one function. Its error is a result like any other, of a run that writes nothing.
struct Function<'a, F, R> {
    attempts: Attempts,
    label: Label<'a>,
    work: F,
    done: Option<(Transaction, R)>,
}

impl<T, E, F: FnMut(&mut Transaction) -> Result<T, E>> Script for Function<'_, F, Result<T, E>> {
    type Error = CommitError;

    fn error(error: CommitError) -> CommitError {
        error
    }

    fn parts(&mut self) -> (&mut Attempts, Option<&Transaction>) {
        (&mut self.attempts, self.done.as_ref().map(|(run, _)| run))
    }

    async fn replay(&mut self, mut run: Transaction) -> Result<(), CommitError> {
        let result = (self.work)(&mut run);
        if result.is_err() {
            run.discard_writes();
        }
        self.done = Some((run, result));
        Ok(())
    }

    async fn replay_briefly(&mut self, _: Transaction) -> Result<bool, CommitError> {
        Ok(false)
    }

    fn has_failed(&self) -> bool {
        false
    }

    async fn fail(&mut self) -> Result<(), CommitError> {
        Ok(())
    }

    async fn finish(&mut self) -> Result<Finish, CommitError> {
        self.attempts.finish(&self.done.as_ref().expect("it has run").0, self.label).await
    }
}
