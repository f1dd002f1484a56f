//! One replica's copy of the log: the tail in memory, the segments on disk, and the jobs
//! that move entries from one to the other.
//!
//! Only [`Storage::open`] touches the disk itself. `crates/log/README.md` specifies the files.

mod catalog;
mod catch_up;
pub mod ceiling;
mod chore;
pub mod end;
mod floor;
mod flush;
pub mod frame;
mod job;
mod lending;
mod parsed;
mod scan;
pub mod sealed;
mod sealing;
pub mod segment;
mod settle;
mod survey;
mod tail;
mod tear;
mod upkeep;
pub mod vote;
mod write_rate;
mod writer;

use std::sync::Arc;
use std::time::Duration;

use daybook_format::probe::reached;
use daybook_format::protocol::Stretch;
use daybook_format::{Header, Position, Term, Time, Timestamp, Tip};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use catalog::{ReadDone, ReadJob, Reader};
pub use catch_up::{Check, Checked, Writing, Written};
pub use chore::{Chore, ChoreDone, is_chained};
pub use floor::{ArchivedLog, FILES as FLOOR_FILES, Floor, Recall, Surplus, Trim};
pub use job::{Done, Job, Lane};
pub(crate) use job::{Outcome, Requests, Work};
pub use lending::{Borrower, LendJob, Lent, Shelf};
pub use scan::{Hole, Scan};
pub use settle::set_aside;
pub use tear::Tear;
pub use writer::{WriteDone, WriteJob};

use crate::incarnations::Incarnations;
use crate::{Config, Counters, LogError, Trouble};
use catalog::Catalog;
use catch_up::CatchUp;
use floor::Raising;
use parsed::Parsed;
use tail::Tail;
use upkeep::Upkeep;
use vote::{Ballot, Vote};
use write_rate::WriteRate;
use writer::Placement;

/// One is written while the other is sealed. With more open segments, sealing is behind.
const USUAL_OPEN_SEGMENTS: usize = 2;
/// Room for a segment of twice the usual size, as a large entry makes, and for its sealed copy.
const AMPLE_SEGMENTS: usize = 4;
/// A disk that takes this long over one write is not counted on for the next.
const HUNG_WRITE: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub struct Storage {
    config: Config,
    rng: ChaCha8Rng,
    pub counters: Counters,
    /// Invariant: it reaches back to `commit` and to `durable`.
    pub tail: Tail,
    pub incarnations: Incarnations,
    pub last_term: Term,
    pub last_time: Timestamp,
    /// Invariant: never falls, and no entry up to it is ever replaced.
    commit: Position,
    /// The disk holds the log up to here, synced. It falls when entries are replaced.
    durable: Tip,
    /// The highest commit point in a frame on disk.
    commit_on_disk: Position,
    /// What this process has synced. A vote that it merely read may be only in a cache.
    ballot_on_disk: Option<Ballot>,
    /// The ceiling that this process has synced, and when it last tried to.
    ceiling: (Option<Term>, Time),
    /// As [`Ballot::is_founder`]. It is saved with the vote.
    pub is_founder: bool,
    /// As [`Ballot::is_all_marked`].
    is_all_marked: bool,
    /// When the write that is under way began.
    writing_since: Option<Time>,
    /// How long the one before it took.
    last_write: Duration,
    /// When a write that lasted long enough to count as hung last ended.
    hung_until: Option<Time>,
    is_full: bool,
    /// When the last segment was started, or this process was.
    free_bytes: Option<u64>,
    written_at: Time,
    catalog: Catalog,
    placement: Placement,
    /// A rise of the floor that is waiting, or under way.
    raising: Option<Raising>,
    /// Each [`Recall`] has a share in it.
    recalls: Arc<()>,
    pub upkeep: Upkeep,
    pub catch_up: CatchUp,
    pub write_rate: WriteRate,
}

