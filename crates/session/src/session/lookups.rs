//! Queries about the past that follow each other in one request wait once, for all of their records.
//!
//! Such a result never changes, but it may not leave before its record is safe. So it is held while
//! the next query runs, and has a slot among the connection's replies as a transaction's results do. Anything else that the client asks for
//! releases them first, so if their wait fails, the error is the first one's and nothing else has
//! taken effect.

use daybook_query::ReadPoint;
use daybook_value::{Result, SqlError};

use super::{Session, Then};
use crate::position::Basis;
use crate::witness::Refused;
use crate::{Call, Outcome, Reply};

/// With this many held, or this much, the wait begins. It is then a small part of their time.
const MOST_RESULTS: usize = 256;
const MOST_BYTES: usize = 1 << 20;

/// Invariant: while there are any, the session has no `work`.
#[derive(Default)]
pub(super) struct Lookups {
    held: Vec<(Call, Outcome)>,
    bytes: usize,
    /// The last wait for their records has failed, and the session is being told so.
    has_failed: bool,
}

impl Lookups {
    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }
}

impl Session {
    /// Runs a query that is part of no transaction.
    pub(super) async fn look_up(
        &mut self,
        call: Call,
        point: Option<ReadPoint>,
        then: Then,
    ) -> Result<Reply> {
        let may_hold = then == Then::More && self.work.is_none();
        match (may_hold.then(|| call.clone()), self.read(call, point).await?) {
            (Some(call), Reply::Done(outcome)) if self.is_worth_holding(&outcome) => {
                // Its position is reported with its rows.
                self.positions.take_unreported();
                self.lookups.bytes += outcome.memory_bytes();
                self.lookups.held.push((call, outcome));
                Ok(Reply::Held)
            }
            (_, reply) => self.release_lookups().await.and(Ok(reply)),
        }
    }

    fn is_worth_holding(&self, outcome: &Outcome) -> bool {
        self.caller().unsent.has_unreleased()
            && outcome.at.is_some_and(|at| at.basis == Basis::Past)
            && self.lookups.held.len() < MOST_RESULTS
            && self.lookups.bytes + outcome.memory_bytes() <= MOST_BYTES
    }

    pub(super) async fn release_lookups(&mut self) -> Result<()> {
        if self.lookups.is_empty() { Ok(()) } else { Box::pin(self.wait_for_lookups()).await }
    }

    async fn wait_for_lookups(&mut self) -> Result<()> {
        let safe = self.caller().wait_to_release().await;
        self.lookups.has_failed = safe.is_err();
        safe?;
        let held = std::mem::take(&mut self.lookups).held;
        self.released.extend(held.into_iter().map(|(_, outcome)| outcome));
        self.renew_wait_limit();
        Ok(())
    }

    /// Releases them ahead of a later error. If that fails, returns the error that is the first one's.
    pub(super) async fn abort_lookups(&mut self, error: SqlError) -> SqlError {
        let error = match self.lookups.has_failed {
            true => error,
            false => self.release_lookups().await.err().unwrap_or(error),
        };
        if let Some((call, outcome)) = std::mem::take(&mut self.lookups).held.into_iter().next() {
            self.at_fault = Some(Refused::Call(call));
            self.note_position(outcome.at);
        }
        error
    }
}
