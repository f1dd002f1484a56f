//! `/metrics`, in Prometheus's text format.

mod background;
mod hops;
mod witnesses;

use std::fmt::{Display, Write};
use std::sync::atomic::Ordering::Relaxed;

use daybook_evidence::compare::Finding;
use daybook_log::{Role as LogRole, Status, Trouble};
use daybook_wire::{WAIT_BUCKETS_MS, Waits};

use crate::Node;
use crate::node::Role;
use crate::projection_driver::ProjectionHandle;
use crate::report::{ArchiveReport, CacheReport, NodeState};

#[derive(Default)]
struct Page(String);

impl Page {
    /// A name that ends in `_total` is a counter, and any other a gauge.
    fn add(&mut self, name: &str, value: impl Display, help: &str) {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        let name = format!("daybook_{name}");
        _ = writeln!(self.0, "# HELP {name} {help}\n# TYPE {name} {kind}\n{name} {value}");
    }

    fn waits(&mut self, name: &str, waits: Waits, help: &str) {
        let (name, mut count) = (format!("daybook_{name}"), 0);
        _ = writeln!(self.0, "# HELP {name} {help}\n# TYPE {name} histogram");
        let edges = WAIT_BUCKETS_MS.iter().map(|&millis| (millis as f64 / 1000.0).to_string());
        for (edge, more) in edges.chain(["+Inf".into()]).zip(waits.counts) {
            count += more;
            _ = writeln!(self.0, "{name}_bucket{{le=\"{edge}\"}} {count}");
        }
        _ = writeln!(self.0, "{name}_sum {}\n{name}_count {count}", waits.total.as_secs_f64());
    }

    fn flag(&mut self, name: &str, value: bool, help: &str) {
        self.add(name, u8::from(value), help);
    }
}

pub(crate) fn render(node: &Node) -> String {
    let mut page = Page::default();
    any_node(&mut page, node);
    match &node.role {
        Role::Log(handle) => {
            let status = handle.status();
            log(&mut page, &status);
            hops::of_replica(&mut page, status.counters, handle.write_times());
            page.flag("log_keeps_marker", handle.keeps_marker(), "Whether its marker is in place.");
            tree(&mut page, handle.tree.status());
            page.flag(
                "log_trim_failing",
                handle.trimming.report().problem.is_some(),
                "Whether it is to trim, and cannot read an archive back.",
            );
            page.flag(
                "log_needs_parent",
                handle.trimming.report().parent_archive.is_some(),
                "Whether it needs the archive that its cluster was restored from.",
            );
            witnesses::of_replica(&mut page, handle.ring_figures());
        }
        Role::Projection(handle) => {
            projection(&mut page, handle);
            hops::of_projection(&mut page, handle.projection.status().proposal_times);
            store(&mut page, handle);
            background::of_projection(&mut page, handle);
            let cache = handle.cache.as_ref().map(|it| it.report(handle.projection.store()));
            page.flag(
                "cache_failing",
                cache.as_ref().is_some_and(|it| it.problem.is_some()),
                "Whether it caches, and cannot read its snapshot or move to the next.",
            );
            if let Some(cache) = &cache {
                caching(&mut page, cache);
            } else {
                comparison(&mut page, handle);
                archives(&mut page, &handle.archiver.reports(), node.process().clock);
            }
            clients(&mut page, handle.engine.stats());
            witnesses::of_projection(&mut page, handle.engine.read_log().witness_figures());
        }
    }
    page.0
}

