//! Which spaces each group of a segment's versions was written to.
//!
//! A scan of a table that is seldom written then passes the busy tables' versions a group at a time.

use daybook_format::Space;

/// A segment's ids are in groups of this many, counted from zero.
pub const GROUP_VERSIONS: usize = 128;

/// A set that may seem to have more than was added. Each of the first 64 spaces, which are the
/// cluster's own, has a bit to itself, and the tables and indexes share the other 64.
#[derive(Clone, Copy, Default)]
pub struct Spaces(u128);

impl Spaces {
    #[inline]
    fn bit(Space(number): Space) -> u128 {
        1 << number.min(64 + number % 64)
    }

    #[inline]
    pub fn add(&mut self, key: &[u8]) {
        self.0 |= Space::of(key).map_or(0, Self::bit);
    }

    #[inline]
    pub fn may_have(self, space: Space) -> bool {
        self.0 & Self::bit(space) != 0
    }
}
