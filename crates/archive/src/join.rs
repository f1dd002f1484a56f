//! Making a part of entries that small parts already hold.
//!
//! On a slow link that takes far longer than the newest entries may wait. So it runs beside the
//! uploader's steps, and only they raise `head`.

use daybook_format::{Position, Tip};

use crate::file::{Kind, part_name};
use crate::overlap::HEADER_BYTES;
use crate::stored::Span;
use crate::{ArchiveError, End, Log, Objects, Writer};

/// From [`crate::Uploader::take_join`].
pub struct Join {
    pub(crate) from: End,
    pub(crate) goal: Position,
}

/// For [`crate::Uploader::note_joined`].
pub struct Joined {
    pub(crate) from: Tip,
    pub(crate) outcome: Result<End, ArchiveError>,
}

impl Join {
    pub async fn run(self, writer: &Writer<'_, impl Objects, impl Log>) -> Joined {
        let (from, mut end) = (self.from.tip, self.from);
        let outcome = writer.add(&mut end, self.goal).await.map(|_| end);
        Joined { from, outcome }
    }

    /// For one that could not begin.
    pub fn fail(self, error: ArchiveError) -> Joined {
        Joined { from: self.from.tip, outcome: Err(error) }
    }
}

impl Joined {
    /// Where the part ends, if it is in this place, whose name may have led elsewhere meanwhile.
    pub(crate) async fn end_in(self, objects: &impl Objects) -> Result<Option<End>, ArchiveError> {
        let end = self.outcome?;
        let start = objects.get_range(&part_name(self.from.position), 0..HEADER_BYTES).await;
        let header = start.ok().flatten().and_then(|it| Span::peek(&it, Kind::Part));
        Ok(header.is_some_and(|it| (it.before, it.after) == (self.from, end.tip)).then_some(end))
    }
}
