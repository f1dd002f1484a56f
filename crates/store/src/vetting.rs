//! Checking another store's files against this one's versions.
//!
//! Every new file is checked against its name, and its hints against its contents. Then the versions
//! and stamps are compared one by one. Only the runs that an earlier vetting has passed are spared.
//! Between stores of different cuts, it compares what [both still have](View::comparable_with).

use std::collections::BTreeSet;
use std::sync::Arc;

use daybook_disk::Disk;
use daybook_format::protocol::cut::LoggedCut;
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
    /// The parts of history whose comparison has not begun, last first.
    uncompared: Vec<Part>,
    /// Theirs and its own, in the part that is being compared.
    versions: Option<[History; 2]>,
    /// The positions whose stamps are still to be compared, last first.
    unstamped: Vec<Window>,
}

/// The versions in a window.
struct Part {
    window: Window,
    /// Whether the rows that were live at its start belong to it.
    has_start: bool,
}

/// Everything that a manifest says about a run.
fn described(run: &Run) -> Vec<u8> {
    let tables: Vec<_> = run.tables.iter().map(|table| &*table.meta).collect();
    postcard::to_stdvec(&(&run.meta, tables)).expect("a manifest can be encoded")
}

/// The runs that are not among those that have passed. The output and the inputs of an unfinished
/// merge are always new, since none of them is whole without the others.
fn new_runs(layout: &Layout, passed: &Layout) -> Vec<Arc<Run>> {
    let passed: BTreeSet<_> = passed.runs.iter().map(|run| described(run)).collect();
    let is_new = |run: &&Arc<Run>| {
        run.meta.merging.is_some() || !run.meta.from.is_empty() || !passed.contains(&described(run))
    };
    layout.runs.iter().filter(is_new).cloned().collect()
}

fn has_every_position(layout: &Layout) -> bool {
    let tip = layout.head.tip.position;
    match joined_spans(&layout.runs)[..] {
        [] => tip == Position::ORIGIN,
        [all] => (all.after, all.through) == (Position::ORIGIN, tip),
        _ => false,
    }
}

/// The positions of these runs, in order, with neighbours joined.
fn joined_spans(runs: &[Arc<Run>]) -> Vec<Window> {
    let mut windows = Vec::<Window>::new();
    for span in runs.iter().map(|run| run.meta.span) {
        let (after, through) = (span.first.previous(), span.last);
        match windows.last_mut() {
            Some(last) if after <= last.through => last.through = last.through.max(through),
            _ => windows.push(Window { after, through }),
        }
    }
    windows
}

/// Below the horizon either store may have dropped versions, so only the rows that are live at the
/// horizon can be compared. A change anywhere below it can change any of those.
fn parts_to_compare(changed: &[Window], horizon: Position) -> Vec<Part> {
    let (below, above) = changed.split_at(changed.partition_point(|it| it.after < horizon));
    let start = below.last().map(|last| Part {
        window: Window { after: horizon, through: last.through.max(horizon) },
        has_start: true,
    });
    start.into_iter().chain(above.iter().map(|&window| Part { window, has_start: false })).collect()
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
        let cut = layout.head.cut;
        if layout.head != head_at(&own, tip).map_err(Own)?.with_cut(cut) {
            return Err(Differs("position, horizon, time or schema"));
        }
        // Claiming a cut would otherwise spare its old stamps the comparison.
        if cut > own.cut() && cut > LoggedCut::reach(own.logged_cut().map_err(Own)?) {
            return Err(Differs("cuts"));
        }
        let own = own.comparable_with(cut).map_err(Own)?;

        // Runs that have passed are spared one by one, so none may be left out between them.
        if !has_every_position(&layout) {
            return Err(Differs("runs"));
        }
        let new = new_runs(&layout, &passed);
        let mut unstamped = joined_spans(&new);
        let mut uncompared = parts_to_compare(&unstamped, own.horizon());
        unstamped.reverse();
        uncompared.reverse();

        let (mut files, passed) = (layout.files(), passed.files());
        files.retain(|id, _| !passed.contains_key(id));
        Ok(Self {
            files: files.into_values().collect(),
            check: FileCheck::default(),
            audit: Audit::of(&new),
            uncompared,
            versions: None,
            unstamped,
            theirs,
            own,
        })
    }

    /// How many runs it reads side by side, at most.
    pub fn runs(&self) -> usize {
        self.theirs.layout().runs.len()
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
        } else if let Some(part) = self.uncompared.pop() {
            let theirs = self.history(&self.theirs.durable_view(), &part).map_err(Theirs)?;
            self.versions = Some([theirs, self.history(&self.own, &part).map_err(Own)?]);
        } else if let Some(window) = self.unstamped.pop() {
            let after = self.compare_stamps(window)?;
            self.unstamped.extend((after < window.through).then_some(Window { after, ..window }));
        } else {
            return Ok(Progress::Idle);
        }
        Ok(Progress::Worked)
    }

    fn history(&self, view: &View, part: &Part) -> Result<History, StoreError> {
        let open = if part.has_start { History::with_start } else { History::within };
        open(&self.hiding_as_own(view), &KeyRange::all(), part.window)
    }

    fn hiding_as_own(&self, view: &View) -> View {
        let Head { reads_floor, cut, hides_labels, .. } = self.own.head;
        View { head: Head { reads_floor, cut, hides_labels, ..view.head }, ..view.clone() }
    }

    /// Compares the first stamps of a window, and returns how far it got. Stamps never expire.
    fn compare_stamps(&self, window: Window) -> Result<Position, VettingError> {
        let view = self.hiding_as_own(&self.theirs.durable_view());
        let (mut stamped, last) = (window.after, window.through);
        let goal = last.min(Position::new(stamped.get() + STEP_VERSIONS as u64));
        while stamped < goal {
            let (next, left) = (stamped.next(), last.since(stamped) as usize);
            let compare = |theirs: &[StampRef<'_>]| {
                self.own.with_stamps(next, |own| {
                    let count = left.min(theirs.len()).min(own.len());
                    (theirs[..count] == own[..count]).then_some(count as u64)
                })
            };
            let alike = view.find_stamps(next, compare).map_err(Theirs)?;
            let alike = alike.transpose().map_err(Own)?.flatten().ok_or(Differs("stamps"))?;
            stamped = Position::new(stamped.get() + alike);
        }
        Ok(stamped)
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
        ..Head::default()
    })
}
