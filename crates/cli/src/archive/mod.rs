//! `daybook archive`.

mod look;

use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{bail, ensure};
use daybook_backup::{Archiving, Chosen, Restorable, Stopped, operators_keys};
use daybook_cluster::Home;
use daybook_node::Survey;
use daybook_node::advice::{self, Advice};
use daybook_node::report::{ArchiveState, Report, TrimReport};

use crate::backup::S3_HELP;
use crate::common::{ConfigArg, block_on, say};
use crate::operator::lock_keys;
use crate::output::remark;
use crate::status::tell;

/// How long `set` waits to see each archive added to.
const START_LIMIT: Duration = Duration::from_secs(30);
/// How long `snapshot` waits while something is wrong. It outlasts a turn that lapses.
const TROUBLE_LIMIT: Duration = Duration::from_secs(60);
/// An archive that is this far behind may only lack the entry that names the snapshot.
const CATCHING_UP_MS: u64 = 5000;
const POLL_GAP: Duration = Duration::from_millis(100);

/// Copy the log to folders or S3 as it grows, encrypted, to survive the loss of every node
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    config: ConfigArg,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Archive to each of these places from now on, and to no other
    ///
    /// Nothing can be restored without a copy of keys/operator/. This command and every projection
    /// must reach each place by the same name. Once log replicas trim, it reads the whole of the
    /// archives that stay before it leaves one.
    #[command(after_help = format!("Example:\n  daybook archive set /mnt/archive s3://records/pharmacy\n\n{S3_HELP} \
                                    The projections need them too."))]
    Set {
        /// A folder or s3://BUCKET/PREFIX: empty, or this cluster's archive
        #[arg(required = true, value_name = "URL")]
        urls: Vec<PathBuf>,
        /// Copy the history anew to any of the present archives that is now empty. Check the mounts first
        #[arg(long)]
        start_again: bool,
    },
    /// Show how far each archive reaches, and what is wrong
    Status {
        /// Print {"archived_position": ..., "snapshot_position": ..., "archives": [...], "advice": [...]}
        #[arg(long)]
        json: bool,
    },
    /// Publish a snapshot to each archive now, and wait until a second projection has confirmed it
    ///
    /// A restore starts from the newest. They also come by themselves. If this is interrupted, the
    /// cluster goes on with it.
    Snapshot,
    /// Have log replicas keep only a tail of the log, and read the rest from the archives
    ///
    /// It needs two archives that every log replica can read, and cannot be undone: from then on only
    /// the archives and the keys hold the oldest entries. Run it again to change the size.
    Trim {
        /// About how much of what is archived each log replica keeps
        #[arg(long, value_name = "N")]
        keep_mib: u32,
        #[command(flatten)]
        copy: CopyArg,
    },
    /// Encrypt new files with a new key, which is saved in this folder and in the copy
    ///
    /// The older keys stay beside it, since no file is written again.
    RotateKey {
        #[command(flatten)]
        copy: CopyArg,
    },
    /// Stop archiving once the writes so far are archived, and leave the archives as they are
    Stop,
    /// Print the keys that open this cluster's backups and archives, for an auditor
    ///
    /// `verify` and `receipt verify` take them as --archive-key. They show every record, but sign
    /// nothing, open no password and reach no node.
    Key,
}

#[derive(clap::Args)]
struct CopyArg {
    /// The copy of the operator's folder that is kept off the site. It must open the archives
    #[arg(long, value_name = "COPY")]
    keys: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let home = args.config.home()?;
    match args.command {
        Command::Set { urls, start_again } => {
            let Chosen { working: names, failing } = set(&home, &urls, start_again)?;
            for (name, error) in failing {
                remark!("warning: the archive {name} stays listed, but fails: {error}");
            }
            say!(
                "Nothing can be restored from an archive without keys/operator/ and cluster.toml."
            );
            say!("Keep a copy of them off the site, and apart from it.");
            await_start(&home, &names, urls.len())?;
            names.iter().for_each(|name| say!("archiving to {name}"));
        }
        Command::Status { json } => status(&home, json)?,
        Command::Snapshot => snapshot(&home)?,
        Command::Trim { keep_mib, copy } => {
            let _lock = lock_keys(&home)?;
            Archiving::open(&home)?
                .trim(u64::from(keep_mib) << 20, &Home::of_config(&copy.keys)?)?;
            say!("Log replicas now keep about {keep_mib} MiB of what is archived.");
        }
        Command::RotateKey { copy } => {
            let _lock = lock_keys(&home)?;
            Archiving::open(&home)?.rotate_key(&Home::of_config(&copy.keys)?)?;
            say!("The new key is here and in {}. Other copies lack it.", copy.keys.display());
            say!(
                "Backups use it too: copy keys/operator/archive.key to each machine that makes them."
            );
        }
        Command::Stop => stop(&home)?,
        Command::Key => {
            let keys = operators_keys(&home)?.expose();
            ensure!(!keys.is_empty(), "{} lacks the operator's keys", home.folder().display());
            say!("{}", keys.trim_end());
        }
    }
    Ok(())
}

