//! What savepoints mean for the session: its settings, its mode, and its cursors and portals.
//! The transaction undoes the writes.

use daybook_format::Position;
use daybook_value::Result;

use super::{Session, TransactionStatus};
use crate::errors::needs_block;
use crate::syntax::Command;
use crate::{Call, Reply};

impl Session {
    pub(super) async fn savepoint(&mut self, command: &Command, call: &Call) -> Result<Reply> {
        if self.status == TransactionStatus::Idle {
            return Err(needs_block(command.savepoint_verb().unwrap_or_default()));
        }
        if let Some(doubt) = &self.doubt {
            return Err(doubt.clone());
        }
        self.scopes.nesting.next_portal = self.next_portal;
        let reply = self.add(call.clone(), Position::ORIGIN, (false, false), None).await?;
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
        self.status = TransactionStatus::Open;
        Ok(reply)
    }
}
