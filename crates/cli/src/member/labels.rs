//! Changes to the roster's sites. They revoke no key, so they need no majority.

use anyhow::{bail, ensure};
use daybook_cluster::{Home, Peer, Site};
use daybook_format::ClusterVersion;
use daybook_node::Control;
use futures_util::future::join_all;

use super::{Change, Needs};
use crate::common::say;
use crate::status::sites;

/// `daybook member site`.
pub(super) async fn set_site(home: Home, name: Peer, site: Option<Site>) -> anyhow::Result<()> {
    let mut change = Change::begin(home, None).await?;
    change.config.member(name)?;
    change.config.roster.sites.set(name, site.clone());
    change.publish_sites().await?;
    match site {
        Some(site) => say!("{name} is in site {site}."),
        None => say!("{name} has no site."),
    }
    Ok(())
}

/// `daybook lead --prefer`, or with no sites `--no-preference`.
pub async fn prefer(home: Home, sites: Vec<Site>) -> anyhow::Result<()> {
    sites::require_distinct(&sites)?;
    let mut change = Change::begin(home, None).await?;
    let known = change.config.roster.sites.logs();
    if let Some(site) = sites.iter().find(|site| !known.contains_key(site)) {
        bail!("no log replica is in site {site}; `daybook member list` shows their sites");
    }
    change.config.roster.sites.preferred = sites;
    change.publish_sites().await?;
    if change.config.roster.sites.preferred.is_empty() {
        say!("No site is preferred for the lead.");
    }
    sites::describe(&change.config.roster);
    if let Some(leader) = change.survey.leader() {
        sites::warn_of_return(&change.config.roster, leader);
    }
    Ok(())
}

impl Change {
    /// Refuses the first label while a build that cannot read it may be in the cluster.
    pub(super) async fn require_sites(&self) -> anyhow::Result<()> {
        if !self.operator.first_config().roster.sites.is_empty() {
            return Ok(());
        }
        let ask = async |node| Control::connect(&self.operator, node).await.ok();
        let answers = join_all(self.running().map(ask)).await;
        let Some(version) = answers.iter().flatten().map(Control::cluster_version).max() else {
            bail!("no node answers, so the cluster's version is unknown; start it first");
        };
        ensure!(
            version >= ClusterVersion::EIGHTH,
            "sites need cluster version {}, and the cluster is at {version}, so nothing was \
             changed; finish the upgrade, as `daybook status` says",
            ClusterVersion::EIGHTH
        );
        Ok(())
    }

    async fn publish_sites(&mut self) -> anyhow::Result<()> {
        if self.config.roster == self.operator.first_config().roster {
            return Ok(());
        }
        self.require_sites().await?;
        self.config.check()?;
        self.save()?;
        self.spread(Peer::Operator, Needs::NoMajority).await
    }
}
