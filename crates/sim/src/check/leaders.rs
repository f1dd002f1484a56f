//! A term has one leader, and a new leader holds everything that earlier terms committed.

use std::collections::BTreeMap;

use daybook_format::{Incarnation, LogId, Term, Tip};
use daybook_log::{Replica, Role, Status};

#[derive(Default)]
pub struct Leaders {
    elected: BTreeMap<Term, (LogId, Option<Incarnation>)>,
    /// The commit point, and the term in which it was reached.
    commit: (Tip, Term),
}

impl Leaders {
    pub fn observe(&mut self, id: LogId, replica: &Replica, status: &Status) {
        let ((commit, committed_in), term) = (self.commit, status.term);
        if status.commit > commit.position {
            self.commit = (replica.commit(), term);
        }
        if status.role != Role::Leader {
            return;
        }
        if let Some(other) = self.elected.insert(term, (id, status.incarnation)) {
            let same = other == (id, status.incarnation);
            assert!(same, "{} and {id} both lead term {}", other.0, term.0);
        } else if term > committed_in {
            let position = commit.position;
            // A leader that cannot read the place mends it from a peer.
            let holds = status.last >= position
                && replica.entries(position, position).ok().is_none_or(|at| at.after == commit);
            assert!(holds, "{id} was elected without committed entry {position}");
        }
    }
}
