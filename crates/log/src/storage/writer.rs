//! The write path: one job at a time takes whatever is waiting, appends it and syncs.
//!
//! A synced frame is never overwritten. Replacing the end of the log starts a new segment,
//! whose name says where the one before it now ends.

use std::sync::Arc;

use daybook_disk::{Disk, File};
use daybook_format::probe::reached;
use daybook_format::protocol::Stretch;
use daybook_format::{ClusterId, Position, Term, Timestamp};

use super::catalog::Catalog;
use super::chore::SPARE;
use super::frame::{self, HEADER_BYTES, Stamp};
use super::segment::{Segment, remove_if_present, sync_folder};
use super::vote::{self, Ballot};
use super::{ceiling, end};
use crate::{LogError, Sizes};

/// Every commit waits for a sync of each, and the disk may have turned slow only just now.
const MOST_SLICES: usize = 5;

/// The file of the last open segment, while appends may go to it.
#[derive(Clone, Debug)]
pub struct Active {
    pub file: Arc<dyn File>,
    /// How much of it was allocated beforehand. A sync inside that is several times quicker.
    pub allocated_bytes: u64,
}

impl Active {
    pub fn new(file: Arc<dyn File>, name: &str) -> Result<Self, LogError> {
        Ok(Self { allocated_bytes: file.size().map_err(LogError::io("read", name))?, file })
    }
}

/// Chooses the file that each write goes to.
#[derive(Debug)]
pub struct Placement {
    pub active: Option<Active>,
    /// Files to remove before the next segment starts, newest first.
    doomed: Vec<String>,
}

impl Placement {
    pub fn new(active: Option<Active>) -> Self {
        Self { active, doomed: Vec::new() }
    }

    /// Ends the log on disk at `last`, so that the next write starts a segment there.
    fn cut(&mut self, catalog: &mut Catalog, last: Position) {
        self.doomed.extend(catalog.cut(last));
        self.active = None;
    }

    /// Whether files past the end of the log have still to be removed.
    pub fn has_doomed(&self) -> bool {
        !self.doomed.is_empty()
    }

    /// Where `entries` should go. `salt` is for a new segment, if one is needed.
    pub fn choose(
        &mut self,
        catalog: &mut Catalog,
        entries: &[Stretch],
        has_spare: bool,
        salt: u64,
        sizes: &Sizes,
    ) -> Target {
        let after = entries[0].before.position;
        if let (Some(active), Some(segment)) = (&self.active, catalog.open.back()) {
            let offset = segment.used_bytes();
            let end = offset + frame_bytes(entries) as u64;
            let limit = if has_spare { 0 } else { sizes.segment_bytes as u64 };
            let fits = segment.after == segment.last || end <= limit.max(active.allocated_bytes);
            if segment.last == after && fits {
                let (file, name) = (active.file.clone(), segment.name());
                return Target::Append { file, name, salt: segment.salt(), offset };
            }
        }
        self.cut(catalog, after);
        catalog.join_at(entries[0].before);
        Target::Start {
            doomed: self.doomed.clone(),
            segment: Segment::open(after, salt),
            has_spare,
        }
    }

    /// Records what a job did, even one that then failed.
    pub fn record(&mut self, catalog: &mut Catalog, done: &mut WriteDone, sizes: &Sizes) {
        if let Some((segment, active)) = done.started.take() {
            self.doomed.clear();
            self.active = Some(active);
            catalog.open.push_back(segment);
        }
        for entries in &done.synced {
            let segment = catalog.open.back_mut().expect("frames go to an open segment");
            let start = segment.used_bytes();
            let payload = super::frame::packed_payload(entries).unwrap_or(entries.entries.bytes());
            let frame = start..start + (HEADER_BYTES + payload.len()) as u64;
            segment.add_frame(entries.before..entries.after, frame, sizes.block_bytes);
        }
    }
}

/// About the most that they take. Only the job may spend the time to compress them.
fn frame_bytes(entries: &[Stretch]) -> usize {
    entries.iter().map(|stretch| HEADER_BYTES + stretch.entries.len_bytes()).sum()
}

#[derive(Debug)]
pub enum Target {
    Append { file: Arc<dyn File>, name: String, salt: u64, offset: u64 },
    Start { doomed: Vec<String>, segment: Segment, has_spare: bool },
}

