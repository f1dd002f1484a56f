//! Replacing a part's entries by their leaves. This cannot be undone.

use daybook_format::Position;
use daybook_format::protocol::cut::LoggedCut;

use crate::file::{File, Kind};
use crate::{ArchiveError, Log, Objects, Writer};

impl<O: Objects, L: Log> Writer<'_, O, L> {
    /// Destroys the entries up to the log's cut in the part that follows `after`, and returns where that
    /// part ends. It keeps its name and its signed header. Calling it again changes nothing.
    ///
    /// It refuses a part of another history. It takes the cut's file as proof that the base is whole,
    /// so [read that back](crate::Archive::check_base) before the first call.
    pub async fn hollow(&self, after: Position) -> Result<Position, ArchiveError> {
        let cut = self.log.cut().ok_or(ArchiveError::NoCut)?;
        let (part, reach) = (self.load(after).await?, LoggedCut::reach(Some(cut)));
        if !part.is_opened() {
            return Err(ArchiveError::Keyless);
        }
        if part.has_destroyed_entries(reach) {
            self.check_history(part.header.after).await?;
            if part.contradicts(cut.cut.tip) {
                return Err(ArchiveError::OtherHistory(reach));
            }
            let bytes = part.header.encode(Kind::Part, &part.hollowed(reach)?, self.keys);
            let bytes = bytes.ok_or(ArchiveError::Keyless)?;
            let hollow = self.open(File::check(&part.file.name, bytes.clone())?, after)?;
            assert!(hollow.leaves == part.leaves, "hollowing changed the leaves after {after}");
            self.rest_on(cut).await?;
            self.replace(&part.file.name, &bytes).await?;
        }
        Ok(part.header.after.position)
    }
}
