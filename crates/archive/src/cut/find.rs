//! An archive's cut and base, for a reader that has only the archive.

use daybook_format::protocol::cut::{BaseIndex, Cut, LoggedCut};
use daybook_format::{Entry, Position};
use daybook_proof::Kept;

use super::marker::{list_markers, read_marker_at};
use super::{marker_name, read_index, read_marker, read_piece};
use crate::{Archive, ArchiveError, Damage, Objects, blocking};

impl<O: Objects + Sync> Archive<O> {
    /// The latest cut that the archive rests on, once its own entries have been found to make it.
    /// Call [`Archive::last`] first, or the newest entries are not searched.
    pub fn cut(&self) -> Result<Option<LoggedCut>, ArchiveError> {
        self.cut_reaching(Position::ORIGIN)
    }

    /// The same, but it looks again if the cut that it has found is short of `least`. The archive
    /// may be being cut while it is read.
    pub(crate) fn cut_reaching(&self, least: Position) -> Result<Option<LoggedCut>, ArchiveError> {
        let mut known = self.known_cut().lock();
        if known.is_none_or(|it| it.cut.position() < least) {
            *known = self.find_cut()?;
        }
        Ok(*known)
    }

    /// Anyone could leave a file with a marker's name. One that no entry vouches for is passed over,
    /// unless entries are missing that only it could account for.
    fn find_cut(&self) -> Result<Option<LoggedCut>, ArchiveError> {
        let (mut found, mut damage) = (None, None);
        for cut in blocking(list_markers(self.objects()))? {
            let read = blocking(read_marker_at(self.objects(), cut));
            match read.and_then(|it| self.check_logged(it.0).map(|()| it)) {
                Ok((logged, file)) => {
                    self.note_decay(&file);
                    found = Some(logged);
                    break;
                }
                Err(error @ ArchiveError::Damaged { .. }) => _ = damage.get_or_insert(error),
                Err(error) => return Err(error),
            }
        }
        let reach = LoggedCut::reach(found);
        let is_whole = || self.seek(reach.max(Position::ORIGIN.next()).next(), reach).is_ok();
        damage.filter(|_| !is_whole()).map_or(Ok(found), Err)
    }

    /// Takes the word of the cluster's own log for its cut.
    pub(crate) fn believe(&self, cut: Option<LoggedCut>) {
        *self.known_cut().lock() = cut;
    }

    /// What the cut's file says, which needs no key.
    pub(crate) fn claimed_cut(&self) -> Result<Option<LoggedCut>, ArchiveError> {
        let found = blocking(read_marker(self.objects()))?;
        Ok(found.inspect(|(_, file)| self.note_decay(file)).map(|it| it.0))
    }

    fn check_logged(&self, claim: LoggedCut) -> Result<(), ArchiveError> {
        let unlogged = || Damage::Unlogged.of(marker_name(claim.cut.position()));
        let part = self.seek(claim.entry, claim.cut.position())?.ok_or_else(unlogged)?;
        let Kept::Entries(stretch) = part.kept(claim.entry.previous(), claim.entry) else {
            return Err(unlogged());
        };
        let mut entries = stretch.entries.entries().flat_map(|it| it.and_then(Entry::decode));
        let logged = entries.next().and_then(|it| LoggedCut::written_by(&it));
        (logged == Some(claim) && claim.cluster == self.cluster())
            .then_some(())
            .ok_or_else(unlogged)
    }

    pub fn base_index(&self, cut: &Cut) -> Result<BaseIndex, ArchiveError> {
        let (index, file) = blocking(read_index((self.objects(), self.keys()), cut))?;
        self.note_decay(&file);
        Ok(index)
    }

    /// It is checked against `index`, if that is given.
    pub fn base_piece(
        &self,
        (cut, index): (&Cut, Option<&BaseIndex>),
        number: u64,
    ) -> Result<Vec<u8>, ArchiveError> {
        let (piece, file) =
            blocking(read_piece((self.objects(), self.keys()), (cut, index), number))?;
        self.note_decay(&file);
        Ok(piece)
    }

    /// Reads a base back, whether or not its cut has been made. It asks `go_on` before each piece,
    /// and returns whether it read them all.
    pub fn check_base(
        &self,
        cut: &Cut,
        mut go_on: impl FnMut() -> bool,
    ) -> Result<bool, ArchiveError> {
        let index = self.base_index(cut)?;
        for number in index.numbers() {
            if !go_on() {
                return Ok(false);
            }
            self.base_piece((cut, Some(&index)), number)?;
        }
        Ok(true)
    }
}