#[derive(Debug)]
pub struct WriteJob {
    pub disk: Arc<dyn Disk>,
    /// The ceiling to raise first. The room for another `vote` is taken with it.
    pub ceiling: Option<(ClusterId, Term)>,
    /// Saved before any frame, so that no entry on disk is ahead of the term.
    pub ballot: Option<Ballot>,
    /// One frame for each stretch.
    pub frames: Option<(Target, Vec<Stretch>)>,
    /// A longer payload is written and synced in slices of this size. So it needs no copy, and the
    /// witness's syncs, for which reads wait, find little ahead of them on the disk.
    pub slice_bytes: usize,
    pub term: Term,
    pub commit: Position,
    /// The time of the last entry.
    pub time: Option<Timestamp>,
    /// A lone replica's cluster.
    pub lone: Option<ClusterId>,
}

#[derive(Debug, Default)]
pub struct WriteDone {
    /// If the job was to raise the ceiling: that, provided that the disk has it and the vote's room.
    pub ceiling: Option<Option<Term>>,
    pub ballot: Option<Ballot>,
    started: Option<(Segment, Active)>,
    /// Whether the job was given the spare file, used or not.
    pub had_spare: bool,
    /// Measured as it started a segment.
    pub free_bytes: Option<u64>,
    pub synced: Vec<Stretch>,
    pub commit: Position,
    pub error: Option<LogError>,
}

impl WriteJob {
    pub fn run(self) -> WriteDone {
        let had_spare = matches!(self.frames, Some((Target::Start { has_spare: true, .. }, _)));
        let mut done = WriteDone { had_spare, ..WriteDone::default() };
        done.error = self.try_run(&mut done).err();
        done
    }

    fn try_run(self, done: &mut WriteDone) -> Result<(), LogError> {
        if let Some((cluster, to)) = self.ceiling {
            done.ceiling = Some(None);
            let raised = ceiling::raise(&*self.disk, cluster, to)?;
            done.ceiling = Some(raised.filter(|_| vote::reserve(&*self.disk)));
        }
        if let Some(ballot) = self.ballot {
            vote::save(&*self.disk, ballot)?;
            done.ballot = Some(ballot);
        }
        let Some((target, entries)) = self.frames else { return Ok(()) };
        let (file, name, salt, offset) = match target {
            Target::Append { file, name, salt, offset } => (file, name, salt, offset),
            Target::Start { doomed, segment, has_spare } => {
                let (name, salt) = (segment.name(), segment.salt());
                let active = start_segment(&*self.disk, &doomed, &name, has_spare)?;
                let file = active.file.clone();
                (done.started, done.free_bytes) = (Some((segment, active)), self.disk.free_bytes());
                (file, name, salt, 0)
            }
        };
        let write =
            |at, bytes: &[u8]| file.write_at(at, bytes).map_err(LogError::io("write", &name));
        let sync = || file.sync().map_err(LogError::sync(&name));
        let mut bytes = Vec::with_capacity(frame_bytes(&entries).min(self.slice_bytes));
        let mut written = offset;
        for stretch in &entries {
            // Never past the frame's own end: it says nothing of entries that may not follow.
            done.commit = self.commit.min(stretch.after.position);
            let stamp = Stamp { synced_bytes: offset, term: self.term, commit: done.commit };
            let at = written + bytes.len() as u64;
            let payload = frame::begin_open(&mut bytes, salt, at, stamp, stretch);
            let slice_bytes = self.slice_bytes.max(payload.len().div_ceil(MOST_SLICES));
            let mut slices = payload.chunks(slice_bytes);
            let last = slices.next_back().unwrap_or_default();
            for slice in slices {
                for part in [&bytes[..], slice].into_iter().filter(|it| !it.is_empty()) {
                    write(written, part)?;
                    written += part.len() as u64;
                }
                bytes.clear();
                sync()?;
            }
            bytes.extend_from_slice(last);
        }
        write(written, &bytes)?;
        sync()?;
        done.synced = entries;
        let Some((cluster, last)) = self.lone.zip(done.synced.last()) else { return Ok(()) };
        end::save(&*self.disk, (cluster, last.after.position))
    }
}

fn start_segment(
    disk: &dyn Disk,
    doomed: &[String],
    name: &str,
    has_spare: bool,
) -> Result<Active, LogError> {
    // One at a time, so that a crash leaves a shorter log, never one with a gap.
    for name in doomed {
        reached("log-segment-removed");
        remove_if_present(disk, name)?;
        sync_folder(disk)?;
    }
    let file = if has_spare {
        disk.rename(SPARE, name).map_err(LogError::io("rename", SPARE))?;
        disk.open(name).map_err(LogError::io("open", name))?
    } else {
        disk.create(name).map_err(LogError::io("create", name))?
    };
    sync_folder(disk)?;
    Active::new(file, name)
}
