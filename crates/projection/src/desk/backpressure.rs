//! When to ask the leader to hold back other projections' bulk writes.

use std::time::Duration;

use daybook_format::Time;
use daybook_format::protocol::BEHIND_LIFE;

/// The lag that is borne for as long as the leader can still certify this projection's proposals.
const BEARABLE_LAG: Duration = Duration::from_millis(500);
/// The same once it has refused one as too old.
const HARMFUL_LAG: Duration = Duration::from_millis(100);
/// How long a proposal, or a refusal of one as too old, is taken as a sign of more to come.
const WRITERS_STAY: Duration = Duration::from_secs(5);
/// A projection that has applied nothing for this long would gain nothing from a pause.
const STUCK_AFTER: Duration = Duration::from_millis(250);

/// When each of these last happened.
#[derive(Default)]
pub(super) struct Backpressure {
    pub proposed: Option<Time>,
    pub too_old: Option<Time>,
    pub applied: Option<Time>,
    sent: Option<Time>,
}

impl Backpressure {
    /// Whether to send one now.
    pub fn is_due(&mut self, now: Time, lag: Duration) -> bool {
        let within = |time: Option<Time>, limit| time.is_some_and(|time| now.since(time) < limit);
        let bearable = if within(self.too_old, WRITERS_STAY) { HARMFUL_LAG } else { BEARABLE_LAG };
        let is_due = lag > bearable
            && within(self.proposed, WRITERS_STAY)
            && within(self.applied, STUCK_AFTER)
            && !within(self.sent, BEHIND_LIFE / 3);
        if is_due {
            self.sent = Some(now);
        }
        is_due
    }
}
