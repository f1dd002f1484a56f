//! The file that says that an archive rests on a base, and which entry made that cut.
//!
//! It only says where to look. Anyone could write one, so a reader believes that entry alone.

use daybook_format::Position;
use daybook_format::protocol::cut::LoggedCut;

use super::StoredBase;
use crate::file::{self, File, Kind};
use crate::{ArchiveError, Damage, Log, Objects, Writer, objects};

const PREFIX: &str = "cut-";

pub(crate) fn marker_name(cut: Position) -> String {
    format!("{PREFIX}{:020}", cut.get())
}

pub(super) fn position_in(name: &str) -> Option<Position> {
    let cut = Position::new(name.strip_prefix(PREFIX)?.parse().ok()?);
    (marker_name(cut) == name).then_some(cut)
}

fn decode(file: File) -> Result<(LoggedCut, File), ArchiveError> {
    let (cut, _): (LoggedCut, _) = file.decode(Kind::Cut)?;
    let is_sound = marker_name(cut.cut.position()) == file.name && cut.cut.position() < cut.entry;
    if is_sound { Ok((cut, file)) } else { Err(Damage::Unreadable.of(file.name)) }
}

/// The positions that the markers are named for, the latest first.
pub(super) async fn list_markers(objects: &impl Objects) -> Result<Vec<Position>, ArchiveError> {
    let listed = objects.list(PREFIX, PREFIX, usize::MAX).await?;
    Ok(listed.iter().rev().filter_map(|it| position_in(&it.name)).collect())
}

pub(super) async fn read_marker_at(
    objects: &impl Objects,
    cut: Position,
) -> Result<(LoggedCut, File), ArchiveError> {
    objects::read(objects, &marker_name(cut), decode).await
}

/// What the latest sound marker says, if the archive has any. If none is sound, that is an error.
pub(crate) async fn read_marker(
    objects: &impl Objects,
) -> Result<Option<(LoggedCut, File)>, ArchiveError> {
    let mut damage = None;
    for cut in list_markers(objects).await? {
        match read_marker_at(objects, cut).await {
            Err(error @ ArchiveError::Damaged { .. }) => _ = damage.get_or_insert(error),
            read => return read.map(Some),
        }
    }
    damage.map_or(Ok(None), Err)
}

impl<O: Objects, L: Log> Writer<'_, O, L> {
    /// Makes the archive rest on this cut, unless it does. It first copies whatever it lacks of the
    /// base, which may take hours. If that is cut short, the next call keeps what has been copied.
    pub async fn rest_on(&self, cut: LoggedCut) -> Result<(), ArchiveError> {
        let name = marker_name(cut.cut.position());
        let is_missing = match objects::read(self.objects, &name, decode).await {
            Ok((found, _)) if found == cut => return Ok(()),
            Ok(_) => return Err(Damage::Unlogged.of(name)),
            Err(ArchiveError::Damaged { damage, .. }) => damage == Damage::Missing,
            Err(error) => return Err(error),
        };
        StoredBase::open(self, cut.cut).await?.0.fill().await?;
        let bytes = file::encode(Kind::Cut, &cut, &[]);
        if !is_missing {
            return self.replace(&name, &bytes).await;
        }
        let (found, _) = objects::store(self.objects, &name, &bytes, decode).await?;
        (found == cut).then_some(()).ok_or_else(|| Damage::Unlogged.of(name))
    }
}
