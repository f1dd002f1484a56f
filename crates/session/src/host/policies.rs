//! What a statement's policies may ask of its session.

use daybook_format::KeyRange;
use daybook_query::{Guards, Occasion, Viewer};
use daybook_value::{Result, SqlError, SqlState, Value};

use super::SessionHost;

impl Occasion for SessionHost<'_> {
    fn begin(&self, guards: &Guards) -> Result<()> {
        if !self.job.settings.allows_policies {
            let message = format!(
                "query would be affected by row-level security policy for table \"{}\"",
                guards.first_table()
            );
            return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message).with_hint(
                "Use a role that has BYPASSRLS. For only the rows that this role sees, \
                 SET row_security = on, or give pg_dump --enable-row-security.",
            ));
        }
        self.job.settings_read.note_policies((self.today.version(), self.view.tip()), guards);
        Ok(())
    }

    fn viewer(&self) -> Viewer<'_> {
        Viewer { today: self.today, role: self.job.role() }
    }

    fn login(&self) -> &str {
        &self.job.caller.name
    }

    fn setting(&self, name: &str) -> Option<Value> {
        self.job.settings_read.note_any(name);
        self.job.settings.get(name).ok().map(|(_, value)| value.into())
    }

    fn notes_lookups(&self) -> bool {
        self.job.settings_read.is_kept()
    }

    fn note_lookup(&self, range: KeyRange) {
        self.job.settings_read.note_lookup(range);
    }
}
