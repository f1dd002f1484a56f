//! Creating or reopening the folder of a cluster on one machine.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, TcpListener};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use daybook_cluster::{
    Address, Authority, CERTIFICATE_DAYS, Config, DatabaseName, Home, Layout, Membership, Peer,
    Settings, Site,
};
use daybook_node::HeldHome;
use daybook_node::advice::RENEW_WITHIN_SECONDS;

use crate::common::DEFAULT_DIR;
use crate::status::sites;

const DEFAULT_LOGS: usize = 5;
const DEFAULT_PROJECTIONS: usize = 12;
const FIRST_BASE_PORT: u16 = 7400;
const PORTS_PER_CLUSTER: usize = 200;

#[derive(clap::Args)]
pub struct LocalArgs {
    /// The cluster's folder
    #[arg(long, value_name = "DIR", default_value = DEFAULT_DIR)]
    pub dir: PathBuf,
    /// How many log replicas a new cluster has: 1, 3, 5 or 7 [default: 5]
    #[arg(long, value_name = "N")]
    pub logs: Option<usize>,
    /// How many projections a new cluster has [default: 12]
    #[arg(long, value_name = "N")]
    pub projections: Option<usize>,
    /// Projections listen from port N up, and log replicas from N+100 [default: 7400, or the
    /// first free ports above it]
    #[arg(long, value_name = "N")]
    pub base_port: Option<u16>,
    /// Deal a new cluster's nodes out to these sites: five log replicas as two, two and one, and the
    /// projections in turn. It adds no delay between them
    #[arg(long, value_name = "SITE,...", value_delimiter = ',')]
    pub sites: Vec<Site>,
    /// The name that clients of a new cluster connect to [default: daybook]
    #[arg(long, value_name = "NAME")]
    pub database: Option<DatabaseName>,
}

impl LocalArgs {
    /// The addresses of a new cluster, all free just now.
    pub fn layout(&self) -> anyhow::Result<Layout> {
        let logs = self.logs.unwrap_or(DEFAULT_LOGS);
        let projections = self.projections.unwrap_or(DEFAULT_PROJECTIONS);
        sites::require_distinct(&self.sites)?;
        let mut others = (FIRST_BASE_PORT..32_000).step_by(PORTS_PER_CLUSTER).skip(1);
        let mut base = self.base_port.unwrap_or(FIRST_BASE_PORT);
        loop {
            let layout = Layout::loopback(logs, projections, base)?.spread_over(&self.sites);
            let Err(taken) = check_free(&layout) else { return Ok(layout) };
            base = others.next().filter(|_| self.base_port.is_none()).ok_or(taken)?;
        }
    }

    pub(super) async fn open(&self, held: &HeldHome) -> anyhow::Result<Config> {
        let home = &held.home;
        if home.config_path().exists() {
            return self.reopen(home).await;
        }
        let layout = self.layout()?;
        let settings = shared_settings(
            Settings::for_database(self.database.clone()),
            layout.projections.len(),
        );
        Ok(daybook_node::create(held, &layout, settings)?)
    }

    async fn reopen(&self, home: &Home) -> anyhow::Result<Config> {
        let mut config = home.config()?;
        let (layout, dir) = (config.layout(), self.dir.display());
        let (logs, projections) = (layout.logs.len(), layout.projections.len());
        ensure!(
            self.logs.is_none_or(|n| n == logs)
                && self.projections.is_none_or(|n| n == projections),
            "the cluster in {dir} has {logs} log replicas and {projections} projections; leave \
             out --logs and --projections, or change its members with `daybook member`"
        );
        ensure!(
            self.sites.is_empty()
                || BTreeSet::from_iter(&self.sites)
                    .is_superset(&layout.sites.node.values().collect())
                    && !layout.sites.is_empty(),
            "the cluster in {dir} was not made with those sites; leave out --sites, or change \
             them with `daybook member site`"
        );
        ensure!(
            self.database.is_none() || self.database == config.settings.database_name,
            "the cluster in {dir} was not made with that name; leave out --database, or set \
             database_name in its cluster.toml"
        );
        ensure!(
            layout.addresses().all(Address::is_loopback),
            "the cluster in {dir} is laid out for separate machines; run `daybook node` on each"
        );
        let authority = Authority::open(home, config.cluster)?;
        if let Some(base) = self.base_port {
            // The original of a copy answers only at the old ports.
            super::survey_own(home, &config).await?;
            move_ports(home, &authority, &mut config, base)?;
        }
        renew_if_due(home, &authority, &config)?;
        authority.save_browser_certificate(&config.roster)?;
        // The folder may have moved, and the URL names a file in it.
        home.save_admin_url(&config)?;
        Ok(config)
    }
}

fn check_free(layout: &Layout) -> anyhow::Result<()> {
    layout.addresses().map(Address::port).try_for_each(|port| {
        let bound = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok().map(drop);
        bound.with_context(|| {
            format!("cannot listen on port {port}; choose other ports with --base-port")
        })
    })
}

/// Moves every node to the ports from `base`, unless they are all there already.
fn move_ports(
    home: &Home,
    authority: &Authority,
    config: &mut Config,
    base: u16,
) -> anyhow::Result<()> {
    let old = config.layout();
    let new = Layout::loopback(old.logs.len(), old.projections.len(), base)?;
    let ports = base..=base + (PORTS_PER_CLUSTER as u16 - 1);
    if !old.addresses().all(|address| ports.contains(&address.port())) {
        check_free(&new)?;
        for (member, address) in config.roster.node.iter_mut().zip(new.addresses()) {
            member.address = address.clone();
        }
        authority.seal(&mut config.roster)?;
        home.save_config(config)?;
    }
    Ok(())
}

fn renew_if_due(home: &Home, authority: &Authority, config: &Config) -> anyhow::Result<()> {
    let soon = SystemTime::now() + Duration::from_secs(RENEW_WITHIN_SECONDS);
    let lasts = |peer| Membership::load(home, peer).is_ok_and(|it| it.credentials().expires > soon);
    if !config.roster.node.iter().map(|member| member.name).chain([Peer::Operator]).all(lasts) {
        for member in &config.roster.node {
            authority.renew(member, CERTIFICATE_DAYS)?;
        }
        authority.renew_operator(CERTIFICATE_DAYS)?;
    }
    Ok(())
}

/// The projections' stores together get at most half of this machine's, or container's, memory.
pub fn shared_settings(mut settings: Settings, projections: usize) -> Settings {
    #[cfg(target_os = "linux")]
    {
        let machine = rustix::system::sysinfo();
        let memory_mib = (machine.totalram as usize * machine.mem_unit as usize) >> 20;
        let memory_mib = daybook_node::container_memory_mib().unwrap_or(memory_mib);
        settings.store_memory_mib =
            (memory_mib / 2 / projections).clamp(64, settings.store_memory_mib);
    }
    settings
}
