//! Which allowance a session's records count against, and what happens past it.

use daybook_catalog::{Catalog, Privileges};
use daybook_evidence::read_log::Record;
use daybook_format::Position;
use daybook_lock::Mutex;
use daybook_read_log::Allowance;
use daybook_value::{Result, SqlError};

use crate::caller::Caller;

/// With the version of the catalog that decided it.
#[derive(Default)]
pub(crate) struct KnownAllowance(Mutex<(Option<Position>, Allowance)>);

impl KnownAllowance {
    pub(super) fn get(&self) -> Allowance {
        self.0.lock().1
    }
}

impl Caller {
    /// Call before a record is added. After an error, it must be added without its text.
    ///
    /// Holding output back is no bound by itself, since a client can pipeline, cancel or hang up.
    pub(super) fn check_allowance(&self, today: &Catalog) -> Result<()> {
        let allowance = self.allowance_by(today);
        if allowance == Allowance::Usual || self.read_log().turn_of(&self.name, allowance).is_none()
        {
            return Ok(());
        }
        let message = "a role with no privileges has used up its share of the record of reads";
        Err(SqlError::limit(message)
            .with_hint("Retry more slowly, or grant the role a privilege on any table or view."))
    }

    pub(super) fn check_local_allowance(&self) -> Result<()> {
        self.engine.0.local_catalog().map_or(Ok(()), |today| self.check_allowance(&today))
    }

    fn allowance_by(&self, today: &Catalog) -> Allowance {
        let (version, allowance) = &mut *self.allowance.0.lock();
        if version.replace(today.version()) != Some(today.version()) {
            let may_use = |(relation, _)| {
                Privileges::ON_TABLE.iter().any(|it| today.allows(self.role, relation, it))
            };
            let is_granted = today.is_superuser(self.role) || today.accesses().any(may_use);
            *allowance = if is_granted { Allowance::Usual } else { Allowance::Ungranted };
        }
        *allowance
    }

    /// What this record counts against. If it counts at all, the output waits for the role's turn.
    pub(super) fn allowance_for(&self, record: &Record<'_>) -> Allowance {
        let allowance = self.allowance.get();
        let bytes = record.statement.len() + record.parameters.len() + record.types.len();
        if bytes >= allowance.free_bytes() {
            self.unsent.note_counted();
        }
        allowance
    }
}
