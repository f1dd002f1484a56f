//! `daybook backup`.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use daybook_archive::{Extent, PART_BYTES, Place, Writer};
use daybook_backup::{Added, LiveLog, back_up};
use daybook_format::Position;
use daybook_node::advice::RENEW_WITHIN_SECONDS;

use crate::common::{ConfigArg, say};
use crate::output::remark;

pub const S3_HELP: &str = "\
An S3 URL takes AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY from the environment, and if they are \
set, AWS_SESSION_TOKEN, AWS_REGION, AWS_ENDPOINT_URL, AWS_ALLOW_HTTP, \
AWS_SERVER_SIDE_ENCRYPTION and AWS_SSE_KMS_KEY_ID.";

/// Add what is new in a running cluster's log to a backup
///
/// Recomputes the hash chain, reads back all that it writes, and checks and mends every older part.
/// It is safe to interrupt, and to run twice at once. A backup is encrypted, and holds no key: keep
/// cluster.toml and keys/operator/ somewhere else, because nothing can be restored without them.
#[derive(clap::Args)]
#[command(after_help = format!("Examples:\n  daybook backup --config D/cluster.toml --to /mnt/backup\n  \
                        daybook backup --config D/cluster.toml --to s3://records/pharmacy\n\n{S3_HELP}"))]
pub struct Args {
    #[command(flatten)]
    config: ConfigArg,
    /// A folder or s3://BUCKET/PREFIX: empty, or this cluster's backup
    #[arg(long, value_name = "BACKUP")]
    to: PathBuf,
    /// Read only a share of the older parts, for frequent runs. Decay may then go unseen for a week
    #[arg(long)]
    quick: bool,
    /// Back up even if this machine cannot use the key of the last `archive rotate-key`. Whoever had
    /// the key before that can then read what is added
    #[arg(long)]
    allow_retired_key: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    // Its folder may be one that others can read.
    rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
    let mut log = LiveLog::open(&args.config.home()?)?;
    if args.allow_retired_key {
        log.allow_retired_key();
    }
    if log.expires() < SystemTime::now() + Duration::from_secs(RENEW_WITHIN_SECONDS) {
        remark!(
            "warning: keys/operator/tls.crt expires within {} days, and backups then stop; run \
             `daybook renew`, and copy that file here",
            RENEW_WITHIN_SECONDS / 86_400
        );
    }
    let (keys, place) = (log.backup_keys()?, Place::create(&args.to)?);
    let writer = Writer { objects: &place, log: &log, keys: &keys, part_bytes: PART_BYTES };
    let progress = |Added { tip, goal, .. }: &Added| {
        if tip.position < *goal {
            say!("saved up to position {} of {goal}", tip.position);
        }
    };
    let now = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH)?;
    let old_parts = if args.quick { Extent::Share } else { Extent::All };
    let Added { after, tip, file_bytes, plain_upto, checked, .. } =
        back_up(&writer, now, old_parts, progress)
            .with_context(|| format!("cannot back up to {place}"))?;
    say!("added {} entries in {file_bytes} bytes", tip.position.since(after));
    say!("{place} reaches position {}\n  chain hash  {}", tip.position, tip.hash);
    if checked.since < now {
        let hours = (now - checked.since).as_secs().div_ceil(3600);
        say!(
            "some older parts were not read now, but within {hours} h; a run without --quick reads all"
        );
    }
    for (file, damage) in checked.mended {
        remark!(
            "warning: {file} has been mended. It was found that it {damage}; check the storage"
        );
    }
    if checked.cold_parts > 0 {
        remark!("warning: {} parts are in cold storage, and were not read", checked.cold_parts);
    }
    if let Some(reason) = log.retired_key() {
        remark!("warning: a retired key may open what was added: {reason}");
    }
    if plain_upto > Position::ORIGIN {
        remark!(
            "warning: positions 1 to {plain_upto} were saved before the upgrade, with no encryption \
             or parity. For both, back up to a new place"
        );
    }
    anyhow::ensure!(
        log.is_current(),
        "the backup is good, but may lack the latest writes: no leader with a majority of log \
         replicas answered; see `daybook status`"
    );
    anyhow::ensure!(
        log.has_reads(),
        "the backup is good, but may lack the latest records of reads: no projection could commit \
         them; start one, or see `daybook status`, and back up again"
    );
    Ok(())
}
