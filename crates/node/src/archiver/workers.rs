//! The threads of one archive. They block on its storage, and on the log's answers.

use std::path::Path;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, SystemTime};

use daybook_archive::snapshot::{PIECE_BYTES, Registry, Seat, Snapshotter, TERM};
use daybook_archive::{
    Archive, ArchiveError, Copies, IDLE_GAP, Join, Joined, Keyring, Log, PART_BYTES, Place,
    RENEWAL_GAP, TURN_LENGTH, Turn, Upkeep, Uploader, Writer, blocking, reached, renew_turn,
};
use daybook_cluster::{Member, Membership, Network, Peer};
use daybook_format::protocol::cut::{Cut, LoggedCut};
use daybook_format::protocol::{Answer, Claim, Query, Stretch};
use daybook_format::{ClusterId, Hash, Position};
use daybook_lock::Mutex;
use daybook_projection::{Projection, State};
use daybook_proof::{EntriesError, Evidence, Kept, Name, PublicKeys};
use daybook_runtime::block_on;
use daybook_snapshots::{InLog, OwnRows, Stock, commit_in_touch};
use daybook_store::Reader;
use futures_util::future::join_all;
use tokio::runtime::Handle;
use tokio::time::timeout;

use super::state::{ArchiveReport, Failure, Gauges};
use crate::Survey;
use crate::process::{Priority, spawn_worker};

const LOOK_GAP: Duration = Duration::from_millis(50);
/// For one answer of the log, which may hold the largest entry.
const ANSWER_LIMIT: Duration = Duration::from_secs(60);
/// Before a place that could not be opened is tried again.
const OPEN_GAP: Duration = Duration::from_secs(1);
/// One that is slower to answer may have stopped.
const RIVAL_LIMIT: Duration = Duration::from_millis(500);
/// Longer than an election.
const STANDSTILL: Duration = Duration::from_secs(5);
/// For a log replica to show that it can be reached.
const PROBE_LIMIT: Duration = Duration::from_secs(1);
const UPLOADER: usize = 0;
const UPKEEP: usize = 1;
const SNAPSHOTS: usize = 2;

pub struct Surroundings {
    pub projection: Projection,
    pub membership: Arc<Membership>,
    network: Network,
    signers: PublicKeys,
    runtime: Handle,
    /// See [`Surroundings::look_at_log`].
    stranded_at: Mutex<Option<Position>>,
}

/// The key that signs this cluster's checkpoints.
fn signers(membership: &Membership) -> PublicKeys {
    let mut signers = PublicKeys::default();
    signers.add(Name::of_log(membership.cluster()), membership.first_config().checkpoint_key.0);
    signers
}

impl Surroundings {
    /// Call it inside the runtime.
    pub fn new(projection: &Projection, membership: &Arc<Membership>, network: &Network) -> Self {
        let signers = signers(membership);
        let (projection, membership) = (projection.clone(), membership.clone());
        Self {
            projection,
            membership,
            network: network.clone(),
            signers,
            runtime: Handle::current(),
            stranded_at: Mutex::default(),
        }
    }

    pub fn commit(&self) -> Option<Position> {
        commit_in_touch(&self.projection)
    }

    /// How far the log may be archived. Call it often. `still` is what it had applied, and since when.
    ///
    /// A log that commits nothing gives no fresh commit point, and may be waiting for the archives to
    /// free its disks. So a projection that has all that it can get goes on without one. It may have
    /// missed new settings, but these entries are older than those.
    pub async fn look_at_log(&self, still: &mut (Position, Instant)) -> Option<Position> {
        let (commit, status) = (self.commit(), self.projection.status());
        if commit.is_some() || still.0 != status.replayed {
            *still = (status.replayed, Instant::now());
        }
        let (after, last) = (still.0, still.0);
        let is_stranded = still.1.elapsed() >= STANDSTILL
            && last >= status.commit.max(Position::ORIGIN.next())
            && !matches!(status.state, State::Failed(_))
            && self.projection.ask_log(Query::Entries { after, last }, PROBE_LIMIT).await.is_ok();
        *self.stranded_at.lock() = is_stranded.then_some(last);
        commit.or(is_stranded.then_some(last))
    }

