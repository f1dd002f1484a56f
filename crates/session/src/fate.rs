//! What has become of a session's commit, kept until its client has been told.
//!
//! Every error but `40003` says that nothing was written, and a transient one that the request's id
//! is free. So each one is passed through the fate of the commits whose answer it replaces.

use daybook_format::Position;
use daybook_format::probe::planted;
use daybook_lock::Mutex;
use daybook_value::{SqlError, SqlState};

use crate::errors::is_transient;

/// Of several commits, the greatest speaks for all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fate {
    #[default]
    Unwritten,
    /// Its request id has an outcome all the same: its own error, or what an earlier try got.
    Ended,
    Committed(Position),
    InDoubt,
}

impl Fate {
    /// The error that may be given in place of this commit's answer.
    pub fn qualify(self, error: SqlError) -> SqlError {
        let code = SqlState::STATEMENT_COMPLETION_UNKNOWN;
        let message = match self {
            _ if error.code == code => return error,
            _ if planted("sql-error-hides-commit") => return error,
            Self::Unwritten => return error,
            // Only a transient error says that the id is free.
            Self::Ended if !is_transient(&error) => return error,
            Self::Ended => "the request has an outcome".into(),
            Self::Committed(at) => format!("the transaction committed at position {at}"),
            Self::InDoubt => "the transaction may or may not have committed".into(),
        };
        SqlError::new(code, format!("{message}, but its answer was cut short"))
            .with_detail(error.to_string())
            .with_hint("Send it again only under its request id.")
    }
}

/// How much of what a client is owed an error replaces.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Replaces {
    /// The result of the statement under way.
    Statement,
    /// The rest of the request, as when the connection ends.
    Request,
    /// That, and all output that has yet to leave.
    Output,
}

/// The fates that a client has not been told.
#[derive(Default)]
pub struct Untold(Mutex<Fates>);

#[derive(Default)]
struct Fates {
    statement: Fate,
    request: Fate,
    unsent: Fate,
}

impl Untold {
    pub fn note(&self, fate: Fate) {
        let Fates { statement, request, unsent } = &mut *self.0.lock();
        (*statement, *request, *unsent) = (fate, fate.max(*request), fate.max(*unsent));
    }

    /// Call once the client has been given this much, or it is sure to leave.
    pub fn tell(&self, part: Replaces) {
        let fates = &mut *self.0.lock();
        match part {
            Replaces::Statement => fates.statement = Fate::Unwritten,
            Replaces::Request => (fates.statement, fates.request) = Default::default(),
            Replaces::Output => fates.unsent = Fate::Unwritten,
        }
    }

    pub fn of(&self, part: Replaces) -> Fate {
        let fates = self.0.lock();
        match part {
            Replaces::Statement => fates.statement,
            Replaces::Request => fates.request,
            Replaces::Output => fates.request.max(fates.unsent),
        }
    }
}
