//! The request id and the reason are each for one transaction.
//!
//! Whoever sends several under one of them would lose it silently from the second on, and a repeat
//! would save those again. So the writes that follow are refused, until the client says otherwise.

use std::sync::Arc;

use daybook_value::{Result, SqlError, SqlState};

use super::known::{PERSON, REASON, REQUEST_ID};
use super::stamp::left_behind;
use super::{Scopes, Settings};

/// Which writes are refused for want of an id, or of a reason. Setting or resetting it ends that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Spent {
    #[default]
    No,
    /// A local one was refused, and the rest of its batch may be on its way. `BEGIN` ends this too.
    UntilBlock,
    /// A local id has been used outside `BEGIN`.
    OutsideBlocks,
    Everywhere,
    /// A pooler has parted the client from the connection that had it.
    LeftBehind,
}

/// What a transaction has done with the `daybook.*` settings. Nothing rolls this back.
#[derive(Default, PartialEq, Eq)]
pub struct Usage {
    has_plain_id: bool,
    has_plain_reason: bool,
    has_local_id: bool,
    has_local_label: bool,
    /// A local reason or person came in a message of its own, as in a driver's batch.
    has_batched_label: bool,
    /// Whether the id, the reason and the person have each been given a local value.
    locals: [bool; 3],
    has_refused_locals: bool,
    /// As of the last change of a setting.
    has_id: bool,
    /// It has made another one local since its last query or write.
    has_unused_local: bool,
    has_begun_block: bool,
    has_written: bool,
    has_failed: bool,
}

impl Usage {
    /// Call when a setting has been changed, which has left these.
    pub fn note_set(&mut self, name: &str, is_local: bool, is_in_script: bool, now: &Settings) {
        let name = name.to_ascii_lowercase();
        let attributes = name == PERSON || name == REASON && !now.reason.is_empty();
        self.has_batched_label |= attributes && is_local && !is_in_script;
        for (is_set, label) in self.locals.iter_mut().zip([REQUEST_ID, REASON, PERSON]) {
            *is_set |= is_local && name == label;
        }
        self.has_id = !now.request_id.is_empty();
        match (&*name, is_local) {
            (REQUEST_ID, false) => self.has_plain_id = !now.request_id.is_empty(),
            (REASON, false) => self.has_plain_reason = !now.reason.is_empty(),
            (REQUEST_ID | REASON, true) => {
                self.has_local_id |= name == REQUEST_ID && !now.request_id.is_empty();
                self.has_local_label = now.has_label();
            }
            (_, true) => self.has_unused_local |= Settings::is_daybooks(&name),
            (_, false) => {}
        }
    }

    pub fn note_reset_all(&mut self) {
        (self.has_plain_id, self.has_plain_reason) = (false, false);
    }

    pub fn note_block(&mut self) {
        self.has_begun_block = true;
    }

    /// Call before a query or a write runs.
    pub fn note_statement(&mut self, is_write: bool) {
        self.has_unused_local = false;
        self.has_written |= is_write;
    }

    pub fn note_error(&mut self) {
        self.has_failed = true;
    }

    /// Call before the transaction ends without an error. With autocommit on, a client would
    /// otherwise go on to write without its id, or to read another position than it has named.
    pub fn check_locals_were_used(&mut self) -> Result<()> {
        let message = match () {
            () if self.has_begun_block => return Ok(()),
            () if self.has_unused_local || self.has_local_label && !self.has_written => {
                "a local daybook setting outside BEGIN would end before anything used it"
            }
            // Nothing shows whether the driver has cut its batch here. An id would stop the rest.
            () if self.has_batched_label && !(self.has_written && self.has_id) => {
                "a local daybook.reason or daybook.person outside BEGIN may not cover the whole batch"
            }
            () => return Ok(()),
        };
        self.has_refused_locals = true;
        // This error is no use of the id.
        self.has_local_id &= self.has_written;
        Err(SqlError::new(SqlState::NO_ACTIVE_SQL_TRANSACTION, message)
            .with_hint("Turn autocommit off, or send BEGIN first."))
    }
}

