//! The catalog's limits that no one role may use up: its size, and the ids of relations.

use daybook_format::Space;
use daybook_value::{Result, SqlError};

use super::Editor;
use crate::keys;
use crate::limits::{self, MAX_LATE_SPACES, MAX_SPACE};

/// What an `ALTER` may add in passing, as when it locks a role out or marks a column as dropped.
const SLIGHT_GROWTH_BYTES: usize = 64;
/// How much is freed at a time in a full catalog.
const LAPSE_BYTES: usize = 4 << 20;

impl Editor<'_, '_> {
    pub(super) fn new_space(&mut self) -> Result<Space> {
        let (space, role) = (self.catalog.new_space(), self.run.role);
        let parts = "tables, views, indexes and sequence restarts in its whole life";
        limits::check(space.0 as usize, MAX_SPACE, "a cluster", parts)?;
        if space.0 as usize > MAX_SPACE / 2 && !self.is_superuser() {
            let whole = "once half of the cluster's ids are used, a role";
            let parts = "more tables, views, indexes and sequence restarts";
            limits::check(self.catalog.count_late_space(role), MAX_LATE_SPACES, whole, parts)?;
        }
        Ok(space)
    }

    /// Call once the statement's changes are written. The policies of dropped tables give up their
    /// room when it is needed, if they no longer have a past to guard.
    pub(super) fn find_room(&mut self) -> Result<()> {
        while let Err(refusal) = self.check_size() {
            let full = self.catalog.clone();
            if !self.catalog.lapse_policies(self.run.txn.snapshot(), LAPSE_BYTES)? {
                return Err(refusal);
            }
            keys::write_catalog(self.run.txn, &full, &mut self.catalog)?;
        }
        Ok(())
    }

    /// Every projection holds the whole catalog in memory. One that is too large already can still
    /// be made smaller, and its rights taken away.
    fn check_size(&self) -> Result<()> {
        let (limit, bytes) = (self.run.context.limits.catalog_bytes, self.catalog.bytes());
        let allowed_growth = match self.outcome.command.split(' ').next() {
            Some("DROP" | "REVOKE" | "TRUNCATE") => return Ok(()),
            Some("ALTER" | "SELECT") => SLIGHT_GROWTH_BYTES,
            _ => 0,
        };
        if bytes <= (limit / 2).max(self.before.bytes() + allowed_growth) {
            return Ok(());
        }
        let (whose, limit) = if bytes > limit {
            ("a cluster's", limit)
        } else if !self.is_superuser() && self.catalog.bytes_of(self.run.role) > limit / 2 {
            ("a role's", limit / 2)
        } else {
            return Ok(());
        };
        let message = format!("{whose} definitions and grants may take {} MiB", limit >> 20);
        Err(SqlError::limit(message).with_hint("Drop some tables or views. A dropped table's policies count until the horizon has passed its drop."))
    }

    pub(super) fn is_superuser(&self) -> bool {
        self.before.is_superuser(self.run.role)
    }
}
