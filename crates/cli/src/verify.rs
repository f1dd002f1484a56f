//! `daybook verify`.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use daybook_archive::{Keyring, Place};
use daybook_backup::{Saved, add_archives, operators_keys};
use daybook_cluster::{Home, Peer};
use daybook_disk::{Disk, RealDisk};
use daybook_evidence::verify::{Against, StoredRows, check_log};
use daybook_evidence::{LogCopy, LogFolder};
use daybook_format::Position;
use daybook_format::protocol::cut::LoggedCut;
use daybook_node::advice::list;
use daybook_proof::{Checkpoint, Entries, PublicKeys, TreeFiles};

use crate::common::say;
use crate::receipt::{is_home, read_keys};

/// Check a stopped node's folder, a backup or an archive, offline
///
/// It changes nothing, says what it could and could not check, and on finding a fault names the
/// first position or file and exits non-zero. By itself a folder can only show that it is
/// consistent. To catch a forger, give a checkpoint or a copy of the log that was kept elsewhere.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  daybook verify --data D/log1 --checkpoint march.txt --keys \
                        keys.txt\n  daybook verify --data D/proj1 --log D/log1")]
pub struct Args {
    /// The folder to check, or an S3 URL
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// A copy of the log: to replay against a projection's rows, or to compare with another log
    #[arg(long, value_name = "DIR")]
    log: Option<PathBuf>,
    /// A checkpoint that was kept earlier. May be repeated
    #[arg(long, value_name = "FILE")]
    checkpoint: Vec<PathBuf>,
    /// The operator's folder or its cluster.toml, which also open a backup or an archive. Or just
    /// the public keys, to check signatures
    #[arg(long, value_name = "OLD")]
    keys: Option<PathBuf>,
    #[command(flatten)]
    opening: Opening,
    #[command(flatten)]
    scratch: Scratch,
}

#[derive(clap::Args)]
pub struct Opening {
    /// What `daybook archive key` printed, to open a backup or an archive without the operator's
    /// folder
    #[arg(long, value_name = "FILE")]
    archive_key: Option<PathBuf>,
}

impl Opening {
    /// The keys in `--archive-key`, and those of the operators' folders among `homes`.
    pub fn keys<'a>(&self, homes: impl IntoIterator<Item = &'a Path>) -> anyhow::Result<Keyring> {
        let mut keys = Keyring::default();
        if let Some(path) = &self.archive_key {
            let shown = path.display();
            let text =
                std::fs::read_to_string(path).with_context(|| format!("cannot read {shown}"));
            let not_keys = || format!("{shown} is not what `daybook archive key` prints");
            keys = Keyring::parse(&text?).with_context(not_keys)?;
        }
        for home in homes.into_iter().filter(|path| is_home(path)) {
            keys = keys.and(operators_keys(&Home::of_config(home)?)?);
        }
        Ok(keys)
    }
}

#[derive(clap::Args)]
pub struct Scratch {
    /// Where a replay keeps its rows, which take as much room as a projection [default: $TMPDIR]
    #[arg(long, value_name = "DIR")]
    scratch: Option<PathBuf>,
}

