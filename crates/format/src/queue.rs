//! The leader's queue for conflicts, as projections speak of it.
//!
//! A transaction takes a *place*, and claims the keys that it needs others to leave alone and
//! those that it means to write. Two claims conflict as two transactions do: when one writes what
//! the other reads. The certifier alone decides what commits, so the queue bears only on who waits.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{KeyRange, Position, Space};

/// A place ends if its projection has not spoken of it for this long.
pub const LONGEST_SILENCE: Duration = Duration::from_secs(1);

/// The most spans in one claim.
pub const MAX_SPANS: usize = 4096;

/// The most ranges that a denial names. A claim that leaves them all out still has room.
pub const MAX_TAKEN: usize = MAX_SPANS / 2;

/// The most that their keys may come to.
pub const MAX_TAKEN_BYTES: usize = 256 << 10;

/// The most that one transaction's locks may weigh. See [`Span::weight`].
pub const MAX_LOCKED_WEIGHT: usize = 1 << 17;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Access {
    /// While it is held, others' writes here are refused.
    Read,
    /// While it is held, nobody is granted `Read` here.
    Write,
    Both,
}

impl Access {
    pub fn reads(self) -> bool {
        self != Self::Write
    }

    pub fn writes(self) -> bool {
        self != Self::Read
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Span {
    pub range: KeyRange,
    pub access: Access,
}

impl Span {
    /// Whether it stands for some keys that are to be written, and not for those between them.
    pub fn is_joined(&self) -> bool {
        self.access == Access::Write
            && self.range.as_single().is_none()
            && Space::of(&self.range.start).is_some_and(|space| self.range != space.range())
    }

    /// Whether it only keeps a range as it is. In a brief claim, that neither waits for a lock nor ends
    /// one. The lock's holder waits instead, if it comes to commit meanwhile.
    pub fn is_scan(&self) -> bool {
        self.access == Access::Read && self.range.as_single().is_none()
    }

    /// The room that it takes in the queue: 1, unless its keys are long.
    pub fn weight(&self) -> usize {
        1 + (self.range.start.len() + self.range.end.len()) / 1024
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// Granted all at once.
    pub spans: Vec<Span>,
    /// Once it has been held this long, it ends as soon as another waits for it. So does its place,
    /// unless that has locks and this is not one of them. A row lock outlasts a waiter that meets it
    /// only with a [joined](Span::is_joined) span, and that waiter is told to claim again.
    pub lease: Duration,
    /// The projection has applied this position, so the grant speaks only of later writes.
    pub applied: Position,
    pub wants_rows: bool,
    /// If not, it is granted at once or denied.
    pub may_wait: bool,
    /// A place with a lock ends when a proposal that names it is accepted.
    pub is_lock: bool,
}

impl Claim {
    pub fn weight(&self) -> usize {
        self.spans.iter().map(Span::weight).sum()
    }
}

/// From a projection. Its process numbers places in rising order, and they pass to its next link.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    /// Step 0 takes the place. Each later step adds a claim, once the last has been answered.
    Join {
        place: u64,
        step: u32,
        claim: Claim,
    },
    /// The place is still wanted, and so is the answer to this step. A place with a lock gives up
    /// any other wait, as it does with a later step.
    Keep {
        place: u64,
        awaited: Option<u32>,
    },
    Leave {
        place: u64,
    },
}

impl Note {
    pub fn payload_bytes(&self) -> usize {
        let Self::Join { claim, .. } = self else { return 0 };
        claim.spans.iter().map(|span| span.range.start.len() + span.range.end.len()).sum()
    }
}

/// From the leader, about one step of a place.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct News {
    pub step: u32,
    pub answer: Result<Grant, Denial>,
}

/// Unless it has ended, the place keeps what it held before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Denial {
    /// The claim may not wait, and would have had to. Others hold or await these parts of it, of
    /// which at most [`MAX_TAKEN`] are named.
    Taken(Vec<KeyRange>),
    /// It would wait for a place that waits for this one.
    Deadlock,
    /// Its message was lost, or it is unsure whether it needs an overdue lock. Claim again.
    Unheard,
    /// There is no such place, and never will be again. It is true of every step.
    Ended,
}

/// What had been written to a claim's reads when it was granted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// Apart from `rows`, nothing was written there after this position.
    pub after: Position,
    pub rows: Vec<GrantedRow>,
}

/// A key's latest update. It may never commit, so it can be read only as a [`crate::SpeculativeRead`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrantedRow {
    pub key: Vec<u8>,
    pub position: Position,
    pub image: Bytes,
}
