//! Reading and committing what the log says about an archive's snapshots.

use std::time::Duration;

use daybook_archive::ArchiveError;
use daybook_archive::snapshot::{Register, Registry, Seen};
use daybook_format::protocol::OWN_WAIT_LIMIT;
use daybook_format::{ClusterId, KeyRange, Label, Position};
use daybook_projection::{Finish, Projection};
use daybook_store::Reader;

use crate::{Cause, commit_in_touch};

/// The reason of each entry that changes a register.
pub const LABEL: &str = "archive snapshots";

pub fn read_register(reader: &dyn Reader, cluster: ClusterId, place: &str) -> Result<Seen, Cause> {
    let found = reader.get(&Register::key(place))?;
    let found = found.and_then(|it| Some((Register::decode(&it.value, cluster)?, it.position)));
    let (register, written) = found.unwrap_or((Register::new(cluster, place), Position::ORIGIN));
    Ok(Seen { register, written, applied: reader.position() })
}

/// The present since 1970, if the log replicas agree on it.
pub fn agreed_time(projection: &Projection) -> Option<Duration> {
    Some(Duration::from_micros(projection.last_agreed_time()?.0.try_into().ok()?))
}

/// One archive's register.
pub struct InLog {
    projection: Projection,
    cluster: ClusterId,
    place: String,
    /// Stands in for the present, should the log replicas stop agreeing on that.
    begun_at: Duration,
}

impl InLog {
    /// `None` unless the projection is in touch with the log, whose replicas agree on the time.
    pub fn new(projection: &Projection, cluster: ClusterId, place: &str) -> Option<Self> {
        let begun_at = commit_in_touch(projection).and_then(|_| agreed_time(projection))?;
        Some(Self { projection: projection.clone(), cluster, place: place.into(), begun_at })
    }
}

impl Registry for InLog {
    fn now(&self) -> Duration {
        agreed_time(&self.projection).unwrap_or(self.begun_at)
    }

    fn seen(&self) -> Result<Seen, ArchiveError> {
        let seen = read_register(&self.projection.view().latest(), self.cluster, &self.place);
        seen.map_err(ArchiveError::failed("read", "the list of snapshots"))
    }

    fn since(&self, position: Position) -> Result<Option<Vec<Register>>, ArchiveError> {
        let rows = self.projection.view().latest();
        let read = || {
            let mut history = rows.history(&KeyRange::single(&Register::key(&self.place)))?;
            let (mut versions, mut is_whole) = (Vec::new(), rows.horizon() <= position);
            while let Some(version) = history.next()? {
                if version.position <= position {
                    (versions, is_whole) = (Vec::new(), true);
                }
                versions.extend(Register::decode(version.value, self.cluster));
            }
            Ok::<_, Cause>(is_whole.then_some(versions))
        };
        read().map_err(ArchiveError::failed("read", "the list of snapshots"))
    }

    async fn change<T>(
        &self,
        change: impl Fn(&mut Register, Position) -> Option<T>,
    ) -> Result<Option<T>, ArchiveError> {
        let work = async {
            let mut attempts = self.projection.attempts(OWN_WAIT_LIMIT);
            loop {
                let mut txn = attempts.begin(Position::ORIGIN).await?;
                let Seen { mut register, applied, .. } =
                    read_register(&txn, self.cluster, &self.place)?;
                let outcome = change(&mut register, applied);
                if outcome.is_some() {
                    txn.put(Register::key(&self.place), register.encode())?;
                }
                let label = Label { reason: LABEL, ..Label::default() };
                if attempts.finish(&txn, label).await? != Finish::RunAgain {
                    return Ok::<_, Cause>(outcome);
                }
            }
        };
        work.await.map_err(ArchiveError::failed("commit", "the list of snapshots"))
    }
}
