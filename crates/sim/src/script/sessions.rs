//! Commands that send SQL.

use super::{Command, Story};
use crate::sql::ScriptedLine;
use crate::sql::step::Role;

impl Story<'_> {
    /// Returns whether the command is one of these.
    pub(super) fn run_session(&mut self, command: &Command<'_>) -> bool {
        match command.name {
            "session" => self.open_session(command),
            "sql" => {
                let line = self.sessions.get_mut(command.target()).expect("it names a session");
                line.send(self.world, command.required(Command::TEXT));
                if command.text("answer") != Some("later") {
                    self.print_answer(command.target());
                }
            }
            "answer" => self.print_answer(command.target()),
            _ => return false,
        }
        true
    }

    fn open_session(&mut self, command: &Command<'_>) {
        let role = if command.text("role") == Some("clerk") { Role::Clerk } else { Role::Admin };
        let limit = command.duration("wait").unwrap_or(self.world.profile.wait_limit);
        let line =
            ScriptedLine::open(self.world, self.projection(command.required("on")), role, limit);
        self.sessions.insert(command.target().into(), line);
    }

    /// One line has each statement's rows or tag, and then any error's code.
    fn print_answer(&mut self, session: &str) {
        let line = self.sessions.get_mut(session).expect("it names a session");
        let Some(response) = line.hear(self.world) else { return self.print("disconnected") };
        let answers = response.answers.iter().map(|rows| rows.join(", ").replace('\t', " "));
        let error = response.error.map(|error| format!("error {}", error.code));
        self.print(Vec::from_iter(answers.chain(error)).join("; "));
    }
}
