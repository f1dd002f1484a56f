//! Messages between projections and log replicas.
//!
//! Any message may be lost, delayed, duplicated or reordered. The transport authenticates
//! the sender.

pub mod cut;

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use self::cut::{Cut, Leaves, LoggedCut};
use crate::parts::{Offer, Part, ProposalPart, WantedPart};
use crate::poll::{Footprint, Silences, Standing};
use crate::pull::{Piece, Pull, WantedEntries};
use crate::queue::{News, Note};
use crate::witness::{FromWitness, ToWitness};
use crate::{
    Batch, ClusterVersion, Hash, LinkName, LogId, Position, Proposals, Refusal, Term, Timestamp,
    Tip,
};

/// The most silence that one announcement of long work allows.
pub const LONGEST_WORK: Duration = Duration::from_secs(10);
/// How long the leader heeds one [`ToLog::Behind`].
pub const BEHIND_LIFE: Duration = Duration::from_millis(120);
/// The longest that a planned handover waits for large entries to be applied.
pub const LONGEST_DRAIN: Duration = Duration::from_secs(6);
/// The wait limit of a node's own requests, which have no session to set one.
pub const OWN_WAIT_LIMIT: Duration = Duration::from_secs(5);

/// From a projection to a log replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToLog {
    /// To any replica: send the committed entries after `after`, from now on. The same `feed`
    /// again reports progress, which reopens the window of bytes in flight and keeps the feed
    /// alive; another `feed` starts again from `after`. Sent at least every 100 ms.
    /// `round_trip` is that of its last fetch, which says how near fetching can bring it.
    Follow { feed: u64, after: Position, round_trip: Duration },
    /// Ends a feed. One that hears no `Follow` for a second ends by itself.
    Unfollow { feed: u64 },
    /// To any replica: part of a fetch of old entries.
    Pull(Pull<WantedEntries>),
    /// To the leader: append a [`crate::Kind::Link`] entry, unless this term has one with the
    /// same process and this count or a higher one. The projection learns of it by applying it.
    OpenLink(LinkName),
    /// To the leader. `link` is the position of a link entry of the current term.
    Propose { link: Position, proposals: Proposals },
    /// To the leader, about this link's places in its queue.
    Queue { link: Position, notes: Vec<Note> },
    /// To the leader: a large proposal follows, and may keep this link silent for so much longer.
    AllowSilence { link: Position, silence: Duration },
    /// To the leader: a commit point confirmed by a quorum after this message arrived.
    AskCommit { ask: u64 },
    /// To the leader: append an entry, if its clock is past `after` and its last entry is not.
    AskMark { after: Timestamp },
    /// To any replica, about committed entries. Backups and offline tools ask too.
    Query { ask: u64, query: Query },
    /// To the leader: this link's projection has writers, and is falling behind. For a moment,
    /// refuse as busy the bulk proposals of other links. It affects progress only.
    Behind { link: Position },
    /// To every replica at once. Only the leader's copy has footprints. A leader that has nothing
    /// to report yet also takes it as an `AskCommit`.
    Poll { ask: u64, footprints: Vec<Footprint> },
    /// To a follower that answers, and to the leader of `term`, which has long been out of reach.
    Stranded { term: Term },
    /// To any replica, whose driver gives it to the witness.
    Witness(ToWitness),
    /// `Follow`, from cluster version 6 on: long entries are to be offered, and not sent.
    FollowOffers { feed: u64, after: Position, round_trip: Duration },
    /// To any replica, about an entry that a feed has offered.
    AskPart(WantedPart),
    /// To the leader, which only keeps it.
    SendAhead { link: Position, part: ProposalPart },
    /// `Propose`, for the one of that number and size, which has all arrived.
    ProposeAhead { link: Position, number: u64, bytes: usize, sequence: u64 },
    /// To the leader, with each `AskCommit` of a projection that serves, from cluster version 7 on.
    /// It affects only when a handover begins.
    Pace { applied: Position },
    /// `Pull`, from cluster version 7 on. A stream that it opens ends at a large entry, with an offer of that.
    PullOffers(Pull<WantedEntries>),
    /// Answers `AskReach`: the replicas that have just answered a poll. It affects only who leads.
    Reach(Vec<LogId>),
    /// To the leader: how long ago could it last have given each projection a fresh commit point?
    AskSilences,
}

/// A proposal is bulk if its body has this many bytes.
pub const BULK_BYTES: usize = 16 << 10;

impl ToLog {
    /// What its receiver must support, if not every build that may be in the cluster does.
    pub fn needs(&self) -> Option<ClusterVersion> {
        matches!(self, Self::Reach(_) | Self::AskSilences).then_some(ClusterVersion::EIGHTH)
    }

    /// Whether to send it where it cannot delay the others.
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::SendAhead { .. })
    }

    /// About the size of the bodies and reads that it carries, or carries a part of.
    pub fn payload_bytes(&self) -> usize {
        match self {
            Self::Propose { proposals, .. } => proposals.len_bytes(),
            Self::SendAhead { part, .. } => part.whole_bytes,
            Self::ProposeAhead { bytes, .. } => *bytes,
            Self::Queue { notes, .. } => notes.iter().map(Note::payload_bytes).sum(),
            _ => 0,
        }
    }
}

