//! The answers to one poll, and when they make a fresh commit point.
//!
//! It is Raft's read index, with the projection counting in the leader's place. Every answer was
//! made after the poll was sent, and so after its readers began. Take the leader of term `T`:
//!
//! 1. It reports only once its commit point holds all that has committed in terms up to `T`.
//! 2. A later term commits nothing until a quorum has voted in it. That quorum shares a replica with
//!    a majority that counts, and a confirmed incarnation never goes back to an earlier term. So if
//!    such a majority answered in `T`, no later term had committed anything when the poll was sent.
//!
//! A replica counts as it does for that leader: confirmed, under the incarnation that the leader's
//! log named last. One with an old disk may have forgotten its vote, and is unconfirmed. No clock
//! is involved, and it does not matter in which order the replicas answered.

use daybook_format::poll::{LeaderReport, Standing};
use daybook_format::probe::planted;
use daybook_format::{Incarnation, LogId, Term};

#[derive(Default)]
pub(super) struct Tally {
    /// A replica may answer twice, or from two processes.
    confirmed: Vec<(LogId, Term, Incarnation)>,
    /// That of the highest term.
    report: Option<(Term, LeaderReport)>,
}

impl Tally {
    /// Returns the leader's report once a majority of the `logs` replicas bears it out.
    pub fn add(&mut self, from: LogId, standing: Standing, logs: u8) -> Option<LeaderReport> {
        let Standing { leadership, confirmed, report } = standing;
        self.confirmed.extend(confirmed.map(|name| (from, leadership.term, name)));
        if report.is_some() && self.report.as_ref().is_none_or(|old| old.0 < leadership.term) {
            self.report = report.map(|report| (leadership.term, report));
        }
        let (term, report) = self.report.as_ref()?;
        let counts = |&id: &LogId| {
            let named = report.incarnations.get(id.index()).copied().flatten();
            self.confirmed.iter().any(|&(from, theirs, name)| {
                from == id
                    && Some(name) == named
                    && (theirs == *term || planted("poll-ignores-terms"))
            })
        };
        let counted = (0..logs).map(LogId).filter(counts).count();
        let is_borne_out = counted > usize::from(logs) / 2 || planted("stale-read-index");
        self.report.take_if(|_| is_borne_out).map(|(_, report)| report)
    }
}

#[cfg(test)]
mod tests {
    use daybook_format::Tip;
    use daybook_format::protocol::Leadership;

    use super::*;

    /// Each answer is a replica, its term, and its incarnation if confirmed. Replica 0 leads term 7,
    /// and names incarnation 1 of each. Returns how many answers it took.
    fn answers_needed(answers: &[(u8, u64, Option<u8>)]) -> Option<usize> {
        let name = |number: u8| Incarnation(number.into());
        let mut tally = Tally::default();
        let decides = |&(id, term, confirmed): &(u8, u64, Option<u8>)| {
            let report = (id == 0).then(|| LeaderReport {
                commit: Tip::ORIGIN,
                clock: None,
                incarnations: vec![Some(name(1)); 5],
                unchanged: Vec::new(),
            });
            let leadership = Leadership { term: Term(term), leader: None };
            let standing = Standing { leadership, confirmed: confirmed.map(name), report };
            tally.add(LogId(id), standing, 5).is_some()
        };
        answers.iter().position(decides).map(|index| index + 1)
    }

    #[test]
    fn it_takes_the_leader_and_a_majority_in_any_order() {
        let [leader, a, b, c] = [0, 1, 2, 3].map(|id| (id, 7, Some(1)));
        assert_eq!(answers_needed(&[leader, a, b, c]), Some(3));
        assert_eq!(answers_needed(&[a, b, c, leader]), Some(4));
    }

    #[test]
    fn only_the_named_incarnations_count_once_each_confirmed_and_in_the_leaders_term() {
        let (leader, follower) = ((0, 7, Some(1)), (1, 7, Some(1)));
        for third in [follower, (2, 8, Some(1)), (2, 7, None), (2, 7, Some(2)), (5, 7, Some(1))] {
            assert_eq!(answers_needed(&[leader, follower, third]), None, "{third:?}");
        }
    }
}
