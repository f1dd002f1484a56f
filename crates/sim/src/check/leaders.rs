//! A term has one leader. It holds everything that earlier terms committed, and commits only by
//! an entry of its own.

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
    /// `committed_term` is that of the last entry, if this step was the first to commit any.
    pub fn observe(
        &mut self,
        id: LogId,
        replica: &Replica,
        status: &Status,
        committed_term: Option<Term>,
    ) {
        let ((commit, committed_in), term) = (self.commit, status.term);
        if status.commit > commit.position {
            self.commit = (replica.commit(), term);
        }
        if status.role != Role::Leader {
            return;
        }
        // A majority does not make an older entry safe: a rival from a term between can still win.
        let own = committed_term.is_none_or(|committed| committed == term);
        assert!(own, "{id} committed {} without an entry of its own term", status.commit);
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
