//! Whether the store that a projection started on, or has found damaged, is of the log's history.
//!
//! One that is not may hold the last copy of writes that the log has lost. So it is neither emptied
//! nor replaced until the log has shown the hash of its tip. The feed or a commit point usually does.
//! But a full store has no feed, so the replicas are also asked in turn.

use std::time::Duration;

use daybook_format::protocol::{Query, ToLog};
use daybook_format::{LogId, Time, Tip};

use crate::Effect;

const ASK_EVERY: Duration = Duration::from_millis(250);
/// After this many, the tip is taken to be in archives that are away.
const MOST_REFUSALS: u32 = 20;

/// A store whose tip has not been compared yet.
pub(super) struct Uncompared {
    pub tip: Tip,
    /// The number of each of its questions.
    pub ask: u64,
    due: Option<Time>,
    turn: u8,
    pub refusals: u32,
}

impl Uncompared {
    pub fn new(tip: Tip, ask: u64) -> Option<Self> {
        (tip != Tip::ORIGIN).then_some(Self { tip, ask, due: None, turn: 0, refusals: 0 })
    }

    pub fn is_out_of_reach(&self) -> bool {
        self.refusals >= MOST_REFUSALS
    }

    pub fn question(&mut self, now: Time, logs: u8) -> Option<Effect> {
        if now < *self.due.get_or_insert(now + ASK_EVERY) {
            return None;
        }
        (self.due, self.turn) = (None, (self.turn + 1) % logs);
        let query = Query::Entries { after: self.tip.position, last: self.tip.position };
        Some(Effect::ToLog(LogId(self.turn), ToLog::Query { ask: self.ask, query }))
    }
}
