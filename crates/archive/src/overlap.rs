//! Finding an entry in an earlier part, when the one that should have it is lost.
//!
//! Parts overlap only if one was lost, and a writer that did not know its end has taken its name.
//! Any number may then lie inside the new one. Every sound part is a
//! stretch of the one log, so an archive holds an entry if any of its parts does. A restore
//! searches them all, and so finds whatever a replica has read back before it trimmed.

use daybook_format::Position;

use crate::file::part_name;
use crate::{ArchiveError, Header, Objects, blocking};

/// Holds a header, without its list of sections.
pub(crate) const HEADER_BYTES: u64 = 4 << 10;
pub(crate) const HEADERS_AT_ONCE: usize = 16;

/// The first sound part that has the entry at `position`, of those that follow `starts`. Only one
/// whose header does not rule it out is given to `load`.
pub(crate) fn find<O: Objects, T>(
    objects: &O,
    (starts, position): (&[Position], Position),
    load: impl Fn(Position) -> Result<T, ArchiveError>,
    header_of: impl Fn(&T) -> &Header,
) -> Result<Option<T>, ArchiveError> {
    let ends_short = async |objects: &O, &start: &Position| {
        let bytes = objects.get_range(&part_name(start), 0..HEADER_BYTES).await;
        bytes.ok().flatten().and_then(|it| Header::peek(&it)).is_some_and(|it| {
            it.before.position == start && it.after.position < position && it.is_vouched_for()
        })
    };
    for starts in starts.chunks(HEADERS_AT_ONCE) {
        let are_short = blocking(objects.at_once(starts, ends_short));
        for (&start, _) in starts.iter().zip(are_short).filter(|(_, is_short)| !is_short) {
            match load(start) {
                Ok(part) if header_of(&part).after.position >= position => return Ok(Some(part)),
                Ok(_) | Err(ArchiveError::Damaged { .. } | ArchiveError::Cold(_)) => {}
                Err(error) => return Err(error),
            }
        }
    }
    Ok(None)
}
