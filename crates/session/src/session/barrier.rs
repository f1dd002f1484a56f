//! Passing the [`Barrier`] before a snapshot is chosen, so that one position has the whole answer.

use std::sync::Arc;
use std::time::Duration;

use daybook_format::Position;
use daybook_value::Result;
use daybook_write::Cause;

use super::Session;
use crate::Call;
use crate::barrier::Barrier;
use crate::caller::Cancel;
use crate::description::Expected;
use crate::errors::unless_final;
use crate::statement::Action;

/// A query with `AT LEAST` must be answered while the log is away, so it waits no longer than this.
const MOST_OPTIONAL_WAIT: Duration = Duration::from_secs(1);

impl Session {
    pub(super) async fn pass(&self, barrier: &Barrier) -> Result<Position> {
        let pass = |left| barrier.pass(self.caller(), left);
        self.caller().wait((Cause::SelfTimed, Cancel::Ends), pass).await
    }

    /// The same for a query with `AT LEAST`. `None` if the log does not answer soon.
    pub(super) async fn try_to_pass(&self) -> Result<Option<Position>> {
        let pass = |left: Duration| async move {
            let limit = MOST_OPTIONAL_WAIT.min(left / 2);
            Ok(Barrier::default().pass(self.caller(), limit).await.ok())
        };
        self.caller().wait((Cause::SelfTimed, Cancel::Ends), pass).await
    }

    /// Where a transaction should begin, if its first query is seen to read the records.
    pub(super) async fn floor_for_records(&mut self, call: &Call) -> Result<Option<Position>> {
        let Action::Planned(source) = call.action() else { return Ok(None) };
        let job = self.job(call.clone().expecting(Expected::Any));
        let planned = job.plan_anywhere(source, &self.shared().local_catalog()?).await;
        match (unless_final(planned)?, &self.barrier) {
            (Some(planned), Some(barrier)) if planned.needs.shows_records => {
                Box::pin(self.pass(barrier)).await.map(Some)
            }
            _ => Ok(None),
        }
    }

    /// Call as a transaction ends. A cursor that outlives it keeps the old barrier.
    pub(super) fn renew_barrier(&mut self) {
        let Some(barrier) = &mut self.barrier else { return };
        match Arc::get_mut(barrier) {
            Some(unshared) => *unshared = Barrier::default(),
            None => *barrier = Arc::default(),
        }
    }
}
