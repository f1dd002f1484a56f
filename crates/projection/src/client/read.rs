//! Choosing the position of a read, and waiting for it or refusing.

use std::time::Duration;

use daybook_format::probe::{planted, reached};
use daybook_format::{Position, Timestamp};
use daybook_store::{Snapshot, View};

use super::waits::Waits;
use crate::{Awaited, Projection, ReadError};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadAt {
    /// After every write that was acknowledged, anywhere, before the read began.
    Fresh,
    AtLeast(Position),
    AsOf(Position),
    /// The last position whose entry's time is not after this.
    AsOfTime(Timestamp),
}

impl Projection {
    /// A snapshot to answer from. It stays exact for as long as it is held.
    pub async fn read(&self, at: ReadAt, wait_limit: Duration) -> Result<Snapshot, ReadError> {
        let mut waits = Waits::new(self, wait_limit);
        let early = planted("horizon-checked-before-pin").then(|| self.view().horizon());
        let retained = |view: View, requested| {
            let horizon = early.unwrap_or(view.horizon());
            if requested < horizon {
                return Err(ReadError::BeforeHorizon { requested, horizon });
            }
            Ok(view.at(requested)?)
        };
        match at {
            ReadAt::Fresh => Ok(waits.fresh(Position::ORIGIN).await?.latest()),
            ReadAt::AtLeast(floor) => Ok(waits.at_least(floor).await?.latest()),
            ReadAt::AsOf(position) => retained(waits.at_least(position).await?, position),
            ReadAt::AsOfTime(time) => {
                let view = past(&mut waits, time).await?;
                let position = view.present_at(time)?;
                retained(view, position)
            }
        }
    }

    /// A view with an entry later than `time`, which must not be in the future.
    pub async fn view_after(
        &self,
        time: Timestamp,
        wait_limit: Duration,
    ) -> Result<View, ReadError> {
        past(&mut Waits::new(self, wait_limit), time).await
    }

    /// The present, if a majority of the log replicas' clocks agrees on it. Entries that an earlier
    /// release or several wrong clocks dated may be later.
    pub async fn agreed_time(&self, wait_limit: Duration) -> Result<Option<Timestamp>, ReadError> {
        Ok(Waits::new(self, wait_limit).commit_point(None).await?.clock)
    }

    /// The present by the last such time, and the time that has passed since. It asks nobody.
    pub fn last_agreed_time(&self) -> Option<Timestamp> {
        let now = self.0.host.now();
        self.0.desk.lock().clock().map(|agreed| agreed.earliest(now))
    }

    /// The present by this machine's clock, unless the log replicas' have shown that to be wrong.
    pub fn present(&self, own: Timestamp) -> Timestamp {
        let now = self.0.host.now();
        let agreed = self.0.desk.lock().clock();
        agreed.map_or_else(|| own.max(self.view().time()), |agreed| agreed.correct(own, now))
    }

    /// Returns once every projection has applied `position`, which has committed, or can no
    /// longer be answering without it. That takes at most [`crate::Config::freshness`], less the time
    /// for which the leader has not heard from a projection that does not answer.
    pub async fn await_everywhere(&self, position: Position) {
        // Clocks may run at slightly different rates.
        let longest = self.0.config.freshness.mul_f64(1.02);
        let mut waits = Waits::new(self, longest);
        waits.reply(longest, |desk, by| desk.roll_call().wait(position, by)).await;
    }

    /// Another projection's key has been revoked, perhaps just now. No roll call can reach that
    /// process, and it may go on answering for as long as one that has lost the log.
    pub fn note_revoked_peer(&self) {
        // The leader may hear of it a little later than this projection.
        let silent_from = self.0.host.now() + self.0.config.freshness.mul_f64(1.1);
        self.0.desk.lock().roll_call().hold_until(silent_from);
    }
}

/// The log's clock is rounded down to a millisecond, and its replicas' readings differ by about another.
const CLOCK_GRAIN_MICROS: i64 = 2000;

/// A view with an entry later than `time`. Until then, more entries could still fall before it.
async fn past(waits: &mut Waits, time: Timestamp) -> Result<View, ReadError> {
    let mut view = waits.at_least(Position::ORIGIN).await?;
    if view.time() > time {
        return Ok(view);
    }
    let point = waits.commit_point(None).await?;
    view = waits.applied(point.position).await?;
    let rounded = Timestamp(time.0.saturating_sub(CLOCK_GRAIN_MICROS));
    if let Some(clock) = point.clock.filter(|&clock| clock.max(view.time()) < rounded) {
        return Err(ReadError::FutureTime { requested: time, clock, commit: point.position });
    }
    while view.time() <= time {
        reached("mark-asked-for");
        let next = view.tip().position.next();
        waits.go_on(Awaited::Position(next))?;
        waits.leave(|desk| desk.ask_mark(time));
        view = waits.try_applied(next, waits.patience()).await.unwrap_or(view);
    }
    Ok(view)
}
