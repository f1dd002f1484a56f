//! `daybook excuse`.

mod sightings;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use daybook_cluster::{Config, Membership, Peer, Roster};
use daybook_format::excuse::{Excuse, ExcuseId};
use daybook_format::protocol::{Answer, Query};
use daybook_format::{ClusterVersion, Entry, LogId, Position};
use daybook_node::advice::{list, records_out_of_reach};
use daybook_node::report::{NodeState, Report};
use daybook_node::{Control, Survey, UnsafeExcuse, draw_up_excuse};
use futures_util::future::try_join_all;
use tokio::time::sleep;

use crate::common::{ConfigArg, block_on, say};
use crate::operator::{check_generation, lock_keys};

const MAX_REASON_BYTES: usize = 10_000;
/// For the election, and the commit of the excuse.
const LIMIT: Duration = Duration::from_secs(20);
const POLL_GAP: Duration = Duration::from_millis(25);

/// Go on without absent log replicas, after others have rebooted
///
/// A replica that has rebooted cannot tell that its disk is not an old copy, so the log waits for the
/// absent ones. By running this you state that no disk of the other replicas has been replaced, or put
/// back from a copy or a snapshot. If that is false, acknowledged writes may be lost. It refuses if it
/// finds a sign of that. The excused replicas keep their data, and rejoin when they are started.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  daybook excuse log1 log2 --reason 'site east has no power'")]
pub struct Args {
    #[command(flatten)]
    config: ConfigArg,
    /// The absent log replicas, such as log1 log2. They must be a minority
    #[arg(required = true, value_name = "NAME")]
    names: Vec<Peer>,
    /// Why they are absent. It is kept in the log for good, as you type it
    #[arg(long, value_name = "TEXT")]
    reason: String,
    /// State that the unreadable last writes of these replicas were torn by a power cut
    ///
    /// If a disk damaged one instead, the acknowledged writes or records of reads in it may be lost
    /// for good. The log records this statement. Give it only after the command has asked for it.
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    accept_torn: Vec<Peer>,
}

/// The operator's connections to the replicas that are not excused.
type Others = BTreeMap<LogId, Control>;

pub fn run(Args { config, mut names, reason, accept_torn }: Args) -> anyhow::Result<()> {
    ensure!(!reason.trim().is_empty(), "--reason is empty; say why the replicas are absent");
    ensure!(reason.len() <= MAX_REASON_BYTES, "--reason may have {MAX_REASON_BYTES} bytes at most");
    let home = config.home()?;
    // No replica may be replaced while its process is being vouched for.
    let _lock = lock_keys(&home)?;
    let (config, operator) = (home.config()?, Membership::load(&home, Peer::Operator)?);
    names.sort();
    names.dedup();
    block_on(async {
        let drawn = draw_up(&config, &operator, &names, &accept_torn).await;
        let (excuse, mut others) = drawn.context("nothing has been excused")?;
        let give = others.iter_mut().map(async |(id, control)| {
            let taken = control.excuse(excuse.clone(), reason.clone()).await;
            taken.with_context(|| format!("{id} may not have the excuse; run this again"))
        });
        try_join_all(give).await?;
        let position = await_record(&config, &excuse, &mut others).await?;
        say!(
            "The log goes on without {}. Its entry {position} records this.\nIf another log replica \
             reboots while they are away, you may have to run this again.",
            list(&names)
        );
        if !excuse.torn.is_empty() {
            say!(
                "It also records that you accepted a torn write on {}. Copy the excused replicas' \
                 folders before you start them again, since they discard what the log now lacks.",
                list(&Vec::from_iter(excuse.torn.iter().copied().map(Peer::Log)))
            );
        }
        for &id in
            others.keys().filter(|&&id| excuse.vouched(id).is_some_and(|it| it.life.is_none()))
        {
            say!(
                "{id} cannot open its records of reads, so daybook.reads may go on waiting. If it \
                 does, mend that disk and run this again."
            );
        }
        Ok(())
    })
}

/// It only asks questions, so a refusal changes nothing.
async fn draw_up(
    config: &Config,
    operator: &Membership,
    names: &[Peer],
    torn: &[Peer],
) -> anyhow::Result<(Excuse, Others)> {
    let log = |&name| match config.member(name)?.name {
        Peer::Log(id) => Ok(id),
        _ => bail!("{name} is a projection, and the log never waits for one"),
    };
    let excused = names.iter().map(log).collect::<anyhow::Result<Vec<_>>>()?;
    let torn = torn.iter().map(log).collect::<anyhow::Result<Vec<_>>>()?;
    let replicas = config.roster.logs().count();
    UnsafeExcuse::check_count(excused.len(), replicas)?;
    let vouched = only(config, |name| name.is_log() && !names.contains(&name));
    let survey = Survey::take(config.cluster, &vouched).await;
    check_generation(config, &survey)?;
    let mut others = connect(operator, &survey).await?;
    check_need(&survey, replicas)?;
    // The reports do not show which replicas each stream names, so this is no ground to refuse.
    if let Some(warning) = records_out_of_reach(&survey, names, replicas) {
        say!("{warning}");
    }
    let rest = sightings::survey_rest(config, &survey).await;
    if let Some(node) = rest.nodes.iter().find(|node| takes_part(node, &survey)) {
        bail!("{} runs, and reaches the other log replicas; leave its name out", node.name);
    }
    let sightings = sightings::gather(config, &rest, &mut others).await;
    let positions: Vec<_> = sightings.iter().map(|it| it.position).collect();
    let ask = others.iter_mut().map(async |(&id, control)| {
        let account = control.account(positions.clone()).await;
        anyhow::Ok((id, account.with_context(|| format!("{id} cannot be vouched for"))?))
    });
    let accounts = try_join_all(ask).await?.into_iter().collect();
    let id = ExcuseId(rand::random());
    Ok((draw_up_excuse(id, replicas, &excused, &torn, &accounts, &sightings)?, others))
}

