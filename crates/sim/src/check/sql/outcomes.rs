//! What a client is told of its request's id must be what the log makes of it.

use daybook_format::Position;

use super::refusals::{is_modelled, is_transient};
use super::transcript::Sent;
use super::{Ledger, Request, TryId, Wait};
use crate::sql::step::Step;

impl Ledger {
    /// The client will not go on from the error that it has just heard.
    pub fn give_up(&mut self, attempt: TryId) {
        let Request { tries, written, has_failed, .. } = &mut self.requests[attempt.request];
        let transcript = &mut tries[attempt.number];
        let has_committed =
            matches!(transcript.ending(), Some(Sent { told: Some((Ok(_), _)), .. }));
        let told = transcript.sent.last().and_then(|last| last.told.clone());
        let Some((Err(code), _)) = told.filter(|_| !has_committed) else { return };
        transcript.is_refused = true;
        transcript.has_failed = is_modelled(&code);
        *has_failed |= transcript.has_failed && !transcript.is_in_savepoint();
        if let Some((position, by)) = *written {
            // `YD002` is no outcome, so it does not stop a stalled try that was still under way.
            let was_overtaken =
                code == "YD002" && transcript.sent.iter().all(|it| it.known.commit < position);
            let is_true =
                by != attempt.number && (is_transient(&code) && code != "YD004" || was_overtaken);
            assert!(is_true, "{attempt} got {code}, but try {by} had committed at {position}");
        }
        self.check_id_is_free(attempt);
        self.check_call_took_nothing(attempt);
    }

    /// The connection has ended with no answer. Without `BEGIN`, only the last byte of a request
    /// asks for the commit of its writes.
    pub fn hang_up(&mut self, attempt: TryId, is_amid_request: bool) {
        self.count(if is_amid_request { "sql-cut-off" } else { "sql-hung-up" });
        self.exposed_repeats.remove(&attempt.request);
        let transcript = self.transcript_mut(attempt);
        let is_implicit = !transcript
            .has(|it| !matches!(it, Step::SetLocal(..) | Step::Write(..) | Step::RaiseCharts(_)));
        transcript.is_cut_off = is_amid_request && is_implicit;
    }

    /// Its `ROLLBACK` has then been answered. That fails an id which the error had only reserved.
    pub fn hear_rollback(&mut self, attempt: TryId, wait: Wait) {
        let transcript = self.transcript(attempt);
        let Some(id) = transcript.id().filter(|_| transcript.has_failed) else { return };
        assert!(
            self.requests[attempt.request].outcomes.contains_key(id)
                || self.has_faults && self.troubles.may_have_stopped(wait),
            "{attempt} failed and rolled back, but its id has no outcome"
        );
    }

    /// Call for an entry that says what became of an id, or proves that locks held.
    pub(super) fn settle(&mut self, attempt: TryId, is_outcome: bool, position: Position) {
        let request = &mut self.requests[attempt.request];
        if is_outcome {
            request.tries[attempt.number].has_settled_id = true;
            request.has_failed |= request.tries[attempt.number].has_failed;
        } else {
            request.last_mark = position;
        }
        self.check_id_is_free(attempt);
    }

    /// An error that calls for a retry says that its try has left the id without an outcome.
    fn check_id_is_free(&self, attempt: TryId) {
        let transcript = self.transcript(attempt);
        if let Some(Sent { told: Some((Err(code), _)), .. }) = transcript.sent.last() {
            let says_free = transcript.is_refused && is_transient(code) && code != "YD004";
            let is_false = says_free && transcript.has_settled_id;
            assert!(!is_false, "{attempt} got {code}, but that try gave its id an outcome");
        }
    }
}