impl Scratch {
    /// Lends an empty folder, and removes it afterwards.
    pub fn with<T>(&self, work: impl FnOnce(Arc<dyn Disk>) -> T) -> anyhow::Result<T> {
        let parent = self.scratch.clone().unwrap_or_else(std::env::temp_dir);
        let folder = tempfile::tempdir_in(&parent).context("cannot make a scratch folder")?;
        Ok(work(Arc::new(RealDisk::new(folder.path().join("replay"))?)))
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let keys = args.keys.as_deref().map(read_keys).transpose()?;
    let checkpoints = args.checkpoint.iter().map(|path| read_checkpoint(path, keys.as_ref()));
    let checkpoints = &checkpoints.collect::<anyhow::Result<Vec<_>>>()?;
    if keys.is_none() && !checkpoints.is_empty() {
        say!("not checked: the checkpoints' signatures; give --keys");
    }
    let has_archive =
        needs_keys(&args.data)? || args.log.as_deref().map_or(Ok(false), needs_keys)?;
    // A node's folder lies in its cluster's.
    let own_home = (!Place::recognises(&args.data)?).then(|| args.data.join(".."));
    let homes = args.keys.as_deref().or(own_home.as_deref()).filter(|_| has_archive);
    let secrets = &args.opening.keys(homes)?;
    let given = args.log.as_deref().map(|path| open_log(path, secrets)).transpose()?;
    let (given, failed) = (given.as_deref(), || format!("{} FAILED", args.data.display()));
    let folder = open(&args.data, secrets, keys.as_ref(), args.log.as_deref())?;
    ensure!(
        keys.is_none() || !checkpoints.is_empty() || has_archive,
        "a node's folder has no signature for --keys to check; give --checkpoint too"
    );
    match folder {
        Folder::Backup(backup) if is_shut(&backup, secrets).with_context(failed)? => {
            ensure!(given.is_none() && checkpoints.is_empty(), "{} {SHUT}", args.data.display());
            say!("backup of cluster {}", backup.cluster());
            backup.check_unopened(keys.as_ref()).with_context(failed)?;
            let tip = backup.tip();
            say!("log: {} entries, in files that are whole and leave no gap", tip.position);
            say!("  chain hash  {}, as the last file states it", tip.hash);
            match keys {
                Some(_) => say!("each file has a checkpoint for its end that these keys signed"),
                None => say!("not checked: the backup's signature; give --keys"),
            }
            say!("not checked: the entries themselves, since it {SHUT}");
        }
        Folder::Backup(backup) => {
            let snapshot = backup.read_snapshot();
            say!("backup of cluster {}", backup.cluster());
            report_log(&*backup, Against { checkpoints, other: given }).with_context(failed)?;
            let in_snapshot = || {
                format!(
                    "{} FAILED in its newest snapshot; the log is whole, so a restore does without it",
                    args.data.display()
                )
            };
            let newest = snapshot.and_then(|it| backup.check_is_newest(it).map(|()| it));
            let cut = backup.cut()?.map(|it| it.cut.position());
            cut.inspect(|at| {
                say!("base of position {at}: its pieces are those that the log names")
            });
            match newest.with_context(in_snapshot)?.map(|it| it.tip.position) {
                Some(at) => {
                    say!("snapshot of position {at}: its files are those that the log names")
                }
                None if cut.is_some() => say!("no snapshot: a restore starts from the base"),
                None => say!("no snapshot: a restore replays every entry"),
            }
            match keys {
                Some(_) => say!("every entry is under a checkpoint that these keys signed"),
                None => say!("not checked: the backup's signature; give --keys"),
            }
        }
        Folder::Log(log, disk) if log.trimmed().is_some() && *secrets == Keyring::default() => {
            ensure!(given.is_none() && checkpoints.is_empty(), "{} {TRIMMED}", args.data.display());
            log.check_files().with_context(failed)?;
            say!("log: entries {} to {}, chained from its floor", log.floor().next(), log.last());
            say!("not checked: earlier entries and its stored tree, since it {TRIMMED}");
            report_label(&*disk)?;
        }
        Folder::Log(log, disk) => {
            report_log(&*log, Against { checkpoints, other: given }).with_context(failed)?;
            if disk.read(TreeFiles::HEAD)?.is_none() {
                say!("not checked: its stored tree, since there is no {}", TreeFiles::HEAD);
            }
            if log.has_half_a_vote()? {
                say!("note: one of the two copies in its vote is damaged; the other is enough");
            }
            report_label(&*disk)?;
        }
        Folder::Projection(disk) => {
            ensure!(
                given.is_some() || checkpoints.is_empty(),
                "a projection keeps no entries to check a checkpoint by; give --log too"
            );
            if let Some(log) = given {
                report_log(log, Against { checkpoints, other: None })
                    .context("the --log FAILED")?;
            }
            report_rows(disk.clone(), given, &args.scratch).with_context(failed)?;
            report_label(&*disk)?;
        }
    }
    say!("ok");
    Ok(())
}

const TRIMMED: &str = "leaves its oldest entries to encrypted archives; give the operator's folder \
                       as --keys, or give --archive-key";
const SHUT: &str = "is encrypted; give the operator's folder as --keys, or give --archive-key";

/// Whether a path is an archive, or a log that has left entries to one.
pub fn needs_keys(path: &Path) -> anyhow::Result<bool> {
    Ok(Place::recognises(path)?
        || LogFolder::FLOOR_FILES.iter().any(|name| path.join(name).exists()))
}

/// Whether it needs a key, and none was given. One that does not fit is an error when it is tried.
fn is_shut(saved: &Saved, secrets: &Keyring) -> anyhow::Result<bool> {
    Ok(*secrets == Keyring::default() && !saved.is_open()?)
}

enum Folder {
    Backup(Box<Saved>),
    Log(Box<LogFolder>, Arc<dyn Disk>),
    Projection(Arc<dyn Disk>),
}

/// Tells what a path holds. It stays locked against a node for as long as it is open.
/// If it is a trimmed log, `other` may be an archive to read when its own have moved.
fn open(
    path: &Path,
    secrets: &Keyring,
    keys: Option<&PublicKeys>,
    other: Option<&Path>,
) -> anyhow::Result<Folder> {
    let shown = path.display();
    if Place::recognises(path)? {
        let backup = Saved::open(Place::open(path)?, secrets.clone(), keys);
        return Ok(Folder::Backup(Box::new(backup.with_context(|| format!("{shown} FAILED"))?)));
    }
    let disk = RealDisk::read_only(path).with_context(|| format!("cannot read {shown}"))?;
    match disk.lock() {
        Err(error) if error.kind() == ErrorKind::WouldBlock => {
            bail!("a node is running in {shown}; stop it first")
        }
        locked => locked?,
    }
    daybook_node::refuse_newer(&disk, path)?;
    let disk: Arc<dyn Disk> = Arc::new(disk);
    if let Some(mut log) =
        LogFolder::open(disk.clone()).with_context(|| format!("{shown} FAILED"))?
    {
        if *secrets != Keyring::default() {
            let is_archive = other.map_or(Ok(false), Place::recognises)?;
            add_archives(&mut log, &*disk, secrets.clone(), other.filter(|_| is_archive))
                .with_context(|| format!("{shown} cannot be checked"))?;
        }
        return Ok(Folder::Log(Box::new(log), disk));
    }
    let label = disk.read("label")?.unwrap_or_default();
    ensure!(
        label.starts_with(b"a projection") || disk.read("manifest")?.is_some(),
        "{shown} holds neither a log, a backup nor a projection's rows"
    );
    Ok(Folder::Projection(disk))
}

pub fn open_log(path: &Path, secrets: &Keyring) -> anyhow::Result<Box<dyn LogCopy>> {
    match open(path, secrets, None, None)? {
        Folder::Backup(backup) if is_shut(&backup, secrets)? => bail!("{} {SHUT}", path.display()),
        Folder::Backup(backup) => Ok(backup),
        Folder::Log(log, _) if log.trimmed().is_some() && *secrets == Keyring::default() => {
            bail!("{} {TRIMMED}", path.display())
        }
        Folder::Log(log, _) => Ok(log),
        Folder::Projection(_) => bail!("{} is a projection's folder, not a log", path.display()),
    }
}

fn read_checkpoint(path: &Path, keys: Option<&PublicKeys>) -> anyhow::Result<Checkpoint> {
    let read =
        || {
            // Programs that print a value add a line's end of their own.
            let note = format!("{}\n", std::fs::read_to_string(path)?.trim_end_matches('\n'));
            anyhow::Ok(keys.map_or_else(
                || Checkpoint::unchecked(&note),
                |keys| Checkpoint::open(&note, keys),
            )?)
        };
    read().with_context(|| format!("the checkpoint in {} cannot be used", path.display()))
}

fn report_label(disk: &dyn Disk) -> anyhow::Result<()> {
    if daybook_node::read_label(disk)?.is_none() {
        say!("note: its label is missing or damaged; the node writes another when it starts");
    }
    Ok(())
}

fn report_log(log: &dyn LogCopy, against: Against<'_>) -> anyhow::Result<()> {
    let found = check_log(log, against)?;
    let last = found.tip.position;
    say!("log: {last} entries, {} known to be committed", found.committed);
    say!("  chain hash  {}\n  tree root   {}", found.tip.hash, found.root);
    let witnesses = [
        ("its stored tree", found.stored_tree),
        ("the checkpoints", found.checkpointed),
        ("the other copy", found.compared),
    ];
    for (witness, upto) in witnesses.into_iter().filter(|(_, upto)| *upto != Position::ORIGIN) {
        say!("  matches {witness} up to position {upto}");
    }
    if let Some(LoggedCut { cut, entry, .. }) = found.cut {
        say!("not checked: entries 2 to {} were destroyed by entry {entry}", cut.position());
    }
    for excuse in &found.excuses {
        let excused = Vec::from_iter(excuse.excused.iter().copied().map(Peer::Log));
        let (position, time) = (excuse.position, &excuse.time);
        let torn = Vec::from_iter(excuse.torn.iter().copied().map(Peer::Log));
        let mut stated = list(&excused);
        if !torn.is_empty() {
            stated += &format!(", and accepts the loss of a torn write on {}", list(&torn));
        }
        // Quoted, so that no reason can pass for another line of this report.
        say!("  entry {position}, at {time}, excuses {stated}: {:?}", excuse.reason);
    }
    if found.compared < found.other_committed {
        say!(
            "not checked: positions {} to {}, which only the other copy has committed; this one \
             lags, or was cut short",
            found.compared.next(),
            found.other_committed
        );
    }
    let vouched = found.checkpointed.max(found.compared);
    if vouched < last {
        say!("not checked: positions {} to {last} against anything kept elsewhere", vouched.next());
    }
    Ok(())
}

fn report_rows(
    disk: Arc<dyn Disk>,
    log: Option<&dyn LogCopy>,
    scratch: &Scratch,
) -> anyhow::Result<()> {
    let rows = StoredRows::open(disk)?;
    let found = rows.findings;
    say!(
        "projection: position {}, horizon {}, {} sound files",
        found.tip.position,
        found.horizon,
        found.files
    );
    say!("  chain hash  {}", found.tip.hash);
    if found.cut > Position::ORIGIN {
        say!("  made from the base of position {}", found.cut);
    }
    match log {
        Some(log) => {
            let versions = scratch.with(|scratch| rows.compare(log, scratch))??;
            say!("  its {versions} versions match a replay of the log");
        }
        None => say!("not checked: the rows against a replay of the log; give --log"),
    }
    Ok(())
}
