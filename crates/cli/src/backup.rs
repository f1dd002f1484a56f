//! `daybook backup`.

use std::path::PathBuf;

use daybook_backup::{Added, LiveLog, PART_BYTES, Place, back_up};

use crate::common::{ConfigArg, say};

pub const S3_HELP: &str = "\
An S3 URL takes AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY from the environment, and if they are \
set, AWS_SESSION_TOKEN, AWS_REGION, AWS_ENDPOINT_URL and AWS_ALLOW_HTTP.";

/// Add what is new in a running cluster's log to a backup
///
/// Recomputes the hash chain, and reads back all that it writes. It is safe to interrupt, and to
/// run twice at once. A backup holds every record, unencrypted, and no key: keep cluster.toml and
/// keys/operator/ somewhere else, because a restore needs them.
#[derive(clap::Args)]
#[command(after_help = format!("Examples:\n  daybook backup --config D/cluster.toml --to /mnt/backup\n  \
                        daybook backup --config D/cluster.toml --to s3://records/pharmacy\n\n{S3_HELP}"))]
pub struct Args {
    #[command(flatten)]
    config: ConfigArg,
    /// A folder or s3://BUCKET/PREFIX: empty, or this cluster's backup
    #[arg(long, value_name = "BACKUP")]
    to: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    // A backup holds every record, and its folder may be one that others can read.
    rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
    let log = LiveLog::open(&args.config.home()?)?;
    let progress = |Added { tip, goal, .. }| {
        if tip.position < goal {
            say!("saved up to position {} of {goal}", tip.position);
        }
    };
    let Added { after, tip, file_bytes, .. } =
        back_up(&log, Place::create(&args.to)?, PART_BYTES, progress)?;
    say!("added {} entries in {file_bytes} bytes", tip.position.since(after));
    say!("{} reaches position {}\n  chain hash  {}", args.to.display(), tip.position, tip.hash);
    anyhow::ensure!(
        log.is_current(),
        "the backup is good, but may lack the latest writes: no leader with a majority of log \
         replicas answered; see `daybook status`"
    );
    Ok(())
}