fn only(config: &Config, is_kept: impl Fn(Peer) -> bool) -> Roster {
    let mut roster = config.roster.clone();
    roster.node.retain(|member| is_kept(member.name));
    roster
}

async fn connect(operator: &Membership, survey: &Survey) -> anyhow::Result<Others> {
    let connect = survey.nodes.iter().map(async |node| {
        let Peer::Log(id) = node.name else { unreachable!("only log replicas were surveyed") };
        ensure!(node.state != NodeState::Down, UnsafeExcuse::Silent(id));
        let control = Control::connect(operator, node.name).await;
        let control = control.with_context(|| format!("cannot connect to {id}"))?;
        ensure!(
            control.cluster_version() >= ClusterVersion::EIGHTH,
            "an excuse needs cluster version 8, and {id} knows only of version {}. The version rises \
             once every node runs 0.7.0 or later",
            control.cluster_version()
        );
        Ok((id, control))
    });
    Ok(try_join_all(connect).await?.into_iter().collect())
}

/// An excuse speaks of the processes that run now, so one that is given early would be of no use.
fn check_need(survey: &Survey, replicas: usize) -> anyhow::Result<()> {
    let confirmed = survey.logs().filter(|(_, log)| log.confirmed).count();
    ensure!(
        confirmed <= replicas / 2 || survey.logs().any(|(_, log)| log.doubted_witness),
        "the other log replicas are a quorum as they are. An excuse does not cover a later reboot, \
         so run this when `daybook status` names it"
    );
    Ok(())
}

/// Whether this is a log replica that the others could count on. Excusing it would only ask more of them.
fn takes_part(node: &Report, others: &Survey) -> bool {
    node.log().is_some_and(|log| log.last_position.is_some() && !log.slow_disk)
        && node.problem.is_none()
        && others.nodes.iter().all(|other| reaches(other, node.name))
}

fn reaches(node: &Report, peer: Peer) -> bool {
    node.process.as_ref().is_some_and(|process| !process.unreachable.contains(&peer))
}

/// Returns the position of the entry that records the excuse, once a majority counts again.
async fn await_record(
    config: &Config,
    excuse: &Excuse,
    others: &mut Others,
) -> anyhow::Result<Position> {
    let vouched = only(config, |name| matches!(name, Peer::Log(id) if others.contains_key(&id)));
    let (began, mut searched, mut found) = (Instant::now(), excuse.best.position, None);
    while began.elapsed() < LIMIT {
        let survey = Survey::take(config.cluster, &vouched).await;
        let confirmed = || survey.logs().filter(|(_, log)| log.confirmed);
        if found.is_none()
            && let Some((node, log)) = confirmed().max_by_key(|(_, log)| log.commit_position)
            && let Peer::Log(id) = node.name
        {
            let control = others.get_mut(&id).expect("it was surveyed");
            let last = Position::new(log.commit_position.unwrap_or(0));
            let searching = search(control, excuse, &mut searched, last).await;
            found = searching
                .with_context(|| format!("cannot read {id}'s log; see `daybook status`"))?;
        }
        match found {
            Some(position) if confirmed().count() > excuse.replicas.len() / 2 => {
                return Ok(position);
            }
            _ => sleep(POLL_GAP).await,
        }
    }
    bail!(
        "the other log replicas took the excuse, but have not gone on by it after {LIMIT:?}. Each \
         must keep running, reach the rest and have room on its disk. They still go on if that comes \
         true, unless one restarts. See `daybook status`"
    )
}

/// Looks for the excuse in the committed entries after `searched`, and moves that on.
async fn search(
    control: &mut Control,
    excuse: &Excuse,
    searched: &mut Position,
    last: Position,
) -> anyhow::Result<Option<Position>> {
    while *searched < last
        && let Answer::Entries(stretch) =
            control.query(Query::Entries { after: *searched, last }).await?
    {
        for entry in stretch.entries.entries() {
            let Entry { header, body } = Entry::decode(entry?)?;
            if Excuse::in_body(&body)?.as_ref() == Some(excuse) {
                return Ok(Some(header.position));
            }
        }
        *searched = stretch.after.position;
    }
    Ok(None)
}
