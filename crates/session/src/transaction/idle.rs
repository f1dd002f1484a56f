//! A transaction between its statements: see [`crate::pins`].

use daybook_format::Position;

use super::Work;

impl Work {
    /// The horizon for which the run has let go of its snapshot, if it has.
    pub(super) fn expired_at(&self) -> Option<Position> {
        self.run.own()?.txn.snapshot().view().expired_at()
    }

    /// Reads the same state from the store's newest files. Pins whatever cannot be moved.
    pub fn renew_snapshot(&mut self) {
        let newest = self.caller.engine.0.projection.view();
        // Past the horizon, such a transaction reads no more until it has left its snapshot.
        let only_reads = !self.intent.writes()
            && self.request.id.is_empty()
            && self.attempts.is_fresh()
            && self.steps.held().is_empty();
        self.drop_spent_rechecks();
        let mut kept = Vec::new();
        // A query that still shares the run has its own pin.
        if let Some(run) = self.run.unshared() {
            let may_expire = only_reads && !run.txn.has_locks();
            if !run.txn.renew(&newest, may_expire) {
                kept.push(run.txn.snapshot().view());
            }
            kept.extend(run.rechecks.iter().map(|recheck| recheck.view()));
        }
        let pasts = self.steps.iter().filter_map(|step| step.order.past.as_deref()?.as_ref().ok());
        kept.extend(pasts.map(|past| past.snapshot.view()));
        kept.dedup_by(|one, other| one.shares_parts(other));
        self.pins = kept.into_iter().map(|view| self.caller.pins.add(view)).collect();
    }
}
