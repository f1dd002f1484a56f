//! Deciding when a process whose incarnation was replaced may draw another.
//!
//! Usually it is an old process that should stay ignored: if it came back as a new incarnation
//! it would displace its own replacement. But a short-lived or doubled process can also be named
//! after the real one, which would then be shut out for ever. So it is invited back, but only
//! once it alone has been answering for that replica for some time.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_format::{LogId, Time};

/// How long a retired incarnation must answer, with no word from any other.
const PROBATION: Duration = Duration::from_secs(3);

/// A longer silence starts the probation again.
const MAX_GAP: Duration = Duration::from_secs(1);

/// For each such replica, its first and its latest answer.
#[derive(Debug, Default)]
pub struct Ghosts(BTreeMap<LogId, (Time, Time)>);

impl Ghosts {
    pub fn hear_living(&mut self, id: LogId) {
        self.0.remove(&id);
    }

    /// Notes an answer from a retired incarnation. Returns whether to invite it back.
    pub fn hear_retired(&mut self, id: LogId, now: Time) -> bool {
        let recent = self.0.get(&id).filter(|(_, latest)| now.since(*latest) < MAX_GAP);
        let first = recent.map_or(now, |&(first, _)| first);
        self.0.insert(id, (first, now));
        now.since(first) >= PROBATION
    }
}
