//! One role's part of the process's total.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::AtomicIsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::Allowance;

/// Invariant: each field is the sum of its kind of [`crate::Account`], of those above zero.
#[derive(Debug, Default)]
pub struct Share {
    queued_bytes: AtomicIsize,
    unqueued_bytes: AtomicIsize,
}

/// Whether the queue of reports already holds some work to its role's limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Queued,
    Unqueued,
}

/// An account's place in a share.
#[derive(Clone, Debug)]
pub(crate) struct Member(Arc<Share>, Kind);

thread_local! {
    static CURRENT: RefCell<Option<Member>> = const { RefCell::new(None) };
}

impl Share {
    /// Each account that `work` opens on this thread counts toward the share.
    pub fn enter<T>(self: &Arc<Self>, kind: Kind, work: impl FnOnce() -> T) -> T {
        struct Restore(Option<Member>);

        impl Drop for Restore {
            fn drop(&mut self) {
                CURRENT.set(self.0.take());
            }
        }

        let _restore = Restore(CURRENT.replace(Some(Member(Arc::clone(self), kind))));
        work()
    }
}

impl Member {
    #[inline]
    pub fn current() -> Option<Self> {
        CURRENT.with_borrow(Clone::clone)
    }

    pub fn add(&self, growth: isize) {
        match self.1 {
            Kind::Queued => self.0.queued_bytes.fetch_add(growth, Relaxed),
            Kind::Unqueued => self.0.unqueued_bytes.fetch_add(growth, Relaxed),
        };
    }

    /// The bytes held under the nearest limit, and that limit. Each kind may have what one statement
    /// may, and both together leave an eighth of the process's total to other roles.
    pub fn usage(&self, allowance: Allowance) -> (usize, usize) {
        let [queued, unqueued] = [&self.0.queued_bytes, &self.0.unqueued_bytes]
            .map(|bytes| bytes.load(Relaxed).max(0) as usize);
        let both = queued.min(allowance.bytes) + unqueued;
        let limit = allowance.bytes.max(allowance.process_bytes / 8 * 7);
        match self.1 {
            Kind::Unqueued if queued < limit - allowance.bytes => (unqueued, allowance.bytes),
            _ => (both, limit),
        }
    }
}
