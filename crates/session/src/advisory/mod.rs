//! Session advisory locks. Each is a key in the log that names its holder, so it outlives the leader.
//!
//! A projection keeps its holders' locks by renewing a lease, and others take over once that has
//! lapsed. No clock bears on safety, since the [`fence`] stops any write that would follow a takeover.

mod calls;
mod fence;
mod keeper;
mod record;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use daybook_format::probe::planted;
use daybook_format::{Label, Position, Timestamp};
use daybook_lock::Mutex;
use daybook_projection::Transaction;
use daybook_read_log::wall_clock;
use daybook_runtime::random;
use daybook_store::{Reader, Snapshot};
use daybook_value::{Result, SqlError, SqlState};
use daybook_write::commit_error;
use tokio::sync::Notify;

pub use self::calls::{AdvisoryCall, AdvisoryCalls, AdvisoryVerb};
use self::record::Process;
pub use self::record::{Holder, LockId};
use crate::caller::Caller;
use crate::engine::Shared;

/// Of one session. Each adds a read to every one of its writes.
const MAX_LOCKS: usize = 1000;
/// That of every entry which takes, renews or frees a lock.
const REASON: &str = "advisory lock";

/// What one projection's sessions hold or are taking.
#[derive(Default)]
pub(crate) struct AdvisoryLocks {
    process: OnceLock<Process>,
    claims: Mutex<Claims>,
    /// Wakes the keeper.
    changed: Notify,
    /// The sessions that lost a lock up to the change of schema at this position have been ended.
    checked_schema: AtomicU64,
}

#[derive(Default)]
struct Claims {
    by_session: BTreeMap<u32, BTreeMap<LockId, Claim>>,
    /// Locks that no session wants, and whose keys may still name this process. Each has its token.
    abandoned: Vec<(LockId, u64)>,
    last_token: u64,
    /// Counts the changes of any claim's `held_at`.
    changes: u64,
    /// The sessions that have been ended for the loss of a lock, each with that lock.
    deposed: BTreeMap<u32, LockId>,
    /// The tokens of claims whose session the server has ended. A write of the same client may be on
    /// its way to the leader, so the entry that frees or takes such a lock must refuse that.
    unfenced: BTreeSet<u64>,
}

#[derive(Clone, Copy)]
struct Claim {
    token: u64,
    /// A position at which the log had it. `None` while it is being taken or freed.
    held_at: Option<Position>,
    /// How many more times it has been taken than freed.
    depth: u64,
}

impl Claims {
    fn get(&mut self, session: u32, id: LockId) -> Option<&mut Claim> {
        self.by_session.get_mut(&session)?.get_mut(&id)
    }
}

impl Shared {
    fn process(&self) -> &Process {
        let name = || Process { projection: self.options.name.clone(), run: random() };
        self.advisory.process.get_or_init(name)
    }

    fn log_time(&self) -> Timestamp {
        self.projection.present(wall_clock())
    }

    /// Whether a holder keeps others out. A projection knows of its own without a lease: any that
    /// it has no claim for was abandoned, or is of an earlier run.
    fn must_respect(
        &self,
        (id, holder): (LockId, &Holder),
        reader: &dyn Reader,
        snapshot: &Snapshot,
    ) -> Result<bool> {
        if holder.process.projection != self.options.name {
            return holder.is_in_force(reader, snapshot, self.log_time());
        }
        let claim = self.advisory.claims.lock().get(holder.session, id).copied();
        Ok(claim.is_some_and(|claim| holder.is(self.process(), claim.token)))
    }
}

/// A session's claim on a lock that it does not yet hold. Dropping it gives that up.
pub(crate) struct Taking<'a> {
    caller: &'a Caller,
    id: LockId,
    token: u64,
    /// A proposal to take it has had no verdict.
    is_in_doubt: bool,
    is_held: bool,
}

impl Taking<'_> {
    /// Whether this projection's latest state gives another try a chance.
    pub fn looks_possible(&self) -> Result<bool> {
        let shared = &*self.caller.engine.0;
        let latest = shared.projection.view().latest();
        match Holder::of(self.id, &latest)? {
            Some(holder) if !holder.is(shared.process(), self.token) => {
                shared.must_respect((self.id, &holder), &latest, &latest).map(|must| !must)
            }
            _ => Ok(true),
        }
    }

    /// Returns a position at which the session has the lock, or `None` if another has it at a fresh one.
    pub async fn try_once(
        &mut self,
        actor: &str,
        wait_limit: Duration,
    ) -> Result<Option<Position>> {
        let Self { caller, id, token, .. } = *self;
        let (shared, session) = (&*caller.engine.0, caller.key.session);
        let (process, label) = (shared.process(), Label { actor, reason: REASON, request_id: "" });
        let take = |txn: &mut Transaction| -> Result<bool> {
            if let Some(holder) = Holder::of(id, txn)?.filter(|it| !it.is(process, token)) {
                if shared.must_respect((id, &holder), txn, txn.snapshot())? {
                    return Ok(false);
                }
                let is_takeover = holder.process != *process
                    || shared.advisory.claims.lock().unfenced.contains(&holder.token);
                if is_takeover && !planted("sql-advisory-takeover-passes-unseen") {
                    fence::refuse_earlier_runs(txn)?;
                }
            }
            let (after, now) = (txn.position(), shared.log_time());
            Holder { process: process.clone(), session, token, after }.take(id, txn)?;
            if process.must_renew(txn, now)? {
                process.renew(txn, now)?;
            }
            caller.admit_writes(txn, label, &*shared.catalogs.of(txn.snapshot())?).map(|()| true)
        };
        let was_in_doubt = std::mem::replace(&mut self.is_in_doubt, true);
        let tried = shared.projection.transact((Position::ORIGIN, label, wait_limit), take).await;
        let (is_taken, position) = tried.map_err(|error| not_taken(commit_error(error)))?;
        self.is_in_doubt = was_in_doubt;
        self.is_held = is_taken?;
        if self.is_held {
            caller.set_held_at(id, Some(position));
            shared.advisory.changed.notify_one();
        }
        Ok(self.is_held.then_some(position))
    }
}

