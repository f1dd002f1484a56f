//! Getting a large write past small writers of its own rows.
//!
//! Each pass works out again the rows that changed during the one before, so the passes shorten. Other
//! writers wait only for the last, and for the proposal's journey. `transaction::sweeps` has one pass.

use std::time::Duration;

use daybook_format::Time;
use daybook_format::probe::reached;
use daybook_store::View;

use super::attempts::{Attempts, LAST_PASSES, LONGEST_HELD_RUN};
use super::revalidation::{LAST_PASS, MAX_PASSES};
use crate::{Awaited, CommitError, Script, Transaction};

/// After this many long passes that gain little, the writers cannot be caught up with.
const MAX_STALLS: u32 = 3;
/// A writer that waits this long still commits within the default wait limit.
const LONGEST_HOLD: Duration = Duration::from_secs(3);

/// How far one run has been mended.
#[derive(Default)]
pub(super) struct Mending {
    /// Set from a loss until the script takes it up.
    pub wanted: Option<Loss>,
    rounds: u32,
    /// When the last round began to hold others back.
    held_from: Option<Time>,
}

#[derive(Clone, Copy)]
pub(super) struct Loss {
    pub run_time: Duration,
    /// What its proposal should need to reach the leader.
    pub sending: Duration,
}

impl Attempts {
    /// Whether `run`, if it has lost, is mended and not made again.
    pub(super) fn may_mend(&self, run: &Transaction) -> bool {
        run.is_mendable()
            && self.is_fresh
            && self.mending.as_ref().is_none_or(|mending| mending.rounds < LAST_PASSES)
            && !self.must_lock(run)
    }

    /// A view with every write to what `run` has read, which others must then leave alone for `work`.
    async fn hold(
        &mut self,
        run: &Transaction,
        work: Duration,
    ) -> Result<Option<View>, CommitError> {
        self.waits.go_on(Awaited::Queue)?;
        match self.claim_writes(run, run.read_spans(), work).await {
            Ok(grant) => {
                self.mending.get_or_insert_default().held_from = Some(self.waits.now());
                Ok(self.await_grant(grant.after).await)
            }
            Err(denial) => self.after_denial(denial).await.map(|()| None),
        }
    }
}

/// Returns true if the script's run can be proposed again. If not, it has queued as a loser does.
pub(super) async fn mend<S: Script + ?Sized>(script: &mut S, loss: Loss) -> Result<bool, S::Error> {
    if catch_up(script, loss.sending).await? {
        reached("run-mended");
        return Ok(true);
    }
    let (attempts, run) = script.parts();
    attempts.leave_unless_locked();
    let run = run.expect("a run that could not be mended is kept");
    attempts.conflicted(run, loss.run_time + loss.sending).await.map_err(S::error)?;
    Ok(false)
}

async fn catch_up<S: Script + ?Sized>(script: &mut S, sending: Duration) -> Result<bool, S::Error> {
    let attempts = script.parts().0;
    let (now, mending) = (attempts.waits.now(), attempts.mending.get_or_insert_default());
    mending.rounds += 1;
    // The last round's hold may have been too short for this machine or this link.
    let last_hold = mending.held_from.take().map_or(Duration::ZERO, |from| now.since(from));
    let (mut shortest, mut stalls) = (Duration::MAX, 0);
    for _ in 0..MAX_PASSES {
        let waits = &script.parts().0.waits;
        let (started, view) = (waits.now(), waits.projection.view());
        if !script.mend(view).await? {
            return Ok(false);
        }
        let (attempts, run) = script.parts();
        let (run, took) = (run.expect("it has been mended"), attempts.waits.now().since(started));
        let has_gained = took + took / 4 < shortest;
        shortest = shortest.min(took);
        if took <= LAST_PASS || !has_gained && took <= LONGEST_HELD_RUN.max(sending) {
            let work = (LAST_PASS + took + sending).max(last_hold) * 2;
            match attempts.hold(run, work.min(LONGEST_HOLD)).await.map_err(S::error)? {
                Some(view) => return script.mend(view).await,
                None if attempts.must_lock(run) => return Ok(false),
                None => shortest = Duration::MAX,
            }
        } else if !has_gained {
            stalls += 1;
            if stalls == MAX_STALLS {
                break;
            }
        }
    }
    Ok(false)
}
