//! A transaction on the straight path: one run, in place, which is freed once it has been proposed.
//!
//! Each step here is one that [`Work::add`] or [`Work::commit_with`] takes too. Wherever those would
//! wait, run again or have more to do after the commit, this gives up.

use std::sync::Arc;

use daybook_format::probe::planted;
use daybook_format::{Label, Position};
use daybook_projection::{LastWrite, StraightProposal};

use super::commit::has_more;
use super::run::Earlier;
use super::shadow::is_fixed_write;
use super::{Current, Order, Step, Work};
use crate::detour::without_waiting;
use crate::job::Pace;
use crate::plans::Plan;
use crate::settings::Settings;
use crate::{Detour, Outcome};

impl Work {
    /// Performs a write. Its outcome is true only if the run commits.
    pub fn add_straight(&mut self, mut order: Order) -> Result<Outcome, Detour> {
        without_waiting(self.admit(&mut order, Position::ORIGIN))?;
        if self.steps.is_empty() {
            let txn = self.attempts.try_begin(self.floor).ok_or(Detour::Wait)?;
            self.run = Current::Own(self.new_run(txn)?);
        }
        let run = self.run.get_mut();
        if order.fingerprint.is_some() {
            _ = run.look_up(&order.job);
            let Earlier::Nothing(_) = run.earlier else { return Err(Detour::Repeat) };
        }
        let effect = run.perform(&order, Pace::Brief)?.ok_or(Detour::Work)?;
        // Such a count needs the record of a read.
        if effect.matched.is_some_and(|it| it.rows == 0)
            && !planted("sql-straight-count-unrecorded")
        {
            return Err(Detour::Outcome);
        }
        if self.last_write.as_ref().is_some_and(|write| run.txn.has_missed(write)) {
            return Err(Detour::Wait);
        }
        self.steps.count(order.job.call.arguments.read_bytes());
        self.charge(effect.outcome.memory_bytes())?;
        let outcome = effect.outcome.clone();
        self.steps.push(order, Ok(effect));
        Ok(outcome)
    }

    /// The run's proposal, and what its commit would leave for the client's next transaction.
    pub fn propose_straight(
        &mut self,
        settings: &Arc<Settings>,
    ) -> Result<(StraightProposal, LastWrite), Detour> {
        self.attempts.note_statement(settings.wait_limit);
        self.name_request(settings)?;
        if self.drawn.deferred.is_pending()
            || self.run.get().host_reads.has_used_snapshot()
            || self.steps.iter().any(has_more)
        {
            return Err(Detour::Work);
        }
        self.caller.check_canceled()?;
        self.complete_run(self.steps.len())?;
        let (run, actor) = (self.run.get(), &self.caller.actor(&settings.person));
        let reason = if planted("sql-straight-reason-lost") { "" } else { &settings.reason };
        let label = Label { actor, request_id: &self.request.id, reason };
        self.caller.admit_writes(&run.txn, label, &run.committed)?;
        let proposal = self.attempts.straight_proposal(&run.txn, label).ok_or(Detour::Work)?;
        Ok((proposal, run.txn.as_last_write(Position::ORIGIN)))
    }

    /// Whether another run of its writes on the same snapshot must give the same proposal.
    pub fn is_fixed(&self) -> bool {
        let is_fixed = |step: &Step| {
            let planned = self.run.get().query(&step.order.job);
            planned.is_ok_and(|(_, it)| matches!(&it.plan, Plan::Write(it) if is_fixed_write(it)))
        };
        self.steps.iter().all(is_fixed)
    }

    /// For a transaction that has not been proposed.
    pub fn give_back_last_write(&mut self) -> Option<LastWrite> {
        self.last_write.take()
    }
}