impl Storage {
    /// Takes over a folder whose scan has no holes, and makes what the scan found durable.
    pub fn open(config: Config, mut scan: Scan, seed: u64, now: Time) -> Result<Self, LogError> {
        scan.check_cluster()?;
        let active = settle::settle(&mut scan, &config.sizes)?;
        let is_all_marked = scan.catalog.is_all_marked(config.cluster);
        let (summary, mut rng) = (scan.summary(), ChaCha8Rng::seed_from_u64(seed));
        let base = scan.recent.values().next().map_or(scan.last, |oldest| oldest.before);
        // A replica that restarts often still scrubs all of a long log.
        let floor = scan.catalog.floor_tip().position;
        let scrub_from = Position::new(rng.random_range(floor.get()..=scan.commit.get()));
        let mut storage = Self {
            upkeep: Upkeep::new(now + config.timing.scrub_pause, scrub_from, rng.random()),
            catch_up: CatchUp::new(rng.random(), &config.sizes),
            config,
            rng,
            counters: Counters::default(),
            write_rate: WriteRate::default(),
            tail: Tail::new(base),
            incarnations: Incarnations::default(),
            last_term: summary.term,
            last_time: summary.time,
            commit: scan.commit,
            durable: scan.last,
            commit_on_disk: scan.commit,
            ballot_on_disk: None,
            ceiling: (None, now),
            is_founder: scan.is_founder,
            is_all_marked,
            writing_since: None,
            last_write: Duration::ZERO,
            hung_until: None,
            is_full: false,
            free_bytes: scan.catalog.disk.free_bytes(),
            written_at: now,
            catalog: scan.catalog,
            placement: Placement::new(active),
            raising: None,
            recalls: Arc::default(),
        };
        for stretch in scan.recent.values() {
            if !storage.accept(stretch)? {
                let position = stretch.before.position.next();
                return Err(LogError::Damaged { position, file: "an open segment".into() });
            }
        }
        storage.incarnations = summary.incarnations;
        scan.damaged.into_iter().for_each(|position| storage.note_damage(position));
        Ok(storage)
    }

    pub fn last(&self) -> Tip {
        self.tail.last()
    }

    pub fn commit(&self) -> Position {
        self.commit
    }

    pub fn commit_tip(&self) -> Tip {
        self.tail.tip_at(self.commit).expect("the commit point is in memory")
    }

    /// The commit point to tell others of: none until the log is known to be this cluster's.
    pub fn known_commit(&self) -> Tip {
        self.founded_at().map_or(Tip::ORIGIN, |_| self.commit_tip())
    }

    /// The term of the last committed entry, or zero if that is not in memory.
    pub fn committed_term(&self) -> Term {
        let header = self.tail.entry(self.commit).and_then(|entry| Header::decode(entry).ok());
        header.map_or(Term::default(), |(header, _)| header.term)
    }

    pub fn durable(&self) -> Tip {
        self.durable
    }

    pub fn has_saved(&self, vote: Vote) -> bool {
        self.ballot_on_disk == Some(self.ballot(vote))
    }

    fn ballot(&self, vote: Vote) -> Ballot {
        let Self { is_founder, is_all_marked, .. } = *self;
        Ballot { cluster: self.config.cluster, vote, is_founder, is_all_marked }
    }

    /// The position of this cluster's genesis. A log without it is at best a refill's beginning,
    /// and may be another cluster's, so it is neither lent nor counted.
    pub fn founded_at(&self) -> Option<Position> {
        self.incarnations.founded_at(self.config.cluster)
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.tail.bytes_after(self.durable.position)
    }

    pub fn is_full(&self) -> bool {
        self.is_full || (self.upkeep.lacks_room && self.waits_for_sealing())
    }

    /// Whether the disk is full, refilling, or too far behind to be given more.
    pub fn is_stalled(&self) -> bool {
        self.is_full()
            || self.is_refilling()
            || self.unwritten_bytes() >= self.config.sizes.unwritten_bytes
    }

