//! Keeping the schema still for a transaction that has lost to a change of it.
//!
//! Any change of schema conflicts with every transaction, since it may be a `REVOKE`. So a loser
//! claims the schema's key, and only those who change the schema wait for its next run.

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
        self.queueing.has_lost_to_schema |= has_changed;
    }

    /// What to add to a loser's claim.
    pub(super) fn schema_span(&self, run: &Transaction) -> Option<Span> {
        self.queueing.has_lost_to_schema.then(|| run.schema_span())
    }

    /// For a run that is too long to hold rows.
    pub(super) async fn hold_schema(
        &mut self,
        run: &Transaction,
        run_time: Duration,
    ) -> Result<(), ReadError> {
        let Some(span) = self.schema_span(run).filter(|_| run_time <= SCHEMA_LEASE) else {
            return Ok(());
        };
        self.fresh_view().await?;
        // As a lock, it outlasts the brief claims of a scan's last pass. Beside real locks it must
        // not be one, or they would end with its lease.
        let is_lock = !self.is_locking();
        let claim = Claim { is_lock, ..self.brief_claim(vec![span], SCHEMA_LEASE) };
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