impl Drop for Taking<'_> {
    fn drop(&mut self) {
        if !self.is_held {
            self.caller.forget_claim(self.id, self.is_in_doubt);
        }
    }
}

impl Caller {
    fn advisory(&self) -> &AdvisoryLocks {
        &self.engine.0.advisory
    }

    /// `None` if it has the lock already, which it must then free once more.
    pub fn begin_taking(&self, id: LockId) -> Result<Option<Taking<'_>>> {
        let Claims { by_session, last_token, .. } = &mut *self.advisory().claims.lock();
        let own = by_session.entry(self.key.session).or_default();
        if let Some(claim) = own.get_mut(&id) {
            claim.depth += 1;
            return Ok(None);
        }
        if own.len() >= MAX_LOCKS {
            return Err(SqlError::limit(format!("a session may hold {MAX_LOCKS} advisory locks")));
        }
        *last_token += 1;
        own.insert(id, Claim { token: *last_token, held_at: None, depth: 1 });
        self.has_advisory_locks.store(true, Relaxed);
        Ok(Some(Taking {
            caller: self,
            id,
            token: *last_token,
            is_in_doubt: false,
            is_held: false,
        }))
    }

    fn set_held_at(&self, id: LockId, held_at: Option<Position>) {
        let mut claims = self.advisory().claims.lock();
        claims.get(self.key.session, id).into_iter().for_each(|claim| claim.held_at = held_at);
        // It may have been taken over already, and passed over by the last check.
        claims.changes += 1;
        self.advisory().checked_schema.store(0, SeqCst);
    }

    /// The keeper then frees a lock that `may_be_logged`.
    fn forget_claim(&self, id: LockId, may_be_logged: bool) {
        let Claims { by_session, abandoned, .. } = &mut *self.advisory().claims.lock();
        let Some(own) = by_session.get_mut(&self.key.session) else { return };
        if let Some(claim) = own.remove(&id).filter(|_| may_be_logged) {
            abandoned.push((id, claim.token));
            self.advisory().changed.notify_one();
        }
        if own.is_empty() {
            by_session.remove(&self.key.session);
            self.has_advisory_locks.store(false, Relaxed);
        }
    }

    fn claims(&self) -> BTreeMap<LockId, Claim> {
        if !self.has_advisory_locks.load(Relaxed) {
            return BTreeMap::new();
        }
        let claims = self.advisory().claims.lock();
        claims.by_session.get(&self.key.session).cloned().unwrap_or_default()
    }

    /// Call when the session ends.
    pub fn abandon_advisory_locks(&self) {
        self.claims().into_keys().for_each(|id| self.forget_claim(id, true));
        if self.is_terminated.load(SeqCst) {
            self.advisory().claims.lock().deposed.remove(&self.key.session);
        }
    }

    /// Undoes one taking of a lock. Returns false if the session does not hold it.
    pub async fn unlock(&self, id: LockId, actor: &str, wait_limit: Duration) -> Result<bool> {
        let last = match self.advisory().claims.lock().get(self.key.session, id) {
            None => return Ok(false),
            Some(claim) if claim.depth > 1 => {
                claim.depth -= 1;
                return Ok(true);
            }
            Some(claim) => *claim,
        };
        self.free(&[(id, last)], actor, wait_limit).await.map(|()| true)
    }

    pub async fn unlock_all(&self, actor: &str, wait_limit: Duration) -> Result<()> {
        match &Vec::from_iter(self.claims())[..] {
            [] => Ok(()),
            all => self.free(all, actor, wait_limit).await,
        }
    }

    /// Without the log, it leaves them to the keeper. It fails only if one had been taken over.
    async fn free(&self, locks: &[(LockId, Claim)], actor: &str, limit: Duration) -> Result<()> {
        let (shared, label) = (&*self.engine.0, Label { actor, reason: REASON, request_id: "" });
        let floor = locks.iter().filter_map(|(_, claim)| claim.held_at).max().unwrap_or_default();
        // Or the keeper would take a missing key for a takeover.
        locks.iter().for_each(|&(id, _)| self.set_held_at(id, None));
        let find_lost = |txn: &mut Transaction| -> Result<Option<LockId>> {
            let mut lost = None;
            for &(id, claim) in locks {
                if !record::free(id, shared.process(), claim.token, txn)? {
                    lost = Some(id);
                }
            }
            Ok(lost)
        };
        let freed = shared.projection.transact((floor, label, limit), find_lost).await;
        let lost = freed.ok().and_then(|(lost, _)| lost.ok());
        if let Some(Some(id)) = lost {
            return Err(self.depose(id));
        }
        locks.iter().for_each(|&(id, _)| self.forget_claim(id, lost.is_none()));
        Ok(())
    }
}

/// Whatever became of the proposal, the session does not hold the lock.
fn not_taken(error: SqlError) -> SqlError {
    match error.code {
        SqlState::STATEMENT_COMPLETION_UNKNOWN | SqlState::SERIALIZATION_FAILURE => SqlError::new(
            SqlState::WAIT_LIMIT,
            "the log did not answer in time; the advisory lock was not taken",
        ),
        _ => error,
    }
}
