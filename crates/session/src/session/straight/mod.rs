//! The straight path: a request that is one whole transaction of prepared writes runs in one pass.
//!
//! The pass waits for nothing, and goes through the general path's own functions for privileges,
//! plans, labels, memory and ids. It ends the transaction and frees its run *before* the verdict
//! comes, while all of that is still in the processor's cache.
//!
//! Whatever else happens, the session returns to its [`Checkpoint`], and the general path reads the
//! request from its start. So no error is ever given from here.

mod plain;
mod shape;
mod twin;

use std::sync::atomic::Ordering::Relaxed;

use daybook_format::probe::planted;
use daybook_projection::{FirstTry, LastWrite, Ruling, StraightProposal};
use daybook_value::Timestamp;

pub use self::plain::Checkpoint;
pub use self::shape::Shape;
use super::{Session, Then};
use crate::detour::without_waiting;
use crate::failure::CommitStatus;
use crate::statement::Action;
use crate::syntax::Command;
use crate::witness::Event;
use crate::{Argument, Call, Detour, Outcome, Reply, Statement, TrueAt, is_shadowing};

/// What the general path must know of a request that has been proposed already.
pub(super) enum Handover {
    /// Its first run has this snapshot and this verdict.
    Try(Box<FirstTry>),
    /// It may have committed. No statement of it may run, and any error must say so.
    Doubt,
}

/// What is left of a transaction once its pass has ended.
pub struct Proposed {
    /// Until it is sent.
    proposal: Option<StraightProposal>,
    write: LastWrite,
    began: Option<Timestamp>,
    /// Set only if [`is_shadowing`], and another run must give the same proposal.
    is_comparable: bool,
}

impl Proposed {
    /// Call it once.
    pub fn send(&mut self) -> impl Future<Output = Ruling> + use<> {
        self.proposal.take().expect("a proposal is sent once").send()
    }
}

impl Session {
    pub fn bind_straight(
        &mut self,
        statement: &Statement,
        arguments: &[Argument<'_>],
    ) -> Result<Call, Detour> {
        self.check_owner(statement)?;
        Ok(self.bind_in_place(statement, arguments).ok_or(Detour::Work)??)
    }

    /// Runs one of the statements that a [`Shape`] has accepted. Its outcome may leave only after
    /// the commit.
    pub fn execute_straight(&mut self, call: Call, then: Then) -> Result<Outcome, Detour> {
        self.begin_call(&call)?;
        match call.action() {
            Action::Command(Command::Commit { .. }) => Ok(Outcome::of("COMMIT")),
            Action::Command(_) => {
                let reply = without_waiting(self.command(call, then))?;
                let Reply::Done(outcome) = reply else { return Err(Detour::Statement) };
                self.renew_wait_limit();
                Ok(outcome)
            }
            _ => {
                self.check_may_run()?;
                without_waiting(self.caller().keep_pace())?;
                self.has_queried = true;
                let (None, standing) = self.place_statement(&call, then)? else {
                    return Err(Detour::Session);
                };
                self.check_writable(false)?;
                self.is_last_held = true;
                let (work, order) = self.order(call, standing, None);
                // A projection that caches may have waited in vain for a row.
                work.add_straight(order).inspect_err(|_| self.caller().waits.keep_spent())
            }
        }
    }

    /// Ends the pass. The session is then as after the commit, but for [`Session::hear_ruling`].
    pub fn propose_straight(&mut self) -> Result<Proposed, Detour> {
        self.usage.check_locals_were_used()?;
        let work = self.work.as_mut().expect("each shape has a write");
        let (proposal, write) = work.propose_straight(&self.scopes.current)?;
        let is_comparable = is_shadowing() && work.is_fixed();
        let proposed =
            Proposed { proposal: Some(proposal), write, began: self.began, is_comparable };
        self.last_write = work.give_back_last_write();
        self.end_committed();
        Ok(proposed)
    }

    /// Unless the transaction has committed, call [`Session::return_to`] next.
    pub fn hear_ruling(&mut self, proposed: Proposed, ruling: Ruling) -> Result<(), Detour> {
        let (handover, detour) = match ruling {
            Ruling::Committed(at, _) => {
                let caller = self.caller();
                caller.owe_outcome();
                caller.witness(Event::Commit { at });
                caller.unsent.release_unsaved();
                self.untold.note(CommitStatus::Committed(at));
                self.last_write = Some(proposed.write.at(at));
                if !planted("sql-straight-position-untold") {
                    self.positions.note(TrueAt::present(at), self.jobs);
                }
                self.renew_wait_limit();
                return Ok(());
            }
            Ruling::Refused(first) => (Handover::Try(first), Detour::Refused),
            Ruling::InDoubt if planted("sql-straight-doubt-runs-again") => {
                return Err(Detour::InDoubt);
            }
            Ruling::InDoubt => {
                // The connection may end before the general path has given the error.
                self.untold.note(CommitStatus::InDoubt);
                (Handover::Doubt, Detour::InDoubt)
            }
        };
        (self.handover, self.began) = (Some(handover), proposed.began);
        Err(detour)
    }

    /// Counts a request by the path that it took.
    pub fn count_request(&self, path: Result<(), Detour>) {
        let counts = &self.shared().counts;
        let count = match path {
            Ok(()) => &counts.straight_requests,
            Err(detour) => &counts.general_requests[detour as usize],
        };
        count.fetch_add(1, Relaxed);
    }
}
