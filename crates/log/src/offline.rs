//! Making and reading a replica's folder while no replica runs on it.

use std::sync::Arc;

use bytes::Bytes;
use daybook_disk::Disk;
use daybook_format::protocol::Stretch;
use daybook_format::{
    Batch, BatchBuilder, Body, ClusterId, DecodeError, Entry, Header, Kind, LogId, Position, Term,
    Timestamp, Tip,
};

use crate::incarnations::Incarnations;
use crate::storage::frame::{self, Slice, Stamp};
use crate::storage::sealed::{Draft, Summary};
use crate::storage::segment::Segment;
use crate::storage::vote::{self, Ballot, Vote};
use crate::storage::{Scan, end};
use crate::{FLOOR_FILES, Floor, LogError, MAX_REPLICAS, Sizes};

/// The entry that starts a cluster. Give every replica's folder the same one.
#[derive(Clone, Copy, Debug)]
pub struct Genesis<'a> {
    pub cluster: ClusterId,
    pub replicas: usize,
    /// An encoded [`daybook_format::Body`].
    pub body: &'a [u8],
}

/// Writes a new cluster's log into an empty folder, durably, and returns its tip.
pub fn create(disk: Arc<dyn Disk>, genesis: Genesis<'_>, sizes: Sizes) -> Result<Tip, LogError> {
    LogBuilder::new(disk, sizes)?.finish(genesis)
}

/// The name of one of a log replica's files, if the folder has any.
fn any_log_file(disk: &dyn Disk) -> Result<Option<String>, LogError> {
    let names = disk.list().map_err(LogError::io("list", "the data folder"))?;
    let is_record = |name: &str| name == vote::FILE || FLOOR_FILES.contains(&name);
    Ok(names.into_iter().find(|name| is_record(name) || Segment::from_name(name).is_some()))
}

/// Builds a restored cluster's log in an empty folder: old entries from position 1 or a floor, then a genesis.
/// After an error, empty the folder and start again.
#[derive(Debug)]
pub struct LogBuilder {
    disk: Arc<dyn Disk>,
    sizes: Sizes,
    summary: Summary,
    /// The entries after `block_before`.
    block: BatchBuilder,
    block_before: Tip,
    /// With the size of its entries before compression.
    draft: Option<(Draft, usize)>,
}

impl LogBuilder {
    pub fn new(disk: Arc<dyn Disk>, sizes: Sizes) -> Result<Self, LogError> {
        if let Some(file) = any_log_file(&*disk)? {
            return Err(LogError::NotEmpty { file });
        }
        let (summary, block) = (Summary::default(), BatchBuilder::default());
        Ok(Self { disk, sizes, summary, block, block_before: Tip::ORIGIN, draft: None })
    }

    /// Leaves the entries up to `tip`, whose header is `last`, to the archive that `note` names.
    pub fn start_at(
        &mut self,
        cluster: ClusterId,
        (tip, last): (Tip, &Header),
        note: Bytes,
    ) -> Result<(), LogError> {
        assert_eq!(self.summary.tip, Tip::ORIGIN, "a floor comes before any entry");
        self.summary = Summary { tip, term: last.term, time: last.time, ..Summary::default() };
        self.block_before = tip;
        Floor::new(cluster, self.summary.clone(), note).save(&*self.disk, &self.sizes)
    }

    /// Adds the next entries, and returns the tip after them.
    pub fn append(&mut self, entries: &Batch) -> Result<Tip, LogError> {
        for entry in entries.entries() {
            let after = self.summary.tip.position;
            let added = entry.and_then(|entry| self.add(entry));
            added.map_err(|source| LogError::BadEntries { after, source })?;
            if self.block.len_bytes() >= self.sizes.block_bytes {
                self.write_block(self.sizes.segment_bytes)?;
            }
        }
        Ok(self.summary.tip)
    }

