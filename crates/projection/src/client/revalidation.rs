//! Bringing a scan up to date without running it again.
//!
//! The leader refuses a scan for any write into its range. The projection knows better: it looks
//! at each row written since the snapshot, and asks whether the scan would have noticed. If not,
//! the run is as true at the newer position, and is proposed from there. Each pass covers what
//! was written during the one before, so they shorten, and only the last holds other writers back.

use std::time::Duration;

use daybook_format::Position;
use daybook_format::probe::{planted, reached};
use daybook_store::View;

use super::attempts::{Attempts, LONGEST_HELD_RUN};
use crate::{ReadError, Transaction};

/// Others are held back only once a pass has been this short.
const LAST_PASS: Duration = Duration::from_millis(5);
/// Writes that arrive faster than they can be judged keep the passes long.
const MAX_PASSES: usize = 32;

impl Attempts {
    /// The view's position, if the run's reads, which are true at `since`, are true there too.
    pub(super) fn advanced(
        &self,
        run: &Transaction,
        view: &View,
        since: Position,
    ) -> Result<Option<Position>, ReadError> {
        let position = view.tip().position;
        if position <= since {
            return Ok(Some(since));
        }
        let mut holds = Ok(false);
        let mut check = || holds = run.holds_in(view, since);
        match run.has_read_much() {
            true => self.waits.projection.0.host.step_aside(&mut check),
            false => check(),
        }
        Ok(holds?.then_some(position))
    }

    /// The position to propose from, holding its scans if they were granted in time. The lease allows
    /// `sending` for the proposal's journey. `None` if the run has to be made again.
    pub(super) async fn revalidate(
        &mut self,
        run: &Transaction,
        mut since: Position,
        sending: Duration,
    ) -> Result<Option<Position>, ReadError> {
        for _ in 0..MAX_PASSES {
            let (started, view) = (self.waits.now(), self.waits.projection.view());
            let Some(position) = self.advanced(run, &view, since)? else { return Ok(None) };
            since = position;
            if self.waits.now().since(started) <= LAST_PASS {
                drop(view);
                return self.last_pass(run, since, sending).await;
            }
        }
        Ok(None)
    }

    async fn last_pass(
        &mut self,
        run: &Transaction,
        since: Position,
        sending: Duration,
    ) -> Result<Option<Position>, ReadError> {
        if sending > LONGEST_HELD_RUN {
            return Ok(Some(since));
        }
        // Later claims wait behind this one, so it must not wait long for an idle holder.
        let (work, patience) = (LAST_PASS + sending, self.waits.patience());
        let Ok(grant) = self.claim_briefly(run.coarse_spans(), work, false, patience).await else {
            return Ok(Some(since));
        };
        let Some(view) = self.await_grant(grant.after).await else { return Ok(Some(since)) };
        reached("scan-revalidated");
        if planted("last-pass-skipped") {
            return Ok(Some(view.tip().position.max(since)));
        }
        let position = self.advanced(run, &view, since)?;
        if position.is_none() {
            self.leave_unless_locked();
        }
        Ok(position)
    }
}
