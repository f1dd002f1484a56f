//! The way in to the core, from any thread.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::thread::Thread;

use daybook_cluster::{Event, Lane, Peer, frame};
use daybook_format::Position;
use daybook_format::protocol::{Answer, Query, ToLog};
use daybook_lock::Mutex;
use daybook_log::{ClientId, Effect, Input};
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::task::block_in_place;

use super::jobs::WriteTimes;
use super::orderer::Orderer;
use super::witness::WitnessHandle;

/// With this many messages waiting for the core, sockets are no longer read.
const WAITING_MESSAGES: usize = 512;
/// Sockets never wait while more than this is decoded.
const LONG_TO_DECODE_BYTES: usize = 512 << 10;

/// Each job and each operator's connection has at most one out.
pub(super) enum Arrival {
    Input(Input),
    Query(Query, oneshot::Sender<Answer>),
    /// For a commit point that a quorum has confirmed. Only a leader replies.
    AskCommit(oneshot::Sender<Position>),
    /// One of the tree's answers.
    Effect(Effect),
}

pub(super) struct Inbox {
    /// It has its messages before the core could, so it never waits for a step.
    pub witness: WitnessHandle,
    waiting: Mutex<Vec<Arrival>>,
    emptied: Notify,
    /// Whether the core's steps leave time for the sockets, so that one thread can do both.
    pub has_time: AtomicBool,
    /// The size of the long messages being decoded. Until they are, the core hears nobody.
    pub decoding_bytes: AtomicUsize,
    pub write_times: Mutex<WriteTimes>,
    pub orderer: OnceLock<Mutex<Orderer>>,
    pub thread: OnceLock<Thread>,
}

impl Inbox {
    pub fn new(witness: WitnessHandle) -> Self {
        let (waiting, emptied, has_time, decoding_bytes, write_times, orderer, thread) =
            Default::default();
        Self { witness, waiting, emptied, has_time, decoding_bytes, write_times, orderer, thread }
    }

    /// Leaves it for the core's own thread.
    pub fn leave(&self, arrival: Arrival) {
        self.waiting.lock().push(arrival);
        self.wake();
    }

    /// The same, but a core that has time is stepped on this thread.
    pub fn deliver(&self, arrival: Arrival) {
        self.waiting.lock().push(arrival);
        self.step_or_wake();
    }

    fn step_or_wake(&self) {
        let may_step = self.has_time.load(Relaxed);
        let orderer = self.orderer.get().filter(|_| may_step).and_then(Mutex::try_lock);
        let stepped = orderer.and_then(|mut it| it.step_if_brief(self).then(|| it.take_dispatch()));
        match stepped {
            Some(dispatch) => drop(dispatch),
            None => self.wake(),
        }
    }

    fn wake(&self) {
        self.thread.get().into_iter().for_each(Thread::unpark);
    }

    /// Swaps what is waiting for an empty list.
    pub fn take(&self, into: &mut Vec<Arrival>) {
        std::mem::swap(&mut *self.waiting.lock(), into);
        if into.len() >= WAITING_MESSAGES {
            self.emptied.notify_one();
        }
    }

    /// Decodes and decompresses what the network brings, and prepares its proposals.
    pub async fn receive(self: Arc<Self>, mut events: mpsc::Receiver<Event>) {
        let (mut arrived, mut arrivals) = (Vec::new(), Vec::new());
        while events.recv_many(&mut arrived, WAITING_MESSAGES).await > 0 {
            let bytes: usize = arrived.iter().map(Event::bytes).sum();
            let mut decode_all = || {
                arrivals.extend(
                    arrived
                        .drain(..)
                        .filter_map(|it| decode(it, &self.witness))
                        .map(Arrival::Input),
                )
            };
            if bytes < LONG_TO_DECODE_BYTES {
                decode_all();
            } else {
                self.decoding_bytes.store(bytes, Relaxed);
                block_in_place(decode_all);
                self.decoding_bytes.store(0, Relaxed);
            }
            if arrivals.is_empty() {
                continue;
            }
            self.waiting.lock().append(&mut arrivals);
            self.step_or_wake();
            while self.waiting.lock().len() >= WAITING_MESSAGES {
                self.emptied.notified().await;
            }
        }
    }
}

/// The sender's certificate decides what its bytes can mean, so a projection cannot vote.
fn decode(event: Event, witness: &WitnessHandle) -> Option<Input> {
    let (from, input) = match event {
        Event::Message { from: sender @ Peer::Log(from), message } => {
            (sender, frame::decode(&message).map(|message| Input::Peer { from, message }))
        }
        Event::Message { from: sender @ Peer::Projection(id), message } => {
            let from = ClientId(id.0.into());
            match frame::decode(&message) {
                Ok(ToLog::Witness(message)) => {
                    witness.hear(id, message);
                    return None;
                }
                decoded => (sender, decoded.map(|message| Input::Client { from, message })),
            }
        }
        Event::Busy(Peer::Log(peer), limit) => return Some(Input::PeerBusy(peer, limit)),
        Event::Arriving { from: Peer::Log(peer), lane: Lane::Main, bytes } => {
            return Some(Input::PeerSending(peer, bytes));
        }
        Event::Disconnected(Peer::Log(peer)) => return Some(Input::PeerDisconnected(peer)),
        _ => return None,
    };
    if let Ok(Input::Client { message: ToLog::Propose { proposals, .. }, .. }) = &input {
        proposals.prepare();
    }
    input.inspect_err(|error| tracing::warn!(%from, %error, "dropped a bad message")).ok()
}