impl Settings {
    pub fn has_label(&self) -> bool {
        !self.request_id.is_empty() || !self.reason.is_empty()
    }

    /// Of the id, the reason and the person.
    fn spent(&self) -> [Spent; 3] {
        [self.spent_id, self.spent_reason, self.spent_person]
    }

    pub(super) fn spent_mut(&mut self) -> [&mut Spent; 3] {
        [&mut self.spent_id, &mut self.spent_reason, &mut self.spent_person]
    }

    /// Call before a query or a write.
    pub fn check_person_is_known(&self) -> Result<()> {
        if self.spent_person == Spent::LeftBehind { Err(left_behind(PERSON)) } else { Ok(()) }
    }

    /// Call before a write.
    pub fn check_label_is_not_spent(&self, is_in_block: bool) -> Result<()> {
        let least = if is_in_block { Spent::Everywhere } else { Spent::UntilBlock };
        let mut labels = [REQUEST_ID, REASON, PERSON].into_iter().zip(self.spent());
        let Some((name, spent)) = labels.find(|(_, spent)| *spent >= least) else { return Ok(()) };
        let why = match spent {
            Spent::LeftBehind => return Err(left_behind(name)),
            Spent::UntilBlock => "a local one was refused before it",
            _ => "an earlier transaction has used that up",
        };
        let message = format!("this write has no {name}: {why}");
        Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message).with_hint(format!(
            "Put writes that belong together inside BEGIN. Otherwise set it again before each \
             transaction, or send RESET {name} to write without one."
        )))
    }
}

impl Scopes {
    /// Call before a write.
    pub fn note_write(&mut self) {
        self.nesting.has_used_reason |= !self.current.reason.is_empty();
    }

    /// An entry has one person and one reason, which must be those that its writes were made under.
    /// `ROLLBACK TO` can bring back others only by undoing those writes.
    pub fn check_attribution_is_kept(&self, before: &Settings) -> Result<()> {
        let (name, hint) = if self.current.person != before.person {
            (PERSON, "Set it before the first write. Commit each person's writes separately.")
        } else if self.nesting.has_used_reason && self.current.reason != before.reason {
            (REASON, "A transaction has one reason. Commit before you change or reset it.")
        } else {
            return Ok(());
        };
        let message = format!("{name} cannot change between a write and its commit");
        Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message).with_hint(hint))
    }

    /// Call after a transaction has ended. One that has written or failed uses up both.
    pub fn spend_label(&mut self, usage: &Usage) {
        let (from, to, which) = match usage.has_refused_locals {
            true => (Spent::No, Spent::UntilBlock, usage.locals),
            false => (Spent::UntilBlock, Spent::No, [usage.has_begun_block; 3]),
        };
        for place in (0..3).filter(|&place| which[place]) {
            if self.current.spent()[place] == from {
                *Arc::make_mut(&mut self.current).spent_mut()[place] = to;
            }
        }
        if !usage.has_written && !usage.has_failed {
            return;
        }
        let was = &self.current;
        let id = match usage.has_plain_id || !was.request_id.is_empty() {
            true => Spent::Everywhere,
            false if usage.has_local_id && !usage.has_begun_block => {
                was.spent_id.max(Spent::OutsideBlocks)
            }
            false => was.spent_id,
        };
        let has_reason = usage.has_plain_reason || !was.reason.is_empty();
        let reason = if has_reason { Spent::Everywhere } else { was.spent_reason };
        if was.has_label() || (id, reason) != (was.spent_id, was.spent_reason) {
            let settings = Arc::make_mut(&mut self.current);
            (settings.request_id, settings.reason) = Default::default();
            (settings.spent_id, settings.spent_reason) = (id, reason);
        }
    }

    /// The current settings without a request id or a reason, for RESET to return to.
    pub fn baseline(&self) -> Arc<Settings> {
        let mut baseline = Arc::clone(&self.current);
        if baseline.has_label() {
            let settings = Arc::make_mut(&mut baseline);
            (settings.request_id, settings.reason) = Default::default();
        }
        baseline
    }
}
