//! Where a write's time goes. Each total, divided by the count that it names, gives a mean.

use daybook_log::Counters;
use daybook_projection::ProposalTimes;

use super::Page;
use crate::log_driver::WriteTimes;

#[rustfmt::skip]
pub(super) fn of_projection(page: &mut Page, times: ProposalTimes) {
    page.add("projection_proposals_total", times.proposals, "Transactions that it has proposed, with each repeat.");
    page.add("projection_proposal_queue_seconds_total", times.queued.as_secs_f64(), "What those waited to be sent to the leader.");
    page.add("projection_proposal_verdict_seconds_total", times.sent.as_secs_f64(), "What they then waited for their verdicts.");
}

#[rustfmt::skip]
pub(super) fn of_replica(page: &mut Page, counters: Counters, writes: WriteTimes) {
    page.add("log_draft_seconds_total", counters.in_draft.as_secs_f64(), "What the entries that it accepted as leader waited for their batch to leave.");
    page.add("log_replication_seconds_total", counters.replicating.as_secs_f64(), "What they then waited for a majority to sync it.");
    page.add("log_sync_seconds_total", writes.syncing.as_secs_f64(), "The time that its syncs of the log took, with their writes.");
    page.add("log_rest_seconds_total", writes.resting.as_secs_f64(), "What it waited after those for its clock to reach the entries' time.");
}