#[rustfmt::skip]
fn any_node(page: &mut Page, node: &Node) {
    let (state, process, traffic) = (node.report().state, node.process(), node.network.traffic());
    page.flag("serving", state == NodeState::Serving, "Whether the node is serving.");
    page.flag("failed", state == NodeState::Failed, "Whether it has stopped answering for good.");
    page.add("certificate_expiry_seconds", process.certificate_expires, "When its certificate expires, in Unix time.");
    page.add("roster_generation", process.generation, "The generation of its list of members.");
    page.add("disk_free_bytes", process.disk_free_bytes, "Free space under the data folder.");
    page.add("disk_size_bytes", process.disk_total_bytes, "All space under the data folder.");
    page.add("peers_unreachable", process.unreachable.len(), "Members that it has no connection to.");
    page.add("peer_connections_total", traffic.connections.load(Relaxed), "Connections opened with other nodes.");
    page.add("peer_sent_bytes_total", traffic.sent_bytes.load(Relaxed), "Bytes sent to other nodes.");
    page.add("peer_received_bytes_total", traffic.received_bytes.load(Relaxed), "Bytes received from other nodes.");
    page.add("peer_writes_total", traffic.writes.load(Relaxed), "Writes to other nodes, each of one or more messages.");
    page.add("peer_dropped_messages_total", traffic.dropped_messages.load(Relaxed), "Messages that found no connection or a full queue.");
}

#[rustfmt::skip]
fn log(page: &mut Page, status: &Status) {
    let has = |test: fn(&Trouble) -> bool| status.troubles.iter().any(test);
    let counters = status.counters;
    page.flag("log_leader", status.role == LogRole::Leader, "Whether this replica leads.");
    page.flag("log_confirmed", status.confirmed, "Whether it counts toward a majority.");
    page.flag("log_damaged", has(|t| matches!(t, Trouble::Damaged { .. })), "Whether it has entries to repair.");
    page.flag("log_disk_full", has(|t| *t == Trouble::DiskFull), "Whether a full disk has stopped its writes.");
    page.flag("log_disk_hung", has(|t| *t == Trouble::DiskHung), "Whether one write has taken its disk two seconds so far.");
    page.add("log_sound_replicas", status.sound.len(), "On the leader, the replicas that count, answer, can write and are near the commit point.");
    page.add("log_term", status.term.0, "Its term.");
    page.add("log_commit_position", status.commit, "The commit point that it knows.");
    page.add("log_durable_position", status.durable, "The last entry that it has synced.");
    page.add("log_last_position", status.last, "The last entry that it holds.");
    page.add("log_floor_position", status.floor, "The last entry that it leaves to the archives.");
    page.add("log_feeds", status.feeds, "Projections that it feeds.");
    page.add("log_elections_total", counters.elections_started, "Elections that it started.");
    page.add("log_elections_for_silence_total", counters.elections_for_silence, "Those that followed a leader's silence.");
    page.add("log_elections_for_slowness_total", counters.elections_for_slowness, "Those that followed a leader's slowness.");
    page.flag("log_slow", status.measured.is_slow, "Whether its round trips are clearly longer than another replica's, and than they were.");
    page.flag("log_cut_off", status.measured.quorum_round_trip.is_none(), "Whether it hears too few replicas for a quorum.");
    if let Some(time) = status.measured.quorum_round_trip {
        page.add("log_quorum_round_trip_seconds", time.as_secs_f64(), "What a commit would spend on the network if it led.");
    }
    if let Some(time) = status.measured.election_timeout {
        page.add("log_election_timeout_seconds", time.as_secs_f64(), "How long it lets its leader be silent.");
    }
    page.add("log_accepted_total", counters.proposals_accepted, "Transactions that it accepted as leader.");
    page.add("log_rebased_rows_total", counters.rows_rebased, "Busy rows that it rebased as leader.");
    page.add("log_conflicts_total", counters.refused_conflict, "Proposals refused for a conflict.");
    page.add("log_too_old_total", counters.refused_too_old, "Proposals sent back to be checked again.");
    page.add("log_busy_total", counters.refused_busy, "Proposals refused as busy.");
    page.add("log_syncs_total", counters.syncs, "Syncs of the log.");
    page.add("log_sealed_segments_total", counters.segments_sealed, "Segments sealed and compressed.");
    page.add("log_repairs_total", counters.segments_repaired, "Damaged segments replaced from a peer.");
    page.add("log_scrub_passes_total", counters.scrub_passes, "Complete checks of its files.");
}

#[rustfmt::skip]
fn tree(page: &mut Page, tree: daybook_proof::TreeStatus) {
    page.add("tree_size", tree.size, "The last entry that its Merkle tree covers.");
    page.add("tree_agreed_size", tree.agreed_size, "The largest size at which another tree has had its root.");
    page.add("tree_repairs_total", tree.repairs, "Times that damaged hashes were computed again.");
}

