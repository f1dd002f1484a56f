//! One client's wait for one value.

use daybook_format::Time;
use futures_channel::oneshot;

use super::Desk;
use crate::Projection;

/// The desk's end. Dropping it unanswered tells the client that its wait is over.
pub(crate) struct Waiter<T> {
    deadline: Time,
    sender: oneshot::Sender<T>,
}

/// The client's end.
pub(crate) type Reply<T> = oneshot::Receiver<T>;

impl<T> Waiter<T> {
    pub fn until(deadline: Time) -> (Self, Reply<T>) {
        let (sender, reply) = oneshot::channel();
        (Self { deadline, sender }, reply)
    }

    pub fn is_waiting(&self, now: Time) -> bool {
        now < self.deadline && !self.sender.is_canceled()
    }

    pub fn answers(&self, reply: &Reply<T>) -> bool {
        self.sender.is_connected_to(reply)
    }

    pub fn answer(self, value: T) {
        // A client that has gone away needs no answer.
        let _ = self.sender.send(value);
    }
}

impl Desk {
    pub(super) fn end_overdue_waits(&mut self, now: Time) {
        self.commit_points.expire(now);
        self.roll_call.expire(now);
        self.groups.expire(now);
        self.link.expire(now, self.commit_points.complete_at());
        self.positions.retain(|_, waiter| waiter.is_waiting(now));
        self.queries.retain(|_, waiter| waiter.is_waiting(now));
    }
}

impl Projection {
    /// Call while the driver is late. It sends nothing, so a stalled projection keeps no lock alive.
    pub fn end_overdue_waits(&self) {
        self.0.desk.lock().end_overdue_waits(self.0.host.now());
    }
}