    /// Whether it would sync an entry that it was sent now.
    pub fn is_ready(&self, now: Time) -> bool {
        self.can_write(now) && !self.catch_up.is_far()
    }

    /// Whether its disk has room, and has not hung.
    pub fn can_write(&self, now: Time) -> bool {
        !self.is_stalled() && !self.is_hung(now)
    }

    pub fn is_hung(&self, now: Time) -> bool {
        self.writing_since.is_some_and(|since| now.since(since) >= HUNG_WRITE)
    }

    /// Whether a write has hung lately. If each one does, this holds from one to the next.
    pub fn has_hung_lately(&self, now: Time) -> bool {
        self.is_hung(now) || self.hung_until.is_some_and(|end| now.since(end) < HUNG_WRITE * 2)
    }

    /// Whether sealing has fallen behind on a disk where other files could soon take the room that it
    /// needs. That would be for good, since only sealed segments are trimmed.
    fn saves_room_for_sealing(&self) -> bool {
        let ample_bytes = (AMPLE_SEGMENTS * self.config.sizes.segment_bytes) as u64;
        self.catalog.open.len() > USUAL_OPEN_SEGMENTS
            && self.free_bytes.is_some_and(|free| free < ample_bytes)
    }

    /// Whether no entry is written until a segment has been sealed, which one can be. On any disk,
    /// a catch-up would otherwise need room for the log twice over.
    fn waits_for_sealing(&self) -> bool {
        let open = &self.catalog.open;
        let active = self.placement.active.as_ref().zip(open.back());
        let is_allocated = active.is_some_and(|(file, it)| it.used_bytes() < file.allocated_bytes);
        (self.catch_up.is_far() || (self.saves_room_for_sealing() && !is_allocated))
            && open.get(USUAL_OPEN_SEGMENTS).is_some()
            && self.sealable().is_some()
            && self.upkeep.damaged.is_empty()
    }

    /// Whether a stop now would lose nothing, not even the commit point.
    pub fn is_quiet(&self) -> bool {
        self.is_full() || (self.durable == self.last() && self.commit_on_disk == self.commit)
    }

    /// How many segments are sealed, and how many open.
    pub fn segment_counts(&self) -> (usize, usize) {
        (self.catalog.sealed_count(), self.catalog.open.len())
    }

    pub fn troubles(&self) -> impl Iterator<Item = Trouble> {
        let damaged = self.upkeep.damaged.values().next();
        let damaged = damaged.map(|position| Trouble::Damaged { after: position.previous() });
        let is_full = self.is_full() || self.catch_up.full_until.is_some();
        is_full.then_some(Trouble::DiskFull).into_iter().chain(damaged)
    }

    pub fn commit_to(&mut self, position: Position) {
        let last = self.last().position;
        assert!(position <= last, "commit {position} passed the last entry, {last}");
        if position > self.commit {
            let bytes = self.tail.bytes_after(self.commit) - self.tail.bytes_after(position);
            self.write_rate.bytes += bytes as u64;
            self.commit = position;
        }
    }

    /// Adds an entry that this replica made as leader. `encoded` is its header's bytes.
    pub fn append(&mut self, header: &Header, encoded: &[u8], body: &[u8]) {
        assert_eq!(header.position, self.last().position.next());
        assert!(header.time >= self.last_time, "time went backward at {}", header.position);
        if self.tail.draft_bytes() + encoded.len() + body.len() >= self.config.sizes.message_bytes {
            self.tail.close();
        }
        self.tail.push(encoded, body);
        self.incarnations.record(header.position, &header.kind);
        (self.last_term, self.last_time) = (header.term, header.time);
    }

    /// Adds the leader's entries, which must join on, replacing any that differ.
    /// Returns false, and changes nothing, if they do not hash to the tip that they claim.
    pub fn accept(&mut self, stretch: &Stretch) -> Result<bool, LogError> {
        let Ok(parsed) = Parsed::of(stretch) else { return Ok(false) };
        self.accept_parsed(stretch, parsed).map(|()| true)
    }

