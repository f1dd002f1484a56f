//! `daybook lead`.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use daybook_cluster::{Membership, Peer};
use daybook_format::protocol::LONGEST_DRAIN;
use daybook_node::{Control, Survey};
use tokio::time::sleep;

use crate::common::{ConfigArg, block_on, say};

const LIMIT: Duration = LONGEST_DRAIN.saturating_add(Duration::from_secs(10));
const POLL_GAP: Duration = Duration::from_millis(50);
/// A handover that fails holds writes up for a moment, so it is not asked for at every poll.
const ASK_GAP: Duration = Duration::from_secs(1);

/// Hand the lead of the log to a chosen replica
///
/// Writes wait for a few round trips, and none fails. Run it in the folder that `init` or `up`
/// made. It exits with 0 once that replica leads.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    config: ConfigArg,
    /// The log replica, such as log3
    name: Peer,
}

pub fn run(Args { config, name }: Args) -> anyhow::Result<()> {
    let home = config.home()?;
    let config = home.config()?;
    let Peer::Log(heir) = config.member(name)?.name else {
        bail!("{name} is a projection, and only a log replica can lead");
    };
    let operator = Membership::load(&home, Peer::Operator)?;
    let mut logs = config.roster.clone();
    logs.node.retain(|member| member.name.is_log());
    block_on(async {
        let (started, mut asked) = (Instant::now(), None::<Instant>);
        loop {
            let survey = Survey::take(config.cluster, &logs).await;
            if survey.leader() == Some(name) {
                say!("{name} leads.");
                return Ok(());
            }
            let state = survey.node(name).context("the roster lists it")?.state.as_str();
            ensure!(
                state == "serving",
                "{name} is {state}, so it cannot lead; see `daybook status`"
            );
            ensure!(
                started.elapsed() < LIMIT,
                "{name} does not lead after {LIMIT:?}; it may be behind, slow or cut off. See \
                 `daybook status`"
            );
            if let Some(leader) = survey.leader()
                && asked.is_none_or(|asked| asked.elapsed() >= ASK_GAP)
            {
                asked = Some(Instant::now());
                let ask =
                    async { Control::connect(&operator, leader).await?.hand_over(heir).await };
                ask.await.with_context(|| format!("cannot ask {leader} to hand over"))?;
            }
            sleep(POLL_GAP).await;
        }
    })
}
