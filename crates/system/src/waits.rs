//! One run's waits for the log's answers, on a thread that may block.

use std::pin::pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use daybook_projection::ReadError;
use daybook_runtime::{Instant, block_at_most};
use daybook_value::{Result, interrupt};
use daybook_write::WaitBudget;

/// How often a waiting thread looks for a cancel.
const CHECK_EVERY: Duration = Duration::from_millis(20);

pub struct LogWaits<'a> {
    statement: &'a WaitBudget,
    /// A copy, since a cursor's query runs beside its session's later statements.
    own: WaitBudget,
    has_asked: AtomicBool,
}

impl<'a> LogWaits<'a> {
    pub fn new(statement: &'a WaitBudget) -> Self {
        let own = WaitBudget::new(statement.limit());
        if !interrupt::is_detached() {
            own.lower_to(statement.left());
        }
        Self { statement, own, has_asked: AtomicBool::new(false) }
    }

    /// Gives `ask` what is left of the wait limit. Only the first answer is taken off it: later ones
    /// are work that grows with the log.
    pub fn ask<T, F>(&self, ask: impl FnOnce(Duration) -> F) -> Result<T>
    where
        F: Future<Output = Result<T, ReadError>>,
    {
        let started = Instant::now();
        let mut answer = pin!(ask(self.own.left()));
        let answer = loop {
            if let Some(answer) = block_at_most(CHECK_EVERY, &mut answer) {
                break answer;
            }
            interrupt::check()?;
        };
        if answer.is_err() || !self.has_asked.swap(true, Relaxed) {
            let waited = started.elapsed();
            self.own.take(waited);
            if !interrupt::is_detached() {
                self.statement.take(waited);
            }
        }
        answer.map_err(|error| self.own.refusal(error))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use daybook_runtime::block_for;

    use super::*;

    #[test]
    fn an_answer_has_what_its_statement_left_and_only_the_first_is_charged() {
        let (statement, left) =
            (WaitBudget::new(Duration::from_secs(7200)), Duration::from_secs(3600));
        statement.lower_to(left);
        let (waits, wait) = (LogWaits::new(&statement), Duration::from_millis(5));
        let ask = || {
            let answer = async |given| {
                block_for(wait);
                Ok(given)
            };
            waits.ask(answer).unwrap()
        };
        assert_eq!(ask(), left);
        assert!(statement.left() <= left - wait);
        assert_eq!([ask(), ask()], [statement.left(); 2]);
    }

    #[test]
    fn a_query_that_has_outlasted_its_statement_shares_no_limit_with_the_next() {
        let (limit, left) = (Duration::from_secs(7200), Duration::from_secs(3600));
        let (next, query) =
            (WaitBudget::new(limit), interrupt::Interrupt::new(None, Arc::default()));
        next.lower_to(left);
        query.detach();
        let answer = async |given| {
            block_for(Duration::from_millis(5));
            Ok(given)
        };
        assert_eq!(query.watch(|| LogWaits::new(&next).ask(answer)).unwrap(), limit);
        assert_eq!(next.left(), left);
    }
}
