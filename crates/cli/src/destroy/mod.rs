//! `daybook destroy`.

mod shown;

use std::path::PathBuf;

use daybook_archive::blocking;
use daybook_backup::Destroying;
use daybook_cluster::Home;
use daybook_destruction::{Plan, plan, shown_time};

use crate::common::{ConfigArg, say};

/// Count the records that have expired. This release destroys none
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    config: ConfigArg,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Count what would be destroyed, and which older rows would stay. It changes nothing
    ///
    /// It replays an archive up to the horizon, which takes about as long as a restore with --replay.
    Plan {
        #[command(flatten)]
        age: AgeArg,
        #[command(flatten)]
        scratch: ScratchArg,
    },
}

#[derive(clap::Args)]
struct AgeArg {
    /// Refuse unless the horizon is at least this old, such as '7 years'
    #[arg(long, value_name = "INTERVAL")]
    older_than: String,
}

#[derive(clap::Args, Default)]
struct ScratchArg {
    /// Where the replay keeps its rows [default: the folder of --config]
    #[arg(long, value_name = "DIR")]
    scratch: Option<PathBuf>,
}

impl ScratchArg {
    fn open(&self, home: &Home) -> anyhow::Result<Destroying> {
        // The replay holds records, and its folder may be one that others can read.
        rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
        let scratch = self.scratch.as_deref().unwrap_or(home.folder());
        Ok(Destroying::open(home, scratch, Box::new(shown::progress()))?)
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    match args.command {
        Command::Plan { age, scratch } => {
            let cluster = scratch.open(&args.config.home()?)?;
            let Plan { position, time, counts } = blocking(plan(&cluster, &age.older_than))?;
            say!(
                "Entries 2 to {position} would be destroyed. The last is of {}.\n",
                shown_time(time)
            );
            shown::counts(&counts);
            say!("Nothing has been changed.");
        }
    }
    Ok(())
}
