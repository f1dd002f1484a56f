//! `daybook backup`.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use daybook_backup::{Added, LiveLog, PART_BYTES, Place, back_up};
use daybook_node::advice::RENEW_WITHIN_SECONDS;

use crate::common::{ConfigArg, say};
use crate::output::remark;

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
    if log.expires() < SystemTime::now() + Duration::from_secs(RENEW_WITHIN_SECONDS) {
        remark!(
            "warning: keys/operator/tls.crt expires within {} days, and backups then stop; run \
             `daybook renew`, and copy that file here",
            RENEW_WITHIN_SECONDS / 86_400
        );
    }
    let place = Place::create(&args.to)?;
    let name = place.to_string();
    let progress = |Added { tip, goal, .. }| {
        if tip.position < goal {
            say!("saved up to position {} of {goal}", tip.position);
        }
    };
    let Added { after, tip, file_bytes, unchecked_bytes, .. } =
        back_up(&log, place, PART_BYTES, progress)?;
    say!("added {} entries in {file_bytes} bytes", tip.position.since(after));
    say!("{name} reaches position {}\n  chain hash  {}", tip.position, tip.hash);
    if unchecked_bytes > 0 {
        say!("{unchecked_bytes} bytes of older parts were not read; `daybook verify` reads all");
    }
    anyhow::ensure!(
        log.is_current(),
        "the backup is good, but may lack the latest writes: no leader with a majority of log \
         replicas answered; see `daybook status`"
    );
    Ok(())
}
