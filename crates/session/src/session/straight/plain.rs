//! The state from which a session may take the straight path, and how it returns to that.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use daybook_value::Text;

use super::Handover;
use crate::caller::Caller;
use crate::position::Positions;
use crate::session::odbc::Opening;
use crate::session::pooled::Mark;
use crate::session::state::{EarlyCommit, State};
use crate::settings::{Scopes, Settings, Usage};
use crate::{Detour, Session};

/// All that a pass can change of a plain session, apart from what every plain session has alike.
pub struct Checkpoint {
    settings: Arc<Settings>,
    reported: Option<Arc<Settings>>,
    stamp_reported: Option<(Text, Option<Mark>)>,
    positions: Positions,
    jobs: u64,
}

impl Session {
    /// Whether it is between transactions, and holds nothing that a commit or an error must deal with.
    ///
    /// The patterns name every field, so that a new one does not compile until it has been judged.
    pub fn check_plain(&self) -> Result<(), Detour> {
        let Self {
            seat,
            state,
            work,
            began,
            usage,
            at_fault,
            lookups,
            released,
            is_last_held,
            scopes,
            cursors,
            has_queried,
            is_in_script,
            is_changing_hands,
            early_commit,
            opening,
            has_set_row_security,
            handover,
            // The pass uses these as the general path does.
            barrier: _,
            untold: _,
            baseline: _,
            last_write: _,
            error_permit: _,
            own_change: _,
            statements: _,
            // These are in the checkpoint.
            reported: _,
            guest: _,
            positions: _,
            jobs: _,
            // These are about portals, scripts and open transactions, and the pass has none.
            next_portal: _,
            closed_from: _,
            pooling: _,
            next_review: _,
        } = self;
        if *state != State::Idle {
            return Err(Detour::Part);
        }
        let is_plain = work.is_none()
            && began.is_none()
            && at_fault.is_none()
            && handover.is_none()
            && lookups.is_empty()
            && released.is_empty()
            && cursors.is_empty()
            && scopes.are_settled()
            && *usage == Usage::default()
            && *opening == Opening::NoneYet
            && *early_commit == EarlyCommit::No
            && !(*is_last_held || *has_queried || *is_in_script)
            && !(*is_changing_hands || *has_set_row_security)
            && is_plain(&seat.0);
        if is_plain { Ok(()) } else { Err(Detour::Session) }
    }

    /// Call on a plain session, before the first statement of a pass.
    pub fn checkpoint(&self) -> Checkpoint {
        Checkpoint {
            settings: Arc::clone(&self.scopes.current),
            reported: self.reported.clone(),
            stamp_reported: self.guest.reported.clone(),
            positions: self.positions,
            jobs: self.jobs,
        }
    }

    /// Undoes a pass, whose output must be dropped too. The request keeps its `now()`, what is left of
    /// its wait limit, any cancel, and the numbers from which its random values are drawn.
    pub fn return_to(&mut self, checkpoint: Checkpoint) {
        if let Some(mut work) = self.work.take() {
            self.last_write = work.give_back_last_write();
        }
        let Checkpoint { settings, reported, stamp_reported, positions, jobs } = checkpoint;
        (self.scopes, self.usage) = (Scopes::new(settings), Usage::default());
        (self.reported, self.guest.reported) = (reported, stamp_reported);
        self.positions = positions;
        // What may have committed has used up its numbers, or the next request would draw the same.
        if !matches!(self.handover, Some(Handover::Doubt)) {
            self.jobs = jobs;
        }
        (self.state, self.opening) = (State::Idle, Opening::NoneYet);
        (self.has_queried, self.is_last_held) = (false, false);
        self.renew_barrier();
    }
}

fn is_plain(caller: &Caller) -> bool {
    let Caller {
        // Each statement of the pass checks these, by the general path's own functions.
        admission: _,
        is_canceled: _,
        allowance: _,
        // The pass keeps these up in the same way.
        waits: _,
        is_owed_outcome: _,
        timeouts: _,
        activity: _,
        unsent: _,
        finders: _,
        usual_digest: _,
        twinning: _,
        // These are for cursors and long statements, and no commit has to deal with them.
        holdings: _,
        pins: _,
        long_work: _,
        // These say who it is.
        engine: _,
        role: _,
        name: _,
        peer: _,
        address: _,
        key: _,
        seed: _,
        // These wake it.
        canceled: _,
        task: _,
        is_terminated,
        has_advisory_locks,
    } = caller;
    !is_terminated.load(Relaxed) && !has_advisory_locks.load(Relaxed)
}
