//! An order-independent digest of a set of versions.

use std::iter::Sum;
use std::ops::{Add, AddAssign};

use daybook_format::KeyHash;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::VersionRef;

/// How many versions there are, and the sum of their hashes. It catches faults, not forgery.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub versions: u64,
    sum: u64,
}

impl Tally {
    /// The tally of one version, whose key hashes to `key`.
    #[inline]
    pub fn of(key: KeyHash, version: VersionRef<'_>) -> Self {
        let mut parts = [0; 25];
        parts[..8].copy_from_slice(&key.0);
        parts[8..16].copy_from_slice(&version.position.get().to_le_bytes());
        parts[16..24].copy_from_slice(&xxh3_64(version.value).to_le_bytes());
        parts[24] = version.op as u8;
        Self { versions: 1, sum: xxh3_64(&parts) }
    }
}

impl Add for Tally {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self { versions: self.versions + other.versions, sum: self.sum.wrapping_add(other.sum) }
    }
}

impl AddAssign for Tally {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sum for Tally {
    fn sum<I: Iterator<Item = Self>>(tallies: I) -> Self {
        tallies.fold(Self::default(), Add::add)
    }
}
