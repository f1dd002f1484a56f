//! What has become of a session's commits, kept until its client has been told.

use daybook_lock::Mutex;

use crate::failure::CommitStatus;

/// How much of what a client is owed an error replaces.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Replaces {
    /// The result of the statement under way.
    Statement,
    /// The rest of the request, as when the connection ends.
    Request,
    /// The end of a request that has been answered, though that answer has yet to leave.
    LastRequest,
    /// The rest of the request, and all output that has yet to leave.
    Output,
}

#[derive(Default)]
pub struct Untold(Mutex<Statuses>);

#[derive(Default)]
struct Statuses {
    statement: CommitStatus,
    request: CommitStatus,
    last_request: CommitStatus,
    unsent: CommitStatus,
}

impl Untold {
    pub fn note(&self, status: CommitStatus) {
        let Statuses { statement, request, unsent, .. } = &mut *self.0.lock();
        (*statement, *request, *unsent) = (status, status.max(*request), status.max(*unsent));
    }

    /// Call once the statement's result is in the output.
    pub fn tell_statement(&self) {
        self.0.lock().statement = CommitStatus::Unwritten;
    }

    /// Call once the request's end is. If that leaves a transaction open, an error in place of its
    /// last result speaks only of that transaction.
    pub fn tell_request(&self, is_in_block: bool) {
        let Statuses { statement, request, last_request, .. } = &mut *self.0.lock();
        *last_request = if is_in_block { CommitStatus::Unwritten } else { *request };
        (*statement, *request) = Default::default();
    }

    /// Call once all output is sure to leave.
    pub fn tell_output(&self) {
        self.0.lock().unsent = CommitStatus::Unwritten;
    }

    pub fn of(&self, part: Replaces) -> CommitStatus {
        let statuses = self.0.lock();
        match part {
            Replaces::Statement => statuses.statement,
            Replaces::Request => statuses.request,
            Replaces::LastRequest => statuses.last_request,
            Replaces::Output => statuses.request.max(statuses.unsent),
        }
    }
}
