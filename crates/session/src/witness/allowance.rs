//! Which allowance a session's records and writes count against, and what happens past it.

use daybook_catalog::{Catalog, ReadRate, Role};
use daybook_evidence::read_log::{Kind, Record};
use daybook_format::{Label, Position, Space};
use daybook_lock::Mutex;
use daybook_projection::Transaction;
use daybook_read_log::Allowance;
use daybook_value::{Result, SqlError};

use crate::caller::Caller;

/// About what an entry takes beside its label and its writes.
const ENTRY_BYTES: usize = 64;

#[derive(Default)]
pub(crate) struct KnownAllowance(Mutex<Known>);

#[derive(Default)]
struct Known {
    /// Of the catalog that decided the rest.
    version: Option<Position>,
    allowance: Allowance,
    /// The object that earned the allowance.
    usable: Option<Space>,
    rate: Option<ReadRate>,
}

impl KnownAllowance {
    pub(super) fn get(&self) -> (Allowance, Option<ReadRate>) {
        let known = self.0.lock();
        (known.allowance, known.rate)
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
        Err(used_up())
    }

    /// Call before a commit. Even a role with no privileges writes its password and its requests' outcomes.
    pub fn admit_writes(
        &self,
        txn: &Transaction,
        Label { actor, request_id, reason }: Label<'_>,
        committed: &Catalog,
    ) -> Result<()> {
        let bytes =
            ENTRY_BYTES + actor.len() + request_id.len() + reason.len() + txn.written_bytes();
        let is_admitted = !txn.has_writes()
            || self.allowance_by(committed) == Allowance::Usual
            || self.read_log().admit_entry(&self.name, bytes);
        if is_admitted { Ok(()) } else { Err(used_up()) }
    }

    pub(super) fn check_local_allowance(&self) -> Result<()> {
        self.engine.0.local_catalog().map_or(Ok(()), |today| self.check_allowance(&today))
    }

    fn allowance_by(&self, today: &Catalog) -> Allowance {
        let Known { version, allowance, usable, rate } = &mut *self.allowance.0.lock();
        if version.replace(today.version()) != Some(today.version()) {
            let mut may_use_any = || {
                *usable = today.any_usable(self.role, *usable);
                usable.is_some()
            };
            let takes_roles = |it: &Role| it.inherits_nothing && !it.member_of.is_empty();
            let is_granted =
                today.role(self.role).is_some_and(|it| it.superuser || takes_roles(it))
                    || today.inherits_from(self.role, Role::has_any_duty)
                    || may_use_any();
            *allowance = if is_granted { Allowance::Usual } else { Allowance::Ungranted };
            *rate = today.role(self.role).and_then(Role::read_rate);
        }
        *allowance
    }

    /// Counts a record against the role's rate, and returns what its bytes count against. If it
    /// counts at all, the output waits for the role's turn.
    pub(super) fn allowance_for(&self, record: &Record<'_>) -> Allowance {
        let (allowance, rate) = self.allowance.get();
        if let Some(rate) = rate.filter(|_| record.kind != Kind::Login) {
            self.read_log().count_read(&self.name, rate);
        }
        let texts = [record.actor, record.statement, record.time_zone, record.types];
        let bytes = record.parameters.len() + texts.map(str::len).iter().sum::<usize>();
        if rate.is_some() || bytes >= allowance.free_bytes() {
            self.unsent.note_counted();
        }
        allowance
    }
}

fn used_up() -> SqlError {
    SqlError::limit("this would take a role with no privileges past its share of the log")
        .with_hint("Send less, or grant the role a privilege on any table or view.")
}