    /// What the other projections that answer at once say of an archive. Each comes with whether it
    /// has a lower number than this one.
    fn rivals(&self, url: &str) -> Vec<(ArchiveReport, bool)> {
        let (roster, me) = (self.membership.roster(), self.membership.me());
        let ask = async |member: &Member| {
            let mut alone = (*roster).clone();
            alone.node.retain(|it| it.name == member.name);
            let survey =
                timeout(RIVAL_LIMIT, Survey::take(self.membership.cluster(), &alone)).await;
            let mut reports = survey.iter().flat_map(Survey::archives).map(|it| it.whole);
            Some((reports.find(|it| it.url == url)?, member.name < me))
        };
        let others = roster.node.iter().filter(|it| !it.name.is_log() && it.name != me);
        self.runtime.block_on(join_all(others.map(ask))).into_iter().flatten().collect()
    }

    fn seat(&self) -> Seat {
        let Peer::Projection(me) = self.membership.me() else { unreachable!("it is a projection") };
        let mut seat = Seat { me, rank: 0, others: 0 };
        for other in self.network.connected_full_projections() {
            seat.rank += u32::from(other < me);
            seat.others += u32::from(other != me);
        }
        seat
    }
}

fn unanswered(cause: impl ToString) -> EntriesError {
    EntriesError::Unreadable(cause.to_string())
}

impl Log for Worker {
    fn cluster(&self) -> ClusterId {
        self.around.membership.cluster()
    }

    fn keys(&self) -> &PublicKeys {
        &self.around.signers
    }

    async fn entries(&self, after: Position, last: Position) -> Result<Stretch, EntriesError> {
        let asking = self.around.projection.ask_log(Query::Entries { after, last }, ANSWER_LIMIT);
        match Kept::in_answer(self.around.runtime.block_on(asking).map_err(unanswered)?) {
            Some(kept) => kept.into_entries(),
            None => Err(unanswered("a log replica answered another question")),
        }
    }

    /// A store that cannot be read knows of none. It then finds fault with hollow parts, and leaves them.
    fn cut(&self) -> Option<LoggedCut> {
        self.around.projection.view().logged_cut().ok()?.filter(|it| it.cluster == self.cluster())
    }

    async fn base_piece(&self, cut: &Cut, number: u64) -> Result<Vec<u8>, EntriesError> {
        let asking =
            self.around.projection.ask_log(Query::Base { cut: *cut, number }, ANSWER_LIMIT);
        match self.around.runtime.block_on(asking).map_err(unanswered)? {
            Answer::Base(piece) => Ok(piece.into()),
            _ => Err(EntriesError::no_base(cut)),
        }
    }

    /// No part is made without one. So however long a step has hung, none gets a retired key.
    async fn checkpoint(&self, size: Position, _: Hash) -> Result<String, EntriesError> {
        let deadline = Instant::now() + ANSWER_LIMIT;
        while self.keyed_upto().ok_or_else(|| unanswered("the key has been replaced"))? < size {
            if Instant::now() >= deadline {
                return Err(unanswered(format!("this projection has yet to apply {size}")));
            }
            std::thread::sleep(LOOK_GAP);
        }
        let asking = self.around.projection.prove(size, Claim::Checkpoint, ANSWER_LIMIT);
        match self.around.runtime.block_on(asking).map_err(unanswered)? {
            Evidence::Checkpoint(note) => Ok(note),
            Evidence::Proof(_) => Err(unanswered("a log replica answered another question")),
        }
    }
}

