//! A model of a store. Each entry leaves one byte, and each projection cuts and merges its own files.

use std::cell::{Cell, RefCell};

use bytes::Bytes;
use daybook_archive::snapshot::{Export, Listing, Manifest, Rows, Verdict};
use daybook_archive::{ArchiveError, Keyring, Objects};
use daybook_format::{Hash, Position, Tip};

use crate::bucket::Bucket;
use crate::log::MadeLog;
use crate::world::World;

/// What a replay up to `last` gives.
pub fn truth(log: &MadeLog, last: Position) -> Vec<u8> {
    (1..=last.get()).map(|position| log.tip(position).hash.0[0]).collect()
}

/// Its name, and then one byte for each entry after the position that the name starts with.
#[derive(Clone)]
struct Run(String, Vec<u8>);

impl Run {
    fn new(owner: u16, after: usize, bytes: Vec<u8>) -> Self {
        Self(format!("{after} {owner} {}", Hash::leaf(&bytes)), bytes)
    }
}

pub struct Store {
    owner: u16,
    runs: RefCell<Vec<Run>>,
    /// Whether it has misapplied the first entry, as only a bug or bad memory would.
    pub is_wrong: Cell<bool>,
}

impl Store {
    pub fn new(owner: u16) -> Self {
        Self { owner, runs: RefCell::default(), is_wrong: Cell::new(false) }
    }

    fn rows(&self, log: &MadeLog, last: Position) -> Vec<u8> {
        let mut rows = truth(log, last);
        rows[0] ^= u8::from(self.is_wrong.get());
        rows
    }

    fn durable(&self) -> usize {
        self.runs.borrow().iter().map(|run| run.1.len()).sum()
    }

    /// Writes what is new, together with the last `merged` runs.
    pub fn flush(&self, log: &MadeLog, merged: usize) {
        let kept = self.runs.borrow().len().saturating_sub(merged);
        self.runs.borrow_mut().truncate(kept);
        let after = self.durable();
        let bytes = self.rows(log, Position::new(log.commit.get())).split_off(after);
        self.runs
            .borrow_mut()
            .extend((!bytes.is_empty()).then(|| Run::new(self.owner, after, bytes)));
    }
}

pub struct Exported(Tip, Vec<Run>);

impl Export for Exported {
    fn tip(&self) -> Tip {
        self.0
    }

    fn layout(&self) -> Bytes {
        "warfarin".into()
    }

    fn files(&self) -> Vec<(String, u64)> {
        self.1.iter().map(|run| (run.0.clone(), run.1.len() as u64)).collect()
    }

    fn read(&self, file: usize, offset: u64, length: u32) -> Result<Bytes, ArchiveError> {
        Ok(Bytes::copy_from_slice(&self.1[file].1[offset as usize..][..length as usize]))
    }
}

async fn read_file(
    (objects, keys): (&impl Objects, &Keyring),
    manifest: &Manifest,
    file: &Listing,
) -> Result<Vec<u8>, ArchiveError> {
    let mut bytes = Vec::new();
    while (bytes.len() as u64) < file.bytes {
        bytes.extend(manifest.read_piece(objects, keys, file, bytes.len() as u64).await?);
    }
    Ok(bytes)
}

/// The rows that a snapshot holds.
pub async fn read_all(
    from: (&impl Objects, &Keyring),
    manifest: &Manifest,
) -> Result<Vec<u8>, ArchiveError> {
    let mut rows = Vec::new();
    for file in &manifest.files {
        rows.extend(read_file(from, manifest, file).await?);
    }
    Ok(rows)
}

pub struct OwnRows<'a> {
    pub world: &'a World,
    pub log: &'a MadeLog,
    pub store: &'a Store,
    pub link: &'a Bucket,
}

impl Rows for OwnRows<'_> {
    type Export = Exported;
    /// With the files that are still to be compared.
    type Comparison = (Manifest, Vec<Listing>);

    fn export(&self) -> Exported {
        Exported(self.log.tip(self.store.durable() as u64), self.store.runs.borrow().clone())
    }

    fn compare(
        &self,
        snapshot: &Manifest,
        base: Option<&Manifest>,
    ) -> Result<Self::Comparison, ArchiveError> {
        let is_old = |name| base.iter().flat_map(|it| &it.files).any(|it| it.name == name);
        let new = snapshot.files.iter().filter(|it| !is_old(it.name.clone()));
        Ok((snapshot.clone(), new.cloned().collect()))
    }

    async fn step(
        &self,
        (manifest, files): &mut Self::Comparison,
    ) -> Result<Option<Verdict>, ArchiveError> {
        let Some(file) = files.pop() else { return Ok(Some(Verdict::Same)) };
        let theirs = read_file((self.link, &self.world.keys), manifest, &file).await?;
        let after: usize = file.name.split(' ').next().unwrap().parse().unwrap();
        let is_same =
            self.store.rows(self.log, manifest.tip.position)[after..].starts_with(&theirs);
        Ok((!is_same).then(|| Verdict::Unsound("its rows differ".into())))
    }
}
