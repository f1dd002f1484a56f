//! `cluster.toml`. It holds no secret.

use std::path::{Path, PathBuf};

use daybook_format::{ClusterId, LogId, ProjectionId};
use serde::{Deserialize, Serialize};

use crate::{
    Address, ClusterError, DatabaseName, Location, Member, Peer, PublicKey, Roster, Site, Sites,
};

pub(crate) const CONFIG_VERSION: u32 = 1;
pub const MAX_LOGS: usize = 7;
pub const MAX_PROJECTIONS: usize = 100;

const PREAMBLE: &str = "\
# A Daybook cluster. This file holds no secret.
# Edit [settings] freely; a node reads them when it starts. Change the rest with `daybook member`.

";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub version: u32,
    #[serde(with = "cluster_id")]
    pub cluster: ClusterId,
    /// Verifies the log's checkpoints.
    pub checkpoint_key: PublicKey,
    /// Those of the clusters that this one was restored from with new keys. They verify old checkpoints.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_checkpoint_keys: Vec<PublicKey>,
    /// Verifies rosters.
    pub operator_key: PublicKey,
    #[serde(default)]
    pub settings: Settings,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clients: Option<Clients>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub oidc: Option<daybook_identity::Oidc>,
    pub roster: Roster,
}

/// The certificates between a projection and its clients.
/// Relative paths start at the folder of `cluster.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Clients {
    /// What it shows to SQL clients and browsers, in place of its own certificate.
    pub ssl_cert_file: Option<PathBuf>,
    pub ssl_key_file: Option<PathBuf>,
    /// The authorities that issue clients' certificates, and their revocation lists.
    pub ssl_ca_file: Option<PathBuf>,
    pub ssl_crl_file: Option<PathBuf>,
}

/// What an operator may tune.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// How long a projection that has lost the log goes on answering about the past.
    /// More than the default counts as the default, which is how long the others wait for it.
    pub stale_after_ms: u64,
    /// What a projection's store may keep in memory: recent versions, filters and indexes.
    pub store_memory_mib: usize,
    /// The share of one core that a projection spends comparing its rows with its peers'.
    pub compare_percent: u8,
    /// What a projection's sorts, joins and groups may use together. One statement gets three quarters.
    pub query_memory_mib: usize,
    /// What they may spill to its disk together. The default is not written, so 0.4.0 can read the file.
    #[serde(skip_serializing_if = "is_usual_query_disk")]
    pub query_disk_mib: u64,
    /// How much of the records of reads each store keeps. Its default is not written either.
    #[serde(skip_serializing_if = "is_usual_read_window")]
    pub read_window_mib: u64,
    /// The longest that a statement may run.
    pub query_limit_seconds: u64,
    /// SQL sessions on one projection.
    pub max_connections: usize,
    /// The name that clients connect to. A cluster from before 0.7.0 has none, and answers to any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub database_name: Option<DatabaseName>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            stale_after_ms: 10_000,
            store_memory_mib: 1216,
            compare_percent: 3,
            query_memory_mib: 2048,
            query_disk_mib: 65_536,
            read_window_mib: 1024,
            query_limit_seconds: 900,
            max_connections: 10_000,
            database_name: None,
        }
    }
}

fn is_usual_query_disk(mib: &u64) -> bool {
    *mib == Settings::default().query_disk_mib
}

fn is_usual_read_window(mib: &u64) -> bool {
    *mib == Settings::default().read_window_mib
}

impl Settings {
    /// Those of a new cluster.
    pub fn for_database(name: Option<DatabaseName>) -> Self {
        Self { database_name: Some(name.unwrap_or_default()), ..Self::default() }
    }

    fn check(&self) -> Result<(), ClusterError> {
        let within = |name, value: u64, least, most| {
            require(
                (least..=most).contains(&value),
                format_args!("{name} must be {least} to {most}"),
            )
        };
        within("stale_after_ms", self.stale_after_ms, 500, 3_600_000)?;
        within("store_memory_mib", self.store_memory_mib as u64, 64, 1 << 22)?;
        within("query_memory_mib", self.query_memory_mib as u64, 16, 1 << 22)?;
        within("query_disk_mib", self.query_disk_mib, 0, 1 << 30)?;
        within("read_window_mib", self.read_window_mib, 1, 1 << 30)?;
        within("query_limit_seconds", self.query_limit_seconds, 1, 7 * 86_400)?;
        within("max_connections", self.max_connections as u64, 1, 1_000_000)
    }
}

