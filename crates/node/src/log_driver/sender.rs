//! Sending the core's messages, without the core's thread compressing or copying long ones.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, mpsc};

use daybook_cluster::{Dispatch, Lane, Network, Peer};
use daybook_format::parts::Part;
use daybook_format::protocol::{FromLog, Stretch};
use daybook_format::{Batch, LogId, ProjectionId};
use daybook_log::PeerMessage;

use crate::process::{Priority, spawn_worker};

/// Compressing or copying this much takes about as long as a woken thread waits for a core.
const LONG_TO_PACK_BYTES: usize = 48 << 10;
const LONG_TO_COPY_BYTES: usize = 256 << 10;

pub(super) enum Letter {
    Peer(LogId, PeerMessage),
    Projection(ProjectionId, FromLog),
}

impl Letter {
    fn lane(&self) -> Lane {
        let is_bulk = match self {
            Self::Peer(_, message) => message.is_bulk(),
            Self::Projection(_, message) => message.is_bulk(),
        };
        if is_bulk { Lane::Bulk } else { Lane::Main }
    }

    fn is_long(&self) -> bool {
        let entries: Option<&Batch> = match self {
            Self::Peer(_, message) => message.entries(),
            Self::Projection(_, FromLog::Feed { stretch, .. }) => Some(&stretch.entries),
            Self::Projection(..) => None,
        };
        self.lane() == Lane::Bulk
            || entries.is_some_and(|it| {
                let long =
                    if it.awaits_packing() { LONG_TO_PACK_BYTES } else { LONG_TO_COPY_BYTES };
                it.len_bytes() >= long
            })
    }

    fn send(&self, dispatch: &mut Dispatch) {
        match self {
            Self::Peer(to, message) => dispatch.send(Peer::Log(*to), self.lane(), message),
            Self::Projection(to, message) => {
                dispatch.send(Peer::Projection(*to), self.lane(), message)
            }
        }
    }
}

/// Appends keep their order, and so do feeds. Neither waits for the other, or for the bulk lane.
pub(super) struct Sender {
    network: Network,
    peers: Stage,
    feeds: Stage,
    bulk: Stage,
}

impl Sender {
    pub fn start(network: &Network) -> Self {
        let [peers, feeds, bulk] = ["append", "feed", "bulk"].map(|it| Stage::start(it, network));
        Self { network: network.clone(), peers, feeds, bulk }
    }

    /// A short letter leaves with `dispatch`, unless a long one is ahead of it.
    pub fn send(&self, mut letter: Letter, dispatch: &mut Dispatch) {
        if let Letter::Projection(to, message) = &letter
            && message.needs().is_some_and(|it| !self.network.supports(Peer::Projection(*to), it))
        {
            return;
        }
        if self.network.is_loopback()
            && let Letter::Projection(
                _,
                FromLog::Feed { stretch: Stretch { entries, .. }, .. }
                | FromLog::Part { part: Part::Bytes { bytes: entries, .. }, .. },
            ) = &mut letter
        {
            entries.leave_plain();
        }
        let stage = match &letter {
            _ if letter.lane() == Lane::Bulk => &self.bulk,
            Letter::Peer(..) => &self.peers,
            Letter::Projection(
                _,
                FromLog::Feed { .. } | FromLog::Offer { .. } | FromLog::Far { .. },
            ) => &self.feeds,
            Letter::Projection(..) => return letter.send(dispatch),
        };
        if letter.is_long() || stage.unsent.load(SeqCst) > 0 {
            stage.unsent.fetch_add(1, SeqCst);
            stage.letters.send(letter).expect("a stage runs until the process ends");
        } else {
            letter.send(dispatch);
        }
    }
}

/// A thread that sends in order. The core's windows bound its queue.
struct Stage {
    letters: mpsc::Sender<Letter>,
    unsent: Arc<AtomicUsize>,
}

impl Stage {
    fn start(name: &str, network: &Network) -> Self {
        let (letters, queue) = mpsc::channel::<Letter>();
        let stage = Self { letters, unsent: Arc::default() };
        let (network, unsent) = (network.clone(), stage.unsent.clone());
        spawn_worker(name, Priority::Normal, move || {
            for letter in queue {
                letter.send(&mut Dispatch::new(&network));
                unsent.fetch_sub(1, SeqCst);
            }
        });
        stage
    }
}
