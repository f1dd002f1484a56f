//! A log in memory that stands for a cluster, and a folder to back it up to.

use std::cell::Cell;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use daybook_archive::{Extent, Keyring, Log, Place, Writer};
use daybook_backup::{Added, BackupError, Restore, Restored, Saved, Source, back_up};
use daybook_cluster::{Authority, Home, KeyFile, Layout, Peer, Settings};
use daybook_format::protocol::Stretch;
use daybook_format::{
    BatchBuilder, Body, ClusterId, Hash, Header, Kind, Label, Position, Term, Timestamp, Tip,
};
use daybook_node::{Founder, HeldHome};
use daybook_proof::{Checkpoint, EntriesError, Frontier, Name, NoteKey, PublicKeys};
use tempfile::TempDir;

pub const CLUSTER: ClusterId = ClusterId([1; 16]);
const ENTRIES_PER_READ: u64 = 5;
/// Ten entries, with a reason of one letter.
pub const SMALL_PART_BYTES: usize = 10 * ENTRY_BYTES;
const ENTRY_BYTES: usize = 19;
pub const DAY: Duration = Duration::from_secs(86_400);
pub const TODAY: Duration = Duration::from_secs(20_000 * 86_400);

pub struct MadeLog {
    cluster: ClusterId,
    key: NoteKey,
    keys: PublicKeys,
    pub entries: Vec<Vec<u8>>,
    pub tips: Vec<Tip>,
    pub commit: Cell<u64>,
    /// Reading past here fails, as if the cluster or the command had died.
    pub dies_after: Cell<u64>,
}

impl MadeLog {
    /// Logs with different one-letter `reason`s are different histories.
    pub fn new(cluster: ClusterId, seed: [u8; 32], reason: &str, length: u64) -> Self {
        let entry = |position| {
            let (position, time) = (Position::new(position), Timestamp(position as i64));
            let mut bytes = Vec::new();
            Header { position, term: Term(1), time, kind: Kind::Mark }.encode(&mut bytes);
            let actor = &" ".repeat(14 - bytes.len());
            Body::encode(Label { reason, actor, ..Label::default() }, [], &mut bytes);
            bytes
        };
        let entries: Vec<_> = (1..=length).map(entry).collect();
        let mut tips = vec![Tip::ORIGIN];
        entries.iter().for_each(|entry| tips.push(tips[tips.len() - 1].extend(entry)));
        let (key, mut keys) = (NoteKey::new(Name::of_log(cluster), seed), PublicKeys::default());
        keys.add(key.name().clone(), key.public_key());
        Self { cluster, key, keys, entries, tips, commit: length.into(), dies_after: length.into() }
    }
}

impl Source for MadeLog {
    fn commit_point(&self) -> Result<Position, BackupError> {
        Ok(Position::new(self.commit.get()))
    }
}

impl Log for MadeLog {
    async fn entries(&self, after: Position, last: Position) -> Result<Stretch, EntriesError> {
        let end = last.get().min(after.get() + ENTRIES_PER_READ);
        if end > self.dies_after.get() {
            return Err(EntriesError::Unreadable("it died".into()));
        }
        let (start, end, mut batch) = (after.get() as usize, end as usize, BatchBuilder::default());
        self.entries[start..end].iter().for_each(|entry| batch.push(entry));
        Ok(Stretch { before: self.tips[start], entries: batch.finish(), after: self.tips[end] })
    }

    fn cluster(&self) -> ClusterId {
        self.cluster
    }

    fn keys(&self) -> &PublicKeys {
        &self.keys
    }

    async fn checkpoint(&self, size: Position, _: Hash) -> Result<String, EntriesError> {
        let mut edge = Frontier::default();
        let entries = &self.entries[..size.get() as usize];
        entries.iter().for_each(|entry| edge.push(Hash::leaf(entry), |_, _| {}));
        Ok(Checkpoint::sign(&self.key, size, edge.root()))
    }
}

/// A backup folder, and an old cluster's keys.
pub struct Site {
    scratch: TempDir,
    pub old: Home,
    pub seed: [u8; 32],
}

fn layout() -> Layout {
    Layout::loopback(3, 1, 7400).unwrap()
}

pub fn part(first: u64) -> String {
    format!("part-{first:020}")
}

impl Site {
    pub fn new() -> Self {
        let scratch = tempfile::tempdir().unwrap();
        let old = Home::in_folder(&scratch.path().join("old")).unwrap();
        old.save_config(&Authority::found(&old, &layout(), None).unwrap()).unwrap();
        let seed = old.secret(Peer::Operator, KeyFile::Checkpoint).unwrap().expose();
        Self { scratch, old, seed }
    }

    /// With a backup of 50 entries in five parts.
    pub fn filled() -> (Self, MadeLog) {
        let site = Self::new();
        let log = site.log(50);
        site.back_up(&log).unwrap();
        (site, log)
    }

    pub fn log(&self, length: u64) -> MadeLog {
        MadeLog::new(CLUSTER, self.seed, "a", length)
    }

    pub fn file(&self, name: &str) -> PathBuf {
        self.scratch.path().join("backup").join(name)
    }

    pub fn place(&self) -> Place {
        Place::create(&self.file("")).unwrap()
    }

    /// The head and the parts.
    pub fn contents(&self) -> Vec<(PathBuf, Vec<u8>)> {
        let paths = fs::read_dir(self.file("")).unwrap().map(|file| file.unwrap().path());
        let paths = paths.filter(|path| !path.ends_with("sampled"));
        let mut files: Vec<_> = paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect();
        files.sort();
        files
    }

    pub fn back_up(&self, log: &MadeLog) -> Result<Added, BackupError> {
        self.back_up_with(log, SMALL_PART_BYTES, TODAY, |_| {})
    }

    pub fn back_up_with(
        &self,
        log: &MadeLog,
        part_bytes: usize,
        now: Duration,
        progress: impl FnMut(&Added),
    ) -> Result<Added, BackupError> {
        self.back_up_reading(Extent::All, log, part_bytes, now, progress)
    }

    pub fn back_up_reading(
        &self,
        old_parts: Extent,
        log: &MadeLog,
        part_bytes: usize,
        now: Duration,
        progress: impl FnMut(&Added),
    ) -> Result<Added, BackupError> {
        let (objects, keys) = (&self.place(), &Keyring::of_backups(self.seed));
        back_up(&Writer { objects, log, keys, part_bytes }, now, old_parts, progress)
    }

    pub fn opened(&self, keys: Keyring) -> Result<Saved, BackupError> {
        Ok(Saved::open(self.place(), keys, Some(self.log(0).keys()))?)
    }

    pub fn checked(&self) -> Result<Saved, BackupError> {
        let backup = self.opened(Keyring::of_backups(self.seed))?;
        Ok(backup.check().map(|()| backup)?)
    }

    pub fn new_home(&self, name: &str) -> Home {
        Home::in_folder(&self.scratch.path().join(name)).unwrap()
    }

    pub fn restore(&self, name: &str, position: Option<u64>) -> Result<Restored, BackupError> {
        let restore =
            Restore::prepare(self.place(), self.old.clone(), position.map(Position::new), false)?;
        let held = HeldHome::take(&self.new_home(name), Founder::Restore)?;
        restore.run(&held, (&layout(), 1), Settings::default(), |_| {})
    }
}
