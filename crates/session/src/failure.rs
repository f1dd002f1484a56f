//! The one function that chooses the error which a client is given: [`Case::verdict`].
//!
//! Every error but `40003` says that nothing was written, and a transient one also says that the
//! request's id is free. So the cause of a failure may be shown as it is only if that is true.

use daybook_format::Position;
use daybook_format::probe::planted;
use daybook_value::{SqlError, SqlState};

/// What an error is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// The statement and the data. Another try would get it too.
    Statement,
    /// A privilege that the role lacks, and may have had at an earlier try.
    Denied,
    /// A position below the horizon, which may have been retained at an earlier try.
    Expired,
    /// A limit of the server. It is never an outcome, though another try is likely to meet it too.
    Limit,
    /// This try, such as a cancel or a wait that ran out.
    Try,
    /// The whole transaction, so that no savepoint undoes it.
    Transaction,
    /// A commit whose answer is not known. This is `40003` itself.
    Doubt,
}

impl Failure {
    pub fn of(error: &SqlError) -> Self {
        match error.code {
            SqlState::STATEMENT_COMPLETION_UNKNOWN => Self::Doubt,
            SqlState::REQUEST_CLOSED => Self::Transaction,
            SqlState::INSUFFICIENT_PRIVILEGE => Self::Denied,
            SqlState::BEFORE_HORIZON => Self::Expired,
            SqlState::LOCK_NOT_AVAILABLE => Self::Try,
            code => match &code.as_str()[..2] {
                "40" => Self::Transaction,
                "54" => Self::Limit,
                "08" | "53" | "57" | "58" | "XX" | "YD" => Self::Try,
                _ => Self::Statement,
            },
        }
    }

    /// Whether it is never a transaction's outcome, and so is not confirmed, compared or recorded.
    pub fn is_transient(self) -> bool {
        !matches!(self, Self::Statement | Self::Denied)
    }

    pub fn ends_transaction(self) -> bool {
        matches!(self, Self::Transaction | Self::Doubt)
    }

    /// Whether it can stop a repeat half way through answers that its first try was given.
    pub fn may_stop_repeat(self) -> bool {
        matches!(self, Self::Denied | Self::Expired)
    }
}

/// What has become of a commit. Of several commits, the greatest speaks for all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum CommitStatus {
    #[default]
    Unwritten,
    /// Nothing was written, but the request's id has an error as its outcome.
    Ended,
    Committed(Position),
    InDoubt,
}

/// The place among a client's replies that an error takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Place {
    /// That of the statement whose outcome it is.
    Outcome,
    /// The same, in a repeat whose first try was given this very transient error there.
    Stored,
    /// That of a message or a statement which is no step of the transaction, or of nothing at all.
    #[default]
    Aside,
    /// That of an earlier statement's result, which was still held.
    Held,
}

/// All that the choice depends on, besides the [`Failure`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Case {
    pub place: Place,
    /// That of the session's own commits whose answers the error replaces.
    pub commit: CommitStatus,
    /// That of the request's id: `Ended` once this try has given it an outcome, or repeats one.
    pub request: CommitStatus,
    /// What an earlier try of the request came to.
    pub first_try: CommitStatus,
    /// The open transaction cannot go on, though the cause alone would say that it can.
    pub is_lost: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    /// The cause, as it is.
    Cause,
    /// `40001`: the transaction is lost, and may succeed if it is run again.
    RunAgain,
    /// `40000`: it is lost, and would be likely to fail again.
    RolledBack,
    /// `40003`, since the cause would hide this.
    CutShort(CommitStatus),
}

impl Case {
    /// For an error that replaces only the answers of commits with this status.
    pub fn after(commit: CommitStatus) -> Self {
        Self { commit, ..Self::default() }
    }

    fn verdict(self, failure: Failure) -> Verdict {
        let hidden = match self.place {
            _ if planted("sql-error-hides-commit") => CommitStatus::Unwritten,
            // The repeat must go on from it as its first try did.
            Place::Stored => self.commit,
            Place::Outcome => self.commit.max(self.request),
            Place::Aside if !failure.may_stop_repeat() => self.commit.max(self.request),
            Place::Aside | Place::Held => self.commit.max(self.request).max(self.first_try),
        };
        let says_id_is_free = failure.is_transient() || self.is_lost;
        match (hidden, failure) {
            (_, Failure::Doubt) => Verdict::Cause,
            (CommitStatus::Committed(_) | CommitStatus::InDoubt, _) => Verdict::CutShort(hidden),
            (CommitStatus::Ended, _) if says_id_is_free => Verdict::CutShort(hidden),
            _ if !self.is_lost => Verdict::Cause,
            (_, Failure::Transaction) => Verdict::Cause,
            (_, Failure::Try | Failure::Expired) => Verdict::RunAgain,
            (_, Failure::Statement | Failure::Denied | Failure::Limit) => Verdict::RolledBack,
        }
    }

    /// The error that the client is given for this cause.
    pub fn error(self, cause: SqlError) -> SqlError {
        self.error_as(Failure::of(&cause), cause)
    }

    /// The same, for a cause whose code does not say what it is about.
    pub fn error_as(self, failure: Failure, cause: SqlError) -> SqlError {
        let lost = "the transaction cannot go on: an error kept its COMMIT, or a command about a \
                    savepoint, from taking effect";
        let (code, message, hint) = match self.verdict(failure) {
            Verdict::Cause => return cause,
            Verdict::RunAgain => (
                SqlState::SERIALIZATION_FAILURE,
                lost.into(),
                "Nothing was written. Run the transaction again.",
            ),
            Verdict::RolledBack => {
                (SqlState::TRANSACTION_ROLLBACK, lost.into(), "Nothing was written.")
            }
            Verdict::CutShort(hidden) => {
                let truth = match hidden {
                    CommitStatus::Committed(at) => {
                        &format!("the transaction committed at position {at}")
                    }
                    CommitStatus::InDoubt => "the transaction may or may not have committed",
                    _ => "the request has an outcome",
                };
                (
                    SqlState::STATEMENT_COMPLETION_UNKNOWN,
                    format!("{truth}, but its answer was cut short"),
                    "Send it again only under its request id.",
                )
            }
        };
        SqlError::new(code, message).with_detail(cause.to_string()).with_hint(hint)
    }
}

#[cfg(test)]
mod tests;
