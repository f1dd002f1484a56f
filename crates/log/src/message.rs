//! Messages between log replicas.

use daybook_format::protocol::Stretch;
use daybook_format::{Batch, Hash, Incarnation, Position, Term, Time, Timestamp, Tip};
use serde::{Deserialize, Serialize};

use crate::raft::Ping;
use crate::storage::sealed::Packed;

/// A message from one replica to another. The transport authenticates the sender.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerMessage(pub(crate) Message);

impl PeerMessage {
    /// Whether to send it where it cannot delay the others.
    pub fn is_bulk(&self) -> bool {
        matches!(self.0, Message::Blocks { .. })
    }

    /// The entries that sending it compresses, unless that has been done.
    pub fn entries(&self) -> Option<&Batch> {
        match &self.0 {
            Message::Raft { says: Says::Append(append), .. } => Some(&append.piece),
            Message::Fetched { found: Found::Entries(stretch), .. } => Some(&stretch.entries),
            _ => None,
        }
    }

    /// The size of the entries that it carries, or that it carries a piece of.
    pub(crate) fn work_bytes(&self) -> usize {
        match &self.0 {
            Message::Raft { says: Says::Append(append), .. } if !append.piece.is_empty() => {
                append.batch_bytes
            }
            Message::Fetched { found: Found::Entries(stretch), .. } => stretch.entries.len_bytes(),
            Message::Blocks { blocks, .. } => blocks.iter().map(|block| block.bytes.len()).sum(),
            _ => 0,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Message {
    Raft {
        term: Term,
        incarnation: Incarnation,
        says: Says,
    },
    Fetch(Fetch),
    Fetched {
        ask: u64,
        found: Found,
    },
    /// Asks for the first sealed blocks of `after + 1..=last`, to refill an empty disk.
    FetchBlocks {
        after: Position,
        last: Position,
    },
    /// None, if the next entry is not sealed here or cannot be read.
    Blocks {
        after: Position,
        blocks: Vec<Packed>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Says {
    RequestVote(VoteRequest),
    VoteReply(VoteReply),
    Append(Append),
    Ack(Ack),
    /// Starts no term, and ends none.
    Ping(Ping),
    /// Your term is over. Mine is on the envelope.
    Outdated,
    /// My log has named a later incarnation of you than this one, and that one is silent.
    Retired(Incarnation),
    /// From the leader: stand for election now, if your log ends at `last` as mine does.
    TakeOver {
        last: Position,
    },
    /// From the leader: I have stopped leading.
    Resigned,
}

/// Asks for a vote in the sender's term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VoteRequest {
    /// If set, it names a pre-vote, which only asks whether a vote in the next term would be given.
    pub pre_vote: Option<u64>,
    pub last_term: Term,
    pub last: Position,
    /// The least that the monotonic clock of this term's leader can show, if one was heard.
    pub leader_clock: Option<Time>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VoteReply {
    pub to: Incarnation,
    pub pre_vote: Option<u64>,
    pub granted: bool,
    pub confirmed: bool,
    pub blank: bool,
    pub clock: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Append {
    /// Rises within a term. An answer that echoes it was sent after the round began.
    pub round: u64,
    /// The leader's monotonic clock.
    pub sent: Time,
    /// Rises each time that the leader rewinds this follower, so that one gap costs one rewind.
    pub attempt: u64,
    pub commit: Position,
    /// Where the leader's sealed segments end.
    pub sealed: Position,
    /// The leader's last roster entry. An unconfirmed follower that answers promises to stay
    /// unconfirmed until it holds that entry.
    pub roster_at: Position,
    pub before: Tip,
    pub after: Tip,
    /// The batch from `before` to `after`, or one piece of it. A very large entry goes in
    /// pieces, so that the follower keeps hearing from its leader.
    pub piece: Batch,
    pub piece_offset: usize,
    pub batch_bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ack {
    pub to: Incarnation,
    pub round: u64,
    /// The follower's disk holds the leader's log up to here.
    pub durable: Position,
    pub rewind: Option<Rewind>,
    pub assembled: Option<Assembled>,
    pub confirmed: bool,
    /// Its disk is full or far behind, and it wants no entries.
    pub stalled: bool,
    pub clock: Timestamp,
}

/// The follower has this much of the batch that ends at `last`, which is coming in pieces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Assembled {
    pub attempt: u64,
    pub last: Position,
    pub bytes: usize,
}

/// An append of this attempt did not join on. Send again from `after`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Rewind {
    pub attempt: u64,
    pub after: Position,
}

/// Asks for the first entries of `after + 1..=last`, to replace damaged ones. They must be
/// committed, unless the peer's log has `hash` at `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fetch {
    pub ask: u64,
    pub after: Position,
    pub last: Position,
    pub hash: Option<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Found {
    Entries(Stretch),
    /// The peer does not have them. It has committed an entry of `committed_term`, and its log
    /// ends at `last`.
    Absent {
        committed_term: Term,
        last: Position,
    },
    /// The peer may have had them, but cannot read them.
    Damaged,
}
