//! Which projections reach this replica, which of them cannot reach the leader, and which other
//! replicas they reach.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_format::poll::Silences;
use daybook_format::probe::planted;
use daybook_format::{LogId, Position, Term, Time};

use crate::ClientId;

/// A projection asks every 100 ms, and complains every 30 ms.
const ASK_LIFE: Duration = Duration::from_millis(150);
const COMPLAINT_LIFE: Duration = Duration::from_millis(300);
/// The same at the leader. It is under the least election timeout, so that a leader that only stood
/// still serves its projections again before it would give way.
const COMPLAINT_LIFE_AT_LEADER: Duration = Duration::from_millis(70);
/// How long a leader waits before it gives way for the sake of a few projections. It outlasts one
/// complaint, and one report of a replica that has since gone out of reach.
pub const WIDENING_PATIENCE: Duration = COMPLAINT_LIFE.saturating_add(Duration::from_millis(50));

#[derive(Debug, Default)]
pub struct Reach {
    asked_at: BTreeMap<ClientId, Time>,
    complaints: BTreeMap<ClientId, (Term, Time)>,
    /// The replicas that each last said that it reaches, and when.
    reports: BTreeMap<ClientId, (Vec<LogId>, Time)>,
    /// When each last asked or polled. Revocations rely on this being no earlier than it sent that.
    sought_at: BTreeMap<ClientId, Time>,
}

impl Reach {
    pub fn hear_ask(&mut self, now: Time, client: ClientId) {
        self.asked_at.insert(client, now);
        self.hear_poll(now, client);
    }

    pub fn hear_poll(&mut self, now: Time, client: ClientId) {
        self.sought_at.insert(client, now);
    }

    pub fn hear_report(&mut self, now: Time, client: ClientId, replicas: Vec<LogId>) {
        self.reports.insert(client, (replicas, now));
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

    /// The projections that have lately asked this replica for a commit point.
    pub fn asking(&self, now: Time) -> impl Iterator<Item = &ClientId> {
        let recent = self.asked_at.iter().filter(move |&(_, &at)| now.since(at) < COMPLAINT_LIFE);
        recent.map(|it| it.0).filter(|client| client.projection().is_some())
    }

    /// Whether every projection that this replica serves, as leader of `term`, reaches `heir` too.
    /// One that has only just stopped complaining is a doubt, since the heir still counts it as a gain.
    pub fn all_served_reach(&self, now: Time, term: Term, heir: LogId) -> bool {
        let is_recent = |at: Time| now.since(at) < COMPLAINT_LIFE;
        let mut served = (self.asking(now))
            .filter(|client| !self.is_stranded(now, client, term, COMPLAINT_LIFE_AT_LEADER));
        served.all(|client| {
            let report = self.reports.get(client).filter(|(_, at)| is_recent(*at));
            report.is_some_and(|(replicas, _)| replicas.contains(&heir))
                && !self.is_stranded(now, client, term, COMPLAINT_LIFE)
        })
    }

    /// For a leader that was elected at `elected_at`, and has committed up to `commit`.
    pub fn silences(&self, now: Time, elected_at: Time, commit: Position) -> Silences {
        let elected_at = if planted("silence-outlasts-term") { Time(0) } else { elected_at };
        let in_term = self.sought_at.iter().filter(|&(_, &at)| at >= elected_at);
        let asked = in_term.filter_map(|(client, &at)| Some((client.projection()?, now.since(at))));
        Silences { commit, term: now.since(elected_at), asked: asked.collect() }
    }
}
