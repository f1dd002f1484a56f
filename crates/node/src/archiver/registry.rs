//! Reading and committing what the log says about an archive's snapshots.

use std::time::Duration;

use daybook_archive::ArchiveError;
use daybook_archive::snapshot::{Register, Registry, Seen};
use daybook_cluster::Membership;
use daybook_format::protocol::OWN_WAIT_LIMIT;
use daybook_format::{ClusterId, Label, Position};
use daybook_projection::{Finish, Projection};
use daybook_store::Reader;

use super::settings;
use super::workers::Surroundings;
use crate::survey::Cause;

const LABEL: &str = "archive snapshots";

pub fn read(reader: &dyn Reader, cluster: ClusterId, place: &str) -> Result<Seen, Cause> {
    let found = reader.get(&Register::key(place))?;
    let found = found.and_then(|it| Some((Register::decode(&it.value, cluster)?, it.position)));
    let (register, written) = found.unwrap_or((Register::new(cluster, place), Position::ORIGIN));
    Ok(Seen { register, written, applied: reader.position() })
}

/// Asks for a snapshot in each archive. Returns the position that they will have, at least.
pub async fn request(projection: &Projection, membership: &Membership) -> Result<Position, Cause> {
    let mut attempts = projection.attempts(OWN_WAIT_LIMIT);
    loop {
        let mut txn = attempts.begin_fresh(Position::ORIGIN).await?;
        let places = settings::read(&txn, membership)?.map(|it| it.places).unwrap_or_default();
        if places.is_empty() {
            Err("the cluster has no archive; `daybook archive set` starts one")?;
        }
        for place in places {
            let Seen { mut register, applied, .. } = read(&txn, membership.cluster(), &place)?;
            register.request(applied);
            txn.put(Register::key(&place), register.encode())?;
        }
        if attempts.finish(&txn, Label { reason: LABEL, ..Label::default() }).await?
            != Finish::RunAgain
        {
            return Ok(txn.position());
        }
    }
}

/// The present since 1970, if the log replicas agree on it.
pub fn agreed_time(projection: &Projection) -> Option<Duration> {
    Some(Duration::from_micros(projection.last_agreed_time()?.0.try_into().ok()?))
}

/// One archive's register, for a thread that blocks.
pub struct InLog<'a> {
    pub around: &'a Surroundings,
    pub place: &'a str,
    /// Stands in for the present, should the log replicas stop agreeing on that.
    pub begun_at: Duration,
}

impl Registry for InLog<'_> {
    fn now(&self) -> Duration {
        agreed_time(&self.around.projection).unwrap_or(self.begun_at)
    }

    fn seen(&self) -> Result<Seen, ArchiveError> {
        let Surroundings { projection, membership, .. } = self.around;
        let seen = read(&projection.view().latest(), membership.cluster(), self.place);
        seen.map_err(ArchiveError::failed("read", "the list of snapshots"))
    }

    async fn change<T>(
        &self,
        change: impl Fn(&mut Register, Position) -> Option<T>,
    ) -> Result<Option<T>, ArchiveError> {
        let Surroundings { projection, membership, runtime, .. } = self.around;
        let work = async {
            let mut attempts = projection.attempts(OWN_WAIT_LIMIT);
            loop {
                let mut txn = attempts.begin(Position::ORIGIN).await?;
                let Seen { mut register, applied, .. } =
                    read(&txn, membership.cluster(), self.place)?;
                let outcome = change(&mut register, applied);
                if outcome.is_some() {
                    txn.put(Register::key(self.place), register.encode())?;
                }
                let label = Label { reason: LABEL, ..Label::default() };
                if attempts.finish(&txn, label).await? != Finish::RunAgain {
                    return Ok::<_, Cause>(outcome);
                }
            }
        };
        runtime.block_on(work).map_err(ArchiveError::failed("commit", "the list of snapshots"))
    }
}
