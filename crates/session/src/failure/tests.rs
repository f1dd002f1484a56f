//! Every input of the choice, against what each error tells a client.

use super::CommitStatus::{Committed, Ended, InDoubt, Unwritten};
use super::*;

/// One for each kind of failure.
const CAUSES: [(Failure, SqlState); 7] = [
    (Failure::Statement, SqlState::UNIQUE_VIOLATION),
    (Failure::Denied, SqlState::INSUFFICIENT_PRIVILEGE),
    (Failure::Expired, SqlState::BEFORE_HORIZON),
    (Failure::Limit, SqlState::PROGRAM_LIMIT_EXCEEDED),
    (Failure::Try, SqlState::WAIT_LIMIT),
    (Failure::Transaction, SqlState::SERIALIZATION_FAILURE),
    (Failure::Doubt, SqlState::STATEMENT_COMPLETION_UNKNOWN),
];

fn all_cases() -> Vec<Case> {
    let (statuses, mut all) =
        ([Unwritten, Ended, Committed(Position::new(7)), InDoubt], Vec::new());
    for place in [Place::Outcome, Place::Stored, Place::Aside, Place::Held] {
        for commit in statuses {
            for request in statuses {
                for first_try in statuses {
                    let case = |is_lost| Case { place, commit, request, first_try, is_lost };
                    all.extend([false, true].map(case));
                }
            }
        }
    }
    all
}

#[test]
fn no_error_says_anything_false_and_none_is_replaced_without_need() {
    let cases = all_cases();
    assert_eq!(cases.len() * CAUSES.len(), 3584);
    for (case, (failure, code)) in cases.iter().flat_map(|&case| CAUSES.map(|it| (case, it))) {
        let cause = SqlError::new(code, "the cause");
        assert_eq!(Failure::of(&cause), failure);
        let error = case.error(cause.clone());
        let (told, context) = (Failure::of(&error), format!("{failure:?} in {case:?}: {error}"));

        // The statuses that the client would learn from the answer which the error replaces.
        let is_own = matches!(case.place, Place::Outcome | Place::Stored);
        let stops_repeat = !is_own && matches!(failure, Failure::Denied | Failure::Expired);
        let replaced = [
            Some(case.commit),
            (case.place != Place::Stored).then_some(case.request),
            (case.place == Place::Held || stops_repeat).then_some(case.first_try),
        ];
        let has = |test: fn(CommitStatus) -> bool| replaced.into_iter().flatten().any(test);
        let may_have_written = has(|it| matches!(it, Committed(_) | InDoubt));
        let has_outcome = has(|it| it == Ended);

        if may_have_written {
            assert_eq!(told, Failure::Doubt, "only 40003 replaces a committed answer: {context}");
        }
        if has_outcome {
            assert!(
                told == Failure::Doubt || !told.is_transient(),
                "the id is not free: {context}"
            );
        }
        if case.is_lost {
            assert!(told.ends_transaction(), "the transaction is lost: {context}");
        }
        if !may_have_written && !has_outcome {
            assert_eq!(told == Failure::Doubt, failure == Failure::Doubt, "{context}");
        }
        let stands = !case.is_lost || failure.ends_transaction();
        if !may_have_written && stands && !(has_outcome && failure.is_transient()) {
            assert_eq!(error, cause, "{context}");
        }
        if error != cause {
            assert_eq!(error.detail, Some(cause.to_string()), "{context}");
            let may_pass = matches!(failure, Failure::Try | Failure::Expired);
            let invites_retry = error.code == SqlState::SERIALIZATION_FAILURE;
            assert_eq!(invites_retry, may_pass && told != Failure::Doubt, "{context}");
            let is_certain = may_have_written && !has(|it| it == InDoubt);
            assert_eq!(error.message.contains("committed at position 7"), is_certain, "{context}");
        }
        assert_eq!(case.error(error.clone()).code, error.code, "a choice is final: {context}");
    }
}