#[rustfmt::skip]
fn projection(page: &mut Page, handle: &ProjectionHandle) {
    let status = handle.projection.status();
    page.add("projection_applied_position", status.replayed, "The last entry applied, or replayed while recovering.");
    if let Some(durable) = status.durable {
        page.add("projection_durable_position", durable.position, "The last entry that its files hold.");
    }
    page.add("projection_commit_position", status.commit, "The highest commit point that it has heard of.");
    page.add("projection_horizon_position", status.horizon, "The oldest position that it answers for.");
    if let Some(age) = status.staleness {
        page.add("projection_staleness_seconds", age.as_secs_f64(), "The age of the newest commit point that it has applied.");
    }
    page.flag("projection_sheds_clients", handle.shedding.strain().is_shedding, "Whether it is too slow, and sends its clients elsewhere.");
    page.waits("sql_wait_seconds", handle.server.waits(), "From reading a client's request to having its answer.");
    page.add("projection_apply_rate", status.apply_rate, "Entries that it can apply in a second.");
    page.add("projection_pending_writes", status.pending_writes, "Transactions that wait for the leader.");
    page.add("projection_conflicts_total", status.conflicts, "Proposals that the leader refused for a conflict.");
    let left = status.rebuild.map_or(0, |copy| copy.total_bytes.saturating_sub(copy.copied_bytes));
    page.add("projection_rebuild_left_bytes", left, "What is still to be copied from a peer.");
}

#[rustfmt::skip]
fn comparison(page: &mut Page, handle: &ProjectionHandle) {
    let progress = handle.comparison.progress();
    page.add("comparison_items_total", progress.items, "Versions and stamps found to be the same on a peer.");
    page.add("comparison_passes_total", progress.passes, "Complete comparisons of its rows.");
    page.flag("comparison_unable", matches!(progress.finding, Finding::Unable { .. }), "Whether it cannot compare its rows.");
    page.flag("comparison_behind", matches!(progress.finding, Finding::Behind { .. }), "Whether an entry has waited over a minute to be compared.");
    page.flag("comparison_disputed", matches!(progress.finding, Finding::Disputed { .. }), "Whether its rows and a peer's differ.");
}

#[rustfmt::skip]
fn archives(page: &mut Page, reports: &[ArchiveReport], clock: u64) {
    let each = |value: fn(&ArchiveReport) -> u64| reports.iter().map(value);
    page.add("archives", reports.len(), "Archives that the cluster writes to.");
    page.add("archive_position", each(|it| it.archived_position).min().unwrap_or(0), "The last entry that every archive holds.");
    page.add("archive_snapshot_position", each(|it| it.snapshot_position).min().unwrap_or(0), "Every archive has a snapshot of at least this position.");
    page.add("archive_lag_seconds", each(|it| it.lag_ms).max().unwrap_or(0) as f64 / 1000.0, "How long the oldest entry that some archive lacks has waited.");
    page.flag("archive_failing", reports.iter().any(|it| it.problem.is_some()), "Whether it cannot add to an archive, or check one.");
    page.flag("archive_damaged", reports.iter().any(|it| it.damage.is_some()), "Whether it has found damage in an archive, and could not mend it.");
    page.add("archive_mended_total", each(|it| it.mended_files).sum::<u64>(), "Files of archives that it has mended.");
    page.add("archive_cold_parts", each(|it| it.cold_parts).sum::<u64>(), "Parts that it could not check, since they are in cold storage.");
    let since = reports.iter().filter_map(|it| it.checked_since).min();
    let age = since.map(|since| clock.saturating_sub(since));
    page.add("archive_unchecked_seconds", age.unwrap_or(0), "The longest that a part may have gone unread, if it is the projection that checks them.");
}

