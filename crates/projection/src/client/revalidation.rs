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
use crate::{CommitError, ReadError, Transaction};

/// Others are held back only once a pass has been this short.
pub(super) const LAST_PASS: Duration = Duration::from_millis(5);
/// Writes that arrive faster than they can be judged keep the passes long.
pub(super) const MAX_PASSES: usize = 32;
/// A pass looks at the clock once in this many writes.
const WRITES_PER_CHECK: u32 = 64;

impl Attempts {
    /// The view's position, if the run's reads, which are true at `since`, are true there too.
    pub(super) fn advanced(
        &mut self,
        run: &Transaction,
        view: &View,
        since: Position,
    ) -> Result<Option<Position>, ReadError> {
        self.pass(run, view, since, Duration::MAX)
    }

    /// [`Attempts::advanced`], which also gives `None` once it has taken longer than `longest`.
    fn pass(
        &mut self,
        run: &Transaction,
        view: &View,
        since: Position,
        longest: Duration,
    ) -> Result<Option<Position>, ReadError> {
        let position = view.tip().position;
        if position <= since {
            return Ok(Some(since));
        }
        if !run.has_read_much() {
            return Ok(run.holds_in(view, since, &mut || false)?.then_some(position));
        }
        let (waits, started) = (&self.waits, self.waits.now());
        let timeout = waits.client.as_ref().and_then(|client| client.run_timeout());
        let timeout = timeout.map_or(Duration::MAX, |it| it.saturating_sub(self.revalidated_for));
        let (mut holds, mut writes) = (Ok(false), 0_u32);
        let is_late = || waits.now().since(started) > timeout.min(longest);
        let mut must_stop = || {
            writes = writes.wrapping_add(1);
            writes % WRITES_PER_CHECK == 0 && (waits.is_canceled() || is_late())
        };
        let mut check = || holds = run.holds_in(view, since, &mut must_stop);
        waits.projection.0.host.step_aside(&mut check);
        let took = waits.now().since(started);
        self.revalidated_for += took;
        match holds? {
            _ if self.waits.is_canceled() => Err(ReadError::Canceled),
            false if took > timeout => Err(ReadError::TimedOut),
            holds => Ok(holds.then_some(position)),
        }
    }

    /// The position to propose from, holding its scans if they were granted in time. The lease allows
    /// `sending` for the proposal's journey. `None` if the run has to be made again.
    pub(super) async fn revalidate(
        &mut self,
        run: &Transaction,
        mut since: Position,
        (run_time, sending): (Duration, Duration),
    ) -> Result<Option<Position>, CommitError> {
        // Passes that have grown by the whole wait limit will not catch up.
        let mut longest = None;
        for _ in 0..MAX_PASSES {
            let (started, view) = (self.waits.now(), self.waits.projection.view());
            let passed = self.pass(run, &view, since, longest.unwrap_or(Duration::MAX))?;
            let took = self.waits.now().since(started);
            let is_outrun = took > *longest.get_or_insert(took.saturating_add(self.waits.limit));
            match passed {
                Some(position) => since = position,
                None if is_outrun => return Err(CommitError::Outrun { run_time }),
                None => return Ok(None),
            }
            if took <= LAST_PASS {
                drop(view);
                return Ok(self.last_pass(run, since, sending).await?);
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
