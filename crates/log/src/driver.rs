//! What passes between a replica and the code that drives it.

use std::time::Duration;

use daybook_format::protocol::{Answer, FromLog, Stretch, ToLog};
use daybook_format::pull::{Pull, WantedEntries};
use daybook_format::{LogId, Position};

use crate::message::Message;
use crate::storage::{Requests, Work};
use crate::{ClientId, Done, Job, PeerMessage, Trim};

/// The longest that a driver should leave between steps.
pub const TICK: Duration = Duration::from_millis(10);

#[derive(Debug)]
pub enum Input {
    Peer {
        from: LogId,
        message: PeerMessage,
    },
    Client {
        from: ClientId,
        message: ToLog,
    },
    /// A hint that this peer's process has gone: its connection closed or was refused.
    /// It brings an election forward. A wrong hint does no harm.
    PeerDisconnected(LogId),
    /// A hint that this peer has begun on a large entry, and may be silent for up to this long.
    /// It holds until the peer is next heard, or disconnects.
    PeerBusy(LogId, Duration),
    /// A hint that more has come of that peer's next message, which has this many bytes.
    PeerSending(LogId, usize),
    /// This replica's own thread has been at such work, and has not been listening.
    WasBusy,
    /// The result of a job that this same replica value handed out.
    Done(Done),
    /// Prepares for a clean stop: pass on the leadership, and never seek it again.
    /// Keep stepping until [`crate::Replica::can_stop`], or for a second.
    HandOver,
    /// If this replica leads: pass the leadership to that one, should it be fit and up to date.
    /// It first waits for large entries, and is refused if they take too long: see [`crate::Drained`].
    HandOverTo(LogId),
    /// The same with no such wait.
    HandOverNow(LogId),
    /// Raises the floor, and unlinks what is below it. An order that does not fit is dropped.
    Trim(Trim),
}

impl Input {
    /// About how many bytes handling it, or the entry that it is a piece of, copies and hashes.
    pub fn work_bytes(&self) -> usize {
        match self {
            Self::Peer { message, .. } => message.work_bytes(),
            Self::Client { message, .. } => message.payload_bytes(),
            _ => 0,
        }
    }
}

/// Work for the driver. Messages may be lost, delayed, duplicated or reordered, though loss
/// and reordering cost time. What is in flight to each receiver is bounded.
#[derive(Debug)]
pub enum Effect {
    SendPeer {
        to: LogId,
        message: PeerMessage,
    },
    SendClient {
        to: ClientId,
        message: FromLog,
    },
    /// Call [`Job::run`] on any thread, and pass the result back as [`Input::Done`].
    /// Jobs may run in any order and at once, but none may be dropped.
    Run(Job),
}

impl Effect {
    /// About how many bytes sending it, or the entry that it is a piece of, copies. The bulk lane
    /// is left out, since it holds up nothing that a peer waits for.
    pub fn work_bytes(&self) -> usize {
        match self {
            Self::SendPeer { message, .. } => message.work_bytes(),
            Self::SendClient { message: FromLog::Feed { stretch, .. }, .. } => {
                stretch.entries.len_bytes()
            }
            _ => 0,
        }
    }
}

/// The effects of the step in progress. None leaves before the marker is written.
#[derive(Debug, Default)]
pub(crate) struct Outbox(pub Vec<Effect>);

impl Outbox {
    pub fn peer(&mut self, to: LogId, message: Message) {
        self.0.push(Effect::SendPeer { to, message: PeerMessage(message) });
    }

    pub fn client(&mut self, to: ClientId, message: FromLog) {
        self.0.push(Effect::SendClient { to, message });
    }

    /// Answers a query with its entries, or says that they cannot be read.
    pub fn answer(&mut self, client: ClientId, ask: u64, stretch: Option<Stretch>) {
        let answer = stretch.map_or(Answer::Unavailable, Answer::Entries);
        self.client(client, FromLog::Answer { ask, answer });
    }
}

impl Requests for Outbox {
    fn pull(&mut self, to: LogId, pull: Pull<WantedEntries>) {
        self.peer(to, Message::Pull(pull));
    }

    fn ask_tip(&mut self, to: LogId, position: Position) {
        self.peer(to, Message::AskTip(position));
    }

    fn run(&mut self, work: Work) {
        self.0.push(Effect::Run(Job(Box::new(work))));
    }
}
