//! The request id and the reason are for one write, which uses them up however it ends.

use daybook_value::{SqlError, SqlState};

use super::{Session, TransactionStatus};
use crate::statement::Action;
use crate::syntax::{self, Command};
use crate::{Call, Statement};

/// The writes that an error keeps from running. They use up the label too.
#[derive(Default)]
pub(super) struct Skipped {
    /// How many of the script's have yet to run.
    ahead: usize,
    /// The last error is one that a driver may answer by sending its statements again, unasked.
    may_come_again: bool,
}

impl Session {
    pub(super) fn note_script(&mut self, calls: &[Call]) {
        self.is_in_script = calls.len() > 1;
        self.skipped.ahead = calls.iter().filter(|call| self.names_write(&call.statement)).count();
    }

    /// Call before each call runs.
    pub(super) fn note_try_of(&mut self, call: &Call) {
        if self.names_write(&call.statement) {
            self.has_tried_to_write = true;
            self.skipped.ahead = self.skipped.ahead.saturating_sub(1);
        }
    }

    /// Call at each error, before its transaction ends.
    pub(super) fn skip_rest(&mut self, error: &SqlError) {
        let may_come_again =
            crate::is_stale(error) || error.code == SqlState::INVALID_SQL_STATEMENT_NAME;
        self.has_tried_to_write |= self.skipped.ahead > 0 && !may_come_again;
        self.skipped = Skipped { ahead: 0, may_come_again };
    }

    /// Call when text is not prepared, because of an earlier error in its request.
    pub fn note_skipped_text(&mut self, sql: &str) {
        self.note_skipped(|session| session.may_write(sql));
    }

    /// The same, when a statement of this name is not bound.
    pub fn note_skipped_use(&mut self, name: &str) {
        // The unnamed one may be left from earlier, in place of one whose text was skipped.
        self.note_skipped(|session| {
            !name.is_empty()
                && session.statements.get(name).is_some_and(|it| session.names_write(it))
        });
    }

    fn note_skipped(&mut self, is_write: impl FnOnce(&Self) -> bool) {
        if self.skipped.may_come_again || !is_write(self) {
            return;
        }
        match self.status {
            TransactionStatus::Idle => self.scopes.clear_label(),
            _ => self.has_tried_to_write = true,
        }
    }

    /// Call when a statement fails before it can run, as at Bind.
    pub fn note_failure_of(&mut self, statement: &Statement) {
        self.has_tried_to_write |= self.names_write(statement);
        if let (Action::Planned(source), Err(error)) =
            (&statement.0.action, &statement.0.description)
        {
            self.note_unprepared(&source.sql, error);
        }
    }

    pub(super) fn names_write(&self, statement: &Statement) -> bool {
        match &statement.0.action {
            Action::Planned(source) => source.is_write,
            Action::Load { .. } | Action::Command(Command::CopyFrom(_)) => true,
            Action::Command(Command::Execute { name, .. }) => {
                let action = self.statements.get(name.as_str()).map(|named| &named.0.action);
                matches!(action, Some(Action::Planned(source)) if source.is_write)
            }
            Action::Command(_) => false,
        }
    }

    /// For a script that could not be read or bound. It errs toward yes.
    pub(super) fn may_write(&self, script: &str) -> bool {
        let starts_with = |sql: &str, verb: &str| {
            sql.get(..verb.len()).is_some_and(|it| it.eq_ignore_ascii_case(verb))
        };
        syntax::split(script).any(|sql| match Command::parse(sql) {
            Ok(Some(command)) => {
                self.names_write(&Statement::new(Action::Command(command), Vec::new(), Ok(None)))
            }
            Ok(None) => !syntax::starts_as_query(sql),
            Err(_) => starts_with(sql, "copy") || starts_with(sql, "execute"),
        })
    }
}
