//! A base: the state at a cut, as a sorted stream that holds nothing expired.
//!
//! It has each version that is live at the cut, apart from records of reads, and then the stamps. Those
//! keep every entry's time, but an actor and a reason only where a version is live. It depends on the
//! log alone, so any two stores give the same bytes. `docs/formats.md` specifies them.
//!
//! A store's own files would not do: their dictionaries, fences and stamps remember what was deleted.
//! A caching store's `Base` is another thing: the published state that it rests on.

mod destructions;
mod load;
mod piece;
mod write;

pub use load::BaseLoader;
pub use piece::BaseLookup;
pub use write::{BaseSizes, BaseWriter};

use daybook_format::Position;
use daybook_format::protocol::cut::{Cut, LoggedCut};

use crate::layout::Head;
use crate::{Reader, Result, View};

impl View {
    /// The cut whose base the store was made from, or the origin if it was made from the whole log.
    /// The log may have made a later one since.
    pub fn cut(&self) -> Position {
        self.head.cut
    }

    /// The latest cut that the entries up to its tip have made. It may be an ancestor's.
    pub fn logged_cut(&self) -> Result<Option<LoggedCut>> {
        let found = self.latest().get(Cut::KEY)?;
        Ok(found.and_then(|it| LoggedCut::decode(it.position, &it.value).ok()))
    }

    /// For comparing with a store of another [cut](Self::cut). Histories and stamps then show only what
    /// both still have: up to the later cut, no record of reads, no actor and no reason.
    pub fn comparable_with(&self, other_cut: Position) -> Result<Self> {
        if other_cut == self.cut() {
            return Ok(self.clone());
        }
        let cut = other_cut.max(self.cut());
        let head = self.with_horizon(cut.max(self.horizon()))?.head.with_cut(cut);
        Ok(Self { head: Head { hides_labels: true, ..head }, parts: self.parts.clone() })
    }
}

impl Head {
    /// A store that was made from a base has nothing earlier, even before it applies the entries that
    /// raise the horizon and the floor of reads.
    pub(crate) fn with_cut(self, cut: Position) -> Self {
        Self { cut, horizon: self.horizon.max(cut), reads_floor: self.reads_floor.max(cut), ..self }
    }
}
