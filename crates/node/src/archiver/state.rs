//! How each archive is doing: as one projection sees it, and as all of them do.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use daybook_archive::snapshot::Seen;
use daybook_archive::{ArchiveError, Damage, Turn};
use daybook_cluster::Peer;
use daybook_format::Position;
use daybook_lock::Mutex;
use serde::{Deserialize, Serialize};

use crate::Survey;
use crate::report::RoleReport;

/// Past this many, the lag of a long outage is overstated while it is made up.
const MAX_WAITING: usize = 10_000;
const NAMED_MENDS: usize = 5;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveReport {
    pub url: String,
    /// Every entry up to here has been written there, and read back.
    pub archived_position: u64,
    /// How long the oldest entry after that has waited.
    pub lag_ms: u64,
    pub is_uploading: bool,
    /// 0.5.0 takes no turns, and nobody waits for it.
    #[serde(default)]
    pub turn: Turn,
    /// Of the newest snapshot that a restore from it would find, or 0.
    pub snapshot_position: u64,
    /// Why there is no newer one, though one is due.
    pub snapshot_problem: Option<String>,
    /// Whether the work on a newer one has lately made progress.
    pub is_snapshot_advancing: bool,
    /// Why it cannot be added to, or checked.
    pub problem: Option<String>,
    /// What was found wrong with its files, and could not be mended.
    pub damage: Option<String>,
    /// Every part but the cold ones has been read since this Unix time. Only the projection that
    /// checks them says.
    pub checked_since: Option<u64>,
    pub cold_parts: u64,
    /// How many files it has mended since it started, and what was wrong with the last few.
    pub mended_files: u64,
    pub mended: Vec<String>,
}

/// Shared by an archive's threads, and read for `/health`.
#[derive(Default)]
pub(crate) struct Gauges(Mutex<State>);

#[derive(Default)]
pub(super) struct State {
    pub report: ArchiveReport,
    /// With when it runs out.
    pub turn: Option<(Turn, Instant)>,
    /// When the uploader began the step that it is in, if it has the turn.
    pub step_began: Option<Instant>,
    /// The last failure of each of its threads, unless it has since succeeded.
    pub failures: [Option<Failure>; 3],
    /// Commit points that are not yet archived, each with when it was first heard of.
    waiting: VecDeque<(Position, Instant)>,
}

#[derive(Clone, PartialEq)]
pub(super) struct Failure {
    pub text: String,
    pub is_damage: bool,
    pub is_full: bool,
}

impl From<ArchiveError> for Failure {
    fn from(error: ArchiveError) -> Self {
        use ArchiveError::{Damaged, OtherHistory, OtherKeys, Unmended};
        let is_damage =
            matches!(error, Damaged { .. } | Unmended { .. } | OtherKeys { .. } | OtherHistory(_));
        Self { text: error.to_string(), is_damage, is_full: matches!(error, ArchiveError::Full(_)) }
    }
}

impl State {
    pub fn note_archived(&mut self, position: Position) {
        // An archive that has lost entries may have lost its snapshots too.
        if std::mem::replace(&mut self.report.archived_position, position.get()) > position.get() {
            self.report.snapshot_position = 0;
        }
    }

    pub fn note_mended(&mut self, mended: impl Iterator<Item = (String, Damage)>) {
        let report = &mut self.report;
        for (file, damage) in mended {
            tracing::warn!(archive = report.url, file, %damage, "mended a file of the archive");
            report.mended_files += 1;
            report.mended.insert(0, format!("{file} {damage}"));
            report.mended.truncate(NAMED_MENDS);
        }
    }
}

