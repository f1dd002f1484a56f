//! Messages between log replicas, and the names of their other senders.

use std::time::Duration;

use daybook_format::excuse::ExcuseId;
use daybook_format::pull::{Piece, Pull, WantedEntries};
use daybook_format::{
    Batch, Hash, Incarnation, LogId, Position, ProjectionId, Term, Time, Timestamp, Tip,
};
use serde::{Deserialize, Serialize};

use crate::Floor;
use crate::serve::Bequest;

/// A projection, under its own number, or a tool, under one that no projection can have. Each has at
/// most one feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClientId(pub u64);

impl ClientId {
    pub fn projection(self) -> Option<ProjectionId> {
        self.0.try_into().ok().map(ProjectionId)
    }
}

/// A message from one replica to another. The transport authenticates the sender.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerMessage(pub(crate) Message);

impl PeerMessage {
    /// Whether to send it where it cannot delay the others.
    pub fn is_bulk(&self) -> bool {
        matches!(self.0, Message::Pull(_) | Message::Piece(_))
    }

    /// The position, if it tells a follower that the leader cannot vouch for one.
    pub fn calls_unreadable(&self) -> Option<Position> {
        if let Message::Tip(position, None) = self.0 { Some(position) } else { None }
    }

    /// The entries that sending it compresses, unless that has been done.
    pub fn entries(&self) -> Option<&Batch> {
        match &self.0 {
            Message::Raft { says: Says::Append(append), .. } => Some(&append.piece),
            _ => None,
        }
    }

    /// The size of the entries that it carries, or that it carries a piece of.
    pub(crate) fn work_bytes(&self) -> usize {
        match &self.0 {
            Message::Raft { says: Says::Append(append), .. } if !append.piece.is_empty() => {
                append.batch_bytes
            }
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
    Pull(Pull<WantedEntries>),
    Piece(Piece),
    /// To the leader: what is your hash at this committed position?
    AskTip(Position),
    /// The answer. It has no hash if the entry cannot be read.
    Tip(Position, Option<Hash>),
    /// From a replica that takes no part: how much of the log have you synced?
    AskHolding(u64),
    /// The answer.
    Holding(Holding),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Holding {
    pub ask: u64,
    pub term: Term,
    /// Its disk holds the log of that term's leader up to here. The origin, unless it counts.
    pub durable: Position,
    /// It knows the log to be committed up to here, and has that on its disk or below its floor.
    pub settled: Position,
    /// Where its log ends, if it is that leader.
    pub leader_last: Option<Position>,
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
    /// Ignored, since a pledge does its work. 0.6.0 may still send it, and later variants keep their numbers.
    InTheWay(Incarnation),
    /// From the leader: stand for election now, if your log ends at `last` as mine does.
    TakeOver {
        last: Position,
        locks: Vec<Bequest>,
    },
    /// From the leader: I have stopped leading.
    Resigned,
    /// From the leader: go on from here, since I have left what you lack to the archives.
    Floor(Box<Floor>),
    /// From the leader: a majority holds my incarnation entry at this position. Vote as if you did.
    AskPledge(Position),
    /// The answer.
    Pledge {
        to: Incarnation,
        at: Position,
    },
    /// The same answers from a process that holds this excuse. None does before cluster version 8.
    ExcusedVoteReply(ExcuseId, VoteReply),
    ExcusedAck(ExcuseId, Ack),
}

impl Says {
    /// As a process says it that holds `excuse`.
    pub fn under(self, excuse: Option<ExcuseId>) -> Self {
        match (self, excuse) {
            (Self::VoteReply(reply), Some(id)) => Self::ExcusedVoteReply(id, reply),
            (Self::Ack(ack), Some(id)) => Self::ExcusedAck(id, ack),
            (other, _) => other,
        }
    }

    /// Undoes [`Says::under`].
    pub fn split_excuse(self) -> (Self, Option<ExcuseId>) {
        match self {
            Self::ExcusedVoteReply(id, reply) => (Self::VoteReply(reply), Some(id)),
            Self::ExcusedAck(id, ack) => (Self::Ack(ack), Some(id)),
            other => (other, None),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ping {
    /// The sender's monotonic clock.
    pub sent: Time,
    pub clock: Timestamp,
    /// Whether it knows a time that a majority of the clocks agrees on.
    pub has_time: bool,
    pub echo: Option<Echo>,
    pub leads: bool,
    pub finds_leader_slow: bool,
    pub confirmed: bool,
    pub stalled: bool,
    /// Whether it would sync an entry that it was sent now.
    pub is_ready: bool,
    /// How many replicas it knows to count and be ready, itself among them, and no peer that leads.
    pub ready_followers: usize,
    /// How many projections reach it, and not its leader.
    pub stranded: usize,
    /// `None` if it hears no quorum, or should not lead.
    pub quorum_round_trip: Option<Duration>,
}

/// The oldest ping that had not been echoed. The newest would hide how long a peer stood still.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Echo {
    /// Another incarnation may have another clock.
    pub to: Incarnation,
    pub sent: Time,
    /// From reading that ping to sending this one.
    pub held: Duration,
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
    pub disk: DiskState,
    pub clock: Timestamp,
}

/// What a voter's disk has seen of its cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum DiskState {
    /// Not even the genesis.
    Empty,
    /// Nothing after the genesis, as a bundle has it.
    Unused,
    /// The same, but it has voted in an election of the first leader.
    Founding,
    /// An entry after the genesis, which shows that there has been a leader.
    Used,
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
    /// Set if the follower is to fetch the entries up to `commit`, which `before` then names.
    /// None is sent meanwhile.
    pub far: Option<Far>,
    /// The leader's last incarnation entry. An unconfirmed follower that answers promises to stay
    /// unconfirmed until it holds that entry.
    pub incarnations_at: Position,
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
    /// Where the log on its disk ends, whoever's it is.
    pub stored: Position,
    /// It knows the leader's log to be committed up to here.
    pub commit: Position,
    pub rewind: Option<Rewind>,
    pub assembled: Option<Assembled>,
    pub confirmed: bool,
    /// Its disk stands in for one that was lost.
    pub is_blank: bool,
    /// Its disk is full or far behind, and it wants no entries.
    pub stalled: bool,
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

/// What the leader tells a follower that is far behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Far {
    pub leader: LogId,
    /// The incarnation that the leader has heard from. A blank disk in its place must wait.
    pub to: Option<Incarnation>,
    /// Where the leader's sealed segments end.
    pub sealed: Position,
    /// Bytes of entries committed in a second, lately.
    pub write_rate: u64,
    /// Commits have stopped, so the fetch should not yield.
    pub is_needed: bool,
}
