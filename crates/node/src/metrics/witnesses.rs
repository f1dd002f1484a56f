//! The metrics of witnesses, on both sides.

use daybook_read_log::WitnessFigures;

use super::Page;
use crate::log_driver::RingFigures;

#[rustfmt::skip]
pub(super) fn of_replica(page: &mut Page, ring: RingFigures) {
    page.flag("witness_sound", ring.is_sound, "Whether no record of a read relies on what it may have forgotten.");
    page.flag("witness_failing", ring.is_failing, "Whether its last attempt to keep records failed.");
    page.add("witness_held_bytes", ring.held_bytes, "Records that it holds until they commit. It takes no more past 2 MiB.");
    page.add("witness_syncs_total", ring.syncs, "Syncs of its ring.");
    page.add("witness_sync_seconds_total", ring.syncing.as_secs_f64(), "The time that those took.");
    page.add("witness_delay_seconds_total", ring.riding.as_secs_f64(), "What it waited to sync together with the log, where the replicas share a disk.");
}

#[rustfmt::skip]
pub(super) fn of_projection(page: &mut Page, sent: WitnessFigures) {
    page.add("read_log_witnesses", sent.witnesses, "The witnesses of its stream of records, or 0 if it has none.");
    page.add("read_log_chunks_total", sent.chunks, "Chunks of records that it sent to witnesses, and that became safe.");
    page.add("read_log_chunk_seconds_total", sent.waited.as_secs_f64(), "The time that those took.");
    page.add("read_log_chunks_committed_first_total", sent.chunks_committed_first, "Those that waited for a commit, since no majority of witnesses came first.");
    page.add("read_log_recoveries_total", sent.recoveries, "Other processes' streams that it has recovered.");
}
