//! What the client has been told, and the parameters that it has yet to be told.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::{Session, TransactionStatus};
use crate::failure::CommitStatus;
use crate::position::Reported;
use crate::settings::{POSITION, STAMP};
use crate::transaction::Work;
use crate::{Replaces, RowStream, TrueAt};

impl Session {
    /// Call when the client is told that it may send its next request.
    pub fn rest(&mut self) {
        (self.is_changing_hands, self.guest.is_asyncpgs_copy) = (false, false);
        if self.status() == TransactionStatus::Idle {
            self.guest.end_turn();
        }
        self.handover = None;
        self.release_unused_memory();
        self.untold.tell_request(self.status() != TransactionStatus::Idle);
        self.caller().activity.lock().rest(self.status(), &self.scopes.current);
    }

    /// Call when the last statement's result is in the output. [`Session::execute`] does so too.
    pub fn note_statement_told(&self) {
        self.untold.tell_statement();
        let is_owed = &self.caller().is_owed_outcome;
        if self.work.is_none() && is_owed.load(Relaxed) {
            is_owed.store(self.untold.of(Replaces::Output) != CommitStatus::Unwritten, Relaxed);
        }
    }

    /// Call when all output is sure to leave.
    pub fn note_output_cleared(&self) {
        self.untold.tell_output();
    }

    /// Gives `report` each parameter that has changed since the last call.
    pub fn report_parameters(&mut self, mut report: impl FnMut(&str, &str)) {
        let current = &self.scopes.current;
        if !self.reported.as_ref().is_some_and(|reported| Arc::ptr_eq(reported, current)) {
            for (name, value) in current.reported(self.reported.as_deref()) {
                match name {
                    "search_path" => {
                        self.path_to_report(value).iter().for_each(|it| report(name, it))
                    }
                    _ => report(name, value),
                }
            }
            self.reported = Some(Arc::clone(current));
        }
        // A connection changes hands only between transactions.
        if self.status() == TransactionStatus::Idle
            && let Some(stamp) = self.guest.take_report(self.settings().stamp(&self.baseline))
        {
            report(STAMP, &stamp);
        }
        match self.positions.take_unreported() {
            Some(Reported::At(at)) => report(POSITION, itoa::Buffer::new().format(at.get())),
            Some(nowhere) => report(POSITION, &nowhere.to_string()),
            None => {}
        }
    }

    /// Call when output has been dropped, since reports may have gone with it.
    pub fn forget_reports(&mut self) {
        (self.reported, self.guest.reported) = (None, None);
        self.positions.report_again();
    }

    /// Call when a held result has been sent with this position.
    pub fn note_reported(&mut self, position: Reported) {
        self.positions.note_reported(position);
    }

    /// Call before any of these rows leave.
    pub fn note_rows(&mut self, rows: &RowStream) {
        self.note_position(rows.at);
    }

    pub(super) fn take_position(&mut self) {
        if let Some((at, statement)) = self.work.as_mut().and_then(Work::take_position) {
            self.positions.note(at, statement.unwrap_or(self.jobs));
        }
    }

    /// For a result that comes after all that are held.
    pub(super) fn note_position(&mut self, at: Option<TrueAt>) {
        self.jobs += 1;
        at.into_iter().for_each(|at| self.positions.note(at, self.jobs));
    }
}
