//! The request id and the reason, across a driver's own retry.
//!
//! Outside `BEGIN`, some drivers answer the error of [`is_stale`] by preparing their statement
//! again and sending it, unasked. The failed try has used up the id and the reason, so they are
//! put back for that statement, and for no other.

use std::sync::Arc;

use daybook_value::{SqlError, Text};

use super::{Session, TransactionStatus};
use crate::plans::Source;
use crate::settings::Settings;
use crate::statement::Action;
use crate::syntax::{Command, Operand};
use crate::{Call, is_stale};

#[derive(Default)]
pub(super) struct Retry {
    /// The first statement of the implicit transaction, if that has an id or a reason.
    first: Option<Arc<Source>>,
    /// The statement that may come again, and the settings that it failed under.
    awaited: Option<(Arc<Source>, Arc<Settings>)>,
}

impl Session {
    /// Call before each call runs.
    pub(super) fn notice_retry(&mut self, call: &Call) {
        let source = match call.action() {
            Action::Planned(source) => Some(source),
            _ => None,
        };
        if let Some((awaited, failed)) = self.retry.awaited.take() {
            if source.is_some_and(|source| source.sql == awaited.sql) {
                self.scopes.restore_label(&failed);
            } else if may_precede_retry(call) {
                self.retry.awaited = Some((awaited, failed));
            }
        }
        if self.work.is_none() {
            let is_wanted = self.status == TransactionStatus::Idle && self.settings().has_label();
            self.retry.first = source.filter(|_| is_wanted).cloned();
        }
    }

    /// Call at each error, before its transaction ends.
    pub(super) fn await_retry(&mut self, error: &SqlError) {
        let may_come = is_stale(error) && self.status == TransactionStatus::Idle;
        let first = self.retry.first.take().filter(|_| may_come);
        self.retry.awaited = first.map(|first| (first, Arc::clone(&self.scopes.current)));
    }

    /// The id that the next statement will have, if it is a retry.
    pub(super) fn next_request_id(&self) -> &Text {
        &self.retry.awaited.as_ref().map_or(self.settings(), |(_, failed)| failed).request_id
    }
}

/// A driver asks about the types of new columns, under settings of its own.
fn may_precede_retry(call: &Call) -> bool {
    match call.action() {
        Action::Planned(_) => call.is_query() && call.statement.0.is_about_catalog,
        Action::Command(Command::Set { name, .. }) => !is_daybooks(name),
        Action::Command(Command::Settings(calls)) => calls
            .iter()
            .all(|it| matches!(&it.name, Operand::Constant(Some(name)) if !is_daybooks(name))),
        Action::Command(command) => matches!(command, Command::Execute { .. }),
        Action::Load { .. } => false,
    }
}

fn is_daybooks(setting: &str) -> bool {
    setting.to_ascii_lowercase().starts_with("daybook.")
}
