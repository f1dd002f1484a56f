//! Checking another store's files against this one's versions.
//!
//! Every new file is checked against its name, and its hints against its contents. Then the versions
//! and stamps are compared one by one. Only the runs that an earlier vetting has passed are spared.

use std::sync::Arc;

use daybook_disk::Disk;
use daybook_format::{KeyRange, Position, Tip, key};

use crate::audit::Audit;
use crate::cursors::History;
use crate::folder::{Folder, StoredFile};
use crate::layout::{Head, Layout, allows_timelines};
use crate::run::Run;
use crate::scrub::FileCheck;
use crate::source::Window;
use crate::stamps::StampRef;
use crate::store::Shared;
use crate::{Cursor, Options, Progress, Reader, StoreError, View};

/// Versions that one step compares.
const STEP_VERSIONS: usize = 4096;

#[derive(Debug, thiserror::Error)]
pub enum VettingError {
    /// One of the two stores is wrong.
    #[error("its {0} are not those of the projection that checked it")]
    Differs(&'static str),
    /// From the files that are being vetted.
    #[error(transparent)]
    Theirs(StoreError),
    /// It says nothing about them.
    #[error(transparent)]
    Own(StoreError),
}

use VettingError::{Differs, Own, Theirs};

/// What it passes holds from the horizon, and the floor of reads, of the view that it was given.
pub struct Vetting {
    theirs: Shared,
    own: View,
    files: Vec<Arc<StoredFile>>,
    check: FileCheck,
    audit: Audit,
    /// Theirs and its own. `None` once they have ended.
    versions: Option<[History; 2]>,
    stamped: Position,
}

/// Everything that a manifest says about a run.
fn described(run: &Run) -> Vec<u8> {
    let tables: Vec<_> = run.tables.iter().map(|table| &*table.meta).collect();
    postcard::to_stdvec(&(&run.meta, tables)).expect("a manifest can be encoded")
}

impl Vetting {
    /// `disk` has the files of `manifest`, and is only read. `tip` has been checked against the log.
    /// `passed` is an earlier manifest that has been vetted.
    /// Where the two name the same file, it must have the same bytes.
    pub fn new(
        disk: Arc<dyn Disk>,
        (manifest, tip): (&[u8], Tip),
        passed: Option<&[u8]>,
        own: View,
    ) -> Result<Self, VettingError> {
        let options = Options { cache_bytes: 32 << 20, filter_bytes: 0, ..Options::default() };
        let folder = Folder::open(disk, &options).map_err(Theirs)?;
        let decode = |manifest| Layout::decode(manifest, &folder).map_err(Theirs);
        let (layout, passed) = (decode(manifest)?, passed.map(decode).transpose()?);
        let passed = passed.unwrap_or_default();
        let theirs = Shared::new(folder, options, layout);
        let layout = theirs.layout();
        let through = tip.position;
        if layout.head != head_at(&own, tip).map_err(Own)? {
            return Err(Differs("position, horizon, time or schema"));
        }

        // An unfinished merge's output shares its span with the runs after it.
        let is_same = |(new, old): &(&Arc<Run>, &Arc<Run>)| {
            new.meta.merging.is_none() && described(new) == described(old)
        };
        let same = layout.runs.iter().zip(&passed.runs).take_while(is_same).count();
        let (old, new) = layout.runs.split_at(same);
        let stamped = old.last().map_or(Position::ORIGIN, |run| run.meta.span.last);
        // Below the horizon, either may have dropped versions. Only the rows there can be compared.
        let is_whole = stamped < own.horizon();
        let window = Window { after: stamped.max(own.horizon()), through };
        let open = if is_whole { History::with_start } else { History::within };
        let history = |view: &View| {
            let head = Head { reads_floor: own.reads_floor(), ..view.head };
            open(&View { head, ..view.clone() }, &KeyRange::all(), window)
        };
        let versions =
            [history(&theirs.durable_view()).map_err(Theirs)?, history(&own).map_err(Own)?];

        let (mut files, passed) = (layout.files(), passed.files());
        files.retain(|id, _| !passed.contains_key(id));
        Ok(Self {
            files: files.into_values().collect(),
            check: FileCheck::default(),
            audit: Audit::of(new),
            versions: Some(versions),
            stamped,
            theirs,
            own,
        })
    }

    /// How many runs it reads side by side, at most.
    pub fn runs(&self) -> usize {
        self.theirs.layout().runs.len()
    }

    fn tip(&self) -> Tip {
        self.theirs.layout().head.tip
    }

    /// Does a piece of the work. `Idle` means that they have passed. Do not call it after an error.
    pub fn step(&mut self) -> Result<Progress, VettingError> {
        if let Some(file) = self.files.last() {
            if self.check.step_stored(file, self.theirs.options.chunk_bytes).map_err(Theirs)? {
                self.files.pop();
                self.check = FileCheck::default();
            }
        } else if self.audit.step(&self.theirs).map_err(Theirs)? == Progress::Worked {
        } else if let Some([theirs, own]) = &mut self.versions {
            for _ in 0..STEP_VERSIONS {
                let version = theirs.next().map_err(Theirs)?;
                if version != own.next().map_err(Own)? {
                    return Err(Differs("rows"));
                }
                if version.is_none() {
                    self.versions = None;
                    break;
                }
            }
        } else if self.stamped < self.tip().position {
            self.compare_stamps()?;
        } else {
            return Ok(Progress::Idle);
        }
        Ok(Progress::Worked)
    }

    /// Stamps never expire, so every entry's is compared whenever the oldest run has been rewritten.
    fn compare_stamps(&mut self) -> Result<(), VettingError> {
        let (view, last) = (self.theirs.durable_view(), self.tip().position);
        let goal = last.min(Position::new(self.stamped.get() + STEP_VERSIONS as u64));
        while self.stamped < goal {
            let (next, left) = (self.stamped.next(), last.since(self.stamped) as usize);
            let compare = |theirs: &[StampRef<'_>]| {
                self.own.with_stamps(next, |own| {
                    let count = left.min(theirs.len()).min(own.len());
                    (theirs[..count] == own[..count]).then_some(count as u64)
                })
            };
            let alike = view.find_stamps(next, compare).map_err(Theirs)?;
            let alike = alike.transpose().map_err(Own)?.flatten().ok_or(Differs("stamps"))?;
            self.stamped = Position::new(self.stamped.get() + alike);
        }
        Ok(())
    }
}

fn head_at(own: &View, tip: Tip) -> Result<Head, StoreError> {
    let rows = own.at(tip.position)?;
    let horizon = rows.get(key::HORIZON)?;
    let horizon = horizon.and_then(|it| Some(key::horizon_from(&it.value)?.min(it.position)));
    Ok(Head {
        tip,
        horizon: horizon.unwrap_or_default(),
        reads_floor: own.reads_floor_at(tip.position)?,
        allows_timelines: rows.get(key::VERSION)?.is_some_and(|it| allows_timelines(&it.value)),
        time: rows.stamp(tip.position)?.time,
        schema_changed: rows.get(key::SCHEMA)?.map_or(Position::ORIGIN, |it| it.position),
    })
}
