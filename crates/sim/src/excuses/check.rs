//! A term commits only with a confirmed majority, with every replica, or by an excuse that it has
//! recorded as the operator gave it.

use std::collections::{BTreeMap, BTreeSet};

use daybook_format::excuse::Excuse;
use daybook_format::{Entry, LogId, Position, Term};
use daybook_log::Status;

use crate::check::Checker;

#[derive(Default)]
pub struct Excuses {
    replicas: usize,
    /// Each that the operator has given, with its reason.
    pub given: Vec<(Excuse, String)>,
    /// How many entries have recorded one.
    pub recorded: u64,
    terms: BTreeMap<Term, Attendance>,
    /// As of the last step of any replica.
    commit: Position,
    entries_read: usize,
    /// Of the last of those.
    last_term: Term,
}

#[derive(Default)]
struct Attendance {
    present: BTreeSet<LogId>,
    confirmed: BTreeSet<LogId>,
    has_excuse: bool,
}

impl Excuses {
    pub fn new(logs: u8) -> Self {
        Self { replicas: logs.into(), ..Self::default() }
    }

    /// Reads the entries that have committed since it last did.
    fn read_log(&mut self, checker: &Checker) {
        for bytes in checker.log.entries_after(self.entries_read) {
            let entry = Entry::decode(bytes).expect("a committed entry decodes");
            (self.entries_read, self.last_term) = (self.entries_read + 1, entry.header.term);
            let Some(excuse) = Excuse::in_body(&entry.body).expect("an excuse decodes") else {
                continue;
            };
            let is_given = self.given.contains(&(excuse, entry.body.label.reason.to_owned()));
            assert!(is_given, "entry {} records an excuse that nobody gave", entry.header.position);
            self.terms.entry(entry.header.term).or_default().has_excuse = true;
            self.recorded += 1;
        }
    }

    /// Call once the checker has seen a replica's step.
    pub fn observe(&mut self, id: LogId, status: &Status, checker: &mut Checker) {
        let has_committed = std::mem::replace(&mut self.commit, checker.commit()) < self.commit;
        let term = self.terms.entry(status.term).or_default();
        term.present.insert(id);
        let lacks_quorum =
            term.confirmed.len() <= self.replicas / 2 && term.present.len() < self.replicas;
        term.confirmed.extend(status.confirmed.then_some(id));
        if has_committed {
            self.read_log(checker);
            if lacks_quorum && status.leader == Some(id) && self.last_term == status.term {
                assert!(
                    self.terms[&status.term].has_excuse,
                    "{id} committed {} with no quorum, and no excuse in the log",
                    status.commit
                );
                *checker.outcomes.entry("commit-by-excuse").or_default() += 1;
            }
        }
    }
}
