//! What is wrong with the archives.

use super::{Advice, advice, list};
use crate::Survey;
use crate::archiver::state::ArchiveState;
use crate::report::{Report, TrimReport};

const LAGGING_MS: u64 = 30_000;

pub fn archives(survey: &Survey) -> Vec<Advice> {
    survey
        .archives()
        .iter()
        .flat_map(|archive| [damage(archive), hold_up(archive), no_snapshot(archive)])
        .flatten()
        .chain(only_caches(survey))
        .chain(survey.nodes.iter().filter_map(untrimmed))
        .chain(survey.nodes.iter().filter_map(unsupplied))
        .chain(survey.nodes.iter().find_map(dependent))
        .collect()
}

fn only_caches(survey: &Survey) -> Option<Advice> {
    let serving = survey.nodes.iter().filter(|it| it.is_serving()).filter_map(Report::projection);
    serving.map(|it| it.cache.is_some()).min()?.then(|| {
        advice(
            "Only caches are serving, and they add nothing to an archive.",
            "Losing every node now would lose their writes. Start a full projection.",
        )
    })
}

fn dependent(node: &Report) -> Option<Advice> {
    let TrimReport { floor_position, parent_archive, .. } = &node.log()?.trim;
    Some(advice(
        format!(
            "The entries up to position {floor_position} depend on the old cluster's archive {}.",
            parent_archive.as_ref()?
        ),
        "Keep it where every log replica can read it. Run `daybook archive set` with two new places, \
         and then `daybook archive trim`. This ends once each replica has read those back.",
    ))
}

fn unsupplied(node: &Report) -> Option<Advice> {
    let problem = node.projection()?.cache.as_ref()?.problem.as_ref()?;
    Some(advice(
        format!("{} caches, and cannot read a snapshot: {problem}.", node.name),
        "What it cannot fetch gets YD003, and the full projections still answer. It needs that \
         folder, or the AWS_ settings in its environment. `daybook archive snapshot` takes a new one.",
    ))
}

fn untrimmed(node: &Report) -> Option<Advice> {
    Some(advice(
        format!("{} has stopped trimming: {}.", node.name, node.log()?.trim.problem.as_ref()?),
        "Its disk fills meanwhile, and old entries need an archive that works. Every log replica \
         needs each folder, or the AWS_ settings in its environment. A new archive must first catch up.",
    ))
}

fn damage(ArchiveState { whole, .. }: &ArchiveState) -> Option<Advice> {
    Some(advice(
        format!("The archive {} is damaged: {}.", whole.url, whole.damage.as_ref()?),
        "A restore from it may stop there. Keep that file as evidence and move it away, and it is \
         written again. Or add another archive with `daybook archive set`.",
    ))
}

fn no_snapshot(ArchiveState { whole, .. }: &ArchiveState) -> Option<Advice> {
    Some(advice(
        format!(
            "The archive {} lacks a new snapshot: {}.",
            whole.url,
            whole.snapshot_problem.as_ref()?
        ),
        "No entry is at risk, but a restore would replay more. Two projections must reach the \
         archive. They try again by themselves, or at once after `daybook archive snapshot`.",
    ))
}

fn hold_up(ArchiveState { whole, failing, working }: &ArchiveState) -> Option<Advice> {
    let (url, position, seconds) = (&whole.url, whole.archived_position, whole.lag_ms / 1000);
    let is_lagging = whole.lag_ms >= LAGGING_MS;
    let lag = format!("It reaches position {position}, and is {seconds} s behind.");
    match &whole.problem {
        Some(problem) => Some(advice(
            match working.is_empty() || is_lagging {
                true => format!("The archive {url} fails on {}: {problem}. {lag}", list(failing)),
                false => format!("The archive {url} goes on without {}: {problem}.", list(failing)),
            },
            "No write is held up. Every projection needs that folder, or the AWS_ settings in its \
             environment. If the archive is gone, `daybook archive set --start-again` fills it anew.",
        )),
        None => is_lagging.then(|| {
            advice(
                format!("The archive {url} lags. {lag}"),
                "Losing every node now would lose the later writes. Unless it is new or catching \
                 up, check the link to it, and the projections' output.",
            )
        }),
    }
}