    /// The same for a stretch whose entries and chain the caller has checked. If it is large enough
    /// it becomes a block as it is, in the compressed form that it may already have.
    pub fn append_checked(&mut self, stretch: &Stretch) -> Result<(), LogError> {
        let after = self.summary.tip.position;
        if stretch.before != self.summary.tip {
            return Err(LogError::Forked { position: after });
        }
        if stretch.entries.len_bytes() < self.sizes.block_bytes / 2 {
            return self.append(&stretch.entries).map(drop);
        }
        self.write_block(self.sizes.segment_bytes)?;
        for entry in stretch.entries.entries() {
            let header = entry.and_then(Header::decode);
            self.note(&header.map_err(|source| LogError::BadEntries { after, source })?.0);
        }
        (self.summary.tip, self.block_before) = (stretch.after, stretch.after);
        self.write(stretch.clone(), self.sizes.segment_bytes)
    }

    fn note(&mut self, header: &Header) {
        self.summary.incarnations.record(header.position, &header.kind);
        (self.summary.term, self.summary.time) = (header.term, header.time);
    }

    fn add(&mut self, entry: &[u8]) -> Result<(), DecodeError> {
        let header = Entry::decode(entry)?.header;
        if header.position != self.summary.tip.position.next() {
            return Err(DecodeError::Invalid("entry position"));
        }
        self.note(&header);
        self.summary.tip = self.summary.tip.extend(entry);
        self.block.push(entry);
        Ok(())
    }

    fn take_block(&mut self) -> Stretch {
        let before = std::mem::replace(&mut self.block_before, self.summary.tip);
        Stretch { before, entries: self.block.finish(), after: self.summary.tip }
    }

    /// Writes the gathered entries, and seals the segment if it then has `seal_bytes` of them.
    fn write_block(&mut self, seal_bytes: usize) -> Result<(), LogError> {
        let block = self.take_block();
        self.write(block, seal_bytes)
    }

    fn write(&mut self, block: Stretch, seal_bytes: usize) -> Result<(), LogError> {
        if !block.entries.is_empty() {
            let (draft, bytes) = match &mut self.draft {
                Some(draft) => draft,
                none => none.insert((Draft::new(self.disk.clone(), block.before.position)?, 0)),
            };
            *bytes += block.entries.len_bytes();
            draft.add(block)?;
        }
        match self.draft.take_if(|(_, bytes)| *bytes >= seal_bytes) {
            Some((draft, _)) => draft.finish(self.summary.incarnations.clone()),
            None => Ok(()),
        }
    }

    /// Gives the genesis a later time than the last entry's. It must be one that a cluster agreed on.
    pub fn date_genesis(&mut self, time: Timestamp) {
        self.summary.time = self.summary.time.max(time);
    }

    /// Appends the genesis, makes everything durable and returns the tip.
    pub fn finish(mut self, genesis: Genesis<'_>) -> Result<Tip, LogError> {
        if !(1..=MAX_REPLICAS).contains(&genesis.replicas) {
            return Err(LogError::BadShape { id: 1, replicas: genesis.replicas });
        }
        self.write_block(0)?;
        let after = self.summary.tip.position;
        let entry = Body::decode(genesis.body).map(|_| self.genesis_entry(&genesis));
        let added = entry.and_then(|entry| self.add(&entry));
        added.map_err(|source| LogError::BadEntries { after, source })?;

        let segment = Segment::founding(after, genesis.cluster);
        let (name, block, term) = (segment.name(), self.take_block(), self.summary.term);
        let stamp = Stamp { synced_bytes: 0, term, commit: block.after.position };
        let mut bytes = Vec::new();
        frame::encode(&mut bytes, segment.salt(), 0, stamp, Slice::of(&block));
        bytes.resize(bytes.len().max(self.sizes.first_segment_bytes), 0);
        self.disk.replace(&name, &bytes).map_err(LogError::io("write", &name))?;
        let vote = Vote { term, choice: None };
        let ballot =
            Ballot { cluster: genesis.cluster, vote, is_founder: false, is_all_marked: true };
        vote::save(&*self.disk, ballot)?;
        Ok(block.after)
    }