/// It blocks.
pub fn set(home: &Home, urls: &[PathBuf], starts_again: bool) -> anyhow::Result<Chosen> {
    let _lock = lock_keys(home)?;
    Ok(Archiving::open(home)?.set(urls, starts_again)?)
}

fn stop(home: &Home) -> anyhow::Result<()> {
    let _lock = lock_keys(home)?;
    let Stopped { commit, archives } = Archiving::open(home)?.stop()?;
    for (url, found) in archives {
        match found {
            Ok(Restorable { upto, .. }) if upto < commit => remark!(
                "warning: the archive {url} may lack positions {} to {commit}; `daybook backup` \
                 saves them",
                upto.next()
            ),
            Ok(Restorable { upto, is_all_read }) => {
                say!("The archive {url} reaches position {upto}.");
                if !is_all_read {
                    say!("  There was no time to read all its parts; `daybook verify` does.");
                }
            }
            Err(cause) => remark!(
                "warning: the archive {url} may lack any of positions 1 to {commit}: {cause}. \
                 `daybook backup` saves them"
            ),
        }
    }
    say!("Archiving has stopped.");
    Ok(())
}

async fn survey(home: &Home) -> anyhow::Result<Survey> {
    let config = home.config()?;
    let deadline = Instant::now() + START_LIMIT;
    loop {
        let survey = Survey::take(config.cluster, &config.roster).await;
        if !survey.are_archives_unread() {
            return Ok(survey);
        }
        ensure!(Instant::now() < deadline, "no projection can read the archives' settings");
        tokio::time::sleep(POLL_GAP).await;
    }
}

/// That the operator reaches a place does not show that a projection does. And what a projection
/// last saw there may be of an archive that has since been lost.
fn await_start(home: &Home, names: &[String], listed: usize) -> anyhow::Result<()> {
    let (cluster, deadline) = (home.config()?.cluster, Instant::now() + START_LIMIT);
    loop {
        let survey = block_on(survey(home))?;
        let archives = survey.archives();
        let has_begun = |it: &ArchiveState| {
            it.whole.archived_position > 0
                && !it.working.is_empty()
                && it.whole.damage.is_none()
                && look::at(cluster, &it.whole).is_ok_and(|found| found.archived > 0)
        };
        if archives.len() == listed
            && archives.iter().filter(|it| names.contains(&it.whole.url) && has_begun(it)).count()
                == names.len()
        {
            return Ok(());
        }
        if Instant::now() >= deadline {
            tell(&advice::archives(&survey));
            bail!(
                "the settings are saved, but not every archive is written to and sound after \
                 {START_LIMIT:?}. The projections keep trying; see `daybook archive status`"
            );
        }
        std::thread::sleep(POLL_GAP);
    }
}

