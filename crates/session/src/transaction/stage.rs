//! What a transaction's client has asked of it so far.

/// Whether it writes, and whether its client will hear how its commit ends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Intent {
    Reads,
    /// It has declared a cursor `WITH HOLD`. In autocommit, psqlODBC opens a block for one, commits
    /// after the next write, and ignores the commit's answer.
    HoldsCursor,
    /// It has then tried to write. Until a write succeeds, each must get the commit's error.
    WritesUnheard,
    /// It has tried to, whatever came of that.
    Writes,
}

impl Intent {
    pub fn writes(self) -> bool {
        matches!(self, Self::WritesUnheard | Self::Writes)
    }

    pub fn note_write(&mut self) {
        *self = match self {
            Self::Reads | Self::Writes => Self::Writes,
            Self::HoldsCursor | Self::WritesUnheard => Self::WritesUnheard,
        };
    }

    pub fn note_held_cursor(&mut self) {
        *self = if self.writes() { Self::Writes } else { Self::HoldsCursor };
    }
}

/// What an error would now belong to. Dealing with one makes it `Open` again.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Stage {
    /// A statement.
    #[default]
    Open,
    /// Output that was to leave between statements. The error takes the place of a held result,
    /// even if that could be given by now.
    OutputFailed,
    /// The commit, which has been asked for.
    Ending,
}
