//! What a run sends to the leader.

use daybook_format::{Body, Label, MAX_BODY_BYTES, Proposal, Reads, Rebase, Space, Write};
use daybook_store::Reader;

use super::Transaction;
use super::pending::WRITE_FRAME_BYTES;
use super::put_back::Turned;
use crate::TooLarge;

impl Transaction {
    pub(in crate::client) fn proposal(&self, label: Label<'_>) -> Result<Proposal, TooLarge> {
        self.proposal_with(label, &Turned::new())
    }

    pub(in crate::client) fn proposal_with(
        &self,
        label: Label<'_>,
        turned: &Turned,
    ) -> Result<Proposal, TooLarge> {
        let by_key = &self.writes.by_key;
        let label_bytes = label.actor.len() + label.request_id.len() + label.reason.len();
        let mut body = Vec::with_capacity(self.writes.bytes + label_bytes + WRITE_FRAME_BYTES);
        let writes = by_key.iter().map(|(key, own)| Write {
            op: own.logged_op(key, turned),
            key,
            value: &own.value,
        });
        Body::encode(label, writes, &mut body);
        if body.len() > MAX_BODY_BYTES {
            return Err(TooLarge);
        }
        let rebases = by_key.values().zip(0..).filter_map(|(own, write)| {
            own.rebase.as_ref().map(|steps| Rebase { write, steps: steps.clone() })
        });
        let is_rebased = |key: &[u8]| by_key.get(key).is_some_and(|own| own.rebase.is_some());
        let mut reads = self.reads.lock().for_leader(is_rebased);
        reads.ranges.extend(self.replaced_ranges());
        Ok(Proposal {
            sequence: 0,
            snapshot: self.position(),
            place: None,
            reads: Reads { speculative: self.speculative_reads(), ..reads },
            rebases: rebases.collect(),
            body: body.into(),
        })
    }

    pub(in crate::client) fn writes_cluster_keys(&self) -> bool {
        self.writes.by_key.keys().next().is_some_and(|key| Space::of(key) == Some(Space::CLUSTER))
    }
}