/// A snapshot may take hours, so only lasting trouble ends the wait.
fn snapshot(home: &Home) -> anyhow::Result<()> {
    let seen = block_on(survey(home))?;
    let is_serving = |it: &&Report| !it.name.is_log() && it.is_serving();
    ensure!(
        !seen.archives().is_empty() || !seen.nodes.iter().any(|it| is_serving(&it)),
        "this cluster has no archive; `daybook archive set` starts one"
    );
    let (wanted, mut well_at) = (Archiving::open(home)?.request_snapshot()?.get(), Instant::now());
    loop {
        let mut survey = block_on(survey(home))?;
        // A look at the places takes the link that the snapshot needs, so only the end is checked.
        if survey.archives().iter().all(|it| it.whole.snapshot_position >= wanted) {
            survey = look::checked_survey(home)?;
        }
        let archives = survey.archives();
        let waiting: Vec<_> =
            archives.iter().filter(|it| it.whole.snapshot_position < wanted).collect();
        if waiting.is_empty() && !archives.is_empty() {
            for ArchiveState { whole, .. } in archives {
                say!(
                    "The archive {} has a snapshot of position {}.",
                    whole.url,
                    whole.snapshot_position
                );
            }
            return Ok(());
        }
        let serving = survey.nodes.iter().filter(is_serving).filter_map(Report::projection);
        let serving = serving.filter(|it| it.cache.is_none()).count();
        let may_finish = |it: &&ArchiveState| {
            it.whole.is_snapshot_advancing
                || it.whole.lag_ms >= CATCHING_UP_MS
                    && it.whole.snapshot_problem.is_none()
                    && it.whole.damage.is_none()
                    && it.working.len() >= 2
        };
        if serving >= 2 && waiting.iter().any(may_finish) {
            well_at = Instant::now();
        }
        if well_at.elapsed() >= TROUBLE_LIMIT {
            tell(&advice::archives(&survey));
            bail!(
                "not every archive has the snapshot. It needs two projections that reach the \
                 archive, and {serving} are serving. They keep trying; see `daybook archive status`"
            );
        }
        std::thread::sleep(POLL_GAP);
    }
}

fn status(home: &Home, json: bool) -> anyhow::Result<()> {
    let survey = look::checked_survey(home)?;
    let (archives, advice): (_, Vec<Advice>) = (survey.archives(), advice::archives(&survey));
    ensure!(
        !archives.is_empty() || survey.nodes.iter().any(|it| !it.name.is_log() && it.is_serving()),
        "no projection is serving, and only they know of the archives; see `daybook status`"
    );
    let trims = || survey.nodes.iter().filter_map(|node| Some(&node.log()?.trim));
    if json {
        let page = serde_json::json!({
            // What every archive holds.
            "archived_position": archives.iter().map(|it| it.whole.archived_position).min().unwrap_or(0),
            "snapshot_position": archives.iter().map(|it| it.whole.snapshot_position).min().unwrap_or(0),
            "trimmed_position": trims().map(|it| it.floor_position).max().unwrap_or(0),
            "keep_mib": trims().find_map(|it| it.keep_mib),
            "commit_position": survey.commit_position(),
            "archives": archives,
            "advice": advice,
        });
        say!("{page:#}");
        return Ok(());
    }
    if archives.is_empty() {
        say!("This cluster has no archive. `daybook archive set` starts one.");
    }
    for archive in &archives {
        say!("{}", summary(archive));
        let report = &archive.whole;
        match report.snapshot_position {
            0 => say!("  It has no snapshot."),
            position => say!("  Its newest snapshot is of position {position}."),
        }
        if let Some(since) = report.checked_since {
            let seconds = SystemTime::UNIX_EPOCH.elapsed()?.as_secs().saturating_sub(since);
            say!("  Its parts have been read again within {} h.", seconds.div_ceil(3600).max(1));
        }
        if report.cold_parts > 0 {
            say!("  {} parts are in cold storage, and were not read.", report.cold_parts);
        }
        if report.mended_files > 0 {
            let (count, last) = (report.mended_files, report.mended.join("; "));
            say!("  {count} files have been mended, so check its storage. Last found: {last}.");
        }
    }
    for node in &survey.nodes {
        if let Some(TrimReport { floor_position, keep_mib: Some(mib), .. }) =
            node.log().map(|it| &it.trim)
        {
            say!("{} trims to {mib} MiB, and has the entries after {floor_position}.", node.name);
        }
    }
    tell(&advice);
    Ok(())
}

pub fn summary(ArchiveState { whole, .. }: &ArchiveState) -> String {
    let (url, position, lag) = (&whole.url, whole.archived_position, whole.lag_ms as f64 / 1000.0);
    format!("The archive {url} reaches position {position}, and is {lag:.1} s behind.")
}