impl Config {
    pub(crate) fn parse(text: &str, path: &Path) -> Result<Self, ClusterError> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }
        let invalid = |error: toml::de::Error| ClusterError::invalid(path, error);
        let Versioned { version } = toml::from_str(text).map_err(invalid)?;
        if version != CONFIG_VERSION {
            let reason = format!("it has version {version}, and this build reads {CONFIG_VERSION}");
            return Err(ClusterError::invalid(path, reason));
        }
        let config: Self = toml::from_str(text).map_err(invalid)?;
        config.check().map_err(|error| ClusterError::invalid(path, error))?;
        Ok(config)
    }

    pub fn to_text(&self) -> String {
        format!("{PREAMBLE}{}", toml::to_string(self).expect("a configuration encodes"))
    }

    pub fn check(&self) -> Result<(), ClusterError> {
        let nodes = &self.roster.node;
        require(
            nodes.is_sorted_by(|a, b| a.name < b.name)
                && self.roster.member(Peer::Operator).is_none()
                && self.roster.logs().enumerate().all(|(index, id)| id.index() == index),
            "nodes must be listed once each and in order: log1, log2... and then projections",
        )?;
        let fits =
            |it: &Member, mib: u32| !it.name.is_log() && Member::CACHE_MIB.contains(&mib.into());
        require(
            nodes.iter().all(|it| it.cache_mib.is_none_or(|mib| fits(it, mib))),
            format_args!(
                "cache_mib is for projections, and must be 1 to {}",
                Member::CACHE_MIB.end()
            ),
        )?;
        self.settings.check()?;
        require(
            (1..=100).contains(&self.settings.compare_percent),
            "compare_percent must be between 1 and 100",
        )?;
        self.layout().check()
    }

    pub fn member(&self, name: Peer) -> Result<&Member, ClusterError> {
        self.roster.member(name).ok_or(ClusterError::NotMember(name))
    }

    pub fn layout(&self) -> Layout {
        let addresses = |logs| {
            let members = self.roster.node.iter().filter(|member| member.name.is_log() == logs);
            members.map(|member| member.address.clone()).collect()
        };
        let sites = self.roster.sites.clone();
        Layout { logs: addresses(true), projections: addresses(false), sites }
    }
}

/// Where a cluster's nodes listen, and stand.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    pub logs: Vec<Address>,
    pub projections: Vec<Address>,
    pub sites: Sites,
}

impl Layout {
    /// On one machine, projections count up from the base port and log replicas from this far on.
    pub const LOG_PORT_OFFSET: u16 = 100;

    pub fn new(logs: &[Location], projections: &[Location]) -> Self {
        let addresses = |nodes: &[Location]| nodes.iter().map(|it| it.address.clone()).collect();
        let layout = Self::of_addresses(addresses(logs), addresses(projections));
        layout.with_sites(logs.iter().chain(projections).map(|it| it.site.as_ref()))
    }

    pub fn of_addresses(logs: Vec<Address>, projections: Vec<Address>) -> Self {
        Self { logs, projections, sites: Sites::default() }
    }

    /// Deals the nodes out to these sites: the log replicas in even blocks, such as two, two and one,
    /// and the projections in turn.
    pub fn spread_over(self, sites: &[Site]) -> Self {
        let (logs, projections) = (self.logs.len(), self.projections.len());
        let block = |(place, site)| {
            std::iter::repeat_n(site, (logs + sites.len() - 1 - place) / sites.len())
        };
        let of_logs = sites.iter().enumerate().flat_map(block);
        self.with_sites(of_logs.chain(sites.iter().cycle().take(projections)).map(Some))
    }

    /// `sites` are in the order of [`Self::nodes`].
    fn with_sites<'a>(mut self, sites: impl Iterator<Item = Option<&'a Site>>) -> Self {
        let labels =
            self.nodes().zip(sites).filter_map(|((name, _), site)| Some((name, site?.clone())));
        self.sites.node = labels.collect();
        self
    }

    pub fn loopback(logs: usize, projections: usize, base_port: u16) -> Result<Self, ClusterError> {
        check_counts(logs, projections)?;
        require((1..=u16::MAX - 199).contains(&base_port), "the base port must be 1 to 65336")?;
        let from = |first: u16, count| (first..).take(count).map(Address::loopback).collect();
        let logs = from(base_port + Self::LOG_PORT_OFFSET, logs);
        Ok(Self::of_addresses(logs, from(base_port, projections)))
    }

    pub fn addresses(&self) -> impl Iterator<Item = &Address> {
        self.logs.iter().chain(&self.projections)
    }

    /// The names that a new cluster gives these addresses.
    pub fn nodes(&self) -> impl Iterator<Item = (Peer, &Address)> {
        let logs = (0..).map(|index| Peer::Log(LogId(index))).zip(&self.logs);
        let projections = (0..).map(|index| Peer::Projection(ProjectionId(index)));
        logs.chain(projections.zip(&self.projections))
    }

    pub fn check(&self) -> Result<(), ClusterError> {
        check_counts(self.logs.len(), self.projections.len())?;
        self.addresses().try_for_each(|address| {
            require(
                self.addresses().filter(|other| *other == address).count() == 1,
                format_args!("two nodes cannot share the address {address}"),
            )?;
            require(
                !address.ip().is_some_and(|ip| ip.is_unspecified()),
                format_args!("other nodes cannot connect to {address}; give the machine's address"),
            )
        })
    }
}

fn check_counts(logs: usize, projections: usize) -> Result<(), ClusterError> {
    require(
        logs % 2 == 1 && logs <= MAX_LOGS,
        format_args!("a cluster has 1, 3, 5 or 7 log replicas, not {logs}"),
    )?;
    require(
        (1..=MAX_PROJECTIONS).contains(&projections),
        format_args!("a cluster has 1 to {MAX_PROJECTIONS} projections, not {projections}"),
    )
}

fn require(holds: bool, otherwise: impl ToString) -> Result<(), ClusterError> {
    if holds { Ok(()) } else { Err(ClusterError::Layout(otherwise.to_string())) }
}

mod cluster_id {
    use daybook_format::ClusterId;
    use serde::{Deserializer, Serializer};

    pub fn serialize<S: Serializer>(id: &ClusterId, serializer: S) -> Result<S::Ok, S::Error> {
        hex::serialize(id.0, serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<ClusterId, D::Error> {
        hex::deserialize(deserializer).map(ClusterId)
    }
}
