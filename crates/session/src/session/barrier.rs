//! A query of the records of reads must see those that only witnesses have so far.

use daybook_format::Position;
use daybook_projection::ReadAt;
use daybook_store::{Reader, Snapshot};
use daybook_value::{Result, SqlError, SqlState};

use super::Session;
use crate::Call;
use crate::description::Expected;
use crate::errors::unless_final;
use crate::statement::Action;

impl Session {
    /// A snapshot with the record of every strict read that was answered before `fresh` was taken.
    pub(super) async fn with_all_records(&self, fresh: Snapshot) -> Result<Snapshot> {
        let (caller, shared) = (self.caller(), self.shared());
        let committed = shared.read_log.commit_witnessed(&shared.projection, &fresh);
        let in_time = async {
            let outcome = caller.within_wait_limit(committed).await;
            outcome.unwrap_or_else(|| {
                let limit = caller.waits.limit();
                let message = format!("waited {limit:?} for the latest records of reads to commit");
                let hint =
                    "Retry, or ask AS OF a position, which shows what had committed by then.";
                Err(SqlError::new(SqlState::WAIT_LIMIT, message).with_hint(hint))
            })
        };
        match caller.unless_canceled(in_time).await? {
            true => caller.snapshot(ReadAt::Fresh).await,
            false => Ok(fresh),
        }
    }

    /// The position that a transaction must move to, if this statement of it shows records.
    pub(super) async fn floor_for_records(&mut self, call: &Call) -> Result<Option<Position>> {
        let Action::Planned(source) = call.action() else { return Ok(None) };
        let job = self.job(call.clone().expecting(Expected::Any));
        let planned = job.plan_anywhere(source, &self.shared().local_catalog()?).await;
        let planned = unless_final(planned)?;
        // It may name what its own transaction has made, or what this projection has yet to apply.
        let is_shown = planned.map_or_else(|| source.names_records(), |it| it.needs.shows_records);
        if !is_shown {
            return Ok(None);
        }
        let fresh = self.caller().snapshot(ReadAt::Fresh).await?;
        Ok(Some(self.with_all_records(fresh).await?.position()))
    }
}
