//! `daybook demo`.

use anyhow::{Context, ensure};
use daybook_client::{Client, Target};
use daybook_cluster::Home;

use crate::common::{block_on, say};
use crate::local::{LocalArgs, LocalCluster};

mod load;
mod tour;

/// Marks a folder as the demo's, so that made-up records never enter a real log.
const FLAG: &str = "demo";
/// A real one belongs at another site.
const ARCHIVE: &str = "archive";
const SCHEMA: &str = include_str!("schema.sql");

/// Start a cluster with a pharmacy's tables and a live load, and take a short tour
///
/// The tour corrects a prescription, asks every projection what it said before, kills the leader
/// and meets a refusal. The cluster then keeps running, as with `up`.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    local: LocalArgs,
    /// Stop the cluster after the tour
    #[arg(long)]
    exit: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let home = Home::in_folder(&args.local.dir)?;
    let flag = home.folder().join(FLAG);
    ensure!(
        flag.exists() || !home.config_path().exists(),
        "{} holds a cluster that is not the demo's; name another folder with --dir",
        home.folder().display()
    );
    block_on(LocalCluster::run(&args.local, async |cluster| {
        Home::write(&flag, b"`daybook demo` may write made-up records to this cluster.\n")?;
        let projections = targets(cluster)?;
        let client = projections[0].connect().await?;
        for statement in SCHEMA.split_terminator(";\n") {
            daybook_client::run(&client, statement).await?;
        }
        let (home, archive) = (cluster.home.clone(), [cluster.home.folder().join(ARCHIVE)]);
        tokio::task::spawn_blocking(move || crate::archive::set(&home, &archive, false)).await??;
        cluster.announce().await;
        let load = load::Load::start(&projections).await?;
        tour::lead(cluster, &projections, &load).await?;
        if args.exit {
            return Ok(());
        }
        say!("\nThe cluster and its pharmacies keep running. Try your own SQL, or Ctrl-C to stop:");
        say!("  daybook sql --config {} 'SELECT 1'", cluster.home.config_path().display());
        say!("Or open the console: {}", cluster.console());
        say!(
            "Or see its archive: daybook archive status --config {}",
            cluster.home.folder().display()
        );
        cluster.watch().await
    }))
}

/// One for each projection.
fn targets(cluster: &LocalCluster) -> anyhow::Result<Vec<Target>> {
    let addresses = cluster.config.layout().projections;
    addresses.chunks(1).map(|host| Ok(cluster.home.admin_url(host)?.parse()?)).collect()
}

/// The log's position now. No earlier demo in this folder can have written under that number.
async fn fresh_number(client: &Client) -> anyhow::Result<u64> {
    daybook_client::run(client, "SELECT drug FROM prescriptions WHERE rx_id = ''").await?;
    position(client).await
}

async fn position(client: &Client) -> anyhow::Result<u64> {
    daybook_client::position(client).await?.context("the projection reported no position")
}
