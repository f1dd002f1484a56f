//! What savepoints mean for the session: its settings, its mode, and its cursors and portals.
//! The transaction undoes the writes.

use daybook_format::Position;
use daybook_value::{Result, SqlState};

use super::{Session, Standing, State, TransactionStatus};
use crate::errors::needs_block;
use crate::statement::Action;
use crate::syntax::{self, Command};
use crate::{Call, Reply, Statement};

impl Session {
    /// The commands about savepoints that a script starts with. Drivers put them before each
    /// statement and rely on them after its error, so they run even if the rest cannot be parsed.
    pub(super) fn leading_savepoints(&self, script: &str) -> Vec<Call> {
        let is_open = self.status() == TransactionStatus::Open;
        let call = |sql| {
            let command = Command::parse(sql).ok()??;
            command.savepoint_verb().filter(|_| is_open)?;
            Some(Call::new(
                Statement::new(Action::Command(command), Vec::new(), Ok(None)),
                Vec::new(),
            ))
        };
        syntax::split(script).map_while(call).collect()
    }

    pub(super) async fn savepoint(&mut self, command: &Command, call: &Call) -> Result<Reply> {
        if self.status() == TransactionStatus::Idle {
            return Err(needs_block(command.savepoint_verb().unwrap_or_default()));
        }
        if let State::Doomed(doom) = &self.state {
            return Err(doom.error.clone());
        }
        self.scopes.nesting.next_portal = self.next_portal;
        let reply = self.add(call.clone(), Position::ORIGIN, Standing::INSIDE, None).await;
        // Its client may not know which statement failed, and would return to an earlier savepoint
        // of the same name.
        let reply = reply.inspect_err(|error| {
            if error.code != SqlState::INVALID_SAVEPOINT_SPECIFICATION {
                self.state = State::LosingSavepoint;
            }
        })?;
        let newest = self.work.as_ref().and_then(|work| work.saved_scopes());
        let depth = newest.map_or(0, |saved| saved.nesting.depth + 1);
        if let (Command::RollbackTo(_), Some(saved)) = (command, newest) {
            self.scopes = saved.clone();
            self.close_portals_from(self.scopes.nesting.next_portal);
        }
        self.scopes.nesting.depth = depth;
        if self.scopes.nesting.read_only_from.take_if(|from| *from > depth).is_some() {
            self.scopes.keep_mode(false);
        }
        self.state.open();
        Ok(reply)
    }
}