impl Gauges {
    pub(super) fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        change(&mut self.0.lock())
    }

    /// It is called apart from the uploader, which a silent archive may hold for a long time.
    pub(super) fn note_commit(&self, commit: Position) {
        let state = &mut *self.0.lock();
        let (archived, is_full) =
            (state.report.archived_position, state.waiting.len() >= MAX_WAITING);
        match state.waiting.back_mut() {
            Some((last, _)) if is_full || *last >= commit => *last = commit.max(*last),
            _ => state.waiting.push_back((commit, Instant::now())),
        }
        while state.waiting.pop_front_if(|(commit, _)| commit.get() <= archived).is_some() {}
    }

    /// A snapshot counts once the archive has the entry that names it.
    pub(super) fn note_snapshots(
        &self,
        Seen { register, written, .. }: &Seen,
        now: Option<Duration>,
    ) {
        let report = &mut self.0.lock().report;
        let is_archived = written.get() <= report.archived_position;
        let mut kept = register.kept().map(|it| it.tip.position.get());
        let newest = kept.rfind(|&it| is_archived || it <= report.snapshot_position);
        report.snapshot_position = newest.unwrap_or(0);
        report.snapshot_problem = now.and_then(|now| register.problem(now));
        report.is_snapshot_advancing = now.is_some_and(|now| register.is_advancing(now));
    }

    pub(super) fn report(&self) -> ArchiveReport {
        let state = self.0.lock();
        let oldest = state.waiting.iter().find(|it| it.0.get() > state.report.archived_position);
        let failure = |is_damage| {
            let found = state.failures.iter().flatten().find(|it| it.is_damage == is_damage);
            found.map(|it| it.text.clone())
        };
        ArchiveReport {
            lag_ms: oldest.map_or(0, |(_, since)| since.elapsed().as_millis() as u64),
            turn: state.turn.filter(|it| Instant::now() < it.1).map_or(Turn::None, |it| it.0),
            problem: failure(false),
            damage: failure(true),
            ..state.report.clone()
        }
    }
}

/// One archive, by all the projections' reports.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ArchiveState {
    #[serde(flatten)]
    pub whole: ArchiveReport,
    /// The projections that have a problem with it, and those that have none.
    pub failing: Vec<Peer>,
    pub working: Vec<Peer>,
}

impl Survey {
    /// Whether projections are serving, but none can yet say which archives there are.
    pub fn are_archives_unread(&self) -> bool {
        let serving =
            self.nodes.iter().filter(|it| it.is_serving()).filter_map(|it| it.projection());
        serving.map(|it| it.archives_unread).min() == Some(true)
    }

    /// Every projection's, so that they can be corrected.
    pub fn archive_reports(&mut self) -> impl Iterator<Item = &mut ArchiveReport> {
        self.nodes.iter_mut().flat_map(|node| match &mut node.role {
            RoleReport::Projection(projection) => &mut projection.archives[..],
            RoleReport::Log(_) => &mut [],
        })
    }

    /// The archives that the projection which has applied most knows of.
    pub fn archives(&self) -> Vec<ArchiveState> {
        let projections = || self.nodes.iter().filter_map(|it| Some((it.name, it.projection()?)));
        let informed = projections().filter(|(_, it)| !it.archives_unread);
        let newest = informed.max_by_key(|(_, it)| (it.applied_position, it.archives.len()));
        let mut seen = BTreeMap::<_, Vec<_>>::new();
        for (name, projection) in projections() {
            projection
                .archives
                .iter()
                .for_each(|it| seen.entry(&it.url).or_default().push((name, it)));
        }
        let listed = newest.iter().flat_map(|(_, projection)| &projection.archives);
        listed.map(|archive| sum_up(&seen[&archive.url])).collect()
    }
}

fn sum_up(seen: &[(Peer, &ArchiveReport)]) -> ArchiveState {
    let reports = || seen.iter().map(|(_, report)| *report);
    let names = |has_problem| {
        seen.iter().filter(|it| it.1.problem.is_some() == has_problem).map(|it| it.0).collect()
    };
    // One that has just started knows of no lag, and one that is cut off from it of no progress.
    let best = reports().max_by_key(|it| (it.archived_position, it.lag_ms)).expect("one lists it");
    let whole = ArchiveReport {
        is_uploading: reports().any(|it| it.is_uploading),
        snapshot_position: reports().map(|it| it.snapshot_position).max().unwrap_or(0),
        problem: reports().find_map(|it| it.problem.clone()),
        damage: reports().find_map(|it| it.damage.clone()),
        checked_since: reports().filter_map(|it| it.checked_since).max(),
        cold_parts: reports().map(|it| it.cold_parts).max().unwrap_or(0),
        mended_files: reports().map(|it| it.mended_files).sum(),
        mended: reports().flat_map(|it| it.mended.clone()).collect(),
        ..best.clone()
    };
    ArchiveState { whole, failing: names(true), working: names(false) }
}