/// From a log replica to a projection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromLog {
    /// Part of a fetch. [`FromLog::is_piece`] needs it to come first.
    Piece(Piece),
    /// Committed entries, the moment that they commit. With nothing to send, an empty stretch
    /// goes every 50 ms, at the lower of the feed's position and the replica's commit point.
    Feed {
        feed: u64,
        stretch: Stretch,
        commit: Position,
        leader: Leadership,
    },
    /// In place of `Feed`, to a projection that is too far behind to be fed. It fetches the
    /// entries instead. The log has lately grown by `write_rate` bytes a second.
    Far {
        feed: u64,
        commit: Position,
        write_rate: u64,
        leader: Leadership,
    },
    /// Answers a message that only the leader can act on.
    NotLeader(Leadership),
    /// The leader does not know this link, or it has ended. Open another.
    LinkEnded {
        link: Position,
    },
    /// Pairs of a proposal's sequence and its refusal.
    Refused {
        link: Position,
        refusals: Vec<(u64, Refusal)>,
    },
    /// Pairs of a proposal's sequence and the position at which it has committed.
    Committed {
        link: Position,
        commits: Vec<(u64, Position)>,
        /// Rising. Each of those entries has the time of the last pair that is not after it.
        times: Vec<(Position, Timestamp)>,
    },
    Place {
        link: Position,
        place: u64,
        news: News,
    },
    /// `clock` is the present, if a majority of the replicas' clocks agrees on it.
    Commit {
        ask: u64,
        commit: Tip,
        clock: Option<Timestamp>,
        leader: Leadership,
    },
    Answer {
        ask: u64,
        answer: Answer,
    },
    Polled {
        ask: u64,
        standing: Standing,
    },
    Witness(FromWitness),
    /// Answers `AskPart`. [`FromLog::is_piece`] needs it to be the thirteenth.
    Part {
        entry: Position,
        part: Part,
    },
    /// In place of `Feed`, for one long entry. The feed goes on behind it.
    Offer {
        feed: u64,
        offer: Offer,
        commit: Position,
        leader: Leadership,
    },
    /// Answers `SendAhead`.
    Arrived {
        link: Position,
        number: u64,
        bytes: Range<usize>,
    },
    /// From a leader that some other projection cannot reach: which replicas can this one?
    AskReach,
    /// Answers `AskSilences`.
    Silences(Silences),
    /// Answers a `Follow` from before this cut, whose entries the replica may be unable to give.
    Cut(LoggedCut),
}

impl FromLog {
    /// As [`ToLog::needs`].
    pub fn needs(&self) -> Option<ClusterVersion> {
        matches!(self, Self::AskReach | Self::Silences(_) | Self::Cut(_))
            .then_some(ClusterVersion::EIGHTH)
    }

    /// Tells a piece or a part from other messages, without the work of decoding them.
    pub fn is_piece(encoded: &[u8]) -> bool {
        matches!(encoded.first(), Some(0 | 12))
    }

    /// Whether to send it where it cannot delay the others.
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Piece(_) | Self::Part { .. } | Self::Answer { .. })
    }
}

/// Who leads, as far as the sender knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leadership {
    pub term: Term,
    pub leader: Option<LogId>,
}

/// Committed entries, with the log's hashes on both sides of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    pub before: Tip,
    pub entries: Batch,
    pub after: Tip,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// The entries in `after + 1..=last`: about a megabyte of them, and at least one unless
    /// `after == last`, which asks only for the hash there. If the first has been destroyed, the answer
    /// is [`Answer::Leaves`].
    Entries { after: Position, last: Position },
    /// The root of the replica's tree over entries `1..=size`, unsigned. It is disputed if the
    /// asker has heard several, and no two the same.
    Root { size: Position, is_disputed: bool },
    /// Evidence about the tree of `size`, whose `root` two computations have agreed on. A replica
    /// with another root gives none, and makes its tree again.
    Prove { size: Position, root: Hash, claim: Claim },
    /// The latest cut that the replica has found in its log. From cluster version 8.
    Cut,
    /// One piece of a cut's base, which the replica reads from an archive. The asker checks it.
    Base { cut: Cut, number: u64 },
    /// Whether the replica could feed the asker up to `commit`, and how many others it feeds. It affects
    /// only the choice of a source. From cluster version 8.
    Feeds { commit: Position },
}

impl Query {
    /// Whether the replica's tree answers it, and not its log.
    pub fn is_for_tree(&self) -> bool {
        matches!(self, Self::Root { .. } | Self::Prove { .. })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim {
    /// The log signs the tree's size and root.
    Checkpoint,
    /// The entry at this position is in the tree.
    Inclusion(Position),
    /// The tree starts with that of this size.
    Consistency(Position),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Entries(Stretch),
    /// This replica has not committed that far, or its copy is damaged. Ask another.
    Unavailable,
    /// It is confirmed if the replica has computed it twice, in two trees.
    Root {
        root: Hash,
        is_confirmed: bool,
    },
    Checkpoint(String),
    /// An RFC 6962 proof, with the leaf or the old root that it leads from.
    Proof {
        subject: Hash,
        hashes: Vec<Hash>,
    },
    /// In place of entries that a cut has destroyed.
    Leaves(Leaves),
    Cut(Option<LoggedCut>),
    Base(Bytes),
    Feeds(usize),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_is_known_by_its_first_byte() {
        let is_piece = |it: FromLog| FromLog::is_piece(&postcard::to_stdvec(&it).unwrap());
        assert!(is_piece(FromLog::Part { entry: Position::ORIGIN, part: Part::Reading }));
        assert!(!is_piece(FromLog::LinkEnded { link: Position::ORIGIN }));
    }
}
