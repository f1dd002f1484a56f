//! The one owner of a report's seat, room and turn.

use std::sync::Arc;
use std::time::Duration;

use daybook_runtime::timeout;

use crate::Ticket;
use crate::line::AWAY_AFTER;

/// How soon to ask again if another thread has the line's lock.
const RETRY_GAP: Duration = Duration::from_millis(2);

/// One run of a query, from the wait for its seat to its end. Dropping it gives back all that the
/// line has given the query, and its place in the line. Nothing else does.
pub struct Run(Arc<Ticket>);

impl Run {
    /// A query's first run waits for nothing.
    pub fn first(ticket: &Arc<Ticket>) -> Self {
        ticket.begin_run();
        Self(Arc::clone(ticket))
    }

    /// Waits until the query may run again, or `check` fails. It may be dropped at any time.
    pub async fn next<E>(
        ticket: &Arc<Ticket>,
        check: impl Fn() -> Result<(), E>,
    ) -> Result<Self, E> {
        let run = Self::first(ticket);
        loop {
            let changed = ticket.id.bell.changed.notified();
            if !ticket.is_report() {
                return Ok(run);
            }
            check()?;
            match ticket.queue.try_with_line(|line, now| line.ask_for_seat(&ticket.id, now)) {
                Some(true) => return Ok(run),
                Some(false) => _ = timeout(AWAY_AFTER, changed).await,
                None => _ = timeout(RETRY_GAP, changed).await,
            }
        }
    }

    /// Says whether the query is to run again.
    pub fn end(self) -> bool {
        self.0.is_recalled()
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        self.0.end_run();
    }
}
