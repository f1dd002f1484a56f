//! Finding out what a cut at the horizon would destroy, by replaying an archive. It changes nothing.

use daybook_archive::{Archive, Log};
use daybook_evidence::{LogCopy, Replay};
use daybook_format::destruction::Count;
use daybook_format::protocol::Stretch;
use daybook_format::protocol::cut::{Cut, LoggedCut};
use daybook_format::{Position, Timestamp};
use daybook_lock::Mutex;
use daybook_proof::{Entries, EntriesError};

use crate::cluster::look;
use crate::counts::Counts;
use crate::{Cluster, DestroyError, Progress, Refusal, State};

pub struct Plan {
    /// The last entry that would be destroyed, and its time.
    pub position: Position,
    pub time: Timestamp,
    pub counts: Vec<Count>,
}

pub async fn plan(cluster: &impl Cluster, older_than: &str) -> Result<Plan, DestroyError> {
    let (members, state) = look(cluster).await?;
    state.check_horizon(older_than, cluster.clock())?;
    members.check()?;
    let (position, time) = (state.horizon.position, state.horizon.time);
    Ok(Plan { position, time, counts: replay(cluster, &state, position).await?.1 })
}

/// The state at `cut`, from the first archive's entries and any earlier base.
pub(crate) async fn replay(
    cluster: &impl Cluster,
    state: &State,
    cut: Position,
) -> Result<(Replay, Vec<Count>), DestroyError> {
    let settings = state.settings.as_ref().ok_or(Refusal::NoTrimming)?;
    let url = settings.places.first().ok_or(Refusal::NoTrimming)?;
    let (objects, failed) = (cluster.open(url), DestroyError::at(url));
    let archive = Archive::open(objects.map_err(&failed)?, cluster.keys(settings)?);
    let archive = archive.map_err(&failed)?;
    archive.reach(cut.max(state.cut.map_or(cut, |it| it.entry))).map_err(&failed)?;

    let counting =
        Counting { archive: &archive, cut, counts: Mutex::default(), tell: cluster.progress() };
    let replay = Replay::run(&counting, cut, cluster.scratch()?)?;
    let own = cluster.log().own_tip(cut).await.map_err(|it| failed(it.into()))?;
    if own != replay.view.tip() {
        return Err(failed(daybook_archive::ArchiveError::OtherHistory(cut)));
    }
    let counts = std::mem::take(&mut *counting.counts.lock()).finish(&replay.view.latest())?;
    Ok((replay, counts))
}

/// An archive that counts the entries which are read from it.
struct Counting<'a> {
    archive: &'a (dyn Entries + Sync),
    cut: Position,
    counts: Mutex<Counts>,
    tell: &'a Progress,
}

impl Entries for Counting<'_> {
    fn read(&self, after: Position, last: Position) -> Result<Stretch, EntriesError> {
        (self.tell)(&format!("replaying the archive: entry {after} of {}", self.cut));
        self.archive.read(after, last).inspect(|it| self.counts.lock().note(it))
    }

    fn cut(&self) -> Result<Option<LoggedCut>, EntriesError> {
        self.archive.cut()
    }

    fn base_piece(&self, cut: &Cut, number: u64) -> Result<Vec<u8>, EntriesError> {
        (self.tell)(&format!("loading the last base: piece {number}"));
        self.archive.base_piece(cut, number)
    }
}

impl LogCopy for Counting<'_> {
    fn last(&self) -> Position {
        self.cut
    }

    /// A replay reads all that it relies on.
    fn check_files(&self) -> Result<(), EntriesError> {
        Ok(())
    }
}
