//! A stopped projection's folder, by itself and against a replay of the log.

use std::cmp::Ordering;
use std::sync::Arc;

use daybook_disk::Disk;
use daybook_format::protocol::cut::LoggedCut;
use daybook_format::{Entry, KeyRange, Op, Position, Tip};
use daybook_proof::Walk;
use daybook_store::{Options, Progress, Reader, Store, VersionRef, View};

use super::Fault;
use crate::{LogCopy, Replay, ReplayError};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowFindings {
    pub tip: Tip,
    pub horizon: Position,
    /// The cut whose base it was made from, or the origin.
    pub cut: Position,
    pub files: u64,
}

/// A store whose files have all been checked. It is never written.
pub struct StoredRows {
    view: View,
    pub findings: RowFindings,
}

/// The earliest difference so far. Versions come in key order, so every one must be looked at.
#[derive(Default)]
struct Earliest(Option<(Position, &'static str)>);

impl Earliest {
    fn note(&mut self, position: Position, what: &'static str) {
        if self.0.is_none_or(|(earliest, _)| position < earliest) {
            self.0 = Some((position, what));
        }
    }
}

impl StoredRows {
    /// Checks every file against its name, and every hint that lets a read skip data.
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self, Fault> {
        if Store::has_lost_manifest(&*disk)? {
            return Err(Fault::NoManifest);
        }
        let store = Store::open(disk, Options::default())?;
        store.damage().map_or(Ok(()), Err)?;
        while store.scrub_step()? == Progress::Worked {}
        let view = store.view();
        let findings = RowFindings {
            tip: view.tip(),
            horizon: view.horizon(),
            cut: view.cut(),
            files: store.stats().files,
        };
        Ok(Self { view, findings })
    }

    /// Compares all that a query could see with a replay. Returns how many versions there are.
    pub fn compare(&self, log: &dyn LogCopy, scratch: Arc<dyn Disk>) -> Result<u64, Fault> {
        let (ours, position) = (&self.view, self.view.tip().position);
        let Replay { view: ref truth, false_block, .. } = Replay::run(log, position, scratch)?;
        if ours.tip() != truth.tip() {
            ReplayError::require_committed(log, position)?;
        }
        // Claiming a cut would otherwise spare its old stamps the comparison.
        if ours.cut() > truth.cut() && !makes_cut(log, truth, ours.cut())? {
            return Err(Fault::Head { what: "cut", position });
        }
        let (ours, truth) =
            (&ours.comparable_with(truth.cut())?, &truth.comparable_with(ours.cut())?);
        let differing = [
            (ours.tip() != truth.tip(), "chain hash"),
            (ours.horizon() != truth.horizon(), "retention horizon"),
            (ours.reads_floor() != truth.reads_floor(), "floor of the records of reads"),
            (ours.time() != truth.time(), "time"),
            (ours.schema_changed() != truth.schema_changed(), "schema version"),
        ];
        let mut earliest = Earliest::default();
        let mut versions = 0;
        if (ours.horizon(), ours.reads_floor()) == (truth.horizon(), truth.reads_floor()) {
            versions = compare_versions(ours, truth, &mut earliest)?;
        }
        compare_stamps(ours, truth, &mut earliest)?;
        match (earliest.0, differing.into_iter().find(|(differs, _)| *differs)) {
            (Some((position, what)), _) => Err(Fault::Rows { position, what }),
            (None, Some((_, what))) => Err(Fault::Head { what, position }),
            (None, None) => false_block.map_or(Ok(versions), |cause| Err(cause.into())),
        }
    }
}

/// Whether an entry of the log makes a cut that reaches `least`. It may come after the replay's end.
fn makes_cut(log: &dyn LogCopy, replayed: &View, least: Position) -> Result<bool, Fault> {
    let (mut walk, mut reach) =
        (Walk::new(log, replayed.tip()), LoggedCut::reach(replayed.logged_cut()?));
    while reach < least {
        let Some(stretch) = walk.next(log.committed())? else { return Ok(false) };
        let entries = stretch.entries.entries().flat_map(|it| it.and_then(Entry::decode));
        reach = entries
            .map(|it| LoggedCut::reach(LoggedCut::written_by(&it)))
            .fold(reach, Position::max);
    }
    Ok(true)
}

fn compare_versions(ours: &View, truth: &View, earliest: &mut Earliest) -> Result<u64, Fault> {
    let all = KeyRange::all();
    let (mut stored, mut replayed) = (ours.latest().history(&all)?, truth.latest().history(&all)?);
    let (mut have, mut want, mut versions) = (stored.next()?, replayed.next()?, 0);
    loop {
        let order = match (have, want) {
            (None, None) => return Ok(versions),
            (Some(have), Some(want)) => (have.key, have.position).cmp(&(want.key, want.position)),
            (Some(_), None) => Ordering::Less,
            (None, Some(_)) => Ordering::Greater,
        };
        match (order, have, want) {
            (Ordering::Less, Some(have), _) => earliest.note(have.position, "a version was added"),
            (Ordering::Greater, _, Some(want)) => {
                earliest.note(want.position, "a version is missing")
            }
            (_, _, Some(want)) if have != Some(want) => {
                earliest.note(want.position, "a version was altered")
            }
            (_, _, Some(want)) if !is_found(ours, want)? => {
                earliest.note(want.position, "a lookup by key does not find its version");
            }
            _ => versions += 1,
        }
        if order.is_le() {
            have = stored.next()?;
        }
        if order.is_ge() {
            want = replayed.next()?;
        }
    }
}

/// A lookup goes through filters and indexes that a scan never reads.
fn is_found(view: &View, version: VersionRef<'_>) -> Result<bool, Fault> {
    let found = view.at(version.position.max(view.horizon()))?.get(version.key)?;
    Ok(found == (version.op != Op::Delete).then(|| version.to_version()))
}

fn compare_stamps(ours: &View, truth: &View, earliest: &mut Earliest) -> Result<(), Fault> {
    let mut replayed = truth.stamps(Position::ORIGIN);
    for stored in ours.stamps(Position::ORIGIN) {
        let stored = stored?;
        if replayed.next().transpose()?.as_ref() != Some(&stored) {
            earliest.note(stored.0, "its time, actor or reason was altered");
            break;
        }
    }
    Ok(())
}
