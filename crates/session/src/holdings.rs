//! The memory that sessions hold outside a running statement.
//!
//! Each kind has a [`Pool`], so whoever holds much is refused first. A little of each is assured to
//! every session, so that small work goes on while its own role is at a limit.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use daybook_runtime::sleep;
use daybook_value::Result;
use daybook_write::Cause;

use crate::caller::{Caller, Cancel};
use crate::plans::Planned;
use crate::pool::{Pool, Share};
use crate::{Options, Session};

/// Enough to stream one result. It is never refused, and counts for no one else.
const ASSURED_ROW_BYTES: usize = 2 << 20;
/// The same for a transaction, a message, a script, and a session's statements and settings.
pub(crate) const ASSURED_BYTES: usize = 256 << 10;
const RETRY_INTERVAL: Duration = Duration::from_millis(5);

pub(crate) struct Holdings {
    cursors: Pool,
    pub statements: Pool,
    messages: Pool,
    transactions: Pool,
    /// It only keeps one role from taking all that running statements may.
    copies: Pool,
}

impl Holdings {
    pub fn new(options: &Options) -> Self {
        let later = "Try later, or on another projection.";
        Self {
            cursors: Pool::new(
                "cursors, portals and unread rows",
                "Close some, or read them first.",
                options.cursor_memory_bytes,
            ),
            statements: Pool::new(
                "prepared statements, scripts and settings",
                "Deallocate some, or send shorter ones.",
                options.statement_memory_bytes,
            ),
            messages: Pool::new("long messages", later, options.message_memory_bytes),
            transactions: Pool::new("open transactions", later, options.transaction_memory_bytes),
            copies: Pool::new("COPY data", later, options.limits.process_memory_bytes),
        }
    }
}

impl Caller {
    /// Counts a large plan that a query keeps from being evicted, for as long as its client likes.
    pub fn hold_plan(&self, planned: &Planned) -> Result<Option<Arc<Share>>> {
        let (pool, bytes) = (&self.engine.0.holdings.statements, planned.memory_bytes);
        if bytes <= ASSURED_ROW_BYTES {
            return Ok(None);
        }
        if !planned.share.is_held() {
            pool.check(self.role)?;
        }
        Ok(Some(planned.share.of(planned, || pool.take(self.role, bytes))))
    }

    /// Grows `share` to cover the data of a `COPY`, or refuses and changes nothing.
    pub fn cover_copy(&self, share: &mut Share, bytes: usize) -> Result<()> {
        let pool = &self.engine.0.holdings.copies;
        pool.cover(share, self.role, bytes.saturating_sub(ASSURED_ROW_BYTES))
    }

    /// Grows `share` to cover a transaction that holds `bytes`, or refuses and changes nothing.
    pub fn cover_transaction(&self, share: &mut Share, bytes: usize) -> Result<()> {
        let pool = &self.engine.0.holdings.transactions;
        pool.cover(share, self.role, bytes.saturating_sub(ASSURED_BYTES))
    }
}

impl Session {
    /// Makes `share` cover a message of `bytes` before it is read. Others are soon done with
    /// theirs, so it waits for room, within its statement's limit.
    pub async fn make_room(&self, share: &mut Share, bytes: usize) -> Result<()> {
        if bytes <= ASSURED_BYTES {
            *share = Share::default();
            return Ok(());
        }
        let caller = self.caller();
        let pool = &caller.engine.0.holdings.messages;
        let room = async {
            while pool.cover(share, caller.role, bytes).is_err() {
                // Two that waited with what they had before could each be in the other's way.
                *share = Share::default();
                sleep(RETRY_INTERVAL).await;
            }
        };
        if Box::pin(caller.wait_for((Cause::Memory, Cancel::OnlyOfSession), room)).await.is_err() {
            pool.cover(share, caller.role, bytes)?;
        }
        pool.set(share, caller.role, bytes);
        Ok(())
    }

    /// Counts output until its client has taken it. That is too late to refuse it, so it counts
    /// against both of the pools that allow a role more such results.
    pub fn hold_output(&self, bytes: usize) -> [Share; 2] {
        let (caller, bytes) = (self.caller(), bytes.saturating_sub(ASSURED_ROW_BYTES));
        let Holdings { cursors, transactions, .. } = &caller.engine.0.holdings;
        [cursors, transactions].map(|pool| pool.take(caller.role, bytes))
    }
}

/// The sum of one session's [`Claim`]s.
#[derive(Default)]
pub(crate) struct SessionHoldings(AtomicUsize);

/// The memory of a cursor, a portal or unread rows. It counts until it is dropped.
pub struct Claim {
    caller: Arc<Caller>,
    bytes: usize,
    share: Share,
}

impl Claim {
    /// A limit refuses once it has been reached, so one large row always fits.
    pub(crate) fn new(caller: &Arc<Caller>, bytes: usize) -> Result<Self> {
        let held = caller.holdings.0.fetch_add(bytes, Relaxed);
        let mut claim = Self { caller: Arc::clone(caller), bytes, share: Share::default() };
        if held + bytes > ASSURED_ROW_BYTES {
            let pool = &caller.engine.0.holdings.cursors;
            pool.check_session(held)?;
            pool.check(caller.role)?;
            pool.set(&mut claim.share, caller.role, bytes);
        }
        Ok(claim)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.caller.holdings.0.fetch_sub(self.bytes, Relaxed);
    }
}
