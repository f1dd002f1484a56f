//! How far records are safe, and the readers that wait for theirs to be.

use std::collections::VecDeque;

use daybook_lock::Mutex;
use tokio::sync::oneshot;

/// Names a record, and so all before it. Records count from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

/// A reader is woken once, by the sync or commit that covers its record, and by no earlier one.
#[derive(Default)]
pub struct Safe(Mutex<State>);

#[derive(Default)]
struct State {
    /// Invariant: every record up to this one is safe.
    last: Ticket,
    /// Invariant: in order, and all after `last`.
    waiters: VecDeque<(Ticket, oneshot::Sender<()>)>,
}

impl Safe {
    /// `None` if the record is safe already.
    pub fn wait_for(&self, ticket: Ticket) -> Option<oneshot::Receiver<()>> {
        let mut state = self.0.lock();
        (ticket > state.last).then(|| {
            let (waiter, reply) = oneshot::channel();
            let place = state.waiters.partition_point(|(other, _)| *other <= ticket);
            state.waiters.insert(place, (ticket, waiter));
            reply
        })
    }

    pub fn last(&self) -> Ticket {
        self.0.lock().last
    }

    pub fn covers(&self, ticket: Ticket) -> bool {
        ticket <= self.last()
    }

    pub fn raise(&self, last: Ticket) {
        let mut state = self.0.lock();
        state.last = state.last.max(last);
        let count = state.waiters.partition_point(|(ticket, _)| *ticket <= last);
        let covered: Vec<_> = state.waiters.drain(..count).collect();
        drop(state);
        covered.into_iter().for_each(|(_, waiter)| _ = waiter.send(()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readers_are_answered_by_their_tickets_whatever_order_they_came_in() {
        let safe = Safe::default();
        let mut replies = [3, 1, 2].map(|ticket| safe.wait_for(Ticket(ticket)).unwrap());
        safe.raise(Ticket(2));
        assert_eq!(replies.each_mut().map(|reply| reply.try_recv().is_ok()), [false, true, true]);
        safe.raise(Ticket(1));
        assert!(safe.wait_for(Ticket(2)).is_none() && safe.wait_for(Ticket(3)).is_some());
    }
}
