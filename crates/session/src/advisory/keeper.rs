//! What a projection does unasked for its advisory locks: it renews their lease, frees those that
//! were abandoned, and ends the sessions that have lost one.

use std::time::Duration;

use daybook_format::protocol::OWN_WAIT_LIMIT;
use daybook_format::{Label, Position};
use daybook_projection::Transaction;
use daybook_runtime::{sleep, timeout};
use daybook_value::Result;
use daybook_write::commit_error;

use super::{Claims, REASON, fence, record};
use crate::Engine;

const TICK: Duration = Duration::from_secs(1);
/// Between two rounds, however many sessions take locks or end meanwhile.
const REST: Duration = Duration::from_millis(10);
/// In one entry.
const MAX_FREED: usize = 1000;

impl Engine {
    /// Never returns. While no session has a lock, it does nothing at all.
    pub(crate) async fn keep_advisory_locks(&self) {
        let locks = &self.0.advisory;
        let is_idle = |claims: &Claims| claims.by_session.is_empty() && claims.abandoned.is_empty();
        loop {
            if is_idle(&locks.claims.lock()) {
                locks.changed.notified().await;
            }
            let renewed = self.renew_and_free().await;
            if let Err(error) = self.end_deposed_sessions(&self.0.projection.view()).and(renewed) {
                tracing::debug!(%error, "advisory locks were not kept");
            }
            sleep(REST).await;
            _ = timeout(TICK, locks.changed.notified()).await;
        }
    }

    async fn renew_and_free(&self) -> Result<()> {
        let (shared, process) = (&*self.0, self.0.process());
        let (abandoned, has_holder) = {
            let claims = shared.advisory.claims.lock();
            let mut all = claims.by_session.values().flat_map(|own| own.values());
            let abandoned = Vec::from_iter(claims.abandoned.iter().take(MAX_FREED).copied());
            (abandoned, all.any(|claim| claim.held_at.is_some()))
        };
        let latest = || shared.projection.view().latest();
        if abandoned.is_empty()
            && !(has_holder && process.must_renew(&latest(), shared.log_time())?)
        {
            return Ok(());
        }
        // Every proposal that takes a lock has read the lease. So once this has committed, none that
        // was abandoned in doubt still can.
        let work = |txn: &mut Transaction| {
            for &(id, token) in &abandoned {
                if record::free(id, process, token, txn)?
                    && shared.advisory.claims.lock().unfenced.contains(&token)
                {
                    fence::refuse_earlier_runs(txn)?;
                }
            }
            process.renew(txn, shared.log_time())
        };
        let terms =
            (Position::ORIGIN, Label { reason: REASON, ..Label::default() }, OWN_WAIT_LIMIT);
        shared.projection.transact(terms, work).await.map_err(commit_error)?.0?;
        let Claims { abandoned: all, unfenced, .. } = &mut *shared.advisory.claims.lock();
        all.drain(..abandoned.len()).for_each(|(_, token)| _ = unfenced.remove(&token));
        Ok(())
    }
}
