//! Arguments and helpers that several commands share.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use daybook_client::Target;
use daybook_cluster::Home;

pub(crate) use crate::output::say;

/// Where `up` keeps a cluster, and where other commands look for one.
pub const DEFAULT_DIR: &str = "daybook-data";

#[derive(clap::Args)]
pub struct ConfigArg {
    /// The cluster's configuration file, or the folder that holds it
    #[arg(
        long,
        value_name = "FILE",
        env = "DAYBOOK_CONFIG",
        default_value = "daybook-data/cluster.toml",
        global = true
    )]
    pub config: PathBuf,
}

impl ConfigArg {
    pub fn home(&self) -> anyhow::Result<Home> {
        let home = Home::of_config(&self.config)?;
        ensure!(
            home.config_path().exists(),
            "there is no {}; name a cluster with --config, or make one with `daybook up`",
            home.config_path().display()
        );
        Ok(home)
    }
}

/// Which cluster to send SQL to, and as whom.
#[derive(clap::Args)]
pub struct UrlArg {
    /// A libpq URL [default: the admin.url beside --config]
    #[arg(long, env = "DAYBOOK_URL", hide_env_values = true)]
    url: Option<String>,
    /// Connect as the administrator of this cluster [default: daybook-data/cluster.toml]
    #[arg(long, value_name = "FILE", env = "DAYBOOK_CONFIG")]
    config: Option<PathBuf>,
}

impl UrlArg {
    pub fn target(&self) -> anyhow::Result<Target> {
        if let Some(url) = &self.url {
            return Ok(url.parse()?);
        }
        let home = match &self.config {
            Some(config) => Home::of_config(config)?,
            None => Home::in_folder(DEFAULT_DIR.as_ref())?,
        };
        let path = home.admin_url_path();
        let url = std::fs::read_to_string(&path)
            .with_context(|| format!("there is no --url, and {} cannot be read", path.display()))?;
        Ok(url.parse()?)
    }
}

/// Runs a command's async part on this thread.
pub fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(work);
    // A look-up of a host name cannot be cancelled, and must not hold up the exit.
    runtime.shutdown_background();
    outcome
}