    fn genesis_entry(&self, genesis: &Genesis<'_>) -> Vec<u8> {
        let incarnation = |id| Incarnations::founding(genesis.cluster, LogId(id));
        let incarnations = (0..genesis.replicas as u8).map(incarnation).collect();
        let header = Header {
            position: self.summary.tip.position.next(),
            term: Term(self.summary.term.0 + 1),
            // One machine's clock must date nothing, since times never fall.
            time: self.summary.time.whole_millisecond(),
            kind: Kind::Genesis { cluster: genesis.cluster, incarnations },
        };
        let mut entry = Vec::new();
        header.encode(&mut entry);
        entry.extend_from_slice(genesis.body);
        entry
    }
}

/// Reads a stopped replica's folder, and changes nothing in it.
#[derive(Debug)]
pub struct LogReader {
    scan: Scan,
}

impl LogReader {
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self, LogError> {
        Ok(Self { scan: Scan::of(disk, None, &Sizes::default())? })
    }

    /// Whether a folder holds a log replica's files.
    pub fn recognises(disk: &dyn Disk) -> Result<bool, LogError> {
        Ok(any_log_file(disk)?.is_some())
    }

    /// Whether only one of the two copies in a folder's `vote` can be read.
    pub fn has_half_a_vote(disk: &dyn Disk) -> Result<bool, LogError> {
        Ok(vote::intact_copies(disk)?.len() == 1)
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.scan.cluster
    }

    /// How far the log is known to be committed. Later entries may or may not be. Nothing is
    /// known of a log that lacks the genesis of the cluster that its vote names, or has no vote.
    pub fn committed(&self) -> Position {
        if self.scan.is_founded() { self.scan.commit } else { Position::ORIGIN }
    }

    pub fn last(&self) -> Tip {
        self.scan.last
    }

    /// What it leaves to the archives, if anything.
    pub fn floor(&self) -> Option<&Floor> {
        self.scan.catalog.floor.as_deref()
    }

    /// About a megabyte from the start of `after + 1..=last`.
    pub fn entries(&self, after: Position, last: Position) -> Result<Stretch, LogError> {
        if last > self.last().position {
            return Err(LogError::PastEnd { requested: last, last: self.last().position });
        }
        self.read(after, last)
    }

    /// Blames the file that was left out of the log, if one should have had these entries.
    fn read(&self, after: Position, last: Position) -> Result<Stretch, LogError> {
        self.scan.catalog.read(after, last, Sizes::default().message_bytes).map_err(|error| {
            let LogError::Damaged { position, .. } = error else { return error };
            let mut rejected = self.scan.rejected.iter();
            let culprit = rejected.find(|it| it.after < position && position <= it.last);
            culprit.map_or(error, |segment| segment.damaged(position))
        })
    }

    /// Decodes every entry above the floor, and recomputes the chain. The error names the first damage.
    ///
    /// Damage to the very last write looks like a write that a power cut tore, and only ends the
    /// log early. A clean stop, or half a second without writes, puts an empty frame after it.
    pub fn verify(&self) -> Result<Tip, LogError> {
        let (catalog, mut tip) = (&self.scan.catalog, self.scan.catalog.floor_tip());
        while let Some(segment) = catalog.find(tip.position.next()) {
            let stretch = self.read(tip.position, segment.last)?;
            for entry in stretch.entries.entries() {
                let position = tip.position.next();
                let is_sound = |bytes: &&[u8]| {
                    Entry::decode(bytes).is_ok_and(|it| it.header.position == position)
                };
                tip = tip
                    .extend(entry.ok().filter(is_sound).ok_or_else(|| segment.damaged(position))?);
            }
            if tip != stretch.after {
                return Err(segment.damaged(stretch.before.position.next()));
            }
        }
        if let Some(segment) = self.scan.rejected.last() {
            return Err(segment.damaged(segment.after.next()));
        }
        let Some(cluster) = self.cluster() else {
            return Err(LogError::Damaged { position: Position::ORIGIN, file: vote::FILE.into() });
        };
        let had = end::load(&*catalog.disk, cluster)?;
        match catalog.open.front().filter(|_| tip == Tip::ORIGIN) {
            Some(segment) if segment.used_bytes() == 0 => Err(segment.damaged(tip.position.next())),
            _ if tip.position < had => Err(self.scan.lost_end()),
            _ => Ok(tip),
        }
    }
}
