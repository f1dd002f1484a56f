//! What a projection sends.

use std::collections::VecDeque;

use bytes::Bytes;
use daybook_format::protocol::ToLog;
use daybook_format::pull::{Piece, Pull};
use daybook_format::{Hash, LogId, Position, ProjectionId};
use daybook_store::{Chunk, Terms, WantedVersions};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    ToLog(LogId, ToLog),
    ToPeer(ProjectionId, PeerMessage),
}

/// Between projections. Any message may be lost, delayed, duplicated or reordered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeerMessage {
    AskPeerStatus,
    /// Sent only by a projection that is serving.
    PeerStatus(PeerStatus),
    /// Pin the durable state under the number `copy`, unless that is done, and describe it.
    AskManifest {
        copy: u64,
    },
    Manifest {
        copy: u64,
        manifest: Bytes,
    },
    /// Also renews the pin.
    Pull {
        copy: u64,
        pull: Pull<VecDeque<Chunk>>,
    },
    Chunk(Piece),
    /// The donor has no such pin, or cannot read its files.
    Gone {
        copy: u64,
    },
    Release {
        copy: u64,
    },
    /// Belongs to the standing comparison, which runs beside the projection.
    Compare(Bytes),
    /// These two belong to the node too, which decides when to send its clients elsewhere.
    AskStrain,
    Strain(Strain),
    /// And these, which only a cluster with caching projections uses.
    Borrow {
        ask: u64,
        wanted: Wanted,
    },
    Lent {
        ask: u64,
        bytes: Option<Bytes>,
    },
    /// From cluster version 8, these four repair one file. They are to the newest state's versions
    /// what `AskManifest`, `Manifest`, `Pull` and `Chunk` are to the durable state's files.
    AskTerms {
        copy: u64,
    },
    Terms {
        copy: u64,
        terms: Terms,
    },
    PullVersions {
        copy: u64,
        pull: Pull<WantedVersions>,
    },
    Versions(Piece),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wanted {
    /// Of a published file.
    Bytes(Chunk),
    /// The positions of the entries that say which snapshots there are.
    Namings,
    /// The manifest of its own store, if that has reached this position. It then keeps those files.
    Advance { from: Position },
    /// That it go on keeping the files of the manifest with this hash.
    Renewal(Hash),
}

impl PeerMessage {
    /// Whether to send it where it cannot delay the others.
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Pull { .. } | Self::PullVersions { .. }) || self.piece().is_some()
    }

    /// What it carries of a donor's stream.
    pub fn piece(&self) -> Option<&Piece> {
        match self {
            Self::Chunk(piece) | Self::Versions(piece) => Some(piece),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerStatus {
    pub applied: Position,
    pub durable: Position,
    pub disk_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strain {
    /// What any request there might have to wait.
    pub delay: std::time::Duration,
    pub is_shedding: bool,
}
