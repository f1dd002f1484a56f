//! A term commits only with a confirmed majority, with every replica, or by an excuse that it has
//! recorded as the operator gave it.

use std::collections::{BTreeMap, BTreeSet};

use daybook_format::excuse::Excuse;
use daybook_format::{Entry, LogId, Term};
use daybook_log::Status;

#[derive(Default)]
pub struct Excuses {
    replicas: usize,
    /// Each that the operator has given, with its reason.
    pub given: Vec<(Excuse, String)>,
    /// How many entries have recorded one.
    pub recorded: u64,
    terms: BTreeMap<Term, Attendance>,
}

#[derive(Default)]
struct Attendance {
    present: BTreeSet<LogId>,
    confirmed: BTreeSet<LogId>,
    has_excuse: bool,
}

impl Excuses {
    pub(super) fn new(logs: u8) -> Self {
        Self { replicas: logs.into(), ..Self::default() }
    }

    pub(super) fn committed(&mut self, entry: &Entry<'_>) {
        let Some(excuse) = Excuse::in_body(&entry.body).expect("an excuse decodes") else { return };
        let is_given = self.given.contains(&(excuse, entry.body.label.reason.to_owned()));
        assert!(is_given, "entry {} records an excuse that nobody gave", entry.header.position);
        self.terms.entry(entry.header.term).or_default().has_excuse = true;
        self.recorded += 1;
    }

    /// Returns whether this step was the first to commit an entry, and did so by an excuse.
    /// `committed_term` is that of the last entry, if this step was the first to commit any.
    pub(super) fn observe(
        &mut self,
        id: LogId,
        status: &Status,
        committed_term: Option<Term>,
    ) -> bool {
        let term = self.terms.entry(status.term).or_default();
        term.present.insert(id);
        let needs_excuse = committed_term == Some(status.term)
            && status.leader == Some(id)
            && term.confirmed.len() <= self.replicas / 2
            && term.present.len() < self.replicas;
        assert!(
            !needs_excuse || term.has_excuse,
            "{id} committed {} with no quorum, and no excuse in the log",
            status.commit
        );
        term.confirmed.extend(status.confirmed.then_some(id));
        needs_excuse
    }
}