/// The threads run for as long as what is returned is kept.
pub fn start(
    around: &Arc<Surroundings>,
    url: &String,
    all: &[String],
    keys: Option<&Keyring>,
) -> Arc<Gauges> {
    let gauges = Arc::new(Gauges::default());
    gauges.change(|state| state.report.url.clone_from(url));
    let Some(keys) = keys else {
        let text = "the archive's key has not been wrapped for this member; run `daybook archive \
                    set` again if this lasts";
        let failure = Failure { text: text.into(), is_damage: false, is_full: false };
        gauges.change(|state| state.failures[UPLOADER] = Some(failure));
        return gauges;
    };
    let worker = || Worker {
        around: around.clone(),
        url: url.clone(),
        others: all.iter().filter(|other| *other != url).cloned().collect(),
        keys: keys.clone(),
        gauges: Arc::downgrade(&gauges),
    };
    let (uploading, keeping, publishing) = (worker(), worker(), worker());
    let (joining, renewing) = (worker(), worker());
    let ((joins, due), (done, joined)) = (channel(), channel());
    // What the loss of the site loses must not grow with the clients' load.
    spawn_worker("upload", Priority::Normal, move || uploading.upload(&joins, &joined));
    spawn_worker("join", Priority::Normal, move || joining.join(due, &done));
    spawn_worker("turn", Priority::Normal, move || renewing.keep_turn());
    spawn_worker("upkeep", Priority::Background, move || keeping.keep_up());
    spawn_worker("snapshot", Priority::Background, move || publishing.take_snapshots());
    gauges
}

struct Worker {
    around: Arc<Surroundings>,
    url: String,
    others: Vec<String>,
    keys: Keyring,
    gauges: Weak<Gauges>,
}

impl Worker {
    /// Calls `step` again and again. It returns `None` if it has learnt nothing of the place's health.
    fn run(
        &self,
        which: usize,
        mut step: impl FnMut(&Place, &Gauges) -> Option<Result<(), ArchiveError>>,
    ) {
        let mut place = None::<Place>;
        while let Some(gauges) = self.gauges.upgrade() {
            let (outcome, gap) = match &place {
                Some(place) => {
                    place.begin_afresh();
                    let outcome = step(place, &gauges);
                    let gap =
                        if matches!(outcome, Some(Ok(()))) { Duration::ZERO } else { LOOK_GAP };
                    (outcome, gap)
                }
                None => match Place::open(Path::new(&self.url)) {
                    Ok(opened) => {
                        place = Some(opened);
                        (Some(Ok(())), Duration::ZERO)
                    }
                    Err(error) => (Some(Err(error)), OPEN_GAP),
                },
            };
            outcome.into_iter().for_each(|outcome| self.note(&gauges, which, outcome));
            drop(gauges);
            std::thread::sleep(gap);
        }
    }

    fn note(&self, gauges: &Gauges, which: usize, outcome: Result<(), ArchiveError>) {
        let failure = outcome.err().map(Failure::from);
        let before =
            gauges.change(|it| std::mem::replace(&mut it.failures[which], failure.clone()));
        if let (None, Some(Failure { text, .. })) = (before, failure) {
            tracing::warn!(archive = self.url, problem = text, "archiving is held up");
        }
    }

    /// How far the log is known not to have replaced the key that this writes with. `None` once it
    /// has, and these threads are about to be replaced too.
    fn keyed_upto(&self) -> Option<Position> {
        let rows = self.around.projection.view().latest();
        let settings = super::settings::read(&rows, &self.around.membership).ok()??;
        (settings.key_ids.first().copied() == self.keys.ids().next()).then(|| rows.position())
    }

