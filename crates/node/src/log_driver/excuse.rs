//! A log replica's part in `daybook excuse`.

use daybook_format::Position;
use daybook_format::excuse::Excuse;
use daybook_log::{Account, ExcuseRefused};

use super::LogHandle;

impl LogHandle {
    /// `None` while it takes no part in the log.
    pub async fn account(&self, positions: &[Position]) -> Option<Account> {
        let witness = &self.inbox.witness;
        let life = witness.life().await;
        let account = self.inspect(|replica| replica.account(positions))?;
        let has_dropped_end = account.has_dropped_end || witness.has_dropped_end();
        Some(Account { life, has_dropped_end, has_lost_ring: witness.has_lost_ring(), ..account })
    }

    pub fn accept_excuse(&self, excuse: Excuse, reason: String) -> Result<(), ExcuseRefused> {
        let excused = Vec::from_iter(excuse.excused().map(|id| id.to_string())).join(", ");
        let orderer = self.inbox.orderer.get().expect("it has started");
        let taken = reason.clone();
        tokio::task::block_in_place(|| orderer.lock().replica.accept_excuse(excuse, taken))?;
        tracing::warn!(excused, reason, "the operator has excused log replicas");
        Ok(())
    }
}
