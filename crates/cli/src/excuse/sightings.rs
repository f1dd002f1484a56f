//! Looking outside the vouched replicas for signs of how far the log had committed.
//!
//! Whatever is in the lost site may never answer, and writes are stopped meanwhile. So what is
//! already known to be out of reach gets little time, and is reported as not checked.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use daybook_archive::{Place, blocking, reached};
use daybook_cluster::{Config, Member};
use daybook_format::{ClusterId, Hash, Position};
use daybook_node::report::{NodeState, Report};
use daybook_node::{Sighting, Survey};
use futures_util::future::join_all;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::{Others, only, reaches};
use crate::common::say;

/// For a node that no vouched replica reaches.
const ABSENT_LIMIT: Duration = Duration::from_millis(500);
const ARCHIVE_LIMIT: Duration = Duration::from_secs(1);

/// The reports of the members that `vouched` leaves out.
pub async fn survey_rest(config: &Config, vouched: &Survey) -> Survey {
    let ask = async |member: &Member| {
        let is_near = vouched.nodes.iter().any(|node| reaches(node, member.name));
        let (roster, limit) = (
            only(config, |name| name == member.name),
            if is_near { Duration::MAX } else { ABSENT_LIMIT },
        );
        match timeout(limit, Survey::take(config.cluster, &roster)).await {
            Ok(mut survey) => survey.nodes.remove(0),
            Err(_) => Report::down(member, format!("no answer in {limit:?}")),
        }
    };
    let rest = config.roster.node.iter().filter(|member| vouched.node(member.name).is_none());
    Survey { nodes: join_all(rest.map(ask)).await }
}

/// Those of the projections, the archives, and any excused replica that answers.
pub async fn gather(config: &Config, rest: &Survey, others: &mut Others) -> Vec<Sighting> {
    let mut found: Vec<_> = rest.nodes.iter().flat_map(of_node).collect();
    for node in rest.nodes.iter().filter(|it| it.state == NodeState::Down && !it.name.is_log()) {
        say!("not checked: {}, which does not answer", node.name);
    }
    let reports = rest.nodes.iter().filter_map(Report::projection).flat_map(|it| &it.archives);
    found
        .extend(reports.clone().map(|it| of_archive(&it.url, Position::new(it.archived_position))));
    let mut places: BTreeSet<_> = reports.map(|it| it.url.clone()).collect();
    let settings = join_all(others.values_mut().map(|control| control.archives())).await;
    places.extend(settings.into_iter().flatten().filter_map(|it| it.0).flat_map(|it| it.places));
    let looks = join_all(places.iter().map(|place| look(config.cluster, place.clone()))).await;
    for (place, outcome) in places.iter().zip(looks) {
        match outcome {
            Ok(position) => found.push(of_archive(place, position)),
            Err(error) => {
                say!("not checked: the archive {place}, since it cannot be read: {error}")
            }
        }
    }
    found
}

fn of_node(node: &Report) -> Vec<Sighting> {
    let seen = match (node.log(), node.projection()) {
        (Some(log), _) => vec![(log.commit_position, None)],
        (_, Some(it)) => vec![
            (it.applied_position, it.applied_hash.as_ref()),
            (it.durable_position, it.durable_hash.as_ref()),
            (it.replayed_position, None),
        ],
        _ => Vec::new(),
    };
    let sighting = |(position, hash): (Option<u64>, Option<&String>)| {
        let hash = hash.and_then(|it| hex::decode(it).ok()?.try_into().ok()).map(Hash);
        Some(Sighting { by: node.name.to_string(), position: Position::new(position?), hash })
    };
    seen.into_iter().filter_map(sighting).collect()
}

fn of_archive(place: &str, position: Position) -> Sighting {
    Sighting { by: format!("the archive {place}"), position, hash: None }
}

async fn look(cluster: ClusterId, place: String) -> anyhow::Result<Position> {
    let looking =
        spawn_blocking(move || blocking(reached(&Place::open(Path::new(&place))?, cluster)));
    Ok(timeout(ARCHIVE_LIMIT, looking).await???)
}