    fn writer<'a, L>(&'a self, objects: &'a Place, log: &'a L) -> Writer<'a, Place, L> {
        Writer { objects, log, keys: &self.keys, part_bytes: PART_BYTES }
    }

    fn upload(&self, joins: &Sender<Join>, joined: &Receiver<Joined>) {
        let (mut uploader, started) = (Uploader::default(), Instant::now());
        let mut looked_at = started;
        self.run(UPLOADER, |place, gauges| {
            let fresh = self.around.commit();
            let stranded_at = self.around.stranded_at.lock().filter(|&it| uploader.may_lack(it));
            let Some(commit) = fresh.or(stranded_at) else {
                gauges.change(|state| (state.report.is_uploading, state.turn) = (false, None));
                (looked_at.elapsed() >= IDLE_GAP).then_some(())?;
                looked_at = Instant::now();
                return Some(self.look_without_log(place, gauges));
            };
            joined.try_iter().for_each(|it| uploader.note_joined(it));
            let now = Some(started.elapsed()).filter(|&now| uploader.is_due(now, commit))?;
            looked_at = Instant::now();
            let ready = self.keyed_upto()?.min(commit);
            let commit = if uploader.is_uploading() { ready } else { commit };
            let turn = uploader.turn(now, commit);
            let tell =
                |turn| gauges.change(|it| it.turn = Some((turn, Instant::now() + TURN_LENGTH)));
            // It tells before it asks, so of two that ask at once, at least one hears the other.
            tell(turn);
            let is_waiting = uploader.is_waiting(now);
            let asks = is_waiting || uploader.may_read_small_parts(now);
            let rivals = if asks { self.around.rivals(&self.url) } else { Vec::new() };
            uploader.is_watched = rivals.iter().any(|(it, _)| it.is_uploading);
            uploader.yields = is_waiting
                && rivals.iter().any(|(it, is_earlier)| turn.yields_to(it.turn, *is_earlier));
            let turn = turn.after_asking(uploader.yields);
            tell(turn);
            gauges.change(|it| it.step_began = (turn == Turn::Held).then(Instant::now));
            let (writer, rank) = (self.writer(place, self), self.around.seat().rank);
            let outcome = blocking(uploader.step(&writer, now, (commit, rank)));
            // Only a fresh commit point shows that the archive has what the log lacks.
            let outcome = match outcome {
                Err(ArchiveError::Ahead { .. }) if fresh.is_none() => Ok(()),
                outcome => outcome,
            };
            uploader.note_took(looked_at.elapsed());
            uploader.take_join().into_iter().for_each(|join| _ = joins.send(join));
            gauges.change(|state| {
                state.step_began = None;
                state.note_archived(uploader.reached().unwrap_or_default());
                state.report.is_uploading = uploader.is_uploading();
                state.note_mended(uploader.mended.drain(..));
            });
            let clock = || started.elapsed();
            let outcome = outcome
                .and_then(|()| blocking(uploader.keep_deadline(&writer, (ready, rank), clock)));
            Some(outcome).filter(|it| it.is_err() || !uploader.is_held_up())
        });
    }

    /// It ends with the uploader.
    fn join(&self, due: Receiver<Join>, done: &Sender<Joined>) {
        for join in due {
            _ = done.send(match Place::open(Path::new(&self.url)) {
                Ok(place) => blocking(join.run(&self.writer(&place, self))),
                Err(error) => join.fail(error),
            });
        }
    }

    /// Renews the turn during a long step. A failure is the uploader's to report.
    fn keep_turn(&self) {
        let (mut place, started) = (None::<Place>, Instant::now());
        let mut tried_at = started;
        while let Some(began) = self.gauges.upgrade().map(|it| it.change(|it| it.step_began)) {
            let is_due = began.is_some_and(|it| it.max(tried_at).elapsed() >= RENEWAL_GAP);
            let stranded_at = *self.around.stranded_at.lock();
            if is_due && self.around.commit().or(stranded_at).is_some() {
                place = place.or_else(|| Place::open(Path::new(&self.url)).ok());
                let length = place.as_ref().and_then(|place| {
                    place.begin_afresh();
                    blocking(renew_turn(place, || started.elapsed())).ok()
                });
                tried_at = Instant::now();
                if let Some((length, gauges)) = length.zip(self.gauges.upgrade()) {
                    gauges.change(|it| {
                        if it.step_began.is_some() {
                            it.turn = Some((Turn::Held, tried_at + length));
                        }
                    });
                }
            }
            std::thread::sleep(RENEWAL_GAP / 8);
        }
    }

    /// Its report is believed even while it is out of touch, so it takes back what no longer holds.
    fn look_without_log(&self, place: &Place, gauges: &Gauges) -> Result<(), ArchiveError> {
        let outcome = blocking(reached(place, self.cluster()));
        if !matches!(outcome, Err(ArchiveError::Storage { .. })) {
            let found = outcome.as_ref().copied().unwrap_or_default();
            gauges.change(|it| {
                it.note_archived(found.min(Position::new(it.report.archived_position)))
            });
        }
        outcome.map(drop)
    }

    fn take_snapshots(&self) {
        let (around, place) = (&*self.around, &*self.url);
        let (store, keys) = (around.projection.store().clone(), self.keys.clone());
        let (url, stock) = (self.url.clone(), Stock::default());
        let open = Box::new(move || Place::open(Path::new(&url)));
        let mut snapshotter =
            Snapshotter::new(OwnRows { store, open, keys, stock: stock.clone() }, PIECE_BYTES);
        let mut in_touch_at = Instant::now();
        self.run(SNAPSHOTS, |objects, gauges| {
            let registry = InLog::new(&around.projection, self.cluster(), place);
            if registry.is_some() {
                in_touch_at = Instant::now();
            } else if in_touch_at.elapsed() >= TERM {
                // To serve again, it may need the room of the files that its turn keeps.
                snapshotter.give_up_turn();
            }
            stock.review(around.projection.store(), around.membership.roster().has_caches());
            let registry = registry.filter(|it| snapshotter.is_due(it.now()))?;
            self.keyed_upto()?;
            let writer = self.writer(objects, self);
            let failure = gauges.change(|it| it.failures[UPLOADER].clone());
            snapshotter.note_full(failure.is_some_and(|it| it.is_full));
            let had_deleted = snapshotter.undeleted().is_none();
            let outcome = block_on(snapshotter.step(&writer, &registry, around.seat()));
            if let Some(problem) = snapshotter.undeleted().filter(|_| had_deleted) {
                tracing::info!(archive = self.url, problem, "old snapshots are left in place");
            }
            Some(outcome)
        });
    }

    fn keep_up(&self) {
        let mut upkeep = Upkeep::default();
        self.run(UPKEEP, |place, gauges| {
            self.around.commit()?;
            let now = SystemTime::UNIX_EPOCH.elapsed().ok().filter(|&now| upkeep.is_due(now))?;
            self.keyed_upto()?;
            // It falls to the uploader, which has shown that it can reach the archive. While there
            // is nothing to upload there may be none, so the first in line does it too.
            if !gauges.change(|state| state.report.is_uploading) && self.around.seat().rank > 0 {
                gauges.change(|it| (it.failures[UPKEEP], it.report.checked_since) = (None, None));
                return None;
            }
            let open = |url| Archive::open(Place::open(Path::new(url))?, self.keys.clone());
            let log = Copies::new(self, self.others.iter().flat_map(open));
            let had_deleted = upkeep.undeleted.is_none();
            let on_loss = |loss| self.note(gauges, UPKEEP, Err(loss));
            let outcome = blocking(upkeep.step_telling(&self.writer(place, &log), now, &on_loss));
            if let Some(problem) = upkeep.undeleted.as_ref().filter(|_| had_deleted) {
                tracing::info!(archive = self.url, problem, "joined small parts are left in place");
            }
            gauges.change(|state| {
                let checked = &mut upkeep.checked;
                state.report.checked_since = Some(checked.since.as_secs()).filter(|&it| it > 0);
                state.report.cold_parts = checked.cold_parts;
                state.note_mended(checked.mended.drain(..));
            });
            Some(outcome)
        });
    }
}
