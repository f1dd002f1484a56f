//! An order-independent digest of a set of versions.

use std::iter::Sum;
use std::ops::{Add, AddAssign, Sub};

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

/// A permutation in which every bit affects every other: SplitMix64's last step.
#[inline]
fn stir(mut word: u64) -> u64 {
    word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ word >> 31
}

impl Tally {
    /// The tally of one version, whose key hashes to `key`.
    #[inline]
    pub fn of(key: KeyHash, version: VersionRef<'_>) -> Self {
        let place = key.get().wrapping_add(stir(version.position.get() << 2 | version.op as u64));
        Self { versions: 1, sum: stir(stir(place) ^ xxh3_64(version.value)) }
    }

    /// Counts a version as `new` that was counted as `old`.
    #[inline]
    pub fn replace(&mut self, old: Self, new: Self) {
        self.sum = self.sum.wrapping_sub(old.sum).wrapping_add(new.sum);
    }
}

impl Add for Tally {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self { versions: self.versions + other.versions, sum: self.sum.wrapping_add(other.sum) }
    }
}

impl Sub for Tally {
    type Output = Self;

    fn sub(self, part: Self) -> Self {
        Self { versions: self.versions - part.versions, sum: self.sum.wrapping_sub(part.sum) }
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
