//! A cut: the point up to which a log keeps only its entries' leaves, and a base stands for them.
//!
//! The base is the state at the cut, as numbered pieces. The log holds the hash of piece 0, the
//! [`BaseIndex`], and that holds the hash of every other. So each piece is checked before it is used,
//! wherever it came from.

use serde::{Deserialize, Serialize};

use crate::{ClusterId, DecodeError, Entry, Hash, Position, Timestamp, Tip, reads};

const VERSION: u8 = 1;

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, vec![VERSION]).expect("a vector takes any value")
}

fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8], what: &'static str) -> Result<T, DecodeError> {
    match bytes.split_first().ok_or(DecodeError::Truncated)? {
        (&VERSION, rest) => postcard::from_bytes(rest).map_err(|_| DecodeError::Invalid(what)),
        (&version, _) => Err(DecodeError::UnknownVersion(version)),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// The last entry that is destroyed. The first entry of the log never is.
    pub tip: Tip,
    /// The hash of the base's index.
    pub base: Hash,
}

impl Cut {
    /// The key that holds the latest cut. Within one cluster, its position only rises.
    pub const KEY: &[u8] = b"\0\0\0\0cut";

    pub fn position(&self) -> Position {
        self.tip.position
    }

    /// The value of [`Cut::KEY`] by which this cluster makes the cut.
    pub fn value(&self, cluster: ClusterId) -> Vec<u8> {
        encode(&(cluster, self))
    }
}

/// A cut that the log has committed. Nothing else allows an entry to be missing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedCut {
    /// It binds no other. A cluster that is restored from a copy which still has every entry has no
    /// base, and must keep them. Any other repeats the cut in its genesis.
    pub cluster: ClusterId,
    pub cut: Cut,
    /// The entry that wrote it. Invariant: later than the cut.
    pub entry: Position,
}

impl LoggedCut {
    /// From a version of [`Cut::KEY`].
    pub fn decode(entry: Position, value: &[u8]) -> Result<Self, DecodeError> {
        let (cluster, cut): (_, Cut) = decode(value, "cut")?;
        let is_possible = Position::ORIGIN < cut.position() && cut.position() < entry;
        is_possible.then_some(Self { cluster, cut, entry }).ok_or(DecodeError::Invalid("cut"))
    }

    /// The cut that this entry writes, if it writes one.
    pub fn written_by(entry: &Entry<'_>) -> Option<Self> {
        let write = entry.body.writes().find(|write| write.key == Cut::KEY)?;
        Self::decode(entry.header.position, write.value).ok()
    }

    /// How far entries may be missing: to the cut, or nowhere if there is none.
    pub fn reach(cut: Option<Self>) -> Position {
        cut.map_or(Position::ORIGIN, |it| it.cut.position())
    }
}

/// What is left of consecutive destroyed entries. It is enough for the chain, the tree and every proof.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leaves {
    pub before: Tip,
    pub hashes: Vec<Hash>,
    pub after: Tip,
}

impl Leaves {
    /// Whether it has any, and they lead from one tip to the other.
    pub fn is_chained(&self) -> bool {
        !self.hashes.is_empty() && chain(self.before, &self.hashes) == self.after
    }

    /// What it has of `after + 1..=last`. It must be chained, and cover or end at `after`.
    pub fn within(&self, after: Position, last: Position) -> Self {
        let [start, end] = [after, last.min(self.after.position)]
            .map(|position| position.since(self.before.position) as usize);
        let (before, hashes) =
            (chain(self.before, &self.hashes[..start]), &self.hashes[start..end]);
        Self { before, hashes: hashes.into(), after: chain(before, hashes) }
    }
}

fn chain(tip: Tip, leaves: &[Hash]) -> Tip {
    leaves.iter().fold(tip, |tip, &leaf| tip.extend_leaf(leaf))
}

/// Piece 0 of a base.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BaseIndex {
    pub tip: Tip,
    /// Of the entry at the tip.
    pub time: Timestamp,
    /// How many versions the pieces hold.
    pub versions: u64,
    /// The hashes of the pieces from number 1 on.
    pub pieces: Vec<Hash>,
}

impl BaseIndex {
    pub const NUMBER: u64 = 0;

    pub fn encode(&self) -> Vec<u8> {
        encode(self)
    }

    /// Refuses any bytes but those that the cut names.
    pub fn open(cut: &Cut, bytes: &[u8]) -> Result<Self, DecodeError> {
        let wrong = DecodeError::Invalid("base index");
        (Hash::leaf(bytes) == cut.base).then_some(()).ok_or(wrong)?;
        Some(decode::<Self>(bytes, "base index")?).filter(|it| it.tip == cut.tip).ok_or(wrong)
    }

    /// The cut that would leave this base.
    pub fn cut(&self) -> Cut {
        Cut { tip: self.tip, base: Hash::leaf(&self.encode()) }
    }

    /// The numbers of the other pieces.
    pub fn numbers(&self) -> std::ops::RangeInclusive<u64> {
        1..=self.pieces.len() as u64
    }

    /// Whether these are the bytes of that piece.
    pub fn has(&self, number: u64, bytes: &[u8]) -> bool {
        match number.checked_sub(1) {
            None => self.encode() == bytes,
            Some(place) => self.pieces.get(place as usize) == Some(&Hash::leaf(bytes)),
        }
    }
}

/// Whether the base of a cut at `cut` leaves out a version that was live there. Records of reads
/// are never deleted, so they expire with the entries that wrote them.
#[inline]
pub fn base_leaves_out(key: &[u8], written: Position, cut: Position) -> bool {
    written <= cut && (reads::may_leave(key) || reads::is_of_block(key))
}
