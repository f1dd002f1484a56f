//! Whether a donor's position and hash are the log's.

use std::time::Duration;

use daybook_format::probe::reached;
use daybook_format::protocol::{Answer, Query};
use daybook_format::{LogId, Tip};

use crate::desk::Reply;
use crate::shared::Shared;

const ASK_ANOTHER_AFTER: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) enum TipCheck {
    #[default]
    Unasked,
    Asked(LogId, Reply<Answer>),
    Passed,
}

impl TipCheck {
    pub fn has_passed(&self) -> bool {
        matches!(self, Self::Passed)
    }

    /// Moves the check along. Returns `false` if the log has another hash.
    pub fn advance(&mut self, shared: &Shared, tip: Tip) -> bool {
        let log = match self {
            Self::Passed => return true,
            Self::Unasked => shared.gauges.lock().source,
            Self::Asked(log, reply) => match reply.try_recv() {
                Ok(None) => return true,
                Ok(Some(Answer::Entries(stretch))) if stretch.after != tip => {
                    reached("donor-has-another-history");
                    return false;
                }
                Ok(Some(Answer::Entries(_))) => {
                    *self = Self::Passed;
                    return true;
                }
                Ok(Some(_)) | Err(_) => LogId((log.0 + 1) % shared.config.logs),
            },
        };
        let query = Query::Entries { after: tip.position, last: tip.position };
        let deadline = shared.host.now() + ASK_ANOTHER_AFTER;
        *self = Self::Asked(log, shared.desk.lock().query(log, query, deadline));
        true
    }
}
