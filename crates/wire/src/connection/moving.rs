//! `MOVE` of a portal, which is how asyncpg skips a cursor's rows.

use std::mem;
use std::pin::pin;

use daybook_session::{Outcome, Tag};
use daybook_value::{Result, SqlError};

use super::portals::State;
use super::{Connection, hangup};

impl Connection {
    /// `None` if no portal has the name.
    pub(super) async fn move_portal(&mut self, name: &str, count: u64) -> Result<Option<Outcome>> {
        self.close_ended_portals();
        let Some(portal) = self.portals.find(name) else { return Ok(None) };
        self.session.resume()?;
        if let State::Bound(call) = &portal.state {
            if !self.session.names_query(call) {
                return Err(SqlError::unsupported("MOVE as the start of anything but a query"));
            }
            let call = call.clone();
            self.start_bound(name, call).await?;
        }
        let portal = self.portals.get(name)?;
        let mut rows = match mem::replace(&mut portal.state, State::Failed) {
            State::Suspended(rows) => rows,
            State::Spoilt(spoilt) => return Err(self.session.take_up_error(&spoilt)),
            state @ State::Done { returned_rows: true } => {
                portal.state = state;
                let outcome = Outcome { tag: Some(Tag::counted("MOVE", 0)), ..Outcome::default() };
                return Ok(Some(outcome));
            }
            state => {
                portal.state = state;
                return Err(portal.cannot_run());
            }
        };
        self.session.confirm_part(portal.number, count)?;
        let outcome = {
            let skipped = pin!(self.session.skip_rows(&mut rows, count));
            hangup::watch(&self.stream, &self.interrupter, skipped).await?
        };
        self.session.set_aside(&mut rows)?;
        self.portals.get(name)?.state = State::Suspended(rows);
        Ok(Some(outcome))
    }
}
