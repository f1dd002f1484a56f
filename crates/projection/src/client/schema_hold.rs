//! Keeping the schema still for a transaction that has lost to a change of it.
//!
//! Any change of schema conflicts with every transaction, since it may be a `REVOKE`. So a loser
//! claims the schema's key, and only those who change the schema wait for its next run.
//!
//! Such a claim may queue behind a change that itself waits for a long run. So nobody queues for the
//! schema after one loss to it, which the next run will most likely not repeat.

use std::time::Duration;

use daybook_format::probe::reached;
use daybook_format::queue::{Claim, Span};
use daybook_store::Reader;

use super::attempts::Attempts;
use crate::{ReadError, Transaction};

/// A change of schema that waits this long still commits within the default wait limit.
const SCHEMA_LEASE: Duration = Duration::from_secs(3);

impl Attempts {
    /// Call when `run` has lost. Those who have waited for it get their turn.
    pub(super) fn note_schema_change(&mut self, run: &Transaction) {
        if self.queueing.holds_schema {
            self.leave_unless_locked();
        }
        let has_changed = self.waits.projection.view().schema_changed() > run.position();
        self.queueing.losses_to_schema += u32::from(has_changed);
    }

    /// What to add to a loser's claim.
    pub(super) fn schema_span(&self, run: &Transaction) -> Option<Span> {
        self.may_queue_for_schema().then(|| run.schema_span())
    }

    fn may_queue_for_schema(&self) -> bool {
        self.queueing.losses_to_schema > 1
    }

    /// For a run that is too long to hold rows.
    pub(super) async fn hold_schema(
        &mut self,
        run: &Transaction,
        run_time: Duration,
    ) -> Result<(), ReadError> {
        if self.queueing.losses_to_schema == 0 || run_time > SCHEMA_LEASE {
            return Ok(());
        }
        self.fresh_view().await?;
        // As a lock, it outlasts the brief claims of a scan's last pass. Beside real locks it must
        // not be one, or they would end with its lease.
        let is_lock = !self.is_locking();
        let may_wait = self.may_queue_for_schema();
        let claim =
            Claim { is_lock, may_wait, ..self.brief_claim(vec![run.schema_span()], SCHEMA_LEASE) };
        if let Ok(grant) = self.claim(claim, self.waits.for_queue()).await
            && let Some(view) = self.await_grant(grant.after).await
        {
            reached("schema-held");
            self.floor = self.floor.max(view.tip().position);
            self.queueing.holds_schema = true;
        }
        Ok(())
    }
}