#[rustfmt::skip]
fn caching(page: &mut Page, cache: &CacheReport) {
    page.add("cache_snapshot_position", cache.snapshot_position, "The position of the snapshot that it rests on.");
    page.add("cache_limit_bytes", cache.limit_bytes, "The most that it keeps of that on its disk.");
    page.add("cache_kept_bytes", cache.kept_bytes, "What it keeps of that now.");
    page.add("cache_peer_fetches_total", cache.peer_fetches, "Misses that a peer answered.");
    page.add("cache_archive_fetches_total", cache.archive_fetches, "Misses that the archive answered.");
    page.add("cache_failed_fetches_total", cache.failed_fetches, "Misses that nothing answered.");
    page.add("cache_wrong_reads_total", cache.wrong_reads, "Fetched or kept bytes that failed their checksum.");
}

#[rustfmt::skip]
fn store(page: &mut Page, handle: &ProjectionHandle) {
    let stats = handle.projection.store().stats();
    page.add("store_memory_bytes", stats.tail_bytes, "Versions that are not yet in files.");
    page.add("store_disk_bytes", stats.disk_bytes, "The size of its files.");
    page.add("store_versions", stats.disk_versions, "Versions in its files.");
    page.add("store_runs", stats.runs, "Sorted runs. It rises when merging falls behind.");
    page.add("store_cleaned_position", stats.cleaned, "The horizon at the last cleanup. The next waits until it would drop a tenth of what it rewrites.");
    page.add("store_reads_floor_position", handle.projection.view().reads_floor(), "The last entry whose records of reads it leaves to the log.");
    page.add("store_flushed_bytes_total", stats.flushed_bytes, "Bytes written from memory.");
    page.add("store_merged_bytes_total", stats.merged_bytes, "Bytes written by merges.");
    page.add("store_dropped_versions_total", stats.dropped_versions, "Versions removed below the horizon or that floor.");
    page.add("store_damage_total", handle.health.damages.load(Relaxed), "Times that a damaged file was found.");
    let repairs = handle.projection.repairs();
    page.add("store_repaired_files_total", repairs.repaired_files, "Damaged files that were replaced alone, from a peer's versions.");
    page.add("store_repair_fetched_bytes_total", repairs.fetched_bytes, "Bytes fetched for those.");
    page.flag("store_troubled", handle.health.problem().is_some(), "Whether writing or checking its files is failing.");
}

#[rustfmt::skip]
fn clients(page: &mut Page, stats: daybook_session::Stats) {
    page.add("sql_connections", stats.connections, "Open sessions.");
    page.add("sql_long_statements", stats.long_statements, "Statements running on threads of their own.");
    page.add("sql_reports_running", stats.reports.seated, "Reports that have a seat.");
    page.add("sql_reports_waiting", stats.reports.waiting, "Reports that wait for a seat, memory or disk.");
    page.add("sql_report_restarts_total", stats.reports.restarts, "Times that a report gave way, to run again later.");
    page.add("sql_logins_total", stats.logins, "Successful logins.");
    page.add("sql_failed_logins_total", stats.failed_logins, "Refused logins.");
    page.add("sql_reads_total", stats.reads, "Reads answered.");
    page.add("sql_commits_total", stats.commits, "Transactions committed.");
    page.add("sql_reruns_total", stats.reruns, "Times that a transaction was run again.");
    page.add("read_log_waiting_bytes", stats.read_log_bytes, "Records of reads that have not committed.");
    page.add("sql_spill_bytes", stats.spill_bytes, "What running statements hold on disk.");
    page.add("sql_spilled_bytes_total", stats.spilled_bytes, "Bytes that statements have written to disk.");
    page.add("sql_errors_total", stats.errors, "Errors sent to clients.");
    requests(page, &stats);
}

fn requests(page: &mut Page, stats: &daybook_session::Stats) {
    let name = "daybook_sql_requests_total";
    let help = "Requests by the path that they took, and why that was not the straight one.";
    _ = writeln!(page.0, "# HELP {name} {help}\n# TYPE {name} counter");
    _ = writeln!(page.0, "{name}{{path=\"straight\"}} {}", stats.straight_requests);
    for (detour, count) in daybook_session::Detour::ALL.iter().zip(stats.general_requests) {
        _ = writeln!(page.0, "{name}{{path=\"general\",cause=\"{}\"}} {count}", detour.name());
    }
}
