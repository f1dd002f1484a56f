//! Knows pg_dump by what its transaction sends.
//!
//! It makes its settings before `BEGIN`, so a pooler may give them to other connections. Without
//! them a dump would lack tables, rows and its names' schemas, and still succeed.

use daybook_value::Result;

use super::{Session, TransactionStatus};
use crate::Call;
use crate::statement::Action;
use crate::syntax::Command;

/// How its first query for any object starts.
const EXTENSIONS_QUERY: &str = "SELECT x.tableoid, x.oid, x.extname, ";

impl Session {
    /// Call before each call runs. It gives pg_dump's transaction the settings that pg_dump sent.
    pub(super) fn note_dump(&mut self, call: &Call) -> Result<()> {
        let is_dump = match call.action() {
            Action::Planned(source) => source.sql.starts_with(EXTENSIONS_QUERY),
            // A parallel job, which reads only rows.
            Action::Command(Command::SetSnapshot(_)) => {
                self.settings().get("application_name")?.1 == "pg_dump"
            }
            Action::Command(Command::Set { name, .. }) if name == "row_security" => {
                self.has_set_row_security = true;
                false
            }
            Action::Command(Command::Commit { .. } | Command::Rollback { .. }) => {
                self.has_set_row_security = false;
                false
            }
            _ => false,
        };
        if !is_dump || self.status() != TransactionStatus::Open {
            return Ok(());
        }
        // Only with `--enable-row-security` has it asked for policies, beside its other settings.
        let keeps_policies =
            self.has_set_row_security && self.settings().is_dumping && self.is_one_clients()?;
        self.scopes.change(true, |settings| {
            settings.set("synchronize_seqscans", "off")?;
            settings.set("search_path", "")?;
            if keeps_policies { Ok(()) } else { settings.set("row_security", "off") }
        })
    }

    /// Whether the connection still has the application's name that it logged in with. A pooler
    /// sets each client's afterwards, and there an earlier `SET` may have been another dump's.
    fn is_one_clients(&self) -> Result<bool> {
        let (_, at_login) = self.baseline.get("application_name")?;
        Ok(!at_login.is_empty() && self.settings().get("application_name")?.1 == at_login)
    }
}
