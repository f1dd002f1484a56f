//! `daybook status`.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::bail;
use daybook_cluster::Config;
use daybook_evidence::compare::Finding;
use daybook_node::Survey;
use daybook_node::advice::{Advice, advise, all_clear, caution};
use daybook_node::report::{Report, RoleReport};
use daybook_node::sites::{warnings, with_sites};

use crate::common::{ConfigArg, block_on, say};

pub mod sites;

const POLL_GAP: Duration = Duration::from_millis(100);
/// A part's entry has the work's name as a key of space 18, after a length of one or two bytes.
const NAME_OF_WORK: &str = r"SELECT position, actor, convert_from(substr(bytes, k + 4, CASE
  WHEN get_byte(bytes, k - 3) < 128 THEN get_byte(bytes, k - 2) - 4
  ELSE get_byte(bytes, k - 3) + 128 * get_byte(bytes, k - 2) - 132 END), 'UTF8') AS name
FROM (SELECT position, actor, bytes, position('\x00000012'::bytea IN bytes) AS k
  FROM daybook.log";

/// Show every node's state, and what to do about anything that is wrong
///
/// It needs only the configuration file, and exits with 0 even when nodes are down.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    config: ConfigArg,
    /// Print {"nodes": [...], "archives": [...], "advice": [...], "caution": ..., "site_warnings": [...],
    /// "preferred_sites": [...]}
    #[arg(long)]
    json: bool,
    /// First wait up to this long for writes to be taken and for every node to be sound, and fail otherwise
    #[arg(long, value_name = "SECONDS")]
    wait: Option<u32>,
}

/// Work in parts that this build refuses to go on with. It is no fault of any node, and stays for good.
fn stranded_work(survey: &Survey) -> Option<String> {
    let projections = survey.nodes.iter().filter_map(Report::projection);
    let lasts: BTreeSet<_> = projections.flat_map(|it| &it.stranded_work).collect();
    let first = lasts.first()?;
    Some(format!(
        "Unfinished work in parts goes by hidden keys. Its last parts are at positions {}. If its \
         table has a primary key, only a projection of 0.6.0 can finish it. Others refuse its call, \
         and list the parts that are done. A role that may read the log gets the name for each \
         position with:\n{NAME_OF_WORK} WHERE position = {first}) AS part;",
        Vec::from_iter(lasts.iter().map(ToString::to_string)).join(", ")
    ))
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let config = args.config.home()?.config()?;
    let patience = Duration::from_secs(args.wait.unwrap_or(0).into());
    let survey = block_on(async { Ok(await_health(&config, patience).await) })?;
    let advice = advise(&survey, config.roster.generation);
    let caution = caution(&survey);
    if args.json {
        let page = serde_json::json!({
            "nodes": with_sites(&survey, &config.roster),
            "archives": survey.archives(),
            "advice": advice,
            "caution": caution,
            "site_warnings": warnings(&config.roster),
            "preferred_sites": config.roster.sites.preferred,
        });
        say!("{page:#}");
    } else {
        say!("{}", crate::table::render(&rows(&survey, &config)));
        survey.archives().iter().for_each(|archive| say!("{}", crate::archive::summary(archive)));
        if let Some(caution) = caution {
            say!("{caution}");
        }
        if let Some(work) = stranded_work(&survey) {
            say!("{work}");
        }
        if advice.is_empty() {
            say!("{}", all_clear(&survey));
        }
        tell(&advice);
        sites::describe(&config.roster);
    }
    if args.wait.is_some() && !survey.is_whole() {
        bail!("the cluster is not whole after {patience:?}");
    }
    Ok(())
}

/// Returns the last survey that it took.
async fn await_health(config: &Config, patience: Duration) -> Survey {
    let deadline = Instant::now() + patience;
    loop {
        let survey = Survey::take(config.cluster, &config.roster).await;
        if survey.is_whole() || Instant::now() >= deadline {
            return survey;
        }
        tokio::time::sleep(POLL_GAP).await;
    }
}

pub fn tell(advice: &[Advice]) {
    for Advice { wrong, remedy } in advice {
        say!("{wrong}\n  What to do: {remedy}");
    }
}

fn rows(survey: &Survey, config: &Config) -> Vec<Vec<String>> {
    let heading = ["NODE", "ADDRESS", "STATE", "POSITION", "PID", "NOTE"].map(String::from);
    let nodes = survey.nodes.iter().zip(&config.roster.node).map(|(node, member)| {
        let (position, note) = progress(node);
        vec![
            node.name.to_string(),
            member.address.to_string(),
            node.state.as_str().into(),
            position.map_or(String::new(), |position| position.to_string()),
            node.process.as_ref().map_or(String::new(), |process| process.pid.to_string()),
            note,
        ]
    });
    let mut rows = Vec::from_iter([heading.to_vec()].into_iter().chain(nodes));
    sites::add_column(&mut rows, 2, &config.roster);
    rows
}

fn progress(node: &Report) -> (Option<u64>, String) {
    match &node.role {
        _ if node.process.is_none() => (None, node.problem.clone().unwrap_or_default()),
        RoleReport::Log(log) => {
            let role = if log.leader { "leader, " } else { "" };
            let reach = log.quorum_round_trip_us.map_or("hears no quorum".into(), |micros| {
                format!("round trip {:.1} ms", micros as f64 / 1000.0)
            });
            (log.commit_position, format!("{role}{reach}"))
        }
        RoleReport::Projection(projection) => {
            let hash = projection.applied_hash.as_ref();
            let rows = match &projection.comparison {
                Some(Finding::Agreed { position }) => format!("rows agree up to {position}"),
                Some(Finding::Unable { .. }) => "could not compare rows".into(),
                Some(Finding::Disputed { .. } | Finding::Wrong { .. }) => "rows differ".into(),
                Some(Finding::Comparing { since, position }) if since < position => {
                    format!("rows from {} to {position} agree; older ones next", since.next())
                }
                Some(Finding::Behind { position }) => format!("rows after {position} unchecked"),
                None if let Some(cache) = &projection.cache => format!(
                    "caches {} of {} MiB, from snapshot {}",
                    cache.kept_bytes >> 20,
                    cache.limit_bytes >> 20,
                    cache.snapshot_position
                ),
                Some(Finding::Comparing { .. }) | None => "rows not yet compared".into(),
            };
            let note = hash.map_or(String::new(), |hash| format!("hash {hash:.12}, {rows}"));
            (projection.replayed_position, note)
        }
    }
}
