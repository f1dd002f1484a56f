//! The last check of a result, just before it is sent.
//!
//! A finished result can wait for its record, for a later statement, for a Sync or for a slow
//! client. Whatever it has waited for, it leaves only through [`Session::clear_output`].

use std::sync::Arc;

use daybook_catalog::Catalog;
use daybook_format::Position;
use daybook_format::probe::planted;
use daybook_projection::{ReadAt, ReadError};
use daybook_runtime::Instant;
use daybook_value::{Result, SqlError};
use daybook_write::read_error;

use super::{PROMPT_ANSWER, Permit};
use crate::caller::{Caller, Cancel};
use crate::{Replaces, Session};

/// A finished result of a past position. A query that is still running has none, since it may
/// finish wherever the horizon moves.
#[derive(Clone, Copy)]
pub(super) struct Expiry {
    /// The oldest position that it shows.
    position: Position,
    finished: Instant,
}

/// The first result that may not leave, by its place among the permits that were checked.
pub struct Denial {
    pub place: usize,
    pub error: SqlError,
}

/// What a session's own commit has changed of the privileges or the horizon.
pub struct OwnChange {
    /// The catalog before and after.
    pub(crate) catalogs: Option<[Arc<Catalog>; 2]>,
    pub(crate) horizon: Position,
}

impl OwnChange {
    /// Whether it has ended this permit. The result may then leave all the same: its client asked
    /// for it before the change, and will be told of the change only after it.
    pub fn has_ended(&self, permit: &Permit) -> bool {
        let is_lost = |[before, after]: &[Arc<Catalog>; 2]| {
            permit.check_by(before).is_ok() && permit.check_by(after).is_err()
        };
        self.catalogs.as_ref().is_some_and(is_lost)
            || permit.expiry.is_some_and(|it| it.position < self.horizon)
    }
}

impl Permit {
    /// Call when a query of this past position has given all of its rows.
    pub(crate) fn expire_with(&mut self, position: Position, finished: Instant) {
        let position = self.needs.bound.earliest_position.unwrap_or(position).min(position);
        self.expiry = Some(Expiry { position, finished });
    }

    /// For the rest of a result whose first rows have left. The horizon no longer stops that.
    pub fn for_later_rows(self) -> Self {
        Self { expiry: None, ..self }
    }

    /// Whether both go with the same statement of one session.
    pub fn is_shared_with(&self, other: &Self) -> bool {
        self.job == other.job
    }

    fn check_horizon(&self, horizon: Position) -> Result<()> {
        match self.expiry {
            Some(Expiry { position: requested, finished })
                if requested < horizon && finished.elapsed() > PROMPT_ANSWER =>
            {
                Err(read_error(ReadError::BeforeHorizon { requested, horizon }))
            }
            _ => Ok(()),
        }
    }
}

impl AsRef<Permit> for Permit {
    fn as_ref(&self) -> &Permit {
        self
    }
}

impl Session {
    /// Call just before output is sent, with the permits of the results in it. It waits until their
    /// records are safe. If they are late, or `follow` output that was sent before them, it then
    /// checks them against today's privileges and horizon.
    ///
    /// After an error none of the output may leave, and the connection must end.
    pub async fn clear_output(
        &self,
        permits: &[impl AsRef<Permit> + Sync],
        follow: bool,
    ) -> Result<Option<Denial>> {
        let caller = self.caller();
        let next =
            caller.wait_for_output().await.map_err(|it| self.error_for(it, Replaces::Output))?;
        let oldest = permits.iter().map(|it| it.as_ref().began).min();
        let is_late = |began: Instant| {
            began.elapsed() > PROMPT_ANSWER && !planted("sql-held-reply-outlasts-revoke")
        };
        let denial = match oldest.is_some_and(|began| follow || is_late(began)) {
            true => Box::pin(caller.first_denial(permits)).await,
            false => None,
        };
        caller.waits.end_output(next);
        Ok(denial)
    }
}

impl Caller {
    /// It waits only once and before any check, so that no verdict can go stale.
    async fn first_denial(&self, permits: &[impl AsRef<Permit> + Sync]) -> Option<Denial> {
        let shared = &self.engine.0;
        let floor = permits.iter().filter_map(|it| it.as_ref().committed_by).max();
        let read = |left| shared.projection.read(ReadAt::AtLeast(floor.unwrap_or_default()), left);
        let present = self.ask(Cancel::OnlyOfSession, read).await;
        let (today, horizon) =
            match present.and_then(|it| Ok((shared.catalogs.of(&it)?, it.view().horizon()))) {
                Ok(found) => found,
                Err(error) => return Some(Denial { place: 0, error }),
            };
        permits.iter().map(AsRef::as_ref).enumerate().find_map(|(place, permit)| {
            let error =
                permit.check_by(&today).and_then(|()| permit.check_horizon(horizon)).err()?;
            Some(Denial { place, error })
        })
    }
}
