//! Places in the log.

use std::fmt;

use serde::{Deserialize, Serialize};

/// An entry's place in the log. The first entry is at 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position(u64);

impl Position {
    /// The empty state, before any entry. One build of the simulator moves it, so that short runs
    /// cross 2^32.
    pub const ORIGIN: Self = Self(if cfg!(feature = "late-origin") { (1 << 32) - 128 } else { 0 });

    /// Stands for the position of a transaction's own writes until it commits.
    pub const UNCOMMITTED: Self = Self(u64::MAX);

    /// Stands for the position of a row that is a [`crate::SpeculativeRead`]. It has no stamp.
    pub const SPECULATIVE: Self = Self(u64::MAX - 1);

    pub const fn new(position: u64) -> Self {
        Self(position)
    }

    pub const fn get(self) -> u64 {
        self.0
    }

    pub fn next(self) -> Self {
        self.plus(1)
    }

    /// The position before this one. The origin has none and stays.
    pub fn previous(self) -> Self {
        Self(self.0.saturating_sub(1)).max(Self::ORIGIN)
    }

    pub fn plus(self, entries: u64) -> Self {
        Self(self.0.checked_add(entries).expect("log position overflowed"))
    }

    /// How many entries follow `earlier` up to here; zero if `earlier` is later.
    pub fn since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl Default for Position {
    fn default() -> Self {
        Self::ORIGIN
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
