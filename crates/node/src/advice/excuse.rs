//! When `daybook excuse` is a way out.

use daybook_cluster::Peer;
use daybook_format::ClusterVersion;

use super::{Advice, advice, is_older_build, is_running, list, names};
use crate::Survey;
use crate::report::{LogReport, Report};

/// The log replicas that do not run, or that the best connected of them cannot reach.
fn absent(survey: &Survey) -> Vec<Peer> {
    let absent_from = |(own, _): (&Report, _)| {
        let unreachable = &own.process.as_ref()?.unreachable;
        let is_absent = |node: &Report| !is_running(node) || unreachable.contains(&node.name);
        Some(names(survey, |node| node.name.is_log() && is_absent(node)))
    };
    survey.logs().filter_map(absent_from).min_by_key(Vec::len).unwrap_or_default()
}

/// For a cluster with no leader whose replicas all answer, although some are cut off from the rest.
pub fn cut_off(survey: &Survey) -> Option<Advice> {
    let (absent, all) = (absent(survey), survey.logs().count());
    let counts =
        |node: &Report| node.log().is_some_and(|log| log.confirmed) && !absent.contains(&node.name);
    let confirmed = names(survey, counts).len();
    (!absent.is_empty() && absent.len() * 2 < all && confirmed * 2 < all).then(|| {
        advice(
            format!(
                "Writes are stopped: the other log replicas cannot reach {}, and only {confirmed} \
                 of them can vouch for their disks.",
                list(&absent)
            ),
            format!("Mend the network between them.{}", offer(survey)),
        )
    })
}

/// The reports of the log replicas that are not `absent`.
fn others<'a>(survey: &'a Survey, absent: &'a [Peer]) -> impl Iterator<Item = &'a LogReport> {
    survey.logs().filter(|(node, _)| !absent.contains(&node.name)).map(|(_, log)| log)
}

/// A sentence to say that no excuse can free `daybook.reads`, if the `absent` log replicas may have the
/// only copies of some records. `survey` has at least the others, among so many `replicas`.
pub fn records_out_of_reach(survey: &Survey, absent: &[Peer], replicas: usize) -> Option<String> {
    let has_lost = |node: &Report| {
        !absent.contains(&node.name) && node.log().is_some_and(|log| log.lost_records)
    };
    let lost = names(survey, has_lost);
    (!absent.is_empty() && !lost.is_empty() && (absent.len() + lost.len()) * 2 > replicas).then(
        || {
            format!(
                "Files with records of reads are gone from {}, so {} may have the only copies. No \
             excuse can mend that, and daybook.reads may wait until an absent replica returns.",
                list(&lost),
                list(absent)
            )
        },
    )
}

/// As [`offer`], when only the records of reads wait for the absent.
pub fn offer_for_records(survey: &Survey) -> String {
    records_out_of_reach(survey, &absent(survey), survey.logs().count())
        .map_or_else(|| offer(survey), |why_not| format!(" {why_not}"))
}

/// A sentence to follow the advice to bring the absent log replicas back. It is empty if the reports
/// already show that the command would refuse, whatever the operator states.
pub fn offer(survey: &Survey) -> String {
    let absent = absent(survey);
    let sound = others(survey, &absent).filter(|log| !log.old_disk);
    let sound = sound.filter(|log| log.last_position > Some(0)).count();
    // A leader's log grows while the reports are gathered.
    let best = others(survey, &absent).filter_map(|log| log.last_position).max();
    let best = best.filter(|_| survey.leader().is_none());
    let is_obstacle = |node: &Report| {
        is_older_build(node)
            || node.projection().is_some_and(|it| {
                it.cluster_version.is_some_and(|version| version < ClusterVersion::EIGHTH.0)
                    || best.is_some() && it.replayed_position > best
            })
    };
    if absent.is_empty()
        || sound * 2 < survey.logs().count()
        || survey.nodes.iter().any(is_obstacle)
    {
        return String::new();
    }
    let has_dropped = |node: &Report| {
        !absent.contains(&node.name)
            && node.log().is_some_and(|log| log.dropped_write && !log.old_disk)
    };
    let dropped = names(survey, has_dropped);
    if sound.saturating_sub(dropped.len()) * 2 < survey.logs().count() {
        return format!(
            " An unreadable last write was dropped on {}, and the absent may have its only copy. So \
             `daybook excuse` refuses, unless you accept that loss with --accept-torn.",
            list(&dropped)
        );
    }
    format!(
        " If that will take long, and no other replica's disk has been replaced or put back from a \
         copy, run `daybook excuse {} --reason 'WHY'`.",
        Vec::from_iter(absent.iter().map(ToString::to_string)).join(" ")
    )
}
