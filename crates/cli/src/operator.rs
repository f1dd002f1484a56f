//! How every command that acts on all members begins.

use std::fs::File;

use anyhow::{Context, bail};
use daybook_cluster::{Config, Home, Peer};
use daybook_node::Survey;
use daybook_node::report::Report;

/// Keeps other such commands out until it is dropped. Two changes at once would give two rosters
/// one generation.
pub fn lock_keys(home: &Home) -> anyhow::Result<File> {
    let lock = File::open(home.keys_folder(Peer::Operator))
        .context("the operator's keys are not here; use the folder that `init` made")?;
    lock.lock()?;
    Ok(lock)
}

/// Asks every member how it is, and refuses if one has a newer list of them.
pub async fn survey_members(config: &Config) -> anyhow::Result<Survey> {
    let survey = Survey::take(config.cluster, &config.roster).await;
    check_generation(config, &survey)?;
    Ok(survey)
}

pub fn check_generation(config: &Config, survey: &Survey) -> anyhow::Result<()> {
    let is_ahead = |node: &&Report| {
        node.process.as_ref().is_some_and(|it| it.generation > config.roster.generation)
    };
    if let Some(node) = survey.nodes.iter().find(is_ahead) {
        bail!("{} has a newer list of members; copy its cluster.toml here first", node.name);
    }
    Ok(())
}
