//! Sorted sources of versions.

use daybook_format::{Op, Position};

use crate::{Result, VersionRef};

/// The positions later than `after`, up to and including `through`.
#[derive(Clone, Copy, Debug)]
pub struct Window {
    pub after: Position,
    pub through: Position,
}

impl Window {
    pub const ALL: Self = Self::through(Position::UNCOMMITTED);

    pub const fn through(through: Position) -> Self {
        Self { after: Position::ORIGIN, through }
    }

    pub fn meets(self, first: Position, last: Position) -> bool {
        self.after < last && first <= self.through && self.after < self.through
    }
}

pub trait Keyed {
    fn key(&self) -> &[u8];
}

/// Versions in key then position order. A source always stands on one: a move that returns
/// `false` has run off the end, and the source must not be used again.
pub trait Source: Keyed + Send {
    fn position(&self) -> Position;

    fn op(&self) -> Op;

    /// The whole version. Values are decoded only when asked for.
    fn version(&mut self) -> Result<VersionRef<'_>>;

    fn advance(&mut self) -> Result<bool>;

    /// Moves to the next key, however many versions this one has.
    fn skip_key(&mut self) -> Result<bool>;

    /// Moves to this key's last version up to `at`. It must stand at or before that one.
    fn settle(&mut self, at: Position) -> Result<()>;

    /// Moves to the next key, and on past a few versions if they are outside `window`.
    fn skip_into(&mut self, window: Window) -> Result<bool> {
        Ok(self.skip_key()? && self.pass_outside(window)?)
    }

    /// The same, from the next version.
    fn advance_into(&mut self, window: Window) -> Result<bool> {
        Ok(self.advance()? && self.pass_outside(window)?)
    }

    /// Moves past a few versions, while it stands outside `window`.
    #[inline]
    fn pass_outside(&mut self, window: Window) -> Result<bool> {
        /// It does not know where the range ends, so it must not go far.
        const MOST_STEPS: usize = 32;
        for _ in 0..MOST_STEPS {
            if window.meets(self.position(), self.position()) {
                break;
            }
            if !self.advance()? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Moves on towards `key`, which is above this one: at least to the next key, and not past it.
    fn skip_towards(&mut self, _key: &[u8]) -> Result<bool> {
        self.skip_key()
    }

    /// Whether it knows that this key and its neighbours all read as deleted at `at`.
    fn is_among_dead(&self, _at: Position) -> bool {
        false
    }

    /// Moves past this key and perhaps many such neighbours, all below `limit`, which is above it.
    fn skip_dead(&mut self, _at: Position, _limit: &[u8]) -> Result<bool> {
        self.skip_key()
    }
}

/// A copy of a version, kept while its source moves on.
pub struct Held {
    pub key: Vec<u8>,
    pub position: Position,
    pub op: Op,
    pub value: Vec<u8>,
}

impl Default for Held {
    fn default() -> Self {
        Self { key: Vec::new(), position: Position::ORIGIN, op: Op::Delete, value: Vec::new() }
    }
}

impl Held {
    #[inline]
    pub fn set(&mut self, version: VersionRef<'_>) {
        version.key.clone_into(&mut self.key);
        version.value.clone_into(&mut self.value);
        (self.position, self.op) = (version.position, version.op);
    }

    #[inline]
    pub fn get(&self) -> VersionRef<'_> {
        VersionRef { key: &self.key, position: self.position, op: self.op, value: &self.value }
    }
}
