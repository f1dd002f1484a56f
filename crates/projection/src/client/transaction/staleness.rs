//! Whether later writes have changed what a run read.

use daybook_format::{Position, Step};
use daybook_store::{Reader, Result, View};

use super::Transaction;
use crate::LastWrite;

impl Transaction {
    /// For the client's next transaction, once this one has committed at `position`.
    pub fn as_last_write(&self, position: Position) -> LastWrite {
        LastWrite::new(position, self.writes.by_key.keys().map(Vec::as_slice))
    }

    /// Whether it began before `write` was applied, and may have read what that changed.
    pub fn has_missed(&self, write: &LastWrite) -> bool {
        let ignores_cells = |key: &[u8]| {
            let steps = self.writes.by_key.get(key).and_then(|own| own.rebase.as_ref());
            steps.is_some_and(|steps| !steps.iter().any(|step| matches!(step, Step::Expect { .. })))
        };
        self.position() < write.position() && self.reads.lock().may_depend_on(write, ignores_cells)
    }

    /// Whether [`Transaction::holds_in`] may take long.
    pub(in crate::client) fn has_read_much(&self) -> bool {
        self.reads.lock().is_large()
    }

    /// Whether the reads, known to be true at `since`, are still true at the view's tip.
    /// It gives false once `must_stop`, which it asks for each write that it judges, gives true.
    pub(in crate::client) fn holds_in(
        &self,
        view: &View,
        since: Position,
        must_stop: &mut dyn FnMut() -> bool,
    ) -> Result<bool> {
        // Below the horizon, the evidence of a change may have been cleaned up.
        if since < view.horizon() || since < view.schema_changed() || self.has_speculated() {
            return Ok(false);
        }
        Ok(since == view.tip().position
            || !self.reads.lock().written_since((view, since), |_| true, must_stop)?)
    }
}
