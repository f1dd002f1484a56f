//! Every error has a cause.

use daybook_format::Position;

use super::transcript::Transcript;
use super::{Exchange, Ledger};
use crate::sql::step::{Query, Step, When};

/// Whether the tables alone decide that a statement gets it.
pub fn is_modelled(code: &str) -> bool {
    code.starts_with("23")
}

/// Whether the same request may succeed if it is sent again.
pub fn is_transient(code: &str) -> bool {
    ["40", "53", "57", "58", "XX001", "YD003", "YD004"].iter().any(|it| code.starts_with(it))
}

/// The oldest position that a statement names.
pub fn oldest_named(step: &Step) -> Option<Position> {
    match *step {
        Step::Select(_, query, When::AsOf(position)) => query.start().or(Some(position)),
        Step::Select(_, query, _) => query.start(),
        _ => None,
    }
}

impl Ledger {
    /// `step` is the statement that got the error.
    pub(super) fn has_cause(&self, code: &str, step: &Step, exchange: &Exchange<'_>) -> bool {
        let transcript = self.transcript(exchange.attempt);
        match code {
            // The replay judges these.
            "23505" | "23514" | "42501" => true,
            "57014" => exchange.was_canceled,
            "40001" => self.has_faults || exchange.was_canceled || may_conflict(transcript),
            "40003" => {
                let may_be_withheld =
                    !transcript.is_first && self.has_revoked_since(transcript.began.access);
                self.has_faults
                    || may_be_withheld
                    || exchange.was_canceled && transcript.has(Step::writes)
            }
            "YD002" => {
                let named = transcript.sent.iter().filter_map(|sent| oldest_named(&sent.step));
                named.chain([transcript.began.commit]).any(|position| position < self.horizon)
            }
            "YD004" => !transcript.is_first,
            "55000" => {
                matches!(*step, Step::Select(_, Query::Diff(from, to), _) if self.has_new_columns(from, to))
            }
            "YD003" | "57P03" | "58030" | "XX001" => self.has_faults,
            _ => false,
        }
    }

    fn has_revoked_since(&self, position: Position) -> bool {
        let mut states = self.timeline.span(position, self.known.commit).iter();
        states.any(|(_, tables)| (0..2).any(|id| !tables.with_id(id).clerk_may_read))
    }

    fn has_new_columns(&self, from: Position, to: Position) -> bool {
        let columns = |at| [0, 1].map(|id| self.timeline.at(at).with_id(id).defaults());
        columns(from) != columns(to)
    }
}

/// A reader never conflicts, and nor does a writer that has been shown nothing.
fn may_conflict(transcript: &Transcript) -> bool {
    let shows_early =
        |step: &Step| matches!(step, Step::Declare { .. } | Step::CopyOut(_) | Step::Select(..));
    transcript.has(|step| step.writes() || step.locks())
        && (transcript.messages > 1 || transcript.has(shows_early))
}
