//! Keys: a four-byte space, then bytes that sort as their values do.

use serde::{Deserialize, Serialize};

use crate::Position;

/// The key's first four bytes: one table or one index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Space(pub u32);

impl Space {
    pub const PREFIX_BYTES: usize = 4;

    /// Holds [`HORIZON`], [`SCHEMA`] and [`VERSION`], which have a meaning below SQL.
    pub const CLUSTER: Self = Self(0);

    /// The record of who read what. Only projections write it, on their own account.
    pub const READ_LOG: Self = Self(4);

    /// The retention period, and a key for each restore.
    pub const RETENTION: Self = Self(6);

    /// No entry may write here, so that every range has an end. The store uses it for itself.
    pub const RESERVED: Self = Self(u32::MAX);

    pub const fn prefix(self) -> [u8; Self::PREFIX_BYTES] {
        self.0.to_be_bytes()
    }

    /// The space of a key, or `None` if it is too short to have one.
    #[inline]
    pub fn of(key: &[u8]) -> Option<Self> {
        key.first_chunk().map(|prefix| Self(u32::from_be_bytes(*prefix)))
    }

    pub fn range(self) -> KeyRange {
        KeyRange::prefixed(&self.prefix())
    }
}

/// The retention horizon. Its value is [`horizon_value`], and only rises.
pub const HORIZON: &[u8] = b"\0\0\0\0horizon";

/// Written by every entry that changes a table's definition, a role or a grant, and read by
/// every transaction. Its version therefore names one catalog.
pub const SCHEMA: &[u8] = b"\0\0\0\0schema";

/// The [`crate::ClusterVersion`], as one byte. It only rises.
pub const VERSION: &[u8] = b"\0\0\0\0version";

/// The position at which the cluster version reached 6, as [`horizon_value`] writes one. The entry
/// that next raises the version writes this, since the horizon may pass the old value of [`VERSION`].
/// Until then it is missing, and the position is that of [`VERSION`] itself.
pub const SIXTH_SINCE: &[u8] = b"\0\0\0\0sixth";

/// The position at which the cluster version reached 7. It is kept as [`SIXTH_SINCE`] is.
pub const SEVENTH_SINCE: &[u8] = b"\0\0\0\0seventh";

pub fn horizon_value(horizon: Position) -> [u8; 8] {
    horizon.get().to_be_bytes()
}

/// The key that a restore's genesis writes, if `last` is the last entry before it.
pub fn restore_after(last: Position) -> Vec<u8> {
    [&Space::RETENTION.prefix()[..], &last.get().to_be_bytes()].concat()
}

pub fn horizon_from(value: &[u8]) -> Option<Position> {
    value.try_into().ok().map(|bytes| Position::new(u64::from_be_bytes(bytes)))
}

/// Stands for a key in conflict checks. A collision costs a retry, never a wrong answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyHash(pub [u8; 8]);

impl KeyHash {
    #[inline]
    pub fn of(key: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(key).to_le_bytes())
    }

    #[inline]
    pub fn get(self) -> u64 {
        u64::from_le_bytes(self.0)
    }
}

/// The keys from `start` up to, but not including, `end`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyRange {
    pub start: Vec<u8>,
    pub end: Vec<u8>,
}

impl KeyRange {
    /// Every key that an entry can write.
    pub fn all() -> Self {
        Self { start: Vec::new(), end: Space::RESERVED.prefix().to_vec() }
    }

    /// The keys that start with `prefix`.
    pub fn prefixed(prefix: &[u8]) -> Self {
        let Some(last) = prefix.iter().rposition(|&byte| byte != u8::MAX) else {
            return Self { start: prefix.to_vec(), ..Self::all() };
        };
        let mut end = prefix[..=last].to_vec();
        end[last] += 1;
        Self { start: prefix.to_vec(), end }
    }

    /// Exactly one key.
    pub fn single(key: &[u8]) -> Self {
        Self { start: key.to_vec(), end: [key, &[0]].concat() }
    }

    /// The key, if this is a range made by [`KeyRange::single`].
    pub fn as_single(&self) -> Option<&[u8]> {
        (self.end.strip_suffix(&[0]) == Some(&self.start)).then_some(&self.start)
    }

    #[inline]
    pub fn contains(&self, key: &[u8]) -> bool {
        self.start.as_slice() <= key && key < self.end.as_slice()
    }

    pub fn is_empty(&self) -> bool {
        self.start >= self.end
    }
}
