//! What keeps a client that has lost an advisory lock from writing.
//!
//! Each write by a holder reads its locks' keys, so the leader refuses it once any has changed.
//!
//! Some clients, such as Active Record 6.1, hold the lock on one connection and write on another. So
//! a takeover also counts as a change of schema, which every write has read. The first run here that
//! has seen that change ends the holder, and its role's other sessions from the same address.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use daybook_format::key;
use daybook_format::probe::planted;
use daybook_projection::Transaction;
use daybook_store::{Reader, View};
use daybook_value::{Result, SqlError, SqlState};
use daybook_write::write_error;

use super::{Holder, LockId};
use crate::Engine;
use crate::caller::Caller;

/// Call in the transaction that takes a lock over.
pub(super) fn refuse_earlier_runs(txn: &mut Transaction) -> Result<()> {
    let schema = txn.get(key::SCHEMA)?.map(|found| found.value).unwrap_or_default();
    txn.put(key::SCHEMA.to_vec(), schema).map_err(write_error)
}

impl Caller {
    /// Call before a run is proposed. It then cannot commit after its client has lost a lock.
    #[inline]
    pub fn fence(&self, txn: &Transaction) -> Result<()> {
        let schema = txn.snapshot().view().schema_changed().get();
        let is_clear = schema <= self.advisory().checked_schema.load(SeqCst)
            && !self.is_terminated.load(SeqCst)
            && !self.has_advisory_locks.load(Relaxed);
        if is_clear || !txn.has_writes() || planted("sql-advisory-fence-left-out") {
            return Ok(());
        }
        self.check_locks(txn)
    }

    #[cold]
    fn check_locks(&self, txn: &Transaction) -> Result<()> {
        let view = txn.snapshot().view();
        if view.schema_changed().get() > self.advisory().checked_schema.load(SeqCst) {
            self.engine.end_deposed_sessions(view)?;
        }
        if let Some(&id) = self.advisory().claims.lock().deposed.get(&self.key.session) {
            return Err(taken_over(id));
        }
        for (id, claim) in self.claims() {
            let is_own = |holder: Holder| holder.is(self.engine.0.process(), claim.token);
            // A run from before the lock was taken conflicts with that, and is made again.
            if !Holder::of(id, txn)?.is_some_and(is_own)
                && claim.held_at.is_none_or(|held_at| held_at <= txn.position())
            {
                return Err(self.depose(id));
            }
        }
        Ok(())
    }

    /// Call before the server ends a session that has not asked for it. Its client does not know that
    /// its locks are about to be freed, so that counts as a takeover.
    pub fn give_up_advisory_locks(&self) {
        let own = self.claims();
        let Some((&id, _)) = own.iter().find(|(_, claim)| claim.held_at.is_some()) else { return };
        self.depose(id);
        self.advisory().claims.lock().unfenced.extend(own.values().map(|claim| claim.token));
    }

    /// Ends its client's sessions, which would otherwise go on as if it had the lock.
    pub(super) fn depose(&self, id: LockId) -> SqlError {
        if self.advisory().claims.lock().deposed.contains_key(&self.key.session) {
            return taken_over(id);
        }
        tracing::warn!(role = self.name, "ending a client whose advisory lock was taken over");
        let mut sessions = self.engine.0.callers.all();
        sessions.retain(|it| (it.role, &it.address) == (self.role, &self.address));
        // In one step, so that whoever finds the holder deposed may take all the others to be.
        let mut claims = self.advisory().claims.lock();
        for session in sessions {
            claims.deposed.insert(session.key.session, id);
            session.terminate();
        }
        taken_over(id)
    }
}

impl Engine {
    /// Finds the locks that have been lost by the view's tip. The view must be older than this call,
    /// or a lock that is being freed could seem lost.
    pub(super) fn end_deposed_sessions(&self, view: &View) -> Result<()> {
        let (locks, latest) = (&self.0.advisory, view.latest());
        let (by_session, changes) = {
            let claims = locks.claims.lock();
            (claims.by_session.clone(), claims.changes)
        };
        for (session, own) in by_session {
            for (id, claim) in own {
                let is_own = |holder: Holder| holder.is(self.0.process(), claim.token);
                if claim.held_at.is_some_and(|held_at| held_at <= latest.position())
                    && !Holder::of(id, &latest)?.is_some_and(is_own)
                    && let Some(caller) = self.0.callers.get(session)
                {
                    caller.depose(id);
                }
            }
        }
        let claims = locks.claims.lock();
        if claims.changes == changes {
            locks.checked_schema.fetch_max(view.schema_changed().get(), SeqCst);
        }
        Ok(())
    }
}

fn taken_over(id: LockId) -> SqlError {
    let message = format!("terminating connection: advisory lock {id} has been taken over");
    SqlError::new(SqlState::ADMIN_SHUTDOWN, message)
        .with_detail(
            "Its projection could not renew it in time, or has ended the connection that held it.",
        )
        .with_hint("Connect again, take the lock, and look at what its other holder has done.")
}
