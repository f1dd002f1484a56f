//! Deciding when a process whose incarnation was replaced may draw another.
//!
//! Usually it is an old process that should stay ignored: if it came back as a new incarnation
//! it would displace its own replacement. But a short-lived or doubled process can also be named
//! after the real one, which would then be shut out for ever. So it is invited back, but only
//! once it alone has been answering for that replica for some time.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_format::{LogId, Term, Time};

/// How long a retired incarnation must answer alone, while the cluster can do without it.
pub const PROBATION: Duration = Duration::from_secs(3);

/// A longer silence starts the probation again.
const MAX_GAP: Duration = Duration::from_secs(1);

/// The term of a message, and the round if it answers one. It shows up a late message.
pub type Moment = (Term, Option<u64>);

#[derive(Debug, Default)]
pub struct RetiredPeers(BTreeMap<LogId, Probation>);

#[derive(Debug)]
struct Probation {
    first: Time,
    first_moment: Moment,
    latest: Time,
}

impl RetiredPeers {
    pub fn hear_living(&mut self, id: LogId, (term, round): Moment) {
        let moment = (term, round.or(Some(u64::MAX)));
        self.0.retain(|&of, probation| of != id || moment < probation.first_moment);
    }

    /// Notes an answer from a retired incarnation. Returns how long it has answered alone.
    pub fn hear_retired(&mut self, id: LogId, now: Time, moment: Moment) -> Duration {
        self.0.retain(|_, probation| now.since(probation.latest) < MAX_GAP);
        let new = Probation { first: now, first_moment: moment, latest: now };
        let probation = self.0.entry(id).or_insert(new);
        probation.latest = now;
        now.since(probation.first)
    }
}
