//! Runs in a chain, which read rows that have not committed.
//!
//! Such a run counts as stale: its results leave only if it commits, and its errors never do.

use std::sync::Arc;

use daybook_catalog::spaces;

use daybook_format::{Position, Space};
use daybook_projection::Finish;
use daybook_store::Reader;
use daybook_value::Result;

use super::run::Run;
use super::{Effect, Work};
use crate::job::Pace;
use crate::settings::Settings;
use crate::witness::Event;

/// A chain's run never yields, and the rest of the chain waits for it.
const MAX_CHAINED_STEPS: usize = 32;

impl Work {
    /// The first space whose rows this transaction may guess at, if it may join a chain.
    pub(super) fn chaining(&self) -> Option<Space> {
        let may_chain = self.seen == 0 && !self.is_long && self.steps.len() <= MAX_CHAINED_STEPS;
        (may_chain && self.failure.is_none()).then_some(spaces::FIRST_USER)
    }

    /// Runs in a chain, for as long as each lost proposal ends in a place in one.
    /// `None` if the transaction must run again in the usual way.
    pub(super) async fn commit_in_chain(
        &mut self,
        settings: &Arc<Settings>,
    ) -> Result<Option<Position>> {
        while let Some(txn) = self.attempts.begin_chained() {
            (self.run, self.is_fresh) = (None, false);
            self.caller.witness(Event::RunAgain);
            let mut run = Run::new(&self.caller.engine.0, txn, Arc::clone(&self.drawn))?;
            let effects =
                self.steps.iter().map(|step| run.perform(&step.order, Pace::Brief).ok()?);
            let effects: Option<Vec<Effect>> = effects.collect();
            let is_plain = run.repeat().is_none() && !self.drawn.deferred.is_pending();
            let Some(effects) = effects.filter(|_| is_plain) else {
                self.attempts.leave_chain(&run.txn);
                break;
            };
            self.steps.iter_mut().zip(effects).for_each(|(step, effect)| step.result = Ok(effect));
            self.run = Some(run);
            let finish = self.propose(self.steps.len(), settings).await;
            if let Ok(Finish::Committed(at)) = finish {
                self.caller.witness(Event::Commit { at });
                self.witness_guessed_reads(at);
                return Ok(Some(at));
            }
            self.run = None;
            finish?;
        }
        Ok(None)
    }

    /// The run's reads were recorded at its snapshot, which does not have the rows that they show.
    fn witness_guessed_reads(&self, committed: Position) {
        if self.run.as_ref().is_some_and(|run| run.txn.has_guessed()) {
            let showing =
                self.steps.iter().filter(|step| step.result.as_ref().is_ok_and(Effect::shows_rows));
            showing.for_each(|step| step.order.job.witness_count(Some(committed.previous())));
        }
    }

    /// The position of the state that the results are true of.
    pub(super) fn read_position(&self) -> Option<Position> {
        let txn = &self.run.as_ref()?.txn;
        if txn.has_guessed() { self.position.map(Position::previous) } else { Some(txn.position()) }
    }
}
