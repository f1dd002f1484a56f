//! Sending from the thread that has the messages, so that no other has to wake for them.

use std::sync::Arc;

use serde::Serialize;

use super::channel::Kind;
use super::outbox::Outbox;
use super::{Lane, Network};
use crate::Peer;

/// Gathers messages, and writes them as it is dropped: once to each connection, and never waiting.
/// They keep their order with those of [`Network::send`].
///
/// Drop it soon, and outside any lock that others wait for, since each write is a system call.
#[must_use]
pub struct Dispatch {
    network: Network,
    filled: Vec<(Peer, Arc<Outbox>)>,
}

impl Dispatch {
    pub fn new(network: &Network) -> Self {
        Self { network: network.clone(), filled: Vec::new() }
    }

    pub fn send(&mut self, to: Peer, lane: Lane, message: &impl Serialize) {
        self.network.with_outbox(to, lane, |outbox| {
            let room = outbox.push_quietly(Kind::Message, message);
            if !self.filled.iter().any(|(_, it)| Arc::ptr_eq(it, &outbox)) {
                self.filled.push((to, outbox));
            }
            room
        });
    }

    /// Has the connections' tasks write what is for projections, while this thread writes the rest.
    pub fn leave_projections(&mut self) {
        let left = self.filled.extract_if(.., |(to, _)| !to.is_log());
        left.for_each(|(_, outbox)| outbox.wake_task());
    }
}

impl Drop for Dispatch {
    fn drop(&mut self) {
        // Every write waits for what goes to log replicas, and only a few for any one projection's.
        self.filled.sort_by_key(|(to, _)| !to.is_log());
        self.filled.iter().for_each(|(_, outbox)| outbox.write_here(self.network.traffic()));
    }
}
