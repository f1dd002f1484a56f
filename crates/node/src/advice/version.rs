//! Advice on builds that differ, and on an upgrade that is not finished.

use daybook_format::ClusterVersion;

use super::{Advice, advice, list, names};
use crate::Survey;
use crate::report::Report;

fn is_built_before(node: &Report, version: ClusterVersion) -> bool {
    node.process.as_ref().is_some_and(|it| it.build_version < version.0)
}

/// Whether it is of a release that cannot run beside this one.
pub(super) fn is_older_build(node: &Report) -> bool {
    is_built_before(node, ClusterVersion::OLDEST)
}

pub(super) fn older_builds(survey: &Survey) -> Option<Advice> {
    let older = names(survey, is_older_build);
    (!older.is_empty()).then(|| {
        advice(
            format!(
                "A release before 0.6.0 runs on {}. This build cannot run beside it, or judge its \
                 soundness.",
                list(&older)
            ),
            "To upgrade, stop every node, then start them all with this build. Until then, use that \
             release's `daybook status`.",
        )
    })
}

/// The version in force, if a projection that serves can say.
fn cluster_version(survey: &Survey) -> Option<ClusterVersion> {
    let serving = survey.nodes.iter().filter(|node| node.is_serving());
    serving.filter_map(|node| node.projection()?.cluster_version).max().map(ClusterVersion)
}

/// Names the members that keep the version from rising, or that it has left behind.
pub(super) fn unfinished_upgrade(survey: &Survey) -> Option<Advice> {
    let version = cluster_version(survey).filter(|_| !survey.nodes.iter().any(is_older_build))?;
    let left_behind = names(survey, |node| is_built_before(node, version));
    if !left_behind.is_empty() {
        return Some(advice(
            format!(
                "The cluster is in version {version}, and refuses the older build on {}.",
                list(&left_behind)
            ),
            "Install the build that the others run. The version cannot be lowered.",
        ));
    }
    let builds = survey.nodes.iter().filter_map(|node| node.process.as_ref());
    let next =
        builds.map(|it| ClusterVersion(it.build_version)).max().filter(|it| *it > version)?;
    let awaited = names(survey, |node| node.process.is_none() || is_built_before(node, next));
    (!awaited.is_empty()).then(|| {
        advice(
            format!(
                "The cluster stays in version {version} until the newer build runs on {}.",
                list(&awaited)
            ),
            format!(
                "Start it there, one node at a time, or remove a projection that is gone for good. \
                 The cluster then rises to version {next}, and no node can go back."
            ),
        )
    })
}
