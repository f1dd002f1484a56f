//! What a statement's policies may ask of its session.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use daybook_format::{KeyRange, Space};
use daybook_query::{Guards, Occasion, Viewer};
use daybook_value::{Result, SqlError, SqlState, Value};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::SessionHost;
use crate::permit::Ground;

/// Digests of the latest questions about roles. One may be asked of every row, on many threads.
#[derive(Default)]
pub struct AskedRoles(OnceLock<Box<[AtomicU64; 256]>>);

impl AskedRoles {
    /// It may say so again of one that it has forgotten.
    fn is_new(&self, group: &str, kinds: &str) -> bool {
        let digest = xxh3_64_with_seed(group.as_bytes(), xxh3_64(kinds.as_bytes()));
        let all = self.0.get_or_init(|| Box::new([const { AtomicU64::new(0) }; _]));
        let known = &all[digest as usize % all.len()];
        known.load(Relaxed) != digest && known.swap(digest, Relaxed) != digest
    }
}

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
        Viewer::new(self.today, self.job.role())
    }

    fn login(&self) -> &str {
        &self.job.caller.name
    }

    fn setting(&self, name: &str) -> Option<Value> {
        self.job.settings_read.note_any(name);
        self.job.settings.get(name).ok().map(|(_, value)| value.into())
    }

    fn has_role(&self, group: &str, kinds: &str) -> Result<bool> {
        let answer = self.today.has_role(self.job.role(), group, kinds)?;
        if self.asked_roles.is_new(group, kinds) {
            self.job.rely_on(Ground::HasRole { group: group.into(), kinds: kinds.into(), answer });
        }
        Ok(answer)
    }

    fn notes_lookups(&self) -> bool {
        self.job.settings_read.is_kept()
    }

    fn note_lookup(&self, range: KeyRange) {
        self.job.settings_read.note_lookup(range);
    }

    fn note_quoted(&self, id: Space) {
        self.job.rely_on(Ground::Select(id));
        self.job.rely_on(Ground::Policies { id, through: None, digest: None, decides: false });
    }
}
