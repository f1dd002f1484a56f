//! The memory that sessions hold between their statements, in cursors, portals and unsent rows.
//!
//! A session, a role and the projection each have a limit, so whoever holds much is refused first.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use daybook_catalog::RoleId;
use daybook_lock::Mutex;
use daybook_value::{Result, SqlError};
use foldhash::HashMap;

use crate::caller::Caller;

/// Enough to stream one result. It is never refused, and counts for no one else.
const ASSURED_BYTES: usize = 2 << 20;

/// Invariant: each figure is the sum of the pooled [`Claim`]s that it covers.
#[derive(Default)]
pub(crate) struct Holdings(Mutex<(usize, HashMap<RoleId, usize>)>);

/// The sum of one session's [`Claim`]s.
#[derive(Default)]
pub(crate) struct SessionHoldings(AtomicUsize);

/// Counts until it is dropped.
pub struct Claim {
    caller: Arc<Caller>,
    bytes: usize,
    is_pooled: bool,
}

impl Claim {
    /// A limit refuses once it has been reached, so one large row always fits.
    pub(crate) fn new(caller: &Arc<Caller>, bytes: usize) -> Result<Self> {
        let held = caller.holdings.0.fetch_add(bytes, Relaxed);
        let mut claim = Self { caller: Arc::clone(caller), bytes, is_pooled: false };
        if held + bytes <= ASSURED_BYTES {
            return Ok(claim);
        }
        let (all, by_role) = &mut *caller.engine.0.holdings.0.lock();
        let (limit, of_role) =
            (caller.engine.0.options.cursor_memory_bytes, by_role.entry(caller.role).or_default());
        for (holder, held, limit) in [
            ("a session's", held, limit / 4),
            ("a role's", *of_role, limit / 4 * 3),
            ("a projection's", *all, limit),
        ] {
            if held >= limit {
                let message = format!(
                    "{holder} cursors, portals and unread rows may take {} MiB",
                    limit >> 20
                );
                return Err(SqlError::limit(message).with_hint("Close some, or read them first."));
            }
        }
        (*all, *of_role, claim.is_pooled) = (*all + bytes, *of_role + bytes, true);
        Ok(claim)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.caller.holdings.0.fetch_sub(self.bytes, Relaxed);
        if self.is_pooled {
            let (all, by_role) = &mut *self.caller.engine.0.holdings.0.lock();
            *all -= self.bytes;
            *by_role.entry(self.caller.role).or_default() -= self.bytes;
        }
    }
}
