//! Each role's part of the pool of threads that queries spread their work over.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crate::Ticket;
use crate::line::Role;

/// Invariant: each is the sum of the role's [`Helpers`].
#[derive(Default)]
pub(crate) struct Lent(BTreeMap<Role, usize>);

/// The right to some of those threads.
pub struct Helpers {
    ticket: Arc<Ticket>,
    count: usize,
}

impl Helpers {
    /// It never waits. A role gets up to half of what the others leave of the `pool`.
    pub fn take(ticket: Arc<Ticket>, wanted: usize, pool: usize) -> Self {
        let mut lent = ticket.queue.lent.lock();
        let all: usize = lent.0.values().sum();
        let own = lent.0.entry(ticket.id.role).or_default();
        let count = wanted.min((pool.saturating_sub(all - *own) / 2).saturating_sub(*own));
        *own += count;
        drop(lent);
        ticket.helpers.fetch_add(count, Relaxed);
        Self { ticket, count }
    }

    pub fn count(&self) -> usize {
        self.count
    }
}

impl Drop for Helpers {
    fn drop(&mut self) {
        self.ticket.helpers.fetch_sub(self.count, Relaxed);
        self.ticket.queue.lent.lock().0.retain(|role, own| {
            *own -= if *role == self.ticket.id.role { self.count } else { 0 };
            *own > 0
        });
    }
}
