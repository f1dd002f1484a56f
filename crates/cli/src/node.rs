//! `daybook node`.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::ensure;
use daybook_cluster::{Address, Config, Peer};
use daybook_node::{Options, marker};
use tracing_subscriber::filter::LevelFilter;

use crate::allocator;
use crate::common::ConfigArg;
use crate::log_lines::LogLines;

/// Run one node in the foreground
///
/// A missing or empty data folder means a lost disk, and the node refills itself from the
/// others. SIGTERM or SIGINT stops it in good order: a leader hands over, and a projection lets
/// its clients' transactions finish.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  daybook node --config /var/lib/daybook/cluster.toml --name log1"
)]
pub struct Args {
    #[command(flatten)]
    config: ConfigArg,
    /// log1, log2... or proj1, proj2...
    #[arg(long)]
    name: Peer,
    /// The data folder [default: NAME, beside the configuration]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Listen here, if the address in the configuration is not this machine's own
    #[arg(long, value_name = "HOST:PORT", env = "DAYBOOK_LISTEN")]
    listen: Option<Address>,
    /// The most threads for a projection's clients and links [default: one for each core]
    #[arg(long, value_name = "N", env = "DAYBOOK_THREADS")]
    threads: Option<NonZeroUsize>,
    /// A folder on tmpfs for the node's marker [default: /dev/shm/daybook-UID]
    #[arg(long, value_name = "DIR", env = "DAYBOOK_MARKER_DIR")]
    marker_dir: Option<PathBuf>,
    /// The form of the lines on standard error
    #[arg(long, value_enum, default_value_t = LogFormat::Text, env = "DAYBOOK_LOG_FORMAT")]
    log_format: LogFormat,
    /// error, warn, info or debug
    #[arg(long, value_name = "LEVEL", default_value_t = LevelFilter::INFO, env = "DAYBOOK_LOG_LEVEL")]
    log_level: LevelFilter,
    /// The process id of the `up` that started this node, and that it must not outlive
    #[arg(long, hide = true)]
    supervisor: Option<i32>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    if let Some(supervisor) = args.supervisor {
        die_with(supervisor)?;
    }
    let lines = tracing_subscriber::fmt()
        .with_writer(|| LogLines)
        .log_internal_errors(false)
        .with_target(false)
        .with_max_level(args.log_level);
    match args.log_format {
        LogFormat::Text => lines.init(),
        LogFormat::Json => lines.json().flatten_event(true).init(),
    }
    let home = args.config.home()?;
    // The node itself reports a configuration that cannot be read.
    if let (Peer::Projection(_), Ok(Config { settings, .. })) = (args.name, home.config()) {
        let plan = daybook_node::MemoryPlan::of_process(&settings);
        let mib = plan.store_mib + plan.query_mib / 4 * 3;
        allocator::keep_freed_memory_within(mib << 20)?;
    }
    Ok(daybook_node::run(&Options {
        name: args.name,
        data: args.data.unwrap_or_else(|| home.data_folder(args.name)),
        home,
        listen: args.listen,
        marker_root: args.marker_dir.unwrap_or_else(marker::default_root),
        threads: args.threads,
        supervised: args.supervisor.is_some(),
    })?)
}

fn die_with(supervisor: i32) -> anyhow::Result<()> {
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    let parent = rustix::process::Pid::as_raw(rustix::process::getppid());
    ensure!(parent == supervisor, "the process that started this node has ended");
    Ok(())
}
