//! Which projections reach this replica, and which of them cannot reach the leader.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_format::{Term, Time};

use crate::ClientId;

/// A projection asks every 100 ms, and complains every 30 ms.
const ASK_LIFE: Duration = Duration::from_millis(150);
const COMPLAINT_LIFE: Duration = Duration::from_millis(300);
/// The same at the leader. It is under the least election timeout, so that a leader that only stood
/// still serves its projections again before it would give way.
const COMPLAINT_LIFE_AT_LEADER: Duration = Duration::from_millis(70);

#[derive(Debug, Default)]
pub struct Reach {
    asked_at: BTreeMap<ClientId, Time>,
    complaints: BTreeMap<ClientId, (Term, Time)>,
}

impl Reach {
    pub fn hear_ask(&mut self, now: Time, client: ClientId) {
        self.asked_at.insert(client, now);
    }

    /// That projection does not hear the leader of `term`.
    pub fn hear_stranded(&mut self, now: Time, client: ClientId, term: Term) {
        self.complaints.insert(client, (term, now));
    }

    fn is_stranded(&self, now: Time, client: &ClientId, term: Term, life: Duration) -> bool {
        let complaint = self.complaints.get(client);
        complaint.is_some_and(|&(about, at)| about == term && now.since(at) < life)
    }

    pub fn stranded(&self, now: Time, term: Term) -> usize {
        self.complaints
            .keys()
            .filter(|client| self.is_stranded(now, client, term, COMPLAINT_LIFE))
            .count()
    }

    /// How many projections are in touch with this replica, which leads `term`.
    pub fn served(&self, now: Time, term: Term) -> usize {
        let asking = self.asked_at.iter().filter(|&(_, &at)| now.since(at) < ASK_LIFE);
        asking
            .filter(|(client, _)| !self.is_stranded(now, client, term, COMPLAINT_LIFE_AT_LEADER))
            .count()
    }
}
