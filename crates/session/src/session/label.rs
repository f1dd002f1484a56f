//! The request id and the reason are for one write, which uses them up however it ends.

use super::Session;
use crate::Statement;
use crate::statement::Action;
use crate::syntax::{self, Command};

impl Session {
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
