//! The thread that applies long stretches of the log, so that clients do not wait behind them.
//!
//! A short stretch is applied where it arrives, since waking a thread would take longer.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use daybook_cluster::Network;
use daybook_projection::{Host, Input, Projection};
use tokio::sync::mpsc;

use crate::process::{Priority, spawn_worker};

/// About 50 µs of work.
const LONG_STRETCH_BYTES: usize = 24 << 10;
/// The feed's window bounds their bytes.
const QUEUED_INPUTS: usize = 4096;

pub(super) struct Applier {
    inputs: mpsc::Sender<Input>,
    unfinished: Arc<AtomicUsize>,
}

impl Applier {
    pub fn start(projection: &Projection, network: &Network, host: Arc<dyn Host>) -> Self {
        let (inputs, mut queue) = mpsc::channel(QUEUED_INPUTS);
        let applier = Self { inputs, unfinished: Arc::default() };
        let (projection, network) = (projection.clone(), network.clone());
        let unfinished = Arc::clone(&applier.unfinished);
        spawn_worker("apply", Priority::Normal, move || {
            let mut effects = Vec::new();
            while let Some(input) = queue.blocking_recv() {
                // Only the driver flushes, so that proposals leave in order.
                projection.handle(input, &mut effects);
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
        self.unfinished.fetch_add(1, SeqCst);
        self.inputs.send(input).await.expect("the thread runs until the process ends");
        None
    }
}
