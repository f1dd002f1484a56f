//! `daybook lead`.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use daybook_cluster::{Config, Membership, Peer, Site};
use daybook_format::ClusterVersion;
use daybook_format::protocol::LONGEST_DRAIN;
use daybook_node::report::Report;
use daybook_node::{Control, Survey};
use tokio::time::sleep;

use crate::common::{ConfigArg, block_on, say};
use crate::status::sites;

const LIMIT: Duration = LONGEST_DRAIN.saturating_add(Duration::from_secs(10));
const POLL_GAP: Duration = Duration::from_millis(50);
/// A handover that fails holds writes up for a moment, so it is not asked for at every poll.
const ASK_GAP: Duration = Duration::from_secs(1);

/// Hand the lead of the log to a chosen replica, or say in which sites it should be
///
/// Writes wait for a few round trips, and none fails. Run it in the folder that `init` or `up`
/// made. It exits with 0 once that replica leads. It refuses if a projection still lacks a large entry
/// after 6 s, since that one's writes could then fail.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    config: ConfigArg,
    /// The log replica, such as log3
    #[arg(required_unless_present_any = ["prefer", "no_preference"])]
    name: Option<Peer>,
    /// From now on, keep the lead in the first of these sites that has had a healthy replica for 30 s.
    /// One that reaches fewer nodes, or is clearly slower, is passed over
    #[arg(long, value_name = "SITE,...", value_delimiter = ',', conflicts_with_all = ["name", "now"])]
    prefer: Vec<Site>,
    /// Undo --prefer
    #[arg(long, conflicts_with_all = ["name", "now", "prefer"])]
    no_preference: bool,
    /// Do not wait for large entries. A projection that lacks one may fail writes, or send its
    /// clients elsewhere
    #[arg(long)]
    now: bool,
}

pub fn run(Args { config, name, prefer, now, .. }: Args) -> anyhow::Result<()> {
    let home = config.home()?;
    let Some(name) = name else { return block_on(crate::member::prefer(home, prefer)) };
    let config = home.config()?;
    let Peer::Log(heir) = config.member(name)?.name else {
        bail!("{name} is a projection, and only a log replica can lead");
    };
    let operator = Membership::load(&home, Peer::Operator)?;
    let mut logs = config.roster.clone();
    logs.node.retain(|member| member.name.is_log());
    block_on(async {
        let (mut started, mut asked) = (Instant::now(), None::<Instant>);
        loop {
            let survey = Survey::take(config.cluster, &logs).await;
            if survey.leader() == Some(name) {
                say!("{name} leads.");
                sites::warn_of_return(&config.roster, name);
                return Ok(());
            }
            let state = survey.node(name).context("the roster lists it")?.state.as_str();
            ensure!(
                state == "serving",
                "{name} is {state}, so it cannot lead; see `daybook status`"
            );
            let leader = survey.leader().and_then(|it| survey.node(it));
            let log = leader.and_then(Report::log);
            // An earlier refusal was of another command's request.
            if let Some(lagging) = log.and_then(|it| it.undrained.as_ref())
                && started.elapsed() >= LONGEST_DRAIN
            {
                return Err(refusal(name, lagging));
            }
            // Asking again could start another drain, which would outlive this command.
            if log.is_some_and(|it| it.draining) && asked.is_some() && started.elapsed() < LIMIT {
                sleep(POLL_GAP).await;
                continue;
            }
            ensure!(
                started.elapsed() < LIMIT,
                "{name} does not lead after {LIMIT:?}; it may be behind, slow or cut off. See \
                 `daybook status`"
            );
            if let Some(leader) = leader
                && asked.is_none_or(|asked| asked.elapsed() >= ASK_GAP)
            {
                let can_refuse =
                    leader.process.iter().all(|it| it.build_version >= ClusterVersion::EIGHTH.0);
                if !can_refuse && !now && asked.is_none() {
                    let commit = log.and_then(|it| it.commit_position);
                    let lagging = await_projections(&config, commit).await;
                    ensure!(lagging.is_empty(), refusal(name, &lagging));
                    started = Instant::now();
                }
                asked = Some(Instant::now());
                let ask = async {
                    let mut control = Control::connect(&operator, leader.name).await?;
                    match now && can_refuse {
                        true => control.hand_over_now(heir).await,
                        false => control.hand_over(heir).await,
                    }
                };
                ask.await.with_context(|| format!("cannot ask {} to hand over", leader.name))?;
            }
            sleep(POLL_GAP).await;
        }
    })
}

/// A leader of 0.6.0 goes ahead when its drain is overdue, so it is asked only after this wait.
/// Returns the serving projections that have not applied `commit` in a drain's time.
async fn await_projections(config: &Config, commit: Option<u64>) -> Vec<Peer> {
    let (mut projections, started) = (config.roster.clone(), Instant::now());
    projections.node.retain(|member| !member.name.is_log());
    loop {
        let survey = Survey::take(config.cluster, &projections).await;
        let lags = |node: &&Report| {
            node.is_serving() && node.projection().is_some_and(|it| it.applied_position < commit)
        };
        let lagging: Vec<_> = survey.nodes.iter().filter(lags).map(|it| it.name).collect();
        if lagging.is_empty() || started.elapsed() >= LONGEST_DRAIN {
            return lagging;
        }
        sleep(POLL_GAP).await;
    }
}

fn refusal(heir: Peer, projections: &[Peer]) -> anyhow::Error {
    let lagging = match projections {
        [] => format!("{heir} or most log replicas"),
        _ => projections.iter().map(Peer::to_string).collect::<Vec<_>>().join(", "),
    };
    anyhow::anyhow!(
        "the lead has not moved: after {LONGEST_DRAIN:?}, earlier entries have yet to reach \
         {lagging}, and writes there could fail. Try again later, or add --now"
    )
}
