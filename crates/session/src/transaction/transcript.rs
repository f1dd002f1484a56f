//! A transaction's statements with their results, and how far its client has been given those.

use std::ops::{Deref, DerefMut};

use daybook_value::{Result, SqlError};

use super::{Effect, Order};
use crate::caller::Caller;
use crate::pool::Share;

/// The most that a transaction keeps of its statements and their results.
const MAX_BYTES: usize = 320 << 20;

pub struct Step {
    pub order: Order,
    pub result: Result<Effect>,
}

/// As a slice, it is all the steps. First come those that the client has *seen*, and the rest are
/// *held*: a later run may still replace their results.
pub struct Transcript {
    steps: Vec<Step>,
    /// Invariant: 0 until a run has been fresh.
    seen: usize,
    /// The held step at which the run stopped with an error.
    failure: Option<usize>,
    bytes: usize,
    /// For those bytes and the run's.
    share: Share,
}

impl Transcript {
    pub fn new() -> Self {
        // Most transactions have one or two, and room for more would be a slower kind of block.
        let steps = Vec::with_capacity(2);
        Self { steps, seen: 0, failure: None, bytes: 0, share: Share::default() }
    }

    pub fn seen(&self) -> usize {
        self.seen
    }

    pub fn held(&self) -> &[Step] {
        &self.steps[self.seen..]
    }

    pub fn failure(&self) -> Option<usize> {
        self.failure
    }

    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    /// Those of the steps that have succeeded.
    pub fn effects(&self) -> impl Iterator<Item = &Effect> {
        self.steps.iter().flat_map(|step| &step.result)
    }

    pub fn effects_mut(&mut self) -> impl Iterator<Item = &mut Effect> {
        self.steps.iter_mut().flat_map(|step| &mut step.result)
    }

    /// Whether its last statement came after BEGIN, so that a `COMMIT` can carry an error.
    pub fn ends_in_block(&self) -> bool {
        self.steps.last().is_some_and(|last| last.order.is_in_block)
    }

    /// The place of the first held result that needs the commit's position or time.
    pub fn first_stamped(&self) -> Option<usize> {
        let is_stamped = |step: &Step| step.result.as_ref().is_ok_and(|e| !e.stamps.is_empty());
        self.held().iter().position(is_stamped).map(|it| self.seen + it)
    }

    pub fn holds_savepoint_command(&self) -> bool {
        self.held().iter().any(|step| step.order.changes_savepoints())
    }

    #[inline]
    pub fn push(&mut self, order: Order, result: Result<Effect>) {
        if result.is_err() {
            self.failure = Some(self.steps.len());
        }
        self.steps.push(Step { order, result });
    }

    /// Gives a step another result. An error that the client has not seen stops the run.
    pub fn replace(&mut self, place: usize, result: Result<Effect>) {
        if place >= self.seen && result.is_err() {
            self.failure = Some(place);
        }
        self.steps[place].result = result;
    }

    pub fn take_failure(&mut self) -> Option<usize> {
        self.failure.take()
    }

    /// Call when the client is given so many more results.
    pub fn see(&mut self, count: usize) {
        self.seen += count;
    }

    pub fn forget_last(&mut self) {
        self.steps.pop();
        self.failure.take_if(|place| *place == self.steps.len());
    }

    /// For a step that was counted as seen, and whose error then never left.
    pub fn forget_last_seen(&mut self) {
        self.seen -= 1;
        self.forget_held();
    }

    pub fn forget_held(&mut self) {
        self.steps.truncate(self.seen);
    }

    /// For the transaction's end.
    pub fn take_all(&mut self) -> Vec<Step> {
        std::mem::take(&mut self.steps)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Counts bytes that are already in use, for the next [`Transcript::charge`] to judge.
    pub fn count(&mut self, bytes: usize) {
        self.bytes += bytes;
    }

    /// Refuses more bytes unless they fit, beside a run of `run_bytes`.
    pub fn charge(&mut self, bytes: usize, run_bytes: usize, caller: &Caller) -> Result<()> {
        self.count(bytes);
        if self.bytes <= MAX_BYTES {
            return caller.cover_transaction(&mut self.share, self.bytes + run_bytes);
        }
        let limit = MAX_BYTES >> 20;
        let message = format!("a transaction's statements and results may take {limit} MiB");
        Err(SqlError::limit(message).with_hint("Commit more often, or read outside BEGIN."))
    }
}

impl Deref for Transcript {
    type Target = [Step];

    fn deref(&self) -> &[Step] {
        &self.steps
    }
}

impl DerefMut for Transcript {
    fn deref_mut(&mut self) -> &mut [Step] {
        &mut self.steps
    }
}
