//! The memory that all of a projection's open transactions hold between their statements.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use daybook_value::{Result, SqlError};

/// Each transaction may hold this much uncounted, so a small one is never refused.
const FREE_BYTES: usize = 256 << 10;

#[derive(Debug)]
pub struct Budget {
    limit_bytes: usize,
    /// Invariant: the sum of every [`Share`].
    used_bytes: AtomicUsize,
}

/// What one transaction has taken. It must be given back with [`Budget::release`].
#[derive(Debug, Default)]
pub struct Share(usize);

impl Budget {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, used_bytes: AtomicUsize::new(0) }
    }

    /// Grows `share` to cover a transaction that holds `bytes`, or refuses and changes nothing.
    pub fn cover(&self, share: &mut Share, bytes: usize) -> Result<()> {
        let more = bytes.saturating_sub(FREE_BYTES + share.0);
        let grown = |used: usize| Some(used + more).filter(|&used| used <= self.limit_bytes);
        if more > 0 && self.used_bytes.fetch_update(Relaxed, Relaxed, grown).is_err() {
            let limit = self.limit_bytes >> 20;
            let message = format!("a projection's open transactions may hold {limit} MiB together");
            return Err(SqlError::limit(message).with_hint("Try later, or on another projection."));
        }
        share.0 += more;
        Ok(())
    }

    pub fn release(&self, share: Share) {
        if share.0 > 0 {
            self.used_bytes.fetch_sub(share.0, Relaxed);
        }
    }
}
