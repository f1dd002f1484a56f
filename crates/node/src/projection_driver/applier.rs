//! The thread that applies long stretches of the log, so that clients do not wait behind them.
//!
//! A short stretch is applied where it arrives, since waking a thread would take longer. Another
//! thread takes the pieces of a fetch, so that they are timed and unpacked beside the applying.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::Duration;

use bytes::Bytes;
use daybook_cluster::{Event, Network, Peer};
use daybook_format::LogId;
use daybook_format::protocol::FromLog;
use daybook_projection::{Host, Input, Projection};
use daybook_session::Engine;
use tokio::sync::mpsc;

use crate::process::{Priority, spawn_worker};

/// About 50 µs of work.
const LONG_STRETCH_BYTES: usize = 24 << 10;
/// The same, compressed.
const LONG_MESSAGE_BYTES: usize = LONG_STRETCH_BYTES / 2;
/// The feed's window bounds their bytes.
const QUEUED_INPUTS: usize = 4096;
/// How often to look whether the store has room for fetched entries that wait.
const ROOM_INTERVAL: Duration = Duration::from_millis(2);

enum Work {
    Decoded(Input),
    Encoded(LogId, Bytes),
}

pub(super) struct Applier {
    /// The fetch's budget bounds them.
    pieces: Sender<(LogId, Bytes)>,
    inputs: mpsc::Sender<Work>,
    unfinished: Arc<AtomicUsize>,
}

impl Applier {
    pub fn start(
        projection: &Projection,
        engine: &Engine,
        network: &Network,
        host: Arc<dyn Host>,
    ) -> Self {
        let (inputs, mut queue) = mpsc::channel(QUEUED_INPUTS);
        let unfinished = Arc::default();
        let pieces = start_unpacking(projection, engine, network, &inputs, &unfinished);
        let applier = Self { pieces, inputs, unfinished };
        let (projection, engine, network) = (projection.clone(), engine.clone(), network.clone());
        let unfinished = Arc::clone(&applier.unfinished);
        spawn_worker("apply", Priority::Normal, move || {
            let mut effects = Vec::new();
            while let Some(work) = queue.blocking_recv() {
                let input = match work {
                    Work::Decoded(input) => Some(input),
                    Work::Encoded(from, message) => super::from_log(&engine, from, &message),
                };
                // Only the driver flushes, so that proposals leave in order.
                input.into_iter().for_each(|input| projection.handle(input, &mut effects));
                super::send(&network, &mut effects);
                unfinished.fetch_sub(1, SeqCst);
                host.wake();
            }
        });
        applier
    }

    /// Takes a long stretch, and whatever would have to wait for one. Gives anything else back.
    pub async fn offer(&self, input: Input) -> Option<Input> {
        let is_taken = input
            .feed_bytes()
            .is_some_and(|bytes| bytes >= LONG_STRETCH_BYTES || self.unfinished.load(SeqCst) > 0);
        if !is_taken {
            return Some(input);
        }
        self.take(Work::Decoded(input)).await;
        None
    }

    /// Takes a tick that would have to wait for a stretch, and returns whether it did. Ticks must not
    /// fill the queue, or the driver would stop too, so it drops those that find it half full.
    pub fn offer_tick(&self) -> bool {
        let is_taken = self.unfinished.load(SeqCst) > 0;
        if is_taken
            && self.inputs.capacity() > QUEUED_INPUTS / 2
            && let Ok(room) = self.inputs.try_reserve()
        {
            self.unfinished.fetch_add(1, SeqCst);
            room.send(Work::Decoded(Input::Tick));
        }
        is_taken
    }

    /// Takes a long message from the log before it is decoded, which includes decompressing it.
    pub async fn offer_packed(&self, event: Event) -> Option<Event> {
        match event {
            Event::Message { from: Peer::Log(from), message } if FromLog::is_piece(&message) => {
                self.pieces.send((from, message)).expect("the thread runs until the process ends");
                None
            }
            Event::Message { from: Peer::Log(from), message }
                if message.len() >= LONG_MESSAGE_BYTES =>
            {
                self.take(Work::Encoded(from, message)).await;
                None
            }
            event => Some(event),
        }
    }

    async fn take(&self, work: Work) {
        self.unfinished.fetch_add(1, SeqCst);
        self.inputs.send(work).await.expect("the thread runs until the process ends");
    }
}

fn start_unpacking(
    projection: &Projection,
    engine: &Engine,
    network: &Network,
    inputs: &mpsc::Sender<Work>,
    unfinished: &Arc<AtomicUsize>,
) -> Sender<(LogId, Bytes)> {
    let (pieces, queue) = channel::<(LogId, Bytes)>();
    let (projection, engine, network) = (projection.clone(), engine.clone(), network.clone());
    let (inputs, unfinished) = (inputs.clone(), unfinished.clone());
    spawn_worker("fetch", Priority::Normal, move || {
        let mut effects = Vec::new();
        loop {
            let pause = if projection.has_packed() { ROOM_INTERVAL } else { Duration::MAX };
            let piece = match queue.recv_timeout(pause) {
                Ok((from, message)) => super::from_log(&engine, from, &message),
                Err(RecvTimeoutError::Timeout) => None,
                Err(RecvTimeoutError::Disconnected) => return,
            };
            let unpacked = piece.map(|piece| projection.unpack(piece, &mut effects));
            for input in unpacked.unwrap_or_else(|| projection.unpack_more()) {
                unfinished.fetch_add(1, SeqCst);
                _ = inputs.blocking_send(Work::Decoded(input));
            }
            super::send(&network, &mut effects);
        }
    });
    pieces
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ticks_behind_a_stretch_never_fill_the_queue() {
        let (inputs, queue) = mpsc::channel(QUEUED_INPUTS);
        let applier = Applier { pieces: channel().0, inputs, unfinished: Arc::default() };
        assert!(!applier.offer_tick());
        applier.unfinished.store(1, SeqCst);
        assert!((0..2 * QUEUED_INPUTS).all(|_| applier.offer_tick()));
        assert_eq!(queue.len(), QUEUED_INPUTS / 2);
        assert_eq!(applier.unfinished.load(SeqCst), 1 + queue.len());
    }
}
