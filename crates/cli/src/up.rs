//! `daybook up`.

use crate::common::block_on;
use crate::local::{LocalArgs, LocalCluster};

/// Create or reopen a cluster on this machine, and run every node as its own process
///
/// Prints a line that starts with "ready" once writes and reads work, and stays in the
/// foreground. SIGINT or SIGTERM stops its nodes. It reports a node that dies, and does not
/// restart it.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  daybook up\n  daybook up --dir /tmp/db --logs 1 --projections 1\n  \
    daybook up --sites east,north,west"
)]
pub struct Args {
    #[command(flatten)]
    local: LocalArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    block_on(LocalCluster::run(&args.local, async |cluster| {
        cluster.announce().await;
        cluster.watch().await
    }))
}