    fn accept_parsed(&mut self, stretch: &Stretch, parsed: Parsed) -> Result<(), LogError> {
        let tips = parsed
            .entries
            .iter()
            .zip(1..)
            .map(|(&(_, hash), count)| Tip { position: stretch.before.position.plus(count), hash });
        let known = tips.take_while(|&tip| self.tail.tip_at(tip.position) == Some(tip)).count();
        let (old, new) = parsed.entries.split_at(known);
        if new.is_empty() {
            return Ok(());
        }
        let kept = stretch.before.position.plus(known as u64);
        if kept < self.last().position {
            self.truncate(kept)?;
        }
        let skipped_bytes: usize = old.iter().map(|&(size, _)| size).sum();
        self.tail.extend(stretch.entries.slice(skipped_bytes..stretch.entries.len_bytes()), new);
        for (position, kind) in parsed.namings.iter().filter(|(position, _)| *position > kept) {
            self.incarnations.record(*position, kind);
        }
        (self.last_term, self.last_time) = parsed.ending;
        Ok(())
    }

    fn truncate(&mut self, last: Position) -> Result<(), LogError> {
        if last < self.commit {
            return Err(LogError::Forked { position: last.next() });
        }
        reached("log-tail-replaced");
        self.tail.truncate(last);
        self.incarnations.truncate(last);
        if self.durable.position > last {
            self.durable = self.last();
        }
        Ok(())
    }

    /// The first entries of `after + 1..=last` if they are in memory. Otherwise starts a job.
    /// They must not be [archived](Storage::is_archived).
    pub fn read(
        &self,
        reader: Reader,
        after: Position,
        last: Position,
        out: &mut impl Requests,
    ) -> Option<Stretch> {
        let max_bytes = self.config.sizes.message_bytes;
        if let Some(known) = self.catalog.known_tip(after, last) {
            return Some(known);
        }
        if after >= self.tail.base() {
            return Some(self.tail.read(after, last, max_bytes).expect("the entries exist"));
        }
        let last = last.min(self.commit).min(self.durable.position);
        out.run(Work::Read(self.catalog.job(reader, after, last, max_bytes)));
        None
    }

    /// As [`Storage::read`], but blocking.
    pub fn read_now(&self, after: Position, last: Position) -> Result<Stretch, LogError> {
        let (end, max_bytes) = (self.last().position, self.config.sizes.message_bytes);
        if last.max(after) > end {
            return Err(LogError::PastEnd { requested: last.max(after), last: end });
        }
        match self.tail.read(after, last.max(after), max_bytes) {
            Some(stretch) => Ok(stretch),
            None if let Some(recall) = self.recall().filter(|_| self.is_archived(after)) => {
                recall.read(after, last.max(after))
            }
            None => self.catalog.read(after, last.max(after).min(self.durable.position), max_bytes),
        }
    }

    /// A read job's entries, or `None` if it failed and may be tried again later.
    pub fn finish_read(&mut self, done: ReadDone) -> Result<Option<Stretch>, LogError> {
        done.result.map(Some).or_else(|error| self.note_failed_read(error).map(|()| None))
    }

    /// Marks any damage for repair. Gives back an error that must stop the replica.
    pub fn note_failed_read(&mut self, error: LogError) -> Result<(), LogError> {
        match error {
            // A file that was sealed and recycled meanwhile was not damaged.
            LogError::Damaged { position, file } => {
                if self.catalog.find(position).is_some_and(|segment| segment.name() == file) {
                    reached("log-read-found-damage");
                    self.note_damage(position);
                }
            }
            LogError::Io { .. } => reached("log-read-failed"),
            LogError::Archived { .. } => {}
            error => return Err(error),
        }
        Ok(())
    }
}
